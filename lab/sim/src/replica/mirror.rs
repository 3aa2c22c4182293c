//! A mirror: the real machine and replay, on simulated links and time. It restarts with no data.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use tally_protocol::{Block, Header, encode};
use tally_replica::mirror::{self, ASK_EVERY, Lease, replay};

use tally_replica::rules::Purpose;

use super::{Replica, SILENCE};
use crate::disk::Disk;
use crate::network::{Kind, LinkId, Node};
use crate::setting::{Setting, Time};
use crate::world::World;

const TURN: Duration = Duration::from_millis(25);
/// A restarted mirror so takes a second or two to catch up.
const BLOCKS_PER_TURN: usize = 8;

pub struct Mirror {
    machine: mirror::Mirror,
    /// Its ledger, archive and permit. The replica's own machine is never run.
    pub(super) copy: Replica,
    /// The source of its blocks, and the link to it.
    blocks: Option<(u32, LinkId)>,
    unapplied: VecDeque<Block>,
    applied_in_turn: usize,
    _disk: Disk,
}

impl Mirror {
    pub fn new(now: Time, index: usize, setting: &Setting) -> Result<Self> {
        let disk = Disk::new()?;
        let copy = Replica::open(now, 0, &disk.data(), None, setting)?;
        Ok(Self {
            machine: mirror::Mirror::new(index as u32, Header::clone(&copy.tip.header)),
            copy,
            blocks: None,
            unapplied: VecDeque::new(),
            applied_in_turn: 0,
            _disk: disk,
        })
    }

    fn apply_waiting(&mut self, setting: &Setting) -> Result<()> {
        while self.applied_in_turn < BLOCKS_PER_TURN
            && let Some(block) = self.unapplied.pop_front()
        {
            self.applied_in_turn += 1;
            self.take(block, setting)?;
        }
        Ok(())
    }

    fn take(&mut self, block: Block, setting: &Setting) -> Result<()> {
        let (copy, header) = (&mut self.copy, setting.headers.check(block.signed)?);
        if header.height == copy.height() + 1 {
            let entries = block.entries;
            let bytes = entries.iter().map(|it| it.entry.to_bytes());
            let locations = copy.bodies.append(&Vec::from_iter(bytes))?;
            let mut attested = replay(&mut copy.ledger, setting.keyring(), &header, entries)?;
            attested.block.closed.locations = locations;
            copy.tip = attested.archive(&copy.archive, setting.keyring())?;
            self.machine.handle_tip(Header::clone(&header));
        }
        Ok(())
    }
}

impl World {
    pub fn start_mirror(&mut self, index: usize) {
        self.net
            .every(Node::Mirror(index), ASK_EVERY, move |world| {
                (0..world.replicas.len()).for_each(|replica| world.ask_for_lease(index, replica));
                Ok(())
            });
        (self.net).every(Node::Mirror(index), TURN, move |world| {
            world.mirrors[index].applied_in_turn = 0;
            world.mirrors[index].apply_waiting(&world.setting)?;
            world.follow_source(index)
        });
    }

    pub fn poll_mirror(&mut self, index: usize) {
        let Mirror { machine, copy, .. } = &mut self.mirrors[index];
        copy.permit = machine.permit();
    }

    fn ask_for_lease(&mut self, index: usize, replica: usize) {
        let (mirror, asked) = (
            Node::Mirror(index),
            self.mirrors[index].machine.ask(self.net.now),
        );
        self.net.post(
            mirror,
            Node::Replica(replica),
            Kind::Probe.bare(),
            move |world| {
                let it = &world.replicas[replica];
                let lease = it
                    .permit
                    .time_left(world.net.now)
                    .ok()
                    .map(|time_left| Lease {
                        tip: Header::clone(&it.tip.header),
                        time_left,
                        is_leaders: it.machine.is_leader(),
                    });
                let message = Kind::Probe.sized(encode(&*it.tip.header).len());
                world
                    .net
                    .post(Node::Replica(replica), mirror, message, move |world| {
                        (world.mirrors[index].machine).handle_answer(
                            world.net.now,
                            replica as u32,
                            asked,
                            lease,
                        );
                        Ok(())
                    });
                Ok(())
            },
        );
    }

    pub(super) fn send_blocks(&mut self, index: usize) {
        let (it, net, node) = (
            &mut self.replicas[index],
            &mut self.net,
            Node::Replica(index),
        );
        let tip = it.height();
        it.mirrored.retain(|link, &mut (mirror, ref mut next)| {
            while *next <= tip && net.peer(*link, node).is_some() && net.has_room(*link, node) {
                let wait = it.pacer.wait(net.now, Purpose::Mirrors);
                if !wait.is_zero() {
                    net.wake(node, net.now + wait);
                    break;
                }
                let block = self.oracle.block(*next).clone();
                let entries = block.entries.iter().map(|it| it.entry.to_bytes().len());
                let message =
                    Kind::Block.sized(encode(&block.signed).len() + entries.sum::<usize>());
                (it.pacer).spend(net.now, Purpose::Mirrors, message.cost(net.scale).bytes);
                net.send(*link, node, message, move |world| {
                    world.mirrors[mirror].unapplied.push_back(block);
                    world.mirrors[mirror].apply_waiting(&world.setting)
                });
                *next += 1;
            }
            net.peer(*link, node).is_some()
        });
    }

    fn follow_source(&mut self, index: usize) -> Result<()> {
        let (it, mirror) = (&mut self.mirrors[index], Node::Mirror(index));
        let Some(source) = it.machine.poll_source(self.net.now)? else {
            return Ok(());
        };
        let replica = source as usize;
        let is_over = |&mut (followed, link): &mut _| {
            followed != source || self.net.peer(link, mirror).is_none()
        };
        if let Some((_, link)) = it.blocks.take_if(is_over) {
            self.net.hang_up(link, mirror);
        }
        if it.blocks.is_none() {
            it.unapplied.clear();
            let link = (self.net).open(mirror, Node::Replica(replica), SILENCE, |_| Ok(()));
            let from = it.copy.height() + 1;
            self.net
                .send(link, mirror, Kind::Block.bare(), move |world| {
                    world.replicas[replica].mirrored.insert(link, (index, from));
                    Ok(())
                });
            it.blocks = Some((source, link));
        }
        Ok(())
    }
}
