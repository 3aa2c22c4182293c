//! Which version a ruled account has, and how the wallet builds for the second.

use std::time::Duration;

use tally_api::{Cause, Refusal};
use tally_kernel::{DAY_MS, Forbidden, Power, Role, Sale};
use tally_wallet_machine::{Action, Evidence, Governance, Payment, PolicyTerms};

use crate::{
    chain::OPENING_BALANCE,
    policies::{CLERK, CLERKS_LIMIT, PARTNER, TILL, forbidden, member, set, shop},
    world::{Device, Fate, World, key},
};

const UPGRADE: Action = Action::Govern(Governance::Upgrade);

fn is_version_2(device: &Device) -> bool {
    device.rules().unwrap().additions.is_some()
}

fn before_the_upgrade() -> World {
    let mut world = World::new();
    world.chain.least_release = 5;
    world
}

#[test]
fn an_account_of_version_1_moves_only_when_it_is_told_to_and_the_network_is_ready() {
    let mut world = before_the_upgrade();
    let (mut owner, kit) = world.open_shop();
    let mut clerk = world.join(&kit, CLERK);
    let early = world.try_order(&mut owner, "up", UPGRADE);
    assert_eq!(early, forbidden(Forbidden::NetworkNotUpgraded));

    world.chain.least_release = 6;
    owner.doubt_rulebook();
    world.try_order(&mut owner, "again", set(shop())).unwrap();
    world.try_pay(&mut clerk, "pens", 60).unwrap();
    assert!(!is_version_2(&clerk));
    let coup = world.try_order(&mut clerk, "coup", UPGRADE);
    assert_eq!(coup, forbidden(Forbidden::NoPower));
    world.try_order(&mut owner, "up", UPGRADE).unwrap();
    let repeat = world.try_order(&mut owner, "twice", UPGRADE);
    assert_eq!(repeat, forbidden(Forbidden::Upgraded));

    let over = world.try_pay(&mut clerk, "ink", CLERKS_LIMIT - 59);
    // The clerk is on the board too.
    assert_eq!(over, forbidden(Forbidden::NeedsApproval));
    let devices = [
        owner.restarted(),
        clerk.restarted(),
        world.restore(0),
        world.join(&kit, CLERK),
    ];
    for (mut device, paid) in devices.into_iter().zip(1..) {
        world.try_pay(&mut device, &paid.to_string(), 1).unwrap();
        assert!(is_version_2(&device));
        assert_eq!(device.balance(), OPENING_BALANCE - 60 - paid);
    }
}

#[test]
fn a_first_policy_is_of_version_2_whatever_the_wallet_had_heard_before() {
    let mut world = before_the_upgrade();
    let mut owner = world.device(0);
    let plain = world.try_order(&mut owner, "up", UPGRADE);
    assert_eq!(plain, forbidden(Forbidden::NothingToUpgrade));
    world.chain.least_release = 6;
    world.try_order(&mut owner, "policy", set(shop())).unwrap();
    assert!(is_version_2(&owner));
}

#[test]
fn several_governors_approve_the_move() {
    let (mut world, mut terms): (_, PolicyTerms) = (before_the_upgrade(), shop());
    terms.roles[0] = Role {
        keys: vec![terms.roles[0].keys[0], member(PARTNER)],
        threshold: 2,
        ..Role::of("owners", Power::Govern, member(0))
    };
    let mut owner = world.device(0);
    world.try_order(&mut owner, "policy", set(terms)).unwrap();
    world.chain.least_release = 6;
    let (kit, alone) = (
        world.kit(&owner),
        world.try_order(&mut owner, "up", UPGRADE),
    );
    assert_eq!(alone, forbidden(Forbidden::NeedsApproval));
    let mut proposed = owner.propose((key("up"), UPGRADE), u64::MAX, 0).unwrap();
    owner.approve(&kit.network, &mut proposed).unwrap();
    let mut partner = world.join(&kit, PARTNER);
    partner.show(key("up"), Evidence::Approvals(proposed.approvals));
    world.try_order(&mut partner, "up", UPGRADE).unwrap();
    assert!(is_version_2(&partner));
}

#[test]
fn a_payment_at_midnight_commits_and_counts_towards_the_day_of_its_block() {
    for before_ms in [1, 100, 300, 600, 1000, 5000] {
        let mut world = World::new();
        let (_, kit) = world.open_shop();
        let mut clerk = world.join(&kit, CLERK);
        world.pass(Duration::from_millis(
            DAY_MS - before_ms - world.chain.tip().clock_ms,
        ));
        world.try_pay(&mut clerk, "late", 70).unwrap();
        let block = &world.chain.blocks[clerk.progress().last_height as usize];
        let day = block.signed.header.clock_ms / DAY_MS;
        assert_eq!(u64::from(clerk.rules().unwrap().counters.day), day);
    }
}

#[test]
fn an_owners_refunds_of_a_sale_publish_its_stamp_once_and_leave_the_till_none() {
    let mut world = World::new();
    let ((mut owner, kit), mut customer) = (world.open_shop(), world.device(1));
    let sale = Payment {
        return_address: true,
        ..Payment::new(owner.address(), 30)
    };
    world
        .try_order(&mut customer, "sale", Action::Pay(sale))
        .unwrap();
    let mut till = world.join(&kit, TILL);
    let held = till.notes().next().unwrap().clone();
    till.claim();
    world.finish(&mut [&mut till]);
    world.catch_up(&mut owner);

    let (note, position) = (held.note.clone(), held.position);
    let stamp = note.refund_stamp(world.chain.genesis(), position);
    for part in ["1", "2", "3"] {
        let note = note.clone();
        owner.show(key(part), Evidence::Sale(Sale { note, position }.into()));
        world.tap(&mut owner, part, customer.address(), 10);
        if part == "2" {
            world.exchange(&mut owner);
        }
    }
    world.finish(&mut [&mut owner]);
    assert_eq!(owner.balance(), OPENING_BALANCE);
    let intents = world.chain.blocks.iter().flat_map(|it| &it.intents);
    assert_eq!(
        intents
            .filter(|it| it.nullifiers().any(|it| it == stamp))
            .count(),
        1
    );
    till.show(key("again"), world.evidence_of_sale(&held));
    assert!(world.try_pay(&mut till, "again", 30).is_err());
}

#[test]
fn a_tier_gives_version_2_only_to_an_account_that_no_device_has_used() {
    let mut world = World::new();
    let (mut used, mut unused) = (world.device(0), world.device(2));
    world.try_pay(&mut used, "plain", 1).unwrap();
    world.set_tiers(Default::default(), Some(0));
    for device in [&mut used, &mut unused] {
        world.try_pay(device, "ruled", 1).unwrap();
    }
    assert_eq!([&used, &unused].map(is_version_2), [false, true]);
}

#[test]
fn evidence_is_saved_once_and_a_sale_not_at_all() {
    let mut world = World::new();
    let (mut customer, mut shop) = (world.device(1), world.device(0));
    world.pay(&mut customer, "sale", shop.address(), 30);
    shop.sync();
    world.finish(&mut [&mut shop]);
    let held = shop.notes().next().unwrap().clone();
    let (note, position) = (held.note.clone(), held.position);
    let sale = Evidence::Sale(Sale { note, position }.into());
    shop.network = Box::new(|_| crate::world::Fate::Swallow);
    for (name, evidence) in [("owner", sale), ("till", world.evidence_of_sale(&held))] {
        for number in 0..10 {
            let name = format!("{name}-{number}");
            shop.show(key(&name), evidence.clone());
            world.tap(&mut shop, &name, customer.address(), 1);
            world.exchange(&mut shop);
        }
    }
    let sizes = &shop.store.evidence_sizes;
    assert_eq!(*sizes, [sizes[0]; 10]);
}

/// As in a stall across midnight, when the wallet's day is ahead of the newest block's.
#[test]
fn no_refusal_of_version_2_is_blamed_on_old_provers() {
    let mut world = World::new();
    let (mut owner, _) = world.open_shop();
    assert!(is_version_2(&owner));
    owner.spoil_attempts(3, || {
        Fate::refuse(Refusal::new(Cause::BadWitness, Forbidden::WrongDay))
    });
    world.try_order(&mut owner, "again", set(shop())).unwrap();
}
