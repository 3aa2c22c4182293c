//! The pacer on one link with a buffer of any depth, which probes and the log share with all else.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_replica::rules::{LONGEST_READ_WAIT, LOOK_EVERY, Pacer, Purpose};

use crate::ms;

const RUN_MS: u64 = 60_000;
/// The demand begins then.
const ONSET_MS: u64 = 5000;

struct Outcome {
    /// The queue in each millisecond since the onset, shortest first.
    queues_ms: Vec<f64>,
    /// Bytes a second since the onset, for each demand.
    sent: Vec<f64>,
    /// Of the first demand, once the rate has had ten seconds to find its level.
    longest_wait: Duration,
}

impl Outcome {
    fn queue_ms(&self, share: f64) -> f64 {
        self.queues_ms[((self.queues_ms.len() - 1) as f64 * share) as usize]
    }
}

/// Rates are in bytes a second. A tenth of the link is the log's. `noise` delays a probe further.
fn run(
    capacity: impl Fn(u64) -> f64,
    demands: &[(Purpose, f64)],
    noise_ms: impl FnMut(u64) -> u64,
) -> Outcome {
    run_with_jumps(capacity, demands, |_| 1.0, noise_ms)
}

/// Each demand is multiplied by the `load` of the moment.
fn run_with_jumps(
    capacity: impl Fn(u64) -> f64,
    demands: &[(Purpose, f64)],
    load: impl Fn(u64) -> f64,
    mut noise_ms: impl FnMut(u64) -> u64,
) -> Outcome {
    const ROUND_TRIP_MS: u64 = 30;
    let (mut pacer, mut queued) = (Pacer::new(ms(0)), 0.0);
    let (mut waiting, mut sent) = (vec![0.0; demands.len()], vec![0.0; demands.len()]);
    // When the probe left and when it is answered, and the round trip of the one before.
    let (mut probe, mut round_trip) = ((0, 0), ROUND_TRIP_MS);
    let (mut queues_ms, mut longest_wait) = (Vec::new(), ms(0));
    // All that the first demand had asked for by each millisecond.
    let mut asked = Vec::new();
    for now in 0..RUN_MS {
        let per_ms = capacity(now) / 1000.0;
        queued = f64::max(queued - 0.9 * per_ms, 0.0);
        for (at, (purpose, rate)) in demands.iter().enumerate().filter(|_| now >= ONSET_MS) {
            waiting[at] += rate * load(now) / 1000.0;
            while waiting[at] >= 16e3 && pacer.wait(ms(now), *purpose) == Duration::ZERO {
                pacer.spend(ms(now), *purpose, 16_000);
                (waiting[at], sent[at], queued) =
                    (waiting[at] - 16e3, sent[at] + 16e3, queued + 16e3);
            }
        }
        asked.push(sent[0] + waiting[0]);
        if now >= ONSET_MS + 10_000 {
            let oldest = asked.partition_point(|it| *it < sent[0] + 16e3) as u64;
            longest_wait = longest_wait.max(ms(now.saturating_sub(oldest)));
        }
        let queue_ms = queued / per_ms;
        queues_ms.extend((now >= ONSET_MS).then_some(queue_ms));
        if now == probe.1 {
            round_trip = probe.1 - probe.0;
        }
        if now >= probe.1.max(probe.0 + 100) {
            probe = (now, now + ROUND_TRIP_MS + queue_ms as u64 + noise_ms(now));
        }
        if now.is_multiple_of(LOOK_EVERY.as_millis() as u64) {
            let known = round_trip.max(if now < probe.1 { now - probe.0 } else { 0 });
            pacer.handle_lateness(ms(now), ms(known.saturating_sub(ROUND_TRIP_MS)));
        }
    }
    queues_ms.sort_by(f64::total_cmp);
    let seconds = (RUN_MS - ONSET_MS) as f64 / 1000.0;
    let sent = sent.iter().map(|it| it / seconds).collect();
    Outcome {
        queues_ms,
        sent,
        longest_wait,
    }
}

#[test]
fn a_checkpoint_takes_most_of_any_link_and_leaves_no_standing_queue() {
    for capacity in [2e6, 5e6, 12e6, 50e6, 125e6, 500e6, 1250e6] {
        let outcome = run(|_| capacity, &[(Purpose::Checkpoints, 1e10)], |_| 0);
        let used = outcome.sent[0] / (0.9 * capacity);
        let [median, longest] = [0.5, 1.0].map(|it| outcome.queue_ms(it));
        println!("{capacity:e}: used {used:.2}, queue {median:.0} ms, longest {longest:.0}");
        assert!(used > 0.75 && median < 25.0 && longest < 500.0);
    }
}

#[test]
fn a_flood_of_reads_leaves_mirrors_their_blocks_and_a_rebuild_its_share() {
    let demands = [
        (Purpose::Mirrors, 150e6),
        (Purpose::Reads, 1e9),
        (Purpose::Checkpoints, 1e9),
    ];
    let outcome = run(|_| 500e6, &demands, |_| 0);
    println!("{:?}", outcome.sent);
    assert!(outcome.sent[0] > 149e6);
    assert!((outcome.sent[1] / outcome.sent[2] - 1.0).abs() < 0.01 && outcome.sent[1] > 100e6);
    assert!(outcome.queue_ms(0.99) < 150.0);
}

/// Delays of probes that no queue causes, as on shared machines.
fn noise(kind: &str, seed: u64) -> impl FnMut(u64) -> u64 {
    let (mut rng, mut spell) = (ChaCha8Rng::seed_from_u64(seed), (0, 0));
    move |now| match kind {
        "jitter" => rng.random_range(10..50),
        "spikes" if rng.random_bool(0.05) => rng.random_range(50..400),
        "spells" => {
            if now >= spell.0 {
                spell = (now + rng.random_range(100..1000), rng.random_range(0..60));
            }
            spell.1
        }
        "a longer route" if now > 20_000 => 40,
        _ => rng.random_range(0..5),
    }
}

const NOISES: [&str; 5] = ["none", "jitter", "spikes", "spells", "a longer route"];

#[test]
fn late_probes_cost_no_read_that_the_link_can_carry_even_when_reads_jump_fivefold() {
    for kind in NOISES {
        let load = |now| if now < 40_000 { 1.0 } else { 5.0 };
        let reads = [(Purpose::Reads, 15e6)];
        let waits = (0..30).map(|seed| run_with_jumps(|_| 500e6, &reads, load, noise(kind, seed)));
        let waits = Vec::from_iter(waits.map(|it| it.longest_wait));
        println!("{kind}: {waits:?}");
        // Noise that begins together with the load, or with its jump, may be taken for a queue at first.
        assert!(waits.iter().filter(|it| **it >= LONGEST_READ_WAIT).count() <= 2);
    }
}

#[test]
fn late_probes_hide_no_queue() {
    for kind in NOISES {
        let outcome = run(|_| 125e6, &[(Purpose::Checkpoints, 1e10)], noise(kind, 0));
        let [median, high, longest] = [0.5, 0.9, 1.0].map(|it| outcome.queue_ms(it));
        let used = outcome.sent[0] / (0.9 * 125e6);
        println!("{kind}: used {used:.2}, queue {median:.0} ms, {high:.0}, {longest:.0}");
        assert!(used > 0.4 && high < 250.0 && longest < 700.0);
    }
}

#[test]
fn the_rate_follows_a_link_that_narrows_and_widens_again() {
    let capacity = |now| match now {
        20_000..30_000 => 50e6,
        _ => 100e6,
    };
    let outcome = run(capacity, &[(Purpose::Blocks, 1e10)], |_| 0);
    println!("{:?} {}", outcome.sent, outcome.queue_ms(1.0));
    assert!(outcome.sent[0] > 55e6 && outcome.queue_ms(1.0) < 500.0);
}

#[test]
fn a_delay_of_another_cause_soon_leaves_nothing_to_shed_and_stops_no_outcome() {
    let (mut pacer, mut now) = (Pacer::new(ms(0)), ms(0));
    let mut pass = |pacer: &mut Pacer, late| {
        now += LOOK_EVERY;
        for _ in 0..50 {
            if pacer.wait(now, Purpose::Reads).is_zero() {
                pacer.spend(now, Purpose::Reads, 50_000);
            }
        }
        pacer.spend(now, Purpose::Outcomes, 1 << 30);
        assert!(pacer.wait(now, Purpose::Outcomes).is_zero());
        pacer.handle_lateness(now, late);
        now
    };
    (0..200).for_each(|_| _ = pass(&mut pacer, ms(0)));
    assert!(pacer.rate() >= 100_000_000);
    let onset = pass(&mut pacer, ms(0));
    while pacer.can_shed() {
        assert!(pass(&mut pacer, ms(200)) < onset + ms(2000));
    }
}
