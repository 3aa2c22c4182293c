//! The replica's state machines, in virtual time.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_protocol::{Attestation, Hash, Signature};
use tally_replica::{Admission, Dissent, Overload, Quorum, Sealer};

const INTERVAL: Duration = Duration::from_millis(250);
const OURS: Hash = Hash([1; 32]);
const THEIRS: Hash = Hash([2; 32]);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn by(replica: u8) -> Attestation {
    let signature = Signature([replica; 64]);
    Attestation { replica, signature }
}

#[test]
fn the_time_that_commits_take_does_not_slow_the_blocks() {
    let (mut sealer, mut now) = (Sealer::new(INTERVAL), ms(0));
    sealer.handle_elected(now);
    for block in 1..=240 {
        now = now.max(sealer.due_at().unwrap());
        assert_eq!(now, INTERVAL * block);
        sealer.handle_proposed(now);
        now += ms(u64::from(block) % 250);
        sealer.handle_committed();
    }
}

#[test]
fn no_seal_is_due_while_one_is_uncommitted_or_after_losing_the_lead() {
    let mut sealer = Sealer::new(INTERVAL);
    assert_eq!(sealer.due_at(), None);
    sealer.handle_elected(ms(0));
    sealer.handle_proposed(ms(250));
    assert_eq!(sealer.due_at(), None);
    sealer.handle_deposed();
    sealer.handle_committed();
    assert_eq!(sealer.due_at(), None);
}

#[test]
fn seals_are_never_closer_than_the_interval_across_stalls_and_leaders() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    // Each replica's clock starts at a time of its own.
    let offsets = [ms(0), ms(77_777), ms(123)];
    let mut sealers = offsets.map(|_| Sealer::new(INTERVAL));
    let (mut leader, mut now, mut last_proposed) = (0, ms(0), ms(0));
    sealers[leader].handle_elected(offsets[leader]);
    for _ in 0..10_000 {
        let due = sealers[leader].due_at().unwrap() - offsets[leader];
        now = now.max(due) + ms([0, 0, 1, 3000][rng.random_range(..4usize)]);
        assert!(now >= last_proposed + INTERVAL);
        last_proposed = now;
        sealers[leader].handle_proposed(now + offsets[leader]);
        now += ms([0, 5, 240, 9000][rng.random_range(..4usize)]);
        if rng.random_bool(0.3) {
            sealers[leader].handle_deposed();
            leader = rng.random_range(..3);
            sealers[leader].handle_elected(now + offsets[leader]);
        } else {
            sealers[leader].handle_committed();
        }
    }
}

/// Returns the share of the ledger's time that it worked, and the longest wait for a block proof.
fn offer_twice_the_capacity(bytes_per_ms: usize) -> (f64, Duration) {
    let mut admission = Admission::new(INTERVAL, 1);
    // For each unattested block: the bytes left to apply, and when its first entry came.
    let mut sealed = std::collections::VecDeque::new();
    let (mut open, mut attested, mut busy_ms, mut longest) = ((0, None), 0, 0, ms(0));
    const RUN_MS: u64 = 120_000;
    for now in (1..=RUN_MS).map(ms) {
        if admission.admit(now, 2 * bytes_per_ms).is_ok() {
            open = (open.0 + 2 * bytes_per_ms, open.1.or(Some(now)));
        }
        if now.as_millis() % INTERVAL.as_millis() == 0 {
            sealed.push_back(std::mem::take(&mut open));
            admission.handle_sealed();
        }
        while let Some((_, since)) = sealed.pop_front_if(|(left, _)| *left == 0) {
            longest = longest.max(now - since.unwrap_or(now));
            attested += 1;
            admission.handle_attested(attested);
        }
        if let Some((left, _)) = sealed.front_mut() {
            *left -= bytes_per_ms;
            busy_ms += 1;
        }
    }
    (f64::from(busy_ms) / RUN_MS as f64, longest)
}

#[test]
fn offered_twice_its_capacity_the_ledger_keeps_nine_tenths_of_it_and_nothing_expires() {
    for megabytes_per_s in [1, 10, 50, 100, 150, 200, 250, 300] {
        let (busy, longest_wait) = offer_twice_the_capacity(megabytes_per_s * 1000);
        assert!(busy >= 0.9, "{busy} at {megabytes_per_s} MB/s");
        assert!(longest_wait < ms(5000), "{longest_wait:?}");
    }
}

#[test]
fn nothing_more_is_admitted_while_no_block_is_attested() {
    let mut admission = Admission::new(INTERVAL, 8);
    assert_eq!(admission.admit(ms(0), 100), Ok(()));
    admission.handle_sealed();
    admission.handle_attested(7);
    assert_eq!(admission.admit(ms(5000), 100), Err(Overload));
    admission.handle_attested(8);
    assert_eq!(admission.admit(ms(5000), 100), Ok(()));
}

#[test]
fn a_block_is_released_only_with_a_majority_of_distinct_replicas_and_in_order() {
    let mut quorum = Quorum::new(3, 10);
    quorum.handle_applied(OURS, by(4), "eleven");
    quorum.handle_applied(THEIRS, by(4), "twelve");
    for replica in [3, 2, 1] {
        quorum.handle_attestation(12, THEIRS, by(replica));
    }
    for replica in [4, 2, 2] {
        quorum.handle_attestation(11, OURS, by(replica));
    }
    for height in [0, 10, 13, u64::MAX] {
        assert_eq!(quorum.handle_attestation(height, OURS, by(0)), None);
    }
    assert_eq!(quorum.poll_attested(), None);

    quorum.handle_attestation(11, OURS, by(0));
    let released: Vec<_> = std::iter::from_fn(|| quorum.poll_attested()).collect();
    let eleven = ("eleven", vec![by(0), by(2), by(4)]);
    assert_eq!(released, [eleven, ("twelve", vec![by(1), by(2), by(3)])]);
    assert_eq!(quorum.attested(), 12);
}

#[test]
fn only_a_majority_that_agrees_on_another_header_shows_this_replica_wrong() {
    let mut quorum = Quorum::new(3, 0);
    quorum.handle_applied(OURS, by(0), ());
    let mut hear = |hash, replica| quorum.handle_attestation(1, hash, by(replica));
    assert!(!hear(THEIRS, 1).unwrap().is_majority);
    assert_eq!(hear(THEIRS, 1), None);
    assert!(!hear(Hash([3; 32]), 2).unwrap().is_majority);
    assert!(!hear(THEIRS, 3).unwrap().is_majority);
    let outvoted = Dissent {
        height: 1,
        replicas: vec![1, 3, 4],
        is_majority: true,
    };
    assert_eq!(hear(THEIRS, 4), Some(outvoted));
    assert_eq!(quorum.poll_attested(), None);
}
