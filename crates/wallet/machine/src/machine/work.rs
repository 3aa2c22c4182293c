//! What a wallet holds only while it is busy, and the step that moves all of it along.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use rand::CryptoRng;
use tally_api::{Answer, Call, Cause, Pass, Refusal, Response};
use tally_protocol::{Charter, Genesis, HeaderChecker};
use tally_timing::{PHONE_ROUND_TRIP, RoundTrip, SLOWEST_ANSWER, SLOWEST_ROUND_TRIP};

use super::{
    CallId, Change, Core, Event, Output,
    account::AccountReader,
    calls::{Calls, Question, Topic, millis},
    chain::AttemptChain,
    claims::Contests,
    dates::Undated,
    deferral::Deferral,
    expiry::Spread,
    losses::Checks,
    mailbox::Mailbox,
    orders::Orders,
    paths::PathCache,
    sweeps::Sweeps,
    turns::Turns,
};
use crate::{Action, Time};

const UNSOUND: &str = "a server's answer failed its check";

#[derive(Clone, Default)]
pub(super) struct Work {
    /// These go out first, then the progress if it has changed, and then `outputs`.
    pub saves: VecDeque<Change>,
    pub progress_changed: bool,
    pub outputs: VecDeque<Output>,
    pub calls: Calls,
    pub orders: Orders,
    pub account: AccountReader,
    pub mailbox: Mailbox,
    pub undated: Undated,
    pub paths: PathCache,
    pub contests: Contests,
    pub turn: Turns,
    pub sweeps: Sweeps,
    pub spread: Spread,
    pub deferral: Deferral,
    pub chain: AttemptChain,
    pub checks: Checks,
    pub round_trip: Option<RoundTrip>,
    pub syncing: bool,
    /// The sync waits for no read of the account after the first one from this call on.
    pub last_read_of_sync: Option<CallId>,
    pub locked_out: bool,
    /// The soonest time that the last `advance` chose to wait for.
    pub alarm: Option<Time>,
}

impl Work {
    pub fn is_busy(&self) -> bool {
        !self.orders.is_empty()
            || self.syncing
            || self.account.is_behind()
            || self.mailbox.is_busy()
            || !self.undated.is_empty()
            || !self.chain.attempts.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        let quiet = self.calls.is_empty() && self.alarm.is_none() && !self.turn.is_kept;
        quiet
            && !self.mailbox.may_miss_notes
            && !self.is_busy()
            && !self.locked_out
            && !self.mailbox.is_subscribed()
    }

    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
            .unwrap_or(RoundTrip::guess(PHONE_ROUND_TRIP))
    }

    pub fn next_output(&mut self, core: &mut Core) -> Option<Output> {
        let change = self.saves.pop_front().or_else(|| core.unsaved_cancels());
        if let Some(change) = change.or_else(|| self.undated.unsaved()) {
            return Some(Output::Save(change));
        }
        if std::mem::take(&mut self.progress_changed) {
            return Some(Output::Save(Change::Progress(core.progress.clone())));
        }
        self.outputs.pop_front()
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
    pub fn charter(&self) -> Arc<Charter> {
        self.headers.keyring().keys()
    }

    pub fn genesis(&self) -> &'a Genesis {
        self.headers.genesis()
    }

    pub fn advance(&mut self, rng: &mut impl CryptoRng) {
        if self.work.locked_out {
            return;
        }
        self.work.alarm = None;
        if self.core.progress.state.is_none() && !self.work.account.is_behind() {
            self.work.mark_stale(self.core);
        }
        self.save_orders();
        self.give_up();
        self.draw_deferral(rng);
        self.release_voids(rng);
        self.plan(rng);
        self.tend_device();
        self.check_blocks();
        self.read_rulebook();
        self.read_account();
        self.read_mailbox();
        self.ask_for_dates();
        self.finish_sync();
        self.forget_lent_keys();
        self.drop_needless_calls();
        self.send_calls(rng);
    }

    fn send_calls(&mut self, rng: &mut impl CryptoRng) {
        let (core, work) = (&mut *self.core, &mut *self.work);
        work.calls.draw_pauses(rng);
        while let Some(question) = work.calls.next_to_send(self.now, rng) {
            // A proof counts only for what happened before its call was numbered. Under a new
            // number, the one that follows an outage serves the orders that were doomed in it.
            let after_failure = question.failures > 0 && question.sent_at.is_none();
            if after_failure && matches!(question.call, Call::Account(_)) {
                question.id = core.next_call;
                core.next_call += 1;
            }
            if let (Topic::Attempt(serial), Call::Prove { patience_ms, .. }) =
                (question.topic, &mut question.call)
                && let Some(give_up_at) = work.chain.get(serial).and_then(|it| it.give_up_at)
            {
                *patience_ms = millis(give_up_at.saturating_sub(self.now));
            }
            question.sent_at.get_or_insert(self.now);
            let min_height = match question.topic {
                Topic::Probe => 0,
                _ => core.progress.seen.height,
            };
            let (call, mut request) = (question.id, question.call.clone().at_least(min_height));
            // The store may be down. A gateway of release 0.5.0 takes no notice of this.
            request.skips_store = (question.failures > 0
                || work.checks.are_for_a_loss(&core.progress))
                && matches!((question.topic, &question.call), (Topic::Check(it), Call::Header { block }) if *block == Some(it));
            if let (Topic::Attempt(serial), Call::Prove { .. }) = (question.topic, &question.call) {
                request.is_void = work.chain.get(serial).map(|it| it.is_void);
            }
            if let (Topic::Attempt(serial), Call::Prove { .. } | Call::Submit { .. }) =
                (question.topic, &question.call)
                && let Some(attempt) = work.chain.get(serial)
            {
                request.is_cancel = attempt.is_cancel;
                request.order_keys = core.order_keys(attempt, &work.orders).map(|it| it.0);
            }
            if question.topic == Topic::Subscription {
                request.restored_ms = Some(core.progress.restored_ms);
            }
            if let (Topic::Attempt(serial), Call::Prove { .. } | Call::Submit { .. }) =
                (question.topic, &question.call)
                && let Some(attempt) = work.chain.get(serial).filter(|_| work.chain.shows_pass)
                && let Some(first_owner) = core.keys.signer(0, &core.keys.first_owner())
            {
                request.pass = Some(Pass::new(&first_owner, &attempt.signed.intent).into());
            }
            work.outputs.push_back(Output::Send { call, request });
        }
    }

    pub fn reply(&mut self, call: CallId, reply: Result<Response, Refusal>) -> bool {
        let Some(question) = self.work.calls.take(call) else {
            return reply.is_ok();
        };
        let mut lost_races = Vec::new();
        let handled = reply.and_then(|response| {
            lost_races = response.lost_races;
            if matches!(response.answer, Answer::Account(_)) {
                let pause = response.pool_is_full.then_some(response.defer);
                self.work.spread.hear_of_pool(self.now, pause);
            }
            if !(self.work.mailbox.claiming || response.pool_is_full) {
                self.work.deferral.hear(self.now, response.defer);
            }
            self.answer(&question, response.answer)
        });
        if handled.is_ok() {
            self.work.calls.answered();
        }
        let is_repeat = question.topic == Topic::Account && self.work.account.is_repeating();
        let is_progress = handled.is_ok() && !is_repeat;
        if let Err(refusal) = handled
            && !self.work.checks.voids(call)
        {
            self.refused(question, refusal);
        }
        self.settle_receipts();
        self.make_way_for(&lost_races);
        is_progress
    }

    fn answer(&mut self, question: &Question, answer: Answer) -> Result<(), Refusal> {
        if let (Call::Account(_) | Call::Header { .. }, Some(sent_at)) =
            (&question.call, question.sent_at)
// A longer wait is an outage, or a pause of the device.
&& self.now.saturating_sub(sent_at) <= SLOWEST_ROUND_TRIP + SLOWEST_ANSWER
        {
            let mut round_trip = self.work.round_trip();
            round_trip.observe(self.now.saturating_sub(sent_at));
            self.work.round_trip = Some(round_trip);
        }
        match question.topic {
            Topic::Account => self.account_answer(question, answer),
            Topic::Page | Topic::Subscription | Topic::Ahead(_) => {
                self.page_answer(question, answer.try_into()?)
            }
            Topic::Nullifiers => self.nullifiers_answer(question, answer.try_into()?),
            Topic::Paths => self.paths_answer(question, answer.try_into()?),
            Topic::Dates => self.dates_answer(question, answer.try_into()?),
            Topic::Tip => self.check_tip(question, answer.try_into()?).map(drop),
            Topic::Rulebook => self.rulebook_answer(question.id, answer),
            Topic::Probe => self.probe_answer(answer.try_into()?),
            Topic::Check(height) => self.check_answer(height, question, answer.try_into()?),
            Topic::Attempt(serial) => self.outcome(serial, question, answer.try_into()?),
            Topic::Overtaken => self.overtaken_answer(question, answer.try_into()?),
            Topic::Loss => Ok(()),
            Topic::Reference(serial) => self.reference_answer(serial, question, answer),
        }
    }

    fn refused(&mut self, question: Question, refusal: Refusal) {
        if refusal.cause() == Cause::Behind && question.failures > 0 {
            self.ask_once(Topic::Probe, Call::TIP);
        }
        match question.topic {
            // The answer showed a loss of blocks, which withdrew the attempt's orders.
            Topic::Attempt(serial) | Topic::Reference(serial)
                if self.work.chain.get(serial).is_none() => {}
            Topic::Attempt(serial) => self.attempt_refused(serial, question, &refusal),
            Topic::Probe | Topic::Loss | Topic::Overtaken => {}
            Topic::Check(height) => match self.check_refused(height, &refusal) {
                Some(call) => self.retry(Question { call, ..question }, &refusal),
                None => return,
            },
            Topic::Paths if refusal.cause() == Cause::NotFound => {
                self.work.checks.add(self.core.progress.notes_block);
                self.retry(question, &refusal);
            }
            Topic::Ahead(_) => self.stop_reading_ahead(),
            Topic::Dates => self.dates_refused(question, &refusal),
            _ => self.retry(question, &refusal),
        }
        if refusal.cause() != Cause::PoolFull {
            self.tell(Event::Setback(refusal));
        }
    }

    pub fn retry(&mut self, mut question: Question, refusal: &Refusal) {
        if refusal.cause() == Cause::Unavailable {
            question.count_as_pause(refusal.retry_after());
        }
        self.work
            .retry(self.core, self.now, question, refusal.retry_after());
    }

    /// A call to be sent in this round.
    pub fn question(&mut self, topic: Topic, call: Call) -> Question {
        self.core.next_call += 1;
        Question {
            id: self.core.next_call - 1,
            topic,
            call,
            min_height: self.core.progress.seen.height,
            failures: 0,
            ask_at: self.now,
            sent_at: None,
            needs_pause: false,
            paused: Duration::ZERO,
            waits_its_turn: false,
        }
    }

    pub fn ask(&mut self, topic: Topic, call: Call) {
        let question = self.question(topic, call);
        self.work.calls.put(question);
    }

    /// Asks unless the topic has a question out.
    pub fn ask_once(&mut self, topic: Topic, call: Call) {
        if !self.is_asking(topic) {
            self.ask(topic, call);
        }
    }

    pub fn is_asking(&self, topic: Topic) -> bool {
        self.work.calls.on(topic).is_some()
    }

    pub fn tell(&mut self, event: Event) {
        self.work.outputs.push_back(Output::Event(event));
    }

    pub fn save(&mut self, change: Change) {
        self.work.saves.push_back(change);
    }

    pub fn save_progress(&mut self) {
        self.work.progress_changed = true;
    }

    /// Whether `time` has come. If not, the wallet is woken then.
    pub fn has_reached(&mut self, time: Time) -> bool {
        if time > self.now {
            self.work.alarm = Some(self.work.alarm.map_or(time, |alarm| alarm.min(time)));
        }
        time <= self.now
    }

    pub fn is_syncing(&self) -> bool {
        self.work.syncing || self.core.progress.rereading
    }

    fn finish_sync(&mut self) {
        let reading = self.work.account.is_behind()
            || self.work.mailbox.is_reading()
            || !self.work.undated.is_empty()
            || self.work.checks.are_open()
            || self.is_asking(Topic::Nullifiers);
        if reading || !self.is_syncing() {
            return;
        }
        // Those reads may have led to one of the account. A device that stands by always has one out.
        let last_read = *self
            .work
            .last_read_of_sync
            .get_or_insert(self.core.next_call);
        if self.is_asking(Topic::Account) && self.work.account.checked < last_read {
            return;
        }
        self.save_progress();
        if std::mem::take(&mut self.core.progress.rereading) {
            self.save(Change::Reread);
            self.tell(Event::Reread);
        }
        if std::mem::take(&mut self.work.syncing) {
            self.tell(Event::Synced);
        }
    }

    fn forget_lent_keys(&mut self) {
        let keys = &self.core.keys;
        if !(keys.are_lent() || keys.has_prepared())
            || self.is_syncing()
            || self.work.account.is_behind()
            || self.work.orders.any(|order| order.action == Action::Rotate)
        {
            return;
        }
        let Core { keys, progress, .. } = &mut *self.core;
        if keys.are_lent() && progress.restored_ms > 0 {
            keys.keep_lost_addresses(progress.generation, progress.epoch());
        }
        keys.drop_prepared();
        *keys = keys.without_seed();
        self.save(Change::Keys(self.core.keys.clone()));
    }

    fn drop_needless_calls(&mut self) {
        if self.work.orders.is_empty() || self.core.nonce() >= self.work.chain.raced_nonce {
            self.work.calls.cancel(Topic::Overtaken);
        }
        if self.work.orders.is_empty() && !self.core.notes.has_due() {
            if !self.work.mailbox.claiming_late {
                self.work.calls.cancel(Topic::Paths);
            }
            self.work.calls.cancel(Topic::Tip);
        }
    }
}

/// An answer that fails its check counts as no answer.
pub(super) fn unsound(why: impl std::fmt::Display) -> Refusal {
    Refusal::new(Cause::Unavailable, format!("{UNSOUND}: {why}"))
}

/// Whether a [`Setback`](Event::Setback) is an answer that failed its check, so that another server
/// may do better.
pub fn is_unsound(setback: &Refusal) -> bool {
    setback.message.starts_with(UNSOUND)
}
