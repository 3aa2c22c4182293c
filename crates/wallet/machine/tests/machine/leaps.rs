//! The chain clock leaps after an outage that no replica could measure.

use std::time::Duration;

use tally_wallet_machine::{Event, Failure, TryStart};

use crate::{
    chain::OPENING_BALANCE,
    world::{BLOCK, Fate, SECOND, World, key},
};

pub fn leap(world: &mut World, outage: Duration) {
    let tip = world.chain.tip().clock();
    let elapsed_ms = u64::from(tip.after_a_leap()) - u64::from(tip);
    (world.chain).close(Duration::from_millis(elapsed_ms) + BLOCK, None);
    world.now += outage;
}

#[test]
fn a_reclaim_waits_out_its_window_in_measured_time_and_is_sent_once() {
    for restarts in [false, true] {
        let mut world = World::new();
        let mut sender = world.device(0);
        leap(&mut world, SECOND);
        world.tap_reclaimable(&mut sender, "k", world.keys(1).address(), 40);
        world.finish(&mut [&mut sender]);
        let (note, paid) = (sender.note("k"), world.chain.tip().clock());
        for _ in 0..5 {
            leap(&mut world, 3600 * SECOND);
            sender.sync();
            world.finish(&mut [&mut sender]);
        }
        if restarts {
            sender = sender.restarted();
        }
        let sent = sender.submissions();
        sender.reclaim(note).unwrap();
        world.finish(&mut [&mut sender]);
        // The window of 10 s counts from the attempt's deadline, which was 5 s away.
        let waited = world.chain.tip().clock().measured_since(paid);
        assert_eq!((waited.as_secs(), sender.balance()), (15, OPENING_BALANCE));
        assert_eq!(sender.submissions(), sent + 1);
        assert_eq!(sender.count(|it| matches!(it, Event::Setback(_))), 0);
    }
}

#[test]
fn a_note_whose_window_is_still_open_after_a_leap_rides_with_a_payment() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(1));
    world.tap_reclaimable(&mut payer, "k", payee.address(), 10_000);
    world.finish(&mut [&mut payer]);
    leap(&mut world, SECOND);
    payee.set_listening(true);
    world.exchange(&mut payee);
    world.pay(&mut payee, "k", payer.address(), 1);
    assert_eq!(payee.attempts()[0].witness.inputs.len(), 1);
}

#[test]
fn a_payment_under_way_is_built_again_after_a_leap_and_pays_once() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    payer.spoil_attempts(1, || Fate::Swallow);
    world.tap(&mut payer, "k", to, 7);
    world.exchange(&mut payer);
    leap(&mut world, 20 * SECOND);
    world.finish(&mut [&mut payer]);
    assert!(payer.outcome("k").unwrap().is_ok());
    assert_eq!((payer.attempts().len(), world.notes_made()), (2, 1));
}

#[test]
fn an_order_that_an_earlier_run_saved_ends_at_a_leap() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    payer.spoil_attempts(1, || Fate::Swallow);
    world.tap(&mut payer, "k", to, 7);
    world.exchange(&mut payer);
    leap(&mut world, 3600 * SECOND);
    let mut payer = payer.restarted();
    world.finish(&mut [&mut payer]);
    assert_eq!(payer.outcome("k"), Some(Err(Failure::GaveUp)));
    assert_eq!(world.notes_made(), 0);
}

#[test]
fn a_new_try_passes_over_no_cancel_that_came_between_its_start_and_a_leap() {
    for (cancelled_after_s, is_passed_over) in [(50, true), (70, false)] {
        let mut world = World::new();
        let (mut payer, first_ms) = (world.device(0), world.chain.tip().clock_ms);
        world.pass(60 * SECOND);
        let start = TryStart {
            at: world.now,
            other_ms: first_ms + cancelled_after_s * 1000,
            ..TryStart::default()
        };
        let new_try = payer.begin_try([key("k")].into(), start);
        world.pass(20 * SECOND);
        leap(&mut world, 5 * SECOND);
        payer.sync();
        world.finish(&mut [&mut payer]);
        let passes_up_to = payer.end_try(world.now, new_try).unwrap();
        assert_eq!(start.other_ms <= passes_up_to, is_passed_over);
    }
}
