//! What a job may do next, given its account's state and its relatives in the table.

use std::time::Duration;

use bytes::Bytes;
use prefetch_index::prefetch_index;
use tally_api::{Call, Cause, Refusal};
use tally_pool_link::{self as pool, Command, Start};
use tally_proof::Batcher;
use tally_protocol::{Batch, LIFETIME_BLOCKS, MAX_BATCH_BYTES, Rejection};

use super::{
    Ending, JobId, Jobs,
    job::{Footing, Job, Stage},
    outcome_of, pool_id,
    suspects::{refusal_for, sure_rejection},
    table::Rivals,
};
use crate::{
    Caller,
    accounts::State,
    chain::Chain,
    limits::{ATTEMPTS, SMALLEST_FULL_BATCH_BYTES},
    outbox::{Outbox, Purpose},
    reads::too_many_reads,
    turns::LastTurn,
};

enum Ground {
    /// The account's state itself.
    Next,
    On(Footing),
    /// The account has passed its nonce, or reached it in another state.
    Gone,
    /// The copy of the accounts is not whole yet.
    Unknown,
}

impl<C: Caller> Jobs<C> {
    pub fn advance(&mut self, chain: &Chain, out: &mut Outbox<C>) {
        while let Some(id) = self.marked.pop_front() {
            if self.table.get(id).is_some()
                && let Err(ending) = (self.step(chain, out, id)).and_then(|()| self.let_wait(id))
            {
                self.end(chain, out, id, ending);
            }
        }
    }

    fn let_wait(&mut self, id: JobId) -> Result<(), Ending> {
        let waits = (self.table.get(id)).is_some_and(|job| job.stage == Stage::Waiting);
        if waits && !self.table.let_wait(id) {
            let why = "too many transactions wait for their parents";
            return Err(Ending::Refuse(Refusal::new(Cause::Overloaded, why)));
        }
        Ok(())
    }

    fn ground(&self, chain: &Chain, job: &Job<C>) -> Ground {
        if job.is_next {
            return Ground::Next;
        }
        let (account, nonce) = job.slot();
        let state = (chain.accounts.get(&account)).or(job.is_unopened.then_some(State::UNOPENED));
        match state {
            Some(state) if nonce <= state.nonce => Ground::Gone,
            Some(state) if nonce - 1 == state.nonce => {
                match state.has(&job.intent.old_commitment) {
                    true => Ground::Next,
                    false => Ground::Gone,
                }
            }
            _ => match self
                .table
                .parents(&job.intent)
                .map(|(_, it)| it.gives)
                .max()
            {
                None | Some(Footing::None) if state.is_none() => Ground::Unknown,
                footing => Ground::On(footing.unwrap_or(Footing::None)),
            },
        }
    }

    fn step(&mut self, chain: &Chain, out: &mut Outbox<C>, id: JobId) -> Result<(), Ending> {
        let job = &self.table[id];
        if job.intent.deadline <= chain.tip().clock_ms {
            return Err(Ending::LookUp);
        }
        let ground = self.ground(chain, job);
        self.table[id].is_next = matches!(ground, Ground::Next);
        let job = &self.table[id];
        let footing = match ground {
            Ground::Next => Footing::Sent,
            Ground::Unknown => {
                return self.ask(chain, out, id, Call::Account(job.intent.account()));
            }
            Ground::On(Footing::None) if job.stage == Stage::Waiting && !job.is_owners => {
                return Ok(());
            }
            // A child dies with its parent.
            Ground::Gone | Ground::On(Footing::None) => return Err(Ending::LookUp),
            Ground::On(footing) => footing,
        };
        if let Some(refusal) = spoiled(chain, job) {
            return self.prove_again(out, id, refusal);
        }
        match job.stage {
            Stage::Waiting => self.start(chain, out, id, footing)?,
            Stage::Held if footing >= Footing::Sound => {
                out.commands.push(Command::Release(pool_id(id)));
                self.table[id].stage = Stage::Proving;
            }
            // One of a nonce's rivals goes to the log, and the next only if that one fails.
            Stage::Verified if footing == Footing::Sent && !self.table.has_sent(&job.slot()) => {
                (self.to_send).push(&mut LastTurn::default(), job.intent.bytes().len(), id);
                self.table[id].stage = Stage::Queued;
            }
            Stage::Queued if footing < Footing::Sent => {
                self.marked.extend(self.table.rivals(&job.slot()));
                self.table[id].stage = Stage::Verified;
            }
            _ => {}
        }
        if footing == Footing::Linked && self.table[id].stage != Stage::Waiting {
            let parents: Vec<_> = self
                .table
                .parents(&self.table[id].intent)
                .map(|it| it.0)
                .collect();
            parents
                .into_iter()
                .for_each(|parent| self.have_checked(out, parent));
        }
        // Until its check, the owner's job is as easily evicted as a stranger's.
        if let rivals @ [_, _, ..] = self.table.rivals(&self.table[id].slot()) {
            for rival in Rivals::from_slice(rivals) {
                self.have_checked(out, rival);
            }
        }
        self.set_gives(id, footing);
        Ok(())
    }

    fn set_gives(&mut self, id: JobId, footing: Footing) {
        let job = &mut self.table[id];
        let gives = footing.min(match job.stage {
            Stage::Sent => Footing::Sent,
            _ if job.is_owners => Footing::Sound,
            Stage::Waiting => Footing::None,
            _ => Footing::Linked,
        });
        if std::mem::replace(&mut job.gives, gives) != gives {
            (self.marked).extend(self.table.children(&self.table[id].intent));
        }
    }

    /// The job has a footing, and nothing has been spent on it yet.
    fn start(
        &mut self,
        chain: &Chain,
        out: &mut Outbox<C>,
        id: JobId,
        footing: Footing,
    ) -> Result<(), Ending> {
        let (now, job) = (out.now, &mut self.table[id]);
        let anchor = job
            .witness
            .as_ref()
            .and_then(|witness| witness.anchor_height);
        if anchor.or(job.proof.as_ref().map(|(reference, _)| reference.height))
            > Some(chain.height())
        {
            self.early.push(id);
            return Ok(());
        }
        if let Some(why) = sure_rejection(&self.genesis, chain, &job.intent, job.is_next) {
            return Err(Ending::Refuse(refusal_for(why)));
        }
        let own_proof = job.proof.as_ref().map(|(reference, _)| reference);
        if let Some(refusal) = self.suspects.too_close(chain, &job.intent, own_proof) {
            return Err(Ending::Refuse(refusal));
        }
        if !job.is_vetted && self.suspects.needs_vetting(&job.intent) {
            let call = outcome_of(&job.intent);
            return self.ask(chain, out, id, call);
        }
        let allowance = job.allowance();
        self.table.charge(id, Some(allowance));
        let job = &mut self.table[id];
        let Some(witness) = &job.witness else {
            job.stage = Stage::Verifying;
            self.verifying.push_submitted(job.client, id);
            return Ok(());
        };
        let (stage, start) = match footing {
            Footing::Linked => (Stage::Held, Start::Held),
            _ => (Stage::Proving, Start::Now),
        };
        // A phone that was told "accepted" may have left, and cannot prove it after all.
        let may_prove = witness.own_proof_ms > 0 && job.waiters.iter().any(|it| it.is_sender);
        let to_deadline = chain.time_until(now, job.intent.deadline);
        let time_left = to_deadline.min(job.patience_ends.duration_since(now));
        out.commands.push(Command::Prove(pool::Job {
            id: pool_id(id),
            intent: (*job.intent).clone(),
            sealed_witness: witness.sealed.clone(),
            anchor_height: witness.anchor_height,
            start,
            time_left: self.margin.for_pool(time_left),
            waited: now - job.arrived,
            own_proof: may_prove.then(|| Duration::from_millis(witness.own_proof_ms.into())),
            ticket: witness.ticket.clone(),
        }));
        job.stage = stage;
        Ok(())
    }

    fn ask(
        &mut self,
        chain: &Chain,
        out: &mut Outbox<C>,
        id: JobId,
        call: Call,
    ) -> Result<(), Ending> {
        let job = &mut self.table[id];
        if !std::mem::replace(&mut job.is_asking, true)
            && !out.ask(job.client, call.at_least(chain.height()), Purpose::Job(id))
        {
            return Err(Ending::Refuse(too_many_reads()));
        }
        Ok(())
    }

    pub(super) fn have_checked(&mut self, out: &mut Outbox<C>, id: JobId) {
        let job = &mut self.table[id];
        if let Some(witness) = &mut job.witness
            && job.stage == Stage::Proving
            && !job.is_owners
            && !std::mem::replace(&mut witness.check_asked, true)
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
        job.attempts += u8::from(refusal.cause() != Cause::StaleReference);
        if job.witness.is_none() {
            return Err(Ending::Refuse(refusal));
        }
        if job.attempts >= ATTEMPTS {
            let why = format!("the pool gave no usable proof: {refusal}");
            return Err(Ending::Refuse(Refusal::new(Cause::Unavailable, why)));
        }
        // It comes back under a new id, and its children must not miss it meanwhile.
        let mut job = self.remove(out, id).expect("it was just read");
        (job.stage, job.proof, job.proved) = (Stage::Waiting, None, None);
        job.gives = job.gives.min(Footing::Sound);
        self.totals.proved_again += 1;
        self.insert(out.now, job);
        Ok(())
    }

    /// The next batch, with parents before their children.
    pub fn next_batch(
        &mut self,
        chain: &Chain,
        out: &mut Outbox<C>,
        room: usize,
        batcher: &Batcher,
    ) -> Option<Bytes> {
        let most = MAX_BATCH_BYTES - Batch::FIXED_BYTES;
        let (room, mut bytes, mut batch) =
            (room.clamp(SMALLEST_FULL_BATCH_BYTES, most), 0, Vec::new());
        while let Some(id) = self.to_send.peek() {
            let Some(job) = self.table.get(id).filter(|job| job.stage == Stage::Queued) else {
                self.to_send.pop();
                continue;
            };
            bytes += job.intent.bytes().len() + Batch::BYTES_PER_INTENT;
            if bytes > room && !batch.is_empty() {
                break;
            }
            self.to_send.pop();
            if job.patience_ends <= out.now || job.intent.deadline <= chain.tip().clock_ms {
                self.end(chain, out, id, Ending::LookUp);
            } else if spoiled(chain, job).is_some() {
                self.marked.push_back(id);
            } else if let Some((reference, _)) = &job.proof {
                if job.witness.is_some() {
                    let age = chain.height().saturating_sub(reference.height);
                    self.is_backlogged = age > LIFETIME_BLOCKS / 2;
                }
                batch.push(id);
                fetch_for_batch(job);
                self.table.set_sent(id, out.now);
                self.set_gives(id, Footing::Sent);
            }
            self.advance(chain, out);
        }
        self.is_backlogged &= !self.to_send.is_empty();
        // A job that was sent may still end or start again, if its parent does.
        let sent = batch
            .iter()
            .filter_map(|id| self.table.get(*id)?.proved.as_deref());
        let proved: Vec<_> = sent.collect();
        self.totals.folded += proved.len() as u64;
        (!proved.is_empty()).then(|| batcher.fold(proved).expect("it was gathered to fit"))
    }
}

/// Why no later block can take the job's proof, if none can.
pub(super) fn spoiled<C>(chain: &Chain, job: &Job<C>) -> Option<Refusal> {
    if chain.is_stale(&job.proof.as_ref()?.0) {
        let why = "its reference block is too old, or is not in this chain";
        return Some(Refusal::new(Cause::StaleReference, why));
    }
    let proved = job.proved.as_ref()?;
    let is_revoked = chain.revoked.contains(proved.prover());
    is_revoked.then(|| Refusal::new(Cause::RevokedKey, Rejection::RevokedProver))
}

/// Asks the processor for what the batch will copy, which no cache of this core holds.
fn fetch_for_batch<C>(job: &Job<C>) {
    const CACHE_LINE: usize = 64;
    let bytes = job.intent.bytes();
    for offset in (0..bytes.len().min(8 * CACHE_LINE)).step_by(CACHE_LINE) {
        prefetch_index(bytes, offset);
    }
}
