//! A signer outside the wallet that takes its time.

use std::time::Duration;

use tally_kernel::{Power, Role};
use tally_protocol::testing;
use tally_wallet_machine::{Action, Event, Failure, Governance, Kit, Schedule, Time, Wallet};

use crate::{
    holds::{hold, holds_of},
    policies::{TILL, set, shop},
    world::{BLOCK, Device, SECOND, World, key},
};

/// A device whose governing key is in a signer that always agrees.
struct Owner {
    device: Device,
    takes: Duration,
    /// When each request came.
    asked: Vec<Time>,
    answered: usize,
}

impl Owner {
    fn new(world: &mut World, takes: Duration) -> (Self, Kit) {
        let (mut maker, mut terms) = (world.device(0), shop());
        let signer = testing::key(70).public().into();
        terms.roles.push(Role::of("hsm", Power::Govern, signer));
        world.try_order(&mut maker, "policy", set(terms)).unwrap();
        let genesis = world.chain.genesis();
        let keys = maker.view_key().keys(&genesis.network()).unwrap();
        let mut device = Device::new(genesis, Wallet::new(keys));
        device.set_signer(signer);
        device.stay_awake();
        world.catch_up(&mut device);
        let owner = Self {
            device,
            takes,
            asked: Vec::new(),
            answered: 0,
        };
        (owner, world.kit(&maker))
    }

    fn step(&mut self, world: &mut World) {
        world.exchange(&mut self.device);
        let messages = Vec::from_iter(self.device.events.iter().filter_map(|it| match it {
            Event::NeedsSignature(request) => Some(request.message),
            _ => None,
        }));
        self.asked.resize(messages.len(), world.now);
        while (self.asked.get(self.answered)).is_some_and(|at| *at + self.takes <= world.now) {
            let message = messages[self.answered];
            self.device
                .handle_signature(message, Some(testing::key(70).sign(&message)));
            self.answered += 1;
        }
        world.exchange(&mut self.device);
    }

    fn run(&mut self, world: &mut World, time: Duration) {
        for _ in 0..time.as_millis() / BLOCK.as_millis() {
            self.step(world);
            world.close(1);
        }
    }
}

/// Whether the owner's order has an answer within 90 s, while a till claims two sales a second.
fn beside_a_busy_till(
    takes: Duration,
    listens: bool,
    cancels: bool,
) -> Option<Result<(), Failure>> {
    let mut world = World::new();
    let (owner, kit) = Owner::new(&mut world, takes);
    let till = world.join(&kit, TILL);
    race(&mut world, (owner, till), listens, cancels, 90 * SECOND)
}

fn race(
    world: &mut World,
    (mut owner, mut till): (Owner, Device),
    listens: bool,
    cancels: bool,
    time: Duration,
) -> Option<Result<(), Failure>> {
    let mut crowd = world.device(1);
    till.set_watching(true);
    owner.device.set_watching(listens);
    owner.device.set_following(listens);
    for block in 0..time.as_millis() / BLOCK.as_millis() {
        if block == 16 {
            world.order(&mut owner.device, "k", Action::Govern(Governance::Veto));
        }
        if block == 17 && cancels {
            owner.device.cancel(&key("k"));
        }
        if block % 4 == 0 {
            world.tap(&mut crowd, &block.to_string(), till.address(), 1);
        }
        world.exchange(&mut crowd);
        owner.step(world);
        world.run(1, &mut [&mut till]);
        if let Some(outcome) = owner.device.outcome("k") {
            return Some(outcome.map(drop));
        }
    }
    None
}

#[test]
fn a_busy_till_makes_way_for_an_owner_who_takes_seconds_to_sign() {
    for (seconds, listens) in [(2, true), (8, false), (12, true)] {
        let ends = |cancels| beside_a_busy_till(seconds * SECOND, listens, cancels);
        let expected = [Some(Ok(())), Some(Err(Failure::Cancelled))];
        assert_eq!([false, true].map(ends), expected, "{seconds} s");
    }
}

#[test]
fn a_busy_till_makes_way_for_an_owner_who_takes_twenty_seconds_to_sign() {
    assert_eq!(beside_a_busy_till(20 * SECOND, true, false), Some(Ok(())));
}

#[test]
fn a_busy_till_makes_way_for_a_veto_that_takes_most_of_a_minute_to_sign() {
    for listens in [false, true] {
        let mut world = World::new();
        let (owner, kit) = Owner::new(&mut world, 50 * SECOND);
        world.start_recovery(&kit);
        let till = world.join(&kit, TILL);
        let outcome = race(&mut world, (owner, till), listens, false, 120 * SECOND);
        assert_eq!(outcome, Some(Ok(())), "{listens}");
    }
}

#[test]
fn a_signer_that_never_answers_stops_a_till_for_a_minute_at_most() {
    let mut world = World::new();
    let (mut owner, kit) = Owner::new(&mut world, 3600 * SECOND);
    let (mut till, mut crowd) = (world.join(&kit, TILL), world.device(1));
    till.set_watching(true);
    owner.device.set_watching(true);
    owner.device.set_following(true);
    world.order(&mut owner.device, "k", Action::Govern(Governance::Veto));
    let (mut balance, mut claimed_at, mut longest) = (0, world.now, Duration::ZERO);
    for block in 0..2400 {
        if block % 8 == 0 {
            world.tap(&mut crowd, &block.to_string(), till.address(), 1);
        }
        world.exchange(&mut crowd);
        owner.step(&mut world);
        world.run(1, &mut [&mut till]);
        if std::mem::replace(&mut balance, till.balance()) != balance {
            claimed_at = world.now;
        }
        longest = longest.max(world.now - claimed_at);
    }
    assert!(longest < 62 * SECOND, "{longest:?}");
    assert!(world.now - claimed_at < 2 * SECOND);
}

#[test]
fn a_payment_that_can_be_taken_back_waits_for_its_signer() {
    let mut world = World::new();
    let (mut owner, _) = Owner::new(&mut world, 35 * SECOND);
    world.tap_reclaimable(&mut owner.device, "k", world.keys(1).address(), 2400);
    owner.run(&mut world, 37 * SECOND);
    assert!(matches!(owner.device.outcome("k"), Some(Ok(_))));
    assert_eq!(owner.asked.len(), 1);
}

#[test]
fn a_signers_hold_that_is_given_as_an_outage_ends_keeps_its_life() {
    let mut world = World::new();
    let (mut owner, _) = Owner::new(&mut world, Duration::ZERO);
    world.close(8);
    world.now += 35 * SECOND;
    let room = hold(
        world.keys(1).address(),
        50,
        Schedule::Firm((60 * SECOND).into()),
    );
    world.order(&mut owner.device, "room", room);
    owner.step(&mut world);
    world.chain.close(35 * SECOND, None);
    owner.run(&mut world, 2 * SECOND);
    let expires_ms = holds_of(&owner.device)[0].note.hold().unwrap().expires_ms;
    assert!(expires_ms > world.chain.tip().clock_ms + 57_000);
    assert_eq!(owner.asked.len(), 1);
}

#[test]
fn a_claim_that_was_declined_before_a_payment_was_given_does_not_refuse_it() {
    let mut world = World::new();
    let (mut owner, _) = Owner::new(&mut world, Duration::ZERO);
    let mut payer = world.device(1);
    world.tap_reclaimable(&mut payer, "sale", owner.device.address(), 0);
    world.finish(&mut [&mut payer]);
    owner.device.claim();
    world.run(8, &mut [&mut owner.device]);
    let asked = owner.device.events.iter().find_map(|it| match it {
        Event::NeedsSignature(request) => Some(request.message),
        _ => None,
    });
    owner.device.handle_signature(asked.unwrap(), None);
    owner.answered = 1;
    world.exchange(&mut owner.device);

    let beyond = owner.device.progress().state.unwrap().balance + 1;
    world.tap(&mut owner.device, "rent", payer.address(), beyond);
    owner.run(&mut world, 10 * SECOND);
    assert!(matches!(owner.device.outcome("rent"), Some(Ok(_))));
}
