//! When a mirror serves, whom it follows, and when it gives up its copy.

use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tally_protocol::{Header, testing::TestNetwork};
use tally_replica::{
    mirror::{Lease, LeftBehind, Mirror},
    rules::FRESH_FOR,
};

use crate::ms;

fn child(parent: &Header, clock_ms: u64) -> Header {
    Header {
        height: parent.height + 1,
        parent: parent.hash(),
        clock_ms,
        ..parent.clone()
    }
}

fn chain(length: usize) -> Vec<Header> {
    let genesis = TestNetwork::default().genesis.header();
    let next = |it: &Header| Some(child(it, it.clock_ms + 125));
    std::iter::successors(Some(genesis), next)
        .take(length)
        .collect()
}

fn lease(tip: &Header, time_left: Duration) -> Lease {
    Lease {
        tip: tip.clone(),
        time_left,
        is_leaders: false,
    }
}

fn hear(mirror: &mut Mirror, now: Duration, replica: u32, tip: &Header) {
    mirror.handle_answer(now, replica, mirror.ask(now), Some(lease(tip, FRESH_FOR)));
}

fn serves(mirror: &Mirror, now: Duration) -> bool {
    mirror.permit().check(now).is_ok()
}

#[test]
fn a_lease_counts_from_its_question_and_only_once_its_block_is_here() {
    let chain = chain(7);
    let mut mirror = Mirror::new(0, chain[5].clone());
    let asked = mirror.ask(ms(1000));
    mirror.handle_answer(ms(1400), 0, asked, Some(lease(&chain[6], ms(700))));
    assert!(!serves(&mirror, ms(1400)));
    mirror.handle_tip(chain[6].clone());
    assert!(serves(&mirror, ms(1699)) && !serves(&mirror, ms(1700)));
}

#[test]
fn replicas_that_were_rolled_back_renew_nothing_and_their_next_block_ends_the_copy() {
    let chain = chain(10);
    let mut mirror = Mirror::new(0, chain[8].clone());
    mirror.handle_tip(chain[9].clone());
    hear(&mut mirror, ms(0), 0, &chain[8]);
    assert!(!serves(&mirror, ms(0)) && mirror.poll_source(ms(0)).is_ok());
    hear(&mut mirror, ms(100), 0, &child(&chain[5], 60_000));
    assert_eq!(mirror.poll_source(ms(100)), Err(LeftBehind));
}

#[test]
fn a_replica_that_a_resume_left_behind_counts_for_nothing() {
    let chain = chain(10);
    let resumed = Header {
        restored_ms: 1,
        ..child(&chain[5], 60_000)
    };
    let mut mirror = Mirror::new(0, resumed);
    hear(&mut mirror, ms(0), 0, &chain[6]);
    assert_eq!(mirror.poll_source(ms(0)), Ok(None));
}

#[test]
fn it_follows_a_near_follower_and_leaves_one_that_falls_silent_or_fails() {
    let tip = &chain(2)[1];
    let mut mirror = Mirror::new(0, tip.clone());
    let source_after = |mirror: &mut Mirror, at: u64, answering: &[u32]| {
        for &replica in answering {
            let lease = Lease {
                is_leaders: replica == 0,
                ..lease(tip, FRESH_FOR)
            };
            let asked = mirror.ask(ms(at - [1, 70, 1][replica as usize]));
            mirror.handle_answer(ms(at), replica, asked, Some(lease));
        }
        mirror.poll_source(ms(at)).unwrap()
    };
    assert_eq!(source_after(&mut mirror, 100, &[0, 1, 2]), Some(2));
    assert_eq!(source_after(&mut mirror, 400, &[0, 1]), Some(0));
    mirror.handle_failure(ms(400), 0);
    assert_eq!(source_after(&mut mirror, 500, &[0, 1]), Some(1));
    assert_eq!(source_after(&mut mirror, 600, &[0, 1, 2]), Some(2));
}

/// Answers come late, the mirror pauses, and the ledger loses blocks with or without saying so.
#[test]
fn a_mirror_serves_only_what_the_ledger_served_lately_and_always_finds_its_way_back() {
    const STEP: Duration = Duration::from_millis(125);
    let (genesis, mut copies_given_up) = (chain(1), 0);
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut ledger, mut restored_ms) = (genesis.clone(), 0);
        let (mut mirror, mut tip) = (Mirror::new(0, genesis[0].clone()), genesis[0].clone());
        let (mut answers, mut served, mut paused_until) = (Vec::new(), Vec::new(), 0);
        for step in 1..400 {
            let (now, is_stormy) = (STEP * step, step < 300);
            if is_stormy && rng.random_bool(0.02) {
                ledger.truncate(ledger.len().saturating_sub(rng.random_range(0..20)).max(1));
                restored_ms += rng.random_range(0..2);
            } else {
                let next = child(&ledger[ledger.len() - 1], now.as_millis() as u64);
                ledger.push(Header {
                    restored_ms,
                    ..next
                });
            }
            let newest = &ledger[ledger.len() - 1];
            served.push((now, newest.hash()));
            if is_stormy && rng.random_bool(0.02) {
                paused_until = step + rng.random_range(0..40);
            }
            if step >= paused_until {
                let delay = rng.random_range(0..20) * u32::from(is_stormy && rng.random_bool(0.3));
                answers.push((step + delay, mirror.ask(now), lease(newest, FRESH_FOR)));
                for (_, asked, lease) in answers.extract_if(.., |it| it.0 <= step) {
                    mirror.handle_answer(now, 0, asked, Some(lease));
                }
                let blocks = ledger.get(tip.height as usize + 1..).unwrap_or_default();
                if mirror.poll_source(now).is_err()
                    || blocks.first().is_some_and(|it| it.parent != tip.hash())
                {
                    (mirror, tip) = (Mirror::new(0, genesis[0].clone()), genesis[0].clone());
                    answers.clear();
                    copies_given_up += 1;
                    continue;
                }
                for block in blocks.iter().take(10) {
                    tip = block.clone();
                    mirror.handle_tip(block.clone());
                }
            }
            let is_recent =
                |(at, hash): &(Duration, _)| *hash == tip.hash() && now < *at + FRESH_FOR;
            assert!(
                !serves(&mirror, now) || served.iter().rev().any(is_recent),
                "seed {seed}, step {step}"
            );
            assert!(
                serves(&mirror, now) || step < 390,
                "seed {seed} does not recover"
            );
        }
    }
    assert!(copies_given_up > 200);
}
