//! What a machine can carry. A message waits for its sender's link, travels, waits for its receiver's
//! link, and then for that one's cores. A machine that was given no capacity makes nothing wait.

use std::collections::BTreeMap;
use std::time::Duration;

use super::message::JUDGING;
use super::station::{Job, Station};
use super::{Act, Delivery, Kind, LinkId, Network, Node};

/// A connection takes no more from its writer while it has so much unsent.
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// What the kernel counts against a socket's buffer, beside a packet's own bytes.
const PACKET_RECORD_BYTES: usize = 768;
/// How long a thread or a connection is served before the others have a turn.
const SLICE: Duration = Duration::from_micros(500);

/// The rates hold in each direction.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub cores: f64,
    pub bytes_a_second: f64,
    pub packets_a_second: f64,
    /// The wait in front of a full link. Datagrams that would wait longer are dropped.
    pub link_buffer: Duration,
    /// For the datagrams that have come and are not yet read.
    pub socket_bytes: usize,
}

impl Capacity {
    /// A machine of the measured fleet.
    pub const SERVER: Self = Self {
        cores: 4.0,
        bytes_a_second: 500e6,
        packets_a_second: 400e3,
        link_buffer: Duration::from_millis(50),
        socket_bytes: 8 << 20,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    WayOut,
    WayIn,
    Cores,
}

/// The peer, and what the connection is for.
type Line = (Option<Node>, Kind);

pub struct Hardware {
    capacity: Capacity,
    /// By stage.
    stations: [Station<Line, Delivery>; 3],
    pub sent_bytes: BTreeMap<Kind, usize>,
    /// Datagrams that it has been sent, and those of them or of its own that found no room.
    pub datagrams: usize,
    pub dropped: usize,
    /// Its door may ask for less than its capacity has.
    pub socket_bytes: usize,
    /// Those that its cores have made, and its door has yet to hear of.
    pub handshakes: usize,
}

impl Hardware {
    pub fn busy(&self, stage: Stage) -> Duration {
        self.stations[stage as usize].busy
    }
}

/// Phones share the lines. So do all peers at the cores, where a line stands for a thread.
fn line(stage: Stage, from: Node, to: Node, purpose: Kind) -> Line {
    let peer = match stage {
        Stage::WayOut => Some(to),
        Stage::WayIn => Some(from),
        Stage::Cores => None,
    };
    (peer.filter(|it| !matches!(it, Node::Device(_))), purpose)
}

impl Network {
    /// Work that already waits keeps its length.
    pub fn set_capacity(&mut self, node: Node, capacity: Capacity) {
        let buffers = [capacity.link_buffer, capacity.link_buffer, Duration::ZERO];
        let it = self.hardware.entry(node).or_insert_with(|| Hardware {
            capacity,
            stations: buffers.map(|buffer| Station::new(SLICE, buffer)),
            sent_bytes: BTreeMap::new(),
            datagrams: 0,
            dropped: 0,
            socket_bytes: usize::MAX,
            handshakes: 0,
        });
        it.capacity = capacity;
        (it.stations.iter_mut().zip(buffers)).for_each(|(it, buffer)| it.buffer = buffer);
    }

    /// What a call stands for at each of the gateways that a simulated one stands for.
    pub fn scale_of_gateway(&self) -> usize {
        self.scale.div_ceil(self.gateways_in_one)
    }

    pub fn has_capacity(&self, node: Node) -> bool {
        self.hardware.contains_key(&node)
    }

    pub fn has_unread_datagrams(&self, node: Node) -> bool {
        let cores = self
            .hardware
            .get(&node)
            .map(|it| &it.stations[Stage::Cores as usize]);
        cores.is_some_and(|it| it.bytes_in((None, Kind::Datagram)) > 0)
    }

    /// For how long that kind of message has always been waiting for the node's cores.
    pub fn behind(&self, node: Node, kind: Kind) -> Duration {
        let cores =
            |it: &Hardware| it.stations[Stage::Cores as usize].behind(self.now, (None, kind));
        self.hardware.get(&node).map_or(Duration::ZERO, cores)
    }

    /// Has the thread that takes that kind of message spend so much more on a call, before its next one.
    pub fn spend(&mut self, node: Node, kind: Kind, cpu: Duration) {
        if let Some(it) = self.hardware.get_mut(&node) {
            let takes = (cpu * self.scale as u32).div_f64(it.capacity.cores);
            it.stations[Stage::Cores as usize].spend(self.now, (None, kind), takes);
        }
    }

    /// The node's cores take no message of that kind for so long.
    pub fn put_off(&mut self, node: Node, kind: Kind, time: Duration) {
        let hold = move |net: &mut Self, is_held| {
            let it = net.hardware.get_mut(&node).expect("it has cores");
            it.stations[Stage::Cores as usize].hold((None, kind), is_held);
            net.serve(node, Stage::Cores);
        };
        hold(self, true);
        self.after(node, time, move |world| {
            hold(&mut world.net, false);
            Ok(())
        });
    }

    /// Whether a stream's writer may go on.
    pub fn has_room(&mut self, link: LinkId, from: Node) -> bool {
        let purpose = self.links.get(&link).and_then(|it| it.purpose);
        let line =
            (self.peer(link, from).zip(purpose)).map(|it| line(Stage::WayOut, from, it.0, it.1));
        let unsent =
            |(it, line): (&Hardware, _)| it.stations[Stage::WayOut as usize].bytes_in(line);
        self.hardware.get(&from).zip(line).map_or(0, unsent) < SEND_BUFFER_BYTES * self.scale
    }

    /// The sender and the kind of each message that is partly across a link to `to`.
    pub fn arriving(&self, to: Node, senders: impl Iterator<Item = Node>) -> Vec<(Node, Kind)> {
        let ways = senders
            .map(|it| (it, Stage::WayOut))
            .chain([(to, Stage::WayIn)]);
        let stations = ways
            .filter_map(|(node, stage)| Some(&self.hardware.get(&node)?.stations[stage as usize]));
        let heads = stations.flat_map(Station::heads).filter(|it| it.to == to);
        heads.map(|it| (it.from, it.message.kind)).collect()
    }

    /// Has the node spend so much of a core, after the work that it was given before.
    pub fn work(&mut self, node: Node, cpu: Duration, act: impl Act) {
        let delivery = self.delivery([node; 2], None, Kind::Local.bare(), Box::new(act));
        let Some(it) = self.hardware.get_mut(&node) else {
            return self.schedule(self.now, delivery);
        };
        let job = Job {
            takes: cpu.div_f64(it.capacity.cores),
            bytes: 0,
            item: delivery,
        };
        it.stations[Stage::Cores as usize].push(self.now, (None, Kind::Local), job);
        self.serve(node, Stage::Cores);
    }

    /// Has a ledger judge so many transactions. That takes `otherwise` where the cores are not counted.
    pub fn judge(&mut self, node: Node, count: usize, otherwise: Duration, act: impl Act) {
        match self.has_capacity(node) {
            true => self.work(node, JUDGING * (count * self.scale) as u32, act),
            false => self.after(node, otherwise, act),
        }
    }

    /// Gives the message back if it need not wait for that stage.
    pub(super) fn queue(&mut self, stage: Stage, delivery: Delivery) -> Option<Delivery> {
        let Delivery {
            from, to, message, ..
        } = delivery;
        let node = if stage == Stage::WayOut { from } else { to };
        let Some(it) = self.hardware.get_mut(&node) else {
            return Some(delivery);
        };
        let (cost, capacity) = (message.cost(self.scale), it.capacity);
        let (takes, bytes, room) = match stage {
            Stage::Cores => (
                cost.cpu.div_f64(capacity.cores),
                cost.bytes + cost.packets * PACKET_RECORD_BYTES,
                capacity.socket_bytes.min(it.socket_bytes),
            ),
            Stage::WayOut | Stage::WayIn => {
                let by_packets = cost.packets as f64 / capacity.packets_a_second;
                let seconds = by_packets.max(cost.bytes as f64 / capacity.bytes_a_second);
                // The buffer is a time, whichever rate is the narrow one.
                let room = capacity.link_buffer.as_secs_f64() / seconds * cost.bytes as f64;
                (Duration::from_secs_f64(seconds), cost.bytes, room as usize)
            }
        };
        let (station, line) = (
            &mut it.stations[stage as usize],
            line(stage, from, to, delivery.purpose),
        );
        if message.kind == Kind::Datagram {
            it.datagrams += usize::from(stage == Stage::WayIn);
            if station.bytes_in(line) > room {
                it.dropped += 1;
                return None;
            }
        }
        if stage == Stage::WayOut {
            *it.sent_bytes.entry(message.kind).or_default() += cost.bytes;
        }
        let item = delivery;
        station.push(self.now, line, Job { takes, bytes, item });
        self.serve(node, stage);
        None
    }

    /// Passes on whatever that stage is done with.
    pub(super) fn serve(&mut self, node: Node, stage: Stage) {
        loop {
            let (it, links) = (self.hardware.get_mut(&node), &self.links);
            let station = &mut it.expect("work waits for it").stations[stage as usize];
            let is_wanted = |it: &Delivery| it.link.is_none_or(|link| links.contains_key(&link));
            let Some((at, mut delivery)) = station.serve(self.now, is_wanted) else {
                self.turns
                    .extend(station.next_turn().map(|at| (at, node, stage)));
                return;
            };
            if stage == Stage::Cores && delivery.message.kind == Kind::Handshake {
                self.hardware
                    .get_mut(&node)
                    .expect("it has cores")
                    .handshakes += 1;
            }
            match stage {
                Stage::WayOut => self.travel(at, delivery),
                Stage::WayIn | Stage::Cores => {
                    delivery.next = (stage == Stage::WayIn).then_some(Stage::Cores);
                    self.schedule(at, delivery);
                }
            }
        }
    }
}
