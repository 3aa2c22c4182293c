//! Sees an attempt through the pool. Nothing here believes a server: its word only decides where
//! the wallet looks next.

use std::time::Duration;

use tally_api::{Call, Cause, MAX_WAIT_MS, Refusal};
use tally_kernel::Forbidden;
use tally_protocol::{CheckedHeader, NeverReason, Outcome, Receipt, decode};
use tally_timing::{HICCUP, RETRY_PAUSE, SLOWEST_ANSWER};

use super::{
    Event,
    build::FIRST_ATTEMPT,
    calls::{Question, Topic, millis},
    chain::{Attempt, Device, EARLIER_RUN, Goal, Serial},
    clock::to_ms,
    verdicts::DEADLINE_SLACK,
    work::{Step, unsound},
};
use crate::{
    Action, Failure,
    Governance::{AddTier, SetPolicy, Upgrade},
    Key,
};

/// Gateways drop a claim once a payment for its nonce is accepted. One that had left for the log just
/// before shows within so many blocks.
const CLAIM_SHOWS_WITHIN: u32 = 3;
/// A wrong clock looks like an outage too, and then delays the news of a queue by this much at most.
const LONGEST_OUTAGE_WAIT: Duration = RETRY_PAUSE.saturating_mul(10);

impl Step<'_> {
    pub fn send_to_pool(&mut self, serial: Serial) {
        if let Some(question) = self.prove_question(serial) {
            self.work.calls.put(question);
        }
    }

    fn prove_question(&mut self, serial: Serial) -> Option<Question> {
        let (charter, own_time) = (self.charter(), self.own_proof_time());
        let attempt = self.work.chain.get_mut(serial)?;
        let seal = || attempt.signed.witness.seal(&charter, attempt.id());
        let sealed_witness = match attempt.sealed_witness.clone().map_or_else(seal, Ok) {
            Ok(sealed) => attempt.sealed_witness.insert(sealed).clone(),
            Err(error) => {
                self.abandon(serial, RETRY_PAUSE);
                self.tell(Event::Setback(Refusal::new(Cause::BadWitness, error)));
                return None;
            }
        };
        let in_time = |own: &Duration| attempt.give_up_at.is_none_or(|at| self.now + *own < at);
        let may_prove = attempt.device == Device::Nothing && !attempt.too_slow;
        let call = Call::Prove {
            intent: attempt.signed.intent.bytes().clone(),
            sealed_witness,
            ticket: attempt.ticket.clone(),
            own_proof_ms: own_time
                .filter(|own| may_prove && in_time(own))
                .map_or(0, millis),
            anchor_height: attempt.signed.witness.anchor_height(),
            // It is set each time that the call goes out.
            patience_ms: 0,
        };
        self.expose(serial);
        Some(self.question(Topic::Attempt(serial), call))
    }

    /// The attempt is about to leave the device. Only then can it commit, so only that puts off a
    /// failure.
    pub fn expose(&mut self, serial: Serial) {
        let work = &mut *self.work;
        let Some(attempt) = work.chain.get(serial).filter(|it| !it.keys.is_empty()) else {
            return;
        };
        let (exposure, first) = (attempt.exposure(), work.chain.attempts[0].exposure());
        for key in &attempt.keys {
            work.orders.update(key, |pending| {
                pending.expose(exposure, first);
                pending.sent_in = serial;
            });
        }
        work.chain.last_exposed = work.chain.last_exposed.max(serial);
        let before = self.core.progress.exposure;
        self.core.progress.exposure.widen(exposure);
        work.progress_changed |= self.core.progress.exposure != before;
    }

    /// The attempt and its descendants may still commit. If one does, the next finds its nonce taken.
    pub fn abandon(&mut self, serial: Serial, wait: Duration) {
        self.drop_attempts(serial);
        let chain = &mut self.work.chain;
        (chain.setbacks, chain.needs_pause) = (chain.setbacks.saturating_add(1), true);
        chain.not_before = self.now + wait;
    }

    pub fn outcome(
        &mut self,
        serial: Serial,
        question: &Question,
        outcome: Outcome,
    ) -> Result<(), Refusal> {
        match outcome {
            Outcome::Committed(receipt) => self.committed(serial, *receipt)?,
            Outcome::Never { reason, tip } => {
                self.check_tip(question, *tip)?;
                self.never(serial, reason);
            }
            Outcome::Accepted {
                expected_wait_ms,
                tip,
            } => {
                let tip = self.check_tip(question, *tip)?;
                self.queued(serial, question, expected_wait_ms, &tip, true);
            }
            Outcome::Pending { tip } => {
                let tip = self.check_tip(question, *tip)?;
                if !matches!(question.call, Call::Outcome { .. }) {
                    // A gateway that will not hold it may know another state of the account.
                    self.work.account.read_once_at(tip.height, self.now);
                    let why = "the transaction is in no block yet";
                    return Err(Refusal::new(Cause::Unavailable, why));
                }
                if let Some(again) = self.prove_question(serial) {
                    self.work.calls.retry(self.now, again, Duration::ZERO);
                }
            }
        }
        Ok(())
    }

    fn committed(&mut self, serial: Serial, receipt: Receipt) -> Result<(), Refusal> {
        let Some((id, built_at)) = self.work.chain.get(serial).map(|it| (it.id(), it.built_at))
        else {
            return Ok(());
        };
        let receipt = receipt.check(self.headers, id).map_err(unsound)?;
        self.check_same_chain(receipt.header())?;
        self.saw(receipt.header(), built_at);
        self.work.end_calls(serial);
        if let Some(attempt) = self.work.chain.get_mut(serial) {
            (attempt.receipt, attempt.device) = (Some(receipt), Device::Nothing);
            attempt.turned_away = false;
        }
        self.fetch_ancestors_receipts();
        Ok(())
    }

    /// Every attempt before one that has committed has too, so none need wait to be sent again.
    fn fetch_ancestors_receipts(&mut self) {
        let (attempts, calls) = (self.work.chain.attempts.iter(), &self.work.calls);
        let is_paused = |it: &Question| {
            it.sent_at.is_none() && matches!(it.call, Call::Prove { .. } | Call::Submit { .. })
        };
        let paused: Vec<_> = (attempts.rev().skip_while(|it| it.receipt.is_none()))
            .filter(|it| calls.on(Topic::Attempt(it.serial)).is_some_and(is_paused))
            .map(|it| (it.serial, it.signed.intent.bytes().clone()))
            .collect();
        for (serial, intent) in paused {
            self.ask(Topic::Attempt(serial), Call::Outcome { intent, wait_ms: 0 });
        }
    }

    /// The attempt has to wait. A hurried one that might not last makes way for one that will.
    fn fit_to_wait(&mut self, serial: Serial, expected: Duration) -> Option<&mut Attempt> {
        self.work.chain.quoted_wait = expected;
        let needed_ms = self
            .chain_now()
            .saturating_add(to_ms(2 * expected + FIRST_ATTEMPT));
        let attempt = self.work.chain.get(serial)?;
        if attempt.is_hurried && attempt.signed.intent.deadline() <= needed_ms {
            self.drop_attempts(serial);
        }
        self.work.chain.get_mut(serial)
    }

    /// The attempt, and those below it that have not committed.
    fn line(&self, serial: Serial) -> impl Iterator<Item = &Attempt> {
        let attempts = self.work.chain.attempts.iter();
        attempts.filter(move |it| it.serial <= serial && it.receipt.is_none())
    }

    /// A gateway need not know of a rival that this run has dropped, or an earlier run has sent. The
    /// user must stay for so long, to hear how those end.
    fn rivals_last_for(&self, serial: Serial, tip: &CheckedHeader) -> Duration {
        let chain = &self.work.chain;
        let earlier = Some(chain.earlier_run).filter(|it| self.is_at_large(*it, EARLIER_RUN));
        let dropped = self.line(serial).map(|it| chain.dropped_rivals_end(it));
        let end_ms = dropped.fold(earlier.map(|it| it.deadline_ms), Ord::max);
        Duration::from_millis(end_ms.map_or(0, |it| it.saturating_sub(tip.clock_ms)))
    }

    /// Waiting is no submission, and keeps the attempt's place.
    fn queued(
        &mut self,
        serial: Serial,
        asked: &Question,
        expected_ms: u32,
        tip: &CheckedHeader,
        is_promised: bool,
    ) {
        let expected = Duration::from_millis(expected_ms.into());
        let (own_time, now) = (self.own_proof_time(), self.now);
        let doubt = CLAIM_SHOWS_WITHIN * u32::from(self.work.chain.raced_nonce > self.core.nonce());
        let done_by_ms = (tip.clock_ms).saturating_add(to_ms(expected + expected / 4));
        // An older gateway accepts one that may miss its deadline or an ancestor's.
        let is_in_time = (self.line(serial)).all(|it| done_by_ms < it.signed.intent.deadline());
        let rivals_last = self.rivals_last_for(serial, tip);
        // A tip that is old by this device's clock shows an outage, and asking again would show no more.
        let tip_age = Duration::from_millis(self.core.tip_set_back_ms);
        let outage = (4 * tip_age.saturating_sub(DEADLINE_SLACK)).min(LONGEST_OUTAGE_WAIT);
        let is_sure = is_promised && is_in_time && rivals_last.is_zero();
        let Some(attempt) = self.fit_to_wait(serial, expected) else {
            return;
        };
        let first = !matches!(asked.call, Call::Outcome { .. });
        (attempt.expected_at, attempt.turned_away) = (Some(now + expected), false);
        let waited = now.saturating_sub(attempt.built_at);
        if first {
            attempt.promise_at = Some(tip.height + u64::from(doubt));
        }
        let promised = (attempt.promise_at).take_if(|at| is_sure && tip.height >= *at);
        // A device that could prove comes back in time to hear that the pool has slowed down, and
        // any device when it can be told that it may leave.
        let mut longest = own_time.unwrap_or(Duration::MAX);
        if !rivals_last.is_zero() {
            longest = longest.min(rivals_last);
        }
        let wait = match attempt.promise_at.filter(|at| tip.height < *at) {
            Some(_) => (doubt * Duration::from_millis(tip.interval_ms.into())).max(waited),
            None => (2 * expected).max(waited).max(outage).min(longest) + SLOWEST_ANSWER,
        };
        let call = Call::Outcome {
            intent: attempt.signed.intent.bytes().clone(),
            wait_ms: millis(wait).min(MAX_WAIT_MS),
        };
        let keys = promised.map(|_| attempt.keys.clone());
        let mut question = self.question(Topic::Attempt(serial), call);
        if let Some(sent_at) = asked.sent_at.filter(|_| !first) {
            question.ask_at = sent_at + HICCUP;
        }
        self.work.calls.put(question);
        self.tell(match keys {
            Some(keys) => Event::Accepted { keys, expected },
            None => Event::Waiting { expected },
        });
        self.consider_device(serial, expected, Some(tip));
    }

    fn never(&mut self, serial: Serial, reason: NeverReason) {
        let Some(attempt) = self.work.chain.get(serial) else {
            return;
        };
        let mut wait = Duration::ZERO;
        match reason {
            // Its deadline was a little early. A new attempt would only start the queue again.
            NeverReason::Expired if attempt.is_queued() => {
                let left = attempt.give_up_at.map(|at| at.saturating_sub(self.now));
                wait = left.filter(|it| *it <= DEADLINE_SLACK).unwrap_or_default();
            }
            NeverReason::Expired => {}
            NeverReason::NoteSpent(_) => {
                let (goal, positions) = (attempt.goal, attempt.positions().to_vec());
                if goal == Goal::ContestedNotes {
                    self.work.contests.lost(positions.len());
                }
                self.suspect(positions);
                self.work.mark_stale(self.core);
            }
            NeverReason::NonceTaken if self.expects_claims_receipt() => wait = HICCUP,
            NeverReason::NonceTaken | NeverReason::WrongState | NeverReason::UnknownReference => {
                self.work.mark_stale(self.core);
            }
        }
        self.abandon(serial, wait);
    }

    pub fn attempt_refused(&mut self, serial: Serial, question: Question, refusal: &Refusal) {
        let from_device = matches!(question.call, Call::Submit { .. });
        if matches!(refusal.cause(), Cause::BadProof | Cause::BadWitness) {
            self.work.account.rulebook.doubt(self.core);
        }
        match refusal.cause() {
            Cause::Frozen if self.make_way_for_a_veto() => {}
            Cause::PoolFull => self.pool_full(serial, question, refusal),
            Cause::Overloaded => {
                // The gateway that accepted it goes on with it, however full this one is.
                let is_accepted = |it: &Attempt| it.is_queued() && !it.turned_away;
                let hint = match self.work.chain.get(serial).is_some_and(is_accepted) {
                    true => refusal.retry_after().min(RETRY_PAUSE / 2),
                    false => refusal.retry_after(),
                };
                self.work.calls.retry(self.now, question, hint);
                self.fetch_ancestors_receipts();
                self.consider_device(serial, Duration::ZERO, None);
            }
            cause if cause.is_temporary() => {
                self.work.chain.shows_pass |= cause == Cause::RateLimited;
                self.retry(question, refusal);
                self.consider_device(serial, Duration::ZERO, None);
            }
            cause if from_device => self.proof_refused(serial, cause),
            cause => self.pool_refused(serial, cause),
        }
    }

    /// A first refusal may be a lie, or come from an old rulebook or a lost block. If a hold or a policy
    /// is built anew and refused again, the provers are taken to be too old for it. A capture or a veto
    /// goes on trying, since some prover has proved what it answers.
    fn pool_refused(&mut self, serial: Serial, cause: Cause) {
        let can_switch = self.work.chain.pool_refused.is_none() && self.own_proof_time().is_some();
        let (chain, orders) = (&mut self.work.chain, &self.work.orders);
        let newest = chain.last_serial();
        let is_repeat = serial > *chain.pool_refused.get_or_insert(newest);
        // Version 2 comes only once every older prover is shut out.
        let may_be_too_new = |it: &&Attempt| {
            let ruled = it.signed.witness.ruled.as_ref();
            !ruled.is_some_and(|it| it.leaves_version_2())
        };
        let hopeless = (chain.get(serial).filter(may_be_too_new))
            .filter(|_| is_repeat && cause == Cause::BadWitness);
        let is_of_a_new_kind = |key: &&Key| {
            matches!(
                orders.get(key).map(|it| &it.order.action),
                Some(Action::Hold(_) | Action::Govern(SetPolicy(_) | AddTier(_) | Upgrade))
            )
        };
        let keys = hopeless.iter().flat_map(|it| &it.keys);
        let unprovable = Vec::from_iter(keys.filter(is_of_a_new_kind).cloned());
        self.check_anchor(serial);
        if unprovable.is_empty() {
            self.abandon(serial, RETRY_PAUSE * u32::from(!can_switch));
        }
        for key in unprovable {
            let failure = Failure::Forbidden(Forbidden::Unprovable);
            self.work.refuse(self.core, &key, failure);
        }
    }

    /// The queue is full, the pool leaves the job to a device that is quicker, or it makes no promise.
    fn pool_full(&mut self, serial: Serial, asked: Question, refusal: &Refusal) {
        self.work.calls.answered();
        let tip = decode("header", &refusal.tip).ok();
        let tip = tip.and_then(|tip| self.check_tip(&asked, tip).ok());
        if let Some(tip) = tip.as_ref().filter(|_| refusal.is_queued) {
            return self.queued(serial, &asked, refusal.expected_wait_ms, tip, false);
        }
        if self.put_off_void(serial, refusal.retry_after()) {
            return;
        }
        let expected = Duration::from_millis(refusal.expected_wait_ms.into());
        let now = self.now;
        // A reclaim moment is not put off for a queue that the device need not join.
        let wait = expected.min(self.own_proof_time().unwrap_or(Duration::MAX));
        let Some(attempt) = self.fit_to_wait(serial, wait) else {
            return;
        };
        (attempt.expected_at, attempt.turned_away) = (Some(now + expected), true);
        let was_on_device = attempt.is_on_device();
        if !refusal.ticket.is_empty() {
            attempt.ticket = refusal.ticket.clone();
        }
        self.drop_attempts(serial + 1);
        self.consider_device(serial, expected, tip.as_ref());
        match self.work.chain.get(serial).map(Attempt::is_on_device) {
            Some(false) => self.tell(Event::Waiting { expected }),
            Some(true) if was_on_device => {}
            _ => return,
        }
        // A device that has found itself too slow has gone back to the pool already.
        if !self.is_asking(Topic::Attempt(serial))
            && let Some(again) = self.prove_question(serial)
        {
            self.retry(again, refusal);
        }
    }
}
