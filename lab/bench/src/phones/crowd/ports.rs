//! UDP sockets that many calls use at once. A packet's number says whose it is.

use std::{io, mem, sync::Arc};

use anyhow::Result;
use rustix::{
    io::{Errno, read},
    net::{SendFlags, send, sockopt::set_socket_recv_buffer_size},
};
use tally_api::datagram::{MAX_PACKET_BYTES, Packet};
use tokio::{io::Interest, net::UdpSocket, sync::mpsc, task::JoinSet};

use crate::own_address::OwnAddress;

/// For all gateways together. A gateway deals out its callers' ports among its doors, so it must see many.
const PORTS: usize = 16;
/// Holds the receipts of several seconds. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Port(u32);

pub(super) struct Arrival {
    pub number: u64,
    /// `None` if the gateway's host has refused a packet of that number.
    pub packet: Option<Vec<u8>>,
}

/// `None` is a refusal.
type Heard = (Port, Option<Vec<u8>>);

pub(super) struct Ports {
    /// Those of each gateway in turn. Each has the numbers that it has sent since a packet last came. If the
    /// host refuses one of them it has refused them all, and the socket tells of that only once.
    sockets: Vec<(Arc<UdpSocket>, Vec<u64>)>,
    a_gateway: usize,
    lent: usize,
    refused: Vec<u64>,
    /// Each socket has a task, so the quiet ones cost a turn nothing.
    heard: mpsc::UnboundedReceiver<Heard>,
    _readers: JoinSet<io::Result<()>>,
}

impl Ports {
    pub async fn open(gateways: Vec<&str>) -> Result<Self> {
        let (a_gateway, mut sockets) = (PORTS.div_ceil(gateways.len()), Vec::new());
        let ((tell, heard), mut readers) = (mpsc::unbounded_channel(), JoinSet::new());
        for address in gateways {
            for _ in 0..a_gateway {
                let socket = Arc::new(OwnAddress(rand::random()).udp(address).await?);
                set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
                let port = Port(sockets.len() as u32);
                readers.spawn(read_all(socket.clone(), port, tell.clone()));
                sockets.push((socket, Vec::new()));
            }
        }
        Ok(Self {
            sockets,
            a_gateway,
            lent: 0,
            refused: Vec::new(),
            heard,
            _readers: readers,
        })
    }

    pub fn next_to(&mut self, gateway: usize) -> Port {
        self.lent += 1;
        Port((gateway * self.a_gateway + self.lent % self.a_gateway) as u32)
    }

    pub fn send(&mut self, Port(port): Port, number: u64, packet: &[u8]) {
        let (socket, unanswered) = &mut self.sockets[port as usize];
        unanswered.push(number);
        match send(&*socket, packet, SendFlags::empty()) {
            // With the machine's own queue full, it is lost as any packet may be.
            Ok(_) | Err(Errno::AGAIN) => {}
            Err(_) => self.refused.append(unanswered),
        }
    }

    /// Takes all that has been read.
    pub fn receive(&mut self, mut take: impl FnMut(Arrival)) {
        while let Ok((Port(port), packet)) = self.heard.try_recv() {
            let unanswered = &mut self.sockets[port as usize].1;
            let Some(bytes) = &packet else {
                self.refused.append(unanswered);
                continue;
            };
            unanswered.clear();
            if let Some(Packet { call: number, .. }) = Packet::decode(bytes) {
                take(Arrival { number, packet });
            }
        }
        for number in mem::take(&mut self.refused) {
            let packet = None;
            take(Arrival { number, packet });
        }
    }
}

async fn read_all(
    socket: Arc<UdpSocket>,
    port: Port,
    tell: mpsc::UnboundedSender<Heard>,
) -> io::Result<()> {
    loop {
        socket.ready(Interest::READABLE | Interest::ERROR).await?;
        let mut space = [0; MAX_PACKET_BYTES];
        // The runtime takes one interest at a time.
        for interest in [Interest::READABLE, Interest::ERROR] {
            loop {
                match socket.try_io(interest, || Ok(read(&socket, &mut space)?)) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    length => _ = tell.send((port, length.ok().map(|it| space[..it].to_vec()))),
                }
            }
        }
    }
}
