//! The real server of datagrams. The buffer of its socket is the queue for the gateway's cores.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use anyhow::Result;
use tally_api::serve::{Condition, DatagramServer, Handler, Incoming};
use tally_client::machine::Socket;
use tally_gateway_machine::{Client, limits::TICK};
use tally_kernel::SealingSecret;

use super::{Caller, Way};
use crate::device::Question;
use crate::network::{Kind, Node};
use crate::world::World;

/// The real socket is read so often before any request is opened or any reply is sent.
const PACKETS_IN_A_TURN: usize = 256;

/// A device and its socket. A packet that came in a TLS hello has none.
type Sender = Option<(usize, Socket)>;

pub struct Datagrams {
    server: DatagramServer<Porch, Sender>,
    porch: Arc<Porch>,
    read_in_turn: usize,
}

/// What the server has handed over, and what it tells phones of the gateway.
#[derive(Default)]
struct Porch(Mutex<(Vec<Incoming>, Condition)>);

impl Porch {
    fn lock(&self) -> MutexGuard<'_, (Vec<Incoming>, Condition)> {
        self.0.lock().expect("there is one thread")
    }
}

impl Handler for Porch {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        self.lock().0.extend(calls);
    }

    fn condition(&self) -> Condition {
        self.lock().1
    }
}

pub fn datagram_secret(gateway: usize) -> SealingSecret {
    SealingSecret::new(&[gateway as u8; 32])
}

impl World {
    pub(super) fn serve_datagrams(&mut self, index: usize) {
        let porch = Arc::new(Porch::default());
        let server = DatagramServer::new(porch.clone(), datagram_secret(index), self.unix_time());
        self.door(index).datagrams = Some(Datagrams {
            server: server.with_salt(index as u64),
            porch: porch.clone(),
            read_in_turn: 0,
        });
        self.net
            .every(Node::Gateway(index), TICK / 2, move |world| {
                let figures = (world.gateways[index].machine).figures(world.epoch + world.net.now);
                porch.lock().1 = Condition {
                    is_turning_away: figures.unfit.is_some(),
                    shared_delay: figures.shared_delay,
                };
                match world.net.has_unread_datagrams(Node::Gateway(index)) {
                    true => Ok(()),
                    false => world.end_turn(index),
                }
            });
    }

    fn datagrams(&mut self, index: usize) -> &mut Datagrams {
        (self.door(index).datagrams.as_mut()).expect("some phones run the real client")
    }

    pub fn datagram_arrived(&mut self, index: usize, from: Sender, packet: &[u8]) -> Result<()> {
        let (now, scale) = (self.unix_time(), self.net.scale);
        let has_more = self.net.has_unread_datagrams(Node::Gateway(index));
        let it = self.datagrams(index);
        it.server.handle_packet(now, from, packet);
        it.read_in_turn += scale;
        match has_more && it.read_in_turn < PACKETS_IN_A_TURN {
            true => Ok(()),
            false => self.end_turn(index),
        }
    }

    fn end_turn(&mut self, index: usize) -> Result<()> {
        let now = self.unix_time();
        let it = self.datagrams(index);
        it.read_in_turn = 0;
        it.server.end_turn(now);
        let calls = std::mem::take(&mut it.porch.lock().0);
        for Incoming { request, responder } in calls {
            self.net.note(Node::Gateway(index), "calls by datagram");
            let client = Client::Datagram(responder.connection().0);
            let caller = Caller {
                question: Question::heard(self.net.now, index, request),
                way: Way::Datagram(responder),
            };
            self.hand_over(index, client, caller)?;
        }
        Ok(())
    }

    pub(super) fn send_datagrams(&mut self, index: usize) {
        let between_turns = (self.door(index).datagrams.as_mut()).filter(|it| it.read_in_turn == 0);
        let mut context = Context::from_waker(Waker::noop());
        let Some(Poll::Ready(packets)) =
            between_turns.map(|it| it.server.poll_packets(&mut context))
        else {
            return;
        };
        for (to, packet) in packets {
            if let Some((device, socket)) = to {
                let message = Kind::Datagram.sized(packet.len());
                (self.net).post(
                    Node::Gateway(index),
                    Node::Device(device),
                    message,
                    move |world| world.packet_arrived(device, socket, &packet),
                );
            }
        }
    }
}
