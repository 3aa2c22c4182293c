//! What Raft promises, without its protocol: one log, a leader while some majority is connected, and
//! an uncommitted tail that a change of leader may cut anywhere. Entries still cross links and wait
//! for disks, so a commit takes as long as the quickest majority does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rand::prelude::*;
use tally_consensus::{Phase, Position, Status};
use tally_timing::HICCUP;

use crate::network::{Act, Kind, Message, Node};
use crate::setting::{Time, millis};
use crate::world::World;

/// A leader that no majority has heard for this long is one no more.
const LEASE: Duration = HICCUP.saturating_mul(4);

#[derive(Default)]
pub struct Log {
    pub entries: Vec<Bytes>,
    committed: usize,
    pub term: u64,
    pub leader: Option<usize>,
    /// The leader has lost its majority, and nobody has replaced it. It may yet go on in its term.
    has_lapsed: bool,
    /// How many entries each replica has told this leader that it has stored.
    acknowledged: BTreeMap<usize, usize>,
    /// How many entries this leader has sent.
    sent: usize,
    lease_ends: Time,
    /// By replica.
    pub members: Vec<Member>,
}

/// One replica's part. Each number counts entries from the log's start.
#[derive(Default)]
pub struct Member {
    stored: usize,
    committed: usize,
    pub delivered: usize,
    /// The length of the log when it first heard from a leader.
    replays_to: Option<usize>,
    /// The leader that it last heard, with its term.
    heard: Option<(usize, u64)>,
    heard_at: Time,
    /// What each append brought it to, and when.
    unsynced: VecDeque<(usize, Time)>,
    is_writing: bool,
    pub campaigns_last: bool,
    /// The last term in which it led, and had settled all that earlier leaders left.
    settled_term: Option<u64>,
    /// The term of each unanswered proposal, and where it ends if it was appended.
    proposals: VecDeque<(u64, Option<usize>)>,
    /// What its machine was last told.
    status: Status,
}

impl Member {
    pub fn after(delivered: usize) -> Self {
        Self {
            delivered,
            ..Self::default()
        }
    }

    pub fn disk_delay(&self, now: Time) -> Duration {
        (self.unsynced.front()).map_or(Duration::ZERO, |(_, since)| now - *since)
    }

    fn received(&self) -> usize {
        self.unsynced.back().map_or(self.stored, |(end, _)| *end)
    }
}

/// That of the entry with which the log is `length` long.
fn position(length: usize) -> Position {
    let (term, index) = (0, length as u64);
    Position { term, index }
}

impl Log {
    /// The next entry that is committed and on the member's own disk.
    pub fn deliver(&mut self, index: usize) -> Option<(Position, Bytes)> {
        let member = &mut self.members[index];
        let ready = &self.entries[..member.committed.min(member.stored)];
        let entry = ready.get(member.delivered)?.clone();
        member.delivered += 1;
        Some((position(member.delivered), entry))
    }

    /// The member's status, if it has changed. `is_settled` says so of all that was delivered.
    pub fn poll_status(&mut self, now: Time, index: usize, is_settled: bool) -> Option<Status> {
        let (member, leads) = (&mut self.members[index], self.leader == Some(index));
        let has_settled = |end| is_settled && member.delivered >= end;
        let caught_up = member.status.caught_up || member.replays_to.is_some_and(has_settled);
        if leads && caught_up && has_settled(self.entries.len()) {
            member.settled_term = Some(self.term);
        }
        let (leader, term) = match member.heard {
            _ if leads => ((!self.has_lapsed).then_some(index), self.term),
            Some((leader, term)) if leader != index && now <= member.heard_at + LEASE => {
                (Some(leader), term)
            }
            _ => (None, member.status.term),
        };
        let status = Status {
            phase: Phase::Open,
            term,
            leader: leader.map(|it| it as u32),
            leading: leader == Some(index) && member.settled_term == Some(term),
            caught_up,
            ..Status::default()
        };
        (std::mem::replace(&mut member.status, status.clone()) != status).then_some(status)
    }

    pub fn is_led_by(&self, index: usize, term: u64) -> bool {
        (self.leader, self.term) == (Some(index), term) && !self.has_lapsed
    }

    /// The member has proposed all that the log now ends with, or nothing if it does not lead `term`.
    pub fn note_proposal(&mut self, index: usize, term: u64) {
        let end = self.is_led_by(index, term).then_some(self.entries.len());
        self.members[index].proposals.push_back((term, end));
    }

    /// The term of the member's oldest proposal and how far it was stored, once that is known.
    pub fn poll_outcome(&mut self, index: usize) -> Option<(u64, Option<Position>)> {
        let proposals = &mut self.members[index].proposals;
        let (term, end) = *proposals.front()?;
        let end = end.filter(|_| term == self.term);
        (end <= Some(self.committed)).then(|| {
            proposals.pop_front();
            (term, end.map(position))
        })
    }
}

impl World {
    pub fn hold_elections(&mut self) {
        let (net, log, all) = (&mut self.net, &mut self.log, 0..self.replicas.len());
        let can_lead = |index: &usize| {
            let hears = |peer: &usize| net.connects(Node::Replica(*index), Node::Replica(*peer));
            all.clone().filter(hears).count() >= self.setting.keyring().majority()
        };
        let mut candidates: Vec<usize> = all.clone().filter(can_lead).collect();
        match log.leader {
            Some(leader) if candidates.contains(&leader) => {
                log.lease_ends = net.now + LEASE;
                if std::mem::take(&mut log.has_lapsed) {
                    net.note(Node::Replica(leader), "leaders that went on in their term");
                }
            }
            _ if net.now < log.lease_ends => {}
            Some(_) if candidates.is_empty() => log.has_lapsed = true,
            Some(leader) => {
                net.note(Node::Replica(leader), "leaders deposed");
                let kept = net.rng.random_range(log.committed..=log.entries.len());
                log.entries.truncate(kept);
                for member in &mut log.members {
                    member.stored = member.stored.min(kept);
                    member.replays_to = member.replays_to.map(|end| end.min(kept));
                    (member.unsynced.iter_mut()).for_each(|(end, _)| *end = kept.min(*end));
                }
                self.begin_term(None);
            }
            None => {
                candidates.shuffle(&mut net.rng);
                let rank = |index: &usize| {
                    let member = &log.members[*index];
                    (member.received() < log.committed, member.campaigns_last)
                };
                if let Some(winner) = candidates.into_iter().min_by_key(rank) {
                    self.begin_term(Some(winner));
                }
            }
        }
    }

    pub fn begin_term(&mut self, leader: Option<usize>) {
        let log = &mut self.log;
        (log.term, log.leader, log.has_lapsed) = (log.term + 1, leader, false);
        log.lease_ends = self.net.now + LEASE * u32::from(leader.is_some());
        log.acknowledged.clear();
        log.sent = log.committed;
        (self.net).trace(format_args!("{leader:?} leads term {}", log.term));
    }

    /// Tells every replica how long the log is and how much of it is committed.
    pub fn replicate(&mut self, leader: usize) {
        let log = &mut self.log;
        if !log.is_led_by(leader, log.term) {
            return;
        }
        let (term, length, committed) = (log.term, log.entries.len(), log.committed);
        let unsent = &log.entries[std::mem::replace(&mut log.sent, length)..];
        let append = Kind::Append.sized(unsent.iter().map(Bytes::len).sum());
        for index in 0..self.replicas.len() {
            // Entries that wait for a full link hold up no heartbeat.
            if index != leader && self.net.has_capacity(Node::Replica(leader)) {
                self.tell(leader, index, Kind::Heartbeat.bare(), move |world| {
                    let member = &mut world.log.members[index];
                    if member.heard == Some((leader, term)) {
                        member.heard_at = world.net.now;
                    }
                    Ok(())
                });
            }
            self.tell(leader, index, append, move |world| {
                let (log, now) = (&mut world.log, world.net.now);
                if log.term != term {
                    return Ok(());
                }
                let member = &mut log.members[index];
                (member.heard, member.heard_at) = (Some((leader, term)), now);
                member.committed = member.committed.max(committed);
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
        let log = &mut self.log;
        let (member, term) = (&mut log.members[index], log.term);
        let (stored, node) = (member.stored, Node::Replica(index));
        if !member.is_writing && !member.unsynced.is_empty() {
            member.is_writing = true;
            let (appends, delay) = (member.unsynced.len(), self.net.machine(node).disk_delay);
            let delay = delay + millis(&mut self.net.rng, 1..4);
            self.net.after(node, delay, move |world| {
                let member = &mut world.log.members[index];
                let synced = member.unsynced.drain(..appends).map(|(end, _)| end);
                member.stored = synced.fold(member.stored, usize::max);
                member.is_writing = false;
                world.write(index)
            });
        }
        let is_news = log.acknowledged.get(&index) < Some(&stored);
        if let Some((leader, _)) = member.heard.filter(|(_, heard)| is_news && *heard == term) {
            self.tell(index, leader, Kind::Stored.bare(), move |world| {
                if world.log.term == term {
                    world.acknowledge(leader, index, stored);
                }
                Ok(())
            });
        }
        Ok(())
    }

    fn acknowledge(&mut self, leader: usize, index: usize, stored: usize) {
        let log = &mut self.log;
        let known = log.acknowledged.entry(index).or_default();
        *known = stored.max(*known);
        let mut all = Vec::from_iter(log.acknowledged.values().copied());
        all.sort_unstable();
        let by_majority = (all.into_iter()).nth_back(self.setting.keyring().majority() - 1);
        if let Some(committed) = by_majority.filter(|it| *it > log.committed) {
            log.committed = committed;
            self.replicate(leader);
        }
    }

    fn tell(&mut self, from: usize, to: usize, message: Message, act: impl Act) {
        match from == to {
            true => self.net.after(Node::Replica(to), Duration::ZERO, act),
            false => (self.net).post(Node::Replica(from), Node::Replica(to), message, act),
        }
    }
}
