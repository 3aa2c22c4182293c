//! Proofs that wait to be verified, and the batches in which they go to other cores.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use tally_proof::{Proved, Verifier, VerifyError};
use tally_protocol::{Intent, Reference, Transaction};
use tally_turns::{LastTurn, Turns};

use super::{JobId, job::Stage, table::Table};
use crate::{Client, limits::VERIFY_BATCH};

/// A transaction and its proof.
pub(crate) type Unverified = (Transaction, Bytes);

pub(crate) fn unverified(intent: Intent, reference: Reference, proof: Bytes) -> Box<Unverified> {
    Box::new((Transaction { intent, reference }, proof))
}

pub struct Verification(Vec<(JobId, Box<Unverified>)>);

pub struct Verdicts(pub(super) Vec<(JobId, Result<Box<Proved>, VerifyError>)>);

impl Verification {
    pub fn proofs(&self) -> usize {
        self.0.len()
    }

    pub fn run(self, verifier: &Verifier) -> Verdicts {
        let unboxed = self.0.into_iter().map(|(job, it)| (job, *it));
        let (jobs, (transactions, proofs)): (Vec<_>, (Vec<_>, Vec<_>)) = unboxed.unzip();
        let proofs = proofs.iter().map(|proof| &proof[..]);
        let verdicts = verifier.verify_all(transactions.into_iter().zip(proofs));
        let verdicts = verdicts.into_iter().map(|verdict| verdict.map(Box::new));
        Verdicts(jobs.into_iter().zip(verdicts).collect())
    }
}

/// Verdicts are taken only between the machine's turns, and no core should wait for that.
const BATCHES_PER_CORE: usize = 2;

/// The pool's proofs go first and apart, since one forgery slows its whole batch.
pub(super) struct Verifying {
    pooled: VecDeque<JobId>,
    submitted: Turns<JobId>,
    last_turns: HashMap<Client, LastTurn>,
    free_places: usize,
    /// For the pool's proofs and for the submitted ones: when a batch that is not full may begin.
    next_batch: [Instant; 2],
}

impl Verifying {
    pub fn new(now: Instant, cores: usize) -> Self {
        Self {
            pooled: VecDeque::new(),
            submitted: Turns::default(),
            last_turns: HashMap::default(),
            free_places: BATCHES_PER_CORE * cores.max(1),
            next_batch: [now; 2],
        }
    }

    pub fn push_pooled(&mut self, job: JobId) {
        self.pooled.push_back(job);
    }

    pub fn push_submitted(&mut self, client: Client, job: JobId) {
        (self.submitted).push(self.last_turns.entry(client).or_default(), 1, job);
    }

    /// Less than a batch may be waiting only to be gathered.
    pub fn backlog(&self) -> usize {
        (self.pooled.len() + self.submitted.len()).saturating_sub(VERIFY_BATCH)
    }

    pub fn finished(&mut self) {
        self.free_places += 1;
    }

    pub fn tick(&mut self) {
        let submitted = &self.submitted;
        self.last_turns.retain(|_, turn| submitted.is_to_come(turn));
    }

    fn waiting(&self) -> impl Iterator<Item = (usize, Instant)> + use<> {
        let lengths = [self.pooled.len(), self.submitted.len()];
        lengths.into_iter().zip(self.next_batch)
    }

    pub fn next_batch(&self) -> Option<Instant> {
        let ready = self.waiting().filter(|it| it.0 > 0 && self.free_places > 0);
        ready.map(|(_, at)| at).min()
    }

    pub fn poll<C>(
        &mut self,
        now: Instant,
        spacing: Duration,
        table: &mut Table<C>,
    ) -> Option<Verification> {
        let is_due = |(len, at): (usize, Instant)| len >= VERIFY_BATCH || (len > 0 && now >= at);
        let kind = (self.waiting().position(is_due)).filter(|_| self.free_places > 0)?;
        let ids = std::iter::from_fn(|| match kind {
            0 => self.pooled.pop_front(),
            _ => self.submitted.pop(),
        });
        let proof = |id| match &mut table.get_mut(id)?.stage {
            Stage::Verifying { unverified, .. } => Some((id, unverified.take()?)),
            _ => None,
        };
        let batch = ids.filter_map(proof).take(VERIFY_BATCH).collect();
        self.free_places -= 1;
        self.next_batch[kind] = now + spacing;
        Some(Verification(batch))
    }
}
