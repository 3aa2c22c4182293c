//! A slow link on loopback, for TCP and UDP on one port.

use std::{
    collections::{HashMap, hash_map::Entry},
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, UdpSocket},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    loopback_listener,
    relay::{Bottleneck, Way, relay},
};

#[derive(Debug, Clone, Default)]
pub struct Conditions {
    pub round_trip: Duration,
    /// Each way, for all connections together.
    pub bytes_per_second: Option<u32>,
    pub blocks_udp: bool,
    /// The datagrams to lose on the way to the server, counted from 0.
    pub lose_up: Vec<usize>,
    pub lose_down: Vec<usize>,
    /// Larger datagrams are lost on the way to the server.
    pub largest_up: Option<usize>,
    pub largest_down: Option<usize>,
}

/// What has entered the link.
#[derive(Debug, Clone, Default)]
pub struct Traffic {
    pub tcp_bytes: usize,
    pub datagrams_up: Vec<Vec<u8>>,
    pub datagrams_down: Vec<Vec<u8>>,
}

impl Traffic {
    pub fn bytes(&self) -> usize {
        let datagrams = self.datagrams_up.iter().chain(&self.datagrams_down);
        self.tcp_bytes + datagrams.map(Vec::len).sum::<usize>()
    }
}

/// Dropping it cuts the link.
pub struct Proxy {
    pub address: String,
    path: Arc<Path>,
    _tasks: JoinSet<io::Result<()>>,
}

struct Path {
    conditions: Conditions,
    /// Up, then down.
    bottlenecks: [Bottleneck; 2],
    traffic: Mutex<Traffic>,
    /// TCP connections from before this are silent.
    forgotten_at: Mutex<Option<Instant>>,
    has_vanished: AtomicBool,
}

const UP: usize = 0;
const DOWN: usize = 1;

impl Proxy {
    /// `server` is an `ip:port`. Call it inside a Tokio runtime.
    pub fn to(server: &str, conditions: Conditions) -> Self {
        let server: SocketAddr = server.parse().expect("an ip:port");
        let (listener, address) = loopback_listener();
        let socket = bind_udp(address.parse().expect("an ip:port")).expect("a free UDP port");
        let path = Arc::new(Path {
            conditions,
            bottlenecks: Default::default(),
            traffic: Mutex::default(),
            forgotten_at: Mutex::default(),
            has_vanished: false.into(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(path.clone().relay_tcp(listener, server));
        tasks.spawn(path.clone().relay_udp(socket, server));
        Self {
            address,
            path,
            _tasks: tasks,
        }
    }

    /// From now on nothing passes, and nothing is closed.
    pub fn vanish(&self) {
        self.path.has_vanished.store(true, Relaxed);
    }

    /// The same for the TCP connections that are open now, as when a router forgets them.
    pub fn forget_connections(&self) {
        *self.path.forgotten_at.lock() = Some(Instant::now());
    }

    pub fn traffic(&self) -> Traffic {
        self.path.traffic.lock().clone()
    }
}

impl Path {
    /// When bytes that enter now come out.
    fn arrival(&self, direction: usize, bytes: usize) -> Instant {
        let rate = self.conditions.bytes_per_second;
        let passed = rate.map(|rate| self.bottlenecks[direction].reserve(bytes, rate));
        passed.unwrap_or_else(Instant::now) + self.conditions.round_trip / 2
    }

    async fn relay_tcp(
        self: Arc<Self>,
        listener: TcpListener,
        server: SocketAddr,
    ) -> io::Result<()> {
        let mut relays = JoinSet::new();
        loop {
            let client = listener.accept().await?.0;
            let ways = [UP, DOWN].map(|direction| TcpWay {
                path: self.clone(),
                direction,
                opened_at: Instant::now(),
            });
            relays.spawn(async move { relay(client, &server.to_string(), ways).await });
        }
    }

    async fn relay_udp(
        self: Arc<Self>,
        front: Arc<UdpSocket>,
        server: SocketAddr,
    ) -> io::Result<()> {
        let (mut backs, mut relays, mut packet) =
            (HashMap::new(), JoinSet::new(), vec![0; 1 << 16]);
        loop {
            let (length, client) = front.recv_from(&mut packet).await?;
            if let Entry::Vacant(place) = backs.entry(client) {
                let back = place
                    .insert(bind_udp((Ipv4Addr::LOCALHOST, 0).into())?)
                    .clone();
                let (path, front) = (self.clone(), front.clone());
                relays.spawn(async move {
                    let mut packet = vec![0; 1 << 16];
                    while let Ok(length) = back.recv(&mut packet).await {
                        path.forward(DOWN, &packet[..length], &front, client);
                    }
                });
            }
            self.forward(UP, &packet[..length], &backs[&client], server);
        }
    }

    fn forward(&self, direction: usize, packet: &[u8], socket: &Arc<UdpSocket>, to: SocketAddr) {
        let (traffic, conditions) = (&mut *self.traffic.lock(), &self.conditions);
        let (seen, lost) = match direction {
            UP => (&mut traffic.datagrams_up, &conditions.lose_up),
            _ => (&mut traffic.datagrams_down, &conditions.lose_down),
        };
        let largest = match direction {
            UP => conditions.largest_up,
            _ => conditions.largest_down,
        };
        let is_too_large = largest.is_some_and(|it| packet.len() > it);
        let is_cut = conditions.blocks_udp || self.has_vanished.load(Relaxed);
        if !is_cut && !is_too_large && !lost.contains(&seen.len()) {
            let (socket, packet) = (socket.clone(), packet.to_vec());
            let arrival = self.arrival(direction, packet.len());
            tokio::spawn(async move {
                sleep_until(arrival).await;
                _ = socket.send_to(&packet, to).await;
            });
        }
        seen.push(packet.to_vec());
    }
}

struct TcpWay {
    path: Arc<Path>,
    direction: usize,
    opened_at: Instant,
}

impl Way for TcpWay {
    /// What a 1,500-byte packet carries. Connections take turns at that size.
    const PIECE_BYTES: usize = 1448;

    async fn take(&mut self, bytes: usize) -> Option<Instant> {
        let path = &self.path;
        path.traffic.lock().tcp_bytes += bytes;
        if bytes == 0 {
            return None;
        }
        let arrival = path.arrival(self.direction, bytes);
        if path.conditions.bytes_per_second.is_some() {
            sleep_until(arrival - path.conditions.round_trip / 2 - Duration::from_millis(5)).await;
        }
        Some(arrival)
    }

    fn is_losing(&self) -> bool {
        let path = &self.path;
        path.has_vanished.load(Relaxed) || *path.forgotten_at.lock() >= Some(self.opened_at)
    }
}

fn bind_udp(address: SocketAddr) -> io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket).map(Arc::new)
}
