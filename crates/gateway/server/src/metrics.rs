use tally_api::{Cause, Refusal};
use tally_node::metrics::{self, Counter, Histogram};

pub(crate) struct Metrics {
    pub receipt_seconds: Histogram,
    pub folded: Counter,
    /// By `Cause` number.
    refusals: Vec<Counter>,
}

impl Default for Metrics {
    fn default() -> Self {
        let causes = (0..).map_while(|number: i32| Cause::try_from(number).ok());
        let refusals = |cause: Cause| {
            let label = cause.as_str_name().to_lowercase();
            metrics::counter_with(
                "refusals",
                "Calls that a gateway refused",
                &[("cause", &label)],
            )
        };
        Self {
            receipt_seconds: metrics::histogram(
                "receipt_seconds",
                "From a call's arrival to its receipt",
            ),
            folded: metrics::counter(
                "transactions_folded",
                "Proofs verified and folded into batches",
            ),
            refusals: causes.map(refusals).collect(),
        }
    }
}

impl Metrics {
    pub fn count(&self, refusal: &Refusal) {
        self.refusals[refusal.cause() as usize].inc();
    }
}
