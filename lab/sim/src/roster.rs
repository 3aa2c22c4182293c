//! Each replica's list of the gateways that have called it.

use std::collections::BTreeMap;

use tally_api::pb::{RosterEntries, RosterEntry};
use tally_gateway_machine::{RosterAnswer, limits::ROSTER_PERIOD};

use crate::network::{Kind, Node};
use crate::setting::Time;
use crate::world::World;

/// By replica, from its first call since it started.
pub type Rosters = BTreeMap<usize, Roster>;

pub struct Roster {
    started: Time,
    /// By gateway: when it last called, and whether it had promises.
    calls: BTreeMap<u32, (Time, bool)>,
}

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
        let has_promises = self.gateways[index].machine.figures(asked).has_promises;
        self.net.post(from, to, Kind::Roster.bare(), move |world| {
            let now = world.net.now;
            let roster = world.rosters.entry(replica).or_insert(Roster {
                started: now,
                calls: BTreeMap::new(),
            });
            roster.calls.insert(index as u32, (now, has_promises));
            let ms_since = |then: Time| Some((now - then).as_millis() as u32);
            let entries =
                Vec::from_iter(roster.calls.iter().map(|(&gateway, &(at, has_promises))| {
                    RosterEntry {
                        gateway,
                        silent_ms: ms_since(at),
                        has_promises,
                        ..RosterEntry::default()
                    }
                }));
            let answer = RosterAnswer {
                replica,
                asked,
                roster: RosterEntries {
                    entries,
                    former: Vec::new(),
                    running_ms: ms_since(roster.started),
                },
            };
            world
                .net
                .post(to, from, Kind::Roster.of(&answer.roster), move |world| {
                    world.tell_gateway(index, |it, now| it.handle_roster(now, &answer))
                });
            Ok(())
        });
    }
}
