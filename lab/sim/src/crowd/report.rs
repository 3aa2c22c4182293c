//! How a scene's load fared, and whether that is good enough.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use tally_gateway_machine::Kind as Work;

use super::{Scene, Trouble};
use crate::network::{Kind, Node, Stage};
use crate::setting::Time;
use crate::world::World;

const SPAN: usize = 10;
const CALM_P99: Duration = Duration::from_secs(1);
/// A claim that fell due this long before the end must have committed.
const CLAIMED_WITHIN: Duration = Duration::from_secs(5);
/// A wallet learns its outcome so soon, or so soon after the longest pause that a gateway may give it.
const TOLD_WITHIN: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(35)];

pub(super) struct Tap {
    pub at: Time,
    pub payee: usize,
    pub paid_at: Option<Time>,
    /// How long after its commit or its deadline its wallet knew.
    pub told_after: Option<Duration>,
    /// A full gateway gave its wallet a pause before then.
    pub was_paused: bool,
}

/// Totals since the run began, but for the listeners and the watches.
#[derive(Clone, Default)]
pub(super) struct Sample {
    pub claims: u64,
    /// Payments that their wallets have called failed, each after its void.
    pub failures: u64,
    pub reads: u64,
    pub failed_reads: u64,
    listeners: usize,
    watches: usize,
    proofs: u64,
    dials: u64,
    /// Refused by the gates: payments, their retries too, and claims.
    shed: [u64; 2],
    blocks: u64,
    terms: u64,
    datagrams: u64,
    dropped: u64,
    busy: BTreeMap<(Node, Stage), Duration>,
    replicas_sent: BTreeMap<Kind, usize>,
}

pub struct Report {
    pub(super) scene: Scene,
    pub(super) taps: Vec<Tap>,
    pub(super) unclaimed_since: Vec<Time>,
    /// At the start of each second.
    pub(super) samples: Vec<Sample>,
}

impl World {
    pub(super) fn sample(&self) -> Sample {
        let crowd = self.crowd.as_ref().expect("it plays");
        let mut sample = crowd.counts.clone();
        let clients = (crowd.listeners.clone()).filter_map(|it| self.devices[it].client.as_ref());
        sample.listeners = clients.filter(|it| it.is_listening()).count();
        let gateways = self.gateways.iter();
        let figures = gateways.map(|it| it.machine.figures(self.epoch + self.net.now));
        for it in figures {
            let shed = |kind: Work| it.calls[kind as usize].shed;
            sample.watches += it.accounts + it.mailboxes;
            sample.shed[0] += shed(Work::Payments) + shed(Work::Retries);
            sample.shed[1] += shed(Work::Claims);
        }
        let count = |what| *self.net.counts.get(what).unwrap_or(&0);
        (sample.proofs, sample.dials) = (count("proofs in the pool"), count("dials of phones"));
        (sample.blocks, sample.terms) = (self.oracle.report().height, self.log.term);
        for (node, it) in &self.net.hardware {
            sample.datagrams += it.datagrams as u64;
            sample.dropped += it.dropped as u64;
            let stages = [Stage::WayOut, Stage::WayIn, Stage::Cores];
            (sample.busy).extend(stages.map(|stage| ((*node, stage), it.busy(stage))));
            if matches!(node, Node::Replica(_)) {
                for (kind, bytes) in &it.sent_bytes {
                    *sample.replicas_sent.entry(*kind).or_default() += bytes;
                }
            }
        }
        sample
    }
}

impl Report {
    /// Whether the scene's demands are met. The first that is not is named first.
    pub fn check(&self) -> Result<()> {
        let (scene, [began, fell, _]) = (&self.scene, self.turning_points());
        let first = self.wait(0..began - 1, 0.99);
        ensure!(
            first < CALM_P99,
            "it was never calm: the first p99 is {}",
            shown(first)
        );
        let share = self.worst_share();
        ensure!(
            share >= scene.share,
            "overload: payments got too little: {:.0}%",
            100.0 * share
        );
        let is_faulty = matches!(scene.trouble, Trouble::Outage | Trouble::Ledger(_));
        let shed = self.refused_payments();
        ensure!(
            shed == 0 || scene.peak > 1.0 || !matches!(scene.trouble, Trouble::Ledger(_)),
            "overload: payments that fit were refused: {shed}"
        );
        ensure!(
            scene.peak > 1.0 || is_faulty || self.was_calm_at_its_peak(),
            "a load that fits had a p99 of {}",
            shown(self.wait(began..fell, 0.99))
        );
        let calm_after = self.calm_after();
        ensure!(
            calm_after.is_some_and(|it| it <= scene.calm_within),
            "overload: calm did not return in time: {calm_after:?}"
        );
        let failed = self.failed_reads();
        ensure!(
            failed <= self.scene.failed_reads,
            "reads failed: {:.1}%",
            100.0 * failed
        );
        let left = self.claims_left();
        ensure!(
            left == 0 || !scene.finishes_claims,
            "claims were left: {left}"
        );
        let moves = self.change(0..self.samples.len() - 1, |it| it.terms);
        ensure!(
            moves == 0 || is_faulty,
            "the load moved the lead: {moves} times"
        );
        if let Trouble::Reconnection(within) = scene.trouble {
            let back = self.listeners_back_after();
            ensure!(
                back.is_some_and(|it| it <= within),
                "listeners were not back in time: {back:?}"
            );
        }
        let [_, untold] = self.late_outcomes();
        ensure!(untold == 0, "outcomes came late: {untold}");
        Ok(())
    }

    /// By the gates, in the whole run.
    pub fn refused_payments(&self) -> usize {
        self.change(0..self.samples.len() - 1, |it| it.shed[0]) * self.scene.scale
    }

    /// Of the taps that were made in the trouble.
    pub fn p99_at_its_peak(&self) -> Duration {
        let [began, fell, _] = self.turning_points();
        self.wait(began..fell, 0.99)
    }

    pub(super) fn was_calm_at_its_peak(&self) -> bool {
        self.p99_at_its_peak() < CALM_P99
    }

    /// Of the limit, or of the taps if those are fewer: what payers got in the worst 10 s of the trouble.
    fn worst_share(&self) -> f64 {
        let [began, fell, _] = self.turning_points();
        let least = spans(began..fell)
            .map(|it| self.paid(it))
            .fold(f64::MAX, f64::min);
        least / (self.scene.limit * self.scene.peak.min(1.0))
    }

    /// From the end of the trouble until the first of the calm seconds that last to the end. Five are too few.
    fn calm_after(&self) -> Option<Duration> {
        let [_, fell, end] = self.turning_points();
        let last_slow = (fell..end).rfind(|it| self.wait(*it..it + 1, 0.99) >= CALM_P99);
        let from = last_slow.map_or(fell, |it| it + 1);
        (from + 5 <= end).then(|| Duration::from_secs((from - fell) as u64))
    }

    /// The share of the extra reads that were refused or lost.
    fn failed_reads(&self) -> f64 {
        let last = self.samples.last().expect("a scene lasts");
        last.failed_reads as f64 / last.reads.max(1) as f64
    }

    /// From the trouble's start until 99 in 100 listen, and go on doing so.
    fn listeners_back_after(&self) -> Option<Duration> {
        let ([began, ..], all) = (self.turning_points(), self.scene.mix.listeners);
        let is_short = |it: &Sample| 100 * it.listeners * self.scene.scale < 99 * all;
        let from = self.samples.iter().rposition(is_short)? + 1;
        (from < self.samples.len()).then(|| Duration::from_secs(from.saturating_sub(began) as u64))
    }

    /// By the clock, and with the longest pause excused for those who were given one. Neither runs in an outage.
    fn late_outcomes(&self) -> [usize; 2] {
        let [began, fell, end] = self.turning_points().map(|it| Time::from_secs(it as u64));
        let late_by = |tap: &Tap| {
            let due = tap.at + self.scene.mix.deadline;
            let outage = match self.scene.trouble {
                Trouble::Outage if tap.paid_at.is_none() => fell.saturating_sub(due.max(began)),
                _ => Duration::ZERO,
            };
            (tap.told_after.unwrap_or(end.saturating_sub(due))).saturating_sub(outage)
        };
        [false, true].map(|excuses| {
            let limit = |tap: &Tap| TOLD_WITHIN[usize::from(excuses && tap.was_paused)];
            self.taps
                .iter()
                .filter(|it| late_by(it) > limit(it))
                .count()
                * self.scene.scale
        })
    }

    /// The heads of [`Self::in_a_line`].
    pub const COLUMNS: &str =
        " limit  paid  p99 s  calm s  late by clock  no read  claims left  watches  listen s";

    pub fn in_a_line(&self) -> String {
        let [began, fell, _] = self.turning_points();
        let seconds =
            |it: Option<Duration>| it.map_or("never".into(), |it| it.as_secs().to_string());
        let most_watches = self.samples.iter().map(|it| it.watches).max().unwrap_or(0);
        format!(
            "{:>6.0} {:>4.0}% {:>6} {:>7} {:>14} {:>7.1}% {:>12} {:>8} {:>9}",
            self.scene.limit,
            100.0 * self.worst_share(),
            shown(self.wait(began..fell, 0.99)),
            seconds(self.calm_after()),
            self.late_outcomes()[0],
            100.0 * self.failed_reads(),
            self.claims_left(),
            most_watches * self.scene.scale,
            match self.scene.trouble {
                Trouble::Reconnection(_) => seconds(self.listeners_back_after()),
                _ => String::new(),
            }
        )
    }

    fn claims_left(&self) -> usize {
        let due_by = self.scene.lasts.iter().sum::<Duration>() - CLAIMED_WITHIN;
        let left = self.unclaimed_since.iter().filter(|it| **it < due_by);
        left.count() * self.scene.scale
    }

    /// The seconds at which the trouble begins, at which it ends, and of the last tap.
    fn turning_points(&self) -> [usize; 3] {
        [1, 2, 3].map(|count| self.scene.lasts[..count].iter().sum::<Duration>().as_secs() as usize)
    }

    fn rate(&self, count: usize, span: &Range<usize>) -> f64 {
        (count * self.scene.scale) as f64 / span.len() as f64
    }

    /// Receipts a second.
    fn paid(&self, span: Range<usize>) -> f64 {
        let times = self.taps.iter().filter_map(|it| it.paid_at);
        self.rate(times.filter(|it| is_in(*it, &span)).count(), &span)
    }

    /// Of the taps made in that span. One that was never paid has waited for ever.
    fn wait(&self, span: Range<usize>, quantile: f64) -> Duration {
        let taps = self.taps.iter().filter(|it| is_in(it.at, &span));
        let mut waits =
            Vec::from_iter(taps.map(|it| it.paid_at.map_or(Time::MAX, |at| at - it.at)));
        waits.sort_unstable();
        let place = (waits.len() as f64 * quantile).ceil() as usize;
        waits
            .get(place.saturating_sub(1))
            .copied()
            .unwrap_or_default()
    }

    fn change(&self, span: Range<usize>, of: impl Fn(&Sample) -> u64) -> usize {
        (of(&self.samples[span.end]) - of(&self.samples[span.start])) as usize
    }

    /// In per cent, of the machine and the stage that were busiest.
    fn busiest(&self, span: &Range<usize>, role: fn(usize) -> Node, stages: &[Stage]) -> f64 {
        let (before, after) = (&self.samples[span.start].busy, &self.samples[span.end].busy);
        let nodes = (0..)
            .map(role)
            .take_while(|it| after.contains_key(&(*it, Stage::Cores)));
        let all = nodes.flat_map(|node| stages.iter().map(move |stage| (node, *stage)));
        let most = all.map(|it| after[&it] - before[&it]).max();
        100.0 * most.unwrap_or_default().as_secs_f64() / span.len() as f64
    }

    fn write_span(&self, f: &mut fmt::Formatter, span: Range<usize>) -> fmt::Result {
        let taps = self.taps.iter().filter(|it| is_in(it.at, &span)).count();
        let rate = |of: fn(&Sample) -> u64| self.rate(self.change(span.clone(), of), &span);
        write!(
            f,
            "{:>8} {:>6.0}",
            format!("{span:?}"),
            self.rate(taps, &span)
        )?;
        write!(f, " {:>6.0}", self.paid(span.clone()))?;
        for quantile in [0.5, 0.99] {
            write!(f, " {:>6}", shown(self.wait(span.clone(), quantile)))?;
        }
        let counts: [fn(&Sample) -> u64; 9] = [
            |it| it.claims,
            |it| it.failures,
            |it| it.proofs,
            |it| it.shed[0],
            |it| it.shed[1],
            |it| it.failed_reads,
            |it| it.datagrams,
            |it| it.dropped,
            |it| it.dials,
        ];
        (counts.into_iter()).try_for_each(|of| write!(f, " {:>7.0}", rate(of)))?;
        let last = &self.samples[span.end];
        for count in [last.listeners, last.watches] {
            write!(f, " {:>7}", count * self.scene.scale)?;
        }
        let blocks = self.change(span.clone(), |it| it.blocks) as f64 / span.len() as f64;
        write!(
            f,
            " {blocks:>6.1} {:>5}",
            self.change(span.clone(), |it| it.terms)
        )?;
        for role in [Node::Gateway, Node::Dispatcher, Node::Replica] {
            let cores = self.busiest(&span, role, &[Stage::Cores]);
            let link = self.busiest(&span, role, &[Stage::WayIn, Stage::WayOut]);
            write!(f, " {:>8}", format!("{cores:.0}/{link:.0}"))?;
        }
        let [before, after] = [span.start, span.end].map(|it| &self.samples[it].replicas_sent);
        let sent = |(kind, bytes): (&Kind, &usize)| (bytes - before.get(kind).unwrap_or(&0), *kind);
        let mut sent = Vec::from_iter(after.iter().map(sent));
        sent.sort_unstable();
        for (bytes, kind) in sent.into_iter().rev().take(3) {
            write!(
                f,
                "  {kind:?} {:.2}",
                bytes as f64 / 1e6 / span.len() as f64
            )?;
        }
        writeln!(f)
    }
}

/// A row for each 10 s, or for each second with `{:#}`. Counts are a second, at the real network's size.
impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            " seconds   taps   paid  p50 s  p99 s  claims  failed  proofs  shed p  shed c no read  UDP in dropped   dials  listen watches blocks \
             terms  gateway dispatch  replica  (% of cores/link); replicas' MB/s"
        )?;
        let [began, fell, end] = self.turning_points();
        let rows = match f.alternate() {
            true => Vec::from_iter((0..end).map(|it| it..it + 1)),
            false => Vec::from_iter(
                [0..began, began..fell, fell..end]
                    .into_iter()
                    .flat_map(spans),
            ),
        };
        (rows.into_iter()).try_for_each(|span| self.write_span(f, span))?;
        write!(f, "{}\n{}", Self::COLUMNS, self.in_a_line())
    }
}

fn spans(all: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    (all.clone().step_by(SPAN)).map(move |it| it..all.end.min(it + SPAN))
}

fn is_in(time: Time, span: &Range<usize>) -> bool {
    span.contains(&(time.as_secs() as usize))
}

fn shown(wait: Duration) -> String {
    match wait {
        Time::MAX => "never".into(),
        _ => format!("{:.2}", wait.as_secs_f64()),
    }
}
