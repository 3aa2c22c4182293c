//! Starts and ends outages, cuts, slowness, wrong clocks and rollbacks.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tally_protocol::{Directive, Entry};

use crate::gateway::Gateway;
use crate::log::Member;
use crate::network::{Act, FaultRates, Node};
use crate::pool::{self, Prover};
use crate::replica::{Mirror, Replica};
use crate::setting::{DISPATCHERS, GATEWAYS, millis, pick};
use crate::world::World;

impl World {
    /// One fault of the storm.
    pub fn strike(&mut self) {
        let (nodes, leader) = (self.nodes(), self.log.leader.map(Node::Replica));
        let node = leader
            .filter(|_| self.net.chance(0.15))
            .unwrap_or_else(|| pick(&mut self.net.rng, &nodes));
        // Most are short, and some outlast a reference block.
        let rng = &mut self.net.rng;
        let longest = pick(rng, &[500, 3000, 3000, 20_000]);
        let (lasts, replicas) = (millis(rng, 50..longest), self.replicas.len());
        match rng.random_range(0..28) {
            0 => self.net.fault_rates = FaultRates::draw(rng),
            1 => self.revoke_a_prover(),
            2 if rng.random_bool(0.3) => {
                self.net.note(node, "blackouts");
                nodes.into_iter().for_each(|node| self.crash(node, lasts));
            }
            21 if rng.random_bool(0.5) => {
                self.net.note(node, "losses of every gateway");
                (0..self.gateways.len()).for_each(|it| self.crash(Node::Gateway(it), lasts));
            }
            // Blocks stretch while the pool is silent.
            19 if rng.random_bool(0.5) => {
                let provers = (0..self.provers.len()).map(Node::Prover);
                provers.for_each(|node| self.crash(node, 2 * lasts));
            }
            3 | 4 => {
                let (ours, theirs) = nodes.into_iter().partition(|_| rng.random_bool(0.4));
                self.cut(ours, theirs, lasts);
            }
            2..8 => {
                let share = pick(rng, &[0.2, 0.5, 1.0]);
                let others = nodes
                    .into_iter()
                    .filter(|it| *it != node && rng.random_bool(share));
                let others = others.collect();
                self.cut(vec![node], others, lasts);
            }
            8..11 => self.pause(node, lasts),
            11..14 => self.slow_link(node, lasts),
            14..17 => {
                let share = pick(rng, &[0.3, 1.0]);
                for index in 0..replicas {
                    if self.net.chance(share) {
                        self.slow_disk(index, lasts);
                    }
                }
            }
            20 if rng.random_bool(0.5) => {
                let spared = pick(rng, &[0, 0, 1]);
                self.cut_power(spared..replicas, lasts);
            }
            // While machines run, only a minority's dates go wrong.
            17 | 18 => {
                let node = Node::Replica(rng.random_range(0..replicas / 2));
                self.set_clock(node, &[0, 900, 20_000, 86_400_000]);
            }
            _ => self.crash(node, lasts),
        }
    }

    /// One machine is unwell, in a way that the others must work around.
    pub fn limp(&mut self, lasts: Duration) {
        let (rng, leader) = (&mut self.net.rng, self.log.leader.unwrap_or(0));
        let follower = (leader + rng.random_range(1..self.replicas.len())) % self.replicas.len();
        let gateway = Node::Gateway(rng.random_range(0..GATEWAYS));
        let dispatcher = Node::Dispatcher(rng.random_range(0..DISPATCHERS));
        let servers = [
            Node::Replica(leader),
            Node::Replica(follower),
            gateway,
            dispatcher,
            Node::Prover(0),
        ];
        let mirrors = (0..self.mirrors.len()).map(Node::Mirror);
        let node = pick(rng, &Vec::from_iter(servers.into_iter().chain(mirrors)));
        match rng.random_range(0..9) {
            0 | 1 => self.slow_disk(leader, lasts),
            2 => self.slow_disk(follower, lasts),
            3 | 4 => self.cut(vec![gateway], vec![Node::Replica(leader)], lasts),
            5 | 6 => self.slow_link(node, lasts),
            7 => self.pause(node, lasts),
            _ => self.crash(node, lasts),
        }
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.net.machines.keys().copied().collect()
    }

    fn repair_after(&mut self, lasts: Duration, repair: impl Act) {
        self.net.trace(format_args!("that lasts {lasts:?}"));
        self.repairs.push((self.net.now + lasts, Box::new(repair)));
    }

    pub fn crash(&mut self, node: Node, lasts: Duration) {
        if self.net.is_running(node) {
            self.net.note(node, "crashes");
            self.net.crash(node);
            let lasts = lasts + millis(&mut self.net.rng, 0..1000);
            self.repair_after(lasts, move |world| world.restart(node));
        }
    }

    /// The replicas' machines come back with any date, and often all with the same wrong one.
    fn cut_power(&mut self, replicas: std::ops::Range<usize>, lasts: Duration) {
        const ERRORS_MS: [i64; 4] = [0, 200_000, -259_200_000, 259_200_000];
        let shared_ms = pick(&mut self.net.rng, &ERRORS_MS);
        for node in replicas.map(Node::Replica) {
            self.net.note(node, "power cuts");
            let own_ms = pick(&mut self.net.rng, &ERRORS_MS);
            let skew_ms = pick(&mut self.net.rng, &[shared_ms, shared_ms, own_ms]);
            let machine = self.net.machine(node);
            (machine.has_lost_power, machine.skew_ms) = (true, skew_ms);
            self.crash(node, lasts);
        }
        self.count_wrong_dates();
    }

    /// Only a majority of wrong dates may misdate a block.
    fn count_wrong_dates(&mut self) {
        let replicas = (0..self.replicas.len()).map(Node::Replica);
        let wrong = replicas.filter(|node| self.net.machines[node].skew_ms != 0);
        self.oracle.were_most_dates_wrong |= 2 * wrong.count() > self.replicas.len();
    }

    pub fn pause(&mut self, node: Node, lasts: Duration) {
        if self.net.is_running(node) {
            self.net.note(node, "pauses");
            self.net.machine(node).is_paused = true;
            self.repair_after(lasts, move |world| {
                world.net.machine(node).is_paused = false;
                Ok(())
            });
        }
    }

    fn slow_link(&mut self, node: Node, lasts: Duration) {
        self.net.note(node, "slow links");
        self.net.machine(node).link_delay =
            Duration::from_millis(pick(&mut self.net.rng, &[30, 100, 300]));
        self.repair_after(lasts, move |world| {
            world.net.machine(node).link_delay = Duration::ZERO;
            Ok(())
        });
    }

    fn slow_disk(&mut self, index: usize, lasts: Duration) {
        let node = Node::Replica(index);
        self.net.note(node, "slow disks");
        self.net.machine(node).disk_delay =
            Duration::from_millis(pick(&mut self.net.rng, &[400, 4000, 10_000]));
        self.repair_after(lasts, move |world| {
            world.net.machine(node).disk_delay = Duration::ZERO;
            Ok(())
        });
    }

    /// One way or both.
    pub fn cut(&mut self, ours: Vec<Node>, theirs: Vec<Node>, lasts: Duration) {
        ours.iter()
            .for_each(|it| self.net.note(*it, "nodes cut off"));
        let ways = pick(
            &mut self.net.rng,
            &[[true, true], [true, false], [false, true]],
        );
        let pairs = ours.iter().flat_map(|a| theirs.iter().map(|b| (*a, *b)));
        let ends = |(a, b)| [ways[0].then_some((a, b)), ways[1].then_some((b, a))];
        let cuts: Vec<_> = pairs.flat_map(ends).flatten().collect();
        self.net.trace(format_args!("{cuts:?}"));
        self.net.cuts.extend(&cuts);
        self.repair_after(lasts, move |world| {
            world.net.cuts.retain(|cut| !cuts.contains(cut));
            Ok(())
        });
    }

    fn set_clock(&mut self, node: Node, errors_ms: &[i64]) {
        self.net.note(node, "clocks set");
        let rng = &mut self.net.rng;
        let skew_ms = pick(rng, errors_ms) * pick(rng, &[-1, 1]);
        self.net.machine(node).skew_ms = skew_ms;
        self.count_wrong_dates();
    }

    fn revoke_a_prover(&mut self) {
        if self.log.leader.is_some() {
            let index = self.net.rng.random_range(0..self.provers.len());
            self.net.note(Node::Prover(index), "revocations");
            self.direct(Directive::Revoke(self.provers[index].key));
        }
    }

    /// Puts the operator's word in the leader's log.
    pub fn direct(&mut self, directive: Directive) {
        let network = &self.setting.network;
        let signed = directive.sign(&network.genesis.network(), &network.authority);
        self.log.entries.push(Entry::Directive(signed).to_bytes());
    }

    pub fn restart(&mut self, node: Node) -> Result<()> {
        self.net.machine(node).is_down = false;
        self.net.trace(format_args!("{node:?} restarts"));
        let (net, setting) = (&mut self.net, &self.setting);
        match node {
            Node::Replica(index) => self.reopen_replica(index)?,
            Node::Mirror(index) => self.mirrors[index] = Mirror::new(net.now, index, setting)?,
            Node::Gateway(index) => {
                self.gateways[index] = Gateway::new(index, self.epoch, net, setting);
            }
            Node::Dispatcher(index) => self.dispatchers[index] = pool::dispatcher(index, setting),
            Node::Prover(index) => self.provers[index] = Prover::new(net, setting)?,
            Node::Device(index) => {
                let device = &mut self.devices[index];
                match net.rng.random_range(0..8) {
                    0 => {
                        net.note(node, "wallets rolled back");
                        (device.store, device.memory) = (device.backup.clone(), device.memory + 1);
                    }
                    1 => return self.restore_device(index).and_then(|()| self.poll(node)),
                    2 | 3 => {
                        device.has_clock_jumped = true;
                        self.set_clock(node, &[0, 3000, 30_000, 600_000]);
                    }
                    _ => {}
                }
            }
        }
        self.start(node)
    }

    fn reopen_replica(&mut self, index: usize) -> Result<()> {
        let (disk, node, mut staging) = (&self.disks[index], Node::Replica(index), None);
        // What a crash would leave of the archive depends on its threads, which no seed controls.
        // So it is synced, and losses come from rolling the disk back.
        let noted = self.replicas[index].note_clock(self.net.now);
        self.replicas.remove(index).archive.sync()?;
        match self.net.rng.random_range(0..6) {
            0 => {
                self.net.note(node, "replicas rolled back");
                disk.roll_back()?;
                self.oracle.promised.disk_was_lost(index);
            }
            1 => {
                self.net.note(node, "replicas wiped");
                disk.wipe()?;
                self.oracle.promised.disk_was_lost(index);
                let peer = self.replicas.choose(&mut self.net.rng);
                if let Some(files) = peer.and_then(Replica::checkpoint_files) {
                    self.net.note(node, "checkpoints taken from a peer");
                    staging = Some(disk.stage(&files)?);
                }
            }
            2 | 3 => disk.back_up()?,
            _ => {}
        }
        let mut replica = Replica::open(
            self.net.now,
            index,
            &disk.data(),
            staging.as_deref(),
            &self.setting,
        )?;
        let has_rebooted = std::mem::take(&mut self.net.machine(node).has_lost_power);
        if !replica.recall_clock(self.net.now, noted, has_rebooted) {
            self.oracle.clock.reboots += 1;
        }
        self.log.members[index] = Member::after(replica.tip_taken);
        self.replicas.insert(index, replica);
        if self.log.leader == Some(index) {
            self.begin_term(None);
        }
        let backfill =
            move |world: &mut World| world.replicas[index].backfill(&world.setting, &world.oracle);
        if staging.is_none() {
            return backfill(self);
        }
        let delay = millis(&mut self.net.rng, 50..5000);
        self.net.after(node, delay, backfill);
        Ok(())
    }
}
