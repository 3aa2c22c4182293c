//! Whether payments work, judged from what every node reports at one moment.

use std::{collections::BTreeMap, fmt};

use futures::future::join_all;
use serde::Serialize;
use tally_node::{Peer, Role};
use tally_timing::STALL;

use crate::{NodeReport, Operator, Reading};

pub struct Survey {
    pub reports: Vec<NodeReport>,
    /// Of the nodes that answered.
    pub readings: BTreeMap<Peer, Reading>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub payments_work: bool,
    /// Why they do not, or else what puts them at risk.
    pub reasons: Vec<String>,
}

impl Operator {
    pub async fn survey(&self) -> Survey {
        let read = async |node| Some((node, Reading::parse(&self.metrics(node).await.ok()?)));
        let nodes = self.layout().0.iter().map(|place| place.node);
        let (readings, reports) = tokio::join!(join_all(nodes.map(read)), self.reports());
        Survey {
            reports,
            readings: readings.into_iter().flatten().collect(),
        }
    }
}

impl Survey {
    pub fn verdict(&self) -> Verdict {
        let outage = self.outage();
        Verdict {
            payments_work: outage.is_none(),
            reasons: outage.map_or_else(|| self.risks(), |why| vec![why]),
        }
    }

    /// The first cause on a payment's way back from the ledger, since each also brings on the later ones.
    fn outage(&self) -> Option<String> {
        let (ready, replicas) = (
            self.ready(Role::Replica).count(),
            self.of(Role::Replica).count(),
        );
        let leads = self.ready(Role::Replica).any(|it| it.status.leader);
        if ready <= replicas / 2 || !leads {
            return Some(format!(
                "the chain has stalled, with {ready} of {replicas} replicas ready"
            ));
        }
        if self.ready(Role::Gateway).next().is_none() {
            return Some("no gateway serves wallets".to_owned());
        }
        let slots = self
            .ready(Role::Dispatcher)
            .map(|it| self.metric(it, "pool_slots"));
        if slots.sum::<f64>() == 0.0 {
            return Some("the pool has no provers".to_owned());
        }
        // An idle gateway shows nothing either way, so one that is stuck is enough.
        self.ready(Role::Gateway).find_map(|gateway| {
            let stuck = self.metric(gateway, "stuck_seconds");
            let why = || {
                format!(
                    "{} has payments waiting, and no receipt for {stuck:.0} s",
                    gateway.node
                )
            };
            (stuck > 2.0 * STALL.as_secs_f64()).then(why)
        })
    }

    fn risks(&self) -> Vec<String> {
        let majority = self.of(Role::Replica).count() / 2 + 1;
        let no_spare = self.ready(Role::Replica).count() == majority;
        let no_spare = no_spare.then(|| "there is no spare replica".to_owned());
        let quoted = |it| self.metric(it, r#"pool_expected_wait_ms{class="payment"}"#) / 1000.0;
        // Gateways send nothing to one that has no provers, whose quote grows for ever.
        let is_staffed = |it: &&NodeReport| self.metric(it, "pool_slots") > 0.0;
        let staffed = self.of(Role::Dispatcher).filter(is_staffed);
        let wait = staffed.map(quoted).fold(0.0, f64::max);
        let queue =
            (wait > STALL.as_secs_f64()).then(|| format!("they wait {wait:.0} s for the pool"));
        let alarmed = self.reports.iter().filter(|it| it.status.alarm.is_some());
        let alarms = alarmed.map(|it| format!("{} has an alarm", it.node));
        // Each replica judges all of them, and one voice for each is enough.
        let judged = self
            .of(Role::Replica)
            .filter_map(|it| it.status.details["slow"].as_array());
        let slow = judged
            .flatten()
            .filter_map(|it| it.as_str()?.split_once(':'));
        let slow: BTreeMap<_, _> = slow.collect();
        let slow = slow
            .into_iter()
            .map(|(node, why)| format!("{node} is slow:{why}"));
        no_spare
            .into_iter()
            .chain(queue)
            .chain(slow)
            .chain(alarms)
            .collect()
    }

    fn of(&self, role: Role) -> impl Iterator<Item = &NodeReport> {
        self.reports.iter().filter(move |it| it.node.role == role)
    }

    fn ready(&self, role: Role) -> impl Iterator<Item = &NodeReport> {
        self.of(role).filter(|it| it.status.ready)
    }

    fn metric(&self, report: &NodeReport, name: &str) -> f64 {
        let reading = self.readings.get(&report.node);
        reading.and_then(|it| it.get(name)).unwrap_or(0.0)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.payments_work, self.reasons.join(", and ")) {
            (true, risks) if risks.is_empty() => write!(f, "Payments work"),
            (true, risks) => write!(f, "Payments work, but {risks}"),
            (false, why) => write!(f, "Payments do not work: {why}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_node::NodeStatus;

    use super::*;

    /// The verdict on a network with one gateway and one dispatcher, which both report `metrics`.
    fn verdict(down: &[Peer], metrics: &str) -> String {
        survey(down, metrics).verdict().to_string()
    }

    fn survey(down: &[Peer], metrics: &str) -> Survey {
        let [a, b, c] = [0, 1, 2].map(Peer::replica);
        let nodes = [a, b, c, Peer::gateway(0), Peer::dispatcher(0)];
        let status = |node| NodeStatus {
            ready: !down.contains(&node),
            leader: node == a,
            ..NodeStatus::default()
        };
        Survey {
            reports: nodes
                .map(|node| NodeReport::new(node, Ok(status(node))))
                .into(),
            readings: nodes.map(|node| (node, Reading::parse(metrics))).into(),
        }
    }

    #[test]
    fn only_a_dispatcher_with_provers_says_how_long_payments_wait() {
        let quote = r#"tally_pool_expected_wait_ms{class="payment"} 20000"#;
        for (slots, is_slow) in [(0, false), (1, true)] {
            let (mut survey, node) = (survey(&[], "tally_pool_slots 4"), Peer::dispatcher(1));
            let status = survey.reports[4].status.clone();
            survey.reports.push(NodeReport::new(node, Ok(status)));
            let metrics = format!("tally_pool_slots {slots}\n{quote}");
            survey.readings.insert(node, Reading::parse(&metrics));
            assert_eq!(survey.verdict().to_string().contains("20 s"), is_slow);
        }
    }

    #[test]
    fn ready_nodes_are_not_enough() {
        assert_eq!(verdict(&[], "tally_pool_slots 4"), "Payments work");
        assert!(verdict(&[], "tally_pool_slots 0").ends_with("no provers"));
        let empty_blocks = verdict(&[], "tally_pool_slots 4\ntally_stuck_seconds 9");
        assert!(empty_blocks.ends_with("no receipt for 9 s"));
    }

    #[test]
    fn the_root_cause_is_named_and_a_risk_is_not_an_outage() {
        let (slots, gateway) = ("tally_pool_slots 4", Peer::gateway(0));
        let [b, c] = [1, 2].map(Peer::replica);
        assert!(verdict(&[b, c, gateway], slots).contains("stalled, with 1 of 3"));
        assert!(verdict(&[gateway], slots).contains("no gateway"));
        assert_eq!(
            verdict(&[b], slots),
            "Payments work, but there is no spare replica"
        );
    }
}
