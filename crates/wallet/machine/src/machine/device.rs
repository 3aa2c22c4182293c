//! Proves on the device, when that is sooner than the pool and fits in the reference's window.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tally_api::{Answer, BlockPathAnswer, Call, Cause, Refusal};
use tally_protocol::{CheckedHeader, Hash, IntentId, LIFETIME_BLOCKS, Reference};
use tally_timing::SLOWEST_ANSWER;

use super::{
    DeviceJob, Event, Output,
    calls::{Question, Topic},
    chain::{Attempt, AttemptChain, Device, Goal, Serial},
    work::{Step, unsound},
};

/// Of a window, the reference's own age takes up to one block, and ordering the proof two.
const USABLE_BLOCKS: u32 = LIFETIME_BLOCKS as u32 - 3;
/// A busy device of the same account wins every nonce if it proves sooner. So after this many, a
/// device that would rather prove for itself asks the pool.
const RACES_LOST: u32 = 2;
/// That shows the pool its witness, so it first goes on racing for longer than a peer wins by luck.
/// Much more would leave a slow device's backlog unpaid for minutes.
const RACES_FOR: Duration = Duration::from_secs(6);

/// How often a wallet runs at least, while it times a proof.
const PULSE: Duration = Duration::from_secs(1);

/// What a signer has for a claim or a void: an order's usual give-up time.
const LONGEST_SIGNING: Duration = Duration::from_secs(120);

impl AttemptChain {
    pub fn proved(&mut self, id: IntentId, proof: Option<Bytes>) {
        if let Some(attempt) = self.attempts.iter_mut().find(|it| it.id() == id)
            && let Device::Proving {
                reference, began, ..
            } = attempt.device
        {
            attempt.device = proof.map_or(Device::Failed, |proof| Device::Proved {
                reference,
                began,
                proof,
            });
        }
    }
}

impl Step<'_> {
    /// How long the device would take, unless no window will ever be wide enough.
    pub fn own_proof_time(&self) -> Option<Duration> {
        self.proof_time()
            .filter(|time| self.fits(*time, self.genesis().longest_interval()))
    }

    fn proof_time(&self) -> Option<Duration> {
        let time = Duration::from_millis(self.core.proof_ms?.get().into());
        let chain = &self.work.chain;
        (!chain.device_refused).then_some(time.max(chain.slowest_proof))
    }

    fn fits(&self, proof_time: Duration, interval: Duration) -> bool {
        proof_time.saturating_add(self.work.round_trip().late_after()) <= interval * USABLE_BLOCKS
    }

    pub fn prefers_device(&self) -> bool {
        let by_choice = self.core.always_proves && !self.is_outrun();
        (by_choice || self.work.chain.pool_refused.is_some()) && self.proof_time().is_some()
    }

    fn is_outrun(&self) -> bool {
        let chain = &self.work.chain;
        chain.outrun >= RACES_LOST && self.now >= chain.outrun_at + RACES_FOR
    }

    /// The pool gets a new attempt. A user who chose to prove alone is told why.
    pub fn leave_to_pool(&mut self, serial: Serial) {
        if self.core.always_proves && self.is_outrun() {
            self.tell(Event::Outrun);
        }
        self.send_to_pool(serial);
    }

    /// The device takes over if it is quicker than what the pool `expects`, or than what the pool
    /// has taken so far.
    pub fn consider_device(
        &mut self,
        serial: Serial,
        expects: Duration,
        tip: Option<&CheckedHeader>,
    ) {
        let Some((own, attempt)) = self.proof_time().zip(self.work.chain.get_mut(serial)) else {
            return;
        };
        let is_sooner = own < expects.max(self.now.saturating_sub(attempt.built_at));
        let in_time = attempt.give_up_at.is_none_or(|at| self.now + own < at);
        if attempt.device == Device::Nothing && is_sooner && in_time {
            attempt.device = Device::Wanted(self.now);
            let has_anchor = attempt.signed.witness.anchor.is_some();
            if let Some(tip) = tip.filter(|_| !has_anchor && !self.is_proving()) {
                self.begin(serial, tip.clone(), Vec::new());
            }
        }
    }

    fn is_proving(&self) -> bool {
        let mut attempts = self.work.chain.attempts.iter();
        attempts.any(|it| matches!(it.device, Device::Proving { .. }))
    }

    /// Notices a pause of the whole process during a proof, as when the device sleeps.
    fn keep_watch(&mut self) {
        let chain = &mut self.work.chain;
        let gap = self
            .now
            .saturating_sub(chain.ran_at.take().unwrap_or(self.now));
        if gap > 2 * PULSE {
            chain.woke_at = self.now;
            for attempt in &mut chain.attempts {
                if let Device::Proving { until, .. } = &mut attempt.device {
                    *until += gap;
                }
            }
        }
        let is_timed = |it: &Attempt| {
            matches!(
                it.device,
                Device::Proving { .. } | Device::Proved { .. } | Device::Submitted { .. }
            )
        };
        if chain.attempts.iter().any(is_timed) {
            chain.ran_at = Some(self.now);
            self.has_reached(self.now + PULSE);
        }
    }

    pub fn tend_device(&mut self) {
        self.keep_watch();
        let mut is_free = !self.is_proving();
        for place in 0..self.work.chain.attempts.len() {
            let Some(attempt) = self.work.chain.attempts.get_mut(place) else {
                return;
            };
            let serial = attempt.serial;
            match attempt.device.clone() {
                Device::Nothing | Device::Submitted { .. } => {
                    debug_assert!(
                        attempt.receipt.is_some() || self.is_asking(Topic::Attempt(serial))
                    );
                }
                Device::Wanted(at) => {
                    let anchor = attempt.signed.witness.anchor_height();
                    if is_free && self.has_reached(at) {
                        let call = anchor.map_or(Call::TIP, |block| Call::BlockPath { block });
                        self.ask_once(Topic::Reference(serial), call);
                    }
                    is_free = false;
                }
                // Blocks may have stretched since, so the device goes on too.
                Device::Proving { until, .. } => {
                    if self.has_reached(until) {
                        self.miss_proof(serial);
                    }
                }
                Device::Proved {
                    reference,
                    began,
                    proof,
                } => {
                    attempt.device = Device::Submitted { began };
                    let intent = attempt.signed.intent.bytes().clone();
                    self.expose(serial);
                    let call = Call::Submit {
                        intent,
                        reference,
                        proof,
                    };
                    self.ask(Topic::Attempt(serial), call);
                }
                // An order's give-up time ends the wait for its signature. Nothing else would end this one.
                Device::Signing => {
                    let is_awaited = !attempt.keys.is_empty()
                        || (attempt.goal == Goal::Funds
                            && self.work.orders.waiting().next().is_some());
                    let (until, is_claim) =
                        (attempt.built_at + LONGEST_SIGNING, attempt.goal.is_claim());
                    // The other device's pause is too short for a signature that comes to nothing.
                    if !is_claim && self.work.chain.outrun > 0 {
                        self.look_at_account();
                    }
                    if !is_awaited && self.has_reached(until) {
                        self.decline(serial);
                    }
                }
                Device::Signed(signature) => self.take_signature(serial, signature),
                Device::Declined => self.decline(serial),
                Device::Failed => self.miss_proof(serial),
            }
        }
    }

    fn miss_proof(&mut self, serial: Serial) {
        if !self.is_asking(Topic::Attempt(serial)) {
            self.tell(Event::ProofMissed);
            self.send_to_pool(serial);
        }
    }

    fn fall_back_on_pool(&mut self, serial: Serial) {
        if !self.is_asking(Topic::Attempt(serial)) {
            self.send_to_pool(serial);
        }
    }

    pub fn reference_answer(
        &mut self,
        serial: Serial,
        question: &Question,
        answer: Answer,
    ) -> Result<(), Refusal> {
        let signed = self.work.chain.get(serial).map(|it| it.signed.clone());
        let (tip, path) = match signed.as_ref().and_then(|it| it.witness.anchor.as_ref()) {
            None => (self.check_tip(question, answer.try_into()?)?, Vec::new()),
            Some(anchor) => {
                let BlockPathAnswer { tip, path } = answer.try_into()?;
                let tip = self.check_tip(question, tip)?;
                if let Err(error) = tip.check_ancestor(anchor, &path.path) {
                    self.check_anchor(serial);
                    return Err(unsound(error));
                }
                (tip, path.path)
            }
        };
        self.begin(serial, tip, path);
        Ok(())
    }

    /// Starts the proof against `tip`, or says that its window is too short.
    fn begin(&mut self, serial: Serial, tip: CheckedHeader, anchor_path: Vec<Hash>) {
        let (now, window, needs) = (self.now, tip.proving_window(), self.proof_time());
        let interval = Duration::from_millis(tip.interval_ms.into());
        let fits = needs.is_some_and(|it| self.fits(it, interval));
        let could_fit = self.own_proof_time().is_some();
        let is_wanted = |it: &&mut Attempt| matches!(it.device, Device::Wanted(_));
        let Some(attempt) = self.work.chain.get_mut(serial).filter(is_wanted) else {
            return;
        };
        let needs = needs.unwrap_or(Duration::MAX);
        if fits {
            attempt.device = Device::Proving {
                reference: Reference::of(&tip),
                began: now,
                until: now + window,
            };
            let job = DeviceJob {
                signed: attempt.signed.clone(),
                reference: tip,
                anchor_path,
                rulebook: self.core.progress.rulebook().clone(),
            };
            self.work.outputs.push_back(Output::Prove(Arc::new(job)));
            self.keep_watch();
            return self.tell(Event::Waiting { expected: needs });
        }
        let done_at = (now + SLOWEST_ANSWER).saturating_add(needs);
        let worth_it = [attempt.expected_at, attempt.give_up_at]
            .iter()
            .flatten()
            .all(|at| done_at < *at);
        attempt.device = if could_fit && worth_it && attempt.expected_at.is_some() {
            Device::Wanted(now + SLOWEST_ANSWER)
        } else {
            Device::Nothing
        };
        if !std::mem::replace(&mut attempt.too_slow, true) {
            self.tell(Event::TooSlow { needs, window });
            self.fall_back_on_pool(serial);
        }
    }

    /// The pool gets the intent, unless a pause or a new rulebook explains the refusal.
    pub fn proof_refused(&mut self, serial: Serial, cause: Cause) {
        self.keep_watch();
        let chain = &mut self.work.chain;
        let Some(attempt) = chain.get_mut(serial) else {
            return;
        };
        match std::mem::replace(&mut attempt.device, Device::Nothing) {
            Device::Submitted { began } if cause == Cause::StaleReference => {
                if began < chain.woke_at {
                    return self.dispatch(serial);
                }
                chain.slowest_proof = self.now.saturating_sub(began);
            }
            // Nothing is built until the rulebook has been read again.
            _ if cause == Cause::BadProof => {
                (chain.device_refused, chain.refusal_awaits_rulebook) = (true, true);
                return self.abandon(serial, Duration::ZERO);
            }
            _ => chain.device_refused = true,
        }
        self.tell(Event::ProofRefused(cause));
        self.send_to_pool(serial);
    }
}
