//! How full each role is, from the limits that its nodes report.

use serde::Serialize;
use tally_node::{
    Peer, Role,
    fullness::{Limit, Usage},
};

use crate::{NodeReport, Reason};

/// Of three servers that are fuller than this, two cannot do the work. `ops/alerts.yml` has both figures too.
const SERVERS_NEARLY_FULL: u32 = 70;
/// The scaler's own aim is 80%.
const POOL_NEARLY_FULL: u32 = 85;
const FULL: u32 = 95;

/// One row of `tally status` and of the live page.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Fullness {
    /// A role in the plural, or `disks`.
    pub of: String,
    pub percent: u32,
    pub is_nearly_full: bool,
    /// The role's fullest. The provers' slots are one pool, so they name none.
    pub node: Option<Peer>,
    #[serde(flatten)]
    pub usage: Usage,
    /// `node` and `usage` in words.
    pub detail: String,
    pub remedy: &'static str,
}

impl Fullness {
    /// The role that fills first comes first. The disks are last, since time fills them and not the load.
    pub(crate) fn of_roles(reports: &[NodeReport]) -> Vec<Self> {
        let all = || {
            (reports.iter()).flat_map(|it| it.status.limits.iter().map(|usage| (it.node, *usage)))
        };
        let fullest = |of: String, counts: &dyn Fn(Peer, Limit) -> bool| {
            let counted = all().filter(|(node, usage)| counts(*node, usage.limit));
            let (node, usage) = counted.max_by(|a, b| a.1.share().total_cmp(&b.1.share()))?;
            Some(Self::new(of, Some(node), usage))
        };
        let slots = all().map(|it| it.1).filter(|it| it.limit == Limit::Slots);
        let pool = slots.reduce(|a, b| Usage::new(a.limit, a.used + b.used, a.size + b.size));
        let servers = [Role::Gateway, Role::Dispatcher, Role::Replica, Role::Mirror].map(|role| {
            fullest(format!("{role}s"), &|node, limit| {
                node.role == role && !matches!(limit, Limit::Slots | Limit::Disk)
            })
        });
        let pool = pool.map(|it| Self::new("provers".to_owned(), None, it));
        let mut rows = Vec::from_iter(pool.into_iter().chain(servers.into_iter().flatten()));
        // A slot counts as busy until its dispatcher has read the answer, so a full one fills them all.
        let is_held_up = |it: &Self| it.of == "dispatchers" && it.percent >= FULL;
        if rows.iter().any(is_held_up) {
            let pool = rows.iter_mut().find(|it| it.node.is_none());
            pool.into_iter()
                .for_each(|it| it.remedy = "add a dispatcher first");
        }
        rows.sort_by_key(|it| {
            std::cmp::Reverse((it.percent.min(FULL), is_held_up(it), it.percent))
        });
        rows.extend(fullest("disks".to_owned(), &|_, it| it == Limit::Disk));
        rows
    }

    fn new(of: String, node: Option<Peer>, usage: Usage) -> Self {
        let Usage { limit, used, size } = usage;
        let amount = match limit {
            Limit::Slots => format!("{used:.1} of {size:.0} slots"),
            Limit::Cores => format!("{used:.2} of {size:.2} cores"),
            Limit::Thread => "its main thread".to_owned(),
            Limit::Judging => "its time to judge blocks".to_owned(),
            Limit::Connections => format!("{used:.0} of {size:.0} connections"),
            Limit::Disk => format!("{:.0} of {:.0} GB", used / 1e9, size / 1e9),
            Limit::Other => "a limit that this release does not know".to_owned(),
        };
        let remedy = match (node.map(|it| it.role), limit) {
            (None, _) => "add provers",
            (_, Limit::Disk) => "grow the disk, or move the object store off it",
            (Some(Role::Gateway), _) => "add a gateway",
            (Some(Role::Dispatcher), _) => "add a dispatcher",
            // Every replica and mirror judges every block, so another would not help with that.
            (_, Limit::Judging | Limit::Cores) => "give each more or faster cores",
            (_, _) => "add a mirror",
        };
        let percent = (100.0 * usage.share()).round() as u32;
        Self {
            of,
            percent,
            is_nearly_full: percent >= node.map_or(POOL_NEARLY_FULL, |_| SERVERS_NEARLY_FULL),
            node,
            usage,
            detail: node.map_or(amount.clone(), |node| format!("{node}: {amount}")),
            remedy,
        }
    }

    /// A disk fills over days, and has an alert of its own.
    pub(crate) fn risk(&self) -> Option<Reason> {
        (self.is_nearly_full && self.usage.limit != Limit::Disk).then(|| {
            let detail = format!(" ({}%): {}", self.percent, self.remedy);
            Reason::new(format!("the {} are filling up", self.of), detail)
        })
    }
}

#[cfg(test)]
mod tests {
    use tally_node::NodeStatus;

    use super::*;

    fn report(node: Peer, limits: &[(Limit, f64, f64)]) -> NodeReport {
        let limits = limits.iter().map(|it| Usage::new(it.0, it.1, it.2));
        let status = NodeStatus {
            limits: limits.collect(),
            ..NodeStatus::default()
        };
        NodeReport::new(node, Ok(status))
    }

    #[test]
    fn a_role_is_as_full_as_its_fullest_node_and_the_pool_as_all_its_slots() {
        let rows = Fullness::of_roles(&[
            report(
                Peer::replica(0),
                &[(Limit::Judging, 0.3, 1.0), (Limit::Disk, 9.0, 10.0)],
            ),
            report(
                Peer::gateway(0),
                &[(Limit::Cores, 1.0, 4.0), (Limit::Thread, 0.5, 1.0)],
            ),
            report(Peer::gateway(1), &[(Limit::Connections, 750.0, 1000.0)]),
            report(
                Peer::dispatcher(0),
                &[(Limit::Slots, 2.0, 2.0), (Limit::Cores, 0.1, 1.0)],
            ),
            report(Peer::dispatcher(1), &[(Limit::Slots, 6.0, 8.0)]),
            // One of release 0.6.0.
            report(Peer::dispatcher(2), &[]),
        ]);
        assert_eq!(
            Vec::from_iter(rows.iter().map(|it| (&*it.of, it.percent))),
            [
                ("provers", 80),
                ("gateways", 75),
                ("replicas", 30),
                ("dispatchers", 10),
                ("disks", 90)
            ]
        );
        assert_eq!(rows[1].detail, "gateway-1: 750 of 1000 connections");
        assert_eq!(
            Vec::from_iter(rows.iter().filter_map(Fullness::risk)),
            [Reason::new(
                "the gateways are filling up",
                " (75%): add a gateway"
            )]
        );
    }

    #[test]
    fn a_full_dispatcher_comes_before_the_slots_that_it_holds_up() {
        let limits = [(Limit::Slots, 8.0, 8.0), (Limit::Thread, 0.97, 1.0)];
        let rows = Fullness::of_roles(&[report(Peer::dispatcher(0), &limits)]);
        assert_eq!(rows[0].of, "dispatchers");
        assert!(
            rows.iter()
                .all(|it| it.remedy.starts_with("add a dispatcher"))
        );
    }

    #[test]
    fn the_alerts_fire_where_the_verdict_warns() {
        let alerts = include_str!("../../../../ops/alerts.yml");
        for percent in [SERVERS_NEARLY_FULL, POOL_NEARLY_FULL] {
            assert!(alerts.contains(&format!(">= {percent}\n")), "{percent}");
        }
    }
}
