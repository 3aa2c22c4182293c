//! A payment that makes no more attempts learns its outcome as soon as the ledger can prove it.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal};
use tally_protocol::{Hash, NeverReason};
use tally_wallet_machine::{Action, Event, Failure, Payment, Proving};

use crate::chain::OPENING_BALANCE;
use crate::world::{BLOCK, Device, Fate, SECOND, World, key};

const GAVE_UP: Option<Result<Option<Hash>, Failure>> = Some(Err(Failure::GaveUp));

fn order(world: &World, payer: &mut Device, name: &str, amount: u64, give_up: Duration) {
    let action = Action::Pay(Payment::new(world.keys(1).address(), amount));
    world.order_until(payer, name, action, give_up);
}

#[test]
fn a_slow_answer_does_not_put_off_the_next_question() {
    const TRIP_BLOCKS: u32 = 16;
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_alone();
    payer.network = Box::new(|call| match call {
        Call::Prove { .. } => Fate::refuse(Refusal::new(Cause::Unavailable, "down")),
        Call::Account(_) => Fate::Late(BLOCK * TRIP_BLOCKS),
        _ => Fate::Deliver,
    });
    order(&world, &mut payer, "k", 5, SECOND);
    world.run(8 + TRIP_BLOCKS as usize, &mut [&mut payer]);
    assert_eq!(payer.outcome("k"), GAVE_UP);
}

#[test]
fn an_attempt_that_never_left_the_device_is_not_waited_for_and_never_leaves() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_alone();
    payer.set_proving(Proving::Device(6 * SECOND));
    payer.proof_time = 6 * SECOND;
    order(&world, &mut payer, "k", 5, 60 * SECOND);
    world.run(4, &mut [&mut payer]);
    assert!(payer.cancel(&key("k")));
    world.exchange(&mut payer);
    assert_eq!(payer.outcome("k"), Some(Err(Failure::Cancelled)));

    // The key is tried again for another amount, and only then is the old proof done.
    payer.events.clear();
    order(&world, &mut payer, "k", 6, 60 * SECOND);
    world.finish(&mut [&mut payer]);
    assert_eq!(
        (payer.submissions(), payer.balance()),
        (1, OPENING_BALANCE - 6)
    );
}

#[test]
fn a_proof_from_the_device_is_waited_for_once_sent_even_across_a_restart() {
    for restart in [false, true] {
        let mut world = World::new();
        let mut payer = world.device(0);
        payer.set_alone();
        payer.set_proving(Proving::Device(SECOND));
        payer.spoil_attempts(1, || Fate::Swallow);
        order(&world, &mut payer, "k", 5, 2 * SECOND);
        world.run(1, &mut [&mut payer]);
        let attempt = payer.attempts()[0].intent.clone();
        // By its own clock it has given up.
        payer.skew_ms += 2000;
        if restart {
            payer = payer.restarted();
            payer.set_alone();
        }
        payer.sync();
        world.run(10, &mut [&mut payer]);
        world.chain.order(attempt);
        world.finish(&mut [&mut payer]);
        assert!(matches!(payer.outcome("k"), Some(Ok(_))));
    }
}

#[test]
fn a_phone_that_gave_up_while_offline_knows_two_round_trips_after_its_return() {
    let mut world = World::new();
    let (mut phone, mut tablet) = (world.device(0), world.device(0));
    world.pay(&mut tablet, "first", world.keys(1).address(), 1);
    phone.network = Box::new(|call| match call {
        Call::Prove { .. } => Fate::Never(NeverReason::NonceTaken),
        Call::Account(_) => Fate::LoseReply,
        _ => Fate::Deliver,
    });
    order(&world, &mut phone, "k", 5, SECOND);
    world.run(20, &mut [&mut phone]);

    // The longest pause, the account and the records.
    phone.network = Box::new(|_| Fate::Late(6 * BLOCK));
    world.run(16 + 6 + 6, &mut [&mut phone]);
    assert_eq!(phone.outcome("k"), GAVE_UP);
}

#[test]
fn a_cancel_races_for_the_nonce_and_says_who_won() {
    for (restart, payment_wins) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new();
        let mut payer = world.device(0);
        world.chain.pool_wait = Some(30 * SECOND);
        order(&world, &mut payer, "k", 5, 120 * SECOND);
        world.run(4, &mut [&mut payer]);
        assert!(payer.cancel(&key("k")));
        world.run(4, &mut [&mut payer]);
        if restart {
            payer = payer.restarted();
        }
        world.run(4, &mut [&mut payer]);
        assert_eq!(payer.outcome("k"), None);
        if !payment_wins {
            world.chain.held.reverse();
        }
        world.chain.pool_wait = None;
        world.run(2, &mut [&mut payer]);
        let told = payer.outcome("k").unwrap().map(drop);
        assert_eq!(told, payment_wins.then_some(()).ok_or(Failure::Cancelled));
        assert_eq!(world.notes_made(), u64::from(payment_wins));
        assert!(!payer.is_busy() && !payer.cancel(&key("k")));
    }
}

#[test]
fn a_cancel_on_an_account_that_is_not_open_yet_claims_a_note() {
    let mut world = World::new();
    let (mut friend, mut payer) = (world.device(2), world.device(50));
    world.pay(&mut friend, "gift", payer.address(), 9);
    payer.spoil_attempts(1, || Fate::Swallow);
    order(&world, &mut payer, "k", 5, 120 * SECOND);
    world.run(1, &mut [&mut payer]);
    payer.cancel(&key("k"));
    world.run(2, &mut [&mut payer]);
    assert_eq!(
        (payer.outcome("k"), payer.balance()),
        (Some(Err(Failure::Cancelled)), 9)
    );
}

#[test]
fn a_cancel_of_one_row_leaves_the_others_and_needs_no_transaction_of_its_own() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.spoil_attempts(1, || Fate::Swallow);
    (1..=3).for_each(|n| order(&world, &mut payer, &n.to_string(), n, 120 * SECOND));
    world.run(1, &mut [&mut payer]);
    payer.cancel(&key("2"));
    world.run(1, &mut [&mut payer]);
    assert_eq!(payer.outcome("2"), Some(Err(Failure::Cancelled)));
    assert_eq!(
        (payer.balance(), payer.submissions()),
        (OPENING_BALANCE - 4, 2)
    );
}

#[test]
fn an_order_that_is_cancelled_before_the_first_poll_never_leaves() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_alone();
    order(&world, &mut payer, "k", 5, 120 * SECOND);
    payer.cancel(&key("k"));
    world.finish(&mut [&mut payer]);
    assert_eq!(payer.count(|it| matches!(it, Event::Submitted { .. })), 0);
    assert_eq!(payer.outcome("k"), Some(Err(Failure::Cancelled)));
}

#[test]
fn a_proof_from_before_a_cancel_does_not_call_a_key_failed_that_another_device_has_paid() {
    let mut world = World::new();
    let (mut phone, mut tablet) = (world.device(0), world.device(0));
    phone.network = Box::new(|_| Fate::Late(SECOND));
    phone.sync();
    order(&world, &mut phone, "k", 5, 120 * SECOND);
    world.exchange(&mut phone);
    world.pay(&mut tablet, "k", world.keys(1).address(), 5);
    phone.cancel(&key("k"));
    world.finish(&mut [&mut phone]);
    assert_eq!(phone.outcome("k"), tablet.outcome("k"));
}

#[test]
fn a_ticket_holder_who_will_not_be_back_finds_a_stray_copy_by_its_deadline() {
    let mut world = World::new();
    let mut payer = world.device(0);
    let full = Refusal::new(Cause::PoolFull, "full").with_retry_after(25 * SECOND);
    payer.spoil_attempts(1, move || Fate::refuse(full.clone()));
    order(&world, &mut payer, "k", 5, 24 * SECOND);
    world.run(1, &mut [&mut payer]);
    world.chain.order(payer.attempts()[0].intent.clone());
    world.run(24 * 8, &mut [&mut payer]);
    assert!(matches!(payer.outcome("k"), Some(Ok(_))));
}

#[test]
fn a_first_payment_out_of_a_note_that_its_payer_has_taken_back_ends_at_once() {
    let mut world = World::new();
    let (mut payer, mut new) = (world.device(0), world.device(50));
    world.tap_reclaimable(&mut payer, "gift", new.address(), 40);
    world.finish(&mut [&mut payer]);
    world.catch_up(&mut new);
    new.spoil_attempts(1, || Fate::Swallow);
    world.tap(&mut new, "tea", payer.address(), 5);
    world.run(2, &mut [&mut new]);
    world.pass(20 * SECOND);
    let gift = payer.note("gift");
    payer.reclaim(gift).unwrap();
    world.finish(&mut [&mut payer]);
    new.break_connection(world.now);
    world.run(40, &mut [&mut new]);
    assert!(new.submissions() > 0);
    assert_eq!(new.outcome("tea"), Some(Err(Failure::Unfunded)));
}
