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
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream, UdpSocket,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::loopback_listener;

/// What a 1,500-byte packet carries.
const SEGMENT_BYTES: usize = 1448;

#[derive(Debug, Clone, Default)]
pub struct Conditions {
    pub round_trip: Duration,
    /// Each way, for all connections together.
    pub bytes_per_second: Option<u32>,
    pub blocks_udp: bool,
    /// The datagrams to lose on the way to the server, counted from 0.
    pub lose_up: Vec<usize>,
    pub lose_down: Vec<usize>,
    /// Larger datagrams are lost on the way back.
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

/// It buffers all that it is sent, so a sender sees nothing of how slowly its bytes move.
/// Dropping it cuts the link.
pub struct Proxy {
    pub address: String,
    link: Arc<Link>,
    _tasks: JoinSet<io::Result<()>>,
}

struct Link {
    conditions: Conditions,
    /// Up, then down.
    busy_until: [Mutex<Instant>; 2],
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
        let link = Arc::new(Link {
            conditions,
            busy_until: [UP, DOWN].map(|_| Instant::now().into()),
            traffic: Mutex::default(),
            forgotten_at: Mutex::default(),
            has_vanished: false.into(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(link.clone().relay_tcp(listener, server));
        tasks.spawn(link.clone().relay_udp(socket, server));
        Self {
            address,
            link,
            _tasks: tasks,
        }
    }

    /// From now on nothing passes, and nothing is closed.
    pub fn vanish(&self) {
        self.link.has_vanished.store(true, Relaxed);
    }

    /// The same for the TCP connections that are open now, as when a router forgets them.
    pub fn forget_connections(&self) {
        *self.link.forgotten_at.lock() = Some(Instant::now());
    }

    pub fn traffic(&self) -> Traffic {
        self.link.traffic.lock().clone()
    }
}

impl Link {
    /// When bytes that enter now come out.
    fn arrival(&self, direction: usize, bytes: usize) -> Instant {
        let rate = self.conditions.bytes_per_second;
        let sending = rate.map_or(Duration::ZERO, |rate| {
            Duration::from_secs(bytes as u64) / rate
        });
        let mut busy_until = self.busy_until[direction].lock();
        *busy_until = busy_until.max(Instant::now()) + sending;
        *busy_until + self.conditions.round_trip / 2
    }

    async fn relay_tcp(
        self: Arc<Self>,
        listener: TcpListener,
        server: SocketAddr,
    ) -> io::Result<()> {
        let mut relays = JoinSet::new();
        loop {
            let (client, link) = (listener.accept().await?.0, self.clone());
            relays.spawn(async move {
                let server = TcpStream::connect(server).await?;
                client.set_nodelay(true)?;
                server.set_nodelay(true)?;
                let ((from_client, to_client), (from_server, to_server)) =
                    (client.into_split(), server.into_split());
                tokio::select! {
                    ended = link.pass(UP, from_client, to_server) => ended,
                    ended = link.pass(DOWN, from_server, to_client) => ended,
                }
            });
        }
    }

    async fn pass(
        &self,
        direction: usize,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (buffer, mut buffered) = mpsc::unbounded_channel();
        let (flight, mut flying) = mpsc::unbounded_channel();
        let read = async move {
            let mut segment = [0; SEGMENT_BYTES];
            while let length @ 1.. = from.read(&mut segment).await? {
                _ = buffer.send(segment[..length].to_vec());
            }
            Ok(())
        };
        // One segment at a time, so that connections take turns.
        let send = async move {
            while let Some(segment) = buffered.recv().await {
                self.traffic.lock().tcp_bytes += segment.len();
                let arrival = self.arrival(direction, segment.len());
                _ = flight.send((arrival, segment));
                if self.conditions.bytes_per_second.is_some() {
                    sleep_until(
                        arrival - self.conditions.round_trip / 2 - Duration::from_millis(5),
                    )
                    .await;
                }
            }
            Ok(())
        };
        let opened_at = Instant::now();
        let deliver = async move {
            while let Some((arrival, segment)) = flying.recv().await {
                if arrival > Instant::now() {
                    sleep_until(arrival).await;
                }
                if !self.has_vanished.load(Relaxed) && *self.forgotten_at.lock() < Some(opened_at) {
                    to.write_all(&segment).await?;
                }
            }
            Ok(())
        };
        tokio::try_join!(read, send, deliver).map(drop)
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
                let (link, front) = (self.clone(), front.clone());
                relays.spawn(async move {
                    let mut packet = vec![0; 1 << 16];
                    while let Ok(length) = back.recv(&mut packet).await {
                        link.forward(DOWN, &packet[..length], &front, client);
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
        let is_too_large =
            direction == DOWN && conditions.largest_down.is_some_and(|it| packet.len() > it);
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

fn bind_udp(address: SocketAddr) -> io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket).map(Arc::new)
}
