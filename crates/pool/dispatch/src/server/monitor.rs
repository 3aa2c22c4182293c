//! The dispatcher's metrics and status.

use tally_node::metrics::{Counter, Gauge, counter, counter_with, gauge, gauge_with};
use tally_node::{NodeStatus, status};

use super::Shared;
use crate::machine::{Class, Figures};

type Reading = Box<dyn Fn(&Figures) -> u64 + Send + Sync>;

pub(super) struct Metrics {
    /// Each with the total that it was last given.
    counters: Vec<(Counter, Reading, u64)>,
    gauges: Vec<(Gauge, Reading)>,
}

impl Metrics {
    pub fn new() -> Self {
        let mut metrics = Self {
            counters: Vec::new(),
            gauges: Vec::new(),
        };
        let mut count = |name, help, read: fn(&Figures) -> u64| {
            metrics
                .counters
                .push((counter(name, help), Box::new(read), 0));
        };
        count("pool_refused", "Refusals, repeats included", |f| {
            f.counters.refusals
        });
        count("pool_proofs", "Proofs made", |f| f.counters.proofs_made);
        count("pool_proofs_wasted", "Proofs nobody could use", |f| {
            f.counters.proofs_wasted
        });
        count("pool_second_attempts", "Jobs proved again", |f| {
            f.counters.second_attempts
        });
        count("pool_bad_witnesses", "Witnesses refused", |f| {
            f.counters.bad_witnesses
        });
        count("pool_bad_proofs", "Proofs that did not verify", |f| {
            f.counters.bad_proofs
        });
        count("pool_given_up", "Witnesses that killed provers", |f| {
            f.counters.given_up
        });
        count(
            "pool_out_of_time",
            "Jobs dropped when their time ran out",
            |f| f.counters.out_of_time,
        );

        let mut show = |name, help, read: fn(&Figures) -> u64| {
            metrics.gauges.push((gauge(name, help), Box::new(read)));
        };
        show("pool_provers", "Provers that take jobs", |f| {
            f.provers_serving.into()
        });
        show("pool_slots", "Their slots", |f| f.slots_serving.into());
        show("pool_slots_busy", "Slots that hold a job", |f| {
            f.slots_busy.into()
        });

        for (class, label) in [
            (Class::Payment, "payment"),
            (Class::Claim, "claim"),
            (Class::BulkClaim, "bulk_claim"),
        ] {
            let labels = [("class", label)];
            let help = "Transactions that asked for a proof, each counted once";
            let read = Box::new(move |f: &Figures| f.counters.offered[class]);
            metrics
                .counters
                .push((counter_with("pool_offered", help, &labels), read, 0));

            let mut show = |name, help, read: fn(&Figures, Class) -> u64| {
                let read = Box::new(move |figures: &Figures| read(figures, class));
                metrics.gauges.push((gauge_with(name, help, &labels), read));
            };
            show("pool_queued", "Jobs that wait for a slot", |f, class| {
                f.queued[class]
            });
            show(
                "pool_in_line",
                "Ticket holders expected back",
                |f, class| f.in_line[class],
            );
            show(
                "pool_expected_wait_ms",
                "The wait quoted to a newcomer",
                |f, class| f.expected_wait[class].as_millis() as u64,
            );
        }
        metrics
    }

    pub fn update(&mut self, figures: &Figures) {
        for (counter, read, last) in &mut self.counters {
            let total = read(figures);
            counter.inc_by(total - std::mem::replace(last, total));
        }
        for (gauge, read) in &self.gauges {
            gauge.set(read(figures) as i64);
        }
    }
}

pub(super) fn publish_status(shared: Shared) {
    status::publish(move || {
        let (figures, stopping, height) = shared.with(|machine, now| {
            (
                machine.figures(now),
                machine.is_stopping(),
                machine.height(),
            )
        });
        let state = match (stopping, height) {
            (true, _) => "draining",
            (false, None) => "waiting for a block",
            (false, Some(_)) => "serving",
        };
        let Figures {
            counters,
            queued,
            in_line,
            ..
        } = figures;
        NodeStatus {
            ready: !stopping && height.is_some(),
            state: state.to_owned(),
            details: serde_json::json!({
                "reference_height": height,
                "provers_serving": figures.provers_serving,
                "slots_serving": figures.slots_serving,
                "slots_busy": figures.slots_busy,
                "queued": queued.total(),
                "in_line": in_line.total(),
                "expected_wait_ms": figures.expected_wait.payments.as_millis() as u64,
                "offered": counters.offered.total(),
                "proofs_made": counters.proofs_made,
            }),
            ..NodeStatus::default()
        }
    });
}
