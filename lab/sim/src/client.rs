//! A phone's real client. Its machine decides every repeat, probe, copy and dial. This carries the bytes,
//! and stands in for TCP and TLS.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use tally_api::datagram::{self, DatagramCall, Packet};
use tally_api::{CallBody, Request};
use tally_client::Sealed;
use tally_client::machine::{CallId, Failure, Hello, Known, Machine, Output, Socket};
use tally_wallet_machine as wallet;

use crate::door::Session;
use crate::network::{Act, Kind, LinkId, Node};
use crate::world::World;

/// Any date will do.
const UNIX_TIME_AT_START: Duration = Duration::from_secs(1_700_000_000);
/// Only the client's own patience ends a silent connection.
const TCP_PATIENCE: Duration = Duration::from_secs(900);
/// Each side's first flight.
const HELLO_BYTES: [usize; 2] = [300, 800];

pub struct Client {
    machine: Machine,
    calls: BTreeMap<wallet::CallId, CallId>,
    sockets: BTreeMap<Socket, State>,
}

enum State {
    /// With the request that it last sent.
    Udp(Option<Sealed>),
    Connecting,
    ShakingHands(LinkId),
    Open(LinkId),
}

impl Client {
    fn sessions(&self) -> impl Iterator<Item = (Socket, LinkId)> {
        self.sockets.iter().filter_map(|(socket, it)| match it {
            State::Open(link) => Some((*socket, *link)),
            _ => None,
        })
    }

    /// A call waits on a session whose gateway is not overdue.
    pub fn is_listening(&self) -> bool {
        let mut links = self.sessions().map(|it| self.machine.link(it.0.server));
        links.any(|it| it.is_up && it.calls_in_flight > 0)
    }
}

impl World {
    pub fn unix_time(&self) -> Duration {
        UNIX_TIME_AT_START + self.net.now
    }

    /// The app has just been opened, on a network on which its datagrams have worked before.
    pub fn start_client(&mut self, index: usize) {
        let known = Known {
            seed: self.net.rng.random(),
            round_trip: self
                .net
                .machine(Node::Device(index))
                .distance
                .map(|it| 2 * it),
            udp_is_sure: true,
            has_directory: true,
            ..Known::default()
        };
        let (gateways, rng) = (self.setting.gateways, StdRng::from_rng(&mut self.net.rng));
        self.devices[index].client = Some(Box::new(Client {
            machine: Machine::phone(
                self.unix_time(),
                gateways,
                self.setting.patience,
                known,
                rng,
            ),
            calls: BTreeMap::new(),
            sockets: BTreeMap::new(),
        }));
        // Somebody is looking at a watching wallet. One in the background leaves a dead gateway late.
        let (now, expects) = (self.unix_time(), self.devices[index].is_watching);
        self.client(index).machine.expect_money(now, expects);
    }

    fn client(&mut self, index: usize) -> &mut Client {
        (self.devices[index].client.as_mut()).expect("it runs the real client")
    }

    /// Gives the machine an input.
    pub fn tell_client(
        &mut self,
        index: usize,
        input: impl FnOnce(&mut Machine, Duration),
    ) -> Result<()> {
        let now = self.unix_time();
        input(&mut self.client(index).machine, now);
        Ok(())
    }

    /// Its gateways hang up.
    pub fn end_sessions(&mut self, index: usize) {
        for (socket, link) in Vec::from_iter(self.client(index).sessions()) {
            self.net.hang_up(link, Node::Gateway(socket.server));
        }
    }

    /// With no `call`, it is a read that is not the wallet's.
    pub fn send_by_client(&mut self, index: usize, call: Option<wallet::CallId>, request: Request) {
        let asked = std::fmt::from_fn(|f| f.pad(&format!("{:?}", request.call)));
        (self.net).trace(format_args!("Device({index}) asks: {call:?} {asked:.24}"));
        let (now, it) = (self.unix_time(), self.client(index));
        let Some(call) = call else {
            it.machine.send(now, request.into());
            return;
        };
        if let Some(earlier) = it.calls.remove(&call) {
            it.machine.cancel(now, earlier);
        }
        it.calls.insert(call, it.machine.send(now, request.into()));
    }

    /// Returns whether the wallet was given a reply.
    pub fn poll_client(&mut self, index: usize) -> Result<bool> {
        let now = self.unix_time();
        let device = &mut self.devices[index];
        let Some(it) = &mut device.client else {
            return Ok(false);
        };
        for (_, call) in (it.calls).extract_if(.., |call, _| !device.wallet.awaits(*call)) {
            it.machine.cancel(now, call);
        }
        it.machine.handle_timeout(now);
        while let Some(output) = self.client(index).machine.poll_output() {
            let brief = std::fmt::from_fn(|f| f.pad(&format!("{output:?}")));
            (self.net).trace(format_args!("Device({index})'s client: {brief:.120}"));
            let Output::Answer(id, body) = output else {
                self.carry_out_for_client(index, output)?;
                continue;
            };
            let answered = self
                .client(index)
                .calls
                .extract_if(.., |_, it| *it == id)
                .next();
            if let Some((call, _)) = answered {
                self.tell_wallet(index, call, body.into_response());
                return Ok(true);
            }
            self.read_ended(body.into_response().is_ok());
        }
        if let Some(at) = self.client(index).machine.poll_timeout() {
            self.net.wake(Node::Device(index), at - UNIX_TIME_AT_START);
        }
        Ok(false)
    }

    fn carry_out_for_client(&mut self, index: usize, output: Output) -> Result<()> {
        let (node, now) = (Node::Device(index), self.unix_time());
        match output {
            Output::Bind(socket) => {
                self.client(index).sockets.insert(socket, State::Udp(None));
                self.client(index).machine.handle_bound(now, socket);
            }
            Output::Request {
                socket,
                body,
                number,
                copy,
                packets,
                ..
            } => {
                let (key, call) = (
                    self.setting.datagram_keys[socket.server],
                    self.datagram_call(body),
                );
                let Some(State::Udp(last)) = self.client(index).sockets.get_mut(&socket) else {
                    return Ok(());
                };
                let sealed = match last.take().filter(|it| it.number == number) {
                    Some(sealed) => sealed,
                    None => Sealed::new(&key, call, number, packets)?,
                };
                for packet in Vec::from_iter(last.insert(sealed).packets(copy)) {
                    self.send_packet(index, socket, packet);
                }
            }
            Output::Probe {
                socket,
                number,
                copy,
            } => self.send_packet(index, socket, Packet::probe(number, copy)),
            Output::Dial { socket, .. } => self.dial(index, socket),
            Output::ShakeHands { socket, hello } => self.shake_hands(index, socket, hello)?,
            Output::Writable(socket) => {
                while let Some(&State::Open(link)) = self.client(index).sockets.get(&socket)
                    && let Some(message) = self.client(index).machine.poll_message(now, socket)
                {
                    let session = Session {
                        device: index,
                        socket,
                        link,
                    };
                    self.net
                        .send(link, node, Kind::Call.sized(message.bytes), move |world| {
                            world.message_arrived(session, message)
                        });
                }
            }
            Output::Close(socket) => match self.client(index).sockets.remove(&socket) {
                // A busy gateway spends no handshake on a caller that has hung up.
                Some(State::ShakingHands(link)) => self.net.forget(link),
                Some(State::Open(link)) => self.net.hang_up(link, node),
                Some(State::Udp(_) | State::Connecting) | None => {}
            },
            Output::Answer(..) | Output::Changed(_) => {}
        }
        Ok(())
    }

    fn datagram_call(&self, body: CallBody) -> DatagramCall {
        DatagramCall {
            body,
            sealed_at: self.unix_time(),
            wants_directory: false,
        }
    }

    fn send_packet(&mut self, index: usize, socket: Socket, packet: Vec<u8>) {
        let (to, message) = (socket.server, Kind::Datagram.sized(packet.len()));
        (self.net).post(
            Node::Device(index),
            Node::Gateway(to),
            message,
            move |world| world.datagram_arrived(to, Some((index, socket)), &packet),
        );
    }

    pub fn packet_arrived(&mut self, index: usize, socket: Socket, bytes: &[u8]) -> Result<()> {
        let (now, it) = (self.unix_time(), self.client(index));
        let packet = Packet::decode(bytes).context("a gateway sent junk")?;
        if let Some(State::Udp(last)) = it.sockets.get_mut(&socket) {
            let opened = last.as_mut().and_then(|it| it.receive(&packet, drop));
            it.machine.handle_packet(now, socket, &packet);
            if let Some(opened) = opened {
                (it.machine).handle_reply(now, socket, packet.call, opened.bytes, opened.reply);
            }
        }
        Ok(())
    }

    fn dial(&mut self, index: usize, socket: Socket) {
        let (node, gateway) = (Node::Device(index), Node::Gateway(socket.server));
        self.net.note(node, "dials of phones");
        self.client(index).sockets.insert(socket, State::Connecting);
        self.net
            .post(node, gateway, Kind::Syn.bare(), move |world| {
                world
                    .net
                    .post(gateway, node, Kind::Syn.bare(), move |world| {
                        world.tell_client(index, |it, now| it.handle_connected(now, socket))
                    });
                Ok(())
            });
    }

    /// The handshake has a link of its own, since it waits for another thread than the session's calls do.
    fn shake_hands(&mut self, index: usize, socket: Socket, hello: Hello) -> Result<()> {
        let (node, gateway) = (Node::Device(index), Node::Gateway(socket.server));
        let mut head_start = Vec::new();
        if let Hello::HeadStart(_, body) = hello {
            let key = self.setting.datagram_keys[socket.server];
            let (sealed, _) = datagram::seal_request(&key, self.datagram_call(body), 0)?;
            let names = Vec::from_iter(datagram::to_hello(&sealed));
            head_start = datagram::from_hello(names.iter().map(Vec::as_slice));
        }
        let link = self
            .net
            .open(node, gateway, TCP_PATIENCE, broken(index, socket));
        self.client(index)
            .sockets
            .insert(socket, State::ShakingHands(link));
        let secured = move |world: &mut World| {
            let link = world
                .net
                .open(node, gateway, TCP_PATIENCE, broken(index, socket));
            world
                .client(index)
                .sockets
                .insert(socket, State::Open(link));
            world.tell_client(index, |it, now| it.handle_secured(now, socket))?;
            world.carry_out_for_client(index, Output::Writable(socket))
        };
        let bytes = HELLO_BYTES[0] + head_start.iter().map(Vec::len).sum::<usize>();
        self.net
            .send(link, node, Kind::Handshake.sized(bytes), move |world| {
                world.net.reply(
                    link,
                    gateway,
                    Kind::Handshake.sized(HELLO_BYTES[1]),
                    secured,
                );
                (head_start.iter())
                    .try_for_each(|it| world.datagram_arrived(socket.server, None, it))
            });
        Ok(())
    }
}

fn broken(index: usize, socket: Socket) -> impl Act {
    move |world: &mut World| {
        let failure = Failure::Broken("the connection was lost".into());
        world.tell_client(index, |it, now| it.handle_failure(now, socket, failure))
    }
}
