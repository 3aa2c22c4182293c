//! `calls.csv`, and how the network came through each trouble: faults, the peak load and a flood.

use std::ops::Range;

use serde::Serialize;

use super::{
    Run, Tap,
    waits::{Waits, within},
};
use crate::workload::{Ms, ms};

/// Taps are served as usual while their p99 is below this.
pub(super) const CALM_P99_MS: f64 = 1000.0;
/// New taps are judged in this window after the first block.
const AFTER_FIRST_BLOCK: Range<Ms> = 5_000..15_000;
/// Calls in calm are those of this many seconds before the first fault.
const CALM_SECONDS: usize = 10;

/// A row of `calls.csv`.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub(super) struct Calls {
    second: u32,
    taps: usize,
    calls_asked: u32,
    calls_sent: u32,
    handshakes: u32,
    calls_per_tap: Option<f64>,
    /// Of that second's ordinary and cold taps.
    p99_ms: Option<f64>,
    submissions: u32,
    outcome_calls: u32,
    account_reads: u32,
    mailbox_reads: u32,
}

pub(super) fn calls(run: &Run, taps: &[Tap]) -> Vec<Calls> {
    let rows = (0..).zip(&run.record.evidence.seconds);
    let rows = rows.map(|(second, wallets)| {
        let taps = within(taps, second * 1000..(second + 1) * 1000);
        let [submissions, outcome_calls, account_reads, mailbox_reads, _] = wallets.calls_asked;
        let mut row = Calls {
            second,
            taps: taps.len(),
            calls_asked: wallets.calls_asked.iter().sum(),
            calls_sent: wallets.calls_sent,
            handshakes: wallets.handshakes,
            calls_per_tap: None,
            p99_ms: phones_waits(taps).map(|waits| waits.p99_ms),
            submissions,
            outcome_calls,
            account_reads,
            mailbox_reads,
        };
        row.calls_per_tap = calls_per_tap(&[row]);
        row
    });
    rows.collect()
}

fn phones_waits(taps: &[Tap]) -> Option<Waits> {
    let is_plain = |tap: &&Tap| tap.is_ordinary() || tap.is_plain(Some("cold"));
    Waits::of(taps.iter().filter(is_plain).map(Tap::wait))
}

fn calls_per_tap(seconds: &[Calls]) -> Option<f64> {
    let calls: f64 = seconds.iter().map(|it| f64::from(it.calls_sent)).sum();
    let taps: usize = seconds.iter().map(|it| it.taps).sum();
    (taps > 0).then(|| (100.0 * calls / taps as f64).round() / 100.0)
}

/// The whole seconds that lie in `window`, or that it starts in.
fn during(seconds: &[Calls], window: Range<Ms>) -> &[Calls] {
    let [from, to] = [window.start, window.end].map(|at| seconds.len().min(at as usize / 1000));
    &seconds[from..to.max(from)]
}

/// From the window's start to the end of its last slow second. `None` if that is its last second.
fn calm_after_ms(seconds: &[Calls], window: Range<Ms>) -> Option<Ms> {
    let seconds = during(seconds, window.clone());
    let calm = match seconds
        .iter()
        .rposition(|it| it.p99_ms >= Some(CALM_P99_MS))
    {
        Some(slow) => seconds.get(slow + 1)?,
        None => seconds.first()?,
    };
    Some((calm.second * 1000).saturating_sub(window.start))
}

#[derive(Debug, Clone, Serialize)]
pub struct Trouble {
    pub calm_calls_per_tap: Option<f64>,
    pub recoveries: Vec<Recovery>,
    pub fall: Option<Fall>,
    pub flood: Option<FloodWaits>,
}

/// A time in which some fault held throughout, and what followed until the next.
#[derive(Debug, Clone, Serialize)]
pub struct Recovery {
    pub from_ms: Ms,
    pub until_ms: Ms,
    pub first_block_after_ms: Option<Ms>,
    /// From the first block.
    pub calm_after_ms: Option<Ms>,
    pub new_taps: Option<Waits>,
    /// The busiest second's calls for each tap, over those in calm.
    pub most_calls_against_calm: Option<f64>,
}

/// The load falls from its plateau.
#[derive(Debug, Clone, Serialize)]
pub struct Fall {
    pub at_ms: Ms,
    pub calm_after_ms: Option<Ms>,
}

#[derive(Debug, Clone, Serialize)]
pub struct FloodWaits {
    /// For as long as the flood lasts.
    pub before: Option<Waits>,
    pub during: Option<Waits>,
}

impl Trouble {
    pub(super) fn new(run: &Run, taps: &[Tap], seconds: &[Calls]) -> Self {
        let (workload, end) = (run.workload, run.workload.schedule_end());
        let faults = run.record.faults.iter();
        let faults = merged(faults.map(|it| it.at_ms..it.undone_ms.unwrap_or(Ms::MAX)));
        let calm = during(seconds, 0..faults.first().map_or(end, |it| it.start));
        let calm_calls_per_tap = calls_per_tap(&calm[calm.len().saturating_sub(CALM_SECONDS)..]);

        let nexts = faults.iter().skip(1).map(|it| it.start).chain([end]);
        let ended = faults.iter().zip(nexts).filter(|(it, _)| it.end < end);
        let recoveries = ended.map(|(fault, next)| {
            let mut blocks = run.findings.blocks.iter().map(|block| block.at_ms);
            let first_block = blocks.find(|&at| at >= fault.end.into()).map(|at| at as Ms);
            // The next fault catches the taps of the second before it.
            let before_next = if next < end {
                next.saturating_sub(1000)
            } else {
                end
            };
            let troubled = during(seconds, fault.start..next).iter();
            let most = troubled.filter_map(|it| it.calls_per_tap).reduce(f64::max);
            Recovery {
                from_ms: fault.start,
                until_ms: fault.end,
                first_block_after_ms: first_block.map(|at| at - fault.end),
                calm_after_ms: first_block.and_then(|at| calm_after_ms(seconds, at..before_next)),
                new_taps: first_block.and_then(|at| {
                    let window = at + AFTER_FIRST_BLOCK.start..next.min(at + AFTER_FIRST_BLOCK.end);
                    phones_waits(within(taps, window))
                }),
                most_calls_against_calm: most.zip(calm_calls_per_tap).map(|(a, b)| a / b),
            }
        });

        let plateau_end = workload.rate.plateau().end;
        let fallen = workload.rate.0.iter().find(|point| point.0 > plateau_end);
        Self {
            calm_calls_per_tap,
            recoveries: recoveries.collect(),
            fall: (fallen.map(|point| ms(point.0)).filter(|&at| at < end)).map(|at_ms| Fall {
                at_ms,
                calm_after_ms: calm_after_ms(seconds, at_ms..end),
            }),
            flood: workload.flood.map(|flood| {
                let Range { start, end } = flood.during();
                FloodWaits {
                    before: phones_waits(within(taps, start.saturating_sub(end - start)..start)),
                    during: phones_waits(within(taps, start..end)),
                }
            }),
        }
    }
}

/// Joins those that overlap. They come in order of their starts.
fn merged(times: impl Iterator<Item = Range<Ms>>) -> Vec<Range<Ms>> {
    let mut merged: Vec<Range<Ms>> = Vec::new();
    for time in times {
        match merged.last_mut() {
            Some(last) if time.start <= last.end => last.end = last.end.max(time.end),
            _ => merged.push(time),
        }
    }
    merged
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relapse_puts_off_the_calm_and_an_unpaid_last_second_means_none() {
        let waits = [500.0, 3000.0, 500.0, 1200.0, 500.0, 500.0, f64::INFINITY];
        let row = |(second, p99_ms)| Calls {
            second,
            p99_ms: Some(p99_ms),
            ..Calls::default()
        };
        let seconds: Vec<_> = (0..).zip(waits).map(row).collect();
        assert_eq!(calm_after_ms(&seconds, 1500..6000), Some(2500));
        assert_eq!(calm_after_ms(&seconds, 4200..6000), Some(0));
        assert_eq!(calm_after_ms(&seconds, 1500..9000), None);
    }

    #[test]
    fn faults_that_overlap_are_one_trouble() {
        let times = [20..32, 21..30, 31..40, 80..90];
        assert_eq!(merged(times.into_iter()), [20..40, 80..90]);
    }
}
