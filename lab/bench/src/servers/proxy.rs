//! A TCP proxy on links between servers. A cut link keeps its sockets open and carries nothing,
//! not even a close, which is how a partition looks from inside.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use anyhow::Result;
use tally_cluster::Route;
use tally_node::{
    Peer, Role,
    testing::relay::{Bottleneck, Way, relay},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{Instant, sleep_until},
};

use crate::workload::{Zone, Zones};

/// Every prover may connect in the same moment.
const BACKLOG: u32 = 4096;
const SLOW_DELAY: Duration = Duration::from_millis(100);
const SLOW_BYTES_PER_S: u32 = 2_000_000;
/// What a slow link may take ahead of its rate, so that a timer's coarseness does not lower it.
const SLOW_BUFFER: Duration = Duration::from_millis(10);

/// Whose links are harmed. A zone's are those that leave it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, derive_more::From)]
pub enum Site {
    Node(Peer),
    Zone(Zone),
}

/// What is wrong with one site's links.
#[derive(Clone)]
pub enum Harm {
    CutOff,
    CutFrom(Peer),
    /// Out, and in.
    Slow(Arc<[Bottleneck; 2]>),
}

#[derive(Default)]
pub struct Switchboard {
    zones: Zones,
    harms: watch::Sender<BTreeMap<Site, Harm>>,
}

/// One direction of one connection.
#[derive(Clone)]
struct Wire {
    /// From, and to.
    ends: [Peer; 2],
    zones: [Zone; 2],
    one_way: Duration,
    harms: watch::Receiver<BTreeMap<Site, Harm>>,
}

impl Switchboard {
    pub fn new(zones: Zones) -> Self {
        Self {
            zones,
            ..Self::default()
        }
    }

    /// A proxy costs CPU and time, so only links between zones, or with an end in one of `roles`, get one.
    pub fn route(self: &Arc<Self>, roles: Vec<Role>) -> Route {
        let board = self.clone();
        Box::new(move |from, to, address| {
            let is_far = board.zones.of(from) != board.zones.of(to);
            match is_far || roles.contains(&from.role) || roles.contains(&to.role) {
                true => board.add_link([from, to], address),
                false => Ok(address.to_owned()),
            }
        })
    }

    pub fn harm(&self, site: impl Into<Site>, harm: Harm) {
        self.harms
            .send_modify(|harms| _ = harms.insert(site.into(), harm));
    }

    pub fn heal(&self, site: impl Into<Site>) {
        self.harms
            .send_modify(|harms| _ = harms.remove(&site.into()));
    }

    pub fn heal_all(&self) {
        self.harms.send_modify(BTreeMap::clear);
    }

    fn wire(&self, ends: [Peer; 2]) -> Wire {
        let zones = ends.map(|end| self.zones.of(end));
        Wire {
            ends,
            zones,
            one_way: self.zones.round_trip(zones) / 2,
            harms: self.harms.subscribe(),
        }
    }

    /// Returns the address to dial in place of `target`.
    fn add_link(self: &Arc<Self>, ends: [Peer; 2], target: &str) -> Result<String> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind((std::net::Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(BACKLOG)?;
        let address = listener.local_addr()?.to_string();
        tokio::spawn(self.clone().serve(listener, ends, target.into()));
        Ok(address)
    }

    async fn serve(self: Arc<Self>, listener: TcpListener, ends: [Peer; 2], target: Arc<str>) {
        loop {
            let Ok((caller, from)) = listener.accept().await else {
                tokio::task::yield_now().await;
                continue;
            };
            let mut wire = self.wire(ends);
            if ends[0].role == Role::Prover {
                wire.ends[0] = prover_link(ends[1].index, from.port());
            }
            let target = target.clone();
            tokio::spawn(async move { wire.connect(caller, &target).await });
        }
    }
}

/// All prover nodes dial from one process, so each of their links stands as a node of its own.
pub fn prover_link(dispatcher: u32, port: u16) -> Peer {
    Peer::new(Role::Prover, dispatcher << 16 | u32::from(port))
}

impl Wire {
    async fn connect(mut self, caller: TcpStream, target: &str) -> io::Result<()> {
        let mut back = self.clone();
        back.ends.reverse();
        back.zones.reverse();
        // The handshake's two packets.
        for wire in [&mut self, &mut back] {
            if let Some(arrival) = wire.take(0).await {
                sleep_until(arrival).await;
            }
        }
        let ended = relay(caller, target, [self.clone(), back]).await;
        self.take(0).await;
        ended
    }
}

impl Way for Wire {
    /// Thousands of provers' links are open at once, so the buffers stay small.
    const PIECE_BYTES: usize = 32 << 10;

    async fn take(&mut self, bytes: usize) -> Option<Instant> {
        let (ends, zones) = (self.ends, self.zones);
        // Each with the way that the bytes pass it: out, or in.
        let sites = || {
            let crossed = zones.into_iter().filter(|_| zones[0] != zones[1]);
            let nodes = ends.into_iter().map(Site::Node).enumerate();
            nodes.chain(crossed.map(Site::Zone).enumerate())
        };
        let is_cut = |harm: &Harm| match harm {
            Harm::CutOff => true,
            Harm::CutFrom(other) => ends.contains(other),
            Harm::Slow(_) => false,
        };
        let (passed, delay) = {
            let harms = (self.harms)
                .wait_for(|harms| !sites().filter_map(|it| harms.get(&it.1)).any(is_cut));
            let harms = harms.await.ok()?;
            let (mut passed, mut delay) =
                ((!self.one_way.is_zero()).then(Instant::now), self.one_way);
            for (direction, site) in sites() {
                if let Some(Harm::Slow(link)) = harms.get(&site) {
                    passed = passed.max(Some(link[direction].reserve(bytes, SLOW_BYTES_PER_S)));
                    delay += SLOW_DELAY;
                }
            }
            (passed?, delay)
        };
        if passed > Instant::now() + SLOW_BUFFER {
            sleep_until(passed - SLOW_BUFFER).await;
        }
        Some(passed + delay)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn wire(board: &Switchboard, from: u32, to: u32) -> Wire {
        board.wire([from, to].map(Peer::replica))
    }

    #[tokio::test(start_paused = true)]
    async fn zones_are_half_their_round_trip_apart_and_a_cut_one_keeps_its_own_links() {
        let zones = Zones::try_from(vec![30.0, 50.0, 70.0]).unwrap();
        let board = Switchboard::new(zones);
        let ms = |(from, to)| {
            let arrival = wire(&board, from, to).take(1).now_or_never()?;
            Some(arrival.map_or(0, |at| (at - Instant::now()).as_millis()))
        };
        let links = [(0, 3), (1, 0), (0, 2), (2, 4)];
        assert_eq!(links.map(ms), [0, 15, 25, 35].map(Some));
        board.harm(zones.of(Peer::replica(0)), Harm::CutOff);
        assert_eq!(links.map(ms), [Some(0), None, None, Some(35)]);
    }

    #[tokio::test]
    async fn a_cut_link_carries_neither_bytes_nor_a_close_until_it_heals() {
        let (board, server) = (
            Arc::new(Switchboard::default()),
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        );
        let ends = [Peer::replica(0), Peer::replica(1)];
        let proxy = board
            .add_link(ends, &server.local_addr().unwrap().to_string())
            .unwrap();
        let mut caller = TcpStream::connect(proxy).await.unwrap();
        let (mut callee, _) = server.accept().await.unwrap();
        board.harm(Peer::replica(2), Harm::CutOff);
        caller.write_u8(1).await.unwrap();
        assert_eq!(callee.read_u8().await.unwrap(), 1);

        board.harm(ends[1], Harm::CutOff);
        caller.write_u8(2).await.unwrap();
        drop(caller);
        let mut rest = Vec::new();
        let read = tokio::time::timeout(Duration::from_millis(200), callee.read_to_end(&mut rest));
        assert!(read.await.is_err() && rest.is_empty());
        board.heal(ends[1]);
        callee.read_to_end(&mut rest).await.unwrap();
        assert_eq!(rest, [2]);
    }

    #[test]
    fn a_cut_from_one_node_leaves_every_other_link_whole() {
        let board = Switchboard::default();
        board.harm(Peer::replica(1), Harm::CutFrom(Peer::replica(0)));
        let passes = |(from, to)| wire(&board, from, to).take(1).now_or_never().is_some();
        assert_eq!(
            [(0, 1), (1, 0), (1, 2), (2, 1), (0, 2)].map(passes),
            [false, false, true, true, true]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_nodes_links_share_2_mb_a_second_each_way_and_add_100_ms() {
        let (board, start) = (Switchboard::default(), Instant::now());
        board.harm(Peer::replica(0), Harm::Slow(Arc::default()));
        let send_a_megabyte = async |(from, to)| {
            let (mut wire, mut arrival) = (wire(&board, from, to), None);
            for _ in 0..1000 {
                arrival = wire.take(1000).await;
            }
            arrival.map_or(0, |arrival| (arrival - start).as_millis())
        };
        let ms = join_all([(0, 1), (0, 2), (1, 0), (1, 2)].map(send_a_megabyte)).await;
        assert_eq!([ms[0].max(ms[1]), ms[2], ms[3]], [1100, 600, 0]);
    }
}
