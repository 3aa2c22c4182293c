//! Every promised job is proved in time, in any pool, while it keeps two thirds of its slots.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::secs;
use crate::world::{Fault, World};

/// Proofs a second.
const PROVER_RATE: u32 = 20;

fn millis(rng: &mut StdRng, range: Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}

/// Queues so many seconds of the pool's work at once.
fn burst(world: &mut World, capacity: u32, seconds: u32) {
    let rate = std::mem::replace(&mut world.rate, capacity * seconds);
    world.run(secs(1));
    world.rate = rate;
}

/// Returns what happened, if a promise was broken.
fn storm(seed: u64, has_chains: bool) -> Option<String> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let dispatchers: usize = rng.random_range(1..=6);
    let zones = rng.random_range(1..=dispatchers.min(3));
    let provers: u32 = rng.random_range(7..=19);
    let capacity = provers * PROVER_RATE;
    let mut world = World::in_cells(zones, dispatchers as u32, provers.into());
    world.parent_every = has_chains.then(|| [4, 7, 20][rng.random_range(0..3)]);
    world.run(secs(3));
    let life = rng.random_range(40..=70);
    (world.patience, world.keeps_the_rest) = (Some(secs(life)), true);
    world.rate = capacity * rng.random_range(10..=20) / 10;
    burst(&mut world, capacity, rng.random_range(15..=45));
    let mut story = format!("seed {seed}: {provers} provers, {dispatchers} in {zones} zones");

    // Those of one zone go first, or any.
    let mut doomed = Vec::from_iter(0..u64::from(provers));
    doomed.shuffle(rng);
    if rng.random_bool(0.7) {
        doomed.sort_by_key(|it| it % zones as u64);
    }
    doomed.truncate((provers as usize - 1) / 3);
    let mut faults = ["loss", "loss", "stall", "restart", "gateway"];
    faults.shuffle(rng);
    for fault in &faults[..rng.random_range(1..=faults.len())] {
        world.run(millis(rng, 500..8000));
        story += &format!("; {fault} at {:?} of {:?}", world.now, world.slots());
        let (first, whole_zone) = (rng.random_range(0..dispatchers), rng.random_bool(0.5));
        let is_struck = |it: &usize| *it == first || (whole_zone && it % zones == first % zones);
        let struck = (0..dispatchers).filter(is_struck);
        match *fault {
            "loss" => {
                let count = rng.random_range(0..=2 * doomed.len()).min(doomed.len());
                doomed.drain(..count).for_each(|it| world.kill_prover(it));
            }
            "stall" => {
                (struck.clone()).for_each(|at| world.set_fault(at, Fault::Frozen));
                world.run(millis(rng, 300..2500));
                struck.for_each(|at| world.set_fault(at, Fault::None));
            }
            "restart" => {
                let down = millis(rng, 300..1500);
                struck.for_each(|at| world.restart_dispatcher(at, down));
                world.run(down);
            }
            _ => world.run_without_a_gateway(millis(rng, 1000..6000)),
        }
        // Whatever room the fault seems to have made is asked for, also by jobs that are due sooner.
        world.patience = Some(secs(rng.random_range(30..=life)));
        burst(&mut world, capacity, rng.random_range(1..=10));
    }
    world.run(secs(life / 2));
    world.rate = 0;
    world.run(secs(life));
    if has_chains {
        assert!(world.promised_children() > capacity as usize, "{story}");
        // Parents with no promised child have their whole time.
        world.run_until_proved();
    }
    let (promised, broken) = (world.promised.len(), world.broken_promises());
    assert!(
        promised > 20 * capacity as usize,
        "{story}: only {promised} promises"
    );
    (broken > 0).then(|| format!("{story}: {broken} of {promised} broken"))
}

/// `TALLY_SEEDS=500` runs that many in each test.
fn storms(first: u64, has_chains: bool) {
    let count = std::env::var("TALLY_SEEDS").map_or(8, |it| it.parse().unwrap());
    let failures = Vec::from_iter((0..count).filter_map(|it| storm(first + 4 * it, has_chains)));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_promise_is_kept_through_random_faults_0() {
    storms(0, false);
}

#[test]
fn every_promise_is_kept_through_random_faults_1() {
    storms(1, false);
}

#[test]
fn every_promise_is_kept_through_random_faults_2() {
    storms(2, false);
}

#[test]
fn every_promise_is_kept_through_random_faults_3() {
    storms(3, false);
}

#[test]
fn every_promise_on_a_parent_with_a_later_deadline_is_kept_too() {
    storms(0, true);
}

/// In these a parent that is taken up would be served too late by its own deadline.
#[test]
fn promises_on_a_parent_with_a_later_deadline_outlast_a_take_over_and_a_loss() {
    let failures = [40, 72, 145, 177, 180, 192].map(|seed| storm(seed, true));
    assert!(failures.iter().all(Option::is_none), "{failures:#?}");
}
