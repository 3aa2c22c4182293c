use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use tally_api::pb::{Grant, Offered};
use tally_protocol::{Close, Entry, Header, testing::TestNetwork};
use tally_replica::rules::{
    Closer, GATHER_FOR, MAX_UNPROVED_BLOCKS, NoCredit, Sequencer, Timeline,
};

use crate::ms;

const ENTRY_BYTES: usize = 20_000;
static ENTRY: [u8; ENTRY_BYTES] = [1; ENTRY_BYTES];

struct Leader {
    sequencer: Sequencer,
    timeline: Timeline,
    header: Header,
    grants: Vec<Grant>,
}

impl Leader {
    fn new(gateways: u64) -> Self {
        let genesis = TestNetwork::default().genesis;
        let header = genesis.header();
        let timeline = Timeline::new(ms(0), genesis, header.clone(), Some(0));
        let closer = Closer::new(ms(0), &timeline, None).unwrap();
        let mut sequencer = Sequencer::new(0, &timeline, closer, gateways as usize);
        (0..gateways).for_each(|id| sequencer.handle_opened(id));
        Self {
            sequencer,
            timeline,
            header,
            grants: vec![Grant::default(); gateways as usize],
        }
    }

    fn send(&mut self, now: Duration, gateway: u64) -> Result<u64, NoCredit> {
        (self.sequencer).handle_entry(now, gateway, Bytes::from_static(&ENTRY))
    }

    /// The group's batches, and its close.
    fn poll(&mut self, now: Duration) -> (usize, Option<Close>) {
        let mut group = self.sequencer.poll_group(now, || 0).unwrap_or_default();
        let close = group.pop_if(|last| Entry::is_close(last));
        while let Some((id, grant)) = self.sequencer.poll_grant(now) {
            let last = std::mem::replace(&mut self.grants[id as usize], grant);
            assert!(grant.stored >= last.stored && grant.credit_bytes >= last.credit_bytes);
        }
        let close = close.map(|bytes| match Entry::decode(&self.header.network, bytes) {
            Ok(Entry::Close(close)) => close,
            other => panic!("{other:?}"),
        });
        (group.len(), close)
    }

    fn prove(&mut self, now: Duration, is_applied_here: bool) {
        self.header.height += 1;
        self.sequencer.handle_proved(now, self.header.height);
        if is_applied_here {
            (self.timeline).handle_block(now, self.header.clone(), Some(0));
            self.sequencer.handle_applied(&mut self.timeline);
        }
    }
}

struct Outcome {
    /// The share of the time that the ledger worked.
    busy: f64,
    /// From a close to its proof, once the first blocks have shown the ledger's speed.
    longest_wait: Duration,
    /// Bytes for each millisecond.
    taken: Vec<f64>,
    /// The last time that a block's proof took over a second, and that a gateway had to wait.
    last_late: Duration,
    last_held: Duration,
}

/// Gateways offer so many bytes each millisecond to a ledger that takes `capacity`.
fn run(capacity: impl Fn(Duration) -> usize, offers: &[usize]) -> Outcome {
    run_behind((ms(0), usize::MAX), capacity, offers)
}

/// The log writes so many bytes each millisecond, and has stored them `delay` later.
fn run_behind(
    (delay, log_capacity): (Duration, usize),
    capacity: impl Fn(Duration) -> usize,
    offers: &[usize],
) -> Outcome {
    const RUN_MS: u64 = 120_000;
    let mut leader = Leader::new(offers.len() as u64);
    let (mut waiting, mut sent) = (vec![0; offers.len()], vec![0; offers.len()]);
    // For each unproved block: the bytes left to apply, and when it was closed.
    let (mut closed, mut open) = (VecDeque::new(), 0);
    // For each group in the log: when it is stored, its bytes, and when it closed a block.
    let (mut unstored, mut written_at) = (VecDeque::new(), ms(0));
    let (mut busy_ms, mut longest_wait) = (0, ms(0));
    let (mut last_late, mut last_held) = (ms(0), ms(0));
    for now in (1..=RUN_MS).map(ms) {
        for (id, offer) in offers.iter().enumerate() {
            waiting[id] += offer;
            while waiting[id] >= ENTRY_BYTES && sent[id] < leader.grants[id].credit_bytes {
                leader.send(now, id as u64).unwrap();
                waiting[id] -= ENTRY_BYTES;
                sent[id] += ENTRY_BYTES as u64;
            }
        }
        if waiting.iter().any(|bytes| *bytes >= ENTRY_BYTES) {
            last_held = now;
        }
        let (batches, close) = leader.poll(now);
        if batches > 0 || close.is_some() {
            let bytes = batches * ENTRY_BYTES;
            let writing = Duration::from_micros((1000 * bytes / log_capacity) as u64);
            written_at = written_at.max(now) + writing;
            unstored.push_back((written_at + delay, bytes, close.map(|_| now)));
        }
        while let Some((_, bytes, closed_at)) = unstored.pop_front_if(|it| it.0 <= now) {
            leader.sequencer.handle_stored(now);
            open += bytes;
            closed.extend(closed_at.map(|at| (std::mem::take(&mut open), at)));
        }
        while let Some((_, since)) = closed.pop_front_if(|(left, _)| *left == 0) {
            leader.prove(now, true);
            if now - since > ms(1000) {
                last_late = now;
            }
            if now > ms(RUN_MS / 2) {
                longest_wait = longest_wait.max(now - since);
            }
        }
        if let Some((left, _)) = closed.front_mut() {
            *left = left.saturating_sub(capacity(now));
            busy_ms += 1;
        }
    }
    Outcome {
        busy: f64::from(busy_ms) / RUN_MS as f64,
        longest_wait,
        last_late,
        last_held,
        taken: sent.iter().map(|it| *it as f64 / RUN_MS as f64).collect(),
    }
}

#[test]
fn offered_three_times_its_capacity_the_ledger_stays_busy_and_blocks_stay_prompt() {
    for megabytes_per_s in [1, 10, 50, 100, 150, 200, 250, 300] {
        let capacity = megabytes_per_s * 1000;
        let outcome = run(|_| capacity, &[capacity; 3]);
        println!(
            "{megabytes_per_s} MB/s: {} {:?}",
            outcome.busy, outcome.longest_wait
        );
        assert!(outcome.busy >= 0.97);
        assert!(outcome.longest_wait < ms(700));
    }
}

#[test]
fn a_delay_that_no_load_causes_leaves_the_ledger_busy_and_its_own_queue_short() {
    for delay in [100, 200, 400, 600, 800].map(ms) {
        for capacity in [1000, 10_000, 50_000, 100_000] {
            let outcome = run_behind((delay, usize::MAX), |_| capacity, &[capacity; 3]);
            let (busy, wait) = (outcome.busy, outcome.longest_wait);
            println!("{delay:?}, {capacity} kB/s: {busy} {wait:?}");
            assert!(busy >= 0.95);
            assert!(wait < delay + ms(700));
        }
    }
}

#[test]
fn a_small_block_that_is_late_behind_a_large_one_does_not_take_the_credit_away() {
    let mut leader = Leader::new(1);
    for (block, entries) in [(1, 100), (2, 1), (3, 1)] {
        (0..entries).for_each(|_| _ = leader.send(ms(125 * block), 0).unwrap());
        assert!(leader.poll(ms(125 * block)).1.is_some());
    }
    // Credit that was granted is never taken back.
    while leader.send(ms(400), 0).is_ok() {}
    (0..3).for_each(|_| leader.prove(ms(850), true));
    assert!(leader.poll(ms(850)).1.is_some());
    // The three held 34 entries each, and took up to 1.7 times as long as is wanted.
    let entries = std::iter::from_fn(|| leader.send(ms(851), 0).ok()).count();
    assert!((20..=34).contains(&entries), "{entries}");
}

#[test]
fn a_log_that_is_full_stays_busy_and_its_queue_is_bounded() {
    for capacity in [1000, 10_000, 50_000, 100_000] {
        let outcome = run_behind((ms(10), capacity), |_| 10 * capacity, &[capacity; 3]);
        let (taken, wait) = (outcome.taken.iter().sum::<f64>(), outcome.longest_wait);
        println!("{capacity} kB/s: {taken} {wait:?}");
        assert!(taken >= 0.97 * capacity as f64);
        assert!(wait < tally_timing::STALL);
    }
}

#[test]
fn a_flood_takes_nothing_from_a_quiet_gateway_and_two_floods_get_the_same() {
    let taken = run(|_| 50_000, &[5000, 40_000, 400_000]).taken;
    assert!(taken[0] > 4990.0, "{taken:?}");
    assert!((taken[1] / taken[2] - 1.0).abs() < 0.02, "{taken:?}");
}

#[test]
fn shares_follow_a_sudden_slowdown_and_do_not_outlast_a_hiccup() {
    let peak = [3500; 2];
    let slowed = run(|now| if now < ms(10_000) { 100_000 } else { 1000 }, &peak);
    println!("slowed: {:?}", slowed.last_late);
    assert!(slowed.last_late < ms(19_000));
    for stall in [500, 1000, 3000] {
        let stands = ms(10_000)..ms(10_000 + stall);
        let outcome = run(|now| 100_000 * usize::from(!stands.contains(&now)), &peak);
        println!("stall: {:?}", outcome.last_held.saturating_sub(stands.end));
        assert!(outcome.last_held < stands.end + ms(300 + stall / 5));
    }
}

#[test]
fn a_stall_makes_no_run_of_blocks_and_admits_no_more_than_their_credit() {
    let mut leader = Leader::new(1);
    let (mut closes, mut entries) = (0, 0);
    for now in (0..60_000).map(ms) {
        entries += usize::from(leader.send(now, 0).is_ok());
        closes += usize::from(leader.poll(now).1.is_some());
    }
    assert_eq!(closes, MAX_UNPROVED_BLOCKS);
    assert!(entries * ENTRY_BYTES < 9 << 20, "{entries}");
    leader.sequencer.handle_opened(1);
    assert_eq!(leader.send(ms(60_000), 1), Err(NoCredit));
    leader.sequencer.handle_ended(1);
    leader.prove(ms(60_000), true);
    assert!(leader.poll(ms(60_000)).1.is_some());
    assert!(leader.send(ms(60_000), 0).is_ok());
}

#[test]
fn a_new_leader_admits_as_much_from_many_gateways_as_from_a_few() {
    for gateways in [8, 54, 216] {
        let (mut leader, mut entries) = (Leader::new(gateways), 0);
        for now in (0..2000).step_by(25).map(ms) {
            for id in 0..gateways {
                entries += std::iter::from_fn(|| leader.send(now, id).ok()).count();
            }
            leader.poll(now);
        }
        // Three blocks that await their proofs, and the open one.
        let mebibytes = (entries * ENTRY_BYTES) >> 20;
        assert!((60..70).contains(&mebibytes), "{gateways}: {mebibytes}");
    }
}

#[test]
fn the_leaders_own_disk_holds_nothing_up_while_a_majority_proves_blocks() {
    let mut leader = Leader::new(1);
    for now in (1..=24).map(|block| ms(125 * block)) {
        (0..50).for_each(|_| _ = leader.send(now, 0).unwrap());
        assert!(matches!(leader.poll(now), (50, Some(_))));
        leader.prove(now + ms(5), false);
    }
}

#[test]
fn a_burst_goes_on_in_one_write_soon_enough_to_be_judged_before_the_close() {
    let mut leader = Leader::new(8);
    (0..7).for_each(|id| _ = leader.send(ms(10), id).unwrap());
    assert_eq!(leader.poll(ms(11)), (0, None));
    leader.send(ms(12), 7).unwrap();
    assert_eq!(leader.poll(ms(14)), (8, None));
}

#[test]
fn entries_share_a_write_and_a_close_takes_along_whatever_waits() {
    let mut leader = Leader::new(2);
    leader.send(ms(10), 0).unwrap();
    leader.send(ms(20), 1).unwrap();
    assert_eq!(leader.poll(ms(20)), (0, None));
    assert_eq!(leader.grants[0].open_for_us, 105_000);
    assert_eq!(leader.poll(ms(10) + GATHER_FOR), (2, None));
    assert_eq!(leader.send(ms(124), 0), Ok(2));
    assert!(matches!(leader.poll(ms(125)), (1, Some(_))));
    for stored in [[1, 1], [2, 1]] {
        leader.sequencer.handle_stored(ms(126));
        leader.poll(ms(126));
        assert_eq!([0, 1].map(|id| leader.grants[id].stored), stored);
    }
}

#[test]
fn only_a_wait_that_every_gateway_sees_stretches_blocks() {
    // A gateway with no wait has stopped reporting.
    let promise = |waits: [Option<u32>; 2]| {
        let (mut leader, mut last) = (Leader::new(2), None);
        for now in (0..=5).map(|second| ms(1000 * second + 125)) {
            for (id, wait) in (0..).zip(waits) {
                if let Some(pool_wait_ms) = wait.or((now < ms(1000)).then_some(0)) {
                    let offered = Offered {
                        pool_wait_ms,
                        ..Offered::default()
                    };
                    leader.sequencer.handle_hint(now, id, &offered);
                }
            }
            last = leader.poll(now).1;
            leader.prove(now, true);
        }
        last.unwrap().pace.unwrap().interval_ms
    };
    assert_eq!(promise([Some(50_000), Some(0)]), 125);
    assert_eq!(promise([Some(50_000), Some(10_000)]), 200);
    assert_eq!(promise([Some(25_000), None]), 500);
}

#[test]
fn a_gateway_is_compared_with_the_typical_other_and_with_none_if_most_have_no_room() {
    let told = |others: &[Option<u32>]| {
        let mut leader = Leader::new(others.len() as u64 + 1);
        for (id, &delay_ms) in (1..).zip(others) {
            let offered = Offered {
                delay_ms,
                ..Offered::default()
            };
            leader.sequencer.handle_hint(ms(100), id, &offered);
        }
        leader.poll(ms(125));
        leader.grants[0].others_delay_ms
    };
    assert_eq!(told(&[]), None);
    assert_eq!(told(&[None, Some(5)]), Some(5));
    assert_eq!(told(&[Some(90), Some(5)]), Some(5));
    assert_eq!(told(&[Some(90), None, Some(5), Some(80)]), Some(80));
    assert_eq!(told(&[None, Some(5), None]), None);
}

#[test]
fn amendments_get_one_block_in_eight_to_themselves_and_no_batch_is_lost() {
    const AMENDMENT: Bytes = Bytes::from_static(&[2; 100]);
    let (mut leader, mut blocks, mut sent) = (Leader::new(1), vec![(0, 0)], 0);
    for at in 0..6000 {
        if at < 5000 && at % 10 == 0 {
            sent = leader.send(ms(at), 0).unwrap();
            leader.sequencer.handle_opened(at + 1);
            (leader
                .sequencer
                .handle_entry_for_own_block(at + 1, AMENDMENT, false))
            .unwrap();
        }
        for entry in leader
            .sequencer
            .poll_group(ms(at), || 0)
            .unwrap_or_default()
        {
            let (batches, amendments) = blocks.last_mut().unwrap();
            if Entry::is_close(&entry) {
                blocks.push((0, 0));
                leader.prove(ms(at), true);
            } else if entry == AMENDMENT {
                *amendments += 1;
            } else {
                *batches += 1;
            }
        }
    }
    assert!(blocks.iter().all(|it| it.0 == 0 || it.1 == 0));
    let totals = blocks
        .iter()
        .fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert_eq!(totals, (sent, sent));
    for eight in blocks[..40].windows(8) {
        assert_eq!(eight.iter().filter(|it| it.1 > 0).count(), 1);
    }
}

#[test]
fn the_authoritys_amendment_goes_before_those_of_officers_that_came_first() {
    let mut leader = Leader::new(1);
    for (id, is_officers) in [(2, true), (3, false), (4, true), (5, false)] {
        leader.sequencer.handle_opened(id);
        let entry = vec![id as u8; 100].into();
        (leader
            .sequencer
            .handle_entry_for_own_block(id, entry, is_officers))
        .unwrap();
    }
    let groups = (0..2000).filter_map(|at| leader.sequencer.poll_group(ms(at), || 0));
    let amendments = groups.flatten().filter(|it| it.len() == 100);
    assert_eq!(Vec::from_iter(amendments.map(|it| it[0])), [3, 5, 2, 4]);
}
