//! What a job may do next, given its account's state and its relatives in the table.

use std::time::{Duration, Instant};

use bytes::Bytes;
use prefetch_index::prefetch_index;
use tally_api::{Cause, Refusal};
use tally_pool_link::{self as pool, COMMIT_MARGIN, Command, Start};
use tally_proof::Batcher;
use tally_protocol::{Batch, LIFETIME_BLOCKS, MAX_BATCH_BYTES, Rejection};
use tally_timing::PROOF;

use super::{
    Ending, JobId, Jobs,
    job::{Account, Ancestry, Job, Lineage, Order, Proof, Source, Stage, Turn, Vetting},
    outcome_of, pool_id,
    rivals::{has_seen_its_reference, is_held_back, predates_reservation, reserved_parent},
    suspects::{refusal_for, sure_rejection},
    table::Rivals,
};
use crate::{
    Caller,
    chain::ChainView,
    limits::{ATTEMPTS, SMALLEST_FULL_BATCH_BYTES},
    outbox::{Outbox, Purpose},
};

enum Ground {
    /// The account's state itself.
    Next,
    On(Ancestry),
    /// The account has passed its nonce, or reached it in another state.
    Gone,
    /// The account has no row yet.
    Unknown,
}

impl<C: Caller> Jobs<C> {
    pub fn advance(&mut self, chain: &ChainView, out: &mut Outbox<C>) {
        self.purge_junk(chain, out);
        while let Some(id) = self.marked.pop_front().or_else(|| {
            self.keep_those_that_left(chain, out);
            self.marked.pop_front()
        }) {
            if self.table.get(id).is_some()
                && let Err(ending) = (self.step(chain, out, id)).and_then(|()| self.let_wait(id))
            {
                self.end(chain, out, id, ending);
            }
        }
    }

    fn let_wait(&mut self, id: JobId) -> Result<(), Ending> {
        let Some(job) = (self.table.get(id)).filter(|it| it.is_waiting() && !it.is_promised())
        else {
            return Ok(());
        };
        // Until its row comes it may be anyone's next payment, which orphans must not crowd out.
        if job.account == Account::Awaited {
            self.table.charge(id, Some(job.allowance()));
        } else if !self.table.let_wait(id) {
            let why = "too many transactions wait for their parents";
            return Err(Ending::Refuse(Refusal::new(Cause::Overloaded, why)));
        }
        Ok(())
    }

    fn ground(&self, chain: &ChainView, now: Instant, job: &Job<C>) -> Ground {
        if job.account == Account::Extended {
            return Ground::Next;
        }
        let (account, nonce) = job.slot();
        match chain.accounts.get(&account) {
            None => Ground::Unknown,
            Some(state) if nonce <= state.nonce => Ground::Gone,
            Some(state) if nonce - 1 == state.nonce => {
                match state.has(&job.intent.old_commitment) {
                    true => Ground::Next,
                    false => Ground::Gone,
                }
            }
            Some(_) => {
                let ancestrys = [self.parents_ancestry(job), reserved_parent(chain, now, job)];
                let best = ancestrys.into_iter().flatten().reduce(Ancestry::or);
                Ground::On(best.unwrap_or(Ancestry::NONE))
            }
        }
    }

    fn parents_ancestry(&self, job: &Job<C>) -> Option<Ancestry> {
        let parents = self.table.parents(&job.intent);
        parents.map(|(_, it)| it.ancestry).reduce(Ancestry::or)
    }

    /// Its parent is neither in the table nor in a block, and the tip is fresh enough to show that.
    pub(super) fn is_orphan(&self, chain: &ChainView, now: Instant, job: &Job<C>) -> bool {
        !job.is_resting(now)
            && chain.can_answer(now, 0)
            && matches!(self.ground(chain, now, job), Ground::On(Ancestry::NONE))
            && self.table.parents(&job.intent).next().is_none()
    }

    fn step(&mut self, chain: &ChainView, out: &mut Outbox<C>, id: JobId) -> Result<(), Ending> {
        self.check_still_kept(chain, id)?;
        let job = &self.table[id];
        if job.intent.deadline <= chain.tip().clock_ms {
            return Err(Ending::Decided);
        }
        if job.is_resting(out.now) {
            return Ok(());
        }
        let ground = self.ground(chain, out.now, job);
        let job = &mut self.table[id];
        let ancestry = match ground {
            Ground::Next => {
                job.account = Account::Extended;
                Ancestry::FIRM
            }
            Ground::Unknown => {
                job.account = Account::Awaited;
                self.rowless.insert((job.slot().0, id));
                if !out.watches.are_late(out.now) {
                    self.next_tick.push(id);
                    return Ok(());
                }
                let ancestry = self.parents_ancestry(&self.table[id]);
                match ancestry.unwrap_or(Ancestry::FIRM) {
                    it if it.lineage > Lineage::Broken => it.blind(),
                    _ => return Ok(()),
                }
            }
            Ground::On(ancestry) if ancestry.lineage > Lineage::Broken => ancestry,
            Ground::On(_) if job.ancestry.lineage == Lineage::Broken => return Ok(()),
            // A child dies with its parent.
            Ground::Gone | Ground::On(_) => return Err(Ending::Decided),
        };
        let job = &self.table[id];
        let (parents, must_be_held) = (ancestry.lineage, job.must_be_held(ancestry));
        if let Some(refusal) = spoiled(chain, job).or_else(|| predates_reservation(chain, job)) {
            return self.prove_again(out, id, refusal);
        }
        if is_held_back(chain, job) {
            return self.hold_back(chain, out, id);
        }
        let (job, slot) = (&self.table[id], self.table[id].slot());
        let mut may_send =
            job.proved().is_some() && parents == Lineage::Sent && !self.table.has_sent(&slot);
        if may_send && (!has_seen_its_reference(chain, job) || self.yields_to_inherited(chain, job))
        {
            self.early.push(id);
            may_send = false;
        }
        let job = &mut self.table[id];
        match &mut job.stage {
            Stage::Waiting { .. } => self.start(chain, out, id, must_be_held)?,
            Stage::Pooled { turn, .. } if matches!(turn, Turn::Held) && !must_be_held => {
                out.commands.push(Command::Release(pool_id(id)));
                *turn = Turn::Asked(out.now);
                self.proving += job.weight();
            }
            Stage::Verified { order, .. } if *order == Order::Queued && parents < Lineage::Sent => {
                *order = Order::NotYet;
                self.marked.extend(self.table.rivals(&slot));
            }
            // One of a nonce's rivals goes to the log, and the next only if that one fails.
            _ if may_send => {
                match job.is_promised() {
                    true => self.to_send.push_promised(id, job.intent.bytes().len()),
                    false => self.to_send.push(id, job.intent.bytes().len()),
                }
                job.set_order(Order::Queued);
            }
            _ => {}
        }
        if parents == Lineage::Linked && !self.table[id].is_waiting() {
            let unchecked = self.table.parents(&self.table[id].intent).map(|it| it.0);
            for parent in Rivals::from_iter(unchecked) {
                self.have_checked(out, parent);
            }
        }
        // Until its check, the owner's job is as easily evicted as a stranger's.
        if let rivals @ [_, _, ..] = self.table.rivals(&self.table[id].slot()) {
            for rival in Rivals::from_slice(rivals) {
                self.have_checked(out, rival);
            }
        }
        self.set_ancestry(chain, out.now, id, ancestry);
        if parents == Lineage::Owners && self.table[id].is_owners() {
            self.lift_parents(out, id);
        }
        if self.table[id].is_pooled() || self.table[id].is_promised() {
            self.accept(chain, out, id);
        }
        Ok(())
    }

    /// In a short pool claims may wait for minutes, and a payment must not wait with those below it.
    fn lift_parents(&mut self, out: &mut Outbox<C>, id: JobId) {
        let job = &self.table[id];
        let own_place = (!job.intent.is_claim()).then_some(job.queued_since);
        let Some(place) = job.lifted_to.or(own_place) else {
            return;
        };
        let parents = self.table.parents(&job.intent);
        let claims = parents.filter(|(_, it)| it.is_unlifted_claim());
        for claim in Rivals::from_iter(claims.map(|it| it.0)) {
            self.table[claim].lifted_to = Some(place);
            self.tell_of_lift(out, claim);
            self.mark_rivals(claim);
            self.marked.push_back(claim);
        }
    }

    fn tell_of_lift(&self, out: &mut Outbox<C>, id: JobId) {
        let job = &self.table[id];
        if let Some(place) = job.lifted_to.filter(|_| job.is_pooled()) {
            let (job, waited) = (pool_id(id), out.now - place);
            out.commands.push(Command::Lift { job, waited });
        }
    }

    pub(super) fn set_ancestry(
        &mut self,
        chain: &ChainView,
        now: Instant,
        id: JobId,
        parents: Ancestry,
    ) {
        let is_contested = self.is_contested(chain, &self.table[id]);
        let is_in_time = self.is_in_time(chain, now, id);
        let job = &mut self.table[id];
        let ancestry = job.ancestry_on(parents, is_contested, is_in_time);
        if std::mem::replace(&mut job.ancestry, ancestry) != ancestry {
            (self.marked).extend(self.table.children(&self.table[id].intent));
        }
    }

    /// The job leads on from its account, and nothing has been spent on it yet.
    pub(super) fn start(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        id: JobId,
        is_held: bool,
    ) -> Result<(), Ending> {
        let (now, job) = (out.now, &mut self.table[id]);
        let anchor = job.witness().and_then(|witness| witness.anchor_height);
        if anchor.or(job.reference().map(|it| it.height)) > Some(chain.height()) {
            self.early.push(id);
            return Ok(());
        }
        if let Some(why) = sure_rejection(&self.keyring, chain, job) {
            return Err(Ending::Refuse(refusal_for(why)));
        }
        let stopped = self.suspects.stopped(out.now, &job.intent);
        if let Some(refusal) = stopped.or_else(|| self.suspects.too_close(chain, &job.intent)) {
            return Err(Ending::Refuse(refusal));
        }
        let time_left = time_for_pool(chain, now, job, self.margin.extra());
        let would_lapse = job.setbacks.has_lapsed && time_left < PROOF + COMMIT_MARGIN;
        // Its reviews bring it back.
        if would_lapse || self.suspects.must_wait(now, &job.intent) {
            return Ok(());
        }
        let Stage::Waiting {
            vetting,
            unverified,
            ..
        } = &mut job.stage
        else {
            return Ok(());
        };
        if *vetting == Vetting::NotAsked && self.suspects.needs_vetting(&job.intent) {
            let request = outcome_of(&job.intent).at_least(chain.height());
            if out.ask(job.client, request, Purpose::Job(id)) {
                *vetting = Vetting::Asked;
            }
        }
        if *vetting == Vetting::Asked {
            return Ok(());
        }
        let (unverified, allowance) = (unverified.take(), job.allowance());
        self.table.charge(id, Some(allowance));
        let job = &mut self.table[id];
        let witness = match job.source {
            Source::SealedWitness(ref witness) => witness,
            Source::Proof(reference, _) => {
                job.stage = Stage::Verifying {
                    proof: Proof {
                        reference,
                        came: job.arrived,
                    },
                    maker: None,
                    unverified,
                };
                self.verifying.push_submitted(job.client, id);
                return Ok(());
            }
        };
        // A phone that was told "accepted" may have left, and cannot prove it after all.
        let may_prove = job.has_sender() && !job.is_promised();
        out.commands.push(Command::Prove(pool::Job {
            id: pool_id(id),
            intent: (*job.intent).clone(),
            sealed_witness: witness.sealed.clone(),
            anchor_height: witness.anchor_height,
            start: if is_held { Start::Held } else { Start::Now },
            time_left,
            waited: now - job.queued_since,
            own_proof: witness.own_proof().filter(|_| may_prove),
            ticket: witness.ticket.clone(),
            is_void: job.intent.is_void,
        }));
        job.stage = Stage::Pooled {
            turn: if is_held {
                Turn::Held
            } else {
                Turn::Asked(now)
            },
            is_check_asked: is_held,
        };
        if job.is_promised() {
            self.tell_of_promise(chain, out, id);
        }
        self.proving += self.table[id].weight() * usize::from(!is_held);
        self.tell_of_lift(out, id);
        Ok(())
    }

    pub(super) fn have_checked(&mut self, out: &mut Outbox<C>, id: JobId) {
        let job = &mut self.table[id];
        if !job.is_owners()
            && let Stage::Pooled { is_check_asked, .. } = &mut job.stage
            && !std::mem::replace(is_check_asked, true)
        {
            out.commands.push(Command::Check(pool_id(id)));
        }
    }

    /// Makes a new transaction from the intent if there is a witness, and else gives `refusal`.
    /// Growing old is no failed attempt.
    pub(super) fn prove_again(
        &mut self,
        out: &mut Outbox<C>,
        id: JobId,
        refusal: Refusal,
    ) -> Result<(), Ending> {
        let job = &mut self.table[id];
        let has_failed = refusal.cause() != Cause::StaleReference;
        job.setbacks.attempts = job.setbacks.attempts.saturating_add(has_failed.into());
        if job.witness().is_none() {
            // "Stale" says that the intent is still alive, which only its row can show.
            let awaits_row = !has_failed && job.account == Account::Awaited;
            return awaits_row.then_some(()).ok_or(Ending::Refuse(refusal));
        }
        if job.setbacks.attempts >= ATTEMPTS {
            let why = format!("the pool gave no usable proof: {refusal}");
            return Err(Ending::Refuse(Refusal::new(Cause::Unavailable, why)));
        }
        self.totals.proved_again += 1;
        self.start_again(out, id, None);
        Ok(())
    }

    /// A job with a witness comes back under a new id, and its children do not miss it meanwhile.
    pub(super) fn start_again(
        &mut self,
        out: &mut Outbox<C>,
        id: JobId,
        not_before: Option<Instant>,
    ) {
        let mut job = self.remove(out, id).expect("it was just read");
        job.setbacks.was_proved |= job.proof().is_some();
        job.stage = Stage::waiting(None, not_before);
        job.ancestry.lineage = job.ancestry.lineage.min(Lineage::Owners);
        job.ancestry.is_moving = false;
        if job.account == Account::Awaited {
            job.account = Account::Unknown;
        }
        self.insert(out, job);
    }

    /// The next batch, with parents before their children. Large jobs keep to the `spare` part of the `room`.
    pub fn next_batch(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        [room, spare]: [usize; 2],
        batcher: &Batcher,
    ) -> Option<Bytes> {
        let most = MAX_BATCH_BYTES - Batch::FIXED_BYTES;
        let (room, lateness) = (
            room.min(self.log_queue.room(out.now)),
            self.log_queue.lateness(out.now),
        );
        if room == 0 {
            return None;
        }
        let (room, mut bytes, mut batch) = (
            room.clamp(SMALLEST_FULL_BATCH_BYTES / self.scale, most),
            0,
            Vec::new(),
        );
        while let Some(id) = self.to_send.peek(out.now, spare.saturating_sub(bytes)) {
            let Some(job) = self
                .table
                .get(id)
                .filter(|job| job.order() == Order::Queued)
            else {
                self.to_send.pop(out.now, id);
                continue;
            };
            bytes += job.intent.bytes().len() + Batch::BYTES_PER_INTENT;
            if bytes > room && !batch.is_empty() {
                break;
            }
            self.to_send.pop(out.now, id);
            if job.patience_ends <= out.now || job.intent.deadline <= chain.tip().clock_ms {
                self.end(chain, out, id, Ending::Decided);
            } else if spoiled(chain, job).is_some() {
                self.marked.push_back(id);
            } else if lateness.is_some_and(|it| would_expire(chain, job, it)) {
                self.totals.proved_again += 1;
                self.start_again(out, id, None);
            } else {
                batch.push(id);
                fetch_for_batch(job);
                self.table.set_sent(id, out.now);
                // Its parent has been sent too, and may still lose to a rival.
                let parents = match self.ground(chain, out.now, &self.table[id]) {
                    Ground::On(Ancestry { is_sure, .. }) => Ancestry {
                        is_sure,
                        ..Ancestry::FIRM
                    },
                    _ => Ancestry::FIRM,
                };
                self.set_ancestry(chain, out.now, id, parents);
            }
            self.advance(chain, out);
        }
        // A job that was sent may still end or start again, if its parent does.
        batch.retain(|id| self.table.get(*id).is_some_and(|it| it.proved().is_some()));
        let sent = batch.iter().filter_map(|id| self.table[*id].proved());
        let proved: Vec<_> = sent.collect();
        self.totals.folded += proved.len() as u64;
        (!proved.is_empty())
            .then(|| batcher.fold(proved).expect("it was gathered to fit"))
            .inspect(|batch| self.log_queue.sent(out.now, batch.len()))
    }
}

/// A job's first try always gets half of its time, so that a figure which is too high cannot shut
/// out the jobs that would correct it.
pub(super) fn time_for_pool<C>(
    chain: &ChainView,
    now: Instant,
    job: &Job<C>,
    margin: Duration,
) -> Duration {
    let left = job.time_left(chain, now);
    match job.setbacks.has_lapsed {
        true => left.saturating_sub(margin),
        false => less_margin(left, margin),
    }
}

pub(super) fn less_margin(left: Duration, margin: Duration) -> Duration {
    left - margin.min(left / 2)
}

/// Why no later block can take the job's proof, if none can.
pub(super) fn spoiled<C>(chain: &ChainView, job: &Job<C>) -> Option<Refusal> {
    if chain.is_stale(job.reference()?) {
        let why = "its reference block is too old, or is not in this chain";
        return Some(Refusal::new(Cause::StaleReference, why));
    }
    let proved = job.proved()?;
    if !chain.admits_rulebook(proved.rulebook(), job.reference()?) {
        let why = "the proof follows an outdated rulebook: use the pool, or update the prover";
        return Some(Refusal::new(Cause::BadProof, why));
    }
    if !proved.meets_release(chain.requirements.least_release) {
        let why = "the proof is of an outdated release: use the pool, or update the wallet";
        return Some(Refusal::new(Cause::BadProof, why));
    }
    let is_revoked = chain.refuses(proved.prover());
    is_revoked.then(|| Refusal::new(Cause::RevokedKey, Rejection::RevokedProver))
}

/// Whether the pool's proof may grow too old on a way that takes so long. The first in a long queue mostly would.
fn would_expire<C>(chain: &ChainView, job: &Job<C>, way: Duration) -> bool {
    let blocks = 2 * way.as_millis() as u64 / u64::from(chain.tip().interval_ms).max(1);
    let arrives = chain.height() + blocks.min(LIFETIME_BLOCKS / 2);
    let is_old = |it: &Proof| arrives >= it.reference.height + LIFETIME_BLOCKS;
    job.witness().is_some() && job.proof().is_some_and(is_old)
}

/// Asks the processor for what the batch will copy, which no cache of this core holds.
fn fetch_for_batch<C>(job: &Job<C>) {
    const CACHE_LINE: usize = 64;
    let bytes = job.intent.bytes();
    for offset in (0..bytes.len().min(8 * CACHE_LINE)).step_by(CACHE_LINE) {
        prefetch_index(bytes, offset);
    }
}
