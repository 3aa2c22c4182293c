//! Random faults under load, then healing, and a demand for progress.
//!
//! `TALLY_SEEDS=0..5000 cargo test -p tally-consensus --lib random_faults -- --nocapture` runs
//! more seeds, or replays one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Arc;

use parking_lot::Mutex;

use super::disk::Image;
use super::network::{Rules, Topic};
use super::runtime::{chance, draw, pick, run, sleep_ms};
use super::world::{Conditions, World};
use crate::ReplicaSet;

const QUICK_SEEDS: Range<u64> = 0..100;
const FAULTS_A_RUN: usize = 60;

struct Outcome {
    fingerprint: u64,
    counts: BTreeMap<&'static str, u64>,
}

/// Even seeds run three replicas, and odd ones five.
fn simulate(seed: u64, members_change: bool) -> Outcome {
    run(seed, async {
        let replicas = if seed.is_multiple_of(2) { 3 } else { 5 };
        let world = World::with_spares(replicas, u32::from(members_change) * (5 - replicas));
        let load = tokio::spawn(load(world.clone()));
        let mut backups = vec![vec![Image::default()]; world.replicas().len()];
        for _ in 0..FAULTS_A_RUN {
            inject(&world, &backups);
            if members_change && world.terms_led() > 0 && world.is_as_wanted() {
                world.want(other_members(world.wanted()));
            }
            world.wait(draw(0..pick(&[10, 100, 1000, 2000]))).await;
            let index = pick(&world.replicas());
            backups[index as usize].push(world.backup(index));
        }
        load.abort();
        world.heal_and_verify().await;
        world.blackout();
        let mut counts = world.counts.lock().clone();
        counts.insert("terms led", world.terms_led() as u64);
        Outcome {
            fingerprint: world.fingerprint(),
            counts,
        }
    })
}

/// At least two stay, so that one of them always remembers that the log has begun.
fn other_members(now: ReplicaSet) -> ReplicaSet {
    let mut drawn = std::iter::repeat_with(|| (0..5).filter(|_| chance(0.7)).collect());
    let fits = |new: &ReplicaSet| *new != now && (*new & now).len() >= 2;
    drawn.find(fits).expect("there is no end to them")
}

async fn load(world: Arc<World>) {
    loop {
        sleep_ms(draw(1..60)).await;
        world
            .leading()
            .for_each(|leader| drop(world.propose(leader)));
        if chance(0.05) {
            world.checkpoint(pick(&world.replicas()));
        }
    }
}

fn inject(world: &Arc<World>, backups: &[Vec<Image>]) {
    let leader = world.leading().next().filter(|_| chance(0.3));
    let target = leader.unwrap_or_else(|| pick(&world.replicas()));
    match draw(0..20) {
        0 => world.crash(target),
        1 | 2 => {
            world.crash(target);
            world.boot(target);
        }
        3 => {
            world.blackout();
            world
                .replicas()
                .into_iter()
                .filter(|_| chance(0.9))
                .for_each(|up| world.boot(up));
        }
        4..=7 if world.may_roll_back(target) => {
            world.roll_back(target, pick(&backups[target as usize]));
        }
        8 => {
            let side = draw(0..32);
            world
                .drop_messages(move |message| (side >> message.from ^ side >> message.to) & 1 == 1);
        }
        9 => {
            // Each direction of each link is cut, or not, by itself.
            let cut = draw(0..1 << 25) & draw(0..1 << 25);
            world.drop_messages(move |message| cut >> (5 * message.from + message.to) & 1 == 1);
        }
        10 => {
            // Leaves entries on a bare majority, or on a minority.
            let starved = draw(0..32) | 1 << target;
            world.drop_messages(move |m| m.topic == Topic::Entries && starved >> m.to & 1 == 1);
        }
        11 => world.hold_messages(move |message| message.involves(target)),
        12 => {
            let topic = pick(&[
                Topic::Poll,
                Topic::Vote,
                Topic::Entries,
                Topic::Copy,
                Topic::Stored,
            ]);
            world.hold_messages(move |message| message.involves(target) && message.topic == topic);
        }
        13 | 14 => *world.conditions.lock() = conditions(),
        15 | 16 => world.boot_all(),
        _ => {
            world.rules.update(|rules| *rules = Rules::default());
            world.boot_all();
        }
    }
}

fn conditions() -> Conditions {
    Conditions {
        delay_ms: pick(&[0, 1, 5]),
        jitter_ms: pick(&[1, 10, 40]),
        regions_ms: pick(&[[0; 3], [0; 3], [15, 25, 35]]),
        late: pick(&[0.0, 0.005, 0.05]),
        loss: pick(&[0.0, 0.005, 0.05]),
        duplication: pick(&[0.0, 0.05, 0.2]),
        disk_stalls: pick(&[0.0, 0.02, 0.2]),
        slow_disks_ms: 0,
    }
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("TALLY_SEEDS") else {
        return QUICK_SEEDS;
    };
    let (start, end) = seeds.split_once("..").expect("TALLY_SEEDS=START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_faults_lose_no_commit_and_end_in_progress() {
    simulate_all(false);
}

#[test]
fn random_faults_lose_no_commit_while_the_members_change() {
    simulate_all(true);
}

fn simulate_all(members_change: bool) {
    let (seeds, failed, counts) = (
        Mutex::new(seeds()),
        Mutex::new(Vec::new()),
        Mutex::new(BTreeMap::new()),
    );
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            match catch_unwind(|| simulate(seed, members_change)) {
                Err(_) => failed.lock().push(seed),
                Ok(outcome) => outcome.counts.into_iter().for_each(|(what, count)| {
                    *counts.lock().entry(what).or_insert(0) += count;
                }),
            }
        }
    };
    let threads = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(6);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    println!("{:?}", counts.lock());
    let failed = failed.into_inner();
    assert!(
        failed.is_empty(),
        "{} seeds failed: {failed:?}",
        failed.len()
    );
}

#[test]
fn a_seed_replays_exactly() {
    for (seed, members_change) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        assert_eq!(
            simulate(seed, members_change).fingerprint,
            simulate(seed, members_change).fingerprint,
            "seed {seed}"
        );
    }
    assert_ne!(
        simulate(0, false).fingerprint,
        simulate(2, false).fingerprint
    );
}
