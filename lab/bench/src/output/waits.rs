//! Percentiles of waits in ms. One that never ended is infinite, which JSON shows as `null`.

use std::ops::Range;

use serde::Serialize;

use super::Tap;
use crate::workload::{Ms, WalletId};

pub fn between(from: Ms, to: Option<Ms>) -> f64 {
    to.map_or(f64::INFINITY, |to| f64::from(to) - f64::from(from))
}

/// The taps, which are in order of time, that fall in `window`.
pub(super) fn within<'a>(taps: &'a [Tap<'a>], window: Range<Ms>) -> &'a [Tap<'a>] {
    let first_from = |time| taps.partition_point(|tap| tap.at < time);
    &taps[first_from(window.start)..first_from(window.end.max(window.start))]
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Waits {
    pub count: usize,
    pub unfinished: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Waits {
    /// By nearest rank. `None` if there are no waits.
    pub fn of(waits: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut waits: Vec<f64> = waits.into_iter().collect();
        let (count, unfinished) = (
            waits.len(),
            waits.iter().filter(|wait| wait.is_infinite()).count(),
        );
        let mut at = |thousandths: usize| {
            let rank = (count * thousandths).div_ceil(1000).checked_sub(1)?;
            Some(*waits.select_nth_unstable_by(rank, f64::total_cmp).1)
        };
        Some(Self {
            count,
            unfinished,
            p50_ms: at(500)?,
            p99_ms: at(990)?,
            p999_ms: at(999)?,
            max_ms: at(1000)?,
        })
    }

    pub(super) fn ordinary<'a>(taps: impl IntoIterator<Item = &'a Tap<'a>>) -> Option<Self> {
        Self::of(
            taps.into_iter()
                .filter(|tap| tap.is_ordinary())
                .map(Tap::wait),
        )
    }

    /// Of taps that would be ordinary but for `flag`.
    pub(super) fn flagged<'a>(
        taps: impl IntoIterator<Item = &'a Tap<'a>>,
        flag: &str,
    ) -> Option<Self> {
        let taps = taps.into_iter().filter(|tap| tap.is_plain(Some(flag)));
        Self::of(taps.map(Tap::wait))
    }

    pub(super) fn notice<'a>(
        taps: impl IntoIterator<Item = &'a Tap<'a>>,
        payees: Range<WalletId>,
    ) -> Option<Self> {
        let counts = |tap: &&Tap| tap.is_ordinary() && payees.contains(&tap.payment.payee);
        let taps = taps.into_iter().filter(counts);
        Self::of(taps.map(|tap| between(tap.at, tap.row.noticed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_that_never_ends_counts_as_infinite() {
        let waits = Waits::of((1..=100).map(|n| between(0, (n < 100).then_some(n)))).unwrap();
        assert_eq!(
            (waits.p50_ms, waits.p99_ms, waits.p999_ms),
            (50.0, 99.0, f64::INFINITY)
        );
        assert_eq!((waits.unfinished, Waits::of([])), (1, None));
    }
}
