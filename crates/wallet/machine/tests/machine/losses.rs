//! Every replica is restored from a backup that lacks committed blocks.

use tally_api::Call;
use tally_kernel::Address;
use tally_wallet_machine::{Action, Event, Failure};

use crate::{
    chain::{OPENING_BALANCE, seed},
    world::{Device, Fate, SECOND, World, key},
};

/// Whether the restore is announced, and how many blocks follow before a wallet looks.
pub const RESTORES: [(bool, usize); 4] = [(true, 0), (true, 50), (false, 0), (false, 50)];

fn losses(device: &Device) -> [usize; 2] {
    let said = device.count(|it| matches!(it, Event::BlocksLost { .. }));
    [said, device.count(|it| matches!(it, Event::Reread))]
}

/// A caller who waits gives its order again if the news of a loss withdraws it.
fn pay_through_a_loss(world: &mut World, device: &mut Device, to: Address, amount: u64) {
    world.tap(device, "k", to, amount);
    world.finish(&mut [&mut *device]);
    if device.outcome("k") == Some(Err(Failure::Withdrawn)) {
        device
            .events
            .retain(|it| !matches!(it, Event::Failed { .. }));
        world.pay(device, "k", to, amount);
    }
}

#[test]
fn a_payer_names_its_lost_payment_and_can_make_it_again() {
    for case in RESTORES {
        let mut world = World::new();
        let (mut payer, to) = (world.device(0), world.keys(1).address());
        world.pay(&mut payer, "kept", to, 1);
        world.close(10);
        world.pay(&mut payer, "lost", to, 700);
        world.lose_blocks(5, case);
        let mut payer = payer.restarted();
        payer.sync();
        world.finish(&mut [&mut payer]);
        assert_eq!(
            (losses(&payer), payer.balance()),
            ([1, 1], OPENING_BALANCE - 1),
            "{case:?}"
        );
        assert_eq!(Vec::from_iter(&payer.store.lost), [&key("lost")]);
        assert_eq!(payer.submissions(), 0);
        world.pay(&mut payer, "lost", to, 700);
        assert_eq!(world.notes_made(), 2);
    }
}

#[test]
fn a_payment_on_a_lost_state_notices_and_is_made_once_on_the_true_one() {
    for (case, rivals) in RESTORES
        .into_iter()
        .flat_map(|it| [0, 1, 2, 3].map(|n| (it, n)))
    {
        let mut world = World::new();
        let (mut phone, mut tablet, to) =
            (world.device(0), world.device(0), world.keys(1).address());
        world.close(10);
        world.pay(&mut phone, "lost", to, 700);
        world.pay(&mut phone, "lost too", to, 70);
        world.lose_blocks(5, case);
        (0..rivals).for_each(|n| _ = world.pay(&mut tablet, &n.to_string(), to, 1));
        pay_through_a_loss(&mut world, &mut phone, to, 10);
        assert_eq!(losses(&phone), [1, 1], "{case:?} {rivals}");
        assert_eq!(phone.balance(), OPENING_BALANCE - 10 - rivals);
    }
}

#[test]
fn a_payment_that_brings_the_news_of_a_loss_is_not_taken_for_another_devices() {
    for case in [(true, 0), (true, 50)] {
        let mut world = World::new();
        let mut phone = world.device(0);
        world.close(10);
        phone.sync();
        world.finish(&mut [&mut phone]);
        world.lose_blocks(5, case);
        let mut phone = phone.restarted();
        world.pay(&mut phone, "k", world.keys(1).address(), 10);
        let own =
            |it: &Event| matches!(it, Event::Committed { transaction, .. } if transaction.own);
        assert_eq!((losses(&phone), phone.count(own)), ([1, 1], 1), "{case:?}");
    }
}

#[test]
fn a_shop_forgets_a_lost_note_and_finds_the_one_that_took_its_position() {
    let ways: [fn(&mut Device); 3] = [|it| it.sync(), |it| it.claim(), |it| it.set_watching(true)];
    for (case, look) in RESTORES
        .into_iter()
        .flat_map(|it| ways.map(|way| (it, way)))
    {
        let mut world = World::new();
        let mut shop = world.device(1);
        world.close(10);
        world.pay(&mut world.device(0), "lost", shop.address(), 700);
        shop.sync();
        world.finish(&mut [&mut shop]);
        world.lose_blocks(5, case);
        world.pay(&mut world.device(2), "new", shop.address(), 3);
        // A receipt from the new chain must not hide that the cursor is from the old one.
        let to = world.keys(3).address();
        pay_through_a_loss(&mut world, &mut shop, to, 1);
        look(&mut shop);
        world.run(20, &mut [&mut shop]);
        let notes: u64 = shop.notes().map(|it| it.note.amount).sum();
        assert_eq!(
            (losses(&shop), shop.balance() + notes),
            ([1, 1], OPENING_BALANCE + 2),
            "{case:?}"
        );
    }
}

#[test]
fn a_watcher_that_stays_open_through_a_restore_misses_no_new_payment() {
    for (case, connection_breaks) in RESTORES
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::new();
        let mut shop = world.device(1);
        shop.set_watching(true);
        world.close(10);
        world.pay(&mut world.device(0), "lost", shop.address(), 700);
        world.exchange(&mut shop);
        if connection_breaks {
            shop.network = Box::new(|_| Fate::LoseReply);
            shop.break_connection(world.now);
        }
        world.run(8, &mut [&mut shop]);
        world.lose_blocks(5, case);
        shop.network = Box::new(|_| Fate::Deliver);
        world.pay(&mut world.device(2), "new", shop.address(), 3);
        // Only this one is past the old cursor.
        world.pay(&mut world.device(3), "newer", shop.address(), 4);
        world.run(60, &mut [&mut shop]);
        assert_eq!(
            (losses(&shop), shop.balance()),
            ([1, 1], OPENING_BALANCE + 7),
            "{case:?}"
        );
    }
}

#[test]
fn a_wallet_that_saw_no_lost_block_goes_on_as_it_was() {
    for case in RESTORES {
        let mut world = World::new();
        let (mut payer, to) = (world.device(0), world.keys(1).address());
        world.pay(&mut payer, "before", to, 1);
        world.close(10);
        world.lose_blocks(5, case);
        world.pay(&mut payer, "after", to, 1);
        payer.sync();
        world.finish(&mut [&mut payer]);
        assert_eq!((losses(&payer), world.notes_made()), ([0, 0], 2));
        assert_eq!(payer.progress().restored_ms, world.chain.tip().restored_ms);
    }
}

#[test]
fn a_crash_in_the_middle_of_reading_again_loses_nothing() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    world.pay(&mut payer, "kept", to, 1);
    world.pay(&mut payer, "lost", to, 700);
    world.lose_blocks(1, (true, 50));
    payer.network = Box::new(|call| match call {
        Call::Transactions { .. } => Fate::Swallow,
        _ => Fate::Deliver,
    });
    payer.sync();
    world.run(20, &mut [&mut payer]);
    assert_eq!(losses(&payer), [1, 0]);
    let mut payer = payer.restarted();
    // The store has set this key aside, and only the chain can say that it is still paid.
    world.pay(&mut payer, "kept", to, 1);
    assert_eq!((losses(&payer), world.notes_made()), ([0, 1], 1));
    assert_eq!(Vec::from_iter(&payer.store.lost), [&key("lost")]);
}

#[test]
fn the_address_of_a_lost_rotation_still_delivers() {
    let mut world = World::new();
    let mut owner = world.device(0);
    world.close(10);
    owner.lend_seed(&seed(0)).unwrap();
    world.order(&mut owner, "rotate", Action::Rotate);
    world.finish(&mut [&mut owner]);
    let new_address = owner.address();
    world.lose_blocks(5, (true, 50));
    owner.sync();
    world.finish(&mut [&mut owner]);
    assert_ne!(owner.address(), new_address);
    world.pay(&mut world.device(1), "k", new_address, 5);
    let mut owner = owner.restarted();
    owner.claim();
    world.finish(&mut [&mut owner]);
    assert_eq!(owner.balance(), OPENING_BALANCE + 5);
}

fn after_two_lost_rotations(world: &mut World) -> Device {
    let mut owner = world.device(0);
    world.close(10);
    for name in ["first", "second"] {
        owner.lend_seed(&seed(0)).unwrap();
        world.order(&mut owner, name, Action::Rotate);
        world.finish(&mut [&mut owner]);
    }
    world.lose_blocks(5, (true, 50));
    owner
}

#[test]
fn a_restore_finds_what_was_sent_to_the_second_of_two_lost_rotations() {
    let mut world = World::new();
    let owner = after_two_lost_rotations(&mut world);
    world.pay(&mut world.device(1), "k", owner.address(), 5);
    assert_eq!(world.restore(0).notes().count(), 1);
}

#[test]
fn a_restored_wallet_sees_a_new_payment_to_the_second_of_two_lost_rotations() {
    let mut world = World::new();
    let owner = after_two_lost_rotations(&mut world);
    let mut restored = world.restore(0);
    world.pay(&mut world.device(1), "k", owner.address(), 5);
    restored.sync();
    world.finish(&mut [&mut restored]);
    assert_eq!(restored.notes().count(), 1, "the note is not seen");
}

#[test]
fn after_each_loss_a_restored_wallet_sees_payments_to_the_lost_address_and_none_to_the_next() {
    let mut world = World::new();
    world.close(10);
    let rotated = |world: &mut World| {
        let mut owner = world.restore(0);
        owner.lend_seed(&seed(0)).unwrap();
        world.order(&mut owner, &format!("{:?}", world.now), Action::Rotate);
        world.finish(&mut [&mut owner]);
        assert_eq!(world.restore(0).address(), owner.address());
        owner.address()
    };
    for losses in 1..=3 {
        let lost_address = rotated(&mut world);
        world.chain.lose_blocks_after(5);
        let restored = tally_protocol::Directive::Restored { time_ms: losses };
        world.chain.close(SECOND, Some(restored));
        // A resume leaps twice past the chain that it replaces.
        (0..2 * losses).for_each(|_| crate::leaps::leap(&mut world, SECOND));
        let mut restored = world.restore(0).restarted();
        let mut payer = world.restore(1);
        world.pay(&mut payer, "k", lost_address, 5);
        restored.sync();
        world.finish(&mut [&mut restored]);
        assert_eq!(restored.notes().count(), 1, "after {losses} losses");

        // Its thief reads only the mailbox, and so is never told that it is shut out.
        let next_address = rotated(&mut world);
        let mut thief = restored.restarted();
        thief.network = Box::new(|call| match call {
            Call::Account(_) => Fate::Swallow,
            _ => Fate::Deliver,
        });
        world.pay(&mut payer, "next", next_address, 6);
        world.pay(&mut payer, "lost", lost_address, 7);
        thief.set_listening(true);
        world.run(5, &mut [&mut thief]);
        assert_eq!(
            Vec::from_iter(thief.notes().map(|it| it.note.amount)),
            [5, 7]
        );
    }
}

#[test]
fn a_note_in_the_restored_chain_pays_for_an_order_whose_own_note_was_lost() {
    for (case, amount) in RESTORES.into_iter().flat_map(|it| [(it, 700), (it, 800)]) {
        let mut world = World::new();
        let mut shop = world.device(50);
        world.close(10);
        world.pay(&mut world.device(0), "lost", shop.address(), 700);
        shop.sync();
        world.finish(&mut [&mut shop]);
        world.lose_blocks(5, case);
        world.pay(&mut world.device(2), "new", shop.address(), 800);
        let to = world.keys(3).address();
        pay_through_a_loss(&mut world, &mut shop, to, amount);
        assert_eq!(
            (losses(&shop), shop.balance()),
            ([1, 1], 800 - amount),
            "{case:?}"
        );
    }
}

#[test]
fn a_lost_transaction_whose_notes_were_never_located_holds_up_nothing() {
    for case in RESTORES {
        let mut world = World::new();
        let (mut payer, to) = (world.device(0), world.keys(1).address());
        world.close(10);
        payer.network = Box::new(|call| match call {
            Call::Transactions { .. } => Fate::Swallow,
            _ => Fate::Deliver,
        });
        world.tap_reclaimable(&mut payer, "lost", to, 10);
        world.run(2, &mut [&mut payer]);
        world.lose_blocks(5, case);
        let mut payer = payer.restarted();
        pay_through_a_loss(&mut world, &mut payer, to, 1);
        assert_eq!(
            (losses(&payer), payer.balance()),
            ([1, 1], OPENING_BALANCE - 1)
        );
    }
}

#[test]
fn a_sync_after_an_outage_reads_its_page_once() {
    let mut world = World::new();
    let mut shop = world.device(1);
    for _ in 0..2 {
        world.pass(60 * SECOND);
        shop.sent.clear();
        shop.sync();
        world.finish(&mut [&mut shop]);
    }
    assert!(matches!(
        shop.calls()[..],
        [Call::Header { .. }, Call::Account(_), Call::Notes { .. }]
    ));
}

#[test]
fn a_subscription_that_outlives_a_restore_skips_no_note() {
    for case in RESTORES {
        let mut world = World::new();
        let mut shop = world.device(1);
        shop.set_listening(true);
        world.close(10);
        world.pay(&mut world.device(0), "lost", shop.address(), 700);
        world.exchange(&mut shop);
        world.lose_blocks(5, case);
        world.pay(&mut world.device(2), "before its cursor", shop.address(), 3);
        world.pay(&mut world.device(3), "at its cursor", shop.address(), 4);
        world.run(20, &mut [&mut shop]);
        let amounts: Vec<_> = shop.notes().map(|it| it.note.amount).collect();
        assert_eq!((losses(&shop), amounts), ([1, 1], vec![3, 4]), "{case:?}");
    }
}

#[test]
fn a_brief_restore_in_a_long_wait_makes_a_listener_skip_no_note() {
    let mut world = World::new();
    let mut shop = world.device(1);
    shop.set_listening(true);
    world.close(10);
    world.pay(&mut world.device(0), "lost", shop.address(), 700);
    world.exchange(&mut shop);
    world.lose_blocks(5, (false, 50));
    shop.break_connection(world.now);
    world.pay(&mut world.device(2), "before its cursor", shop.address(), 3);
    world.run(3000, &mut [&mut shop]);
    world.pay(&mut world.device(3), "at its cursor", shop.address(), 4);
    world.run(20, &mut [&mut shop]);
    let amounts: Vec<_> = shop.notes().map(|it| it.note.amount).collect();
    assert_eq!((losses(&shop), amounts), ([1, 1], vec![3, 4]));
}

#[test]
fn a_claim_of_one_note_misses_no_other_after_a_short_unannounced_restore() {
    let mut world = World::new();
    let mut shop = world.device(1);
    world.close(10);
    world.pay(&mut world.device(0), "lost", shop.address(), 700);
    shop.sync();
    world.finish(&mut [&mut shop]);
    world.lose_blocks(5, (false, 2000));
    world.pay(&mut world.device(2), "in its place", shop.address(), 3);
    let note = world.pay(&mut world.device(3), "past the cursor", shop.address(), 4);
    shop.claim_note(note);
    world.finish(&mut [&mut shop]);
    let left = Vec::from_iter(shop.notes().map(|it| it.note.amount));
    assert_eq!((losses(&shop), left), ([1, 1], vec![3]));
}
