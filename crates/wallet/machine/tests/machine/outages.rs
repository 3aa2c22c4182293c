//! What a wallet asks during an outage, and what its user learns afterwards.

use std::time::Duration;

use tally_api::{Answer, Call, Cause, Refusal, Response};
use tally_protocol::Outcome;
use tally_wallet_machine::{Action, Event, Failure, Limit, Payment, TryStart};

use crate::world::{BLOCK, Device, Fate, SECOND, World, is_attempt, key};

/// What gateways say while no block comes.
#[derive(Debug, Clone, Copy)]
enum Outage {
    Refusals,
    /// They answer from the last block.
    OldAnswers,
}

const OUTAGES: [Outage; 2] = [Outage::Refusals, Outage::OldAnswers];

/// A phone taps once a second, under the keys "0", "1" and so on, in an outage that has just ended.
fn through(world: &mut World, outage: Outage, taps: u32, give_up: Duration) -> Device {
    const LENGTH: Duration = Duration::from_secs(60);
    let mut phone = world.device(0);
    world.close(1);
    phone.sync();
    world.finish(&mut [&mut phone]);
    phone.sent.clear();
    let tip = world.chain.signed_tip();
    phone.network = Box::new(move |call| match (outage, call) {
        (Outage::Refusals, _) => Fate::refuse(Refusal::new(Cause::Unavailable, "no ledger")),
        (_, Call::Prove { .. }) => Fate::Reply(Box::new(Ok(Response {
            height: tip.header.height,
            lost_races: Vec::new(),
            defer: Duration::ZERO,
            pool_is_full: false,
            answer: Answer::Outcome(Outcome::Pending {
                tip: tip.clone().into(),
            }),
        }))),
        _ => Fate::Deliver,
    });
    for tick in 0..LENGTH.div_duration_f64(BLOCK) as u32 {
        if tick % 8 == 0 && tick / 8 < taps {
            world.order_until(&mut phone, &(tick / 8).to_string(), tea(world), give_up);
        }
        world.exchange(&mut phone);
        world.now += BLOCK;
    }
    world.chain.close(LENGTH, None);
    phone.network = Box::new(|_| Fate::Deliver);
    phone
}

fn tea(world: &World) -> Action {
    Action::Pay(Payment::new(world.keys(1).address(), 5))
}

fn has_expired(phone: &Device) -> bool {
    phone.count(|it| matches!(it, Event::Expired { .. })) > 0
}

fn time_until(world: &mut World, phone: &mut Device, done: impl Fn(&Device) -> bool) -> Duration {
    let began = world.now;
    while !done(phone) {
        assert!(world.now < began + 100 * SECOND, "it never happens");
        world.run(1, &mut [&mut *phone]);
    }
    world.now - began
}

fn expired(world: &mut World) -> Device {
    let mut phone = through(world, Outage::Refusals, 1, 10 * SECOND);
    time_until(world, &mut phone, has_expired);
    assert!(phone.voids_wait_until() > Some(world.now + SECOND));
    phone
}

#[test]
fn an_expiry_is_told_at_once_with_no_proof_and_the_failures_are_spread_over_the_next_minute() {
    for outage in OUTAGES {
        let mut failures_in = [0; 6];
        for seed in 0..100 {
            let mut world = World::seeded(seed);
            let mut phone = through(&mut world, outage, 1, 10 * SECOND);
            let told = time_until(&mut world, &mut phone, has_expired);
            assert!(told <= 3 * SECOND, "{outage:?} {told:?}");
            let before = phone
                .events
                .iter()
                .take_while(|it| !matches!(it, Event::Expired { .. }));
            assert_eq!(
                before
                    .filter(|it| matches!(it, Event::Submitted { .. }))
                    .count(),
                1
            );
            let failed = told + time_until(&mut world, &mut phone, |it| it.outcome("0").is_some());
            assert_eq!(phone.outcome("0"), Some(Err(Failure::GaveUp)));
            assert!(phone.store.voided.contains(&key("0")));
            failures_in[failed.as_secs() as usize / 10] += 1;
        }
        assert!(failures_in.iter().all(|it| *it <= 40), "{failures_in:?}");
    }
}

#[test]
fn another_device_can_pay_a_key_whose_try_has_expired() {
    let mut world = World::new();
    let mut phone = expired(&mut world);
    let note = world.pay(&mut world.device(0), "0", world.keys(1).address(), 5);
    world.finish(&mut [&mut phone]);
    assert_eq!(phone.note("0"), note);
}

#[test]
fn an_expiry_outlasts_a_restart_with_a_clock_that_was_set_back() {
    let mut world = World::new();
    let mut phone = world.device(0);
    phone.network = Box::new(|_| Fate::Swallow);
    world.order_until(&mut phone, "0", tea(&world), 10 * SECOND);
    world.run(90, &mut [&mut phone]);
    phone.spoil_attempts(usize::MAX, || Fate::Swallow);
    time_until(&mut world, &mut phone, has_expired);
    assert_eq!(phone.store.saved().orders[0].limit, Limit::Deadline(0));
    phone.skew_ms = -60_000;
    let mut phone = phone.restarted();
    world.finish(&mut [&mut phone]);
    assert_eq!(phone.outcome("0"), Some(Err(Failure::GaveUp)));
}

#[test]
fn the_next_payment_takes_the_void_along_and_replaces_one_that_is_queued() {
    for is_queued in [false, true] {
        let mut world = World::new();
        let mut phone = expired(&mut world);
        if is_queued {
            world.chain.pool_wait = Some(30 * SECOND);
            time_until(&mut world, &mut phone, |it| it.attempts().len() == 2);
            // The pool proves payments, and never gets to the void.
            world.chain.held.clear();
            world.chain.pool_wait = None;
        }
        world.order(&mut phone, "next", tea(&world));
        assert_eq!(
            time_until(&mut world, &mut phone, |it| it.outcome("next").is_some()),
            BLOCK
        );
        assert_eq!(phone.outcome("0"), Some(Err(Failure::GaveUp)));
        assert_eq!(world.chain.committed().count(), 1);
    }
}

#[test]
fn a_cancel_or_a_new_try_does_not_wait_for_a_void_that_was_put_off() {
    for cancels in [false, true] {
        let mut world = World::new();
        let mut phone = expired(&mut world);
        match cancels {
            true => _ = phone.cancel(&key("0")),
            false => _ = phone.begin_try([key("0")].into(), TryStart::default()),
        }
        assert_eq!(
            time_until(&mut world, &mut phone, |it| it.outcome("0").is_some()),
            BLOCK
        );
    }
}

#[test]
fn an_outage_costs_few_calls_however_many_payments_wait() {
    for outage in OUTAGES {
        for (taps, give_up) in [(1, 10), (1, 120), (10, 10), (10, 120)] {
            let mut world = World::new();
            let mut phone = through(&mut world, outage, taps, give_up * SECOND);
            let (calls, attempts) = (
                phone.sent.len(),
                phone
                    .calls()
                    .into_iter()
                    .filter(|it| is_attempt(it))
                    .count(),
            );
            println!("{outage:?}, {taps} taps of {give_up} s: {calls} calls, {attempts} to prove");
            assert!(calls <= 50 + 4 * taps as usize, "{calls}");
            let is_answered = |it: &Device| has_expired(it) || !it.is_busy();
            assert!(time_until(&mut world, &mut phone, is_answered) <= 3 * SECOND);
        }
    }
}

fn has_claimed(phone: &Device) -> bool {
    phone.count(|it| matches!(it, Event::NoteConsumed { .. })) > 0
}

/// It has yet to find its note, and every answer asks it to defer for an hour.
fn paid_in_a_backlog(world: &mut World) -> Device {
    world.pay(&mut world.device(0), "0", world.keys(1).address(), 5);
    world.chain.defer = 3600 * SECOND;
    let mut phone = world.device(1);
    phone.set_watching(true);
    phone
}

#[test]
fn watchers_tell_of_a_note_at_once_and_spread_their_claims_over_40_s_at_most() {
    let mut claims_in = [0; 9];
    for seed in 0..100 {
        let mut world = World::seeded(seed);
        let mut phone = paid_in_a_backlog(&mut world);
        world.run(1, &mut [&mut phone]);
        assert_eq!(phone.count(|it| matches!(it, Event::NoteFound(_))), 1);
        claims_in[time_until(&mut world, &mut phone, has_claimed).as_secs() as usize / 5] += 1;
    }
    assert!(
        claims_in[0] == 0 && claims_in.iter().all(|it| *it <= 30),
        "{claims_in:?}"
    );
}

#[test]
fn neither_a_payment_nor_a_claim_that_the_user_asks_for_is_deferred() {
    for pays in [true, false] {
        let mut world = World::new();
        let mut phone = paid_in_a_backlog(&mut world);
        world.run(8, &mut [&mut phone]);
        assert!(!has_claimed(&phone));
        match pays {
            true => world.tap(&mut phone, "back", world.keys(0).address(), 1),
            false => phone.claim(),
        }
        let is_done = |it: &Device| match pays {
            true => it.outcome("back").is_some_and(|it| it.is_ok()),
            false => has_claimed(it),
        };
        assert!(time_until(&mut world, &mut phone, is_done) < SECOND);
    }
}

#[test]
fn an_order_that_expires_as_the_outage_ends_defers_its_void_too() {
    let mut world = World::new();
    let mut phone = through(&mut world, Outage::Refusals, 1, 59 * SECOND);
    world.chain.defer = 40 * SECOND;
    let told = time_until(&mut world, &mut phone, has_expired);
    let failed = time_until(&mut world, &mut phone, |it| it.outcome("0").is_some());
    assert!(told <= 3 * SECOND && (5 * SECOND..41 * SECOND).contains(&failed));
}

#[test]
fn after_a_restart_more_orders_than_a_record_can_void_fail_without_waiting_for_a_patient_one() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    world.pay(&mut payer, "first", to, 1);
    payer.spoil_attempts(usize::MAX, || Fate::Swallow);
    let pay = || Action::Pay(Payment::new(to, 1));
    world.order_until(&mut payer, "patient", pay(), 3600 * SECOND);
    world.run(1, &mut [&mut payer]);
    let names = Vec::from_iter((0..40).map(|it| format!("a hurried payment {it}")));
    for name in &names {
        world.order_until(&mut payer, name, pay(), 5 * SECOND);
    }
    world.run(1, &mut [&mut payer]);
    world.pass(10 * SECOND);
    let mut payer = payer.restarted();
    world.run(100, &mut [&mut payer]);
    for name in &names {
        assert_eq!(payer.outcome(name), Some(Err(Failure::GaveUp)), "{name}");
    }
}

/// A payment commits as the first of many outages begins, and its receipt is lost. Returns the longest
/// that any of many wallets stays in doubt, counting only the gaps between the outages.
fn longest_doubt(gap_blocks: u32) -> Duration {
    const OUTAGE_BLOCKS: u32 = 80;
    let doubt = |seed| {
        let mut world = World::seeded(seed);
        let mut phone = world.device(0);
        world.pay(&mut phone, "first", world.keys(1).address(), 5);
        phone.network = Box::new(|_| Fate::LoseReply);
        world.order(&mut phone, "tea", tea(&world));
        world.run(1, &mut [&mut phone]);
        let mut doubt = Duration::ZERO;
        loop {
            // What a client says once it has used up its retries.
            let refusal = Refusal::new(Cause::Unavailable, "starting").with_retry_after(SECOND);
            phone.network = Box::new(move |_| Fate::refuse(refusal.clone()));
            for _ in 0..OUTAGE_BLOCKS {
                world.exchange(&mut phone);
                world.now += BLOCK;
            }
            phone.network = Box::new(|_| Fate::Deliver);
            for _ in 0..gap_blocks {
                world.run(1, &mut [&mut phone]);
                doubt += BLOCK;
                if let Some(outcome) = phone.outcome("tea") {
                    assert!(outcome.is_ok(), "{outcome:?}");
                    return doubt;
                }
            }
        }
    };
    (0..300).map(doubt).max().unwrap()
}

#[test]
fn a_wallet_sleeps_through_no_gap_between_outages_that_outlasts_its_longest_pause() {
    assert!(longest_doubt(19) <= 19 * BLOCK);
}

/// blackout-1. A wallet that asks rarely enough for a long outage can miss every short gap.
#[test]
#[should_panic(expected = "it missed the gaps")]
fn short_gaps_between_outages_tell_a_wallet_within_5_s() {
    assert!(longest_doubt(1) <= 5 * SECOND, "it missed the gaps");
}
