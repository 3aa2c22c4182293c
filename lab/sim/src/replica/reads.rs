//! Holds each read until the tip can answer it, or its time is up.

use std::time::Duration;

use anyhow::Result;
use tally_api::{Answer, Call, Cause, Request};
use tally_protocol::Intent;
use tally_replica::{Answers, Failure};

use super::Replica;
use crate::message::{Caller, IfPending, Message, Node, Reply};
use crate::network::Network;
use crate::oracle::Oracle;
use crate::setting::{Setting, Time};

const WAIT_FOR_HEIGHT: Duration = Duration::from_millis(500);

pub(super) struct HeldRead {
    gateway: Node,
    caller: Caller,
    request: Request,
    then: IfPending,
    arrived: Time,
    /// It is not tried again before the tip moves on from this height, or this time comes.
    resting: Option<(u64, Time)>,
}

impl HeldRead {
    pub fn new(
        now: Time,
        gateway: Node,
        caller: Caller,
        request: Request,
        then: IfPending,
    ) -> Self {
        Self {
            gateway,
            caller,
            request,
            then,
            arrived: now,
            resting: None,
        }
    }

    /// How long after its arrival the read would wait for a better reply than this.
    fn patience(&self, reply: &Reply) -> Duration {
        match (
            &self.request.call,
            reply.as_ref().map(|response| &response.answer),
        ) {
            (_, Err(refusal)) if refusal.cause() == Cause::Behind => WAIT_FOR_HEIGHT,
            (Call::Notes { wait_ms, .. }, Ok(Answer::Notes(page))) if page.notes.is_empty() => {
                Duration::from_millis((*wait_ms).into())
            }
            _ => Duration::ZERO,
        }
    }
}

impl Replica {
    pub(super) fn answer_reads(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        oracle: &mut Oracle,
    ) -> Result<()> {
        for mut read in std::mem::take(&mut self.held) {
            if read
                .resting
                .is_some_and(|(height, until)| height == self.height() && net.now < until)
            {
                self.held.push(read);
                continue;
            }
            if let Call::Notes { limit, .. } = &mut read.request.call {
                *limit = setting.page_size;
            }
            let reply = self.answer(&read.request, oracle)?;
            let until = read.arrived + read.patience(&reply);
            if net.now < until {
                read.resting = Some((self.height(), until));
                self.held.push(read);
                continue;
            }
            if reply
                .as_ref()
                .is_err_and(|refusal| refusal.cause() == Cause::NotHereYet)
            {
                net.note(self.node(), "reads of blocks that were not there yet");
            }
            net.send(
                self.node(),
                read.gateway,
                Message::ReadDone(read.caller, reply, read.then),
            );
        }
        Ok(())
    }

    fn answer(&self, request: &Request, oracle: &mut Oracle) -> Result<Reply> {
        let answers = Answers {
            tip: &self.tip,
            archive: &self.archive,
        };
        let response = match answers.respond(request) {
            Ok(response) => response,
            Err(Failure::Refused(refusal)) => return Ok(Err(refusal)),
            Err(Failure::Ledger(error)) => return Err(error.into()),
        };
        if let (Call::Outcome { intent }, Answer::Outcome(outcome)) =
            (&request.call, &response.answer)
        {
            let intent = Intent::decode(&self.tip.header.network, intent.clone())?;
            oracle.answered(intent.id(), outcome)?;
        }
        Ok(Ok(response))
    }
}
