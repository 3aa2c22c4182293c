//! Which gateways the shared connections of each shard in the bulk lead to.
//!
//! A back end keeps a session to every gateway, and pings each twice a second. With hundreds of shards
//! and dozens of gateways, those pings and the acknowledgements of lone calls are most of a fleet's
//! packets. So each shard has a few, in different zones, and together they load all gateways evenly.

use tally_cluster::Operator;
use tally_node::{ClientFile, Role};

/// Leaves a choice when a zone has gone.
const LEAST_GATEWAYS: usize = 3;

pub(super) struct BackEnds {
    /// Places in the network's list.
    by_zone: Vec<usize>,
    least: usize,
}

impl BackEnds {
    pub fn new(operator: &Operator, least: Option<u32>) -> Self {
        let places = operator.layout().of(Role::Gateway);
        let zones = places.filter(|it| it.address().is_some());
        let least = least.map_or(LEAST_GATEWAYS, |it| it as usize);
        Self::in_zones(&Vec::from_iter(zones.map(|it| &*it.zone)), least)
    }

    fn in_zones(zones: &[&str], least: usize) -> Self {
        let mut by_zone = Vec::from_iter(0..zones.len());
        by_zone.sort_by_key(|&place| zones[place]);
        Self { by_zone, least }
    }

    /// For one of so many `shards` with equal loads, over all generators.
    fn places(&self, shard: usize, shards: usize) -> impl Iterator<Item = usize> {
        let gateways = self.by_zone.len();
        let each = (self.least.max(gateways.div_ceil(shards))).min(gateways);
        (0..each).map(move |step| self.by_zone[(shard + step * gateways / each) % gateways])
    }

    /// `network` with only that shard's gateways.
    pub fn network_of(&self, network: &ClientFile, shard: u32, shards: u32) -> ClientFile {
        let places = || self.places(shard as usize, shards as usize);
        ClientFile {
            gateways: places().map(|it| network.gateways[it].clone()).collect(),
            gateway_keys: Vec::from_iter(
                places().map_while(|it| network.gateway_keys.get(it).copied()),
            ),
            ..network.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_shard_reaches_every_zone_and_all_together_load_the_gateways_evenly() {
        let in_blocks = Vec::from_iter(["a", "b", "c"].into_iter().flat_map(|it| [it; 18]));
        let in_turn = Vec::from_iter(["a", "b", "c"].into_iter().cycle().take(54));
        for (zones, shards) in [(&in_blocks, 168), (&in_turn, 320), (&in_turn, 4)] {
            let (back_ends, mut sessions) = (BackEnds::in_zones(zones, LEAST_GATEWAYS), [0; 54]);
            for shard in 0..shards {
                let places = BTreeSet::from_iter(back_ends.places(shard, shards));
                assert_eq!(places.len(), if shards == 4 { 14 } else { 3 });
                assert_eq!(
                    BTreeSet::from_iter(places.iter().map(|&it| zones[it])).len(),
                    3
                );
                places.into_iter().for_each(|it| sessions[it] += 1);
            }
            let (least, most) = (sessions.iter().min().unwrap(), sessions.iter().max());
            assert!(*least > 0 && most <= Some(&(least + 1)), "{sessions:?}");
        }
    }

    #[test]
    fn a_small_network_is_reached_whole() {
        let back_ends = BackEnds::in_zones(&["", ""], LEAST_GATEWAYS);
        assert_eq!(Vec::from_iter(back_ends.places(5, 8)), [1, 0]);
    }
}
