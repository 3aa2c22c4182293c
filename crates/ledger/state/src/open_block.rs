//! The next block, which is judged and written into the trees in steps, as its entries commit.
//!
//! Of all that a verdict depends on, only the block's clock comes with the close. So a step before
//! the close stops at a deadline that is about to pass, and holds unless the close is late enough to
//! pass another. See `journal/open-blocks.md`.

use std::mem;
use std::sync::Arc;

use tally_protocol::{
    AccountId, ChainTime, Close, Entry, FIRST_VERSION, Hash, Header, Intent, ListTree, Pace,
    entries_hash,
};

use crate::judge::{Judge, Verdict, current_state};
use crate::leaves::Account;
use crate::retired::Retired;
use crate::tree::Tree;
use crate::view::{ACCOUNTS_ARE_IN_MEMORY, State, Summary};
use crate::{
    Applied, ApplyError, JudgedBlock, ReservationChanges, Reservations, Source, StorageError, View,
    workers,
};

/// A close is expected within this many of the intervals that the last header promised.
const INTERVALS_TO_CLOSE: u64 = 2;
/// A key in a tree takes about as long as this many transactions in the block's two lists.
const LISTED_PER_KEY: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct OpenBlock {
    version: u8,
    /// Its trees and directives are as `entries` leave them, and all else is the last block's.
    state: View,
    supply: u64,
    restored_ms: u64,
    entries: Vec<Entry>,
    verdicts: Vec<Vec<Verdict>>,
    links: Vec<u64>,
    leaves: ListLeaves,
    /// The latest clock by which the verdicts hold.
    holds_until: u64,
}

/// The accepted transactions' ids, and their notes' commitments.
#[derive(Clone, Debug, Default)]
struct ListLeaves {
    ids: Vec<Hash>,
    notes: Vec<Hash>,
}

impl OpenBlock {
    pub fn after(parent: &View) -> Self {
        Self {
            version: parent.next_version(),
            state: parent.clone(),
            supply: parent.header().supply,
            restored_ms: parent.header().restored_ms,
            entries: Vec::new(),
            verdicts: Vec::new(),
            links: Vec::new(),
            leaves: ListLeaves::default(),
            holds_until: u64::MAX,
        }
    }

    /// Those that have been judged.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Whether it is the beginning of that block.
    pub fn begins(&self, source: &Source, entries: &[Entry], close: &Close) -> bool {
        matches!(source, Source::Log { .. })
            && entries.starts_with(&self.entries)
            && self.clock_of(close) <= self.holds_until
    }

    /// `entries` begin with its own.
    pub fn prepare(
        &mut self,
        entries: &[Entry],
        retired: &mut Retired,
    ) -> Result<(), StorageError> {
        let interval_ms = self.state.header().interval_ms;
        let [earliest, expected] = [0, INTERVALS_TO_CLOSE].map(|intervals| {
            let pace = Some(Pace {
                elapsed_ms: intervals * u64::from(interval_ms),
                interval_ms,
            });
            self.clock_of(&Close { time_ms: 0, pace })
        });
        let (new, mut count) = (&entries[self.entries.len()..], 0);
        for entry in new {
            let deadlines = entry.read_intents().map(Intent::deadline);
            let next = (deadlines.filter(|it| *it >= earliest)).fold(self.holds_until, u64::min);
            if next < expected {
                break;
            }
            (self.holds_until, count) = (next, count + 1);
        }
        if count > 0 {
            let (new, source) = (&new[..count], Source::Log { orders: Vec::new() });
            let (state, ()) = self.step(&source, new, earliest, retired, |_| ())?;
            self.state = View(Arc::new(state));
            self.entries.extend_from_slice(new);
        }
        Ok(())
    }

    /// It must [begin](Self::begins) the block, or have judged nothing.
    pub fn close(
        mut self,
        source: &Source,
        entries: &[Entry],
        close: &Close,
        retired: &mut Retired,
    ) -> Result<(State, Applied), ApplyError> {
        let (previous, version) = (self.state.header().clone(), self.version);
        let height = previous.height + 1;
        let times = previous.next_times(self.state.genesis(), version, close);
        let rest = &entries[self.entries.len()..];
        let judged_early = self.verdicts.iter().map(Vec::len).sum();
        let (mut state, (transactions, notes)) = self.step(
            source,
            rest,
            times.clock_ms,
            retired,
            ListLeaves::take_trees,
        )?;

        let count = |list: &ListTree| {
            (list.leaves().len().try_into()).map_err(|_| ApplyError::TooLarge(height))
        };
        let (transaction_count, note_count): (u32, u32) = (count(&transactions)?, count(&notes)?);
        let first_position = previous.next_position();
        let era_count = (state.genesis).era_count(first_position + u64::from(note_count));
        state.eras = state.eras.clone().grown_to(era_count as usize);
        let header = Header {
            version,
            network: previous.network,
            parent: previous.hash(),
            height,
            time_ms: times.time_ms,
            first_position,
            note_count,
            transaction_count,
            supply: self.supply,
            account_root: state.accounts.root(),
            nullifier_root: state.eras.root(),
            note_root: notes.root(),
            transaction_root: transactions.root(),
            chain_root: state.summary.chain.root(),
            entries_hash: entries_hash(&previous.network, entries),
            // Only a block without batches raises the least, so nothing was judged by the earlier reading.
            clock_ms: match version {
                FIRST_VERSION => 0,
                _ => ChainTime::from(times.clock_ms)
                    .with_least_leaps(state.summary.directives.register.least_leaps())
                    .into(),
            },
            interval_ms: times.interval_ms,
            restored_ms: match version {
                FIRST_VERSION => 0,
                _ => self.restored_ms,
            },
        };
        state.summary = state.summary.clone().followed_by(header.clone());
        let (summary, verdicts) = (&mut state.summary, self.verdicts);
        let reservations =
            follow_reservations(summary, &state.accounts, source, entries, &verdicts);
        let applied = Applied {
            header,
            verdicts,
            transactions,
            notes,
            links: self.links,
            reservations,
            judged_early,
        };
        Ok((state, applied))
    }

    fn clock_of(&self, close: &Close) -> u64 {
        let (previous, genesis) = (self.state.header(), self.state.genesis());
        previous.next_times(genesis, self.version, close).clock_ms
    }

    /// Judges the next entries, and returns the state that they leave. `with_leaves` runs beside the
    /// writing of the trees.
    fn step<T: Send>(
        &mut self,
        source: &Source,
        entries: &[Entry],
        clock_ms: u64,
        retired: &mut Retired,
        with_leaves: impl FnOnce(&mut ListLeaves) -> T + Send,
    ) -> Result<(State, T), StorageError> {
        let intents = entries.iter().flat_map(Entry::intents);
        let keys: usize = intents.map(|intent| 1 + intent.nullifiers().len()).sum();
        let (mut dead, before) = (retired.take_dead(keys), &*self.state.0);
        let height = before.summary.header.height + 1;
        let stepped = workers::run_for(keys + self.links.len() / LISTED_PER_KEY, || {
            let mut judge = Judge::new(before, source, entries, self.version, clock_ms)?;
            (judge.supply, judge.restored_ms) = (self.supply, self.restored_ms);
            let verdicts: Vec<_> = entries.iter().map(|entry| judge.entry(entry)).collect();

            let dead = dead.iter_mut().map(|it| (&mut it.accounts, &mut it.eras));
            let (mut dead_accounts, mut dead_eras): (Vec<_>, Vec<_>) = dead.unzip();
            let dead_accounts = |_| dead_accounts.drain(..).map(mem::take).collect();
            let dead_eras = |era| dead_eras.iter_mut().filter_map(|it| it.take(era)).collect();
            let write_accounts = || match judge.accounts.commit(height, dead_accounts).pop() {
                Some((_, accounts)) => accounts,
                None => before.accounts.clone(),
            };
            let write_eras = || (before.eras).with(&judge.nullifiers.commit(height, dead_eras));
            let ((accounts, eras), result) = rayon::join(
                || rayon::join(write_accounts, write_eras),
                || with_leaves(self.leaves.extend(entries, &verdicts)),
            );

            (self.supply, self.restored_ms) = (judge.supply, judge.restored_ms);
            self.verdicts.extend(verdicts);
            self.links.extend(judge.links);
            let mut summary = before.summary.clone();
            summary.directives = judge.directives;
            let state = State {
                genesis: before.genesis.clone(),
                summary,
                accounts,
                eras,
            };
            Ok((state, result))
        });
        retired.push(self.state.clone(), keys);
        stepped
    }
}

impl ListLeaves {
    fn extend(&mut self, entries: &[Entry], verdicts: &[Vec<Verdict>]) -> &mut Self {
        // The archive keeps the trees, and budgets its memory by what was accepted.
        let count = verdicts.iter().flatten().filter(|it| it.is_ok()).count();
        self.ids.reserve_exact(count);
        self.notes.reserve_exact(count);
        for intent in accepted(entries, verdicts) {
            self.ids.push(intent.id().into());
            (self.notes).extend(intent.outputs().map(|output| output.commitment));
        }
        self
    }

    fn take_trees(&mut self) -> (ListTree, ListTree) {
        let Self { ids, notes } = mem::take(self);
        rayon::join(|| ListTree::new(ids), || ListTree::new(notes))
    }
}

fn accepted<'a>(
    entries: &'a [Entry],
    verdicts: &'a [Vec<Verdict>],
) -> impl Iterator<Item = &'a Intent> {
    let judged = (entries.iter().flat_map(Entry::read_intents)).zip(verdicts.iter().flatten());
    judged.filter_map(|(intent, verdict)| verdict.is_ok().then_some(intent))
}

/// `summary` and `accounts` are otherwise as the block leaves them.
fn follow_reservations(
    summary: &mut Summary,
    accounts: &Tree<Account>,
    source: &Source,
    entries: &[Entry],
    verdicts: &[Vec<Verdict>],
) -> ReservationChanges {
    let Source::Log { orders } = source else {
        summary.reservations = Reservations::default();
        return ReservationChanges::default();
    };
    summary.reservations.follow(JudgedBlock {
        height: summary.header.height,
        clock: summary.header.clock_ms,
        register: &summary.directives.register,
        accepted: accepted(entries, verdicts),
        state_of: |id: &AccountId| {
            let state = current_state(accounts.get(&id.0).expect(ACCOUNTS_ARE_IN_MEMORY).as_ref());
            (state.nonce, state.commitment)
        },
        orders,
    })
}
