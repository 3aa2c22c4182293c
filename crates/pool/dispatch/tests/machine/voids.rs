//! A void gets only a slot that no payment or claim wants.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_dispatch::machine::*;

use crate::pool::*;

/// Jobs from this number on are voids.
const FIRST_VOID: u64 = 1 << 32;

fn void(number: u64) -> Request {
    let mut request = payment(FIRST_VOID + number);
    request.applicant.class = Class::Void;
    request.time_left = secs(3600);
    request
}

/// Runs `act`, during which at most one job asks.
fn keeps_the_order(pool: &mut Pool, seed: u64, act: impl FnOnce(&mut Pool)) {
    let before = pool.assigned.len();
    act(pool);
    let queued = pool.figures().queued;
    let has_void = pool.assigned[before..].iter().any(|it| it.1 >= FIRST_VOID);
    assert!(
        !has_void || queued.total() == queued.voids,
        "seed {seed}: a void passed {queued:?}"
    );
}

/// Two minutes in which each class's rate changes at random, and the pool's size. Gives the time at which
/// each job started. The others' draws do not depend on whether the voids are sent.
fn random_load(seed: u64, has_claims: bool, has_voids: bool) -> BTreeMap<u64, Time> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut pool = Pool::new(2, 2);
    let (mut chances, mut provers, mut starts) = ([0.0; 4], 2, BTreeMap::new());
    let mut note_starts = |pool: &Pool| {
        let new = pool.assigned[starts.len()..].iter();
        starts.extend(new.map(|it| (it.1, pool.now)));
    };
    let mut number = 0;
    for step in 0..12_000 {
        if step % 1500 == 0 {
            chances = [0.5, 0.1, 0.02, 0.3].map(|most| rng.random_range(0.0..most));
        }
        if rng.random_ratio(1, 6000) {
            keeps_the_order(&mut pool, seed, |it| it.join(provers, 1));
            provers += 1;
        }
        let kinds = [payment, claim, bulk_claim, void].into_iter();
        let is_sent = [true, has_claims, has_claims, has_voids];
        for ((kind, chance), is_sent) in kinds.zip(chances).zip(is_sent) {
            number += 1;
            if rng.random_bool(chance) && is_sent {
                keeps_the_order(&mut pool, seed, |it| it.ask(kind(number)));
            }
        }
        keeps_the_order(&mut pool, seed, |it| it.run(STEP));
        note_starts(&pool);
    }
    while !pool.machine.is_idle() {
        keeps_the_order(&mut pool, seed, |it| it.run(STEP));
        note_starts(&pool);
    }
    assert_eq!(pool.figures().counters.out_of_time, 0, "seed {seed}");
    starts
}

#[test]
fn no_void_starts_while_a_payment_or_a_claim_waits() {
    let voids_started = |seed| random_load(seed, true, true).range(FIRST_VOID..).count();
    assert!((0..20).map(voids_started).sum::<usize>() > 1000);
}

#[test]
fn voids_delay_a_payment_by_no_more_than_the_proof_that_is_under_way() {
    for seed in 0..10 {
        let beside_voids = random_load(seed, false, true);
        for (payment, alone) in random_load(seed, false, false) {
            // A spare is handed out up to a proof's time before it starts.
            let latest = alone + 2 * PROOF;
            assert!(beside_voids[&payment] <= latest, "seed {seed}: {payment}");
        }
    }
}

#[test]
fn a_claim_gives_its_turn_to_the_void_that_it_is_built_on() {
    let mut pool = Pool::new(1, 1);
    pool.ask(payment(0));
    let checked = |request| Request {
        check: true,
        ..request
    };
    pool.ask(void(1));
    pool.ask(checked(link(void(2), 7, 1)));
    pool.ask(checked(link(bulk_claim(3), 7, 2)));
    pool.ask(claim(4));
    pool.run(secs(2));
    assert_eq!(pool.started(), [0, FIRST_VOID + 2, 4, 3, FIRST_VOID + 1]);
}

#[test]
fn a_void_pushes_no_payment_out_of_a_full_queue_and_is_the_first_to_go() {
    let mut pool = Pool::holding(10, 1);
    pool.ask(payment(0));
    pool.ask(void(1));
    (1..9).for_each(|nonce| pool.ask(link(payment(nonce), 7, nonce)));
    pool.run(ms(100));
    assert_eq!(pool.refusal_of(void(2)).cause, Cause::Full);
    pool.ask(claim(100));
    let refused = Vec::from_iter(pool.answers.iter().map(|it| it.0));
    assert_eq!(refused, [FIRST_VOID + 2, FIRST_VOID + 1]);
}

#[test]
fn a_full_pool_keeps_few_voids_and_gives_the_rest_a_pause_that_follows_the_overload() {
    let mut pool = Pool::new(1, 10);
    (0..110).for_each(|number| pool.ask(void(number)));
    assert_eq!(pool.answers, []);
    (0..5000).for_each(|number| pool.ask(payment(number)));
    assert!(pool.refusal_of(void(200)).retry_after < secs(1));
    pool.run(secs(90));
    assert!((secs(18)..=secs(23)).contains(&pool.refusal_of(void(200)).retry_after));
    let pauses = (1000..4000).map(|number| pool.refusal_of(void(number)).retry_after);
    assert_eq!(pauses.max(), Some(secs(45)));
}
