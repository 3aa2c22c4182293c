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
    let (mut owner, kit) = Owner::new(&mut world, takes);
    let (mut till, mut crowd) = (world.join(&kit, TILL), world.device(1));
    till.set_watching(true);
    owner.device.set_watching(listens);
    owner.device.set_following(listens);
    for block in 0..720 {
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
        owner.step(&mut world);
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
#[should_panic(expected = "the veto has not committed")]
fn a_busy_till_makes_way_for_an_owner_who_takes_twenty_seconds_to_sign() {
    let outcome = beside_a_busy_till(20 * SECOND, true, false);
    assert!(outcome.is_some(), "the veto has not committed");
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
