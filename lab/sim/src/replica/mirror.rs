//! A mirror: the real machine, replay and relay, on simulated links and time. It restarts with no data.

use std::time::Duration;

use anyhow::Result;
use tally_api::pb;
use tally_protocol::{Block, Entry, Header, decode};
use tally_replica::mirror::{self, ASK_EVERY, Lease, Relay, replay};

use super::Replica;
use crate::disk::Disk;
use crate::network::{LinkId, Node};
use crate::setting::{Setting, Time};
use crate::world::World;

const FETCH_EVERY: Duration = Duration::from_millis(25);
/// A restarted mirror so takes a second or two to catch up.
const BLOCKS_PER_FETCH: usize = 8;

pub struct Mirror {
    machine: mirror::Mirror,
    /// Its ledger, archive, feed and permit. The replica's own machine is never run.
    pub(super) copy: Replica,
    relay: Relay,
    /// The source of the feed, and the link to it.
    feed: Option<(u32, LinkId)>,
    _disk: Disk,
}

impl Mirror {
    pub fn new(now: Time, index: usize, setting: &Setting) -> Result<Self> {
        let disk = Disk::new()?;
        let copy = Replica::open(now, 0, &disk.data(), None, setting)?;
        Ok(Self {
            machine: mirror::Mirror::new(index as u32, Header::clone(&copy.tip.header)),
            copy,
            relay: Relay::default(),
            feed: None,
            _disk: disk,
        })
    }

    fn take(&mut self, block: Block, setting: &Setting) -> Result<()> {
        let (copy, header) = (&mut self.copy, setting.headers.check(block.signed)?);
        if header.height == copy.height() + 1 {
            let entries = Vec::from_iter(block.entries.into_iter().map(|it| it.entry));
            let locations =
                (copy.bodies).append(&Vec::from_iter(entries.iter().map(Entry::to_bytes)))?;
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
        (self.net).every(Node::Mirror(index), FETCH_EVERY, move |world| {
            world.follow_source(index)
        });
    }

    pub fn poll_mirror(&mut self, index: usize) {
        let Mirror { machine, copy, .. } = &mut self.mirrors[index];
        copy.permit = machine.permit();
        if !copy.serves(self.net.now) {
            copy.feed.end_streams();
        }
        self.feed_subscribers(tally_gateway_machine::FIRST_MIRROR + index);
    }

    fn ask_for_lease(&mut self, index: usize, replica: usize) {
        let (mirror, asked) = (
            Node::Mirror(index),
            self.mirrors[index].machine.ask(self.net.now),
        );
        self.net
            .post(mirror, Node::Replica(replica), "", move |world| {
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
                world
                    .net
                    .post(Node::Replica(replica), mirror, "", move |world| {
                        (world.mirrors[index].machine).handle_answer(
                            world.net.now,
                            replica as u32,
                            asked,
                            lease,
                        );
                        Ok(())
                    });
                Ok(())
            });
    }

    fn follow_source(&mut self, index: usize) -> Result<()> {
        let (it, mirror) = (&mut self.mirrors[index], Node::Mirror(index));
        let Some(source) = it.machine.poll_source(self.net.now)? else {
            return Ok(());
        };
        let (replica, from) = (source as usize, it.copy.height() + 1);
        self.net
            .post(mirror, Node::Replica(replica), "", move |world| {
                let heights = (from..=world.replicas[replica].height()).take(BLOCKS_PER_FETCH);
                let blocks = Vec::from_iter(heights.map(|it| world.oracle.block(it).clone()));
                world
                    .net
                    .post(Node::Replica(replica), mirror, "", move |world| {
                        (blocks.into_iter())
                            .try_for_each(|it| world.mirrors[index].take(it, &world.setting))
                    });
                Ok(())
            });

        if let Some((_, link)) = it.feed.take_if(|(followed, _)| *followed != source) {
            self.net.hang_up(link, mirror);
        }
        if it
            .feed
            .is_none_or(|(_, link)| self.net.peer(link, mirror).is_none())
        {
            let pass_on = move |world: &mut World, summary: pb::BlockSummary| {
                let header = world
                    .setting
                    .headers
                    .check(decode("header", &summary.header)?)?;
                let Mirror { relay, copy, .. } = &mut world.mirrors[index];
                relay.pass_on(&copy.feed, Header::clone(&header), summary);
                Ok(())
            };
            let request = it.relay.request();
            let link = self.subscribe((mirror, replica), request, pass_on, |_| Ok(()));
            self.mirrors[index].feed = Some((source, link));
        }
        Ok(())
    }
}
