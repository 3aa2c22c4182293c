//! A phone's network: real sockets, with half its round trip added to everything each way.

use std::{
    collections::VecDeque,
    future::{pending, poll_fn},
    io,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tally_client::sockets::{Datagrams, Sockets, Stream, System};
use tally_node::testing::relay::carry;
use tokio::{
    io::{ReadBuf, duplex, split},
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{Instant, sleep, sleep_until},
};

const STREAM_BUFFER_BYTES: usize = 64 << 10;
/// No larger datagram crosses the internet whole.
const MAX_DATAGRAM_BYTES: usize = 1500;

pub(super) struct PhoneNetwork {
    pub one_way: Duration,
    /// Datagrams are then lost without a word, as behind a firewall.
    pub blocks_udp: bool,
}

impl Sockets for PhoneNetwork {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (one_way, address) = (self.one_way, address.to_owned());
        async move {
            sleep(one_way).await;
            let socket = System.connect(&address).await;
            sleep(one_way).await;
            let (socket, (near, far)) = (socket?, duplex(STREAM_BUFFER_BYTES));
            let ((from_phone, to_phone), (from_gateway, to_gateway)) = (split(far), split(socket));
            tokio::spawn(async move {
                tokio::select! {
                    _ = carry(from_phone, to_gateway, one_way) => {}
                    _ = carry(from_gateway, to_phone, one_way) => {}
                }
            });
            Ok(Box::new(near) as _)
        }
        .boxed()
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        let one_way = self.one_way;
        let socket = (!self.blocks_udp).then(|| System.datagrams(address));
        async move {
            let ((up, sent), (arrived, down)) = (unbounded_channel(), unbounded_channel());
            if let Some(socket) = socket {
                tokio::spawn(relay(socket.await?, one_way, sent, arrived));
            }
            Ok(Box::new(PhoneEnd { one_way, up, down }) as _)
        }
        .boxed()
    }
}

type Packet = Vec<u8>;

struct PhoneEnd {
    one_way: Duration,
    /// Each with when it reaches the gateway.
    up: UnboundedSender<(Instant, Packet)>,
    down: UnboundedReceiver<io::Result<Packet>>,
}

impl Datagrams for PhoneEnd {
    fn send(&mut self, packet: &[u8]) -> io::Result<()> {
        _ = self
            .up
            .send((Instant::now() + self.one_way, packet.to_vec()));
        Ok(())
    }

    fn poll_recv(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.down.poll_recv(cx) {
            Poll::Ready(Some(packet)) => Poll::Ready(packet.map(|it| buffer.put_slice(&it))),
            _ => Poll::Pending,
        }
    }
}

/// Returns once the phone has closed its end and its last packet has arrived.
async fn relay(
    mut socket: Box<dyn Datagrams>,
    one_way: Duration,
    mut sent: UnboundedReceiver<(Instant, Packet)>,
    arrived: UnboundedSender<io::Result<Packet>>,
) {
    let (mut up, mut down, mut is_open) = (VecDeque::new(), VecDeque::new(), true);
    while is_open || !up.is_empty() {
        tokio::select! {
            packet = sent.recv(), if is_open => match packet {
                Some(packet) => up.push_back(packet),
                None => is_open = false,
            },
            packet = poll_fn(|cx| poll_packet(&mut *socket, cx)) => {
                down.push_back((Instant::now() + one_way, packet));
            }
            packet = next_due(&mut up) => if let Err(error) = socket.send(&packet) {
                down.push_back((Instant::now() + one_way, Err(error)));
            },
            packet = next_due(&mut down) => drop(arrived.send(packet)),
        }
    }
}

fn poll_packet(socket: &mut dyn Datagrams, cx: &mut Context) -> Poll<io::Result<Packet>> {
    let mut bytes = [0; MAX_DATAGRAM_BYTES];
    let mut buffer = ReadBuf::new(&mut bytes);
    let received = socket.poll_recv(cx, &mut buffer);
    received.map_ok(|()| buffer.filled().to_vec())
}

async fn next_due<T>(queue: &mut VecDeque<(Instant, T)>) -> T {
    match queue.front() {
        Some(&(due, _)) => sleep_until(due).await,
        None => pending().await,
    }
    queue.pop_front().expect("it was just there").1
}
