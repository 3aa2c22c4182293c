//! Whether a network would outlive the loss of any one of its zones.

use std::collections::BTreeSet;

use tally_node::{Peer, Role};

use crate::{Layout, Reason};

impl Layout {
    /// One reason for each zone without which payments would stop. `is_up` picks the nodes that
    /// count, and a majority is of `voters`. A network in a single zone has none, as it has no choice.
    pub fn zone_risks(&self, voters: usize, is_up: impl Fn(Peer) -> bool) -> Vec<Reason> {
        let zones: BTreeSet<_> = self.0.iter().map(|place| &place.zone).collect();
        let risk = |zone: &&String| {
            let left = |role| {
                let outside = self.of(role).filter(|place| place.zone != **zone);
                outside.filter(|place| is_up(place.node)).count()
            };
            let replicas = left(Role::Replica);
            let (stops, why) = if replicas <= voters / 2 {
                ("the ledger", format!("{replicas} of {voters} replicas"))
            } else {
                let needed = [Role::Gateway, Role::Dispatcher];
                let role = needed.into_iter().find(|&role| left(role) == 0)?;
                ("payments", format!("no {role}"))
            };
            let what = format!("losing zone {zone} would stop {stops}");
            Some(Reason::new(what, format!(", with {why} left")))
        };
        let named = zones
            .iter()
            .filter(|zone| zones.len() > 1 && !zone.is_empty());
        named.filter_map(risk).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is one node's zone.
    fn risks(replicas: &str, gateways: &str, down: Option<Peer>) -> Vec<String> {
        let roles = [
            (Role::Replica, replicas),
            (Role::Gateway, gateways),
            (Role::Dispatcher, gateways),
        ];
        let hosts = |(role, zones): (Role, &str)| {
            Vec::from_iter(zones.chars().map(|zone| (role, format!("{zone}@{zone}"))))
        };
        let nodes = roles.map(hosts).concat();
        let layout = Layout::on_hosts(nodes.iter().map(|it| (it.0, &*it.1)), 7400).unwrap();
        let risks = layout.zone_risks(replicas.len(), |node| Some(node) != down);
        risks.into_iter().map(|it| it.what + &it.detail).collect()
    }

    #[test]
    fn a_network_in_one_zone_or_well_spread_over_three_has_no_such_risk() {
        assert!(risks("aaa", "aa", None).is_empty());
        assert!(risks("abcab", "ab", None).is_empty());
    }

    #[test]
    fn a_zone_is_named_if_it_holds_a_majority_or_every_gateway() {
        assert_eq!(
            risks("aab", "ab", None),
            ["losing zone a would stop the ledger, with 1 of 3 replicas left"]
        );
        assert_eq!(
            risks("abc", "bb", None),
            ["losing zone b would stop payments, with no gateway left"]
        );
    }

    #[test]
    fn a_replica_that_is_down_can_make_another_zone_essential() {
        assert_eq!(
            risks("abcab", "abc", Some(Peer::replica(0))),
            ["losing zone b would stop the ledger, with 2 of 5 replicas left"]
        );
    }
}
