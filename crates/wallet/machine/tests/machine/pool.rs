//! The wallet's part when the proving pool is full.

use std::time::Duration;

use bytes::Bytes;
use tally_api::{Call, Cause, Refusal};
use tally_protocol::BULK_CLAIM_NOTES;
use tally_wallet_machine::{Event, Proving};

use crate::world::{Device, Fate, World, is_attempt};

const SECOND: Duration = Duration::from_secs(1);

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
fn a_ticket_holder_returns_on_time_with_its_ticket_and_a_fresh_reference() {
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
    assert_eq!((*at - start, &ticket[..]), (20 * SECOND, &b"place"[..]));
    assert_eq!(payer.attempts()[1].intent.reference_height(), 80);
    assert_eq!(payer.sent.len(), 4);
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
    let ticketed_or_queued: [fn() -> Fate; 2] = [|| full(60, 200), || Fate::Swallow];
    for fate in ticketed_or_queued {
        let mut world = World::new();
        let (mut payer, mut merchant) = (world.device(0), world.device(1));
        merchant.spoil_attempts(1, fate);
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
        payee.spoil_attempts(1, || Fate::Swallow);
        payee.claim();
        world.run(1, &mut [&mut payee]);
        world.tap(&mut payee, "out", payer.address(), 1);
        world.run(2, &mut [&mut payee]);
        assert_eq!(route(&payee), "P", "an idle pool would still answer");
        if claim_commits {
            world.chain.receive(&payee.sent.last().unwrap().1);
        }
        world.run(3, &mut [&mut payee]);
        assert!(matches!(payee.outcome("out"), Some(Ok(_))));
        assert_eq!(payee.balance(), payer.balance() + 9);
        assert_eq!(
            world.chain.committed().count(),
            2 + usize::from(claim_commits)
        );
    }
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
    world.run(16, &mut [&mut payer]);
    assert!(matches!(payer.outcome("k"), Some(Ok(_))));
}
