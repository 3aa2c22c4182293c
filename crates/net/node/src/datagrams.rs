//! A door's UDP socket, on the same port number as the TCP one.

use std::{
    convert::Infallible,
    future::{poll_fn, ready},
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
};

use anyhow::{Context, Result};
use futures::FutureExt;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use tally_api::{
    datagram::{MAX_PACKET_BYTES, unix_time},
    serve::{DatagramServer, Handler, SOCKET_BYTES},
};
use tokio::{io::Interest, net::UdpSocket, sync::mpsc, task::yield_now, time::sleep};

use crate::{doors::Sharing, listener::socket_for, metrics, threads::Watcher};

/// The kernel may join up to 64 of one sender's packets, and cuts off what does not fit.
const JOINED_BYTES: usize = 64 * MAX_PACKET_BYTES;
/// Far more packets than a turn opens, so that a flood waits where its age is known.
const BATCHES_IN_A_TURN: usize = 8;

/// The sender, and the address that it sent to. On a host with several, the answer must come from
/// that one.
pub(crate) type Path = (SocketAddr, Option<IpAddr>);

pub(crate) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl DatagramSocket {
    pub fn bind(address: SocketAddr, sharing: Sharing) -> Result<Self> {
        Self::with_buffer(address, sharing, SOCKET_BYTES)
    }

    fn with_buffer(address: SocketAddr, sharing: Sharing, bytes: usize) -> Result<Self> {
        let bind = || {
            let (socket, address) = socket_for(address, socket2::Type::DGRAM)?;
            sharing.bind(&socket, address)?;
            let socket = std::net::UdpSocket::from(socket);
            let state = UdpSocketState::new((&socket).into())?;
            state.set_recv_buffer_size((&socket).into(), bytes)?;
            // Linux reports twice what it granted.
            let reported = state.recv_buffer_size((&socket).into())?;
            let granted = reported >> usize::from(cfg!(target_os = "linux"));
            if granted < bytes {
                tracing::warn!(
                    granted,
                    "a burst of datagrams may be dropped: set net.core.rmem_max to \
                     {bytes} on this machine"
                );
            }
            let socket = UdpSocket::from_std(socket)?;
            io::Result::Ok(Self { socket, state })
        };
        bind().with_context(|| format!("cannot listen for UDP on {address}"))
    }

    /// A packet that came in a TLS hello has no path, and gets no answer.
    pub async fn serve<H: Handler>(
        mut self,
        mut server: DatagramServer<H, Option<Path>>,
        mut from_hellos: mpsc::Receiver<Vec<u8>>,
    ) -> Infallible {
        let received = metrics::counter("datagrams_received", "UDP packets received");
        let sent = metrics::counter("datagrams_sent", "UDP packets sent");
        let mut space = vec![0; BATCH_SIZE * JOINED_BYTES];
        let mut about = [RecvMeta::default(); BATCH_SIZE];
        let (mut has_unopened, mut head_starts) = (false, Vec::new());
        let (mut watcher, mut room, mut dropped) = (Watcher::default(), SOCKET_BYTES, 0);
        loop {
            if watcher.follow_task() {
                let moved = self.socket.into_std().and_then(UdpSocket::from_std);
                self.socket = moved.expect("one runtime can watch what another did");
            }
            let pause = server
                .poll_timeout()
                .map(|due| due.saturating_sub(unix_time()));
            let mut count = tokio::select! {
                biased;
                packets = poll_fn(|context| server.poll_packets(unix_time(), context)) => {
                    for (path, packet) in packets {
                        if let Some(path) = path {
                            sent.inc();
                            self.send(path, &packet).await;
                        }
                    }
                    continue;
                }
                1.. = from_hellos.recv_many(&mut head_starts, BATCH_SIZE) => {
                    (head_starts.drain(..)).for_each(|it| server.handle_packet(unix_time(), None, &it));
                    0
                }
                count = self.receive(&mut space, &mut about) => count,
                () = ready(()), if has_unopened => 0,
                () = async { sleep(pause.unwrap_or_default()).await }, if pause.is_some() => continue,
            };
            for batch in 1.. {
                let now = unix_time();
                for (bytes, about) in space.chunks(JOINED_BYTES).zip(&about).take(count) {
                    for packet in bytes[..about.len].chunks(about.stride.max(1)) {
                        received.inc();
                        server.handle_packet(now, Some((about.addr, about.dst_ip)), packet);
                    }
                }
                if count < BATCH_SIZE || batch == BATCHES_IN_A_TURN {
                    break;
                }
                count = (self.receive(&mut space, &mut about).now_or_never()).unwrap_or(0);
            }
            if room < SOCKET_BYTES {
                dropped = self.dropped();
            }
            let wanted = server.handle_socket(unix_time(), count == BATCH_SIZE, dropped);
            if std::mem::replace(&mut room, wanted) != wanted {
                _ = self.state.set_recv_buffer_size((&self.socket).into(), room);
            }
            has_unopened = server.end_turn(unix_time()) || count == BATCH_SIZE;
            if has_unopened {
                yield_now().await;
            }
        }
    }

    /// How many packets the kernel has had no room for.
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "neither socket2 nor rustix wraps SO_MEMINFO")]
    fn dropped(&self) -> usize {
        let mut counts = [0_u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let (socket, mut length) = (
            std::os::fd::AsRawFd::as_raw_fd(&self.socket),
            size_of_val(&counts) as _,
        );
        let value = counts.as_mut_ptr().cast();
        // SAFETY: the system writes at most `length` bytes of `counts`.
        unsafe {
            libc::getsockopt(
                socket,
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                value,
                &raw mut length,
            )
        };
        counts[libc::SK_MEMINFO_DROPS as usize] as usize
    }

    #[cfg(not(target_os = "linux"))]
    fn dropped(&self) -> usize {
        0
    }

    /// An error concerns one packet, such as a report that an earlier one could not be delivered.
    async fn receive(&self, space: &mut [u8], about: &mut [RecvMeta]) -> usize {
        let mut buffers: Vec<_> = space
            .chunks_mut(JOINED_BYTES)
            .map(IoSliceMut::new)
            .collect();
        let receive = || self.state.recv((&self.socket).into(), &mut buffers, about);
        let received = self.socket.async_io(Interest::READABLE, receive).await;
        received.unwrap_or(0)
    }

    /// A packet that cannot be sent is lost, as any may be.
    async fn send(&self, (destination, src_ip): Path, contents: &[u8]) {
        let packet = Transmit {
            destination,
            ecn: None,
            contents,
            segment_size: None,
            src_ip,
        };
        let send = || self.state.try_send((&self.socket).into(), &packet);
        _ = self.socket.async_io(Interest::WRITABLE, send).await;
    }
}

#[tokio::test]
async fn a_buffer_that_the_kernel_caps_is_logged_with_the_setting_to_change() {
    let cap = std::fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap();
    let cap: usize = cap.trim().parse().unwrap();
    let logged = |bytes| {
        let log = tempfile::NamedTempFile::new().unwrap();
        let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap());
        let _logging = tracing::subscriber::set_default(logger.finish());
        DatagramSocket::with_buffer(([127, 0, 0, 1], 0).into(), Sharing::First, bytes).unwrap();
        std::fs::read_to_string(log).unwrap()
    };
    assert_eq!(logged(cap), "");
    assert!(logged(cap + 1).contains(&format!("set net.core.rmem_max to {}", cap + 1)));
}

#[tokio::test]
async fn packets_that_a_small_socket_drops_are_counted() {
    let door =
        DatagramSocket::with_buffer(([127, 0, 0, 1], 0).into(), Sharing::First, 4096).unwrap();
    let phone = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    assert_eq!(door.dropped(), 0);
    for _ in 0..100 {
        phone
            .send_to(&[1; 1000], door.socket.local_addr().unwrap())
            .unwrap();
    }
    assert!((80..100).contains(&door.dropped()));
}

#[tokio::test]
async fn packets_that_the_kernel_joins_all_arrive() {
    let door = DatagramSocket::bind(([127, 0, 0, 1], 0).into(), Sharing::First).unwrap();
    let joined = Transmit {
        destination: door.socket.local_addr().unwrap(),
        ecn: None,
        contents: &[1; 40 * MAX_PACKET_BYTES],
        segment_size: Some(MAX_PACKET_BYTES),
        src_ip: None,
    };
    door.state.try_send((&door.socket).into(), &joined).unwrap();
    let (mut space, mut about) = (vec![0; JOINED_BYTES], [RecvMeta::default()]);
    door.receive(&mut space, &mut about).await;
    assert_eq!(about[0].len, joined.contents.len());
}

#[tokio::test]
async fn every_door_gets_some_of_a_ports_phones() {
    let first = DatagramSocket::bind(([127, 0, 0, 1], 0).into(), Sharing::First).unwrap();
    let (address, mut doors) = (first.socket.local_addr().unwrap(), vec![first]);
    doors.resize_with(4, || {
        DatagramSocket::bind(address, Sharing::Further).unwrap()
    });
    let mut received = [0; 4];
    for _ in 0..100 {
        let phone = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        phone.send_to(&[1], address).await.unwrap();
        let reads = (doors.iter()).map(|it| Box::pin(async { it.socket.recv(&mut [0]).await }));
        received[futures::future::select_all(reads).await.1] += 1;
    }
    assert!(!received.contains(&0), "{received:?}");
}
