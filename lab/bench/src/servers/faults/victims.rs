//! Chooses whom a fault hits.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tally_cluster::NodeReport;
use tally_node::Peer;
use tokio::{task::block_in_place, time::timeout};

use super::{Faults, Victims};
use crate::{
    draws::Stream,
    workload::{Action, Fault, Target},
};

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

impl Faults {
    pub(super) fn candidates(&self, target: Target) -> Vec<Peer> {
        let cluster = &self.servers.cluster;
        match (target, target.server_role()) {
            (_, Some(role)) => cluster.nodes_of(role),
            (Target::Everything | Target::Zone, _) => {
                cluster.pids().into_iter().map(|(node, _)| node).collect()
            }
            _ => Vec::new(),
        }
    }

    /// It may be under a fault itself.
    pub(super) async fn find_leader(&self) -> Option<Peer> {
        NodeReport::leader(&self.reports_of(self.candidates(Target::Leader)).await)
    }

    /// Of the candidates that are under no fault and answer in time.
    pub(super) async fn ask_statuses(&self, target: Target) -> Vec<NodeReport> {
        if target == Target::Everything {
            return Vec::new();
        }
        let mut nodes = self.candidates(target);
        block_in_place(|| nodes.retain(|node| !self.ailing.lock().contains_key(node)));
        self.reports_of(nodes).await
    }

    async fn reports_of(&self, nodes: Vec<Peer>) -> Vec<NodeReport> {
        let ask = async |node| {
            let status = timeout(STATUS_TIMEOUT, self.servers.cluster.status(node)).await;
            NodeReport::new(node, status.unwrap_or_else(|late| Err(late.into())))
        };
        join_all(nodes.into_iter().map(ask)).await
    }

    pub(super) fn choose(
        &self,
        fault: &Fault,
        statuses: &[NodeReport],
        ailing: &BTreeMap<Peer, Action>,
        rng: &mut Stream,
    ) -> Victims {
        let mut nodes = self.candidates(fault.target);
        nodes.retain(|&node| {
            !ailing.contains_key(&node) && self.servers.cluster.pid(node).is_some()
        });
        if fault.target == Target::Zone {
            let zones = self.servers.zones;
            let leader = NodeReport::leader(statuses).or_else(|| nodes.choose(rng).copied());
            let (zone, mut provers) = (leader.map(|it| zones.of(it)), self.servers.pool.serving());
            nodes.retain(|&node| Some(zones.of(node)) == zone);
            provers.retain(|&prover| Some(zones.of(Peer::prover(prover))) == zone);
            return Victims {
                nodes,
                provers,
                zone,
            };
        }
        if matches!(fault.target, Target::Provers | Target::Everything) {
            let serving = self.servers.pool.serving();
            let share = fault.share.map_or(1.0, |share| share.0);
            // Less a rounding error, or 7% of 100 would be 8.
            let count = (serving.len() as f64 * share - 1e-9).ceil() as usize;
            return Victims {
                nodes,
                provers: serving.sample(rng, count).copied().collect(),
                zone: None,
            };
        }
        let leads = |node: &Peer| {
            statuses
                .iter()
                .any(|it| it.node == *node && it.status.leader)
        };
        let is_ready = |node: &Peer| {
            statuses
                .iter()
                .any(|it| it.node == *node && it.status.ready)
        };
        let fitting: Vec<_> = if fault.target == Target::Leader {
            nodes.iter().copied().filter(leads).collect()
        } else {
            nodes.retain(|node| !leads(node));
            nodes.iter().copied().filter(is_ready).collect()
        };
        let choices = if fitting.is_empty() { nodes } else { fitting };
        Victims {
            nodes: choices.choose(rng).into_iter().copied().collect(),
            ..Victims::default()
        }
    }
}
