use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tally_api::{Cause, Refusal};
use tally_gateway_machine::{Figures, Kind, Waits};
use tally_node::metrics::{self, Counter, Histogram, Stage, show, show_total};

use crate::traces::Traces;

pub(crate) struct Metrics {
    pub traces: Traces,
    pub busy_microseconds: Counter,
    receipt_seconds: Histogram,
    pool_seconds: Histogram,
    /// Each histogram locks for each value, so threads that observe at once would keep parking.
    observing: Mutex<()>,
    /// By `Cause` number.
    refusals: Vec<Counter>,
}

impl Metrics {
    pub fn new(traces: Traces) -> Self {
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
            traces,
            busy_microseconds: metrics::counter(
                "gateway_busy_microseconds",
                "Time in the one task that owns the table",
            ),
            receipt_seconds: metrics::histogram(
                "receipt_seconds",
                "From a call's arrival to its receipt",
            ),
            pool_seconds: metrics::histogram(
                "gateway_proof_seconds",
                "From a call's arrival to its proof's",
            ),
            observing: Mutex::new(()),
            refusals: causes.map(refusals).collect(),
        }
    }

    pub fn count(&self, refusal: &Refusal) {
        self.refusals[refusal.cause() as usize].inc();
    }

    pub fn observe(&self, waits: &[Waits]) {
        let _turn = self.observing.lock();
        for waits in waits {
            self.receipt_seconds.observe(waits.in_all.as_secs_f64());
            if let Some([for_proof, for_batch, for_commit]) = waits.stages {
                self.pool_seconds.observe(for_proof.as_secs_f64());
                Stage::Batch.observe(for_batch);
                Stage::Commit.observe(for_commit);
            }
        }
    }
}

pub(crate) fn show_figures(it: &Figures) {
    for (kind, figures) in Kind::ALL.iter().zip(it.calls) {
        let kind = format!("{kind:?}").to_lowercase();
        for (name, help, total) in [
            (
                "gateway_calls_served",
                "Calls that the gate let in",
                figures.served,
            ),
            (
                "gateway_calls_shed",
                "Calls refused because more come than leave",
                figures.shed,
            ),
        ] {
            let counter = metrics::counter_with(name, help, &[("kind", &kind)]);
            counter.inner().store(total, Relaxed);
        }
    }
    show_total(
        "transactions_taken_up",
        "Accepted jobs that it fetched from the replicas, or found in an older journal",
        it.taken_up,
    );
    show_total(
        "transactions_taken",
        "Jobs whose owner's signature or proof held",
        it.taken,
    );
    show_total(
        "transactions_folded",
        "Proofs verified and folded into batches",
        it.folded,
    );
    show_total(
        "transactions_receipted",
        "This gateway's jobs that committed",
        it.committed,
    );
    show_total(
        "transactions_proved_again",
        "Jobs that needed a new proof",
        it.proved_again,
    );
    show(
        "gateway_shedding",
        "1 while new jobs are refused because more come than leave",
        it.is_shedding,
    );
    show(
        "gateway_not_accepting_seconds",
        "How long it has been unable to call any payment accepted",
        it.obstacle.map_or(0, |(_, lasted)| lasted.as_secs()),
    );
    show(
        "stuck_seconds",
        "How long payments have waited or been turned away with none completing",
        it.stuck_for.as_secs(),
    );
    show(
        "gateway_refusing",
        "1 while wallets are sent to other gateways",
        it.unfit.is_some(),
    );
    show(
        "gateway_delay_ms",
        "What this gateway and its link add to a payment",
        it.delay.as_millis(),
    );
    show("gateway_jobs", "Transactions under way", it.jobs);
    show(
        "gateway_job_bytes",
        "The memory that they hold",
        it.job_bytes,
    );
    show("gateway_reads", "Reads that wait for a replica", it.reads);
    show(
        "gateway_listeners",
        "Calls that wait for a note",
        it.listeners,
    );
    show("gateway_accounts", "Accounts that it watches", it.accounts);
    show(
        "gateway_mailboxes",
        "Mailboxes that it watches",
        it.mailboxes,
    );
}
