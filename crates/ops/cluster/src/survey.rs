//! Whether payments work, judged from what every node reports at one moment.

use std::{collections::BTreeMap, fmt, time::Duration};

use futures::future::join_all;
use serde::Serialize;
use tally_node::{Peer, Role};
use tally_timing::STALL;

use crate::{Fullness, Layout, NodeReport, Operator, Reading, charters::Retirements};

/// A checkpoint comes every minute, or every eight while blocks are stretched.
const OLD_BACKUP: Duration = Duration::from_secs(30 * 60);

pub struct Survey {
    pub reports: Vec<NodeReport>,
    /// Of the nodes that answered.
    pub readings: BTreeMap<Peer, Reading>,
    retirements: Retirements,
    layout: Layout,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub payments_work: bool,
    /// Why they do not, or else what puts them at risk.
    pub reasons: Vec<Reason>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Reason {
    /// The same for as long as the trouble lasts.
    pub what: String,
    /// How it goes on, with figures that change.
    pub detail: String,
}

impl Reason {
    pub fn new(what: impl Into<String>, detail: impl Into<String>) -> Self {
        let (what, detail) = (what.into(), detail.into());
        Self { what, detail }
    }
}

impl Verdict {
    pub fn is_same_state(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.reasons.iter().map(|reason| &reason.what));
        own.eq(others)
    }
}

impl Operator {
    pub async fn survey(&self) -> Survey {
        let read = async |node| Some((node, Reading::parse(&self.metrics(node).await.ok()?)));
        let nodes = self.layout().nodes();
        let (readings, mut reports) = tokio::join!(join_all(nodes.map(read)), self.reports());
        NodeReport::excuse_older_gateways(&mut reports);
        let retirements = self.retirements();
        (reports.iter_mut().filter(|it| retirements.shut_out(it)))
            .for_each(NodeReport::mark_as_shut_out);
        Survey {
            reports,
            readings: readings.into_iter().flatten().collect(),
            retirements,
            layout: self.layout().clone(),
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

    pub fn fullness(&self) -> Vec<Fullness> {
        Fullness::of_roles(&self.reports)
    }

    /// And how many there are in all. An added replica votes only once it has caught up.
    fn ready_voters(&self) -> (Vec<Peer>, usize) {
        let leader = self.ready(Role::Replica).find(|it| it.status.leader);
        let voters = leader.and_then(|it| it.status.details["voters"].as_array());
        let votes = |it: &&NodeReport| voters.is_none_or(|all| all.contains(&it.node.index.into()));
        let ready = self
            .ready(Role::Replica)
            .filter(votes)
            .map(|it| it.node)
            .collect();
        (
            ready,
            voters.map_or(self.of(Role::Replica).count(), Vec::len),
        )
    }

    /// The first cause on a payment's way back from the ledger, since each also brings on the later ones.
    fn outage(&self) -> Option<Reason> {
        let (ready, replicas) = self.ready_voters();
        let ready = ready.len();
        let leads = self.ready(Role::Replica).any(|it| it.status.leader);
        if ready <= replicas / 2 || !leads {
            // A replica that has lost its majority is not ready either, though nothing is wrong with it.
            let silent = self.of(Role::Replica).filter(|it| !it.has_answered());
            let mut detail = match Vec::from_iter(silent.map(|it| it.node.to_string())).join(", ") {
                names if names.is_empty() => format!(", with {ready} of {replicas} replicas ready"),
                names => format!(", with no answer from {names}"),
            };
            // A gateway is ready only while it reaches a replica.
            if !self.of(Role::Replica).any(NodeReport::has_answered)
                && let Some(gateway) = self.ready(Role::Gateway).next()
            {
                let node = gateway.node;
                detail +=
                    &format!(". But {node} serves, so this folder may have their old addresses");
            }
            if let Some(step) = NodeReport::way_out_of_wait(&self.reports, &self.layout) {
                detail = format!(", since {step}");
            }
            return Some(Reason::new("the chain has stalled", detail));
        }
        // No observer of their rollback would talk to them.
        if (self.ready(Role::Replica)).all(|it| self.retirements.shut_out(it)) {
            return Some(Reason::new(
                "the replicas serve with retired certificates",
                ". They were rolled back: give them their newest \
                 keys and certificates again, and run `tally backup resume`",
            ));
        }
        if self.ready(Role::Gateway).next().is_none() {
            return Some(Reason::new("no gateway serves wallets", ""));
        }

        if !self.of(Role::Dispatcher).any(NodeReport::has_answered) {
            return Some(Reason::new("no dispatcher answers", ""));
        }
        let slots = |it| self.metric(it, "pool_slots");
        let has_slots = self.of(Role::Dispatcher).any(|it| slots(it) > 0.0);
        if has_slots && self.ready(Role::Dispatcher).next().is_none() {
            return Some(Reason::new("no dispatcher is ready", ""));
        }
        if self.ready(Role::Dispatcher).all(|it| slots(it) == 0.0) {
            // A prover that is late with a proof gets no other, so its slots do not count.
            let is_busy = |it| self.metric(it, "pool_slots_busy") > 0.0;
            return Some(match self.ready(Role::Dispatcher).any(is_busy) {
                true => Reason::new("every prover is late with its proofs", ""),
                false => Reason::new("the pool has no provers", ""),
            });
        }
        // An idle gateway shows nothing either way, so one that is stuck is enough.
        self.ready(Role::Gateway).find_map(|gateway| {
            let stuck = self.metric(gateway, "stuck_seconds");
            let why = || {
                let what = format!("{} has payments waiting", gateway.node);
                Reason::new(what, format!(", and no receipt for {stuck:.0} s"))
            };
            (stuck > 2.0 * STALL.as_secs_f64()).then(why)
        })
    }

    /// A gateway that has yet to pass accepted payments on to another, so that no gateway should be
    /// stopped. A network's only gateway finishes them before it stops.
    pub fn unsettled_gateway(&self) -> Option<Reason> {
        let gateway = self.of(Role::Gateway).find(|it| {
            let details = &it.status.details;
            details["holds_last_copies"] == true && details["peers"] != 0
        })?;
        let what = format!(
            "{} holds the last copies of accepted payments",
            gateway.node
        );
        Some(Reason::new(what, ""))
    }

    fn risks(&self) -> Vec<Reason> {
        let (ready, voters) = self.ready_voters();
        let is_up = |node: Peer| match node.role {
            Role::Replica => ready.contains(&node),
            role => self.ready(role).any(|it| it.node == node),
        };
        let no_spare = ready.len() == voters / 2 + 1;
        let no_spare = no_spare.then(|| Reason::new("there is no spare replica", ""));
        let quoted = |it| self.metric(it, r#"pool_expected_wait_ms{class="payment"}"#) / 1000.0;
        // Gateways send nothing to one that has no provers, whose quote grows for ever.
        let is_staffed = |it: &&NodeReport| self.metric(it, "pool_slots") > 0.0;
        let staffed = self.of(Role::Dispatcher).filter(is_staffed);
        let wait = staffed.map(quoted).fold(0.0, f64::max);
        let queue = (wait > STALL.as_secs_f64())
            .then(|| Reason::new("payments wait", format!(" {wait:.0} s for the pool")));
        let refuses = |it| self.metric(it, "gateway_shedding") > 0.0;
        let refusing = (self.of(Role::Gateway).any(refuses))
            .then(|| Reason::new("the gateways turn some away", ""));
        let alarmed = self.reports.iter().filter(|it| it.status.alarm.is_some());
        let alarms = alarmed.map(|it| Reason::new(format!("{} has an alarm", it.node), ""));
        // Each replica judges all of them, and one voice for each is enough.
        let judged = self
            .of(Role::Replica)
            .filter_map(|it| it.status.details["slow"].as_array());
        let slow: BTreeMap<_, _> = judged
            .flatten()
            .map(|it| (it["replica"].as_u64(), it))
            .collect();
        let slow = slow.into_iter().filter_map(|(index, it)| {
            let detail = format!(": {} ({} ms)", it["why"].as_str()?, it["ms"]);
            Some(Reason::new(format!("replica-{} is slow", index?), detail))
        });
        no_spare
            .into_iter()
            .chain(self.layout.zone_risks(voters, is_up))
            .chain(self.unsettled_gateway())
            .chain(self.fullness().iter().filter_map(Fullness::risk))
            .chain(refusing)
            .chain(queue)
            .chain(slow)
            .chain(self.slow_provers())
            .chain(alarms)
            .chain(self.backup_risks())
            .collect()
    }

    fn slow_provers(&self) -> Option<Reason> {
        let all = (self.reports.iter()).filter_map(|it| it.status.slow_provers.as_ref());
        let (name, ms) = all.clone().flat_map(|it| &it.named).max_by_key(|it| it.1)?;
        Some(match all.map(|it| it.count).sum::<usize>() {
            1 => Reason::new(
                format!("the prover {name} is slow"),
                format!(" ({ms} ms a proof)"),
            ),
            count => Reason::new(
                "provers are slow",
                format!(": {count} of them, such as {name} ({ms} ms a proof)"),
            ),
        })
    }

    /// A replica that was set up from an old copy of its folder may lack the others' store.
    fn backup_risks(&self) -> impl Iterator<Item = Reason> {
        let read = |it: &NodeReport, name| self.readings.get(&it.node)?.get(name);
        let replicas =
            || (self.ready(Role::Replica)).filter(|it| self.readings.contains_key(&it.node));
        let shares_disk = move |it: &NodeReport| read(it, "store_shares_disk");
        let some_store_is_apart = replicas().any(|it| shares_disk(it) == Some(0.0));
        let saved = move |it: &NodeReport| read(it, "store_backup_timestamp_seconds");
        let now = tally_timing::unix_time().as_secs_f64();
        replicas().filter_map(move |it| {
            let age = saved(it).filter(|at| *at > 0.0).map_or(0.0, |at| now - at);
            let (what, detail) = if read(it, "store_backup_height").is_none() {
                ("makes no backups", String::new())
            } else if age > OLD_BACKUP.as_secs_f64() {
                (
                    "has made no backup",
                    format!(" for {:.0} minutes", age / 60.0),
                )
            } else if some_store_is_apart && shares_disk(it) == Some(1.0) {
                ("backs up only to its own disk", String::new())
            } else {
                return None;
            };
            Some(Reason::new(format!("{} {what}", it.node), detail))
        })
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
        let reasons = self
            .reasons
            .iter()
            .map(|it| format!("{}{}", it.what, it.detail));
        match (
            self.payments_work,
            reasons.collect::<Vec<_>>().join(", and "),
        ) {
            (true, risks) if risks.is_empty() => write!(f, "Payments work"),
            (true, risks) => write!(f, "Payments work, but {risks}"),
            (false, why) => write!(f, "Payments do not work: {why}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tally_node::NodeStatus;
    use tally_protocol::{Retired, testing::TestNetwork};

    use super::*;

    /// The verdict on a network with one gateway and one dispatcher, which both report `metrics`.
    fn verdict(down: &[Peer], metrics: &str) -> String {
        survey(down, metrics).verdict().to_string()
    }

    fn survey(down: &[Peer], metrics: &str) -> Survey {
        let [a, b, c] = [0, 1, 2].map(Peer::replica);
        let nodes = [a, b, c, Peer::gateway(0), Peer::dispatcher(0)];
        let metrics = format!("tally_store_backup_height 9\n{metrics}");
        let status = |node| NodeStatus {
            ready: !down.contains(&node),
            leader: node == a,
            ..NodeStatus::default()
        };
        Survey {
            reports: nodes
                .map(|node| NodeReport::new(node, Ok(status(node))))
                .into(),
            readings: nodes.map(|node| (node, Reading::parse(&metrics))).into(),
            layout: Layout::default(),
            retirements: Retirements {
                charter: TestNetwork::default().keyring().keys(),
                authority_serial: 0,
            },
        }
    }

    #[test]
    fn replicas_that_all_serve_with_retired_certificates_are_an_outage() {
        let mut survey = survey(&[], "tally_pool_slots 4");
        for replica in [0, 1, 2].map(Peer::replica) {
            assert!(survey.verdict().payments_work);
            let (node, serial) = (replica.to_string(), 1);
            (Arc::make_mut(&mut survey.retirements.charter).retired).push(Retired { node, serial });
        }
        assert!(!survey.verdict().payments_work);
        assert!(survey.verdict().to_string().contains("rolled back"));
        (survey.reports.iter_mut()).for_each(|it| it.status.certificate = 1);
        assert!(survey.verdict().payments_work);

        survey.retirements.authority_serial = 2;
        for (authorities, is_old_trusted) in [(2, true), (1, false)] {
            let charter = Arc::make_mut(&mut survey.retirements.charter);
            charter.tls_authorities = vec![Vec::new(); authorities];
            assert_eq!(survey.verdict().payments_work, is_old_trusted);
        }
    }

    #[test]
    fn added_replicas_that_do_not_vote_yet_are_not_missed() {
        let mut survey = survey(&[Peer::replica(1)], "tally_pool_slots 4");
        survey.reports[0].status.details = serde_json::json!({ "voters": [0, 1, 2] });
        let unstarted = |it| NodeReport::new(Peer::replica(it), Err(anyhow::anyhow!("refused")));
        survey.reports.extend([3, 4].map(unstarted));
        let said = survey.verdict().to_string();
        assert_eq!(said, "Payments work, but there is no spare replica");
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
            assert_eq!(
                survey.verdict().to_string().contains("payments wait 20 s"),
                is_slow
            );
        }
    }

    #[test]
    fn a_replica_that_backs_up_nothing_late_or_unlike_the_others_is_named() {
        let said = |metrics: &str| {
            let mut survey = survey(&[], "tally_pool_slots 4\ntally_store_shares_disk 0");
            (survey.readings).insert(Peer::replica(1), Reading::parse(metrics));
            survey.verdict().to_string()
        };
        assert_eq!(said(""), "Payments work, but replica-1 makes no backups");
        let with = |metric| {
            said(&format!(
                "tally_store_backup_height 9\ntally_store_{metric}"
            ))
        };
        assert!(with("shares_disk 1").ends_with("replica-1 backs up only to its own disk"));
        assert!(with("backup_timestamp_seconds 5").contains("replica-1 has made no backup for"));
        assert_eq!(with("shares_disk 0"), "Payments work");
    }

    #[test]
    fn a_state_lasts_while_only_its_figures_change() {
        let stuck =
            |s| survey(&[], &format!("tally_pool_slots 4\ntally_stuck_seconds {s}")).verdict();
        assert!(stuck(9).is_same_state(&stuck(10)));
        let no_spare = survey(&[Peer::replica(1)], "tally_pool_slots 4").verdict();
        assert!(!no_spare.is_same_state(&stuck(0)) && !no_spare.is_same_state(&stuck(9)));
    }

    #[test]
    fn a_stall_names_the_replicas_that_are_down_and_not_the_one_that_waits_for_them() {
        let mut survey = survey(&[Peer::replica(0)], "tally_pool_slots 4");
        for report in &mut survey.reports[1..3] {
            *report = NodeReport::new(report.node, Err(anyhow::anyhow!("refused")));
        }
        let said = survey.verdict().to_string();
        assert!(said.ends_with("stalled, with no answer from replica-1, replica-2"));
    }

    #[test]
    fn a_folder_that_reaches_no_replica_is_doubted_while_a_gateway_serves() {
        for (down, is_doubted) in [(&[][..], true), (&[Peer::gateway(0)], false)] {
            let mut survey = survey(down, "tally_pool_slots 4");
            for report in &mut survey.reports[..3] {
                *report = NodeReport::new(report.node, Err(anyhow::anyhow!("refused")));
            }
            let verdict = survey.verdict();
            assert!(!verdict.payments_work);
            assert_eq!(verdict.to_string().contains("old addresses"), is_doubted);
        }
    }

    #[test]
    fn ready_nodes_are_not_enough() {
        assert_eq!(verdict(&[], "tally_pool_slots 4"), "Payments work");
        assert!(verdict(&[], "tally_pool_slots 0").ends_with("no provers"));
        let late = verdict(&[], "tally_pool_slots 0\ntally_pool_slots_busy 4");
        assert!(late.ends_with("late with its proofs"), "{late}");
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
