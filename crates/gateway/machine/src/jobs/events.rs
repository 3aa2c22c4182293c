//! What the pool, the verifier, the replicas and the blocks say about jobs.

use slotmap::KeyData;
use tally_api::{Answer, Cause, Refusal, ReplyBody};
use tally_pool_link::{self as pool, Command, Event};
use tally_protocol::{Outcome, Rejection};

use super::{
    Ending, JobId, Jobs, Verdicts,
    job::{Account, Ancestry, Order, Promise, Proof, Source, Stage, Turn, Vetting},
    keeping::ADOPTED,
    look_up,
    rules::spoiled,
    suspects::refusal_for,
    table::Rivals,
    unverified,
};
use crate::{
    Block, Caller, Output, Receipts, Waits,
    chain::ChainView,
    limits::{ATTEMPTS, LONGEST_JOB, RECEIPT_GROUP, REFUSALS_OF_ADOPTED},
    offers::millis,
    outbox::Outbox,
};

/// So many jobs fit the nearest cache.
const FETCHED: usize = 64;

impl<C: Caller> Jobs<C> {
    pub fn pool_event(&mut self, chain: &ChainView, out: &mut Outbox<C>, event: Event) {
        let (Event::Queued { job, .. }
        | Event::Checked { job }
        | Event::Proved { job, .. }
        | Event::Refused { job, .. }) = event
        else {
            return;
        };
        let id = JobId::from(KeyData::from_ffi(job));
        let Some(job) = self.table.get_mut(id) else {
            if matches!(event, Event::Refused { refusal, .. } if refusal.cause == pool::Cause::BadWitness)
            {
                self.junk.found_late(out.now, id);
            }
            return;
        };
        let is_check = matches!(event, Event::Checked { .. });
        self.proving -= job.weight() * usize::from(job.is_being_proved() && !is_check);
        let Stage::Pooled { turn, .. } = &mut job.stage else {
            return;
        };
        match event {
            Event::Queued { .. } if matches!(turn, Turn::Held) => {}
            Event::Queued {
                wait, longest_wait, ..
            } => {
                *turn = Turn::Quoted {
                    ready_at: out.now + wait.min(LONGEST_JOB),
                    ready_by: out.now + longest_wait,
                };
                self.marked.push_back(id);
            }
            Event::Checked { .. } => self.found_owners(id),
            Event::Proved {
                reference,
                proof,
                maker,
                ..
            } => {
                let intent = (*job.intent).clone();
                job.stage = Stage::Verifying {
                    proof: Proof {
                        reference,
                        came: out.now,
                    },
                    maker: Some(maker),
                    unverified: Some(unverified(intent, reference, proof)),
                };
                self.verifying.push_pooled(id);
            }
            Event::Refused { refusal, .. } => {
                // The pool has forgotten it, so there is nothing to withdraw.
                job.stage = Stage::waiting(None, None);
                if let Source::SealedWitness(witness) = &mut job.source {
                    witness.ticket = refusal.ticket.clone();
                }
                job.setbacks.has_lapsed |= refusal.cause == pool::Cause::OutOfTime;
                let ending = match refusal.cause {
                    // Another prover has accepted this witness, unless a stolen gateway key reserved it.
                    pool::Cause::BadWitness if job.is_promised() => {
                        job.setbacks.refusals = job
                            .setbacks
                            .refusals
                            .saturating_add((job.client == ADOPTED).into());
                        match job.setbacks.refusals < REFUSALS_OF_ADOPTED {
                            true => Ending::Setback,
                            false => ending_for(refusal),
                        }
                    }
                    pool::Cause::BadWitness => {
                        self.junk.found(out.now, job.client);
                        ending_for(refusal)
                    }
                    // A replica would only call it pending, and its wallet would send it again and again.
                    pool::Cause::OutOfTime if !job.is_promised() => {
                        let left = job.time_left(chain, out.now);
                        ending_for(pool::Refusal {
                            cause: pool::Cause::Full,
                            retry_after: left,
                            expected_wait: left,
                            ..refusal
                        })
                    }
                    _ => ending_for(refusal),
                };
                self.end(chain, out, id, ending);
            }
            Event::Outlook(_) => {}
        }
    }

    fn found_owners(&mut self, id: JobId) {
        self.totals.taken += u64::from(self.table.set_owners(id));
        self.marked
            .extend(self.table.rivals(&self.table[id].slot()));
    }

    /// Without a chain no job moves, and only the core is given back.
    pub fn verified(&mut self, chain: Option<&ChainView>, out: &mut Outbox<C>, verdicts: Verdicts) {
        self.verifying.finished();
        self.table.fetch(verdicts.0.iter().map(|(id, _)| *id));
        let slots = (verdicts.0.iter()).filter_map(|(id, _)| Some(self.table.get(*id)?.slot()));
        self.table.fetch_slots(slots);
        for (id, verdict) in verdicts.0 {
            let (Some(chain), Some(job)) = (chain, self.table.get_mut(id)) else {
                if verdict.is_err() {
                    self.junk.found_late(out.now, id);
                }
                continue;
            };
            let Stage::Verifying { proof, maker, .. } = job.stage else {
                continue;
            };
            match verdict {
                Ok(proved) => {
                    let is_revoked = chain.refuses(proved.prover());
                    job.stage = Stage::Verified {
                        proof,
                        proved,
                        order: Order::NotYet,
                    };
                    // A stolen key vouches for nobody.
                    match is_revoked {
                        true => self.marked.push_back(id),
                        false => self.found_owners(id),
                    }
                }
                Err(error) => {
                    match maker {
                        Some(maker) => out.commands.push(Command::BadProof(maker)),
                        None => self.junk.found(out.now, job.client),
                    }
                    if let Err(ending) = self.prove_again(out, id, error.into()) {
                        self.end(chain, out, id, ending);
                    }
                }
            }
        }
    }

    pub fn replica_answered(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        id: JobId,
        reply: ReplyBody,
    ) {
        let Some(job) = self.table.get_mut(id) else {
            return;
        };
        match reply.into_response().map(|it| it.answer) {
            // Vetting only saves a proof, so a job that cannot be vetted goes on.
            Ok(Answer::Outcome(Outcome::Pending { .. })) | Err(_) => {
                if let Stage::Waiting { vetting, .. } = &mut job.stage {
                    *vetting = Vetting::Over;
                }
            }
            Ok(answer) => {
                if matches!(answer, Answer::Outcome(Outcome::Never { .. })) {
                    self.release(chain, out, id);
                }
                return self.end(chain, out, id, Ending::Decided);
            }
        }
        self.marked.push_back(id);
    }

    /// `chain` has the block. Returns how many of its transactions came from other gateways.
    pub fn settle(&mut self, chain: &ChainView, out: &mut Outbox<C>, block: &Block) -> usize {
        let distance = self.admission.distance_to_log;
        let mut receipts = Receipts::of(block, distance);
        let mut foreign = block.header.transaction_count as usize;
        for (place, row) in block.changes.iter().enumerate() {
            if place.is_multiple_of(FETCHED) {
                let rows = block.changes[place..].iter().take(FETCHED);
                (self.table).fetch_slots(rows.map(|row| (row.account, row.nonce())));
            }
            let (index, accepted) = (block.indexes[place], &block.accepted[place]);
            let mut is_first = true;
            for id in Rivals::from_slice(self.table.rivals(&(row.account, row.nonce()))) {
                if self.table[id].intent.id().0 != accepted.0 {
                    self.table[id].account = Account::Unknown;
                    self.marked.push_back(id);
                    continue;
                }
                // Its children are marked below, with every other job of the next nonce.
                self.table[id].ancestry = Ancestry::NONE;
                let mut job = self.remove(out, id).expect("it was just read");
                foreign -= usize::from(job.is_sent());
                self.admission.just_committed += job.weight();
                if std::mem::take(&mut is_first) {
                    self.suspects.committed(&row.account);
                    let lost = out.lost_races.of(&row.account);
                    (receipts.lost_races).extend(lost.map(|it| (index, it)));
                    self.totals.taken += u64::from(!job.is_owners());
                    self.totals.committed += 1;
                    self.fruitless_since = None;
                    let stages = match (job.proof(), job.order()) {
                        (Some(proof), Order::Sent(at)) => Some([job.arrived, proof.came, at]),
                        _ => None,
                    };
                    if let (Some(_), Some([_, proved, _])) = (job.witness(), stages) {
                        self.margin.committed(out.now, proved);
                    }
                    receipts.waits.push(Waits {
                        job: receipts.finished.len(),
                        in_all: out.now - job.arrived,
                        stages: stages.map(|[came, proved, sent]| {
                            [proved - came, sent - proved, out.now - sent]
                        }),
                    });
                }
                for waiter in job.waiters.drain(..) {
                    match waiter.asker.min_height <= block.header.height {
                        true => receipts.callers.push((index, waiter.asker.caller)),
                        false => look_up(chain, out, waiter.asker, &job.intent),
                    }
                }
                receipts.finished.push(job);
            }
            (self.marked).extend(
                self.table
                    .rivals(&(row.account, row.nonce().wrapping_add(1))),
            );
            if receipts.waits.len() >= RECEIPT_GROUP {
                let full = std::mem::replace(&mut receipts, Receipts::of(block, distance));
                receipts.finished.reserve(RECEIPT_GROUP);
                out.outputs.push_back(Output::Receipts(full));
            }
        }
        if !receipts.waits.is_empty() {
            out.outputs.push_back(Output::Receipts(receipts));
        }
        let rejected = self.table.sent(block.rejected.iter().map(|it| &it.0));
        for (id, (_, why)) in rejected.into_iter().zip(&block.rejected) {
            if let Some(id) = id.filter(|id| self.table.is_sent(*id))
                && let Err(ending) = self.rejected(chain, out, id, *why)
            {
                self.end(chain, out, id, ending);
            }
        }
        self.margin.block_came(out.now);
        self.marked.extend(self.early.drain(..));
        foreign
    }

    /// The copy that was rejected may have been another gateway's, with another proof.
    fn rejected(
        &mut self,
        chain: &ChainView,
        out: &mut Outbox<C>,
        id: JobId,
        why: Rejection,
    ) -> Result<(), Ending> {
        let job = &mut self.table[id];
        match why {
            // It may have followed a parent that is being proved again.
            Rejection::StaleAccount if job.setbacks.attempts < ATTEMPTS => {
                job.setbacks.attempts += 1;
                self.marked
                    .extend(self.table.rivals(&self.table[id].slot()));
                self.table.set_unsent(id);
                Ok(())
            }
            // The job waits, or has a newer proof made.
            Rejection::Reserved => {
                self.table.set_unsent(id);
                self.marked
                    .extend(self.table.rivals(&self.table[id].slot()));
                Ok(())
            }
            Rejection::StaleAccount => Err(Ending::Setback),
            Rejection::RevokedGateway if !chain.refuses(&self.key) => Ok(()),
            Rejection::RevokedGateway => {
                job.promise = Promise::None;
                Err(Ending::Refuse(Refusal::new(Cause::Unavailable, why)))
            }
            Rejection::Expired | Rejection::RevokedProver | Rejection::UnknownReference => {
                let has_failed = why == Rejection::UnknownReference;
                // After a gap in the feed a reference cannot be checked. That is reason enough for a
                // new proof, but not to tell a caller that its own is bad.
                let is_doubted = has_failed && job.witness().is_some();
                let doubt = is_doubted.then(|| Refusal::new(Cause::StaleReference, why));
                let Some(refusal) = spoiled(chain, job).or(doubt) else {
                    return Ok(());
                };
                job.setbacks.attempts = job.setbacks.attempts.saturating_add(has_failed.into());
                self.prove_again(out, id, refusal)
            }
            Rejection::NoteSpent | Rejection::PastDeadline => {
                self.suspects.rejected(out.now, job.slot().0, why);
                self.release(chain, out, id);
                Err(Ending::Decided)
            }
            Rejection::Frozen | Rejection::OverCeiling | Rejection::NoPermit => {
                self.suspects.stop(out.now, &job.intent, why);
                Err(Ending::Refuse(refusal_for(why)))
            }
            _ => Err(Ending::Refuse(refusal_for(why))),
        }
    }
}

fn ending_for(refusal: pool::Refusal) -> Ending {
    let cause = match refusal.cause {
        pool::Cause::OutOfTime => return Ending::Setback,
        pool::Cause::Full => Cause::PoolFull,
        pool::Cause::BadWitness => Cause::BadWitness,
    };
    let mut told = Refusal {
        expected_wait_ms: millis(refusal.expected_wait),
        ticket: refusal.ticket,
        ..Refusal::new(cause, refusal.message)
    };
    if cause.is_temporary() {
        told = told.with_retry_after(refusal.retry_after);
    }
    Ending::Refuse(told)
}
