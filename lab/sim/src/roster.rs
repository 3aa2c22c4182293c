//! Each replica's list of the gateways that have called it.

use std::collections::BTreeMap;

use tally_api::pb::RosterEntry;
use tally_gateway_machine::{RosterAnswer, limits::ROSTER_PERIOD};

use crate::network::Node;
use crate::setting::Time;
use crate::world::World;

/// The time of the last call, by replica and then by gateway.
pub type Rosters = BTreeMap<usize, BTreeMap<u32, Time>>;

impl World {
    pub fn keep_calling_rosters(&mut self, index: usize) {
        (0..self.replicas.len()).for_each(|replica| self.call_roster(index, replica));
        self.net
            .after(Node::Gateway(index), ROSTER_PERIOD, move |world| {
                world.keep_calling_rosters(index);
                Ok(())
            });
    }

    fn call_roster(&mut self, index: usize, replica: usize) {
        let (from, to) = (Node::Gateway(index), Node::Replica(replica));
        let asked = self.epoch + self.net.now;
        self.net.post(from, to, "", move |world| {
            let (now, roster) = (world.net.now, world.rosters.entry(replica).or_default());
            roster.insert(index as u32, now);
            let entries = Vec::from_iter(roster.iter().map(|(gateway, at)| RosterEntry {
                gateway: *gateway,
                silent_ms: Some((now - *at).as_millis() as u32),
                ..RosterEntry::default()
            }));
            let answer = RosterAnswer {
                replica,
                asked,
                entries,
            };
            world.net.post(to, from, "", move |world| {
                world.tell_gateway(index, |it, now| it.handle_roster(now, &answer))
            });
            Ok(())
        });
    }
}
