//! Carries what replicas ask of each other: probes, and streams of attestations.

use std::ops::Range;

use tally_replica::machine::{
    ATTESTATIONS_PER_STREAM, Attestations, PROBE_TIMEOUT, REOPEN_ATTESTATIONS_AFTER,
};

use super::SILENCE;
use crate::network::{Kind, LinkId, Node};
use crate::world::World;

/// A peer, and the blocks whose attestations it is still to be sent.
pub type Gatherer = (usize, Range<u64>);

impl World {
    pub(super) fn probe(&mut self, index: usize, peer: u32) {
        let (node, peer_node) = (Node::Replica(index), Node::Replica(peer as usize));
        let hear = move |answer| {
            move |world: &mut World| {
                (world.replicas[index].machine).handle_progress(world.net.now, peer, answer);
                Ok(())
            }
        };
        let link = self.net.open(node, peer_node, PROBE_TIMEOUT, hear(None));
        let request = self.replicas[index].machine.probe(peer);
        self.net
            .send(link, node, Kind::Probe.of(&request), move |world| {
                for message in &request.missed {
                    let checked = Attestations::check(&world.setting.keyring().keys(), message)?;
                    (world.replicas[peer as usize].machine)
                        .handle_attestations(world.net.now, checked);
                }
                let date_ms = world.date_ms(peer as usize);
                let answer =
                    (world.replicas[peer as usize].machine).progress(world.net.now, date_ms);
                let message = Kind::Probe.of(&answer);
                world
                    .net
                    .reply(link, peer_node, message, hear(Some(answer)));
                Ok(())
            });
    }

    /// Gathers one peer's attestations, for good.
    pub(super) fn gather(&mut self, index: usize, peer: usize) {
        let (node, before) = (
            Node::Replica(index),
            self.replicas[index].machine.attested(),
        );
        let again = move |world: &mut World| {
            let is_stuck = world.replicas[index].machine.attested() == before;
            let pause = REOPEN_ATTESTATIONS_AFTER * u32::from(is_stuck);
            world.net.after(node, pause, move |world| {
                world.gather(index, peer);
                Ok(())
            });
            Ok(())
        };
        let link = self.net.open(node, Node::Replica(peer), SILENCE, again);
        self.replicas[index].attestations.remove(&peer);
        self.net
            .send(link, node, Kind::Attestation.bare(), move |world| {
                let heights = before + 1..before + 1 + ATTESTATIONS_PER_STREAM;
                (world.replicas[peer].gatherers).insert(link, (index, heights));
                Ok(())
            });
    }

    pub(super) fn send_attestations(&mut self, index: usize) {
        let (it, net) = (&mut self.replicas[index], &mut self.net);
        let node = Node::Replica(index);
        it.gatherers.retain(|link: &LinkId, (peer, heights)| {
            while heights.start < heights.end && net.peer(*link, node).is_some() {
                let (height, peer) = (heights.start, *peer);
                let own = it.machine.own_attestation(height);
                let message = match own.or_else(|| Attestations::archived(&it.archive, height)) {
                    Some(found) => found.to_message(it.machine.attested()),
                    None if height > it.machine.signed() => return true,
                    None => break,
                };
                heights.start += 1;
                net.send(*link, node, Kind::Attestation.of(&message), move |world| {
                    let it = &mut world.replicas[peer];
                    it.machine.handle_proved(world.net.now, message.tip);
                    if height > it.machine.attested() {
                        let checked =
                            Attestations::check(&world.setting.keyring().keys(), &message)?;
                        it.attestations.entry(index).or_default().push_back(checked);
                    }
                    Ok(())
                });
            }
            net.hang_up(*link, node);
            false
        });
    }
}
