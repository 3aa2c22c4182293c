//! The process's Prometheus metrics. Names get the prefix `tally_`, and counters the suffix
//! `_total`. Asking twice for a name gives the same metric, under a lock: keep the handle.

use std::{
    any::Any,
    collections::HashMap,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
pub use prometheus_client::metrics::{counter::Counter, gauge::Gauge, histogram::Histogram};
use prometheus_client::{
    metrics::family::Family,
    registry::{Metric, Registry},
};

/// Upper bounds in seconds, finest around the one second that a payment may take.
/// From 0.3 s to two minutes each is at most a third above the last, which bounds a quantile's error.
const SECONDS_BUCKETS: [f64; 47] = [
    0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.075, 0.1, 0.125, 0.15, 0.175, 0.2, 0.21, 0.225,
    0.25, 0.3, 0.35, 0.4, 0.5, 0.6, 0.8, 1.0, 1.25, 1.5, 2.0, 2.5, 3.0, 4.0, 5.0, 6.0, 8.0, 10.0,
    12.5, 15.0, 20.0, 25.0, 30.0, 40.0, 50.0, 60.0, 80.0, 100.0, 125.0, 150.0, 200.0, 300.0,
];

struct Metrics {
    registry: Registry,
    families: HashMap<&'static str, Box<dyn Any + Send>>,
}

static METRICS: LazyLock<Mutex<Metrics>> = LazyLock::new(|| {
    Mutex::new(Metrics {
        registry: Registry::with_prefix("tally"),
        families: HashMap::new(),
    })
});

type Labels = Vec<(&'static str, String)>;

pub fn counter(name: &'static str, help: &'static str) -> Counter {
    counter_with(name, help, &[])
}

pub fn counter_with(
    name: &'static str,
    help: &'static str,
    labels: &[(&'static str, &str)],
) -> Counter {
    metric(name, help, labels, Counter::default)
}

pub fn gauge(name: &'static str, help: &'static str) -> Gauge {
    gauge_with(name, help, &[])
}

pub fn gauge_with(
    name: &'static str,
    help: &'static str,
    labels: &[(&'static str, &str)],
) -> Gauge {
    metric(name, help, labels, Gauge::default)
}

/// Sets a gauge, for an owner that looks at its own figures a few times a second.
pub fn show(name: &'static str, help: &'static str, value: impl TryInto<i64>) {
    gauge(name, help).set(value.try_into().unwrap_or(i64::MAX));
}

pub(crate) fn show_real(
    name: &'static str,
    help: &'static str,
    labels: &[(&'static str, &str)],
    value: f64,
) {
    metric(name, help, labels, Gauge::<f64, AtomicU64>::default).set(value);
}

/// Like [`show`] for a counter, whose owner keeps the total.
pub fn show_total(name: &'static str, help: &'static str, total: u64) {
    counter(name, help).inner().store(total, Relaxed);
}

/// A histogram of durations in seconds.
pub fn histogram(name: &'static str, help: &'static str) -> Histogram {
    metric(name, help, &[], || Histogram::new(SECONDS_BUCKETS))
}

/// The parts of a payment's wait, each measured by the role that sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
#[display(rename_all = "lowercase")]
pub enum Stage {
    /// From a job's first offer to the pool until it is admitted, ticket time included.
    Admission,
    /// From admission until a prover takes the job.
    Queue,
    /// From the lease until the proof is back.
    Proof,
    /// From a gateway holding the proof until its batch leaves.
    Batch,
    /// From the batch leaving until the gateway holds the receipt.
    Commit,
}

impl Stage {
    pub const ALL: [Stage; 5] = [
        Stage::Admission,
        Stage::Queue,
        Stage::Proof,
        Stage::Batch,
        Stage::Commit,
    ];

    /// Adds to `tally_stage_seconds`.
    pub fn observe(self, wait: Duration) {
        static STAGES: LazyLock<[Histogram; 5]> = LazyLock::new(|| {
            Stage::ALL.map(|stage| {
                let help = "The wait of a transaction in each stage";
                let labels = [("stage", &*stage.to_string())];
                metric("stage_seconds", help, &labels, || {
                    Histogram::new(SECONDS_BUCKETS)
                })
            })
        });
        STAGES[self as usize].observe(wait.as_secs_f64());
    }
}

/// Every metric, in the OpenMetrics text format.
pub fn render() -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &METRICS.lock().registry)
        .expect("writing to a string cannot fail");
    text
}

fn metric<M>(
    name: &'static str,
    help: &'static str,
    labels: &[(&'static str, &str)],
    new: fn() -> M,
) -> M
where
    M: Clone + Send + Sync + 'static,
    Family<Labels, M>: Metric,
{
    let Metrics { registry, families } = &mut *METRICS.lock();
    let family = families.entry(name).or_insert_with(|| {
        let family = Family::<Labels, M>::new_with_constructor(new);
        registry.register(name, help, family.clone());
        Box::new(family)
    });
    let family: &Family<Labels, M> = family.downcast_ref().expect("one name has one metric type");
    let labels = labels
        .iter()
        .map(|&(key, value)| (key, value.to_owned()))
        .collect();
    family.get_or_create_owned(&labels)
}
