//! UDP sockets that many calls use at once. A packet's number says whose it is.

use std::{io, mem};

use anyhow::Result;
use rustix::{
    io::{Errno, read},
    net::{SendFlags, send, sockopt::set_socket_recv_buffer_size},
};
use tally_api::datagram::{MAX_PACKET_BYTES, Packet};
use tokio::{io::Interest, net::UdpSocket};

use crate::own_address::OwnAddress;

/// For all gateways together. A gateway deals out its callers' ports among its doors, so it must see many.
const PORTS: usize = 16;
/// Holds the receipts of several seconds. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Port(u32);

pub(super) struct Arrival<'a> {
    pub number: u64,
    /// `None` if the gateway's host has refused a packet of that number.
    pub packet: Option<&'a [u8]>,
}

pub(super) struct Ports {
    /// Those of each gateway in turn. Each has the numbers that it has sent since a packet last came. If the
    /// host refuses one of them it has refused them all, and the socket tells of that only once.
    sockets: Vec<(UdpSocket, Vec<u64>)>,
    a_gateway: usize,
    lent: usize,
    refused: Vec<u64>,
}

impl Ports {
    pub async fn open(gateways: Vec<&str>) -> Result<Self> {
        let (a_gateway, mut sockets) = (PORTS.div_ceil(gateways.len()), Vec::new());
        for address in gateways {
            for _ in 0..a_gateway {
                let socket = OwnAddress(rand::random()).udp(address).await?;
                set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
                sockets.push((socket, Vec::new()));
            }
        }
        Ok(Self {
            sockets,
            a_gateway,
            lent: 0,
            refused: Vec::new(),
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

    /// Takes all that the runtime has seen waiting.
    pub fn receive(&mut self, mut take: impl FnMut(Arrival)) {
        let mut space = [0; MAX_PACKET_BYTES];
        for (socket, unanswered) in &mut self.sockets {
            // The runtime takes one interest at a time.
            for interest in [Interest::READABLE, Interest::ERROR] {
                loop {
                    match socket.try_io(interest, || Ok(read(&*socket, &mut space)?)) {
                        Ok(length) => {
                            unanswered.clear();
                            let packet = Some(&space[..length]);
                            if let Some(Packet { call: number, .. }) =
                                Packet::decode(&space[..length])
                            {
                                take(Arrival { number, packet });
                            }
                        }
                        Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                        Err(_) => self.refused.append(unanswered),
                    }
                }
            }
        }
        for number in mem::take(&mut self.refused) {
            let packet = None;
            take(Arrival { number, packet });
        }
    }
}
