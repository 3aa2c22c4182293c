//! A gateway's door: calls come in by it, and replies go out.

use std::cell::Cell;
use std::rc::Rc;

use anyhow::Result;
use tally_api::{Call, CallBody, ReplyBody, Request};
use tally_gateway_machine::{self as machine, Client, Decoded};
use tally_protocol::{Intent, VERSION};

use crate::device::Question;
use crate::network::{Kind, LinkId, Message, Node};
use crate::world::World;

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
