//! What Raft promises, without its protocol: one log, a leader while some majority is connected, and
//! an uncommitted tail that a change of leader may cut anywhere. Entries still cross links and wait
//! for disks, so a commit takes as long as the quickest majority does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::prelude::*;
use tally_timing::HICCUP;

use crate::network::{Act, Node};
use crate::setting::{Time, millis};
use crate::world::World;

/// A leader that no majority has heard for this long is one no more.
pub const LEASE: Duration = HICCUP.saturating_mul(4);

#[derive(Default)]
pub struct Log {
    pub entries: Vec<Bytes>,
    pub committed: usize,
    pub term: u64,
    pub leader: Option<usize>,
    /// How many entries each replica has told this leader that it has stored.
    acknowledged: BTreeMap<usize, usize>,
    lease_ends: Time,
}

/// One replica's part. Each number counts entries from the log's start.
#[derive(Default)]
pub struct Member {
    pub stored: usize,
    pub committed: usize,
    /// The length of the log when it first heard from a leader.
    pub replays_to: Option<usize>,
    pub leader: Option<usize>,
    pub heard_at: Time,
    /// What each append brought it to, and when.
    unsynced: VecDeque<(usize, Time)>,
    is_writing: bool,
}

impl Member {
    pub fn disk_delay(&self, now: Time) -> Duration {
        (self.unsynced.front()).map_or(Duration::ZERO, |(_, since)| now - *since)
    }

    fn received(&self) -> usize {
        self.unsynced.back().map_or(self.stored, |(end, _)| *end)
    }
}

impl World {
    pub fn hold_elections(&mut self) {
        let (net, log, all) = (&mut self.net, &mut self.log, 0..self.replicas.len());
        let can_lead = |index: &usize| {
            let hears = |peer: &usize| net.connects(Node::Replica(*index), Node::Replica(*peer));
            all.clone().filter(hears).count() >= self.setting.genesis().majority()
        };
        let mut candidates: Vec<usize> = all.clone().filter(can_lead).collect();
        match log.leader {
            Some(leader) if candidates.contains(&leader) => log.lease_ends = net.now + LEASE,
            _ if net.now < log.lease_ends => {}
            Some(leader) => {
                net.note(Node::Replica(leader), "leaders deposed");
                let kept = net.rng.random_range(log.committed..=log.entries.len());
                log.entries.truncate(kept);
                for member in self.replicas.iter_mut().map(|it| &mut it.member) {
                    member.stored = member.stored.min(kept);
                    member.replays_to = member.replays_to.map(|end| end.min(kept));
                    (member.unsynced.iter_mut()).for_each(|(end, _)| *end = kept.min(*end));
                }
                self.begin_term(None);
            }
            None => {
                candidates.shuffle(&mut net.rng);
                let rank = |index: &usize| {
                    let replica = &self.replicas[*index];
                    (replica.member.received() < log.committed, replica.is_slow())
                };
                if let Some(winner) = candidates.into_iter().min_by_key(rank) {
                    self.begin_term(Some(winner));
                }
            }
        }
    }

    pub fn begin_term(&mut self, leader: Option<usize>) {
        let log = &mut self.log;
        (log.term, log.leader) = (log.term + 1, leader);
        log.lease_ends = self.net.now
            + if leader.is_some() {
                LEASE
            } else {
                Duration::ZERO
            };
        log.acknowledged.clear();
        self.net
            .trace(format_args!("{leader:?} leads term {}", log.term));
    }

    /// Tells every replica how long the log is and how much of it is committed.
    pub fn replicate(&mut self, leader: usize) {
        if self.log.leader != Some(leader) {
            return;
        }
        let (term, length, committed) = (self.log.term, self.log.entries.len(), self.log.committed);
        for index in 0..self.replicas.len() {
            self.tell(leader, index, "", move |world| {
                if world.log.term != term {
                    return Ok(());
                }
                world.hear_of_leader(index, Some(leader));
                let (member, now) = (&mut world.replicas[index].member, world.net.now);
                (member.committed, member.heard_at) = (member.committed.max(committed), now);
                member.replays_to.get_or_insert(length);
                if length > member.received() {
                    member.unsynced.push_back((length, now));
                }
                world.write(index)
            });
        }
    }

    /// Acknowledges what is stored, and starts one write for all that is not.
    fn write(&mut self, index: usize) -> Result<()> {
        let (member, term) = (&mut self.replicas[index].member, self.log.term);
        let (stored, node) = (member.stored, Node::Replica(index));
        if !member.is_writing && !member.unsynced.is_empty() {
            member.is_writing = true;
            let (appends, delay) = (member.unsynced.len(), self.net.machine(node).disk_delay);
            let delay = delay + millis(&mut self.net.rng, 1..4);
            self.net.after(node, delay, move |world| {
                let member = &mut world.replicas[index].member;
                let synced = member.unsynced.drain(..appends).map(|(end, _)| end);
                member.stored = synced.fold(member.stored, usize::max);
                member.is_writing = false;
                world.write(index)
            });
        }
        let is_news = self.log.acknowledged.get(&index) < Some(&stored);
        if let Some(leader) = self
            .log
            .leader
            .filter(|it| is_news && member.leader == Some(*it))
        {
            self.tell(index, leader, "has stored", move |world| {
                if world.log.term == term {
                    world.acknowledge(leader, index, stored);
                }
                Ok(())
            });
        }
        Ok(())
    }

    fn acknowledge(&mut self, leader: usize, index: usize, stored: usize) {
        let known = self.log.acknowledged.entry(index).or_default();
        *known = stored.max(*known);
        let mut all = Vec::from_iter(self.log.acknowledged.values().copied());
        all.sort_unstable();
        let by_majority = all
            .into_iter()
            .nth_back(self.setting.genesis().majority() - 1);
        if let Some(committed) = by_majority.filter(|it| *it > self.log.committed) {
            self.log.committed = committed;
            self.replicate(leader);
        }
    }

    fn tell(&mut self, from: usize, to: usize, what: &'static str, act: impl Act) {
        match from == to {
            true => self.net.after(Node::Replica(to), Duration::ZERO, act),
            false => (self.net).post(Node::Replica(from), Node::Replica(to), what, act),
        }
    }
}
