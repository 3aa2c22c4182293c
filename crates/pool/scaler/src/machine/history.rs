//! The payments offered on earlier days, and what they say about the next minutes.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Time;

/// Fine enough to see a surge of half a minute.
pub(super) const BUCKET: Duration = Duration::from_secs(10);
const BUCKETS_A_DAY: u64 = 24 * 3600 / BUCKET.as_secs();
const DAYS: u64 = 7;
/// Today's level is compared with an earlier day's over the last half hour.
const LEVEL_BUCKETS: u64 = 180;
const MAX_BUCKETS: u64 = DAYS * BUCKETS_A_DAY + LEVEL_BUCKETS + 1;
/// An earlier day is scaled by no more than this: an outage on either day is no guide to demand.
const MAX_LEVEL_RATIO: f64 = 2.0;

/// Payments a second in each [`BUCKET`] of the last week.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct History {
    first: u64,
    /// In hundredths. `None` where the scaler had no figures.
    rates: VecDeque<Option<u32>>,
}

/// Payments a second that earlier days predict.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Forecast {
    /// The peak before a node ordered any later could serve.
    pub coming: f64,
    /// The peak around this moment.
    pub usual: f64,
}

pub(super) fn bucket(time: Time) -> u64 {
    time.as_secs() / BUCKET.as_secs()
}

impl History {
    /// Builds the days before `start` from curves of (seconds after that time of day, payments a
    /// second), oldest first, which are linear between their points.
    pub fn from_curves(days: &[Vec<(f64, f64)>], start: Time) -> Self {
        let mut history = Self::default();
        let step = BUCKET.as_secs_f64();
        for (days_ago, curve) in (1..=days.len() as u64).rev().zip(days) {
            let origin = start.as_secs_f64() - (days_ago * BUCKETS_A_DAY) as f64 * step;
            for pair in curve.windows(2) {
                let [(t0, r0), (t1, r1)] = [pair[0], pair[1]];
                let middle = |bucket: u64| (bucket as f64 + 0.5) * step - origin;
                let last = ((origin + t1) / step).min(bucket(start) as f64) as u64;
                let first = (((origin + t0) / step) as u64).max(last.saturating_sub(MAX_BUCKETS));
                for bucket in (first..=last).filter(|&b| (t0..t1).contains(&middle(b))) {
                    history.record(bucket, r0 + (r1 - r0) * (middle(bucket) - t0) / (t1 - t0));
                }
            }
        }
        history
    }

    pub(super) fn record(&mut self, bucket: u64, payments: f64) {
        let oldest = (bucket + 1).saturating_sub(MAX_BUCKETS);
        while self.first < oldest && self.rates.pop_front().is_some() {
            self.first += 1;
        }
        // Before the first bucket means that the clock was wrong, then or now.
        if self.rates.is_empty() || bucket < self.first {
            self.rates.clear();
            self.first = bucket;
        }
        let index = (bucket - self.first) as usize;
        if index >= self.rates.len() {
            self.rates.resize(index + 1, None);
        }
        self.rates[index] = Some((payments * 100.0).round() as u32);
    }

    pub(super) fn forecast(&self, now: Time, join_time: Duration, margin: Duration) -> Forecast {
        let levels: Vec<_> = (1..=DAYS).map(|day| self.level(bucket(now), day)).collect();
        let peak = |from, to| self.typical_peak(bucket(from)..=bucket(to), &levels);
        Forecast {
            coming: peak(now, now + join_time + margin),
            usual: peak(now.saturating_sub(margin), now + margin),
        }
    }

    /// What at least half of the days reached, or the same weekday did. So a freak surge is not
    /// prepared for on each of the next days, and a weekly one is.
    fn typical_peak(&self, window: RangeInclusive<u64>, levels: &[f64]) -> f64 {
        let peak_on = |day: u64| {
            let rates = window.clone().filter_map(|b| self.days_before(b, day));
            Some(rates.reduce(f64::max)? * levels[day as usize - 1])
        };
        let typical = upper_median((1..=DAYS).filter_map(peak_on).collect());
        typical.unwrap_or(0.0).max(peak_on(DAYS).unwrap_or(0.0))
    }

    /// How today compares with an earlier day. The median ignores peaks that came at other times.
    fn level(&self, now: u64, day: u64) -> f64 {
        let ratio = |bucket| {
            let then = self.days_before(bucket, day).filter(|&rate| rate > 0.0)?;
            Some(self.days_before(bucket, 0)? / then)
        };
        let mut ratios: Vec<_> = (now.saturating_sub(LEVEL_BUCKETS)..now)
            .filter_map(ratio)
            .collect();
        // Until today has shown otherwise for a minute, it is a day like that one.
        ratios.extend([1.0; 6]);
        let level = upper_median(ratios).unwrap_or(1.0);
        level.clamp(1.0 / MAX_LEVEL_RATIO, MAX_LEVEL_RATIO)
    }

    fn days_before(&self, bucket: u64, days: u64) -> Option<f64> {
        let bucket = bucket.checked_sub(days * BUCKETS_A_DAY)?;
        let rate = (*self.rates.get(bucket.checked_sub(self.first)? as usize)?)?;
        Some(f64::from(rate) / 100.0)
    }
}

fn upper_median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}
