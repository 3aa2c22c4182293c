//! Three zones 10 ms apart, and machines that vanish or pause without a word.

use std::time::Duration;

use tally_timing::PROOF;

use crate::world::{Fault, GATEWAYS, World};
use crate::{PROVERS, assert_calm, assert_even, p99, secs};

/// In its fifth second of being this many percent busy.
fn busy(dispatchers: u32, percent: u32) -> World {
    let mut world = World::in_zones(3, dispatchers, PROVERS.into());
    world.run(secs(2));
    world.rate = PROVERS * percent / 5;
    world.run(secs(3));
    (world.proofs, world.crossings) = (0, [0; 2]);
    world
}

/// The longest time in the pool of any job.
fn finish(world: &mut World) -> Duration {
    world.run(secs(5));
    world.rate = 0;
    world.run(secs(2));
    let waits = world.waits.iter().map(|it| it.1.expect("it was proved"));
    waits.max().unwrap()
}

#[test]
fn work_stays_in_its_zone_though_all_provers_began_in_one() {
    let mut world = busy(3, 85);
    finish(&mut world);
    assert_eq!(world.crossings[0], 0);
    assert!(
        world.crossings[1] <= world.proofs / 100,
        "{:?}",
        world.crossings
    );
    assert!(p99(&world, 5..10) < PROOF + Duration::from_millis(5));
    assert_even(&world);
}

#[test]
fn a_zone_without_a_dispatcher_lends_its_provers_and_sends_its_jobs() {
    let mut world = busy(2, 85);
    finish(&mut world);
    for crossings in world.crossings {
        assert!(crossings.abs_diff(world.proofs / 3) < world.proofs / 50);
    }
    assert_calm(&world, 5..10);
    assert_even(&world);
}

#[test]
fn when_a_gateway_is_gone_the_others_use_its_zone_as_far_as_they_need_it() {
    for percent in [58, 66, 85] {
        let mut world = busy(3, percent);
        world.live_gateways = 2;
        finish(&mut world);
        let waits = p99(&world, 5..10);
        println!(
            "{percent}%: {waits:?}, {:?} of {}",
            world.crossings, world.proofs
        );
        assert!(waits < PROOF + Duration::from_millis(15));
        assert_eq!(world.resets.len(), 0);
    }
}

#[test]
fn provers_go_home_when_their_dispatcher_is_back() {
    let mut world = busy(3, 60);
    world.set_fault(1, Fault::Frozen);
    world.run(secs(5));
    world.set_fault(1, Fault::None);
    world.run(secs(8));
    (world.proofs, world.crossings) = (0, [0; 2]);
    finish(&mut world);
    assert!(
        world.crossings.iter().all(|it| *it <= world.proofs / 100),
        "{:?}",
        world.crossings
    );
}

#[test]
fn the_jobs_of_a_vanished_dispatcher_or_zone_start_again_within_300_ms() {
    for (fault, phase_ms) in [Fault::Frozen, Fault::ZoneVanishes]
        .into_iter()
        .flat_map(|it| [0, 20, 40].map(|ms| (it, ms)))
    {
        let mut world = busy(3, 40);
        world.run(Duration::from_millis(phase_ms));
        world.set_fault(0, fault);
        let longest = finish(&mut world);
        println!("{fault:?}: {longest:?}");
        // The unluckiest job was about to be proved.
        assert!(
            longest < PROOF + Duration::from_millis(300) + PROOF,
            "{fault:?}: {longest:?}"
        );
        assert_calm(&world, 6..10);
        assert_eq!(world.resets.len(), GATEWAYS);
    }
}

#[test]
fn a_pause_costs_no_proof_if_it_is_short_and_no_rest_if_it_is_longer() {
    for (pause_ms, most_repeated) in [(120, 0), (300, 4 * u64::from(PROVERS) / 3)] {
        let mut world = busy(3, 85);
        world.rate = 0;
        world.run(secs(1));
        let earlier = world.waits.len() as u64;
        (world.proofs, world.rate) = (0, PROVERS * 17);
        for sick in (0..3).cycle().take(9) {
            world.run(Duration::from_millis(4017));
            world.set_fault(sick, Fault::Frozen);
            world.run(Duration::from_millis(pause_ms));
            world.set_fault(sick, Fault::None);
        }
        let longest = finish(&mut world);
        let repeated = world.proofs - (world.waits.len() as u64 - earlier);
        println!(
            "{pause_ms} ms: {longest:?}, {} proofs repeated in each",
            repeated / 9
        );
        assert!(repeated <= 9 * most_repeated, "{repeated}");
        assert_eq!(world.resets.len(), 0);
    }
}
