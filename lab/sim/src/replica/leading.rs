//! Gateways' streams of batches: a leader gives them to its sequencer, and a follower relays them.

use std::collections::{BTreeSet, VecDeque};

use anyhow::Result;
use tally_api::pb::{Grant, Offered};
use tally_replica::rules::{Closer, Sequencer};

use super::SILENCE;
use crate::network::{LinkId, Node};
use crate::world::World;

pub struct Spell {
    term: u64,
    sequencer: Sequencer,
    streams: BTreeSet<LinkId>,
    /// Where each group that is not stored yet ends in the log.
    groups: VecDeque<usize>,
}

impl World {
    pub fn hear_of_leader(&mut self, index: usize, leader: Option<usize>) {
        let it = &mut self.replicas[index];
        if std::mem::replace(&mut it.member.leader, leader) != leader {
            for (stream, onward) in std::mem::take(&mut it.relays) {
                self.net.hang_up(onward, Node::Replica(index));
                self.refuse_stream(index, stream);
            }
        }
    }

    pub fn open_stream(&mut self, from: Node, index: usize, link: LinkId) {
        self.net.send(link, from, "opens a stream", move |world| {
            let (it, node) = (&mut world.replicas[index], Node::Replica(index));
            match (&mut it.spell, it.member.leader, from) {
                (Some(spell), ..) => {
                    spell.sequencer.handle_opened(link);
                    spell.streams.insert(link);
                }
                (None, Some(leader), Node::Gateway(_)) if leader != index => {
                    world.net.note(node, "streams relayed by a follower");
                    let lost = move |world: &mut World| world.end_stream(index, link);
                    let onward = world.net.open(node, Node::Replica(leader), SILENCE, lost);
                    it.relays.insert(link, onward);
                    world.open_stream(node, leader, onward);
                }
                _ => world.refuse_stream(index, link),
            }
            (world.net).if_lost(link, node, move |world| world.end_stream(index, link));
            Ok(())
        });
    }

    pub fn offer(&mut self, from: Node, link: LinkId, offered: Offered) {
        let Some(Node::Replica(index)) = self.net.peer(link, from) else {
            return;
        };
        let what = if offered.entries.is_empty() {
            ""
        } else {
            "offers a batch"
        };
        self.net.send(link, from, what, move |world| {
            let (it, now) = (&mut world.replicas[index], world.net.now);
            if let Some(&onward) = it.relays.get(&link) {
                world.offer(Node::Replica(index), onward, offered);
            } else if let Some(spell) = it.spell.as_mut().filter(|it| it.streams.contains(&link)) {
                spell.sequencer.handle_hint(now, link, &offered);
                for bytes in offered.entries {
                    let entry = world.setting.verifier.verify_entry_bytes(bytes.clone())?;
                    world.oracle.offered(link, &entry.into_inner())?;
                    let taken = spell.sequencer.handle_entry(now, link, bytes);
                    anyhow::ensure!(taken.is_ok(), "a gateway sent a batch with no credit");
                }
            }
            Ok(())
        });
    }

    fn grant(&mut self, from: Node, link: LinkId, grant: Grant) {
        let Some(to) = self.net.peer(link, from) else {
            return;
        };
        self.net.send(link, from, "", move |world| {
            match to {
                Node::Gateway(index) => world.granted(index, &grant),
                Node::Replica(index) => {
                    let mut relays = world.replicas[index].relays.iter();
                    if let Some((&stream, _)) = relays.find(|(_, onward)| **onward == link) {
                        world.grant(to, stream, grant);
                    }
                }
                _ => unreachable!("only gateways and replicas open streams"),
            }
            Ok(())
        });
    }

    fn end_stream(&mut self, index: usize, link: LinkId) -> Result<()> {
        let it = &mut self.replicas[index];
        if let Some(spell) = &mut it.spell {
            spell.sequencer.handle_ended(link);
            spell.streams.remove(&link);
        }
        if let Some(onward) = it.relays.remove(&link) {
            self.net.hang_up(onward, Node::Replica(index));
        }
        self.refuse_stream(index, link);
        Ok(())
    }

    fn refuse_stream(&mut self, index: usize, link: LinkId) {
        let (node, leader) = (Node::Replica(index), self.replicas[index].member.leader);
        match self.net.peer(link, node) {
            Some(Node::Gateway(to)) => self.net.reply(link, node, "does not lead", move |world| {
                world.offers_ended(to, leader)
            }),
            _ => self.net.hang_up(link, node),
        }
    }

    pub(super) fn lead(&mut self, index: usize) -> Result<()> {
        let (node, now, term) = (Node::Replica(index), self.net.now, self.log.term);
        if let Some(over) = self.replicas[index].spell.take_if(|it| it.term != term) {
            self.hear_of_leader(index, self.log.leader);
            (over.streams.into_iter()).for_each(|link| self.refuse_stream(index, link));
        }
        if self.log.leader != Some(index) {
            return Ok(());
        }
        let Some(mut spell) =
            (self.replicas[index].spell.take()).or_else(|| self.begin_spell(index))
        else {
            return Ok(());
        };
        let (own_ms, it) = (self.date_ms(index), &self.replicas[index]);
        while (spell.groups.pop_front_if(|end| *end <= self.log.committed)).is_some() {
            spell.sequencer.handle_stored();
        }
        spell.sequencer.handle_proved(now, it.proved);
        spell.sequencer.handle_applied(&it.timeline);
        let date_ms = || it.clocks.agreed_ms(now, own_ms, it.tip.header.time_ms);
        if let Some(group) = spell.sequencer.poll_group(now, date_ms) {
            for entry in group {
                self.slip_in_before(index, &entry)?;
                self.log.entries.push(entry);
            }
            spell.groups.push_back(self.log.entries.len());
            self.replicate(index);
        }
        while let Some((link, grant)) = spell.sequencer.poll_grant(now) {
            self.grant(node, link, grant);
        }
        (spell.sequencer.due_at().into_iter()).for_each(|due| self.net.wake(node, due));
        self.replicas[index].spell = Some(spell);
        Ok(())
    }

    /// A new leader first applies all that earlier ones left.
    fn begin_spell(&mut self, index: usize) -> Option<Spell> {
        let (own_ms, now) = (self.date_ms(index), self.net.now);
        let it = Some(&self.replicas[index])
            .filter(|it| it.is_caught_up && it.taken == self.log.entries.len())?;
        let mut timeline = it.timeline.clone();
        for height in Vec::from_iter(timeline.unknown_promises()) {
            if let Ok(header) = it.archive.read(height, |block| Ok(block.header().clone())) {
                timeline.handle_promise(&header);
            }
        }
        let closer = Closer::new(now, &timeline, it.clocks.majority_ms(now, own_ms))?;
        Some(Spell {
            term: self.log.term,
            sequencer: Sequencer::new(index as u32, &timeline, closer, true),
            streams: BTreeSet::new(),
            groups: VecDeque::new(),
        })
    }
}
