//! UDP sockets that many calls use at once, as phones behind a carrier's few addresses would if it
//! could tell their packets apart by the call's number.

use std::{
    io, mem,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Duration,
};

use anyhow::Result;
use foldhash::HashMap;
use parking_lot::Mutex;
use tally_api::datagram::Packet;
use tally_client::sockets::Datagrams;
use tokio::{io::ReadBuf, net::UdpSocket};
use tokio_util::task::AbortOnDropHandle;

use super::{
    DelayLine,
    datagrams::{Inbox, MAX_DATAGRAM_BYTES},
};
use crate::own_address::OwnAddress;

/// For all gateways together. A gateway deals out its callers' ports among its doors, so it must see many.
const PORTS: usize = 16;
/// Holds the receipts of several seconds. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

pub(crate) struct SharedPorts {
    /// By the gateway's address.
    ports: HashMap<String, Vec<Arc<Port>>>,
    pub(super) line: Arc<DelayLine>,
    _reading: Vec<AbortOnDropHandle<()>>,
}

struct Port {
    socket: UdpSocket,
    line: Arc<DelayLine>,
    callers: Mutex<Callers>,
}

#[derive(Default)]
struct Callers {
    by_number: HashMap<u64, Weak<Mutex<Inbox>>>,
    /// The numbers that were sent since a packet last came. If the gateway's host refuses one, it has
    /// refused them all, and the socket tells of that only once.
    unanswered: Vec<u64>,
}

impl SharedPorts {
    pub async fn open(gateways: &[String]) -> Result<Self> {
        let (line, mut ports, mut reading) = (DelayLine::start(), HashMap::default(), Vec::new());
        for address in gateways {
            let mut own = Vec::new();
            for _ in 0..PORTS.div_ceil(gateways.len()) {
                let socket = OwnAddress(rand::random()).udp(address).await?;
                rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
                let (line, callers) = (line.clone(), Mutex::default());
                let port = Arc::new(Port {
                    socket,
                    line,
                    callers,
                });
                reading.push(AbortOnDropHandle::new(tokio::spawn(port.clone().read())));
                own.push(port);
            }
            ports.insert(address.clone(), own);
        }
        Ok(Self {
            ports,
            line,
            _reading: reading,
        })
    }

    /// `None` for a gateway that was added since.
    pub(super) fn join(&self, address: &str, one_way: Duration) -> Option<Box<dyn Datagrams>> {
        let ports = self.ports.get(address)?;
        Some(Box::new(Share {
            port: ports[rand::random_range(..ports.len())].clone(),
            inbox: Inbox::new(one_way),
            numbers: Vec::new(),
        }))
    }
}

impl Port {
    async fn read(self: Arc<Self>) {
        let mut space = [0; MAX_DATAGRAM_BYTES];
        loop {
            match self.socket.recv(&mut space).await {
                Ok(length) => self.pass_down(&space[..length]),
                Err(error) => self.fail(&error),
            }
        }
    }

    fn pass_down(&self, packet: &[u8]) {
        let mut callers = self.callers.lock();
        callers.unanswered.clear();
        if let Some(inbox) = Packet::decode(packet).and_then(|it| callers.by_number.get(&it.call)) {
            Inbox::pass_down(inbox, &self.line, Ok(packet.to_vec()));
        }
    }

    fn fail(&self, error: &io::Error) {
        let mut callers = self.callers.lock();
        for number in mem::take(&mut callers.unanswered) {
            if let Some(inbox) = callers.by_number.get(&number) {
                Inbox::pass_down(inbox, &self.line, Err(error.kind().into()));
            }
        }
    }

    fn send(&self, number: u64, packet: &[u8]) {
        self.callers.lock().unanswered.push(number);
        // Not through the runtime, which would wait to hear that the socket can take it.
        match rustix::net::send(&self.socket, packet, rustix::net::SendFlags::empty()) {
            // With the machine's own queue full, it is lost as any packet may be.
            Ok(_) | Err(rustix::io::Errno::AGAIN) => {}
            Err(error) => self.fail(&error.into()),
        }
    }
}

/// What one phone takes for a socket of its own.
struct Share {
    port: Arc<Port>,
    inbox: Arc<Mutex<Inbox>>,
    numbers: Vec<u64>,
}

impl Datagrams for Share {
    fn send(&mut self, packet: &[u8]) -> io::Result<()> {
        let number = Packet::decode(packet)
            .ok_or(io::ErrorKind::InvalidData)?
            .call;
        if !self.numbers.contains(&number) {
            self.numbers.push(number);
            (self.port.callers.lock().by_number).insert(number, Arc::downgrade(&self.inbox));
        }
        let (port, packet, one_way) = (
            self.port.clone(),
            packet.to_vec(),
            self.inbox.lock().one_way,
        );
        (self.port.line).after(one_way, move || port.send(number, &packet));
        Ok(())
    }

    fn poll_recv(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.inbox.lock().poll_recv(cx, buffer)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.inbox.lock().close();
        let mut callers = self.port.callers.lock();
        (self.numbers.iter()).for_each(|it| _ = callers.by_number.remove(it));
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::time::Instant;

    use super::*;

    const ONE_WAY: Duration = Duration::from_millis(40);
    const PHONES: u64 = 5 * PORTS as u64;

    async fn probing(gateway: &UdpSocket) -> (SharedPorts, Vec<Box<dyn Datagrams>>) {
        let address = gateway.local_addr().unwrap().to_string();
        let ports = SharedPorts::open(std::slice::from_ref(&address))
            .await
            .unwrap();
        let probe = |number| {
            let mut phone = ports.join(&address, ONE_WAY).unwrap();
            phone.send(&Packet::probe(number, 0)).unwrap();
            phone
        };
        let phones = (0..PHONES).map(probe).collect();
        (ports, phones)
    }

    async fn receive(phone: &mut dyn Datagrams) -> io::Result<Vec<u8>> {
        let mut space = [0; 64];
        let mut packet = ReadBuf::new(&mut space);
        poll_fn(|cx| phone.poll_recv(cx, &mut packet)).await?;
        Ok(packet.filled().to_vec())
    }

    #[tokio::test]
    async fn a_packet_takes_half_the_round_trip_each_way_and_reaches_only_its_own_phone() {
        let (gateway, start) = (
            UdpSocket::bind("127.0.0.1:0").await.unwrap(),
            Instant::now(),
        );
        let ((_ports, phones), mut bytes) = (probing(&gateway).await, [0; 64]);
        for _ in 0..PHONES {
            let (length, from) = gateway.recv_from(&mut bytes).await.unwrap();
            assert!(start.elapsed() >= ONE_WAY);
            gateway.send_to(&bytes[..length], from).await.unwrap();
        }
        for (number, mut phone) in (0..).zip(phones) {
            assert_eq!(
                receive(&mut *phone).await.unwrap(),
                Packet::probe(number, 0)
            );
            assert!(start.elapsed() >= 2 * ONE_WAY);
        }
    }

    #[tokio::test]
    async fn every_phone_hears_that_its_gateways_port_is_closed() {
        let gateway = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (_ports, phones) = probing(&gateway).await;
        drop(gateway);
        for mut phone in phones {
            let heard = tokio::time::timeout(Duration::from_secs(30), receive(&mut *phone)).await;
            assert_eq!(
                heard.unwrap().unwrap_err().kind(),
                io::ErrorKind::ConnectionRefused
            );
        }
    }
}
