//! The wallet's part when the proving pool is full.

use bytes::Bytes;
use tally_api::{Call, Cause, Refusal};
use tally_protocol::{BULK_CLAIM_NOTES, encode};
use tally_wallet_machine::{Action, Event, Failure, Payment, Proving};

use crate::world::{Device, Fate, GIVE_UP, SECOND, World, is_attempt, key};

fn full(come_back_s: u32, expected_s: u32) -> Fate {
    Fate::refuse(Refusal {
        ticket: Bytes::from_static(b"place"),
        expected_wait_ms: expected_s * 1000,
        ..Refusal::new(Cause::PoolFull, "full").with_retry_after(SECOND * come_back_s)
    })
}

/// 'P' for each call to the pool, and 'D' for each proof from the device.
fn route(device: &Device) -> String {
    let attempts = device.sent.iter().filter(|(_, call)| is_attempt(call));
    let letter = |(_, call): &(_, Call)| {
        if matches!(call, Call::Prove { .. }) {
            'P'
        } else {
            'D'
        }
    };
    attempts.map(letter).collect()
}

#[test]
fn a_ticket_holder_returns_on_time_with_its_ticket_and_the_same_attempt() {
    let mut world = World::new();
    let (mut payer, start) = (world.device(0), world.now);
    payer.spoil_attempts(1, || full(20, 30));
    world.pay(&mut payer, "k", world.keys(1).address(), 5);
    assert_eq!(
        payer.count(|it| matches!(it, Event::Waiting { expected } if *expected == 30 * SECOND)),
        1
    );
    let (at, Call::Prove { ticket, .. }) = payer.sent.last().unwrap() else {
        panic!("the last call is to the pool");
    };
    assert_eq!(((*at - start).as_secs(), &ticket[..]), (20, &b"place"[..]));
    assert_eq!((payer.attempts().len(), payer.sent.len()), (1, 3));
}

#[test]
fn an_accepted_payment_does_not_stay_away_for_as_long_as_a_full_gateway_asks() {
    let mut world = World::new();
    let (mut payer, start, mut sends) = (world.device(0), world.now, 0);
    let shed = Refusal::new(Cause::Overloaded, "full").with_retry_after(10 * SECOND);
    payer.network = Box::new(move |call| {
        sends += usize::from(is_attempt(call));
        match (is_attempt(call), sends) {
            (true, 1) => Fate::Accepted(SECOND),
            (true, 2) => Fate::refuse(shed.clone()),
            _ => Fate::Deliver,
        }
    });
    world.pay(&mut payer, "k", world.keys(1).address(), 5);
    assert_eq!(route(&payer), "PPP");
    assert!(world.now - start < 7 * SECOND, "{:?}", world.now - start);
}

fn shed() -> Fate {
    Fate::refuse(Refusal::new(Cause::Overloaded, "full").with_retry_after(10 * SECOND))
}

#[test]
fn a_payment_that_is_kept_away_sends_nothing_and_learns_of_another_copy_as_its_pause_ends() {
    for blocks_until_copy in [1, 30, 60, 79] {
        let mut world = World::new();
        let mut payer = world.device(0);
        payer.spoil_attempts(1, shed);
        world.tap(&mut payer, "k", world.keys(1).address(), 5);
        world.run(blocks_until_copy, &mut [&mut payer]);
        let copy = payer.calls().into_iter().find(|it| is_attempt(it));
        world.chain.receive(copy.unwrap());
        world.run(79 - blocks_until_copy, &mut [&mut payer]);
        assert_eq!(route(&payer), "P");
        assert!(is_attempt(payer.calls().last().unwrap()));
        world.run(8, &mut [&mut payer]);
        assert!(
            matches!(payer.outcome("k"), Some(Ok(_))),
            "{blocks_until_copy}"
        );
    }
}

#[test]
fn a_payment_that_has_committed_does_not_wait_out_the_pause_of_the_claim_before_it() {
    let mut world = World::new();
    let (mut payer, mut phone) = (world.device(0), world.device(50));
    world.pay(&mut payer, "in", phone.address(), 5);
    phone.spoil_attempts(1, shed);
    phone.claim();
    world.exchange(&mut phone);
    let copy = phone.calls().into_iter().find(|it| is_attempt(it));
    world.chain.receive(copy.unwrap());
    world.tap(&mut phone, "out", payer.address(), 5);
    world.run(2, &mut [&mut phone]);
    assert!(matches!(phone.outcome("out"), Some(Ok(_))));
    assert_eq!(route(&phone), "PP");
}

#[test]
fn a_payment_does_not_wait_for_a_claims_ticket_and_takes_the_claim_along() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(1));
    world.pay(&mut payer, "in", payee.address(), 5);
    payee.spoil_attempts(1, || full(60, 200));
    payee.claim();
    world.run(4, &mut [&mut payee]);
    world.tap(&mut payee, "out", payer.address(), 1);
    world.run(1, &mut [&mut payee]);
    assert!(matches!(payee.outcome("out"), Some(Ok(_))));
    assert!(!payee.is_busy());
    assert_eq!(world.chain.committed().count(), 2);
}

#[test]
fn a_merchant_leaves_the_line_or_the_queue_of_claims_once_it_has_a_bulk_claim() {
    for ticketed in [true, false] {
        let mut world = World::new();
        let (mut payer, mut merchant) = (world.device(0), world.device(1));
        merchant.network = Box::new(move |call| match call {
            Call::Prove { intent, .. } if intent.len() < 1000 && ticketed => full(60, 200),
            Call::Prove { intent, .. } if intent.len() < 1000 => Fate::Accepted(200 * SECOND),
            Call::Outcome { .. } => Fate::Swallow,
            _ => Fate::Deliver,
        });
        merchant.set_watching(true);
        for sale in 1..BULK_CLAIM_NOTES {
            world.tap(&mut payer, &sale.to_string(), merchant.address(), 1);
            world.run(1, &mut [&mut payer, &mut merchant]);
        }
        assert_eq!(route(&merchant), "P");
        world.tap(&mut payer, "last", merchant.address(), 1);
        world.run(2, &mut [&mut payer, &mut merchant]);
        assert!(merchant.attempts()[1].intent.is_bulk_claim());
        let sales = BULK_CLAIM_NOTES as u64;
        assert_eq!(merchant.balance(), payer.balance() + 2 * sales);
    }
}

#[test]
fn a_payment_overtakes_a_claim_that_the_pool_holds_whichever_then_commits() {
    for claim_commits in [false, true] {
        let mut world = World::new();
        let (mut payer, mut payee) = (world.device(0), world.device(1));
        world.pay(&mut payer, "in", payee.address(), 5);
        world.chain.pool_wait = Some(60 * SECOND);
        payee.claim();
        world.run(1, &mut [&mut payee]);
        world.tap(&mut payee, "out", payer.address(), 1);
        world.exchange(&mut payee);
        let nonces = world.chain.held.iter().map(|it| it.nonce());
        assert_eq!(nonces.collect::<Vec<_>>(), [1, 1]);
        if !claim_commits {
            world.chain.held.reverse();
        }
        world.chain.pool_wait = None;
        world.run(2, &mut [&mut payee]);
        assert!(matches!(payee.outcome("out"), Some(Ok(_))));
        assert_eq!(payee.balance(), payer.balance() + 9);
        assert_eq!(
            world.chain.committed().count(),
            2 + usize::from(claim_commits)
        );
    }
}

#[test]
fn a_payment_that_loses_to_the_claim_that_it_overtook_is_built_again_with_no_read() {
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(1));
    world.pay(&mut payer, "in", payee.address(), 5);
    world.chain.pool_wait = Some(60 * SECOND);
    payee.claim();
    world.run(1, &mut [&mut payee]);
    let before = payee.calls().len();
    world.tap(&mut payee, "out", payer.address(), 1);
    world.exchange(&mut payee);
    world.chain.pool_wait = None;
    world.run(2, &mut [&mut payee]);
    assert!(matches!(payee.outcome("out"), Some(Ok(_))));
    assert_eq!(world.chain.committed().count(), 3);
    let is_read = |it: &&Call| matches!(it, Call::Account(_) | Call::Transactions { .. });
    assert_eq!(payee.calls()[before..].iter().copied().find(is_read), None);
}

#[test]
fn a_payment_is_not_called_accepted_until_the_claim_that_it_replaces_would_have_shown() {
    for claim_was_sent in [true, false] {
        let mut world = World::new();
        let (mut payer, mut payee) = (world.device(0), world.device(1));
        world.pay(&mut payer, "in", payee.address(), 5);
        world.chain.pool_wait = Some(60 * SECOND);
        payee.claim();
        world.run(1, &mut [&mut payee]);
        let may_leave = |it: &Event| matches!(it, Event::Accepted { keys, .. } if !keys.is_empty());
        world.tap(&mut payee, "out", payer.address(), 1);
        world.exchange(&mut payee);
        assert_eq!(payee.count(may_leave), 0);
        if claim_was_sent {
            world.chain.held.truncate(1);
            world.chain.pool_wait = None;
            world.run(1, &mut []);
            world.chain.pool_wait = Some(60 * SECOND);
        }
        world.run(8, &mut [&mut payee]);
        assert_eq!(payee.count(may_leave), 1);
        let nonce = world.chain.held.last().map(|it| it.nonce());
        assert_eq!(nonce, Some(1 + u64::from(claim_was_sent)));
    }
}

#[test]
fn a_payment_is_called_accepted_only_if_its_wait_ends_well_before_its_deadline() {
    for (wait, promises) in [(GIVE_UP / 2, 1), (GIVE_UP - SECOND, 0), (2 * GIVE_UP, 0)] {
        let mut world = World::new();
        let mut payer = world.device(0);
        world.chain.pool_wait = Some(wait);
        world.tap(&mut payer, "k", world.keys(1).address(), 5);
        world.run(8, &mut [&mut payer]);
        world.chain.pool_wait = None;
        world.run(2, &mut [&mut payer]);
        assert!(matches!(payer.outcome("k"), Some(Ok(_))));
        let told = payer.count(|it| matches!(it, Event::Accepted { .. }));
        assert_eq!((told, payer.submissions()), (promises, 1), "{wait:?}");
    }
}

#[test]
fn a_payment_is_not_called_accepted_while_an_earlier_runs_attempt_may_take_its_nonce() {
    let mut world = World::new();
    let (mut payer, payee) = (world.device(0), world.keys(1).address());
    let may_leave =
        |it: &Event| matches!(it, Event::Accepted { keys, .. } if keys.contains(&key("second")));
    world.chain.pool_wait = Some(5 * SECOND);
    world.tap(&mut payer, "first", payee, 5);
    world.run(2, &mut [&mut payer]);
    let mut payer = payer.restarted();
    world.tap(&mut payer, "second", payee, 5);
    world.run(8, &mut [&mut payer]);
    assert_eq!((world.chain.held.len(), payer.count(may_leave)), (2, 0));

    world.chain.held.truncate(1);
    world.chain.pool_wait = None;
    world.run(1, &mut []);
    world.chain.pool_wait = Some(5 * SECOND);
    world.run(8, &mut [&mut payer]);
    assert_eq!(payer.count(may_leave), 1);
    assert_eq!(world.chain.held.last().map(|it| it.nonce()), Some(2));
}

#[test]
fn a_payment_is_not_called_accepted_if_the_one_below_it_may_miss_its_deadline() {
    let mut world = World::new();
    let (mut payer, payee) = (world.device(0), world.keys(1).address());
    world.chain.pool_wait = Some(2 * GIVE_UP);
    world.tap(&mut payer, "first", payee, 5);
    world.run(2, &mut [&mut payer]);
    let action = payer.saved().orders[0].order.action.clone();
    world.order_until(&mut payer, "second", action, 10 * GIVE_UP);
    world.run(8, &mut [&mut payer]);
    assert_eq!(world.chain.held.len(), 2);
    assert_eq!(payer.count(|it| matches!(it, Event::Accepted { .. })), 0);
}

#[test]
fn a_phone_proves_for_itself_only_when_that_is_sooner_and_in_time() {
    let cases = [
        (Proving::Either(6 * SECOND), 30, "PD"),
        (Proving::Either(6 * SECOND), 5, "PP"),
        (Proving::Either(14 * SECOND), 30, "PP"),
        (Proving::Device(6 * SECOND), 30, "D"),
        (Proving::Device(14 * SECOND), 30, "PP"),
    ];
    for (proving, expected_s, expected_route) in cases {
        let mut world = World::new();
        let mut payer = world.device(0);
        payer.set_proving(proving);
        let mut refused = false;
        payer.network = Box::new(move |call| match call {
            Call::Prove { .. } if !std::mem::replace(&mut refused, true) => full(2, expected_s),
            _ => Fate::Deliver,
        });
        world.pay(&mut payer, "k", world.keys(1).address(), 5);
        assert_eq!(route(&payer), expected_route, "{proving:?}");
        let too_slow = payer.count(|it| matches!(it, Event::TooSlow { .. }));
        assert_eq!(too_slow > 0, expected_s == 30 && expected_route == "PP");
    }
}

#[test]
fn each_prover_stands_in_when_the_other_is_refused() {
    let cases = [
        (Proving::Device(SECOND), Cause::RevokedKey, "DP"),
        (Proving::Either(SECOND), Cause::BadWitness, "PD"),
    ];
    for (proving, cause, expected_route) in cases {
        let mut world = World::new();
        let mut payer = world.device(0);
        payer.set_proving(proving);
        payer.spoil_attempts(1, move || Fate::refuse(Refusal::new(cause, "no")));
        world.pay(&mut payer, "k", world.keys(1).address(), 5);
        assert_eq!(route(&payer), expected_route);
    }
}

#[test]
fn a_phone_proves_for_itself_when_the_pool_cannot_be_reached() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_proving(Proving::Either(SECOND));
    payer.network = Box::new(|call| match call {
        Call::Prove { .. } => Fate::refuse(Refusal::new(Cause::Unavailable, "no dispatcher")),
        _ => Fate::Deliver,
    });
    world.tap(&mut payer, "k", world.keys(1).address(), 5);
    world.run(24, &mut [&mut payer]);
    assert!(matches!(payer.outcome("k"), Some(Ok(_))));
}

#[test]
fn an_accepted_payment_is_submitted_once_however_long_it_queues() {
    let mut world = World::new();
    let mut payer = world.device(0);
    world.chain.pool_wait = Some(5 * SECOND);
    world.tap(&mut payer, "k", world.keys(1).address(), 5);
    world.run(800, &mut [&mut payer]);
    world.chain.pool_wait = None;
    world.run(1, &mut [&mut payer]);
    assert!(matches!(payer.outcome("k"), Some(Ok(_))));
    assert_eq!(payer.count(|it| matches!(it, Event::Accepted { .. })), 1);
    assert_eq!((payer.submissions(), payer.sent.len()), (1, 6));
}

#[test]
fn a_job_that_the_gateway_has_lost_is_sent_again_with_the_patience_that_is_left() {
    let mut world = World::new();
    let mut payer = world.device(0);
    world.chain.pool_wait = Some(60 * SECOND);
    world.tap(&mut payer, "k", world.keys(1).address(), 5);
    world.run(80, &mut [&mut payer]);
    (world.chain.held, world.chain.pool_wait) = (Vec::new(), None);
    world.finish(&mut [&mut payer]);
    let patience = payer.calls().into_iter().filter_map(|call| match call {
        Call::Prove { patience_ms, .. } => Some(patience_ms / 1000),
        _ => None,
    });
    assert_eq!(patience.collect::<Vec<_>>(), [120, 109]);
    assert_eq!((payer.attempts().len(), world.notes_made()), (1, 1));
}

#[test]
fn a_phone_that_leaves_once_it_is_accepted_finds_its_payment_made() {
    let mut world = World::new();
    let mut payer = world.device(0);
    world.chain.pool_wait = Some(60 * SECOND);
    world.tap(&mut payer, "k", world.keys(1).address(), 5);
    world.exchange(&mut payer);
    world.chain.pool_wait = None;
    world.close(1);
    world.pass(3600 * SECOND);
    let mut payer = payer.restarted();
    world.finish(&mut [&mut payer]);
    assert!(matches!(payer.outcome("k"), Some(Ok(_))));
    assert_eq!(payer.submissions(), 0);
}

#[test]
fn a_queued_payment_whose_clock_has_drifted_gives_up_after_one_submission() {
    for drift_ms in [-2000, 0, 2000] {
        let mut world = World::new();
        let mut payer = world.device(0);
        payer.set_alone();
        world.pay(&mut payer, "first", world.keys(1).address(), 5);
        let mut payer = payer.restarted();
        payer.set_alone();
        world.pass(600 * SECOND);
        (payer.skew_ms, world.chain.pool_wait) = (drift_ms, Some(60 * SECOND));
        let action = Action::Pay(Payment::new(world.keys(1).address(), 5));
        world.order_until(&mut payer, "k", action, 15 * SECOND);
        world.run(18 * 8, &mut [&mut payer]);
        assert_eq!(
            (payer.outcome("k"), payer.submissions()),
            (Some(Err(Failure::GaveUp)), 1)
        );
    }
}

#[test]
fn a_phone_too_slow_for_short_blocks_is_told_and_begins_when_they_stretch() {
    for with_note in [false, true] {
        let mut world = World::new();
        let (mut friend, mut payer) = (
            world.device(1),
            world.device(if with_note { 50 } else { 0 }),
        );
        world.pay(&mut friend, "gift", payer.address(), 5);
        payer.set_proving(Proving::Either(20 * SECOND));
        (payer.proof_time, world.chain.pool_wait) = (20 * SECOND, Some(300 * SECOND));
        world.tap(&mut payer, "k", friend.address(), 5);
        world.run(40, &mut [&mut payer]);
        let told =
            |it: &Event| matches!(it, Event::TooSlow { window, .. } if window.as_millis() == 7500);
        assert_eq!(payer.count(told), 1);
        world.chain.interval = SECOND / 2;
        world.run(2 * (3 + 20 + 1), &mut [&mut payer]);
        assert!(matches!(payer.outcome("k"), Some(Ok(_))));
        assert_eq!((route(&payer), payer.attempts().len()), ("PD".into(), 1));
    }
}

#[test]
fn a_proof_that_took_longer_than_its_window_goes_to_the_pool_and_is_not_tried_again() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_proving(Proving::Device(SECOND));
    (payer.proof_time, world.chain.pool_wait) = (10 * SECOND, Some(60 * SECOND));
    world.tap(&mut payer, "k", world.keys(1).address(), 5);
    world.run(400, &mut [&mut payer]);
    assert_eq!(route(&payer), "PDP");
    world.chain.pool_wait = None;
    world.run(1, &mut [&mut payer]);
    assert_eq!(world.notes_made(), 1);
}

#[test]
fn nothing_is_sent_behind_an_attempt_that_waits_with_a_ticket() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.spoil_attempts(1, || full(20, 30));
    for n in 0..10 {
        world.tap(&mut payer, &n.to_string(), world.keys(1).address(), 1);
        world.run(8, &mut [&mut payer]);
    }
    assert_eq!(route(&payer), "P");
    world.finish(&mut [&mut payer]);
    assert_eq!((route(&payer), world.notes_made()), ("PPP".into(), 10));
}

#[test]
fn a_phone_that_could_not_prove_before_it_gives_up_does_not_offer_to() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_proving(Proving::Either(6 * SECOND));
    let action = Action::Pay(Payment::new(world.keys(1).address(), 5));
    world.order_until(&mut payer, "k", action, 5 * SECOND);
    world.exchange(&mut payer);
    assert!(matches!(
        payer.calls()[1],
        Call::Prove {
            own_proof_ms: 0,
            ..
        }
    ));
}

#[test]
fn a_proof_that_overruns_beside_a_full_pool_keeps_to_the_pools_hint() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_proving(Proving::Device(SECOND));
    payer.proof_time = 60 * SECOND;
    payer.spoil_attempts(usize::MAX, || full(20, 30));
    world.tap(&mut payer, "k", world.keys(1).address(), 5);
    world.run(30 * 8, &mut [&mut payer]);
    assert_eq!(route(&payer), "PP");
}

#[test]
fn a_cancel_does_not_wait_behind_a_queued_claim() {
    let mut world = World::new();
    let (mut friend, mut payer) = (world.device(1), world.device(0));
    world.pay(&mut friend, "gift", payer.address(), 5);
    payer.spoil_attempts(1, || Fate::Swallow);
    world.tap(&mut payer, "k", friend.address(), 5);
    world.exchange(&mut payer);
    let mut payer = payer.restarted();
    payer.network = Box::new(|call| match call {
        Call::Prove {
            anchor_height: Some(_),
            ..
        } => full(60, 200),
        _ => Fate::Deliver,
    });
    payer.cancel(&key("k"));
    payer.claim();
    world.run(2, &mut [&mut payer]);
    assert_eq!(payer.outcome("k"), Some(Err(Failure::Cancelled)));
}

#[test]
fn a_long_queue_does_not_put_off_the_reclaim_of_what_the_phone_proves_itself() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_proving(Proving::Either(SECOND));
    payer.network = Box::new(|call| match call {
        Call::Prove { .. } => full(2, 100),
        _ => Fate::Deliver,
    });
    world.tap_reclaimable(&mut payer, "k", world.keys(1).address(), 80);
    world.finish(&mut [&mut payer]);
    let held = payer.notes().next().unwrap();
    let from = held.note.reclaim().unwrap().from;
    let window_ms = from.clock_ms(world.chain.genesis()) - held.clock_ms;
    assert!((20_000..=50_000).contains(&window_ms), "{window_ms}");
}

#[test]
fn a_payment_that_is_queued_with_no_promise_waits_for_its_outcome_and_is_not_called_accepted() {
    let mut world = World::new();
    let mut payer = world.device(0);
    let refusal = Refusal {
        is_queued: true,
        expected_wait_ms: 1000,
        tip: encode(&world.chain.signed_tip()).into(),
        ..Refusal::new(Cause::PoolFull, "queued")
    };
    payer.spoil_attempts(1, move || Fate::refuse(refusal.clone()));
    world.pay(&mut payer, "k", world.keys(1).address(), 5);
    let mut after = payer
        .calls()
        .into_iter()
        .skip_while(|it| !is_attempt(it))
        .skip(1);
    assert!(matches!(
        after.next(),
        Some(Call::Outcome { wait_ms: 1.., .. })
    ));
    assert_eq!(payer.count(|it| matches!(it, Event::Waiting { .. })), 1);
    assert_eq!(payer.count(|it| matches!(it, Event::Accepted { .. })), 0);
}

#[test]
fn a_payment_is_not_called_accepted_while_an_attempt_that_it_dropped_may_take_its_nonce() {
    let mut world = World::new();
    let mut payer = world.device(0);
    world.chain.pool_wait = Some(5 * SECOND);
    payer.spoil_attempts(1, || Fate::refuse(Refusal::new(Cause::BadWitness, "a lie")));
    world.tap(&mut payer, "k", world.keys(1).address(), 5);
    world.run(40, &mut [&mut payer]);
    assert_eq!(payer.attempts().len(), 2);
    assert!(payer.count(|it| matches!(it, Event::Waiting { .. })) > 0);
    assert_eq!(payer.count(|it| matches!(it, Event::Accepted { .. })), 0);
}

#[test]
fn a_revocable_payment_is_called_accepted_once_its_hurried_attempt_has_expired() {
    let mut world = World::new();
    let mut payer = world.device(0);
    world.chain.pool_wait = Some(GIVE_UP / 2);
    world.tap_reclaimable(&mut payer, "k", world.keys(1).address(), 80);
    for (blocks, told) in [(32, 0), (32, 1)] {
        world.run(blocks, &mut [&mut payer]);
        assert_eq!(payer.count(|it| matches!(it, Event::Accepted { .. })), told);
    }
}
