//! Starts and ends outages, cuts and rollbacks.

use anyhow::Result;
use rand::prelude::*;
use tally_protocol::{Directive, Entry};

use crate::gateway::Gateway;
use crate::message::Node;
use crate::network::{Outage, Weather};
use crate::replica::Replica;
use crate::setting::{DISPATCHERS, GATEWAYS, millis, pick};
use crate::world::World;

/// What is still to be done about a fault.
#[derive(Clone, Debug)]
pub enum Repair {
    Restart(Node),
    Resume(Node),
    Mend(Vec<(Node, Node)>),
    Backfill(usize),
}

impl World {
    pub fn strike(&mut self) -> Result<()> {
        let node = self.draw_node();
        match self.net.rng.random_range(0..20) {
            0 => self.net.weather = Weather::draw(&mut self.net.rng),
            1 => self.revoke_a_prover(),
            2 if self.net.chance(0.3) => {
                self.net.note(node, "blackouts");
                self.nodes()
                    .into_iter()
                    .try_for_each(|node| self.crash(node))?;
            }
            2..7 => self.cut_off(node),
            7..11 if self.net.is_running(node) => {
                self.net.note(node, "pauses");
                self.net.outages.insert(node, Outage::Paused);
                self.repair_later(Repair::Resume(node));
            }
            _ => self.crash(node)?,
        }
        Ok(())
    }

    pub fn repair(&mut self, repair: Repair) -> Result<()> {
        match repair {
            Repair::Resume(node) => _ = self.net.outages.remove(&node),
            Repair::Mend(cuts) => self.net.cuts.retain(|cut| !cuts.contains(cut)),
            Repair::Backfill(index) => {
                if let Some(replica) = &mut self.replicas[index] {
                    replica.backfill(&self.setting, &self.oracle)?;
                }
            }
            Repair::Restart(node) => {
                self.net.outages.remove(&node);
                match node {
                    Node::Replica(index) => self.restart_replica(index)?,
                    Node::Device(index) => self.restart_device(index)?,
                    Node::Gateway(index) => {
                        self.gateways[index] = Gateway::start(index, &self.setting)
                    }
                    Node::Dispatcher(_) | Node::Prover(_) => {}
                }
            }
        }
        Ok(())
    }

    fn nodes(&self) -> Vec<Node> {
        (0..self.replicas.len())
            .map(Node::Replica)
            .chain((0..GATEWAYS).map(Node::Gateway))
            .chain((0..DISPATCHERS).map(Node::Dispatcher))
            .chain((0..self.setting.provers).map(Node::Prover))
            .chain((0..self.devices.len()).map(Node::Device))
            .collect()
    }

    fn draw_node(&mut self) -> Node {
        match self.log.leader() {
            Some(leader) if self.net.chance(0.15) => Node::Replica(leader),
            _ => {
                let nodes = self.nodes();
                pick(&mut self.net.rng, &nodes)
            }
        }
    }

    /// Most outages are short, and some outlast a transaction.
    fn repair_later(&mut self, repair: Repair) {
        let longest = pick(&mut self.net.rng, &[500, 3000, 3000, 20_000]);
        self.repairs.push((
            self.net.now + millis(&mut self.net.rng, 50..longest),
            repair,
        ));
    }

    fn crash(&mut self, node: Node) -> Result<()> {
        if !self.net.is_running(node) {
            return Ok(());
        }
        self.net.note(node, "crashes");
        self.net.outages.insert(node, Outage::Down);
        self.repair_later(Repair::Restart(node));
        match node {
            Node::Replica(index) => self.replicas[index].take().map_or(Ok(()), Replica::stop)?,
            Node::Dispatcher(index) => self.pool.crash_dispatcher(index),
            Node::Prover(index) => self.pool.disconnect_prover(&self.net, index),
            Node::Gateway(_) | Node::Device(_) => {}
        }
        Ok(())
    }

    /// Cuts some of a node's links, one way or both.
    fn cut_off(&mut self, node: Node) {
        self.net.note(node, "partitions");
        let (outward, inward) = pick(
            &mut self.net.rng,
            &[(true, true), (true, false), (false, true)],
        );
        let (share, mut cuts) = (pick(&mut self.net.rng, &[0.5, 1.0]), Vec::new());
        for other in self.nodes() {
            if other != node && self.net.chance(share) {
                cuts.extend(outward.then_some((node, other)));
                cuts.extend(inward.then_some((other, node)));
            }
        }
        self.net.cuts.extend(&cuts);
        self.repair_later(Repair::Mend(cuts));
    }

    fn revoke_a_prover(&mut self) {
        let Some(leader) = self.log.leader() else {
            return;
        };
        let index = self.net.rng.random_range(0..self.setting.provers);
        self.net.note(Node::Prover(index), "revocations");
        let key = self.pool.replace_key(&mut self.net, &self.setting, index);
        let signed = Directive::Revoke(key).sign(
            &self.setting.genesis().network(),
            &self.setting.network.authority,
        );
        self.log
            .propose(leader, Entry::Directive(signed).to_bytes());
    }

    fn restart_replica(&mut self, index: usize) -> Result<()> {
        let (disk, node, mut staging) = (&self.disks[index], Node::Replica(index), None);
        match self.net.rng.random_range(0..6) {
            0 => {
                self.net.note(node, "replicas rolled back");
                disk.roll_back()?;
            }
            1 => {
                self.net.note(node, "replicas wiped");
                disk.wipe()?;
                let peer = self.replicas.iter().flatten().choose(&mut self.net.rng);
                if let Some(files) = peer.and_then(Replica::checkpoint_files) {
                    self.net.note(node, "checkpoints taken from a peer");
                    staging = Some(disk.stage(&files)?);
                }
            }
            2 | 3 => disk.back_up()?,
            _ => {}
        }
        let replica = Replica::start(index, &disk.data(), staging.as_deref(), &self.setting)?;
        self.replicas[index] = Some(replica);
        if staging.is_some() {
            self.repair_later(Repair::Backfill(index));
            return Ok(());
        }
        self.repair(Repair::Backfill(index))
    }

    fn restart_device(&mut self, index: usize) -> Result<()> {
        let (device, setting, oracle) = (&mut self.devices[index], &self.setting, &mut self.oracle);
        match self.net.rng.random_range(0..8) {
            0 => {
                self.net.note(device.node(), "wallets rolled back");
                device.roll_back(setting, oracle)?;
            }
            1 => {
                self.net
                    .note(device.node(), "wallets restored from their phrase");
                device.replace(setting, oracle)?;
            }
            _ => device.restart(setting)?,
        }
        device.poll(&mut self.net, setting, oracle)
    }
}
