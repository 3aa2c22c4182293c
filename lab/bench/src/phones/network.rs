//! A phone's network: real sockets, with half its round trip added to everything each way.

mod datagrams;

use std::{
    io, mem,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use rustix::io::Errno;
use tally_client::sockets::{Datagrams, Sockets, Stream};
use tally_node::testing::relay::carry;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf, duplex, empty, split},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use datagrams::UdpPorts;

use super::delay::DelayLine;
use crate::own_address::OwnAddress;

const STREAM_BUFFER_BYTES: usize = 64 << 10;

/// What the phones of one runtime share.
pub(super) struct Network {
    ports: UdpPorts,
    /// Datagrams are then lost without a word, as behind a firewall.
    blocks_udp: bool,
    shortages: AtomicU32,
}

impl Network {
    pub fn new(blocks_udp: bool) -> Self {
        Self {
            ports: UdpPorts::new(DelayLine::start()),
            blocks_udp,
            shortages: 0.into(),
        }
    }

    /// How often since this was last asked the machine had no socket for a phone.
    pub fn take_shortages(&self) -> u32 {
        self.shortages.swap(0, Relaxed)
    }

    /// Counts the errors that no real phone would meet.
    fn note(&self, error: &io::Error) {
        let shortages = [
            Errno::MFILE,
            Errno::NFILE,
            Errno::ADDRNOTAVAIL,
            Errno::ADDRINUSE,
        ];
        if Errno::from_io_error(error).is_some_and(|it| shortages.contains(&it)) {
            self.shortages.fetch_add(1, Relaxed);
        }
    }
}

pub(super) struct PhoneNetwork {
    pub network: Arc<Network>,
    pub device: u64,
    pub one_way: Duration,
}

impl Sockets for PhoneNetwork {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (one_way, network) = (self.one_way, self.network.clone());
        let connect = OwnAddress(self.device).connect(address);
        // As a task, its steps do not each wake the phone's whole link.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            sleep(one_way).await;
            let socket = connect.await.inspect_err(|it| network.note(it));
            sleep(one_way).await;
            Ok(Box::new(DelayedStream {
                end: socket?,
                is_relayed: false,
                one_way,
                line: network.ports.line.clone(),
            }) as _)
        }));
        async move { task.await? }.boxed()
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        if self.network.blocks_udp {
            return async { Ok(Box::new(Firewall) as _) }.boxed();
        }
        let network = self.network.clone();
        let lent = network.ports.lend(address, self.one_way);
        lent.inspect_err(move |it| network.note(it)).boxed()
    }
}

struct Firewall;

impl Datagrams for Firewall {
    fn send(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn poll_recv(&mut self, _: &mut Context, _: &mut ReadBuf) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

/// Most of a cold phone's connections close unused, so the relay starts only at the first use.
struct DelayedStream {
    /// The socket, and then the phone's end of the relay.
    end: Box<dyn Stream>,
    is_relayed: bool,
    one_way: Duration,
    line: Arc<DelayLine>,
}

impl DelayedStream {
    fn relayed(&mut self) -> Pin<&mut Box<dyn Stream>> {
        if !mem::replace(&mut self.is_relayed, true) {
            let ((near, far), one_way) = (duplex(STREAM_BUFFER_BYTES), self.one_way);
            let socket = mem::replace(&mut self.end, Box::new(near));
            let ((from_phone, to_phone), (from_gateway, to_gateway)) = (split(far), split(socket));
            tokio::spawn(async move {
                tokio::select! {
                    _ = carry(from_phone, to_gateway, one_way) => {}
                    _ = carry(from_gateway, to_phone, one_way) => {}
                }
            });
        }
        Pin::new(&mut self.end)
    }
}

impl Drop for DelayedStream {
    fn drop(&mut self) {
        if !self.is_relayed {
            let socket = mem::replace(&mut self.end, Box::new(empty()));
            self.line.after(self.one_way, || drop(socket));
        }
    }
}

impl AsyncRead for DelayedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.relayed().poll_read(cx, buffer)
    }
}

impl AsyncWrite for DelayedStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.relayed().poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.relayed().poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.relayed().poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, UdpSocket},
        time::Instant,
    };

    use super::*;

    const ONE_WAY: Duration = Duration::from_millis(40);

    fn network() -> PhoneNetwork {
        PhoneNetwork {
            network: Network::new(false).into(),
            device: 1,
            one_way: ONE_WAY,
        }
    }

    #[tokio::test]
    async fn a_datagram_takes_half_the_round_trip_each_way_and_reaches_only_its_own_phone() {
        let (network, gateway) = (network(), UdpSocket::bind("127.0.0.1:0").await.unwrap());
        let address = gateway.local_addr().unwrap().to_string();
        // The second round's phones get the first one's ports.
        for round in 0..2 {
            let (start, mut phones) = (Instant::now(), Vec::new());
            for phone in 0..3 {
                phones.push(network.datagrams(&address).await.unwrap());
                phones[usize::from(phone)].send(&[round, phone]).unwrap();
            }
            let mut bytes = [0; 2];
            for _ in &phones {
                let (_, from) = gateway.recv_from(&mut bytes).await.unwrap();
                assert!(start.elapsed() >= ONE_WAY);
                gateway.send_to(&bytes, from).await.unwrap();
            }
            for (phone, mut socket) in (0..).zip(phones) {
                let mut echo = ReadBuf::new(&mut bytes);
                poll_fn(|cx| socket.poll_recv(cx, &mut echo)).await.unwrap();
                assert_eq!(echo.filled(), [round, phone]);
                assert!(start.elapsed() >= 2 * ONE_WAY);
            }
        }
    }

    #[tokio::test]
    async fn a_connection_takes_a_round_trip_and_its_first_answer_another() {
        let gateway = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, start) = (gateway.local_addr().unwrap().to_string(), Instant::now());
        let mut phone = network().connect(&address).await.unwrap();
        phone.write_u8(7).await.unwrap();
        let (mut accepted, _) = gateway.accept().await.unwrap();
        let byte = accepted.read_u8().await.unwrap();
        accepted.write_u8(byte).await.unwrap();
        assert_eq!(phone.read_u8().await.unwrap(), 7);
        assert!(start.elapsed() >= 4 * ONE_WAY);
    }
}
