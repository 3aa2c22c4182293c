//! A payroll's recipients all claim at once, in a pool that has room for the payments.

use tally_timing::PROOF;

use crate::world::{Fault, World};
use crate::{p99, secs};

/// Proofs a second.
const POOL: u32 = 20_000;
const PAYMENTS: u32 = 6000;
const CLAIMS: u32 = 80_000;
const RUSH: u64 = 4;

/// Up to the second of the rush. Each dispatcher reads about 40,000 jobs a second.
fn calm() -> World {
    let mut world = World::new(2, 1000);
    world.run(secs(2));
    let bytes_per_second = 50_000_000;
    (0..2).for_each(|it| world.set_fault(it, Fault::SlowIntake { bytes_per_second }));
    world.rate = PAYMENTS;
    world.run(secs(RUSH - 2));
    world
}

/// How long the claims took, over the least that the pool needs for them.
fn stretch(world: &World, claims: u32) -> f64 {
    assert_eq!(world.claims_proved.len(), claims as usize);
    let took = world.claims_proved[claims as usize - 1] - secs(RUSH);
    took.div_duration_f64(secs(1) * claims / (POOL - PAYMENTS) + PROOF)
}

#[test]
fn a_rush_of_claims_joins_the_queue_as_fast_as_the_pool_proves_and_leaves_no_slot_idle() {
    let mut world = calm();
    world.claim(CLAIMS, secs(1), 3);
    world.run(secs(1));
    let queued = world.queued_claims();
    assert!(queued < POOL.into(), "{queued}");
    world.run(secs(7));
    assert!(stretch(&world, CLAIMS) < 1.1, "{}", stretch(&world, CLAIMS));
    assert!(world.claims_refused < CLAIMS as usize, "none returns twice");
}

#[test]
fn payments_hardly_notice_a_rush_of_claims_even_if_a_tenth_of_the_claimants_pay_on() {
    let mut world = calm();
    world.claim(CLAIMS, secs(1), 3);
    world.rate += CLAIMS / 10;
    world.run(secs(1));
    world.rate = PAYMENTS;
    world.run(secs(8));
    assert_eq!(world.resets.len(), 0);
    for second in RUSH..RUSH + 8 {
        let p99 = p99(&world, second..second + 1);
        // The first claims take all free slots at once, and none of those comes free for a proof's time.
        let most = if second == RUSH { 1.6 } else { 1.15 };
        assert!(p99 < PROOF.mul_f64(most), "{p99:?} in second {second}");
    }
}

#[test]
fn a_rush_at_one_gateway_is_not_held_to_that_gateways_share_of_the_pool() {
    let mut world = calm();
    world.claim(CLAIMS / 2, secs(1), 1);
    world.run(secs(6));
    let stretch = stretch(&world, CLAIMS / 2);
    assert!(stretch < 1.3, "{stretch}");
}

#[test]
fn steady_claims_all_join_the_queue_of_a_pool_that_is_far_too_small() {
    let (mut world, time) = (World::new(2, 200), secs(5));
    world.run(secs(2));
    // It proves 4,000 a second, and each payment that commits brings a claim.
    world.rate = 8000;
    world.claim(4000 * 5 * 9 / 10, time, 3);
    world.run(time);
    assert!(world.queued_claims() > 17_000);
    assert_eq!(world.claims_refused, 0);
}

#[test]
fn no_claim_is_sent_away_twice_or_for_long_however_many_come() {
    let mut world = World::new(2, 100);
    world.run(secs(2));
    world.claim(100_000, secs(1), 1);
    world.run(secs(26));
    let let_in = world.claims_proved.len() + world.queued_claims() as usize;
    assert!(let_in > 99_000, "{let_in}");
    assert!(world.claims_refused < 100_000, "{}", world.claims_refused);
}
