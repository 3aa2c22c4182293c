//! The real server of datagrams. The buffer of its socket is the queue for the gateway's cores.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use anyhow::Result;
use tally_api::serve::{self, Class, Condition, ConnectionId, DatagramServer, Handler, Incoming};
use tally_api::{Refusal, Request};
use tally_client::machine::Socket;
use tally_gateway_machine::{Client, Gate, limits::TICK};
use tally_kernel::SealingSecret;

use super::{Caller, Way};
use crate::device::Question;
use crate::network::{Kind, Node};
use crate::world::World;

/// The real socket is read so often before any request is opened or any reply is sent.
const PACKETS_IN_A_TURN: usize = 256;
/// To open a request and seal its reply, and to send a packet. `journal/gate.md` derives them.
const OPENING: Duration = Duration::from_micros(16);
const SENDING: Duration = Duration::from_micros(5);

/// A device and its socket. A packet that came in a TLS hello has none.
type Sender = Option<(usize, Socket)>;

pub struct Datagrams {
    server: DatagramServer<Porch, Sender>,
    porch: Arc<Porch>,
    read_in_turn: usize,
}

/// Stands in for the real door.
struct Porch {
    gate: Arc<Gate>,
    state: Mutex<State>,
}

struct State {
    now: Instant,
    /// Since the last turn.
    calls: Vec<Incoming>,
    opened: u32,
    condition: Condition,
}

impl Porch {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("there is one thread")
    }
}

impl Handler for Porch {
    fn refusal_for(&self, from: ConnectionId, request: &Request, class: Class) -> Option<Refusal> {
        let mut state = self.lock();
        state.opened += 1;
        (self.gate).refusal_for_class(state.now, from.into(), &request.call, class)
    }

    fn pause_for(&self, class: Class, is_full: bool) -> Option<Duration> {
        self.gate.pause_for(self.lock().now, class, is_full)
    }

    fn waited(&self, socket: serve::Socket, wait: Duration) {
        self.gate.waited(socket.into(), wait);
    }

    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        self.lock().calls.extend(calls);
    }

    fn condition(&self) -> Condition {
        self.lock().condition
    }
}

pub fn datagram_secret(gateway: usize) -> SealingSecret {
    SealingSecret::new(&[gateway as u8; 32])
}

impl World {
    pub(super) fn serve_datagrams(&mut self, index: usize) {
        let porch = Arc::new(Porch {
            gate: self.gateways[index].machine.gate(),
            state: Mutex::new(State {
                now: self.epoch + self.net.now,
                calls: Vec::new(),
                opened: 0,
                condition: Condition::default(),
            }),
        });
        let server = DatagramServer::new(porch.clone(), datagram_secret(index), self.unix_time());
        self.door(index).datagrams = Some(Datagrams {
            server: server.with_salt(index as u64),
            porch: porch.clone(),
            read_in_turn: 0,
        });
        self.net
            .every(Node::Gateway(index), TICK / 2, move |world| {
                let figures = (world.gateways[index].machine).figures(world.epoch + world.net.now);
                porch.lock().condition = Condition {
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
        let instant = self.epoch + self.net.now;
        let it = self.datagrams(index);
        it.porch.lock().now = instant;
        it.server.handle_packet(now, from, packet);
        it.read_in_turn += scale;
        match has_more && it.read_in_turn < PACKETS_IN_A_TURN {
            true => Ok(()),
            false => self.end_turn(index),
        }
    }

    fn end_turn(&mut self, index: usize) -> Result<()> {
        let (now, instant, node) = (
            self.unix_time(),
            self.epoch + self.net.now,
            Node::Gateway(index),
        );
        let has_more = self.net.has_unread_datagrams(node);
        let dropped = self.net.hardware.get(&node).map_or(0, |it| it.dropped);
        let it = self.datagrams(index);
        (it.read_in_turn, it.porch.lock().now) = (0, instant);
        let room = it.server.handle_socket(now, has_more, dropped);
        it.server.end_turn(now);
        let calls = std::mem::take(&mut it.porch.lock().calls);
        let opened = std::mem::take(&mut it.porch.lock().opened);
        self.net.spend(node, Kind::Datagram, OPENING * opened);
        if let Some(it) = self.net.hardware.get_mut(&node) {
            // Linux grants twice what it is asked for.
            it.socket_bytes = 2 * room;
        }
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
        let now = self.unix_time();
        let Some(it) = (self.door(index).datagrams.as_mut()).filter(|it| it.read_in_turn == 0)
        else {
            return;
        };
        let packets = it
            .server
            .poll_packets(now, &mut Context::from_waker(Waker::noop()));
        if let Some(due) = it.server.poll_timeout() {
            self.net
                .wake(Node::Gateway(index), self.net.now + due.saturating_sub(now));
        }
        let Poll::Ready(packets) = packets else {
            return;
        };
        for (to, packet) in packets {
            if let Some((device, socket)) = to {
                self.net
                    .spend(Node::Gateway(index), Kind::Datagram, SENDING);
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
