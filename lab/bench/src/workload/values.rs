//! The kinds of value in a workload file. Each checks itself as it is read, so that an error
//! points at its line.

use std::ops::Range;

use anyhow::{Error, Result, anyhow, ensure};
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::Deserialize;

use super::{Ms, WalletId, ms};

/// How many standard deviations the 99th percentile is above the median.
const Z_P99: f64 = 2.326_347_874;

fn row<const N: usize>(numbers: Vec<f64>, shape: &str) -> Result<[f64; N]> {
    let found = numbers.len();
    numbers
        .try_into()
        .map_err(|_| anyhow!("expected {shape}, and found {found} numbers"))
}

fn finite(number: f64) -> Result<f64> {
    ensure!(number.is_finite(), "{number} is not a finite number");
    Ok(number)
}

fn amount(number: f64) -> Result<f64> {
    ensure!(finite(number)? >= 0.0, "{number} is negative");
    Ok(number)
}

fn share(number: f64) -> Result<f64> {
    ensure!(
        (0.0..=1.0).contains(&number),
        "{number} is not a share from 0 to 1"
    );
    Ok(number)
}

fn count(number: f64) -> Result<u32> {
    const MAX: u32 = 1_000_000_000;
    let whole = amount(number)?.fract() == 0.0 && number <= MAX.into();
    ensure!(whole, "{number} is not a whole number up to {MAX}");
    Ok(number as u32)
}

macro_rules! checked_number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $check:ident) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Deserialize)]
        #[serde(try_from = "f64")]
        pub struct $name(pub $inner);

        impl TryFrom<f64> for $name {
            type Error = Error;

            fn try_from(number: f64) -> Result<Self> {
                $check(number).map(Self)
            }
        }
    };
}

checked_number!(
    /// Finite and not negative.
    Amount(f64), amount
);
checked_number!(Share(f64), share);
checked_number!(Count(u32), count);

/// Reads `$name` from a list of numbers of the given shape.
macro_rules! from_row {
    ($name:ident, $shape:literal, |$fields:pat_param| $build:expr) => {
        impl TryFrom<Vec<f64>> for $name {
            type Error = Error;

            fn try_from(numbers: Vec<f64>) -> Result<Self> {
                let $fields = row(numbers, $shape)?;
                Ok($build)
            }
        }
    };
}

/// A uniform distribution.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Interval {
    pub lo: f64,
    pub hi: f64,
}

from_row!(Interval, "[lo, hi]", |[lo, hi]| Self::new(lo, hi)?);

impl Interval {
    fn new(lo: f64, hi: f64) -> Result<Self> {
        ensure!(
            amount(lo)? <= amount(hi)?,
            "the low end {lo} is above the high end {hi}"
        );
        Ok(Self { lo, hi })
    }

    /// For an interval in seconds.
    pub fn draw_ms(&self, rng: &mut impl Rng) -> Ms {
        ms(rng.random_range(self.lo..=self.hi))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct LogNormal {
    pub median: f64,
    pub p99: f64,
}

from_row!(LogNormal, "[median, p99]", |[median, p99]| Self::new(
    median, p99
)?);

impl LogNormal {
    fn new(median: f64, p99: f64) -> Result<Self> {
        ensure!(
            amount(median)? <= amount(p99)?,
            "the p99 {p99} is below the median {median}"
        );
        ensure!(median > 0.0 || p99 == 0.0, "a median of 0 needs a p99 of 0");
        Ok(Self { median, p99 })
    }

    pub fn draw(&self, rng: &mut impl Rng) -> f64 {
        let deviations: f64 = rng.sample(StandardNormal);
        if self.median == self.p99 {
            return self.median;
        }
        self.median * (self.p99 / self.median).powf(deviations / Z_P99)
    }
}

/// Payments a second, linear between `(seconds, rate)` points.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(try_from = "Vec<Vec<f64>>")]
pub struct Curve(pub Vec<(f64, f64)>);

impl TryFrom<Vec<Vec<f64>>> for Curve {
    type Error = Error;

    fn try_from(rows: Vec<Vec<f64>>) -> Result<Self> {
        let point = |numbers| {
            let [time, rate] = row(numbers, "[s, payments/s]")?;
            Ok((finite(time)?, amount(rate)?))
        };
        let points: Vec<_> = rows.into_iter().map(point).collect::<Result<_>>()?;
        ensure!(!points.is_empty(), "a curve needs at least one point");
        ensure!(
            points.is_sorted_by(|a, b| a.0 < b.0),
            "a curve's times must increase"
        );
        Ok(Self(points))
    }
}

impl Curve {
    pub fn last_s(&self) -> f64 {
        self.0.last().map_or(0.0, |point| point.0)
    }

    pub fn peak(&self) -> f64 {
        self.0.iter().map(|point| point.1).fold(0.0, f64::max)
    }

    /// 0 outside the curve.
    pub fn at(&self, time: f64) -> f64 {
        let segment = self
            .0
            .array_windows()
            .find(|[from, to]| (from.0..=to.0).contains(&time));
        segment.map_or(0.0, |[from, to]| {
            from.1 + (to.1 - from.1) * (time - from.0) / (to.0 - from.0)
        })
    }

    /// The area under the curve.
    pub fn total(&self) -> f64 {
        self.0
            .array_windows()
            .map(|[from, to]| (to.0 - from.0) * (from.1 + to.1) / 2.0)
            .sum()
    }

    /// The longest stretch, in seconds, at the highest rate. If there is none, the whole curve.
    pub fn plateau(&self) -> Range<f64> {
        let peak = self.peak();
        let runs = self
            .0
            .chunk_by(|a, b| a.1 == peak && b.1 == peak)
            .filter(|run| run.len() > 1);
        runs.map(|run| run[0].0..run[run.len() - 1].0)
            .max_by(|a, b| (a.end - a.start).total_cmp(&(b.end - b.start)))
            .unwrap_or(0.0..self.last_s())
    }
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Skew {
    pub ids: Range<WalletId>,
    pub share: f64,
}

from_row!(Skew, "[first id, count, share]", |[first, length, part]| {
    let (first, length) = (count(first)?, count(length)?);
    ensure!(length > 0, "a range needs at least one wallet");
    Self {
        ids: first..first + length,
        share: share(part)?,
    }
});

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Burst {
    pub at_s: f64,
    pub payer: WalletId,
    pub payments: u32,
    pub over_s: f64,
}

from_row!(Burst, "[at s, payer id, payments, over s]", |[
    at,
    payer,
    payments,
    over,
]| Self {
    at_s: amount(at)?,
    payer: count(payer)?,
    payments: count(payments)?,
    over_s: amount(over)?,
});

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct ClaimDelay {
    pub share: f64,
    pub after_s: Interval,
}

from_row!(ClaimDelay, "[share, lo s, hi s]", |[part, lo, hi]| Self {
    share: share(part)?,
    after_s: Interval::new(lo, hi)?,
});

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct SelfProve {
    pub share: f64,
    pub proof_ms: LogNormal,
}

from_row!(SelfProve, "[share of phones, median ms, p99 ms]", |[
    part,
    median,
    p99,
]| Self {
    share: share(part)?,
    proof_ms: LogNormal::new(median, p99)?,
});

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Drops {
    pub share: f64,
    pub offline_s: Interval,
}

from_row!(Drops, "[share of submissions, lo s, hi s]", |[
    part,
    lo,
    hi,
]| Self {
    share: share(part)?,
    offline_s: Interval::new(lo, hi)?,
});

#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Impatience {
    pub share: f64,
    pub every_ms: Ms,
}

from_row!(Impatience, "[share of phones, ms]", |[part, every]| {
    ensure!(
        amount(every)? >= 1.0 || part == 0.0,
        "the interval must be at least 1 ms"
    );
    Self {
        share: share(part)?,
        every_ms: every.round() as Ms,
    }
});

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct PoolLimits {
    pub min: u32,
    pub start: u32,
    pub max: u32,
}

from_row!(PoolLimits, "[min, at start, max]", |[min, start, max]| {
    let (min, start, max) = (count(min)?, count(start)?, count(max)?);
    ensure!(
        min <= start && start <= max,
        "the pool needs min <= at start <= max"
    );
    Self { min, start, max }
});

/// For a while, every extra read and every submission is made `times` as often.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Flood {
    pub during_s: Interval,
    pub times: u32,
}

from_row!(Flood, "[from s, to s, times]", |[from, to, times]| {
    ensure!(
        (1.0..=1000.0).contains(&times),
        "a flood is 1 to 1000 times the usual"
    );
    Self {
        during_s: Interval::new(from, to)?,
        times: count(times)?,
    }
});

impl Flood {
    pub fn during(&self) -> Range<Ms> {
        ms(self.during_s.lo)..ms(self.during_s.hi)
    }
}
