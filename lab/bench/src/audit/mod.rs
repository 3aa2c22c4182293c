//! Holds the committed blocks against the wallets' own records.

mod deadline;
mod held_back;
mod read_back;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;

use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use serde::Serialize;
use tally_protocol::{
    AccountId, Block, EMPTY_COMMITMENT, Entry, FundedAccount, Genesis, Hash, Header, Intent,
    PublicKey,
};

pub use read_back::read_back;

use deadline::Deadlines;

use crate::{
    draws::Traits,
    plan::{HELD, Method, PaymentId, Plan},
    record::{Belief, Built, Fingerprint, Record},
    workload::{WalletId, Workload},
};

/// Nearly always enough to find one of a billion accounts.
const GUESSES: usize = 8;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    pub notes_spent_twice: u64,
    pub broken_chains: u64,
    pub payments_committed_twice: u64,
    pub receipts_missing: u64,
    pub commits_after_failure: u64,
    pub forged_committed: u64,
    pub stale_committed: u64,
    pub backward_or_forked_reads: u64,
    pub replica_disagreements: u64,
    pub value_drift: u64,
    /// Counted by whoever runs the processes.
    pub unordered_crashes: u64,
    pub unresolved_payments: u64,
}

impl Violations {
    pub fn is_clean(&self) -> bool {
        *self == Self::default()
    }

    /// Takes in what a replay of the chain found. A fault that both checks see counts once.
    fn include(&mut self, replay: &tally_audit::Violations) {
        for (ours, theirs) in [
            (&mut self.notes_spent_twice, replay.notes_spent_twice),
            (&mut self.broken_chains, replay.broken_chains),
            (&mut self.stale_committed, replay.stale_committed),
            (
                &mut self.forged_committed,
                replay.bad_proofs + replay.revoked_committed + replay.forbidden_committed,
            ),
            (&mut self.value_drift, replay.wrong_supplies),
            (&mut self.replica_disagreements, replay.wrong_blocks),
        ] {
            *ours = theirs.max(*ours);
        }
    }
}

/// What the final ledger holds of one payment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Fate {
    pub commits: u32,
    /// Of its first commit.
    pub height: u64,
    pub consumer: Option<WalletId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockFacts {
    pub hash: Hash,
    /// From the start of the schedule, by the leader's clock.
    pub at_ms: i64,
    pub clock_ms: u64,
    pub interval_ms: u32,
    pub committed: u32,
    pub pool_committed: u32,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Findings {
    pub violations: Violations,
    /// The unresolved payments, and those that only an outage or an overload excuses.
    pub late_by_the_clock: u64,
    /// By when the payer of each unresolved payment should have known.
    pub overdue: HashMap<PaymentId, i64>,
    /// For each payment that did not commit: how long after the ledger could tell its payer had a
    /// first answer, and the final one.
    pub failure_lags: Vec<[Option<i64>; 2]>,
    /// By `PaymentId`.
    pub fates: Vec<Fate>,
    /// By height.
    pub blocks: Vec<BlockFacts>,
}

/// Takes the chain's blocks in order, from block 1.
pub struct Audit<'a> {
    workload: &'a Workload,
    plan: &'a Plan,
    record: &'a Record,
    genesis: &'a Genesis,
    /// Sorted by account.
    funded: &'a [FundedAccount],
    built: HashMap<Fingerprint, &'a Built>,
    forged: HashSet<Fingerprint>,
    /// The height of each committed transaction.
    committed: HashMap<Fingerprint, u64>,
    nullifiers: HashSet<Fingerprint>,
    /// Each account's latest nonce and commitment.
    accounts: HashMap<AccountId, (u64, Fingerprint)>,
    /// By the plan's amounts: each wallet's gain so far, and after each of its nonces.
    gains: HashMap<WalletId, i64>,
    believed_gains: HashMap<(WalletId, u64), Option<i64>>,
    /// The holds whose change has been consumed.
    changes: HashSet<PaymentId>,
    supply: u64,
    found: Findings,
}

impl<'a> Audit<'a> {
    pub fn new(
        workload: &'a Workload,
        plan: &'a Plan,
        record: &'a Record,
        genesis: &'a Genesis,
        funded: &'a [FundedAccount],
    ) -> Self {
        let (evidence, first) = (&record.evidence, genesis.header());
        let block_0 = BlockFacts {
            hash: first.hash(),
            at_ms: first.time_ms as i64 - record.start_unix_ms as i64,
            clock_ms: first.clock_ms,
            interval_ms: first.interval_ms,
            committed: 0,
            pool_committed: 0,
        };
        let unknown_yet = |belief: &Belief| {
            (
                (belief.wallet, belief.nonce),
                (belief.nonce == 0).then_some(0),
            )
        };
        Self {
            workload,
            plan,
            record,
            genesis,
            funded,
            built: evidence
                .built
                .iter()
                .map(|built| (built.id, built))
                .collect(),
            forged: evidence.forged.iter().copied().collect(),
            committed: HashMap::with_capacity(evidence.built.len()),
            nullifiers: HashSet::with_capacity(record.rows.len()),
            accounts: HashMap::with_capacity(evidence.beliefs.len()),
            gains: HashMap::with_capacity(evidence.beliefs.len()),
            believed_gains: evidence.beliefs.iter().map(unknown_yet).collect(),
            changes: HashSet::new(),
            supply: first.supply,
            found: Findings {
                overdue: HashMap::new(),
                failure_lags: Vec::new(),
                violations: Violations::default(),
                late_by_the_clock: 0,
                fates: vec![Fate::default(); plan.payments.len()],
                blocks: vec![block_0],
            },
        }
    }

    /// Takes each replica's copy of the next block: `None` if it was missing or damaged.
    pub fn add_copies(&mut self, copies: &[Option<Block>]) {
        let first = copies.iter().flatten().next();
        // Attestations may differ, as any majority's will do.
        let agrees = |copy: &Option<Block>| {
            copy.as_ref()
                .zip(first)
                .is_some_and(|(a, b)| a.signed.header == b.signed.header && a.entries == b.entries)
        };
        self.found.violations.replica_disagreements += count(copies, |copy| !agrees(copy));
        first.into_iter().for_each(|block| self.add_block(block));
    }

    fn add_block(&mut self, block: &Block) {
        let header = &block.signed.header;
        let orphan = self
            .found
            .blocks
            .last()
            .is_some_and(|parent| parent.hash != header.parent);
        self.found.violations.replica_disagreements += u64::from(orphan);
        let mut pool_committed = 0;
        for judged in &block.entries {
            let Entry::Batch(batch) = &judged.entry else {
                continue;
            };
            for (index, intent) in batch.intents().iter().enumerate() {
                if judged.is_accepted(index) {
                    let prover = batch.prover_of(index);
                    pool_committed += u32::from(!self.record.evidence.own_keys.contains(prover));
                    let (reference, expiry) = batch.window_of(index);
                    let in_time = (reference.height + 1..=expiry).contains(&header.height)
                        && header.clock_ms <= intent.deadline();
                    self.found.violations.stale_committed += u64::from(!in_time);
                    self.add_transaction(header.height, intent, prover);
                }
            }
        }
        self.add_header(header, pool_committed);
    }

    /// Alone, this is for a block from before the run.
    fn add_header(&mut self, header: &Header, pool_committed: u32) {
        self.found.violations.value_drift += header.supply.abs_diff(self.supply);
        self.supply = header.supply;
        let at_ms =
            self.keep_times_sorted(header.time_ms as i64 - self.record.start_unix_ms as i64);
        self.found.blocks.push(BlockFacts {
            hash: header.hash(),
            at_ms,
            clock_ms: header.clock_ms,
            interval_ms: header.interval_ms,
            committed: header.transaction_count,
            pool_committed,
        });
    }

    /// Deadlines are found by searching the blocks' times, which fall when clocks are set back. Blocks
    /// that were dated after the run get the time of the next one within it. Other falls stand still.
    fn keep_times_sorted(&mut self, stated_ms: i64) -> i64 {
        let (blocks, end) = (&mut self.found.blocks, self.workload.run_end().into());
        let believed = match (0..end).contains(&stated_ms) {
            true => blocks.partition_point(|block| block.at_ms < end),
            false => blocks.len(),
        };
        let (believed, misdated) = blocks.split_at_mut(believed);
        let at_ms = believed
            .last()
            .map_or(stated_ms, |it| it.at_ms.max(stated_ms));
        misdated.iter_mut().for_each(|block| block.at_ms = at_ms);
        at_ms
    }

    fn add_transaction(&mut self, height: u64, intent: &Intent, prover: &PublicKey) {
        let (id, account) = (Fingerprint::from(intent.id()), intent.account());
        let violations = &mut self.found.violations;
        self.committed.entry(id).or_insert(height);
        // The issuer may mint and redeem beside a run.
        self.supply = intent.supply().apply_to(self.supply).unwrap_or(self.supply);

        let forged = self.forged.contains(&id) || self.record.evidence.forger_keys.contains(prover);
        violations.forged_committed += u64::from(forged);

        let next = (intent.nonce(), intent.new_commitment().into());
        let (nonce, commitment) = self.accounts.insert(account, next).unwrap_or_else(|| {
            let row = find(self.funded, &account);
            (0, row.map_or(EMPTY_COMMITMENT, |it| it.commitment).into())
        });
        let follows = intent.nonce() == nonce + 1 && commitment == intent.old_commitment().into();
        violations.broken_chains += u64::from(!follows);

        let repeats = intent
            .nullifiers()
            .filter(|spent| !self.nullifiers.insert(spent.digest.into()));
        let repeated_nullifiers = repeats.count();
        let repeated_notes = self
            .built
            .get(&id)
            .copied()
            .map_or(0, |built| self.settle(built, intent.nonce(), height));
        self.found.violations.notes_spent_twice += repeated_nullifiers.max(repeated_notes) as u64;
    }

    /// Moves the money by the plan's amounts. Returns how many of the notes were already consumed.
    fn settle(&mut self, built: &Built, nonce: u64, height: u64) -> usize {
        let gain = self.gains.entry(built.wallet).or_default();
        let mut repeats = 0;
        for &payment in &built.consumes {
            let planned = self.plan.payment(payment);
            // No hold expires in a run, so what its payer consumes is its change.
            if planned.method != Method::Push && built.wallet == planned.payer {
                let is_captured = self.found.fates[payment as usize].consumer.is_some();
                repeats += usize::from(!(is_captured && self.changes.insert(payment)));
                *gain += i64::from(HELD - planned.amount);
                continue;
            }
            let (fate, amount) = (
                &mut self.found.fates[payment as usize],
                self.plan.payment(payment).amount,
            );
            let repeat = fate.consumer.replace(built.wallet).is_some();
            repeats += usize::from(repeat);
            if repeat || fate.commits == 0 {
                self.found.violations.value_drift += u64::from(amount);
            }
            *gain += i64::from(amount);
        }
        for &payment in &built.pays {
            let fate = &mut self.found.fates[payment as usize];
            fate.commits += 1;
            if fate.commits == 1 {
                fate.height = height;
            }
            *gain -= i64::from(self.plan.payment(payment).cost());
        }
        if let Some(believed) = self.believed_gains.get_mut(&(built.wallet, nonce)) {
            *believed = Some(*gain);
        }
        repeats
    }

    pub fn finish(self) -> Findings {
        let (evidence, mut found) = (&self.record.evidence, self.found);
        let payments = || self.record.rows.iter().zip(&found.fates);
        let mut violations = found.violations;

        violations.payments_committed_twice += count(payments(), |(_, fate)| fate.commits > 1);
        // One lost transaction shows in both counts, and a wallet's own mistake in the second only.
        violations.receipts_missing += u64::max(
            count(&evidence.receipts, |(id, height)| {
                self.committed.get(id) != Some(height)
            }),
            count(payments(), |(row, fate)| {
                (row.receipt.is_some() && fate.commits == 0)
                    || (row.claim_receipt.is_some() && fate.consumer.is_none())
            }),
        );
        violations.commits_after_failure += u64::max(
            count(&evidence.nevers, |id| self.committed.contains_key(id)),
            count(payments(), |(row, fate)| {
                // No other device has its key, so nothing may pay one that has expired.
                row.failed.or(row.expired).is_some() && fate.commits > 0
            }),
        );
        violations.stale_committed = violations
            .stale_committed
            .max(count(&evidence.stale, |id| self.committed.contains_key(id)));
        violations.backward_or_forked_reads += evidence.bad_answers
            + count(&evidence.headers, |(height, hash)| {
                found
                    .blocks
                    .get(*height as usize)
                    .is_none_or(|block| block.hash != *hash)
            });
        let opening = i128::from(self.genesis.funding().opening_balance);
        for belief in &evidence.beliefs {
            let gain = self.believed_gains[&(belief.wallet, belief.nonce)];
            // A wallet at a nonce that the ledger never reached is held against the ledger's last.
            let gain = gain
                .or(self.gains.get(&belief.wallet).copied())
                .unwrap_or(0);
            let drift = (opening + i128::from(gain)).abs_diff(belief.balance.into());
            violations.value_drift = violations
                .value_drift
                .saturating_add(drift.try_into().unwrap_or(u64::MAX));
        }
        let deadlines = Deadlines::new(self.workload, self.record, &found.blocks);
        for (((row, fate), payment), id) in payments().zip(&self.plan.payments).zip(0..) {
            let round_trip = Traits::of(self.workload, payment.payer).rtt_ms;
            let Some(deadline) = deadlines.of(row, fate, round_trip) else {
                continue;
            };
            let last = row.receipt.or(row.failed);
            let answers = [row.expired.or(last), last];
            if fate.commits == 0 {
                let lags = answers.map(|at| Some(i64::from(at?) - deadline.start));
                found.failure_lags.push(lags);
            }
            let [first, last] = answers.map(|at| i64::from(at.unwrap_or(self.workload.run_end())));
            let overdue = |dues: [i64; 2]| {
                let times = [first, last].into_iter().zip(dues);
                times.filter(|(at, due)| at > due).map(|it| it.1).next()
            };
            found.late_by_the_clock += u64::from(overdue(deadline.by_the_clock).is_some());
            if let Some(due) = overdue(deadline.excused) {
                violations.unresolved_payments += 1;
                found.overdue.insert(id, due);
            }
        }
        found.violations = violations;
        found
    }
}

/// Ids are hashes, so each guess by proportion comes far nearer than a halving would. Every step
/// in a list of millions misses the caches.
fn find<'a>(mut sorted: &'a [FundedAccount], account: &AccountId) -> Option<&'a FundedAccount> {
    let lead =
        |id: &AccountId| u64::from_be_bytes(*id.0.first_chunk().expect("it is longer")) as f64;
    let (mut low, mut high) = (0.0, u64::MAX as f64);
    for _ in 0..GUESSES {
        let share = (lead(account) - low) / (high - low);
        let at = ((share * sorted.len() as f64) as usize).min(sorted.len().checked_sub(1)?);
        match sorted[at].account.cmp(account) {
            Ordering::Equal => return Some(&sorted[at]),
            Ordering::Less => (low, sorted) = (lead(&sorted[at].account), &sorted[at + 1..]),
            Ordering::Greater => (high, sorted) = (lead(&sorted[at].account), &sorted[..at]),
        }
    }
    let at = sorted.binary_search_by_key(account, |it| it.account);
    at.ok().map(|at| &sorted[at])
}

fn count<T>(items: impl IntoIterator<Item = T>, counts: impl Fn(T) -> bool) -> u64 {
    items.into_iter().map(|item| u64::from(counts(item))).sum()
}
