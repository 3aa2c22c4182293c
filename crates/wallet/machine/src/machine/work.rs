//! What a wallet holds only while it is busy, and the step that moves all of it along.

use std::{collections::VecDeque, time::Duration};

use rand::CryptoRng;
use tally_api::{Call, Cause, Refusal, Response};
use tally_protocol::{CheckedHeader, Genesis, HeaderChecker, SignedHeader};

use super::{
    CallId, Change, Core, Event, Output,
    account::AccountReader,
    attempt::Attempts,
    calls::{Calls, Lane, Question},
    mailbox::Mailbox,
    orders::Orders,
    plan::Planner,
};
use crate::{Action, Failure, Time};

#[derive(Clone, Default)]
pub(super) struct Work {
    pub outputs: VecDeque<Output>,
    pub calls: Calls,
    pub orders: Orders,
    pub account: AccountReader,
    pub mailbox: Mailbox,
    pub planner: Planner,
    pub attempts: Attempts,
    /// The account may be ahead of the wallet, so nothing is built until it has been read.
    pub stale: bool,
    pub syncing: bool,
    pub locked_out: bool,
    /// The soonest time that the last `advance` chose to wait for.
    pub alarm: Option<Time>,
}

impl Work {
    pub fn is_busy(&self) -> bool {
        self.orders.len() > 0
            || self.syncing
            || self.stale
            || self.mailbox.is_busy()
            || self.attempts.current.is_some()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_busy() && !self.locked_out && self.calls.is_empty()
    }
}

/// A busy wallet at one moment.
pub(super) struct Step<'a> {
    pub core: &'a mut Core,
    pub work: &'a mut Work,
    pub headers: &'a HeaderChecker,
    pub now: Time,
}

impl<'a> Step<'a> {
    pub fn genesis(&self) -> &'a Genesis {
        self.headers.genesis()
    }

    pub fn advance(&mut self, rng: &mut impl CryptoRng) {
        if self.work.locked_out {
            return;
        }
        self.work.alarm = None;
        self.work.stale |= self.core.progress.state.is_none();
        while let Some((time, key)) = self.work.orders.next_give_up()
            && time <= self.now
        {
            let key = key.clone();
            self.doom(&key, Failure::GaveUp);
        }
        self.tend_attempt();
        self.plan(rng);
        self.read_account();
        self.read_mailbox();
        self.finish_sync();
        self.forget_lent_keys();

        let min_height = self.core.progress.seen_height;
        while let Some(question) = self.work.calls.due(self.now) {
            // A proof counts only for what happened before its call was numbered. Under a new
            // number, the one that follows an outage serves the orders that were doomed in it.
            let after_failure = question.failures > 0 && question.sent_at.is_none();
            if after_failure && matches!(question.call, Call::Account(_)) {
                question.id = self.core.next_call;
                self.core.next_call += 1;
            }
            question.sent_at.get_or_insert(self.now);
            question.ask_at = self.now + question.timeout();
            self.work.outputs.push_back(Output::Send {
                call: question.id,
                request: question.call.clone().at_least(min_height),
            });
        }
    }

    pub fn reply(&mut self, call: CallId, reply: Result<Response, Refusal>) {
        let Some(question) = self.work.calls.take(call) else {
            return;
        };
        let handled = reply.and_then(|Response { answer, .. }| match question.lane {
            Lane::Account => self.account_answer(&question, answer),
            Lane::Mailbox => self.mailbox_answer(&question, answer.try_into()?),
            Lane::Nullifiers => self.nullifiers_answer(&question, answer.try_into()?),
            Lane::Reference => self.reference_answer(&question, answer),
            Lane::Attempt => self.outcome(answer.try_into()?),
        });
        let Err(refusal) = handled else { return };
        let ask_again = match question.lane {
            Lane::Attempt => self.attempt_refused(&refusal),
            Lane::Reference => self.reference_refused(&question, &refusal),
            _ => true,
        };
        if ask_again {
            let hint = refusal.retry_after();
            self.work.calls.retry(self.now, question, hint);
        }
        if refusal.cause() != Cause::PoolFull {
            self.tell(Event::Setback(refusal));
        }
    }

    pub fn ask(&mut self, lane: Lane, call: Call) {
        self.work.calls.put(Question {
            id: self.core.next_call,
            lane,
            call,
            min_height: self.core.progress.seen_height,
            failures: 0,
            ask_at: self.now,
            sent_at: None,
        });
        self.core.next_call += 1;
    }

    pub fn is_asking(&self, lane: Lane) -> bool {
        self.work.calls.on(lane).is_some()
    }

    pub fn tell(&mut self, event: Event) {
        self.work.outputs.push_back(Output::Event(event));
    }

    pub fn save(&mut self, change: Change) {
        self.work.outputs.push_back(Output::Save(change));
    }

    pub fn save_progress(&mut self) {
        self.save(Change::Progress(self.core.progress.clone()));
    }

    /// Whether `time` has come. If not, the wallet is woken then.
    pub fn has_reached(&mut self, time: Time) -> bool {
        if time > self.now {
            self.work.alarm = Some(self.work.alarm.map_or(time, |alarm| alarm.min(time)));
        }
        time <= self.now
    }

    /// The least time that the chain takes to seal this many blocks.
    pub fn blocks(&self, count: u64) -> Duration {
        let count = count.try_into().unwrap_or(u32::MAX);
        self.genesis().block_interval().saturating_mul(count)
    }

    /// Checks the header that an answer is given at, and refuses one from before the question.
    pub fn check_tip(
        &mut self,
        question: &Question,
        tip: SignedHeader,
    ) -> Result<CheckedHeader, Refusal> {
        let tip = self.headers.check(tip).map_err(unsound)?;
        if tip.height < question.min_height {
            let why = "the server answered from an older block";
            return Err(Refusal::new(Cause::Behind, why));
        }
        self.saw(&tip, self.now);
        Ok(tip)
    }

    pub fn saw(&mut self, header: &CheckedHeader, tip_at: Time) {
        if header.height >= self.core.progress.seen_height {
            self.core.progress.seen_height = header.height;
            self.core.tip = Some((header.clone(), tip_at));
        }
    }

    fn finish_sync(&mut self) {
        let work = &mut *self.work;
        let reading = work.stale
            || work.mailbox.is_reading()
            || work.calls.on(Lane::Account).is_some()
            || work.calls.on(Lane::Nullifiers).is_some();
        if work.syncing && !reading {
            work.syncing = false;
            self.save_progress();
            self.tell(Event::Synced);
        }
    }

    fn forget_lent_keys(&mut self) {
        let generation = self.core.progress.generation;
        if self.core.keys.newest() > generation
            && !(self.work.syncing || self.work.stale)
            && !self.work.orders.any(|order| order.action == Action::Rotate)
        {
            self.core.keys = self.core.keys.through(generation);
            self.save(Change::Keys(self.core.keys.clone()));
        }
    }
}

/// An answer that fails its check counts as no answer.
pub(super) fn unsound(why: impl std::fmt::Display) -> Refusal {
    let message = format!("a server's answer failed its check: {why}");
    Refusal::new(Cause::Unavailable, message)
}
