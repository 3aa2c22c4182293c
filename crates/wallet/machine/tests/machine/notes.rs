//! Finding, claiming and reclaiming notes.

use tally_api::{Call, Cause, NotesPage, Refusal};
use tally_wallet_machine::{Event, OrderError};

use crate::{
    chain::OPENING_BALANCE,
    world::{Fate, SECOND, World},
};

const NEWCOMER: u8 = 50;

#[test]
fn a_claim_takes_one_read_and_one_proof() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(1));
    let note = world.pay(&mut payer, "k", payee.address(), 5);
    payee.claim_note(note);
    world.finish(&mut [&mut payee]);
    let calls: Vec<_> = payee.sent.iter().map(|(_, call)| call).collect();
    assert!(matches!(
        calls[..],
        [Call::Notes { .. }, Call::Prove { .. }]
    ));
    assert_eq!(payee.balance(), OPENING_BALANCE + 5);
}

#[test]
fn a_new_account_pays_from_notes_that_it_has_not_looked_for() {
    let mut world = World::new();
    let (mut payer, mut newcomer) = (world.device(0), world.device(NEWCOMER));
    world.pay(&mut payer, "a", newcomer.address(), 5);
    world.pay(&mut payer, "b", newcomer.address(), 5);
    world.pay(&mut newcomer, "k", payer.address(), 8);
    let only = &newcomer.attempts()[0].intent;
    assert_eq!((only.nullifiers().len(), only.outputs().len()), (2, 1));
    assert_eq!((newcomer.attempts().len(), newcomer.balance()), (1, 2));
}

#[test]
fn a_payment_that_needs_more_notes_than_one_transaction_holds_claims_first() {
    let mut world = World::new();
    let (mut payer, mut newcomer) = (world.device(0), world.device(NEWCOMER));
    let to = newcomer.address();
    (0..2200).for_each(|n| world.tap(&mut payer, &n.to_string(), to, 1));
    world.finish(&mut [&mut payer]);
    world.pay(&mut newcomer, "k", payer.address(), 2200);
    assert_eq!((newcomer.balance(), newcomer.notes().count()), (0, 0));
}

#[test]
fn each_note_arrives_once_at_any_page_size_and_an_unreadable_one_holds_up_nothing() {
    for page_size in [1, 2, 7, 1024] {
        let mut world = World::new();
        let (mut payer, mut payee) = (world.device(0), world.device(NEWCOMER));
        (0..20).for_each(|n| world.tap(&mut payer, &n.to_string(), payee.address(), 1));
        world.finish(&mut [&mut payer]);
        world.chain.garble_note(0);
        world.chain.page_size = page_size;
        payee.claim();
        world.finish(&mut [&mut payee]);
        assert_eq!(payee.count(|it| matches!(it, Event::NoteFound(_))), 19);
        assert_eq!(payee.balance(), 19);
    }
}

#[test]
fn a_watching_merchant_claims_each_block_of_notes_in_the_next() {
    let mut world = World::new();
    let (mut payer, mut merchant) = (world.device(0), world.device(NEWCOMER));
    let to = merchant.address();
    merchant.set_watching(true);
    for round in 0..10 {
        (0..50).for_each(|n| world.tap(&mut payer, &format!("{round}-{n}"), to, 1));
        world.run(1, &mut [&mut payer, &mut merchant]);
        assert_eq!(merchant.balance(), 50 * round);
    }
    merchant.set_watching(false);
    world.finish(&mut [&mut merchant]);
    assert_eq!((merchant.balance(), merchant.wake_at()), (500, None));
}

#[test]
fn a_note_that_its_sender_could_reclaim_never_rides_with_a_payment_or_a_safe_note() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(1));
    world.tap_reclaimable(&mut payer, "contested", payee.address(), 30);
    world.tap_reclaimable(&mut payer, "safe for now", payee.address(), 10_000);
    world.pay(&mut payer, "final", payee.address(), 1);
    payee.set_listening(true);
    world.exchange(&mut payee);
    payee.claim();
    world.pay(&mut payee, "k", payer.address(), 1);
    let shape = |it: &&std::sync::Arc<tally_kernel::SignedIntent>| {
        (it.witness.inputs.len(), it.witness.outputs.len())
    };
    assert_eq!(
        payee.attempts().iter().map(shape).collect::<Vec<_>>(),
        [(2, 1), (1, 0)]
    );
    assert_eq!(
        payee.attempts()[1].witness.inputs[0].note.commitment(),
        payer.note("contested")
    );
}

#[test]
fn of_a_claim_and_a_reclaim_exactly_one_wins_and_the_other_is_told() {
    for sender_first in [true, false] {
        let mut world = World::new();
        let (mut sender, mut payee) = (world.device(0), world.device(1));
        world.tap_reclaimable(&mut sender, "k", payee.address(), 0);
        world.finish(&mut [&mut sender]);
        let note = sender.note("k");
        sender.reclaim(note).unwrap();
        payee.claim_note(note);
        let (winner, loser) = if sender_first {
            (&mut sender, &mut payee)
        } else {
            (&mut payee, &mut sender)
        };
        world.finish(&mut [&mut *winner, &mut *loser]);
        assert_eq!(
            winner.count(|it| matches!(it, Event::NoteConsumed { .. })),
            1
        );
        assert_eq!(loser.count(|it| matches!(it, Event::NoteLost(_))), 1);
        assert_eq!(sender.balance() + payee.balance(), 2 * OPENING_BALANCE);
        assert_eq!(sender.reclaim(note), Err(OrderError::NotReclaimable));
    }
}

#[test]
fn a_reclaim_waits_for_its_moment() {
    let mut world = World::new();
    let mut sender = world.device(0);
    world.tap_reclaimable(&mut sender, "k", world.keys(1).address(), 40);
    world.finish(&mut [&mut sender]);
    let note = sender.note("k");
    sender.reclaim(note).unwrap();
    world.finish(&mut [&mut sender]);
    assert_eq!(
        (world.chain.tip().height, sender.balance()),
        // The window counts from the attempt's deadline, which was 40 blocks away.
        (40 + 81, OPENING_BALANCE)
    );
}

#[test]
fn a_reclaim_that_waits_for_its_moment_ends_within_a_minute_of_the_payees_claim() {
    let mut world = World::new();
    let (mut sender, mut payee) = (world.device(0), world.device(1));
    world.tap_reclaimable(&mut sender, "k", payee.address(), 1 << 20);
    world.finish(&mut [&mut sender]);
    let note = sender.note("k");
    sender.reclaim(note).unwrap();
    world.run(8, &mut [&mut sender]);
    payee.claim();
    world.finish(&mut [&mut payee]);
    let (claimed, calls) = (world.now, sender.sent.len());
    while world.now < claimed + 60 * SECOND {
        world.run(1, &mut [&mut sender]);
    }
    assert_eq!(sender.count(|it| matches!(it, Event::NoteLost(_))), 1);
    assert!(!sender.is_busy() && sender.sent.len() <= calls + 2);
}

#[test]
fn a_sender_who_reclaims_one_note_a_block_cannot_hold_up_the_others() {
    let mut world = World::new();
    let (mut griefer, mut honest, mut merchant) =
        (world.device(0), world.device(1), world.device(2));
    (0..200)
        .for_each(|n| world.tap_reclaimable(&mut griefer, &n.to_string(), merchant.address(), 0));
    world.finish(&mut [&mut griefer]);
    world.tap_reclaimable(&mut honest, "k", merchant.address(), 0);
    world.finish(&mut [&mut honest]);
    merchant.set_watching(true);
    // Oldest first, which is also where a claim starts.
    for n in 0..20 {
        let note = griefer.note(&n.to_string());
        griefer.reclaim(note).unwrap();
        world.exchange(&mut griefer);
        world.exchange(&mut merchant);
        world.close(1);
    }
    let claimed = |it: &Event| matches!(it, Event::NoteConsumed { note, .. } if note.commitment == honest.note("k"));
    assert_eq!(merchant.count(claimed), 1);
}

#[test]
fn contested_notes_get_a_turn_among_endless_payments() {
    let mut world = World::new();
    let (mut payer, mut busy) = (world.device(0), world.device(1));
    world.tap_reclaimable(&mut payer, "k", busy.address(), 0);
    world.finish(&mut [&mut payer]);
    busy.claim();
    for n in 0..8 {
        world.tap(&mut busy, &n.to_string(), payer.address(), 1);
        world.exchange(&mut busy);
        world.close(1);
    }
    assert_eq!(busy.count(|it| matches!(it, Event::NoteConsumed { .. })), 1);
}

#[test]
fn paths_that_no_server_has_yet_hold_up_no_payment() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(1));
    world.pay(&mut payer, "in", payee.address(), 5);
    payee.sync();
    world.finish(&mut [&mut payee]);
    world.close(20);
    payee.network = Box::new(|call| match call {
        Call::NotePaths(_) => Fate::refuse(Refusal::new(Cause::NotHereYet, "backfilling")),
        _ => Fate::Deliver,
    });
    payee.claim();
    world.tap(&mut payee, "out", payer.address(), 1);
    world.run(1, &mut [&mut payee]);
    assert!(matches!(payee.outcome("out"), Some(Ok(_))));
}

#[test]
fn a_payment_takes_the_one_large_note_behind_many_small_ones() {
    let mut world = World::new();
    let (mut payer, mut shop) = (world.device(0), world.device(NEWCOMER));
    let to = shop.address();
    (0..3000).for_each(|n| world.tap(&mut payer, &n.to_string(), to, 1));
    world.pay(&mut payer, "large", to, 500_000);
    // The small ones alone would do too, in three transactions.
    world.pay(&mut shop, "k", payer.address(), 2500);
    assert_eq!(shop.attempts().len(), 1);
    assert!(shop.balance() >= 500_000 - 2500);
}

#[test]
fn only_the_device_that_claimed_a_note_calls_the_claim_its_own() {
    let mut world = World::new();
    let (mut payer, mut till, mut office) = (world.device(0), world.device(1), world.device(1));
    world.pay(&mut payer, "k", till.address(), 70);
    till.claim();
    office.claim();
    world.finish(&mut [&mut till, &mut office]);
    let own = |it: &Event| matches!(it, Event::NoteConsumed { transaction, .. } if transaction.own);
    assert_eq!((till.count(own), office.count(own)), (1, 0));
    assert_eq!(office.balance(), OPENING_BALANCE + 70);
}

#[test]
fn an_idle_listener_asks_once_an_hour_and_claims_nothing() {
    let mut world = World::new();
    let (mut payer, mut listener) = (world.device(0), world.device(1));
    listener.set_listening(true);
    world.chain.interval = SECOND;
    for _ in 0..180 {
        world.exchange(&mut listener);
        world.close(60);
    }
    assert_eq!(listener.sent.len(), 3);
    world.pay(&mut payer, "k", listener.address(), 5);
    world.exchange(&mut listener);
    assert_eq!(listener.count(|it| matches!(it, Event::NoteFound(_))), 1);
    assert_eq!(listener.submissions(), 0);
}

#[test]
fn syncs_leave_a_watchers_one_subscription_standing_and_find_no_note_twice() {
    let mut world = World::new();
    let (mut payer, mut shop) = (world.device(0), world.device(1));
    shop.set_watching(true);
    for _ in 0..5 {
        world.run(1, &mut [&mut shop]);
        shop.sync();
    }
    let is_subscription = |it: &&&Call| matches!(it, Call::Notes { wait_ms: 1.., .. });
    assert_eq!(shop.calls().iter().filter(is_subscription).count(), 1);
    world.pay(&mut payer, "k", shop.address(), 5);
    world.finish(&mut [&mut shop]);
    assert_eq!(shop.count(|it| matches!(it, Event::NoteFound(_))), 1);
    assert_eq!(shop.balance(), OPENING_BALANCE + 5);
}

#[test]
fn a_note_that_was_claimed_from_a_receipt_is_not_claimed_again_from_the_mailbox() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(1));
    world.pay(&mut payer, "k", payee.address(), 5);
    let held = (**world.restore(1).notes().next().unwrap()).clone();
    payee.claim_opened(world.chain.genesis(), held);
    world.finish(&mut [&mut payee]);
    payee.claim();
    world.finish(&mut [&mut payee]);
    assert_eq!(
        (payee.submissions(), payee.balance()),
        (1, OPENING_BALANCE + 5)
    );
}

#[test]
fn a_hidden_note_that_two_gateways_list_at_once_is_announced_once() {
    let mut world = World::new();
    let (mut payer, mut shop) = (world.device(0), world.device(1));
    world.pay(&mut payer, "k", shop.address(), 5);
    let listing = world.chain.answer(&Call::Notes {
        tag: shop.address().mailbox(),
        from_position: 0,
        limit: 64,
        wait_ms: 0,
    });
    let page = NotesPage::try_from(listing.unwrap().answer).unwrap();
    for page in [page.clone(), page] {
        let missed = shop.take_missed(world.now, &world.headers, page, |_| true, &[]);
        assert!(missed.unwrap(), "the store does not have it yet");
    }
    world.exchange(&mut shop);
    assert_eq!(shop.count(|it| matches!(it, Event::NoteFound(_))), 1);
}
