//! Several devices of one account: races, old backups, restores and rotations.

use std::time::Duration;

use tally_api::Call;
use tally_kernel::MAX_MEMO_BYTES;
use tally_wallet_machine::{Action, Event, Failure, OrderError, Payment, Proving};

use crate::{
    chain::{OPENING_BALANCE, seed},
    world::{Fate, SECOND, World},
};

#[test]
fn the_loser_of_a_race_between_devices_catches_up_and_pays() {
    let mut world = World::new();
    let (mut phone, mut tablet, to) = (world.device(0), world.device(0), world.keys(1).address());
    world.tap(&mut phone, "a", to, 5);
    world.tap(&mut tablet, "b", to, 7);
    world.finish(&mut [&mut phone, &mut tablet]);
    assert_eq!(
        (world.notes_made(), tablet.balance()),
        (2, OPENING_BALANCE - 12)
    );
}

#[test]
fn one_key_on_two_devices_is_paid_once_or_refused() {
    for (amount, same) in [(5, true), (6, false)] {
        let mut world = World::new();
        let (mut phone, mut tablet, to) =
            (world.device(0), world.device(0), world.keys(1).address());
        world.tap(&mut phone, "k", to, 5);
        world.tap(&mut tablet, "k", to, amount);
        world.finish(&mut [&mut phone, &mut tablet]);
        let expected = if same {
            phone.outcome("k")
        } else {
            Some(Err(Failure::KeyReused))
        };
        assert_eq!((tablet.outcome("k"), world.notes_made()), (expected, 1));
    }
}

#[test]
fn an_old_backup_finds_its_key_paid_even_if_it_has_given_up_or_cannot_afford_it() {
    for (amount, give_up) in [(5, 120), (5, 0), (OPENING_BALANCE + 1, 120)] {
        let mut world = World::new();
        let (mut phone, mut friend) = (world.device(0), world.device(1));
        let mut backup = phone.restarted();
        world.pay(&mut friend, "gift", phone.address(), 100);
        let note = world.pay(&mut phone, "k", friend.address(), amount);
        for n in 0..3 {
            world.close(70);
            world.pay(&mut phone, &n.to_string(), friend.address(), 1);
        }
        let action = Action::Pay(Payment::new(friend.address(), amount));
        world.order_until(&mut backup, "k", action, Duration::from_secs(give_up));
        world.finish(&mut [&mut backup]);
        assert_eq!(
            (backup.note("k"), backup.balance()),
            (note, phone.balance())
        );
        assert_eq!(world.notes_made(), 5);
    }
}

#[test]
fn the_seed_alone_restores_the_balance_the_history_and_the_notes() {
    let mut world = World::new();
    let (mut phone, mut friend) = (world.device(50), world.device(1));
    world.pay(&mut friend, "claimed", phone.address(), 100);
    for name in ["still out", "taken back", "claimed by friend"] {
        world.tap_reclaimable(&mut phone, name, friend.address(), 0);
    }
    world.finish(&mut [&mut phone]);
    let (taken_back, claimed) = (phone.note("taken back"), phone.note("claimed by friend"));
    phone.reclaim(taken_back).unwrap();
    friend.claim_note(claimed);
    world.finish(&mut [&mut phone, &mut friend]);
    let waiting = world.pay(&mut friend, "waiting", phone.address(), 7);

    let mut restored = world.restore(50);
    let notes: Vec<_> = restored.notes().map(|it| it.commitment).collect();
    assert_eq!(
        (restored.balance(), notes),
        (80, vec![phone.note("still out"), waiting])
    );
    assert_eq!(restored.count(|it| matches!(it, Event::Settled(_))), 2);
    assert_eq!(
        restored.saved().keys,
        world.keys(50),
        "it keeps no later generation"
    );
    restored.claim();
    restored.reclaim_all();
    world.finish(&mut [&mut restored]);
    assert_eq!(restored.balance(), 97);
}

#[test]
fn after_a_rotation_the_thief_is_out_and_old_addresses_and_the_seed_still_work() {
    let mut world = World::new();
    let (mut thief, mut friend) = (world.device(0), world.device(1));
    let old_address = thief.address();
    world.pay(&mut thief, "stolen", friend.address(), 10);
    for round in ["first", "second"] {
        let mut owner = world.restore(0);
        assert_eq!(owner.lend_seed(&seed(1)), Err(OrderError::WrongPhrase));
        owner.lend_seed(&seed(0)).unwrap();
        world.order(&mut owner, round, Action::Rotate);
        // It dies with the rotation in flight, and comes back without the seed.
        world.exchange(&mut owner);
        let mut owner = owner.restarted();
        world.finish(&mut [&mut owner]);
        assert_eq!(owner.outcome(round), Some(Ok(None)));
        assert_ne!(owner.address(), old_address);
        world.pay(&mut friend, &format!("{round} new"), owner.address(), 2);
        world.pay(&mut friend, &format!("{round} old"), old_address, 1);
    }

    world.tap(&mut thief, "again", friend.address(), 10);
    world.run(10, &mut [&mut thief]);
    assert_eq!(thief.count(|it| matches!(it, Event::LockedOut)), 1);
    assert_eq!((thief.outcome("again"), thief.wake_at()), (None, None));

    let mut owner = world.restore(0);
    owner.claim();
    world.order(&mut owner, "no seed", Action::Rotate);
    world.finish(&mut [&mut owner]);
    assert_eq!(owner.outcome("no seed"), Some(Err(Failure::NoNextKey)));
    assert_eq!(
        (owner.balance(), owner.progress().generation),
        (OPENING_BALANCE - 4, 2)
    );
}

#[test]
fn a_rotation_shuts_out_a_copy_whose_own_was_cut_off_or_lost() {
    for lost_rotations in 0..3 {
        let mut world = World::new();
        let (mut stolen, to) = (world.device(0), world.keys(1).address());
        world.close(10);
        for round in 0..lost_rotations {
            stolen.lend_seed(&seed(0)).unwrap();
            world.order(&mut stolen, &round.to_string(), Action::Rotate);
            world.finish(&mut [&mut stolen]);
        }
        world.lose_blocks(5, (true, 50));
        stolen.spoil_attempts(usize::MAX, || Fate::Swallow);
        stolen.lend_seed(&seed(0)).unwrap();
        world.order(&mut stolen, "cut off", Action::Rotate);
        world.run(4, &mut [&mut stolen]);
        assert!(stolen.attempts().len() > lost_rotations);

        for round in ["first", "second"] {
            let mut owner = world.restore(0);
            owner.lend_seed(&seed(0)).unwrap();
            world.order(&mut owner, round, Action::Rotate);
            world.finish(&mut [&mut owner]);
            let mut thief = stolen.restarted();
            world.tap(&mut thief, "theft", to, 10);
            world.run(10, &mut [&mut thief]);
            assert_eq!(thief.count(|it| matches!(it, Event::LockedOut)), 1);
            world.pay(&mut owner.restarted(), &format!("after {round}"), to, 1);
        }
        assert_eq!(world.notes_made(), 2);
    }
}

#[test]
fn a_rotation_after_a_loss_moves_to_an_address_that_no_earlier_device_can_read() {
    let mut world = World::new();
    let (mut stolen, mut friend) = (world.device(0), world.device(1));
    world.close(10);
    stolen.lend_seed(&seed(0)).unwrap();
    world.order(&mut stolen, "lost", Action::Rotate);
    world.finish(&mut [&mut stolen]);
    world.lose_blocks(5, (true, 50));
    let mut owner = world.restore(0).restarted();
    world.pay(&mut friend, "to the lost address", stolen.address(), 5);
    owner.sync();
    world.finish(&mut [&mut owner]);
    assert_eq!(owner.notes().count(), 1);

    owner.lend_seed(&seed(0)).unwrap();
    world.order(&mut owner, "rotate", Action::Rotate);
    world.exchange(&mut owner);
    let mut owner = owner.restarted();
    world.finish(&mut [&mut owner]);
    world.pay(&mut friend, "to the new address", owner.address(), 7);
    assert_ne!(owner.address(), stolen.address());
    assert_eq!(world.restore(0).notes().count(), 2);
}

#[test]
fn a_copy_whose_rotation_was_cut_off_cannot_read_what_is_sent_after_the_next() {
    let mut world = World::new();
    let (mut stolen, mut owner) = (world.device(0), world.device(0));
    stolen.spoil_attempts(usize::MAX, || Fate::Swallow);
    for (device, name) in [(&mut stolen, "cut off"), (&mut owner, "rotate")] {
        device.lend_seed(&seed(0)).unwrap();
        world.order(device, name, Action::Rotate);
        world.run(8, &mut [device]);
    }
    world.pay(&mut world.device(1), "k", owner.address(), 5);
    // A changed program need not read the account, and so is not stopped by the rotation.
    let mut thief = stolen.restarted();
    let page = world.chain.answer(&Call::NotePaths(vec![0])).unwrap();
    for (device, can_read) in [(&mut thief, false), (&mut owner, true)] {
        let page = page.answer.clone().try_into().unwrap();
        let found = device.take_missed(world.now, &world.headers, page, |_| true, &[]);
        assert_eq!(found.unwrap(), can_read);
    }
}

#[test]
fn a_history_comes_in_a_few_calls_at_any_page_size() {
    let mut world = World::new();
    let mut phone = world.device(0);
    for n in 0..200 {
        world.tap(&mut phone, &n.to_string(), world.keys(1).address(), 1);
        world.exchange(&mut phone);
        world.close(n % 2);
    }
    world.finish(&mut [&mut phone]);
    for (page_size, most_calls) in [(1024, 3), (64, 6), (3, 102), (1, 202)] {
        world.chain.page_size = page_size;
        let restored = world.restore(0);
        assert_eq!(
            (restored.store.paid.len(), restored.balance()),
            (200, phone.balance())
        );
        assert!(restored.sent.len() <= most_calls, "{}", restored.sent.len());
    }
}

#[test]
fn a_device_that_proves_slowly_is_not_starved_by_a_busy_one_that_proves_sooner() {
    let mut world = World::new();
    let (mut till, mut phone, to) = (world.device(0), world.device(0), world.keys(1).address());
    for (device, time) in [(&mut till, 2 * SECOND), (&mut phone, 3 * SECOND)] {
        device.set_proving(Proving::Device(time));
        device.proof_time = time;
    }
    world.tap(&mut phone, "rent", to, 5);
    for second in 0..30 {
        world.tap(&mut till, &second.to_string(), to, 1);
        world.run(8, &mut [&mut till, &mut phone]);
    }
    assert!(matches!(phone.outcome("rent"), Some(Ok(_))));
}

#[test]
fn a_device_that_proves_alone_shows_the_pool_no_witness_for_a_few_lost_races() {
    let mut world = World::new();
    let (mut till, mut phone, to) = (world.device(0), world.device(0), world.keys(1).address());
    for (device, time) in [(&mut till, SECOND / 4), (&mut phone, SECOND)] {
        device.set_proving(Proving::Device(time));
        device.proof_time = time;
    }
    world.tap(&mut phone, "rent", to, 5);
    for half_second in 1..=24 {
        world.tap(&mut till, &half_second.to_string(), to, 1);
        world.run(4, &mut [&mut till, &mut phone]);
        let has_asked = (phone.calls().iter()).any(|it| matches!(it, Call::Prove { .. }));
        assert!(half_second >= 12 || !has_asked, "the pool saw its witness");
        assert_eq!(has_asked, phone.count(|it| matches!(it, Event::Outrun)) > 0);
    }
    assert!(matches!(phone.outcome("rent"), Some(Ok(_))));
}

#[test]
fn a_device_whose_proof_outlasts_its_window_says_that_it_asks_the_pool() {
    let mut world = World::new();
    let mut phone = world.device(0);
    phone.set_proving(Proving::Device(SECOND));
    phone.proof_time = 600 * SECOND;
    world.tap(&mut phone, "rent", world.keys(1).address(), 5);
    world.run(400, &mut [&mut phone]);
    assert!(matches!(phone.outcome("rent"), Some(Ok(_))));
    assert_eq!(phone.count(|it| matches!(it, Event::ProofMissed)), 1);
}

#[test]
fn a_rotation_after_a_second_loss_moves_to_a_new_address() {
    let mut world = World::new();
    world.close(20);
    let addresses = ["lost", "new"].map(|name| {
        world.close(10);
        world.lose_blocks(15, (true, 50));
        let mut owner = world.restore(0);
        owner.lend_seed(&seed(0)).unwrap();
        world.order(&mut owner, name, Action::Rotate);
        world.finish(&mut [&mut owner]);
        assert_eq!(owner.progress().state.unwrap().nonce, 1);
        owner.address()
    });
    assert_ne!(addresses[0], addresses[1], "it is used again");
    world.pay(&mut world.device(1), "k", addresses[0], 5);
    let mut restored = world.restore(0).restarted();
    world.pay(&mut world.device(2), "k", addresses[0], 6);
    restored.sync();
    world.finish(&mut [&mut restored]);
    assert_eq!(
        restored.notes().count(),
        2,
        "the phrase finds the lost address for good"
    );
}

#[test]
fn every_device_reads_a_note_of_any_length_in_the_one_transaction_that_claims_it_from_a_receipt() {
    for (memo, is_full) in [
        (0, false),
        (100, false),
        (101, false),
        (0, true),
        (MAX_MEMO_BYTES, true),
    ] {
        let mut world = World::new();
        let (mut payer, mut shop) = (world.device(0), world.device(50));
        let payment = Payment {
            memo: "m".repeat(memo),
            return_address: is_full,
            reclaim_after: is_full.then_some(1000),
            ..Payment::new(shop.address(), 1)
        };
        world.order(&mut payer, "k", Action::Pay(payment));
        world.finish(&mut [&mut payer]);
        let held = world.restore(50).notes().next().unwrap().clone();
        world.chain.garble_note(0);
        shop.claim_opened(world.chain.genesis(), (*held).clone());
        world.finish(&mut [&mut shop]);
        assert_eq!(shop.attempts().len(), 1);
        assert_eq!(world.notes_made(), 1 + u64::from(is_full || memo > 100));

        let till = world.restore(50);
        for device in [&shop, &till] {
            assert_eq!(device.store.history[&0], held);
            assert!(device.store.voided.is_empty());
        }
        assert_eq!(till.balance() + till.notes().count() as u64, 1);
    }
}

#[test]
fn a_view_key_reads_all_until_the_next_rotation_and_cannot_sign() {
    let mut world = World::new();
    let (mut owner, mut payer) = (world.device(0), world.device(1));
    let rotate = |world: &mut World, owner: &mut crate::world::Device, name| {
        owner.lend_seed(&seed(0)).unwrap();
        world.order(owner, name, Action::Rotate);
        world.finish(&mut [owner]);
    };
    world.pay(&mut owner, "rent", payer.address(), 100);
    let first_address = owner.address();
    rotate(&mut world, &mut owner, "first");
    world.pay(&mut payer, "old", first_address, 5);
    world.pay(&mut payer, "new", owner.address(), 6);

    let (text, genesis) = (owner.view_key().to_text(), world.chain.genesis().clone());
    let parse = str::parse::<tally_wallet_machine::ViewKey>;
    assert!((0..text.len()).all(|cut| parse(&text[..cut]).is_err()));
    let keys = parse(&text).unwrap().keys(&genesis.network()).unwrap();
    let mut viewer = crate::world::Device::new(&genesis, tally_wallet_machine::Wallet::new(keys));
    viewer.sync();
    world.finish(&mut [&mut viewer]);
    assert_eq!(
        (viewer.address(), viewer.balance()),
        (owner.address(), owner.balance())
    );
    assert_eq!(
        (viewer.notes().count(), &viewer.store.paid),
        (2, &owner.store.paid)
    );
    assert!(viewer.check_can_sign().is_err() && viewer.view_key() == owner.view_key());

    rotate(&mut world, &mut owner, "second");
    viewer.sync();
    world.run(5, &mut [&mut viewer]);
    assert_eq!(viewer.count(|it| matches!(it, Event::LockedOut)), 1);
}
