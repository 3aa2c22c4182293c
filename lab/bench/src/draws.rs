//! Every random choice of a run comes from here. Each stream is named by its purpose and its
//! subject, so that taps, phones and faults depend neither on timing nor on the number of shards.

use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::Exp1;

use crate::workload::{Curve, FIRST_PHONE, Ms, WalletId, Workload};

pub type Stream = Xoshiro256PlusPlus;

const SERVER_RTT_MS: Ms = 2;
const MAX_DRIFT_MS: i16 = 2000;
/// Keeps the far tail of a distribution within what the clock can add.
const LONGEST_MS: f64 = 1e8;

#[derive(Debug, Clone, Copy)]
pub enum Purpose {
    TapTimes,
    Taps,
    Burst,
    Phone,
    Shard,
    Fault,
    Submission,
}

pub fn stream(seed: i64, purpose: Purpose, subject: u64) -> Stream {
    let mix = |value| Stream::seed_from_u64(value).next_u64();
    Stream::seed_from_u64(mix(mix(seed as u64) ^ purpose as u64) ^ subject)
}

/// How a wallet reaches the gateways.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    /// Over connections that are open already, and that it shares with others.
    Shared,
    Cold,
    Listening,
}

/// What is drawn once for a wallet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Traits {
    pub rtt_ms: Ms,
    /// The time of a proof on the device, if it can make one.
    pub proof_ms: Option<Ms>,
    pub impatient: bool,
    pub presence: Presence,
    pub expects_money: bool,
    /// How far its clock has run ahead since it last saw a header.
    pub drift_ms: i16,
}

impl Traits {
    pub fn of(workload: &Workload, wallet: WalletId) -> Self {
        let rng = &mut stream(workload.seed, Purpose::Phone, wallet.into());
        if wallet < FIRST_PHONE {
            return Self {
                rtt_ms: SERVER_RTT_MS,
                proof_ms: None,
                impatient: false,
                presence: Presence::Shared,
                expects_money: false,
                drift_ms: 0,
            };
        }
        let whole = |ms: f64| ms.min(LONGEST_MS).round() as Ms;
        Self {
            rtt_ms: whole(workload.rtt_ms.draw(rng)),
            impatient: rng.random_bool(workload.impatient.share),
            proof_ms: rng
                .random_bool(workload.self_prove.share)
                .then(|| whole(workload.self_prove.proof_ms.draw(rng))),
            drift_ms: rng.random_range(-MAX_DRIFT_MS..=MAX_DRIFT_MS),
            presence: match rng.random_bool(workload.cold_share.0) {
                _ if workload.listeners().contains(&wallet) => Presence::Listening,
                true => Presence::Cold,
                false => Presence::Shared,
            },
            expects_money: workload.expects_money(wallet),
        }
    }

    pub fn uplink_ms(&self) -> Ms {
        self.rtt_ms / 2
    }

    pub fn downlink_ms(&self) -> Ms {
        self.rtt_ms - self.uplink_ms()
    }
}

/// The times of a Poisson process whose rate is `factor` times a curve.
pub struct Arrivals {
    curve: Curve,
    factor: f64,
    rng: Stream,
    segment: usize,
    now_s: f64,
}

impl Arrivals {
    pub fn new(curve: &Curve, factor: f64, rng: Stream) -> Self {
        Self {
            curve: curve.clone(),
            factor,
            rng,
            segment: 0,
            now_s: 0.0,
        }
    }
}

impl Iterator for Arrivals {
    type Item = Ms;

    /// Draws at the segment's highest rate, and keeps the share that the rate at that time asks for.
    fn next(&mut self) -> Option<Ms> {
        loop {
            let &[from, to] = self.curve.0.get(self.segment..)?.first_chunk()?;
            let highest = from.1.max(to.1);
            self.now_s += self.rng.sample::<f64, _>(Exp1) / (highest * self.factor);
            if !(..to.0).contains(&self.now_s) {
                (self.segment, self.now_s) = (self.segment + 1, to.0);
                continue;
            }
            let rate = from.1 + (to.1 - from.1) * (self.now_s - from.0) / (to.0 - from.0);
            if self.rng.random::<f64>() * highest < rate {
                return Some((self.now_s * 1000.0) as Ms);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_follow_the_curve() {
        let curve = Curve(vec![
            (0.0, 0.0),
            (10.0, 0.0),
            (20.0, 10_000.0),
            (30.0, 10_000.0),
        ]);
        let times: Vec<_> = Arrivals::new(&curve, 0.5, stream(1, Purpose::Shard, 0)).collect();
        assert!(times.is_sorted());
        for (window, expected) in [
            (0..10, 0.0),
            (10..15, 6250.0),
            (15..20, 18_750.0),
            (20..40, 50_000.0),
        ] {
            let count = times
                .iter()
                .filter(|&time| window.contains(&(time / 1000)))
                .count() as f64;
            assert!(
                (count - expected).abs() <= 4.0 * f64::sqrt(expected),
                "{window:?}: {count}"
            );
        }
    }

    #[test]
    fn round_trips_have_the_median_and_p99_asked_for() {
        let workload = Workload::parse("rate = [[0, 1]]\nrtt_ms = [50, 200]", &[]).unwrap();
        let mut trips: Vec<_> = (1000..101_000)
            .map(|id| Traits::of(&workload, id).rtt_ms)
            .collect();
        trips.sort_unstable();
        assert!(trips[50_000].abs_diff(50) <= 1 && trips[99_000].abs_diff(200) <= 6);
        assert_eq!(Traits::of(&workload, 999).rtt_ms, 2);
    }
}
