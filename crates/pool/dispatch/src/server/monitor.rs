//! The dispatcher's metrics and status.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tally_node::metrics::{counter_with, gauge_with, show, show_total};
use tally_node::{NodeStatus, fullness, status};

use super::Shared;
use crate::machine::{Class, Figures};

pub(super) fn show_figures(figures: &Figures) {
    let it = figures.counters;
    show_total("pool_refused", "Refusals, repeats included", it.refusals);
    show_total("pool_proofs", "Proofs made", it.proofs_made);
    show_total(
        "pool_proofs_wasted",
        "Proofs nobody could use",
        it.proofs_wasted,
    );
    show_total(
        "pool_second_attempts",
        "Jobs proved again",
        it.second_attempts,
    );
    show_total("pool_bad_witnesses", "Witnesses refused", it.bad_witnesses);
    show_total(
        "pool_bad_proofs",
        "Proofs that did not verify",
        it.bad_proofs,
    );
    show_total(
        "pool_given_up",
        "Witnesses that killed provers",
        it.given_up,
    );
    show_total(
        "pool_out_of_time",
        "Jobs dropped when their time ran out",
        it.out_of_time,
    );
    let it = figures;
    fullness::note_slots(it.slots_busy, it.slots_serving);
    show("pool_provers", "Provers that take jobs", it.provers_serving);
    show("pool_slots", "Their slots", it.slots_serving);
    show("pool_slots_busy", "Slots that hold a job", it.slots_busy);
    for (class, label) in Class::ALL
        .into_iter()
        .zip(["payment", "claim", "bulk_claim", "void"])
    {
        let labels = [("class", label)];
        let help = "Transactions that asked for a proof, each counted once";
        let offered = counter_with("pool_offered", help, &labels);
        offered.inner().store(it.counters.offered[class], Relaxed);
        let show = |name, help, value: u64| gauge_with(name, help, &labels).set(value as i64);
        let (queued, in_line) = (it.queued[class], it.in_line[class]);
        show("pool_queued", "Jobs that wait for a slot", queued);
        show("pool_in_line", "Ticket holders expected back", in_line);
        let ms = it.expected_wait[class].as_millis() as u64;
        show("pool_expected_wait_ms", "The wait quoted to a newcomer", ms);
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
        let older_prover = shared.with(|machine, _| machine.older_prover());
        let prover_keys = shared.with(|machine, _| machine.unchecked_keys());
        let alarm = shared.0.lock().deafness.alarm(Instant::now());
        NodeStatus {
            alarm,
            slow_provers: Some(shared.with(|machine, _| machine.slow_provers())),
            ready: !stopping && height.is_some(),
            state: state.to_owned(),
            details: serde_json::json!({
                "reference_height": height,
                "provers_serving": figures.provers_serving,
                "older_prover": older_prover,
                "prover_keys": prover_keys,
                "slots_serving": figures.slots_serving,
                "slots_busy": figures.slots_busy,
                "queued": figures.queued.total(),
                "in_line": figures.in_line.total(),
                "expected_wait_ms": figures.expected_wait.payments.as_millis() as u64,
                "offered": figures.counters.offered.total(),
                "proofs_made": figures.counters.proofs_made,
            }),
            ..NodeStatus::default()
        }
    });
}
