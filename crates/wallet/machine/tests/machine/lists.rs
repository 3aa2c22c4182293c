//! Lists that are paid whole or not at all.

use std::time::Duration;

use tally_protocol::{MAX_NOTES, OrderKeys};
use tally_wallet_machine::{Action, Event, Failure, List, Payment, Wallet};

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
    let (to, mut keys) = (world.keys(1).address(), Vec::new());
    for (n, amount) in amounts.iter().enumerate() {
        let pay = Action::Pay(Payment::new(to, *amount));
        world.order_until(device, &n.to_string(), pay, give_up);
        keys.push(key(&n.to_string()));
    }
    let size = keys.len() as u64;
    device.make_list(List { id: 1, size }, &keys);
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
fn the_longest_list_is_paid_whole_or_voided_whole_by_its_give_up_time() {
    for (passes, is_seen) in [(0, false), (1, true), (1, false)] {
        for restarts in [false, true] {
            let mut world = World::new();
            let mut phone = synced(&mut world);
            pass_only(&mut phone, passes, is_seen);
            give_list(&world, &mut phone, &[1; MAX_NOTES], 5 * SECOND);
            world.run(4, &mut [&mut phone]);
            world.run(40, &mut []);
            if restarts {
                phone = phone.restarted();
            }
            phone.network = Box::new(|_| Fate::Deliver);
            world.finish(&mut [&mut phone]);
            let ends = (world.notes_made() as usize, phone.store.voided.len());
            assert_eq!(ends, (passes * MAX_NOTES, (1 - passes) * MAX_NOTES));
        }
    }
}

#[test]
fn a_saved_list_that_no_transaction_holds_is_withdrawn() {
    let mut world = World::new();
    let mut phone = synced(&mut world);
    pass_only(&mut phone, 0, true);
    give_list(&world, &mut phone, &[1; MAX_NOTES], GIVE_UP);
    world.tap(&mut phone, "one more", world.keys(1).address(), 1);
    world.run(2, &mut [&mut phone]);
    let mut saved = phone.store.saved();
    saved.orders[MAX_NOTES].list = saved.orders[0].list;
    let genesis = world.chain.genesis();
    let mut phone = Device::new(genesis, Wallet::load(genesis, saved));
    world.finish(&mut [&mut phone]);
    assert_eq!(
        (world.notes_made(), failures(&phone, Failure::Withdrawn)),
        (0, MAX_NOTES + 1)
    );
}

#[test]
fn repeating_one_payment_of_a_list_of_unknown_age_pays_all_of_it() {
    let mut world = World::new();
    let mut phone = world.device(0);
    phone.network = Box::new(|_| Fate::Swallow);
    give_list(&world, &mut phone, &[3, 4], GIVE_UP);
    world.run(1, &mut [&mut phone]);
    let mut phone = phone.restarted();
    world.pay(&mut phone, "0", world.keys(1).address(), 3);
    assert_eq!((world.notes_made(), phone.attempts().len()), (2, 1));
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

#[test]
fn the_cancel_of_a_list_may_end_that_list_and_no_other_devices_payment() {
    for (restarts, is_withdrawn) in [(false, false), (true, false), (false, true)] {
        let mut world = World::new();
        let (mut phone, mut tablet) = (synced(&mut world), synced(&mut world));
        let last_keys = |it: &Device| OrderKeys(*it.order_keys.last().unwrap());
        phone.spoil_attempts(1, || Fate::Swallow);
        tablet.spoil_attempts(1, || Fate::Swallow);
        world.tap(&mut phone, "rent", world.keys(2).address(), 7);
        give_list(&world, &mut tablet, &[1; 60], GIVE_UP);
        world.run(2, &mut [&mut phone, &mut tablet]);
        let (rent, list) = (last_keys(&phone), last_keys(&tablet));

        assert!(match is_withdrawn {
            true => tablet.withdraw(&key("30")),
            false => tablet.cancel(&key("30")),
        });
        world.exchange(&mut tablet);
        if restarts {
            tablet = tablet.restarted();
        }
        world.finish(&mut [&mut tablet]);
        let cancel = last_keys(&tablet);
        assert_eq!(world.notes_made(), 0);
        assert!(cancel.may_share_one(list) && !cancel.may_share_one(rent));
    }
}
