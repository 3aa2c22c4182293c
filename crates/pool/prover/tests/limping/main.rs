//! Dispatchers that are slow but never dead, in a pool that is 85% busy.

mod fleet;
mod payrolls;
mod promises;
mod returns;
mod voids;
mod world;
mod zones;

use std::ops::Range;
use std::time::Duration;

use tally_timing::PROOF;

use crate::world::{Fault, GATEWAYS, World};

/// A fifth of the evening peak's pool, so links are a fifth as wide too.
const PROVERS: u32 = 200;
const FAULT: Range<u64> = 5..30;

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn slow_link(delay_ms: u64, bytes_per_second_at_full_size: u32) -> Fault {
    Fault::SlowLink {
        delay: Duration::from_millis(delay_ms),
        bytes_per_second: bytes_per_second_at_full_size / 1000 * PROVERS,
    }
}

/// Runs until all is well again, and returns the world with each dispatcher's slots in the fault.
fn suffer(dispatchers: u32, sick: &[usize], fault: Fault) -> (World, Vec<u32>) {
    let mut world = World::new(dispatchers, PROVERS.into());
    world.run(secs(2));
    world.rate = PROVERS * 17;
    world.run(secs(FAULT.start - 2));
    sick.iter().for_each(|it| world.set_fault(*it, fault));
    world.run(secs(FAULT.end - FAULT.start));
    let slots = world.slots();
    sick.iter().for_each(|it| world.set_fault(*it, Fault::None));
    world.run(secs(20));
    world.rate = 0;
    world.run(secs(2));
    let by_second = (2..50).map(|second| p99(&world, second..second + 1).as_millis());
    println!(
        "{fault:?}: p99 in ms by second {:?}",
        Vec::from_iter(by_second)
    );
    (world, slots)
}

/// Of the jobs that were sent in these seconds.
fn p99(world: &World, seconds: Range<u64>) -> Duration {
    let sent_then = world
        .waits
        .iter()
        .filter(|(sent, _)| seconds.contains(&sent.as_secs()));
    let mut waits: Vec<_> = sent_then
        .map(|(_, wait)| wait.expect("it was proved"))
        .collect();
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

fn assert_calm(world: &World, seconds: Range<u64>) {
    for second in seconds {
        let p99 = p99(world, second..second + 1);
        assert!(p99 < PROOF.mul_f64(1.3), "{p99:?} in second {second}");
    }
}

fn assert_even(world: &World) {
    let slots = world.slots();
    let share = 4 * PROVERS / slots.len() as u32;
    assert!(
        slots.iter().all(|it| it.abs_diff(share) <= share / 10),
        "{slots:?}"
    );
}

fn is_left_once_and_used_again(dispatchers: u32, fault: Fault) {
    let (world, slots) = suffer(dispatchers, &[0], fault);
    assert_calm(&world, 2..FAULT.start - 1);
    assert!(p99(&world, FAULT.start..FAULT.start + 10) < secs(2));
    assert_calm(&world, FAULT.start + 8..50);
    assert_eq!(slots[1..].iter().sum::<u32>(), 4 * PROVERS);
    assert_eq!(world.resets.len(), GATEWAYS, "{:?}", world.resets);
    assert_even(&world);
}

#[test]
fn a_dispatcher_that_stutters_is_left_once_and_used_again() {
    is_left_once_and_used_again(2, Fault::Stutters);
    is_left_once_and_used_again(3, Fault::Stutters);
}

#[test]
fn a_dispatcher_behind_a_long_and_narrow_link_is_left_once_and_used_again() {
    is_left_once_and_used_again(2, slow_link(100, 2_000_000));
}

#[test]
fn a_link_that_is_only_narrow_is_not_used_again_just_because_it_answers_pings() {
    is_left_once_and_used_again(2, slow_link(1, 6_000_000));
}

#[test]
fn a_dispatcher_that_is_far_only_from_its_provers_is_left_too() {
    is_left_once_and_used_again(2, Fault::FarFromProvers);
}

#[test]
fn a_frozen_dispatcher_needs_no_say_in_losing_its_provers() {
    is_left_once_and_used_again(2, Fault::Frozen);
}

#[test]
fn a_dispatcher_that_slows_under_the_whole_load_does_not_make_the_sick_one_look_well() {
    let mut world = World::new(2, PROVERS.into());
    world.run(secs(2));
    world.rate = PROVERS * 12;
    world.set_fault(1, Fault::Strained);
    world.run(secs(2));
    world.set_fault(0, Fault::Stutters);
    world.run(secs(25));
    assert_eq!((world.resets.len(), world.slots()[0]), (GATEWAYS, 0));
    world.set_fault(0, Fault::None);
    world.run(secs(10));
    assert_eq!(world.resets.len(), GATEWAYS);
    assert_even(&world);
}

#[test]
fn when_all_are_slow_nobody_moves() {
    let (world, _) = suffer(2, &[0, 1], slow_link(10, 1_000_000_000));
    assert_eq!(world.resets.len(), 0);
    let (world, _) = suffer(2, &[0, 1], Fault::Stutters);
    assert_eq!(world.resets.len(), 0);
}

#[test]
fn when_both_links_are_full_neither_is_left_for_being_a_little_fuller() {
    let mut world = World::new(2, PROVERS.into());
    world.run(secs(2));
    (world.may_shed, world.rate) = (true, 1450);
    world.run(secs(2));
    world.set_fault(0, slow_link(100, 4_500_000));
    world.set_fault(1, slow_link(100, 5_000_000));
    world.run(secs(20));
    assert_eq!(world.resets.len(), 0);
    let proved = world.waits.iter().filter(|it| it.1.is_some()).count();
    assert!(proved > world.waits.len() * 2 / 3, "{proved}");
}

#[test]
fn of_two_slow_links_the_one_with_room_gets_more_of_the_jobs() {
    let mut world = World::new(2, PROVERS.into());
    world.run(secs(2));
    (world.may_shed, world.rate) = (true, 1200);
    world.run(secs(2));
    world.set_fault(0, slow_link(100, 4_000_000));
    world.set_fault(1, slow_link(100, 7_000_000));
    world.run(secs(20));
    world.rate = 0;
    world.run(secs(3));
    assert_eq!(world.resets.len(), 0);
    assert!(p99(&world, 4..24) < secs(2), "{:?}", p99(&world, 4..24));
}

#[test]
fn a_frozen_dispatcher_is_left_though_the_other_is_slow() {
    let mut world = World::new(2, PROVERS.into());
    world.run(secs(2));
    world.rate = PROVERS * 5;
    world.set_fault(1, slow_link(40, 1_000_000_000));
    world.set_fault(0, slow_link(40, 1_000_000_000));
    world.run(secs(3));
    world.set_fault(0, Fault::Frozen);
    world.run(secs(8));
    assert!(p99(&world, 4..10) < secs(2), "{:?}", p99(&world, 4..10));
}

#[test]
fn provers_follow_the_jobs_when_only_some_gateways_reach_a_dispatcher() {
    let (world, slots) = suffer(2, &[0], Fault::CutFromTwoGateways);
    assert_calm(&world, FAULT.start + 3..50);
    assert!(
        slots[0].abs_diff(4 * PROVERS / 6) < PROVERS / 10,
        "{slots:?}"
    );
    assert_even(&world);
}

#[test]
fn no_job_queues_beside_an_idle_slot_however_few_provers_there_are() {
    for provers in [1, 2, 3, 5] {
        let mut world = World::new(2, provers);
        world.run(secs(2));
        // Bursts that just fill the pool, whichever dispatchers their accounts belong to.
        for _ in 0..50 {
            world.rate = 4000 * provers as u32;
            world.run(Duration::from_millis(1));
            world.rate = 0;
            world.run(PROOF * 2);
        }
        assert!(p99(&world, 0..60) < PROOF.mul_f64(1.1), "{provers} provers");
    }
}

#[test]
fn twice_what_the_dispatchers_take_in_is_shed_and_the_rest_is_proved_promptly() {
    for dispatchers in [1, 2, 3] {
        let mut world = World::new(dispatchers, 2000);
        world.run(secs(5));
        assert!(world.slots().iter().all(|it| *it > 7000 / dispatchers));
        // About 8,000 jobs a second.
        let bytes_per_second = 10_000_000;
        (0..dispatchers as usize)
            .for_each(|it| world.set_fault(it, Fault::SlowIntake { bytes_per_second }));
        (world.may_shed, world.rate) = (true, 16_000 * dispatchers);
        world.run(secs(12));
        world.rate = 0;
        world.run(secs(3));
        let waits = Vec::from_iter(world.waits.iter().filter_map(|it| it.1));
        let (share, longest) = (
            waits.len() as f64 / world.waits.len() as f64,
            waits.iter().max(),
        );
        println!(
            "{dispatchers}: {share:.3} proved, in {longest:?} at most, {} resets",
            world.resets.len()
        );
        assert!(share > 0.45 && longest < Some(&secs(2)));
    }
}
