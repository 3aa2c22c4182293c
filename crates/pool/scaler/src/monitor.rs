//! What the scaler shows an operator: metrics, status, and a log line for each change of state.

use std::collections::BTreeMap;

use tally_node::metrics::{self, Counter, show};
use tally_node::{NodeStatus, status};

use crate::machine::{Alarm, Counts, Holding, Status};
use crate::store::{HISTORY, ROSTER};

pub(crate) struct Monitor {
    max_nodes: u32,
    failures: Counter,
    /// The last error of each task, until it next succeeds.
    errors: BTreeMap<&'static str, String>,
    state: &'static str,
    alarm: Option<String>,
}

impl Monitor {
    pub fn new(max_nodes: u32) -> Self {
        let failures = metrics::counter(
            "scaler_failures",
            "Provider calls and file writes that failed",
        );
        Self {
            max_nodes,
            failures,
            errors: BTreeMap::new(),
            state: "",
            alarm: None,
        }
    }

    pub fn outcome<T>(
        &mut self,
        task: &'static str,
        result: anyhow::Result<T>,
    ) -> Result<T, String> {
        match result {
            Ok(value) => {
                self.errors.remove(task);
                Ok(value)
            }
            Err(error) => {
                let error = format!("{error:#}");
                self.failures.inc();
                if self.errors.insert(task, error.clone()).as_ref() != Some(&error) {
                    tracing::warn!(task, error, "failed");
                }
                Err(error)
            }
        }
    }

    pub fn publish(&mut self, status: Status, alarm: Option<Alarm>) {
        let Status {
            wanted, holding, ..
        } = status;
        let Counts {
            serving,
            joining,
            missing,
            leaving,
        } = status.counts;
        show("provers_wanted", "The nodes that the scaler wants", wanted);
        show("provers_serving", "Nodes that a dispatcher has", serving);
        show("provers_joining", "Ordered, and not serving yet", joining);
        show("provers_missing", "Nodes that served, and left", missing);
        show("provers_leaving", "Draining or stopping", leaving);
        show("provers_max", "The most nodes allowed", self.max_nodes);
        let help = "1 while the scaler lacks the figures to size the pool";
        show("scaler_holding", help, holding.is_some());
        let reasons = BTreeMap::from([
            ("load", status.reasons.load),
            ("trend", status.reasons.trend),
            ("forecast", status.reasons.forecast),
            ("announced", status.reasons.announced),
            ("surge", status.reasons.surge),
            ("backlog", status.reasons.backlog),
            ("busy", status.reasons.busy),
            ("held", status.reasons.held),
        ]);
        for (reason, nodes) in &reasons {
            let help = "The nodes that each of the scaler's rules asks for";
            metrics::gauge_with("provers_needed", help, &[("reason", reason)]).set((*nodes).into());
        }
        let state = match holding {
            None => "scaling",
            Some(Holding::NoFigures) => "holding: no figures",
            Some(Holding::PartialFigures) => "holding: a dispatcher is silent",
            Some(Holding::NoListing) => "holding: no list of nodes",
        };
        if std::mem::replace(&mut self.state, state) != state {
            tracing::info!(state, "changed state");
        }
        let unsaved = || [ROSTER, HISTORY].iter().find_map(|it| self.errors.get(it));
        let alarm = alarm
            .map(|it| it.to_string())
            .or_else(|| unsaved().cloned());
        if std::mem::replace(&mut self.alarm, alarm.clone()) != alarm {
            match &alarm {
                Some(alarm) => tracing::warn!(alarm, "needs an operator"),
                None => tracing::info!("the alarm is over"),
            }
        }
        let status = NodeStatus {
            ready: matches!(holding, None | Some(Holding::PartialFigures)),
            state: state.to_owned(),
            alarm,
            details: serde_json::json!({
                "wanted": wanted, "serving": serving, "joining": joining, "missing": missing,
                "leaving": leaving, "offered_per_s": status.offered.round(), "needed": reasons,
            }),
            ..NodeStatus::default()
        };
        status::publish(move || status.clone());
    }
}
