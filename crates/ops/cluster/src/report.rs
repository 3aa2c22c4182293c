//! One node's line in `tally status` and on the live page.

use anyhow::Result;
use serde::Serialize;
use tally_node::{NodeStatus, Peer, Role};
use tally_protocol::RELEASE;

use crate::Layout;

#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    pub node: Peer,
    #[serde(flatten)]
    pub status: NodeStatus,
    /// Its alarm, whom it waits for, or why it did not answer.
    pub remarks: String,
}

impl NodeReport {
    /// The state of a node that did not answer.
    pub const UNREACHABLE: &str = "unreachable";

    pub fn new(node: Peer, answer: Result<NodeStatus>) -> Self {
        let (remarks, status) = match answer {
            Ok(status) => (remarks(&status), status),
            Err(error) => {
                let state = Self::UNREACHABLE.to_owned();
                (
                    format!("{error:#}"),
                    NodeStatus {
                        state,
                        ..NodeStatus::default()
                    },
                )
            }
        };
        Self {
            node,
            status,
            remarks,
        }
    }

    /// A node does not miss those who no longer talk to it. A replica is left to say whether it
    /// serves, since a rollback of all of them shows in that.
    pub(crate) fn mark_as_shut_out(&mut self) {
        let alarm = "its certificate is retired, so no node talks to it: give it its newest files";
        let alarms = [alarm.to_owned()]
            .into_iter()
            .chain(self.status.alarm.take());
        self.status.alarm = Some(Vec::from_iter(alarms).join("; "));
        self.status.ready &= self.node.role == Role::Replica;
        self.remarks = remarks(&self.status);
    }

    /// A gateway of 0.6.0 misses those that are upgraded, and its alarm would stop the rolling restart.
    pub(crate) fn excuse_older_gateways(reports: &mut [Self]) {
        let is_gateway = |it: &Self| it.node.role == Role::Gateway;
        let is_new = |it: &Self| it.status.release >= RELEASE;
        if !reports.iter().any(|it| is_gateway(it) && is_new(it)) {
            return;
        }
        let is_expected = |it: &mut String| it.starts_with("it can call no payment accepted");
        for it in reports
            .iter_mut()
            .filter(|it| is_gateway(it) && !is_new(it))
        {
            if let Some(alarm) = it.status.alarm.take_if(is_expected) {
                it.remarks = format!("until it is upgraded, {alarm}");
            }
        }
    }

    /// The one that says it leads. Of two, the one with the higher block.
    pub fn leader(reports: &[Self]) -> Option<Peer> {
        let leaders = reports.iter().filter(|it| it.status.leader);
        Some(leaders.max_by_key(|it| it.status.height)?.node)
    }

    /// Names the step that ends the others' wait for a replica that does not answer.
    pub(crate) fn way_out_of_wait(reports: &[Self], layout: &Layout) -> Option<String> {
        let is_awaited = |node: Peer| {
            (reports.iter()).any(|it| it.status.waiting_for.contains(&node.index))
                && !(reports.iter()).any(|it| it.node == node && it.has_answered())
        };
        let awaited = Vec::from_iter(layout.of(Role::Replica).filter(|it| is_awaited(it.node)));
        // With most disks empty, blocks are lost.
        let is_minority = 2 * awaited.len() < layout.of(Role::Replica).count();
        let place = awaited.first().filter(|_| is_minority)?;
        Some(format!(
            "the other replicas wait for {} at {}. Start it at its present address, with no data \
             if its machine is gone for good",
            place.node,
            place.address()?
        ))
    }

    pub fn has_answered(&self) -> bool {
        self.status.state != Self::UNREACHABLE
    }

    pub fn is_well(&self) -> bool {
        self.status.ready && self.status.alarm.is_none()
    }
}

fn remarks(status: &NodeStatus) -> String {
    let awaited = status
        .waiting_for
        .iter()
        .map(|&index| Peer::replica(index).to_string());
    let awaited = awaited.collect::<Vec<_>>().join(", ");
    let alarm = status.alarm.as_ref().map(|alarm| format!("ALARM: {alarm}"));
    let waiting = (!awaited.is_empty()).then(|| format!("waiting for {awaited}"));
    let slow = status.slow_provers.iter().flat_map(|it| &it.named);
    alarm
        .into_iter()
        .chain(waiting)
        .chain(slow.map(|(name, ms)| format!("{name} takes {ms} ms a proof")))
        .chain(status.progress.iter().map(ToString::to_string))
        .collect::<Vec<_>>()
        .join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_gateway_is_excused_only_for_missing_an_upgraded_one() {
        let gateway = |release, alarm: Option<&str>| {
            let status = NodeStatus {
                ready: true,
                release,
                alarm: alarm.map(str::to_owned),
                ..NodeStatus::default()
            };
            NodeReport::new(Peer::new(Role::Gateway, 0), Ok(status))
        };
        let (old, missing) = (RELEASE - 1, "it can call no payment accepted: no answer");
        for (own, alarm, other, is_well) in [
            (old, missing, RELEASE, true),
            (old, missing, old, false),
            (old, "its disk is full", RELEASE, false),
            (RELEASE, missing, RELEASE, false),
        ] {
            let mut reports = [gateway(own, Some(alarm)), gateway(other, None)];
            NodeReport::excuse_older_gateways(&mut reports);
            assert_eq!(reports[0].is_well(), is_well, "{own} {alarm} {other}");
        }
    }
}
