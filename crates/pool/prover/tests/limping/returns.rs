//! Every prover is paused, and then all return to a backlog.

use std::time::Duration;

use tally_timing::PROOF;

use crate::world::{Fault, GATEWAYS, World};
use crate::{PROVERS, assert_calm, secs, slow_link};

const PAUSE_AT: u64 = 4;
/// Proofs a second.
const POOL: u32 = PROVERS * 20;

fn calm(payments: u32) -> World {
    let mut world = World::in_zones(3, 3, PROVERS.into());
    world.run(secs(2));
    world.rate = payments;
    world
}

/// Runs until all is proved. Returns the longest that a payment waited while there were provers.
fn pause(world: &mut World, seconds: u64, then: u64) -> Duration {
    world.run(secs(PAUSE_AT) - world.now);
    world.pause_provers(secs(seconds));
    world.run(secs(seconds + then));
    world.rate = 0;
    world.run(secs(2));
    let back = secs(PAUSE_AT + seconds);
    let since_back = |&(sent, wait): &(Duration, Option<Duration>)| {
        (sent + wait.expect("it was proved")).saturating_sub(back.max(sent))
    };
    let longest = world.waits.iter().map(since_back).max().unwrap();
    let (resets, moves, checks) = (world.resets.len(), world.moves, world.checks);
    println!("{longest:?} at most, {resets} resets, {moves} moves, {checks} checks");
    longest
}

/// The longest wait after a pause of 10 s, with links of these rates.
fn wait_behind(links: [u32; 3]) -> Duration {
    let (payments, claims) = (POOL * 3 / 20, POOL / 8);
    let mut world = calm(payments);
    for (at, bytes_per_second) in links.into_iter().enumerate() {
        world.set_fault(at, slow_link(1, bytes_per_second));
    }
    world.claim(claims * 26, secs(26), 3);
    let longest = pause(&mut world, 10, 25);
    assert_eq!(world.resets.len(), 0);
    assert!(world.moves < payments * 10 / 4, "{}", world.moves);
    assert_eq!(world.claims_proved.len() as u32, claims * 26);
    longest
}

#[test]
fn machines_that_carry_twice_the_load_spend_their_time_on_the_backlogs_proofs() {
    let longest = wait_behind([5_500_000, 6_250_000, 7_000_000]);
    assert!(longest < secs(4), "{longest:?}");
}

#[test]
fn one_machine_that_carries_under_half_as_much_again_holds_no_payment_for_5_s() {
    let longest = wait_behind([4_550_000, 6_250_000, 7_000_000]);
    assert!(longest < secs(5), "{longest:?}");
}

/// No order of the queue can do better than the backlog over the pool's rate.
#[test]
fn in_a_pool_with_little_to_spare_nobody_waits_longer_than_the_backlog_takes() {
    for busy_percent in [70, 85] {
        let mut world = calm(POOL * busy_percent / 100);
        let longest = pause(&mut world, 5, 36);
        let floor = secs(5) * busy_percent / 100 + PROOF;
        assert!(longest < floor + 3 * PROOF, "{longest:?} against {floor:?}");
        assert_eq!(world.resets.len(), 0);
        assert_calm(&world, 43..45);
    }
}

#[test]
fn a_dispatcher_that_freezes_under_the_backlog_is_still_left() {
    let mut world = calm(POOL / 4);
    world.run(secs(2));
    world.pause_provers(secs(10));
    world.run(secs(10) + PROOF);
    world.set_fault(0, Fault::Frozen);
    world.run(secs(5));
    let mut backlog = world.waits.iter().filter(|(sent, _)| *sent < secs(14));
    assert!(backlog.all(|(_, wait)| wait.is_some()));
}

#[test]
fn dispatchers_that_are_all_short_of_cores_and_late_by_turns_are_all_kept() {
    for rounds_ms in [
        [170, 230, 290],
        [170, 290, 410],
        [200, 300, 400],
        [300, 400, 500],
        [400, 600, 800],
    ] {
        let mut world = calm(POOL / 4);
        world.run(secs(2));
        for (at, ms) in rounds_ms.into_iter().enumerate() {
            world.set_fault(at, Fault::LongRounds(Duration::from_millis(ms)));
        }
        world.run(secs(20));
        assert_eq!(world.resets.len(), 0, "{rounds_ms:?}");
        let proved = world.waits.iter().filter(|it| it.1.is_some()).count() as u64;
        assert!(world.proofs < proved * 11 / 10, "{}", world.proofs);
    }
}

#[test]
fn few_jobs_are_proved_twice_in_a_full_pool_of_which_half_is_slow() {
    let mut world = calm(POOL * 3 / 4);
    world.slow_provers = u64::from(PROVERS / 2);
    let mut after = |seconds| {
        world.run(secs(seconds));
        let proved = world.waits.iter().filter(|it| it.1.is_some()).count() as u64;
        (world.proofs, proved)
    };
    let (first, last) = (after(5), after(15));
    let (proofs, proved) = (last.0 - first.0, last.1 - first.1);
    println!("{proofs} proofs for {proved} jobs");
    assert!(proofs < proved + proved / 25);
}

/// Gateways shed by this delay.
#[test]
fn one_machine_of_distant_provers_does_not_make_the_pool_look_slow() {
    let mut world = calm(POOL * 3 / 4);
    world.distant_provers = u64::from(PROVERS / 3);
    for _ in 0..100 {
        world.run(PROOF);
        assert!(world.delay() < PROOF / 2, "{:?}", world.delay());
    }
    assert_eq!(world.resets.len(), 0);
}

/// Its jobs were quoted on the whole pool, and their phones may have left.
#[test]
fn a_backlog_keeps_the_whole_pool_when_a_dispatcher_returns_in_an_overload() {
    for (dispatchers, provers) in [(2, 6), (3, 6), (2, 60)] {
        let (mut world, pool) = (World::new(dispatchers, provers.into()), provers * 20);
        world.run(secs(2));
        world.set_fault(0, Fault::Frozen);
        world.rate = 3 * pool;
        world.run(secs(8));
        let backlog = world.waits.len();
        world.set_fault(0, Fault::None);
        world.rate = 2 * pool;
        world.run(secs(18));
        let waiting = world.waits[..backlog].iter().filter(|it| it.1.is_none());
        assert_eq!(waiting.count(), 0, "{dispatchers} and {provers}");
        world.rate = pool / 2;
        let waiting = |world: &World| world.waits.iter().filter(|it| it.1.is_none()).count();
        // The 34 s of work that are left fall to 2 s in 64 s, if no slot idles.
        world.run(secs(65));
        assert!(waiting(&world) <= 2 * pool as usize, "{}", waiting(&world));
        world.run(secs(2));
        let (slots, share) = (world.slots(), provers * 4 / dispatchers);
        assert!(slots[0] >= share * 9 / 10, "{slots:?}");
    }
}

/// The backlog is of 75 s. A burst with 30 s to live comes at each moment of the dispatcher's return.
fn burst_at_a_return(gateways_with_a_backlog: usize, they_call_late: bool) {
    for after in (0..20).map(|it| 3 * PROOF * it) {
        burst_after(Some(after), gateways_with_a_backlog, they_call_late);
    }
    burst_after(None, gateways_with_a_backlog, they_call_late);
}

/// With no time given, the burst comes as soon as the dispatcher has slots.
fn burst_after(after: Option<Duration>, gateways_with_a_backlog: usize, they_call_late: bool) {
    let mut world = World::new(2, 10);
    world.run(secs(2));
    world.set_fault(0, Fault::Frozen);
    (world.rate, world.live_gateways) = (3000, gateways_with_a_backlog);
    world.run(secs(5));
    (world.rate, world.live_gateways) = (0, GATEWAYS);
    world.set_fault(
        0,
        if they_call_late {
            Fault::CutFromTwoGateways
        } else {
            Fault::None
        },
    );
    world.run(after.unwrap_or(PROOF / 20));
    while after.is_none() && world.slots()[0] == 0 {
        assert!(world.now < secs(77), "the backlog is over, and it idles");
        world.run(PROOF / 20);
    }
    (world.rate, world.patience) = (10_000, Some(secs(30)));
    world.run(secs(1) / 2);
    world.rate = 0;
    world.set_fault(0, Fault::None);
    world.run(secs(31));
    let (promised, expired) = (world.promised.len(), world.expired);
    assert_eq!(expired, 0, "promised payments expired, of {promised}");
    let has_a_backlog = after.is_some();
    assert!(
        promised == 0 || !(they_call_late && has_a_backlog),
        "{promised} were promised"
    );
    let is_proved = |job: &u64| world.waits[*job as usize].1.is_some();
    assert!(world.promised.keys().all(is_proved));
    // Only a job that queues for a while is checked, and so promised.
    if !has_a_backlog {
        (world.rate, world.patience) = (3000, None);
        world.run(PROOF);
    }
    (world.rate, world.patience) = (100, Some(secs(600)));
    world.run(secs(1));
    assert!(
        world.promised.len() > promised + 90,
        "promises never resume"
    );
    world.run(secs(100));
    assert!(world.slots()[0] > 0, "it never serves");
}

#[test]
fn a_returning_dispatcher_promises_no_slot_that_its_backlog_will_need() {
    burst_at_a_return(GATEWAYS, false);
}

#[test]
fn a_gateway_with_no_backlog_promises_no_slot_that_anothers_will_need() {
    burst_at_a_return(1, false);
}

#[test]
fn a_returning_dispatcher_waits_for_a_gateway_that_has_not_reached_it_yet() {
    burst_at_a_return(1, true);
}

#[test]
fn promises_outlast_the_loss_of_a_third_of_the_provers_however_it_falls_on_the_dispatchers() {
    let expired = [[5, 5], [7, 3], [8, 2], [10, 0]].map(|lost| {
        let mut world = World::new(2, 30);
        world.run(secs(2));
        (world.rate, world.patience) = (3 * 600, Some(secs(30)));
        world.run(secs(12));
        (0..2).for_each(|at| world.kill_provers(at, lost[at]));
        world.run(secs(31));
        assert!(world.promised.len() > 15_000, "{}", world.promised.len());
        world.expired
    });
    assert_eq!(expired, [0; 4]);
}
