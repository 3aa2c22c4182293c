//! What consensus promises, without its messages: one log that only grows, a leader while some
//! majority is connected, and an uncommitted tail that a change of leader may cut anywhere.

use bytes::Bytes;
use rand::prelude::*;
use tally_protocol::Entry;
use tally_replica::Sealer;

use crate::message::{Message, Node};
use crate::network::Network;
use crate::setting::{Setting, Time, millis};

pub struct Log {
    pub committed: Vec<Bytes>,
    tail: Vec<Bytes>,
    leader: Option<(usize, Sealer)>,
    next_election: Time,
}

impl Log {
    pub fn new() -> Self {
        Self {
            committed: Vec::new(),
            tail: Vec::new(),
            leader: None,
            next_election: Time::ZERO,
        }
    }

    pub fn leader(&self) -> Option<usize> {
        self.leader.as_ref().map(|(index, _)| *index)
    }

    /// A replica that does not lead drops the entry.
    pub fn propose(&mut self, replica: usize, entry: Bytes) {
        if self.leader() == Some(replica) {
            self.tail.push(entry);
        }
    }

    pub fn tick(&mut self, net: &mut Network, setting: &Setting) {
        let replicas = 0..setting.replicas();
        let can_lead = |index: usize| {
            let heard = |peer: &usize| net.connects(Node::Replica(index), Node::Replica(*peer));
            replicas.clone().filter(heard).count() >= setting.genesis().majority()
        };
        let candidates: Vec<usize> = replicas.clone().filter(|index| can_lead(*index)).collect();
        match &mut self.leader {
            Some((leader, _)) if !candidates.contains(leader) => {
                net.note(Node::Replica(*leader), "leaders deposed");
                self.tail
                    .truncate(net.rng.random_range(0..=self.tail.len()));
                self.next_election = net.now + millis(&mut net.rng, 200..700);
                self.leader = None;
            }
            Some((leader, sealer)) => {
                if net.chance(0.7) {
                    self.committed.append(&mut self.tail);
                    sealer.handle_committed();
                }
                if sealer.due_at().is_some_and(|due| due <= net.now) {
                    let time_ms =
                        setting.genesis().parameters().time_ms + net.now.as_millis() as u64;
                    self.tail.push(Entry::Seal { time_ms }.to_bytes());
                    sealer.handle_proposed(net.now);
                }
                for replica in replicas {
                    let message = Message::Committed(self.committed.len());
                    net.send(Node::Replica(*leader), Node::Replica(replica), message);
                }
            }
            None if net.now >= self.next_election => {
                if let Some(&winner) = candidates.choose(&mut net.rng) {
                    self.committed.append(&mut self.tail);
                    let mut sealer = Sealer::new(setting.genesis().block_interval());
                    sealer.handle_elected(net.now);
                    self.leader = Some((winner, sealer));
                }
            }
            None => {}
        }
    }
}
