//! Turns successive readings of every node's metrics into the page's time series.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use serde::Serialize;
use tally_cluster::Reading;
use tally_node::{Peer, metrics::Stage};
use tally_proof::PROOF_TIME;

/// Ten minutes, at one reading a second.
const KEPT_SAMPLES: usize = 600;

/// Rates are per second. A figure is absent if no node reported it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sample {
    pub second: f64,
    pub committed: Option<f64>,
    pub offered: Option<f64>,
    pub refused: Option<f64>,
    pub refused_by_gateways: Option<f64>,
    pub provers_serving: Option<f64>,
    pub provers_joining: Option<f64>,
    pub provers_needed: Option<f64>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// In the order of [`Stage::ALL`].
    pub stage_ms: [Option<f64>; 5],
}

#[derive(Default)]
pub struct History {
    last: Option<(Duration, BTreeMap<Peer, Reading>)>,
    samples: VecDeque<Sample>,
}

impl History {
    pub fn samples(&self) -> &VecDeque<Sample> {
        &self.samples
    }

    /// `readings` holds the nodes that answered at `now`.
    pub fn handle_readings(&mut self, now: Duration, readings: BTreeMap<Peer, Reading>) {
        if let Some((then, earlier)) = self.last.take().filter(|(then, _)| *then < now) {
            let grown =
                |(node, reading): (&Peer, &Reading)| Some(reading.since(earlier.get(node)?));
            let growth: Vec<_> = readings.iter().filter_map(grown).collect();
            let levels: Vec<_> = readings.values().cloned().collect();
            if self.samples.len() == KEPT_SAMPLES {
                self.samples.pop_front();
            }
            self.samples
                .push_back(sample(now, now - then, &levels, &growth));
        }
        self.last = Some((now, readings));
    }
}

fn sample(now: Duration, span: Duration, levels: &[Reading], growth: &[Reading]) -> Sample {
    let rate = |name| Some(sum(growth, name)? / span.as_secs_f64());
    let (offered, provers_serving) = (rate("pool_offered_total"), sum(levels, "pool_provers"));
    let provers_needed = || {
        let slots_each = sum(levels, "pool_slots")? / provers_serving.filter(|&n| n > 0.0)?;
        Some(offered? * PROOF_TIME.as_secs_f64() / slots_each)
    };
    let stage_ms = |stage: Stage| {
        let part = |part| {
            let name = format!("stage_seconds_{part}{{stage=\"{stage}\"}}");
            sum(growth, &name)
        };
        Some(1000.0 * part("sum")? / part("count").filter(|&count| count > 0.0)?)
    };
    Sample {
        second: now.as_secs_f64(),
        committed: committed(growth).map(|count| count / span.as_secs_f64()),
        offered,
        refused: rate("pool_refused_total"),
        refused_by_gateways: rate("refusals_total"),
        provers_serving,
        provers_joining: sum(levels, "provers_joining"),
        provers_needed: provers_needed(),
        p50_ms: wait_ms(growth, 0.5),
        p99_ms: wait_ms(growth, 0.99),
        stage_ms: Stage::ALL.map(stage_ms),
    }
}

fn sum(readings: &[Reading], name: &str) -> Option<f64> {
    readings
        .iter()
        .filter_map(|reading| reading.get(name))
        .reduce(|a, b| a + b)
}

/// Every replica counts the same transactions. The median ignores one that is catching up.
fn committed(growth: &[Reading]) -> Option<f64> {
    let counts = growth
        .iter()
        .filter_map(|node| node.get("transactions_committed_total"));
    let mut counts: Vec<f64> = counts.collect();
    counts.sort_by(f64::total_cmp);
    counts.get(counts.len().checked_sub(1)? / 2).copied()
}

/// A quantile of all gateways' waits, interpolated within its bucket as Prometheus does.
fn wait_ms(growth: &[Reading], quantile: f64) -> Option<f64> {
    let names = growth.iter().flat_map(Reading::names);
    let bucket = |name: &String| {
        let bound = name
            .strip_prefix("receipt_seconds_bucket{le=\"")?
            .split('"')
            .next()?;
        Some((bound.parse::<f64>().ok()?, sum(growth, name)?))
    };
    let mut buckets: Vec<_> = names.filter_map(bucket).collect();
    buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
    let rank = quantile
        * buckets
            .last()
            .map(|&(_, total)| total)
            .filter(|&total| total > 0.0)?;
    let reached = buckets.iter().position(|&(_, count)| count >= rank)?;
    let (low, below) = reached
        .checked_sub(1)
        .map_or((0.0, 0.0), |before| buckets[before]);
    let (high, within) = buckets[reached];
    let share = (rank - below) / (within - below);
    Some(
        1000.0
            * if high.is_finite() {
                low + share * (high - low)
            } else {
                low
            },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last_sample(rounds: &[&[(Peer, &str)]]) -> Sample {
        let mut history = History::default();
        for (round, nodes) in (0..).zip(rounds) {
            let readings = nodes
                .iter()
                .map(|&(node, text)| (node, Reading::parse(text)));
            history.handle_readings(Duration::from_secs(2 * round), readings.collect());
        }
        history.samples().back().unwrap().clone()
    }

    #[test]
    fn a_replica_that_catches_up_does_not_inflate_the_rate() {
        let at = |count| format!("tally_transactions_committed_total{{}} {count}");
        let [a, b, c] = [0, 1, 2].map(Peer::replica);
        let sample = last_sample(&[
            &[(a, &at(1000)), (b, &at(1000)), (c, &at(0))],
            &[(a, &at(1100)), (b, &at(1100)), (c, &at(1100))],
        ]);
        assert_eq!(sample.committed, Some(50.0));
    }

    #[test]
    fn a_restarted_dispatcher_counts_from_zero_and_a_returning_one_waits_a_round() {
        let [a, b] = [0, 1].map(Peer::dispatcher);
        let sample = last_sample(&[
            &[(a, "tally_pool_offered_total 500")],
            &[
                (a, "tally_pool_offered_total 20"),
                (b, "tally_pool_offered_total 9000"),
            ],
        ]);
        assert_eq!(sample.offered, Some(10.0));
    }

    #[test]
    fn any_text_from_a_node_gives_a_sample_that_can_be_sent() {
        let sample = "tally_receipt_seconds_bucket{le=\"0.5\"} 98\n\
                      tally_receipt_seconds_bucket{le=\"+Inf\"} 100\n\
                      tally_receipt_seconds_count 100\n";
        tally_fuzz::fuzz_text(&[sample], |text| {
            let gateway = Peer::gateway(0);
            let sample = last_sample(&[&[(gateway, "")], &[(gateway, text)]]);
            serde_json::to_string(&sample).unwrap();
            sample.p50_ms.is_some()
        });
    }

    #[test]
    fn waits_are_read_from_what_the_registry_really_writes() {
        let waits = tally_node::metrics::histogram("receipt_seconds", "");
        let before = tally_node::metrics::render();
        (0..98).for_each(|_| waits.observe(0.45));
        (0..2).for_each(|_| waits.observe(16.0));
        Stage::Proof.observe(Duration::from_millis(200));
        let gateway = Peer::gateway(0);
        let sample = last_sample(&[
            &[(gateway, &before)],
            &[(gateway, &tally_node::metrics::render())],
        ]);
        assert_eq!(sample.p50_ms.map(f64::round), Some(451.0));
        assert_eq!(sample.p99_ms.map(f64::round), Some(17_500.0));
        assert_eq!(sample.stage_ms, [None, None, Some(200.0), None, None]);
    }
}
