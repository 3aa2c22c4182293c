//! Turns the dispatchers' counters into the offered load and its slope.

use std::collections::VecDeque;
use std::time::Duration;

use tally_dispatch::machine::ByClass;

use super::{Reading, TICK, Time};

/// The slope is looked for over blocks of this many samples: short ones catch a surge within
/// seconds, and long ones see a slow climb through the noise.
const TREND_BLOCKS: [usize; 7] = [1, 2, 4, 8, 16, 32, 64];
/// A step in the load can straddle a block and so show as two rises. A climb shows as three.
const TREND_RISES: usize = 3;
/// Each rise counts only for what it exceeds this many standard deviations of Poisson noise.
const NOISE_DEVIATIONS: f64 = 2.0;
const MAX_SAMPLES: usize = TREND_BLOCKS[TREND_BLOCKS.len() - 1] * (TREND_RISES + 1);
/// The present load is the mean of this many samples.
const LOAD_SAMPLES: usize = 10;
/// A counter that was not read for longer says little about the load now.
const MAX_READING_GAP: Duration = Duration::from_secs(5);
/// The mix of payments and claims is averaged over about this many samples.
const MIX_SAMPLES: f64 = 600.0;
/// Before anything is known, and at most, each payment is followed by one claim.
const MAX_JOBS_PER_PAYMENT: f64 = 2.0;

/// Rates a second, over one tick.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub payments: f64,
    jobs: f64,
    busy_slots: f64,
}

struct LastReading {
    at: Time,
    started_at: Time,
    offered: ByClass<u64>,
}

#[derive(Default)]
pub(super) struct Load {
    dispatchers: Vec<Option<LastReading>>,
    /// Newest first.
    samples: VecDeque<Sample>,
    mix: Sample,
}

impl Load {
    /// Returns the new sample, unless no dispatcher has now been read twice.
    pub fn read(&mut self, now: Time, readings: &[Option<Reading>]) -> Option<Sample> {
        self.dispatchers.resize_with(readings.len(), || None);
        let mut sum = None;
        for (last, reading) in self.dispatchers.iter_mut().zip(readings) {
            let Some(reading) = reading else { continue };
            let (started_at, offered) = (reading.started_at, reading.figures.counters.offered);
            let current = LastReading {
                at: now,
                started_at,
                offered,
            };
            let Some(last) = last.replace(current).filter(|last| {
                last.started_at == started_at && last.at < now && now <= last.at + MAX_READING_GAP
            }) else {
                continue;
            };
            let seconds = (now - last.at).as_secs_f64();
            let rate = |new: u64, old: u64| new.saturating_sub(old) as f64 / seconds;
            let payments = rate(offered.payments, last.offered.payments);
            let sum: &mut Sample = sum.get_or_insert_default();
            sum.payments += payments;
            sum.jobs += payments + rate(offered.all_claims(), last.offered.all_claims());
            sum.busy_slots += f64::from(reading.figures.slots_busy);
        }
        let sample = sum?;
        self.samples.truncate(MAX_SAMPLES - 1);
        self.samples.push_front(sample);
        // While payments wait, so do the claims that would follow them.
        let payments_wait = |reading: &Reading| {
            reading.figures.queued.payments > reading.figures.slots_serving.into()
        };
        if !readings.iter().flatten().any(payments_wait) {
            self.mix.payments += (sample.payments - self.mix.payments) / MIX_SAMPLES;
            self.mix.jobs += (sample.jobs - self.mix.jobs) / MIX_SAMPLES;
        }
        sum
    }

    /// Proofs asked for each second, refused ones included.
    pub fn jobs(&self) -> f64 {
        self.mean(0, LOAD_SAMPLES, |sample| sample.jobs)
    }

    /// The same, with the claims that will be offered once the payments get through.
    pub fn implied_jobs(&self) -> f64 {
        self.jobs().max(self.payments() * self.jobs_per_payment())
    }

    pub fn payments(&self) -> f64 {
        self.mean(0, LOAD_SAMPLES, |sample| sample.payments)
    }

    pub fn busy_slots(&self) -> f64 {
        self.mean(0, LOAD_SAMPLES, |sample| sample.busy_slots)
    }

    pub fn jobs_per_payment(&self) -> f64 {
        // `min` also replaces the NaN of an idle pool.
        (self.mix.jobs / self.mix.payments).min(MAX_JOBS_PER_PAYMENT)
    }

    /// Payments a second after `horizon` if they keep climbing, up to `max_growth` times the latest
    /// rate. Claims are left out because they trail payments, which makes a step look like a climb.
    pub fn projected_payments(&self, horizon: Duration, max_growth: f64) -> Option<f64> {
        let project = |block: usize| {
            let latest = self.mean(0, block, |sample| sample.payments);
            let rise = self.slope(block)? * horizon.as_secs_f64();
            Some((latest + rise).min(latest * max_growth))
        };
        TREND_BLOCKS
            .into_iter()
            .filter_map(project)
            .reduce(f64::max)
    }

    /// The least of the last rises, if all of them stand out from the noise.
    fn slope(&self, block: usize) -> Option<f64> {
        if self.samples.len() < block * (TREND_RISES + 1) {
            return None;
        }
        let seconds = block as f64 * TICK.as_secs_f64();
        let mean = |index: usize| self.mean(index * block, block, |sample| sample.payments);
        let rise = |index: usize| {
            let (after, before) = (mean(index), mean(index + 1));
            after - before - NOISE_DEVIATIONS * ((after + before) / seconds).sqrt()
        };
        let least = (0..TREND_RISES).map(rise).reduce(f64::min)?;
        (least > 0.0).then_some(least / seconds)
    }

    fn mean(&self, skip: usize, count: usize, value: impl Fn(&Sample) -> f64) -> f64 {
        let samples = self.samples.iter().skip(skip).take(count);
        let count = samples.len().max(1);
        samples.map(value).sum::<f64>() / count as f64
    }
}
