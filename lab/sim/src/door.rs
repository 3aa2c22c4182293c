//! A gateway's door: calls come in by it, and replies go out. Where cores are counted, calls are
//! served in rounds, as the real driver serves them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use tally_api::{Call, CallBody, ReplyBody, Request};
use tally_gateway_machine::{self as machine, Client, Decoded, limits::WORK_PER_ROUND};
use tally_protocol::{Intent, VERSION};

use crate::device::Question;
use crate::network::{Kind, LinkId, Message, Node};
use crate::world::World;

/// For each unit of the lanes' work. A transaction has eight, and takes 34 µs with its call.
const UNIT_OF_WORK: Duration = Duration::from_nanos(3560);

#[derive(Default)]
pub struct Door {
    /// What was left of the round when the cores were last charged.
    work_left: usize,
    awaits_round: bool,
}

pub struct Caller {
    link: LinkId,
    question: Question,
    is_gone: Rc<Cell<bool>>,
}

impl machine::Caller for Caller {
    fn is_gone(&self) -> bool {
        self.is_gone.get()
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
        if self.net.has_capacity(Node::Gateway(index)) {
            self.doors.insert(index, Door::default());
            self.begin_round(index);
        }
    }

    fn begin_round(&mut self, index: usize) {
        let door = self.doors.get_mut(&index).expect("it is open");
        (door.work_left, door.awaits_round) = (WORK_PER_ROUND.div_ceil(self.net.scale), false);
        self.gateways[index].machine.allow_work(door.work_left);
    }

    /// Charges the cores for the calls that were begun. The next round waits for that work.
    pub fn poll_door(&mut self, index: usize) {
        let Some(door) = self.doors.get_mut(&index) else {
            return;
        };
        let (node, scale) = (Node::Gateway(index), self.net.scale);
        let left = self.gateways[index].machine.work_left();
        let spent = (std::mem::replace(&mut door.work_left, left) - left) * scale;
        if spent > 0 {
            self.net.work(node, UNIT_OF_WORK * spent as u32, |_| Ok(()));
        }
        if left * scale <= WORK_PER_ROUND / 2 && !std::mem::replace(&mut door.awaits_round, true) {
            self.net.work(node, Duration::ZERO, move |world| {
                world.begin_round(index);
                Ok(())
            });
        }
    }

    pub fn call_arrived(&mut self, index: usize, link: LinkId, question: Question) -> Result<()> {
        let request = Request::clone(&question.request);
        let call = Decoded::new(&self.setting.genesis().network(), request, VERSION.into())?;
        if let Call::Prove { intent, .. } | Call::Submit { intent, .. } = &question.request.call {
            let intent = Intent::decode(&self.setting.genesis().network(), intent.clone())?;
            self.oracle.promised.arrived(intent.id());
        }
        let (is_gone, client) = (
            Rc::new(Cell::new(false)),
            Client::Connection(question.device as u64),
        );
        let caller = Caller {
            link,
            question,
            is_gone: is_gone.clone(),
        };
        self.net.if_lost(link, Node::Gateway(index), move |_| {
            is_gone.set(true);
            Ok(())
        });
        self.tell_gateway(index, |it, now| it.handle_call(now, client, call, caller))
    }

    pub fn reply_to(&mut self, index: usize, caller: Caller, reply: ReplyBody) -> Result<()> {
        let Caller { link, question, .. } = caller;
        let (message, reply) = (Kind::Reply.of_reply(&reply), reply.into_response());
        self.oracle.answered(&question, &reply)?;
        (self.net).reply(link, Node::Gateway(index), message, move |world| {
            world.reply_arrived(&question, Some(reply))
        });
        Ok(())
    }
}
