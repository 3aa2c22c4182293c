//! Carries offers to a replica's machine or on to the leader, and grants back.

use anyhow::Result;
use tally_api::pb::{Grant, Offered};
use tally_api::{Cause, Refusal};
use tally_replica::machine::{Offer, Sender};

use super::SILENCE;
use crate::network::{Kind, LinkId, Node};
use crate::world::World;

/// Where a stream's offers go.
pub enum Sink {
    /// They wait in the socket.
    Unread(Vec<Offered>),
    Machine,
    Relay(LinkId),
}

impl World {
    pub fn open_stream(&mut self, from: Node, index: usize, link: LinkId) {
        self.net.send(link, from, Kind::Offer.bare(), move |world| {
            let (it, node) = (&mut world.replicas[index], Node::Replica(index));
            let sender = match from {
                Node::Gateway(_) => Sender::Gateway,
                _ => Sender::Direct,
            };
            it.streams.insert(link, Sink::Unread(Vec::new()));
            it.machine.handle_opened(world.net.now, link, sender);
            (world.net).if_lost(link, node, move |world| world.end_stream(index, link, None));
            Ok(())
        });
    }

    pub fn offer(&mut self, from: Node, link: LinkId, offered: Offered) {
        let Some(Node::Replica(index)) = self.net.peer(link, from) else {
            return;
        };
        (self.net).send(link, from, Kind::Offer.of(&offered), move |it| {
            it.read_offer(index, link, offered)
        });
    }

    fn read_offer(&mut self, index: usize, link: LinkId, offered: Offered) -> Result<()> {
        let it = &mut self.replicas[index];
        match it.streams.get_mut(&link) {
            Some(Sink::Unread(unread)) => unread.push(offered),
            Some(&mut Sink::Relay(onward)) => self.offer(Node::Replica(index), onward, offered),
            Some(Sink::Machine) => {
                let offer = Offer::check(&self.setting.verifier, offered)?;
                (offer.entries().iter()).try_for_each(|entry| self.oracle.offered(link, entry))?;
                it.machine.handle_offer(self.net.now, link, offer);
            }
            None => {}
        }
        Ok(())
    }

    pub(super) fn read_stream(&mut self, index: usize, link: LinkId, into: Sink) -> Result<()> {
        let sink = self.replicas[index].streams.get_mut(&link);
        if let Some(Sink::Unread(unread)) = sink.map(|sink| std::mem::replace(sink, into)) {
            (unread.into_iter()).try_for_each(|it| self.read_offer(index, link, it))?;
        }
        Ok(())
    }

    pub(super) fn relay(&mut self, index: usize, link: LinkId, leader: usize) -> Result<()> {
        let node = Node::Replica(index);
        self.net.note(node, "streams relayed by a follower");
        let lost = move |world: &mut World| world.end_stream(index, link, None);
        let onward = self.net.open(node, Node::Replica(leader), SILENCE, lost);
        self.open_stream(node, leader, onward);
        self.read_stream(index, link, Sink::Relay(onward))
    }

    pub(super) fn grant(&mut self, from: Node, link: LinkId, grant: Grant) {
        let Some(to) = self.net.peer(link, from) else {
            return;
        };
        self.net
            .send(link, from, Kind::Grant.of(&grant), move |world| {
                match to {
                    Node::Gateway(index) => world.granted(index, &grant),
                    Node::Replica(index) => {
                        let is_its = |sink: &Sink| matches!(sink, Sink::Relay(it) if *it == link);
                        let mut streams = world.replicas[index].streams.iter();
                        if let Some((&stream, _)) = streams.find(|(_, sink)| is_its(sink)) {
                            world.grant(to, stream, grant);
                        }
                    }
                    _ => unreachable!("only gateways and replicas open streams"),
                }
                Ok(())
            });
    }

    /// Without a refusal, it is a link that has failed.
    pub(super) fn end_stream(
        &mut self,
        index: usize,
        link: LinkId,
        refusal: Option<Refusal>,
    ) -> Result<()> {
        let (it, node) = (&mut self.replicas[index], Node::Replica(index));
        let has_no_credit = (refusal.as_ref()).is_some_and(|it| it.cause() == Cause::Overloaded);
        anyhow::ensure!(!has_no_credit, "a gateway sent a batch with no credit");
        it.machine.handle_closed(link);
        if let Some(Sink::Relay(onward)) = it.streams.remove(&link) {
            self.net.hang_up(onward, node);
        }
        let leader = refusal.and_then(|it| it.leader).map(|it| it as usize);
        match self.net.peer(link, node) {
            Some(Node::Gateway(to)) => {
                self.net
                    .reply(link, node, Kind::HangUp.bare(), move |world| {
                        world.offers_ended(to, leader)
                    })
            }
            _ => self.net.hang_up(link, node),
        }
        Ok(())
    }
}
