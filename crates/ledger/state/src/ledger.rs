//! The state machine: from genesis or a checkpoint, one block at a time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use rayon::prelude::*;
use tally_protocol::{
    AccountId, ChainTime, Close, Entry, FIRST_VERSION, FundedAccount, Genesis, Header, JudgedEntry,
    ListTree, Orders, RELEASE, VERSION, entries_hash,
};

use crate::eras::Eras;
use crate::funding::{FundingError, Rows};
use crate::judge::{Judge, Verdict, current_state};
use crate::leaves::Account;
use crate::tree::Tree;
use crate::view::{ACCOUNTS_ARE_IN_MEMORY, State, Summary};
use crate::{
    Checkpoint, JudgedBlock, ReservationChanges, Reservations, StorageError, View, workers,
};

/// Earlier states that the ledger waits for readers to drop. One that is held for longer is freed
/// on another thread.
const MOST_RETIRED: usize = 3;

/// Cloning is cheap, and the clone goes its own way.
#[derive(Clone, Debug)]
pub struct Ledger {
    view: View,
    /// The height of the checkpoint whose files the old eras read from.
    adopted: u64,
    /// The states just before `view`, oldest first. A block writes into the memory of those that
    /// nobody else holds.
    retired: VecDeque<View>,
    /// How many keys the latest block named.
    keys: usize,
}

/// Where a block's entries come from, which decides how reservations bear on them.
#[derive(Clone, Debug)]
pub enum Source {
    /// The log, which also has the orders that came since the last block.
    Log { orders: Vec<Orders> },
    /// A committed block, which has no orders. So it is believed if it rejects a transaction that breaks
    /// no other rule. `rejected` has the places, rising, among all its intents.
    Block { rejected: Vec<usize> },
}

impl Source {
    pub fn of_block(entries: &[JudgedEntry]) -> Self {
        let marks = (entries.iter())
            .flat_map(|it| (0..it.entry.intents().len()).map(|index| it.is_accepted(index)));
        let rejected = marks.enumerate().filter(|(_, is_accepted)| !is_accepted);
        Self::Block {
            rejected: rejected.map(|(place, _)| place).collect(),
        }
    }
}

/// What one block came to.
#[derive(Clone, Debug)]
pub struct Applied {
    pub header: Header,
    /// For each entry, one verdict for each of its intents.
    pub verdicts: Vec<Vec<Verdict>>,
    /// The accepted transactions' ids.
    pub transactions: ListTree,
    /// The commitments of the notes that they made.
    pub notes: ListTree,
    /// For each accepted transaction, the block of its account's transaction before, or 0.
    pub links: Vec<u64>,
    pub reservations: ReservationChanges,
}

#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    #[error(
        "blocks from {height} on follow the rules of version {version}, and this program knows \
         version {VERSION}: upgrade it"
    )]
    UnknownRules { version: u8, height: u64 },
    #[error("this network needs release 0.{0}.0 or later: upgrade this program")]
    Outdated(u16),
    #[error("block {0} holds more transactions or notes than a header can count")]
    TooLarge(u64),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl State {
    fn new(genesis: Genesis, summary: Summary, accounts: Tree<Account>, eras: Eras) -> Self {
        Self {
            genesis: Arc::new(genesis),
            summary,
            accounts,
            eras,
        }
    }
}

impl Ledger {
    /// The state at block 0. The funded accounts may come in any order.
    pub fn from_genesis(
        genesis: Genesis,
        mut funded: Vec<FundedAccount>,
    ) -> Result<Self, FundingError> {
        Self::from_rows(genesis, Rows::sorting(&mut funded))
    }

    /// The same, with few of the accounts in memory twice. `read` gives those at some places in
    /// the order of ids, and is called from many threads.
    pub fn from_sorted_funding(
        genesis: Genesis,
        read: impl Fn(Range<u64>) -> io::Result<Vec<FundedAccount>> + Send + Sync,
    ) -> Result<Self, FundingError> {
        let (count, read) = (genesis.funding().accounts, Box::new(read));
        Self::from_rows(genesis, Rows { count, read })
    }

    fn from_rows(genesis: Genesis, rows: Rows) -> Result<Self, FundingError> {
        let accounts = rows.tree(genesis.funding())?;
        let eras = Eras::default();
        let summary = Summary::genesis(&genesis);
        Ok(Self::new(State::new(genesis, summary, accounts, eras)))
    }

    /// Reads the accounts and the recent eras into memory, and checks both roots.
    pub fn from_checkpoint(
        genesis: Genesis,
        checkpoint: &Checkpoint,
    ) -> Result<Self, StorageError> {
        let (dir, manifest) = (checkpoint.dir(), checkpoint.manifest());
        let mut summary = manifest.summary.clone();
        if summary.header.network != genesis.network() {
            return Err(StorageError::OtherNetwork {
                path: checkpoint.path(),
            });
        }
        summary.reservations = checkpoint.reservations()?;
        let (accounts, eras) = workers::run(|| {
            rayon::join(
                || Tree::load_runs(dir, &manifest.accounts),
                || {
                    manifest
                        .eras
                        .par_iter()
                        .map(|era| era.load(dir))
                        .collect::<Result<Vec<_>, _>>()
                },
            )
        });
        let state = State::new(genesis, summary, accounts?, Eras::from_iter(eras?));
        let header = &state.summary.header;
        if state.accounts.root() != header.account_root
            || state.eras.root() != header.nullifier_root
        {
            return Err(StorageError::damaged(
                &checkpoint.path(),
                "its trees have other roots",
            ));
        }
        Ok(Self::new(state))
    }

    fn new(state: State) -> Self {
        Self::from_view(View(Arc::new(state)))
    }

    /// It goes its own way, like a clone of the ledger that `view` is of.
    pub fn from_view(view: View) -> Self {
        Self {
            adopted: view.height(),
            view,
            retired: VecDeque::new(),
            keys: 0,
        }
    }

    /// The state after the latest block. Clone it to keep it.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// [`Self::apply_from`] a log that had no orders.
    pub fn apply(&mut self, entries: &[Entry], close: &Close) -> Result<Applied, ApplyError> {
        self.apply_from(&Source::Log { orders: Vec::new() }, entries, close)
    }

    /// Judges the batches and directives that were ordered since the last block, and ends the block
    /// with `close`. The caller has checked the batches' proofs. An error changes nothing.
    pub fn apply_from(
        &mut self,
        source: &Source,
        entries: &[Entry],
        close: &Close,
    ) -> Result<Applied, ApplyError> {
        let parent = &*self.view.0;
        let height = parent.summary.header.height + 1;
        let version = self.view.next_version();
        if version > VERSION {
            return Err(ApplyError::UnknownRules { version, height });
        }
        let least_release = self.view.register().least_release();
        if least_release > RELEASE {
            return Err(ApplyError::Outdated(least_release));
        }
        let intents = entries.iter().flat_map(Entry::intents);
        let keys: usize = intents.map(|intent| 1 + intent.nullifiers().len()).sum();
        let mut dead = Vec::new();
        for View(state) in mem::take(&mut self.retired) {
            match Arc::try_unwrap(state) {
                Ok(state) => dead.push(state),
                Err(state) => self.retired.push_back(View(state)),
            }
        }
        let work = keys.max(mem::replace(&mut self.keys, keys) / 4);
        let (state, applied) = workers::run_for(work, || {
            next_block(parent, source, entries, version, close, dead)
        })?;
        if self.retired.len() == MOST_RETIRED {
            self.retired.pop_front();
        }
        self.retired
            .push_back(mem::replace(&mut self.view, View(Arc::new(state))));
        Ok(applied)
    }

    /// Frees the memory of old eras that `checkpoint`, one of this ledger's own, now holds on disk.
    /// Call it after each [`Checkpoints::write`](crate::Checkpoints::write). No answer changes.
    pub fn adopt(&mut self, checkpoint: &Checkpoint) -> Result<(), StorageError> {
        let (state, height) = (&*self.view.0, checkpoint.height());
        if !(self.adopted..=self.view.height()).contains(&height) {
            return Ok(());
        }
        let rebase = |(era, tree)| Ok(checkpoint.rebase(era, tree)?.map(|tree| (era, tree)));
        let eras = Vec::from_iter(state.eras.iter().enumerate()).into_par_iter();
        let rebased = eras
            .with_max_len(1)
            .map(rebase)
            .filter_map(Result::transpose);
        let rebased = workers::run(|| rebased.collect::<Result<Vec<_>, StorageError>>())?;
        self.view = View(Arc::new(State {
            genesis: state.genesis.clone(),
            summary: state.summary.clone(),
            accounts: state.accounts.clone(),
            eras: state.eras.with(&rebased),
        }));
        // They may hold a whole era, which no block should wait to free.
        self.retired.clear();
        self.adopted = height;
        Ok(())
    }
}

fn next_block(
    parent: &State,
    source: &Source,
    entries: &[Entry],
    version: u8,
    close: &Close,
    mut dead: Vec<State>,
) -> Result<(State, Applied), ApplyError> {
    let previous = &parent.summary.header;
    let height = previous.height + 1;
    let times = previous.next_times(&parent.genesis, version, close);
    let mut judge = Judge::new(parent, source, entries, version, times.clock_ms)?;
    let verdicts: Vec<_> = entries.iter().map(|entry| judge.entry(entry)).collect();

    let dead = dead.iter_mut().map(|it| (&mut it.accounts, &mut it.eras));
    let (mut dead_accounts, mut dead_eras): (Vec<_>, Vec<_>) = dead.unzip();
    let dead_accounts = |_| dead_accounts.drain(..).map(mem::take).collect();
    let dead_eras = |era| dead_eras.iter_mut().filter_map(|it| it.take(era)).collect();
    let write_accounts = || match judge.accounts.commit(height, dead_accounts).pop() {
        Some((_, accounts)) => accounts,
        None => parent.accounts.clone(),
    };
    let write_eras = || (parent.eras).with(&judge.nullifiers.commit(height, dead_eras));
    let ((accounts, eras), (transactions, notes)) = rayon::join(
        || rayon::join(write_accounts, write_eras),
        || list_trees(entries, &verdicts),
    );

    let count = |list: &ListTree| {
        list.leaves()
            .len()
            .try_into()
            .map_err(|_| ApplyError::TooLarge(height))
    };
    let (transaction_count, note_count): (u32, u32) = (count(&transactions)?, count(&notes)?);
    let first_position = previous.next_position();
    let era_count = parent
        .genesis
        .era_count(first_position + u64::from(note_count));
    let eras = eras.grown_to(era_count as usize);
    let header = Header {
        version,
        network: previous.network,
        parent: previous.hash(),
        height,
        time_ms: times.time_ms,
        first_position,
        note_count,
        transaction_count,
        supply: judge.supply,
        account_root: accounts.root(),
        nullifier_root: eras.root(),
        note_root: notes.root(),
        transaction_root: transactions.root(),
        chain_root: parent.summary.chain.root(),
        entries_hash: entries_hash(&previous.network, entries),
        // Only a block without batches raises the least, so nothing was judged by the earlier reading.
        clock_ms: match version {
            FIRST_VERSION => 0,
            _ => ChainTime::from(times.clock_ms)
                .with_least_leaps(judge.directives.register.least_leaps())
                .into(),
        },
        interval_ms: times.interval_ms,
        restored_ms: match version {
            FIRST_VERSION => 0,
            _ => judge.restored_ms,
        },
    };
    let mut summary = parent.summary.clone().followed_by(header.clone());
    summary.directives = judge.directives;
    let reservations = follow_reservations(&mut summary, &accounts, source, entries, &verdicts);
    let state = State {
        genesis: parent.genesis.clone(),
        summary,
        accounts,
        eras,
    };
    Ok((
        state,
        Applied {
            header,
            verdicts,
            transactions,
            notes,
            links: judge.links,
            reservations,
        },
    ))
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
    let judged = (entries.iter().flat_map(Entry::read_intents)).zip(verdicts.iter().flatten());
    summary.reservations.follow(JudgedBlock {
        height: summary.header.height,
        clock: summary.header.clock_ms,
        register: &summary.directives.register,
        accepted: judged.filter_map(|(intent, verdict)| verdict.is_ok().then_some(intent)),
        state_of: |id: &AccountId| {
            let state = current_state(accounts.get(&id.0).expect(ACCOUNTS_ARE_IN_MEMORY).as_ref());
            (state.nonce, state.commitment)
        },
        orders,
    })
}

/// The trees of the accepted transactions and of their notes.
fn list_trees(entries: &[Entry], verdicts: &[Vec<Verdict>]) -> (ListTree, ListTree) {
    let judged = entries
        .iter()
        .flat_map(Entry::read_intents)
        .zip(verdicts.iter().flatten());
    // The archive keeps these trees, and budgets its memory by what was accepted.
    let count = verdicts.iter().flatten().filter(|it| it.is_ok()).count();
    let (mut ids, mut notes) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for (intent, _) in judged.filter(|(_, verdict)| verdict.is_ok()) {
        ids.push(intent.id().into());
        notes.extend(intent.outputs().map(|output| output.commitment));
    }
    rayon::join(|| ListTree::new(ids), || ListTree::new(notes))
}
