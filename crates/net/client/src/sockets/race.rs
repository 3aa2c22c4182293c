//! Reaches a name that has several addresses, any of which may be silent, as RFC 8305 does: each is
//! tried a moment after the last, and the first to answer is kept.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{
    io::ReadBuf,
    net::{TcpSocket, TcpStream, UdpSocket},
    time::{Instant, Sleep, sleep},
};

use super::{Datagrams, PacketSize};

/// The least that the RFC advises.
const STAGGER: Duration = Duration::from_millis(100);
const MAX_ADDRESSES: usize = 8;
/// What is kept to send to the next address: two copies of the largest request.
const MAX_KEPT_PACKETS: usize = 8;

/// Alternates IPv6 and IPv4, since one of them is usually broken as a whole.
pub(super) fn interleave(addresses: impl IntoIterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = [0; 2];
    let turn = |address: SocketAddr| {
        let seen = &mut seen[usize::from(address.is_ipv4())];
        *seen += 1;
        (*seen, address)
    };
    let mut turns: Vec<_> = addresses.into_iter().map(turn).collect();
    turns.sort_by_key(|it| it.0);
    turns.iter().map(|it| it.1).take(MAX_ADDRESSES).collect()
}

pub(super) async fn connect(
    addresses: Vec<SocketAddr>,
    packets: PacketSize,
) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(untried.next().map(|it| stream_to(it, packets)));
        tokio::select! {
            attempt = attempts.next() => match attempt {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(STAGGER), if untried.len() > 0 => {}
        }
    }
}

async fn stream_to(server: SocketAddr, packets: PacketSize) -> io::Result<TcpStream> {
    let socket = match server {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // Not every system takes a limit, and most paths need none.
    _ = packets.limit(&socket);
    socket.connect(server).await
}

pub(super) async fn datagrams(addresses: Vec<SocketAddr>) -> io::Result<Box<dyn Datagrams>> {
    let (mut sockets, mut failure) = (Vec::new(), io::ErrorKind::AddrNotAvailable.into());
    for address in addresses {
        match socket_to(address).await {
            Ok(socket) => sockets.push(socket),
            Err(error) => failure = error,
        }
    }
    match sockets.len() {
        0 => Err(failure),
        1 => Ok(Box::new(sockets.remove(0))),
        _ => Ok(Box::new(Racing {
            sockets,
            started: 1,
            sent: Vec::new(),
            next_start: Box::pin(sleep(STAGGER)),
        })),
    }
}

async fn socket_to(server: SocketAddr) -> io::Result<UdpSocket> {
    let any: SocketAddr = match server {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    };
    let socket = UdpSocket::bind(any).await?;
    socket.connect(server).await?;
    socket.writable().await?;
    Ok(socket)
}

struct Racing {
    /// Only one is left once it has answered.
    sockets: Vec<UdpSocket>,
    /// This many of them have been sent everything.
    started: usize,
    sent: Vec<Vec<u8>>,
    next_start: Pin<Box<Sleep>>,
}

impl Datagrams for Racing {
    fn send(&mut self, packet: &[u8]) -> io::Result<()> {
        if let [only] = &mut self.sockets[..] {
            return Datagrams::send(only, packet);
        }
        // An address that fails is only a silent one, while there are others.
        (self.sockets[..self.started].iter()).for_each(|socket| _ = socket.try_send(packet));
        if self.sent.len() < MAX_KEPT_PACKETS {
            self.sent.push(packet.to_vec());
        }
        Ok(())
    }

    fn poll_recv(&mut self, context: &mut Context, packet: &mut ReadBuf) -> Poll<io::Result<()>> {
        while self.started < self.sockets.len() && self.next_start.poll_unpin(context).is_ready() {
            let socket = &self.sockets[self.started];
            self.sent.iter().for_each(|it| _ = socket.try_send(it));
            self.started += 1;
            self.next_start.as_mut().reset(Instant::now() + STAGGER);
        }
        for index in 0..self.started {
            match self.sockets[index].poll_recv(context, packet) {
                Poll::Ready(Err(_)) if self.sockets.len() > 1 => context.waker().wake_by_ref(),
                Poll::Ready(received) => {
                    (self.sockets, self.started) = (vec![self.sockets.swap_remove(index)], 1);
                    return Poll::Ready(received);
                }
                Poll::Pending => {}
            }
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::timeout,
    };

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(20);

    #[test]
    fn the_families_take_turns_from_the_one_that_the_resolver_prefers() {
        let parse = |all: [&str; 4]| all.map(|it| it.parse().unwrap());
        let resolved = parse(["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"]);
        let tried = parse(["[::1]:1", "127.0.0.1:4", "[::1]:2", "[::1]:3"]);
        assert_eq!(interleave(resolved), tried);
    }

    #[tokio::test]
    async fn tcp_gets_past_a_silent_first_address() {
        // A listener whose queue is full does not answer.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let silent = silent.listen(1).unwrap();
        let (first, mut queue) = (silent.local_addr().unwrap(), Vec::new());
        while let Ok(stream) = timeout(3 * STAGGER, TcpStream::connect(first)).await {
            queue.push(stream.unwrap());
        }
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let second = live.local_addr().unwrap();
        let stream = timeout(PATIENCE, connect(vec![first, second], PacketSize::Largest)).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), second);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_callers_limit_on_packets_binds_the_server() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (packets, least) in [(PacketSize::Safe, 10), (PacketSize::Smallest, 23)] {
            let caller = stream_to(listener.local_addr().unwrap(), packets).await;
            let (mut server, mut reply) = (listener.accept().await.unwrap().0, [0; 12_000]);
            server.write_all(&reply).await.unwrap();
            caller.unwrap().read_exact(&mut reply).await.unwrap();
            assert!(crate::sockets::Segments::of(&server).unwrap().sent >= least);
        }
    }

    #[tokio::test]
    async fn udp_gets_past_a_silent_first_address_and_then_leaves_it_alone() {
        let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (silent, echo) = (bind().await, bind().await);
        let addresses = [&silent, &echo].map(|it| it.local_addr().unwrap());
        let mut socket = datagrams(addresses.to_vec()).await.unwrap();
        for packet in [[1], [2]] {
            socket.send(&packet).unwrap();
            let mut space = [0];
            let mut answer = ReadBuf::new(&mut space);
            let echoing = async {
                let mut got = [0];
                let from = echo.recv_from(&mut got).await.unwrap().1;
                echo.send_to(&got, from).await
            };
            let both = futures::future::try_join(
                echoing,
                poll_fn(|context| socket.poll_recv(context, &mut answer)),
            );
            timeout(PATIENCE, both).await.unwrap().unwrap();
            assert_eq!(space, packet);
        }
        silent.recv(&mut [0]).await.unwrap();
        assert!(silent.try_recv(&mut [0]).is_err());
    }
}
