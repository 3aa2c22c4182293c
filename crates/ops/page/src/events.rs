//! What has changed from one look at the nodes to the next.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use tally_cluster::{NodeReport, Verdict};
use tally_node::Peer;

const KEPT_EVENTS: usize = 50;

#[derive(Debug, Serialize)]
pub struct Event {
    time_ms: u64,
    what: String,
}

#[derive(Default)]
pub struct Events {
    /// The run of each node's process when it last answered, and whether it still does.
    runs: BTreeMap<Peer, (u32, bool)>,
    leader: Option<Peer>,
    /// When payments stopped working, unless they work.
    outage_since_ms: Option<u64>,
    /// Newest first.
    pub recent: VecDeque<Event>,
}

impl Events {
    pub fn handle_reports(&mut self, time_ms: u64, reports: &[NodeReport]) {
        let mut changes = Vec::new();
        for report @ NodeReport { node, status, .. } in reports {
            let run = report.has_answered().then_some(status.run);
            let before = self.runs.get(node).copied();
            let change = match (before, run) {
                (Some((_, true)), None) => Some("stopped answering"),
                (Some((earlier, _)), Some(run)) if earlier != run => Some("restarted"),
                (Some((_, false)), Some(_)) => Some("answers again"),
                _ => None,
            };
            changes.extend(change.map(|change| format!("{node} {change}")));
            let known = run.or(before.map(|(earlier, _)| earlier));
            self.runs
                .extend(known.map(|known| (*node, (known, run.is_some()))));
        }

        if let Some(leader) = NodeReport::leader(reports)
            && let Some(earlier) = self.leader.replace(leader)
            && earlier != leader
        {
            changes.push(format!("{leader} took the lead from {earlier}"));
        }
        changes.into_iter().for_each(|what| self.add(time_ms, what));
    }

    /// Takes each verdict that differs from the one before.
    pub fn handle_verdict(&mut self, time_ms: u64, verdict: &Verdict) {
        if !verdict.payments_work {
            self.outage_since_ms.get_or_insert(time_ms);
            self.add(time_ms, verdict.to_string());
        } else if let Some(since_ms) = self.outage_since_ms.take() {
            let seconds = time_ms.saturating_sub(since_ms).div_ceil(1000);
            self.add(time_ms, format!("Payments work again, after {seconds} s"));
        }
    }

    fn add(&mut self, time_ms: u64, what: String) {
        self.recent.truncate(KEPT_EVENTS - 1);
        self.recent.push_front(Event { time_ms, what });
    }
}

#[cfg(test)]
mod tests {
    use anyhow::Context;
    use tally_node::NodeStatus;

    use super::*;

    #[test]
    fn crashes_pauses_and_new_leaders_are_told_apart() {
        let mut events = Events::default();
        let looks = [
            ([Some(1), Some(1)], 0),
            ([None, Some(1)], 1),
            ([Some(1), Some(2)], 1),
        ];
        for (runs, leader) in looks {
            let report = |(index, run): (u32, Option<u32>)| {
                let status = run.map(|run| NodeStatus {
                    run,
                    leader: index == leader,
                    ..NodeStatus::default()
                });
                NodeReport::new(Peer::replica(index), status.context("silent"))
            };
            events.handle_reports(0, &(0..).zip(runs).map(report).collect::<Vec<_>>());
        }
        let told: Vec<_> = events.recent.iter().rev().map(|it| &it.what).collect();
        assert_eq!(
            told,
            [
                "replica-0 stopped answering",
                "replica-1 took the lead from replica-0",
                "replica-0 answers again",
                "replica-1 restarted"
            ]
        );
    }
}
