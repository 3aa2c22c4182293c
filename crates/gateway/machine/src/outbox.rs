//! Where every part of the gateway leaves what it wants done.

use std::{collections::VecDeque, time::Instant};

use tally_api::{Cause, Refusal, ReplyBody, Request};
use tally_pool_link::Command;

use crate::{
    Caller, Client, Output, StreamId,
    backlog::Backlog,
    jobs::JobId,
    limits::{HELD_REFUSALS, POOL_FULL_COST, REFUSAL_COST, REFUSAL_HOLD},
    listeners::Listener,
    lost_races::LostRaces,
    rate_limit::RateLimit,
    reads::{Audience, Reads, too_many_reads},
    relayed::RelayedTip,
    watches::Watches,
};

/// A call that is owed an answer.
pub(crate) struct Asker<C> {
    pub caller: C,
    pub client: Client,
    pub min_height: u64,
}

/// What a replica's answer is for.
pub(crate) enum Purpose<C> {
    Relay(C, Client),
    /// The same, for a payer's account or its transactions, which show whether a payment committed.
    RelayToPayer(C, Client),
    /// The part of a mailbox that is older than the blocks at hand.
    Listen(Listener<C>),
    /// Whether a job's notes are unspent.
    Job(JobId),
    /// The start of the paths of recent blocks.
    Paths,
}

impl<C: Caller> Purpose<C> {
    pub fn is_wanted(&self) -> bool {
        match self {
            Self::Relay(caller, _) | Self::RelayToPayer(caller, _) => !caller.is_gone(),
            Self::Listen(listener) => !listener.asker.caller.is_gone(),
            Self::Job(_) | Self::Paths => true,
        }
    }

    fn audience(&self) -> Audience {
        match self {
            Self::RelayToPayer(..) => Audience::Payer,
            Self::Relay(..) | Self::Listen(_) => Audience::Other,
            Self::Job(_) | Self::Paths => Audience::Gateway,
        }
    }
}

pub(crate) struct Outbox<C> {
    /// The time of the input that is being handled.
    pub now: Instant,
    pub outputs: VecDeque<Output<C>>,
    pub commands: Vec<Command>,
    pub reads: Reads<Purpose<C>>,
    pub watches: Watches,
    pub relayed: RelayedTip,
    pub lost_races: LostRaces,
    pub backlog: Backlog,
    refusals: RateLimit,
    held: VecDeque<(Instant, C, Refusal)>,
    last_stream: StreamId,
}

impl<C: Caller> Outbox<C> {
    pub fn new(now: Instant) -> Self {
        Self {
            now,
            outputs: VecDeque::new(),
            commands: Vec::new(),
            reads: Reads::default(),
            watches: Watches::default(),
            relayed: RelayedTip::default(),
            lost_races: LostRaces::default(),
            backlog: Backlog::default(),
            refusals: RateLimit::default(),
            held: VecDeque::new(),
            last_stream: 0,
        }
    }

    pub fn new_stream(&mut self) -> StreamId {
        self.last_stream += 1;
        self.last_stream
    }

    pub fn reply(&mut self, caller: C, mut reply: ReplyBody) {
        self.backlog.mark(self.now, &mut reply);
        self.outputs.push_back(Output::Reply(caller, reply));
    }

    /// For a call that has waited already, or is not to be repeated.
    pub fn refuse_now(&mut self, caller: C, refusal: Refusal) {
        self.reply(caller, ReplyBody::Refusal(refusal));
    }

    /// A client that keeps coming back has its refusals held, so it waits whether it means to or not.
    pub fn refuse(&mut self, caller: C, client: Client, refusal: Refusal) {
        if refusal.cause().is_temporary() {
            let is_spent = self.refusals.is_spent(self.now, client);
            if is_spent && self.held.len() < HELD_REFUSALS {
                return (self.held).push_back((self.now + REFUSAL_HOLD, caller, refusal));
            }
            let cost = match refusal.cause() {
                Cause::PoolFull => POOL_FULL_COST,
                _ => REFUSAL_COST,
            };
            self.refusals.spend(self.now, client, cost);
        }
        self.refuse_now(caller, refusal);
    }

    /// False if the client has too many reads under way. A caller is then told so.
    pub fn ask(&mut self, client: Client, request: Request, purpose: Purpose<C>) -> bool {
        let audience = purpose.audience();
        let Some(purpose) = (self.reads).push(self.now, client, request, audience, purpose) else {
            return true;
        };
        let caller = match purpose {
            Purpose::Relay(caller, _) | Purpose::RelayToPayer(caller, _) => caller,
            Purpose::Listen(listener) => listener.asker.caller,
            Purpose::Job(_) | Purpose::Paths => return false,
        };
        self.refuse(caller, client, too_many_reads());
        false
    }

    /// Has a replica answer the caller.
    pub fn forward(&mut self, caller: C, client: Client, request: Request) {
        self.ask(client, request, Purpose::Relay(caller, client));
    }

    pub fn tick(&mut self) {
        self.refusals.forget_paid(self.now);
        self.lost_races.tick(self.now);
        while let Some((_, caller, refusal)) = self.held.pop_front_if(|it| it.0 <= self.now) {
            self.refuse_now(caller, refusal);
        }
        self.reads.tick();
    }
}
