//! The UDP socket beside a gateway's TCP port.

use std::{
    convert::Infallible,
    future::poll_fn,
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
};

use anyhow::{Context, Result};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use tally_api::{
    datagram::{MAX_PACKET_BYTES, MAX_REQUEST_PACKETS, unix_time},
    serve::{DatagramServer, Handler},
};
use tokio::{io::Interest, net::UdpSocket, sync::mpsc};

use crate::{listener::socket_for, metrics};

/// About a tenth of a second of requests at the most that one core can open. The kernel lowers it
/// to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// The kernel may join one sender's packets, and a client has four requests under way at most.
const JOINED_BYTES: usize = 4 * MAX_REQUEST_PACKETS as usize * MAX_PACKET_BYTES;

/// The sender, and the address that it sent to. On a host with several, the answer must come from
/// that one.
pub(crate) type Path = (SocketAddr, Option<IpAddr>);

pub(crate) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl DatagramSocket {
    pub fn bind(address: SocketAddr) -> Result<Self> {
        Self::with_buffer(address, RECEIVE_BUFFER_BYTES)
    }

    fn with_buffer(address: SocketAddr, bytes: usize) -> Result<Self> {
        let bind = || {
            let (socket, address) = socket_for(address, socket2::Type::DGRAM)?;
            socket.bind(&address.into())?;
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
        self,
        mut server: DatagramServer<H, Option<Path>>,
        mut from_hellos: mpsc::Receiver<Vec<u8>>,
    ) -> Infallible {
        let received = metrics::counter("datagrams_received", "UDP packets received");
        let sent = metrics::counter("datagrams_sent", "UDP packets sent");
        let mut space = vec![0; BATCH_SIZE * JOINED_BYTES];
        let mut about = [RecvMeta::default(); BATCH_SIZE];
        loop {
            tokio::select! {
                biased;
                packets = poll_fn(|context| server.poll_packets(context)) => {
                    for (path, packet) in packets {
                        if let Some(path) = path {
                            sent.inc();
                            self.send(path, &packet).await;
                        }
                    }
                }
                Some(packet) = from_hellos.recv() => {
                    server.handle_packet(unix_time(), None, &packet);
                    server.hand_over();
                }
                count = self.receive(&mut space, &mut about) => {
                    for (bytes, about) in space.chunks(JOINED_BYTES).zip(&about).take(count) {
                        for packet in bytes[..about.len].chunks(about.stride.max(1)) {
                            received.inc();
                            server.handle_packet(unix_time(), Some((about.addr, about.dst_ip)), packet);
                        }
                    }
                    server.hand_over();
                }
            }
        }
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
        DatagramSocket::with_buffer(([127, 0, 0, 1], 0).into(), bytes).unwrap();
        std::fs::read_to_string(log).unwrap()
    };
    assert_eq!(logged(cap), "");
    assert!(logged(cap + 1).contains(&format!("set net.core.rmem_max to {}", cap + 1)));
}
