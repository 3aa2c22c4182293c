//! The bulk's waits beside the real wallets'.

use serde::Serialize;

use super::{Tap, waits::Waits};

/// Waits agree if they differ by no more than these two together, beside what chance explains.
const TOLERANCE: f64 = 0.02;
const TOLERANCE_MS: f64 = 10.0;
const DEVIATIONS: f64 = 3.0;

#[derive(Debug, Clone, Serialize)]
pub struct Bulk {
    pub ordinary: Option<Waits>,
    pub cold: Option<Waits>,
    /// With the real wallets, in the median and the p99 of both.
    pub agrees: bool,
}

impl Bulk {
    pub(super) fn new(taps: &[Tap]) -> Self {
        let [(ordinary, one), (cold, other)] = [None, Some("cold")].map(|flag| {
            let waits = |is_real| {
                let taps = taps.iter().filter(move |it| it.is_real == is_real);
                taps.filter(move |it| it.has_only(flag)).map(Tap::wait)
            };
            let (bulk, real) = (Waits::of(waits(false)), Vec::from_iter(waits(true)));
            (bulk, bulk.is_none_or(|it| agree(&it, &real)))
        });
        Self {
            ordinary,
            cold,
            agrees: one && other,
        }
    }
}

/// Whether about as many of the `real` waits are under each of the bulk's percentiles as should be.
fn agree(bulk: &Waits, real: &[f64]) -> bool {
    let count = real.len() as f64;
    let holds = |(share, ms): (f64, f64)| {
        let (low, high) = (
            ms * (1.0 - TOLERANCE) - TOLERANCE_MS,
            ms * (1.0 + TOLERANCE) + TOLERANCE_MS,
        );
        let under = real.iter().filter(|&&it| it < low).count() as f64;
        let not_over = real.iter().filter(|&&it| it <= high).count() as f64;
        let chance = DEVIATIONS * (count * share * (1.0 - share)).sqrt();
        under <= count * share + chance && not_over >= count * share - chance
    };
    !real.is_empty() && holds((0.5, bulk.p50_ms)) && holds((0.99, bulk.p99_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Evenly from 300 to 500 ms, and so much later, but for a share that never ends.
    fn waits(count: u32, later: f64, unpaid: f64) -> Vec<f64> {
        let wait = |share: f64| match share < 1.0 - unpaid {
            true => 300.0 + 200.0 * share + later,
            false => f64::INFINITY,
        };
        Vec::from_iter((0..count).map(|it| wait(f64::from(it) / f64::from(count))))
    }

    #[test]
    fn waits_agree_unless_the_median_or_the_tail_differs() {
        let agrees = |bulk: Vec<f64>, real: Vec<f64>| agree(&Waits::of(bulk).unwrap(), &real);
        assert!(agrees(waits(100_000, 8.0, 0.0), waits(2000, 0.0, 0.0)));
        assert!(agrees(waits(100_000, 0.0, 0.3), waits(2000, 0.0, 0.3)));
        for (later, unpaid) in [(40.0, 0.0), (-40.0, 0.0), (0.0, 0.03)] {
            assert!(!agrees(
                waits(100_000, later, unpaid),
                waits(2000, 0.0, 0.0)
            ));
            assert!(!agrees(
                waits(100_000, 0.0, 0.0),
                waits(2000, later, unpaid)
            ));
        }
        assert!(!agrees(waits(100, 0.0, 0.0), Vec::new()));
    }
}
