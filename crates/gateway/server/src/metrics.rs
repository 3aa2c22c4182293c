use parking_lot::Mutex;
use tally_api::{Cause, Refusal};
use tally_gateway_machine::{Figures, Waits};
use tally_node::metrics::{self, Counter, Gauge, Histogram, Stage};

type Reading = fn(&Figures) -> u64;

const COUNTERS: [(&str, &str, Reading); 5] = [
    (
        "transactions_taken_up",
        "Jobs taken up from a gateway that failed",
        |it| it.taken_up,
    ),
    (
        "transactions_taken",
        "Jobs whose owner's signature or proof held",
        |it| it.taken,
    ),
    (
        "transactions_folded",
        "Proofs verified and folded into batches",
        |it| it.folded,
    ),
    (
        "transactions_receipted",
        "This gateway's jobs that committed",
        |it| it.committed,
    ),
    (
        "transactions_proved_again",
        "Jobs that needed a new proof",
        |it| it.proved_again,
    ),
];

const GAUGES: [(&str, &str, Reading); 11] = [
    (
        "gateway_shedding",
        "1 while new jobs are refused because more come than leave",
        |it| it.overload.is_some().into(),
    ),
    (
        "gateway_dormant_jobs",
        "Other gateways' jobs, kept in case they fail",
        |it| it.dormant_jobs as u64,
    ),
    (
        "gateway_lacks_standby",
        "1 while no other gateway takes copies of accepted jobs",
        |it| it.lacks_standby.into(),
    ),
    (
        "stuck_seconds",
        "How long payments have waited or been turned away with none completing",
        |it| it.stuck_for.as_secs(),
    ),
    (
        "gateway_refusing",
        "1 while wallets are sent to other gateways",
        |it| it.unfit.is_some().into(),
    ),
    (
        "gateway_delay_ms",
        "What this gateway and its link add to a payment",
        |it| it.delay.as_millis() as u64,
    ),
    ("gateway_jobs", "Transactions under way", |it| {
        it.jobs as u64
    }),
    ("gateway_job_bytes", "The memory that they hold", |it| {
        it.job_bytes as u64
    }),
    ("gateway_reads", "Reads that wait for a replica", |it| {
        it.reads as u64
    }),
    ("gateway_listeners", "Calls that wait for a note", |it| {
        it.listeners as u64
    }),
    (
        "gateway_accounts",
        "Accounts in the gateway's own copy",
        |it| it.accounts as u64,
    ),
];

pub(crate) struct Metrics {
    pub busy_microseconds: Counter,
    receipt_seconds: Histogram,
    pool_seconds: Histogram,
    /// Each histogram locks for each value, so threads that observe at once would keep parking.
    observing: Mutex<()>,
    /// By `Cause` number.
    refusals: Vec<Counter>,
    counters: [(Counter, Reading); COUNTERS.len()],
    gauges: [(Gauge, Reading); GAUGES.len()],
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
            counters: COUNTERS.map(|(name, help, read)| (metrics::counter(name, help), read)),
            gauges: GAUGES.map(|(name, help, read)| (metrics::gauge(name, help), read)),
        }
    }
}

impl Metrics {
    pub fn count(&self, refusal: &Refusal) {
        self.count_many(refusal, 1);
    }

    pub fn count_many(&self, refusal: &Refusal, calls: usize) {
        self.refusals[refusal.cause() as usize].inc_by(calls as u64);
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

    pub fn show(&self, before: &Figures, now: &Figures) {
        for (counter, read) in &self.counters {
            counter.inc_by(read(now) - read(before));
        }
        for (gauge, read) in &self.gauges {
            gauge.set(read(now) as i64);
        }
    }
}
