//! A country's fleet: 54 gateways and 21 dispatchers, in three regions that are 50 ms apart.
//!
//! The bounds on waits are those of gateways that ping every dispatcher all the time, with a tenth to
//! spare. `journal/quiet-fleet.md` has the figures of both.

use std::time::Duration;

use tally_timing::PROOF;

use crate::world::{Fault, World};
use crate::{p99, secs};

const GATEWAYS: usize = 54;
const DISPATCHERS: usize = 21;
const PROVERS: u32 = 630;
/// Proofs a second.
const POOL: u32 = PROVERS * 20;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// At the start of its seventh second, of which two were this many percent busy.
fn busy(percent: u32) -> World {
    let mut world = World::fleet(3, GATEWAYS, DISPATCHERS as u32, PROVERS.into());
    world.between_zones = millis(25);
    world.run(secs(4));
    world.rate = POOL * percent / 100;
    world.run(secs(2));
    (world.writes, world.proofs, world.crossings) = (0, 0, [0; 2]);
    world
}

/// Goes on for so many seconds. Returns the p99 and the longest wait of their jobs and of the second's before.
fn finish(what: &str, world: &mut World, seconds: u64) -> (Duration, Duration) {
    let first = world.now.as_secs() - 1;
    world.run(secs(seconds));
    let (writes, proofs, crossings) = (world.writes, world.proofs, world.crossings);
    world.rate = 0;
    world.run(secs(3));
    let waits = world.waits.iter().filter(|it| it.0 >= secs(first));
    let longest = waits.map(|it| it.1.expect("it was proved")).max().unwrap();
    let p99 = p99(world, first..first + 1 + seconds);
    let [writes, proofs] = [writes, proofs].map(|it| it / seconds);
    println!(
        "{what}: p99 {p99:?}, longest {longest:?}, {writes} writes and {proofs} proofs a second, {crossings:?} crossings, {} resets",
        world.resets.len()
    );
    (p99, longest)
}

#[test]
fn an_idle_fleet_is_quiet_and_its_provers_stay_where_they_are() {
    let mut world = busy(0);
    let slots = world.slots();
    world.run(secs(6));
    println!("idle: {} writes a second, {slots:?}", world.writes / 6);
    assert_eq!(world.slots(), slots);
    assert!(slots.iter().all(|it| (80..=160).contains(it)), "{slots:?}");
    assert!(world.writes / 6 < 1100, "{}", world.writes / 6);
}

#[test]
fn a_busy_fleet_says_little_beside_its_work() {
    for percent in [5, 40, 85] {
        let mut world = busy(percent);
        world.run(secs(2));
        let (writes, jobs) = (world.writes / 2, u64::from(world.rate));
        (world.writes, world.proofs) = (0, 0);
        let (p99, _) = finish(&format!("{percent}% busy"), &mut world, 2);
        assert!(p99 < PROOF + millis(5) && world.crossings[0] == 0);
        // A job and its proof, and 16 pings and their answers for each pair in a zone.
        let pings = 2 * 16 * (GATEWAYS * DISPATCHERS / 3) as u64;
        assert!(writes < (2 * jobs + pings) * 3 / 2, "{writes}");
    }
}

#[test]
fn a_lone_job_leaves_a_dispatcher_or_a_zone_that_froze_while_all_was_idle() {
    for frozen in [1, DISPATCHERS / 3] {
        let mut world = busy(0);
        (0..frozen).for_each(|it| world.set_fault(3 * it, Fault::Frozen));
        world.rate = 50;
        let (_, longest) = finish(&format!("{frozen} frozen when idle"), &mut world, 3);
        // Each gateway finds out for itself, as soon as it would with work out.
        assert!(longest < PROOF + millis(330), "{longest:?}");
    }
}

#[test]
fn a_sick_dispatcher_is_left_and_its_provers_go_on() {
    let far = Fault::SlowLink {
        delay: millis(100),
        bytes_per_second: 1_000_000,
    };
    for (fault, most) in [(Fault::Frozen, 750), (Fault::Stutters, 525), (far, 690)] {
        let mut world = busy(80);
        world.set_fault(0, fault);
        let (_, longest) = finish(&format!("{fault:?}"), &mut world, 4);
        assert!(longest < millis(most), "{longest:?}");
        assert!(p99(&world, 9..10) < PROOF + millis(5));
        assert_eq!(world.slots()[1..].iter().sum::<u32>(), 4 * PROVERS);
    }
}

#[test]
fn the_jobs_of_a_lost_or_slow_zone_go_to_the_others() {
    let far = Fault::SlowLink {
        delay: millis(150),
        bytes_per_second: 1_000_000,
    };
    for (fault, most) in [(Fault::ZoneVanishes, 750), (far, 830)] {
        let mut world = busy(55);
        (0..DISPATCHERS / 3).for_each(|it| world.set_fault(3 * it, fault));
        let (_, longest) = finish(&format!("a zone: {fault:?}"), &mut world, 4);
        assert!(longest < millis(most), "{longest:?}");
        assert!(p99(&world, 9..10) < 2 * PROOF);
    }
}

#[test]
fn one_zones_gateways_or_one_gateway_can_use_the_whole_pool() {
    for stride in [3, GATEWAYS] {
        let mut world = busy(30);
        (world.gateway_stride, world.rate) = (stride, POOL * 85 / 100);
        let (p99, _) = finish(&format!("one gateway in {stride}"), &mut world, 4);
        assert!(p99 < millis(675), "{p99:?}");
    }
}

#[test]
fn a_full_pool_leaves_no_slot_idle_and_no_queue_much_the_longest() {
    for (percent, most) in [(97, 350), (130, 2070)] {
        let mut world = busy(60);
        world.rate = POOL * percent / 100;
        let (_, longest) = finish(&format!("{percent}% busy"), &mut world, 5);
        assert!(longest < millis(most), "{longest:?}");
    }
}
