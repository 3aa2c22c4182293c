//! A gateway's doors: calls come in by them, and replies go out.

mod datagrams;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use tally_api::{
    Call, CallBody, ReplyBody, Request,
    serve::{Chore, Responder},
};
use tally_client::machine::{self as client, Socket};
use tally_gateway_machine::{self as machine, Client, Decoded, Queue};
use tally_protocol::{Intent, VERSION};

use self::datagrams::Datagrams;
pub use self::datagrams::datagram_secret;
use crate::device::Question;
use crate::network::{Kind, LinkId, Message, Node};
use crate::world::World;

/// What the table takes for a call that was let in, and a door for a ping. `journal/gate.md` derives them.
const TRANSACTION: Duration = Duration::from_micros(32);
const READ: Duration = Duration::from_micros(7);
const PING: Duration = Duration::from_micros(27);

#[derive(Default)]
pub struct Door {
    /// Where some phones run the real client.
    datagrams: Option<Datagrams>,
    /// By session and call: whether its caller has gone.
    under_way: BTreeMap<(LinkId, u64), Rc<Cell<bool>>>,
}

pub struct Caller {
    question: Question,
    way: Way,
}

/// How a reply gets back.
enum Way {
    /// The link that stands in for the client.
    OwnLink(LinkId, Rc<Cell<bool>>),
    Session(Session, u64, Rc<Cell<bool>>),
    Datagram(Responder),
}

/// A real client's connection.
#[derive(Clone, Copy)]
pub struct Session {
    pub device: usize,
    pub socket: Socket,
    pub link: LinkId,
}

impl machine::Caller for Caller {
    fn is_gone(&self) -> bool {
        match &self.way {
            Way::OwnLink(_, is_gone) | Way::Session(.., is_gone) => is_gone.get(),
            Way::Datagram(responder) => responder.is_gone(),
        }
    }
}

impl Kind {
    pub fn of_request(self, request: &Request) -> Message {
        self.sized(CallBody::from(request.clone()).encoded_len())
    }

    pub fn of_reply(self, body: &ReplyBody) -> Message {
        self.sized(body.encoded_len())
    }
}

impl World {
    pub fn open_door(&mut self, index: usize) {
        self.doors.insert(index, Door::default());
        if !self.setting.datagram_keys.is_empty() {
            self.serve_datagrams(index);
        }
        (self.gateways[index].machine).set_scale(self.net.scale_of_gateway());
    }

    /// Follows each poll of the gateway's machine.
    pub fn poll_door(&mut self, index: usize) {
        self.send_datagrams(index);
        let (node, now) = (Node::Gateway(index), self.epoch + self.net.now);
        let hardware = self.net.hardware.get_mut(&node);
        let made = hardware.map_or(0, |it| std::mem::take(&mut it.handshakes));
        let rest = |_| (self.gateways[index].machine.gate()).delay_for(now, Chore::Handshake);
        if let Some(rest) = (0..made).map(rest).max().filter(|it| !it.is_zero()) {
            self.net.put_off(node, Kind::Handshake, rest);
        }
    }

    fn door(&mut self, index: usize) -> &mut Door {
        self.doors.get_mut(&index).expect("it opened at the start")
    }

    pub fn call_arrived(&mut self, index: usize, link: LinkId, question: Question) -> Result<()> {
        let is_gone = Rc::new(Cell::new(false));
        let way = Way::OwnLink(link, is_gone.clone());
        self.net.if_lost(link, Node::Gateway(index), move |_| {
            is_gone.set(true);
            Ok(())
        });
        let client = Client::Connection(question.device as u64);
        self.ask_gate(index, client, Caller { question, way })
    }

    pub fn message_arrived(&mut self, session: Session, message: client::Message) -> Result<()> {
        let (index, link) = (session.socket.server, session.link);
        self.net.if_lost(link, Node::Gateway(index), move |world| {
            let calls = (link, 0)..=(link, u64::MAX);
            let ended = world.door(index).under_way.extract_if(calls, |_, _| true);
            ended.for_each(|(_, is_gone)| is_gone.set(true));
            Ok(())
        });
        if message.ping {
            self.answer_ping(session);
        }
        for (id, body) in message.calls {
            let is_gone = Rc::new(Cell::new(false));
            self.door(index)
                .under_way
                .insert((link, id), is_gone.clone());
            let caller = Caller {
                question: Question::heard(self.net.now, index, body.try_into()?),
                way: Way::Session(session, id, is_gone),
            };
            self.ask_gate(index, Client::Connection(link), caller)?;
        }
        for id in message.cancels {
            let cancelled = self.door(index).under_way.remove(&(link, id));
            cancelled.inspect(|is_gone| is_gone.set(true));
        }
        Ok(())
    }

    fn answer_ping(&mut self, session: Session) {
        let (index, now) = (session.socket.server, self.epoch + self.net.now);
        let node = Node::Gateway(index);
        self.net.spend(node, Kind::Call, PING / 2);
        let answer = move |world: &mut World| {
            world.net.spend(node, Kind::Call, PING / 2);
            world.write_to(session, None);
        };
        match self.gateways[index]
            .machine
            .gate()
            .delay_for(now, Chore::Ping)
        {
            Duration::ZERO => answer(self),
            delay => self.net.after(node, delay, move |world| {
                answer(world);
                Ok(())
            }),
        }
    }

    /// For a call on a session.
    fn ask_gate(&mut self, index: usize, client: Client, caller: Caller) -> Result<()> {
        let (gate, now) = (
            self.gateways[index].machine.gate(),
            self.epoch + self.net.now,
        );
        gate.waited(
            Queue::Session,
            self.net.behind(Node::Gateway(index), Kind::Call),
        );
        match gate.refusal_for(now, client, &caller.question.request.call) {
            Some(refusal) => self.reply_to(index, caller, refusal.into()),
            None => self.hand_over(index, client, caller),
        }
    }

    fn hand_over(&mut self, index: usize, client: Client, caller: Caller) -> Result<()> {
        let (node, came) = (Node::Gateway(index), self.net.now);
        if !self.net.has_capacity(node) {
            return self.take_call(index, client, caller);
        }
        let work = match caller.question.request.call {
            Call::Prove { .. } | Call::Submit { .. } => TRANSACTION,
            _ => READ,
        };
        (self.net).work(node, work * self.net.scale as u32, move |world| {
            let gate = world.gateways[index].machine.gate();
            gate.waited(Queue::Table, world.net.now - came);
            world.take_call(index, client, caller)
        });
        Ok(())
    }

    fn take_call(&mut self, index: usize, client: Client, caller: Caller) -> Result<()> {
        let (network, request) = (self.setting.genesis().network(), &*caller.question.request);
        let call = Decoded::new(&network, request.clone(), VERSION.into())?;
        if let Call::Prove { intent, .. } | Call::Submit { intent, .. } = &request.call {
            let patience_ms = match request.call {
                Call::Prove { patience_ms, .. } => patience_ms,
                _ => 0,
            };
            let id = Intent::decode(&network, intent.clone())?.id();
            self.oracle.promised.arrived(id, patience_ms);
        }
        self.tell_gateway(index, |it, now| it.handle_call(now, client, call, caller))
    }

    pub fn reply_to(&mut self, index: usize, caller: Caller, body: ReplyBody) -> Result<()> {
        let (Caller { question, way }, reply) = (caller, body.clone().into_response());
        self.oracle.answered(&question, &reply)?;
        match way {
            Way::OwnLink(link, _) => {
                let heard = move |world: &mut World| world.reply_arrived(&question, Some(reply));
                (self.net).reply(
                    link,
                    Node::Gateway(index),
                    Kind::Reply.of_reply(&body),
                    heard,
                );
            }
            Way::Session(session, id, _) => {
                if self
                    .door(index)
                    .under_way
                    .remove(&(session.link, id))
                    .is_some()
                {
                    self.write_to(session, Some((id, body)));
                }
            }
            Way::Datagram(responder) => responder.reply(body),
        }
        Ok(())
    }

    /// With no reply, it is a pong.
    fn write_to(&mut self, session: Session, reply: Option<(u64, ReplyBody)>) {
        let message = (reply.as_ref()).map_or(Kind::Reply.bare(), |it| Kind::Reply.of_reply(&it.1));
        let received = client::Received {
            bytes: message.bytes as u64,
            last: client::Heard::Message,
            has_pong: reply.is_none(),
            replies: Vec::from_iter(reply),
        };
        let Session {
            device,
            socket,
            link,
        } = session;
        self.net
            .send(link, Node::Gateway(socket.server), message, move |world| {
                world.tell_client(device, |it, now| it.handle_received(now, socket, received))
            });
    }
}
