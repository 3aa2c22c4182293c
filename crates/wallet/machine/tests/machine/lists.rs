//! Lists that are paid whole or not at all.

use std::{collections::BTreeSet, time::Duration};

use tally_protocol::MAX_NOTES;
use tally_wallet_machine::{Action, Event, Failure, List, Payment};

use crate::{
    chain::OPENING_BALANCE,
    world::{Device, Fate, GIVE_UP, SECOND, World, is_attempt, key},
};

fn synced(world: &mut World) -> Device {
    let mut phone = world.device(0);
    phone.sync();
    world.finish(&mut [&mut phone]);
    phone
}

/// Under the keys "0", "1" and so on.
fn give_list(world: &World, device: &mut Device, amounts: &[u64], give_up: Duration) {
    let (to, mut keys) = (world.keys(1).address(), BTreeSet::new());
    for (n, amount) in amounts.iter().enumerate() {
        let pay = Action::Pay(Payment::new(to, *amount));
        world.order_until(device, &n.to_string(), pay, give_up);
        keys.insert(key(&n.to_string()));
    }
    let size = keys.len() as u64;
    device.tie(List { id: 1, size }, BTreeSet::new(), keys);
}

/// Lets that many attempts through. Unless `is_seen`, no answer comes back in time.
fn pass_only(device: &mut Device, passes: usize, is_seen: bool) {
    let mut sent = 0;
    device.network = Box::new(move |call| {
        sent += usize::from(is_attempt(call));
        match is_attempt(call) && sent > passes {
            true => Fate::Swallow,
            false if is_seen => Fate::Deliver,
            false => Fate::Late(GIVE_UP),
        }
    });
}

fn failures(device: &Device, why: Failure) -> usize {
    device.count(|it| matches!(it, Event::Failed { failure, .. } if *failure == why))
}

#[test]
fn no_part_of_a_list_is_paid_once_another_device_has_taken_its_money() {
    for restarts in [false, true] {
        let mut world = World::new();
        let (mut phone, mut tablet) = (synced(&mut world), world.device(0));
        phone.spoil_attempts(1, || Fate::Swallow);
        give_list(&world, &mut phone, &[30, 30], GIVE_UP);
        world.run(2, &mut [&mut phone]);
        world.pay(&mut tablet, "k", phone.address(), 1);
        world.pay(
            &mut tablet,
            "most",
            world.keys(2).address(),
            OPENING_BALANCE - 40,
        );
        if restarts {
            phone = phone.restarted();
        }
        world.finish(&mut [&mut phone]);
        assert_eq!(
            (world.notes_made(), failures(&phone, Failure::Withdrawn)),
            (2, 2)
        );
    }
}

#[test]
fn a_resumed_list_is_not_paid_without_a_key_that_another_device_has_voided_or_used() {
    for voids in [false, true] {
        let mut world = World::new();
        let (mut phone, mut tablet) = (synced(&mut world), world.device(0));
        phone.spoil_attempts(1, || Fate::Swallow);
        give_list(&world, &mut phone, &[30, 30], GIVE_UP);
        world.run(2, &mut [&mut phone]);
        world.tap(&mut tablet, "1", world.keys(2).address(), 5);
        if voids {
            tablet.cancel(&key("1"));
        }
        world.finish(&mut [&mut tablet]);
        phone = phone.restarted();
        world.finish(&mut [&mut phone]);
        assert_eq!(phone.outcome("0"), Some(Err(Failure::Withdrawn)));
    }
}

#[test]
fn a_list_that_fits_in_a_transaction_is_not_split_by_a_full_one_or_by_a_claim() {
    for (earlier, amounts) in [(MAX_NOTES - 1, [1, 1]), (0, [OPENING_BALANCE, 5])] {
        let mut world = World::new();
        let (mut friend, to) = (world.device(1), world.keys(1).address());
        world.tap_reclaimable(&mut friend, "gift", world.keys(0).address(), 0);
        world.finish(&mut [&mut friend]);
        let mut phone = synced(&mut world);
        for n in 0..earlier {
            world.tap(&mut phone, &format!("earlier {n}"), to, 1);
        }
        give_list(&world, &mut phone, &amounts, GIVE_UP);
        world.finish(&mut [&mut phone]);
        let has_both = |it: &Event| matches!(it, Event::Submitted { keys, .. } if keys.ends_with(&[key("0"), key("1")]));
        assert_eq!(phone.count(has_both), 1);
        assert_eq!(world.notes_made() as usize, 1 + earlier + 2);
    }
}

#[test]
fn a_long_list_that_gives_up_voids_all_its_keys_or_none() {
    for (passes, is_seen, restarts) in [
        (0, false, false),
        (0, false, true),
        (1, true, false),
        (1, true, true),
        (1, false, false),
        (1, false, true),
    ] {
        let mut world = World::new();
        let mut phone = synced(&mut world);
        pass_only(&mut phone, passes, is_seen);
        give_list(&world, &mut phone, &[1; MAX_NOTES + 2], 5 * SECOND);
        world.run(4, &mut [&mut phone]);
        world.run(40, &mut []);
        if restarts {
            phone = phone.restarted();
        }
        phone.network = Box::new(|_| Fate::Deliver);
        world.finish(&mut [&mut phone]);
        let ends = (world.notes_made() as usize, phone.store.voided.len());
        match passes {
            0 => assert_eq!(ends, (0, MAX_NOTES + 2)),
            _ => assert_eq!(
                (ends, failures(&phone, Failure::Withdrawn)),
                ((MAX_NOTES, 0), 2)
            ),
        }
    }
}

#[test]
fn an_order_that_is_tied_to_another_is_not_paid_without_it() {
    for (gives_up, restarts) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new();
        let mut phone = world.device(0);
        let pay = Action::Pay(Payment::new(world.keys(1).address(), 5));
        phone.sync();
        world.finish(&mut [&mut phone]);
        phone.network = Box::new(move |call| match gives_up && is_attempt(call) {
            true => Fate::Swallow,
            false => Fate::Deliver,
        });
        world.order_until(&mut phone, "goods", pay.clone(), 5 * SECOND);
        world.order(&mut phone, "delivery", pay);
        phone.tie(
            List { id: 1, size: 2 },
            [key("goods")].into(),
            [key("delivery")].into(),
        );
        world.run(2, &mut [&mut phone]);
        if gives_up {
            world.run(40, &mut []);
        }
        if restarts {
            phone = phone.restarted();
        }
        phone.network = Box::new(|_| Fate::Deliver);
        world.finish(&mut [&mut phone]);
        assert_eq!(world.notes_made(), if gives_up { 0 } else { 2 });
    }
}

/// A known issue: the ledger commits each transaction by itself, and may stop between two.
#[test]
#[should_panic(expected = "it is paid in part")]
fn a_long_list_is_paid_whole_or_not_at_all_by_its_give_up_time() {
    let mut world = World::new();
    let mut phone = synced(&mut world);
    pass_only(&mut phone, 1, true);
    give_list(&world, &mut phone, &[1; MAX_NOTES + 2], 5 * SECOND);
    world.run(44, &mut [&mut phone]);
    let paid = world.notes_made() as usize;
    assert!(paid == 0 || paid == MAX_NOTES + 2, "it is paid in part");
}

#[test]
fn no_part_of_a_list_is_paid_if_a_note_that_it_counts_on_is_taken_back() {
    let mut world = World::new();
    let mut friend = world.device(1);
    world.tap_reclaimable(&mut friend, "gift", world.keys(0).address(), 0);
    world.finish(&mut [&mut friend]);
    let (mut phone, gift) = (synced(&mut world), friend.note("gift"));
    friend.reclaim(gift).unwrap();
    world.finish(&mut [&mut friend]);
    give_list(&world, &mut phone, &[OPENING_BALANCE, 5], GIVE_UP);
    world.finish(&mut [&mut phone]);
    assert_eq!(failures(&phone, Failure::Withdrawn), 2);
}
