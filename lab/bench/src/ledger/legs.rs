//! The legs of a transaction's way, from the servers' own histograms.

use std::{fmt, ops::Range, time::Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use serde::Serialize;
use tally_cluster::{Operator, Reading};
use tally_node::Role;

/// Each with the role that measures it, its histogram, and that histogram's label.
const LEGS: [(&str, Role, &str, &str); 6] = [
    ("to a batch", Role::Gateway, "stage", "batch"),
    ("batch to receipt", Role::Gateway, "stage", "commit"),
    ("- the log's commit", Role::Replica, "log_commit", ""),
    ("- judging after the close", Role::Replica, "apply", ""),
    ("- close to proof", Role::Replica, "close_to_feed", ""),
    ("- cutting slices", Role::Replica, "cut", ""),
];

/// In ms. A quantile is interpolated within its histogram's bucket.
#[derive(Clone, Serialize, BorshSerialize, BorshDeserialize)]
pub(crate) struct Leg {
    name: String,
    p50_ms: f64,
    p99_ms: f64,
    /// Of each node that measured it, in their order.
    means_ms: Vec<f64>,
}

/// Leaves out a node that does not answer, and a leg that no node has measured.
pub(crate) async fn during(operator: &Operator, time: &Range<Instant>) -> Vec<Leg> {
    let places = [Role::Gateway, Role::Replica].map(|role| operator.layout().of(role));
    let measure = async |node| {
        let read_at = async |moment: Instant| {
            tokio::time::sleep_until(moment.into()).await;
            Some(Reading::parse(&operator.metrics(node).await.ok()?))
        };
        let first = read_at(time.start).await?;
        Some((node.role, read_at(time.end).await?.since(&first)))
    };
    let nodes = join_all(places.into_iter().flatten().map(|it| measure(it.node))).await;
    let leg = |(name, role, histogram, stage)| {
        let readings = nodes.iter().flatten().filter(|it| it.0 == role);
        Leg::new(name, histogram, stage, readings.map(|it| &it.1))
    };
    LEGS.into_iter().filter_map(leg).collect()
}

impl Leg {
    fn new<'a>(
        name: &str,
        histogram: &str,
        stage: &str,
        readings: impl Iterator<Item = &'a Reading>,
    ) -> Option<Self> {
        let (mut buckets, mut means_ms) = (Vec::new(), Vec::new());
        for reading in readings {
            let series = |suffix| {
                let start = format!("{histogram}_seconds_{suffix}");
                let names = reading.names().filter(move |it| it.starts_with(&start));
                (names.filter(|it| it.contains(stage)))
                    .filter_map(|it| Some((it, reading.get(it)?)))
            };
            let [sum, count] = ["sum", "count"].map(|it| series(it).map(|it| it.1).sum::<f64>());
            means_ms.extend((count > 0.0).then(|| 1000.0 * sum / count));
            buckets.extend(series("bucket").filter_map(|(name, below)| {
                let bound = name.split("le=\"").nth(1)?.split('"').next()?;
                Some((1000.0 * bound.parse::<f64>().ok()?, below))
            }));
        }
        buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
        let summed = |same: &[(f64, f64)]| (same[0].0, same.iter().map(|it| it.1).sum());
        let buckets = Vec::from_iter(buckets.chunk_by(|a, b| a.0 == b.0).map(summed));
        Some(Self {
            name: name.to_owned(),
            p50_ms: quantile(&buckets, 0.5)?,
            p99_ms: quantile(&buckets, 0.99)?,
            means_ms,
        })
    }
}

/// `buckets` are upper bounds, rising, each with the count up to it.
fn quantile(buckets: &[(f64, f64)], share: f64) -> Option<f64> {
    let rank = share * buckets.last().filter(|it| it.1 > 0.0)?.1;
    let at = buckets.partition_point(|it| it.1 < rank);
    let (low, high) = (buckets[..at].last().unwrap_or(&(0.0, 0.0)), buckets[at]);
    Some(low.0 + (high.0 - low.0) * (rank - low.1) / (high.1 - low.1))
}

impl fmt::Display for Leg {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut means = self.means_ms.clone();
        means.sort_by(f64::total_cmp);
        write!(
            f,
            "{:26} {:4.0} /{:5.0} |",
            self.name, self.p50_ms, self.p99_ms
        )?;
        let ranked =
            [0, 50, 100].map(|percent| means.get(means.len().saturating_sub(1) * percent / 100));
        (ranked.into_iter().flatten()).try_for_each(|ms| write!(f, " {ms:5.1}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leg_sums_its_own_stage_over_the_nodes() {
        let node = |quick: u32| {
            Reading::parse(&format!(
                "tally_stage_seconds_bucket{{le=\"0.1\",stage=\"commit\"}} {quick}\n\
                 tally_stage_seconds_bucket{{le=\"0.2\",stage=\"commit\"}} 100\n\
                 tally_stage_seconds_bucket{{le=\"+Inf\",stage=\"commit\"}} 100\n\
                 tally_stage_seconds_sum{{stage=\"commit\"}} 10\n\
                 tally_stage_seconds_count{{stage=\"commit\"}} 100\n\
                 tally_stage_seconds_bucket{{le=\"0.1\",stage=\"batch\"}} 900\n"
            ))
        };
        let nodes = [node(100), node(0)];
        let leg = Leg::new("", "stage", "commit", nodes.iter()).unwrap();
        assert_eq!([leg.p50_ms, leg.p99_ms], [100.0, 198.0]);
        assert_eq!(leg.means_ms, [100.0; 2]);
        assert!(Leg::new("", "cut", "", nodes.iter()).is_none());
    }
}
