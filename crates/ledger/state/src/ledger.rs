//! The state machine: from genesis or a checkpoint, one block at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use tally_protocol::{
    Close, Entry, FundedAccount, Genesis, Header, JudgedEntry, ListTree, Orders, RELEASE, VERSION,
};

use crate::eras::Eras;
use crate::funding::{FundingError, Rows};
use crate::judge::Verdict;
use crate::leaves::Account;
use crate::open_block::OpenBlock;
use crate::retired::Retired;
use crate::tree::Tree;
use crate::view::{State, Summary};
use crate::{Checkpoint, ReservationChanges, StorageError, View, workers};

/// Cloning is cheap, and the clone goes its own way.
#[derive(Clone, Debug)]
pub struct Ledger {
    view: View,
    /// The height of the checkpoint whose files the old eras read from.
    adopted: u64,
    retired: Retired,
    /// What has been prepared of the next block.
    open: Option<OpenBlock>,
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
    /// So many of the verdicts were [prepared](Ledger::prepare).
    pub judged_early: usize,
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
            retired: Retired::default(),
            open: None,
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
        let prepared = self.open.take();
        self.check_rules()?;
        let open = prepared.filter(|it| it.begins(source, entries, close));
        let open = open.unwrap_or_else(|| self.open_block());
        let (state, applied) = open.close(source, entries, close, &mut self.retired)?;
        self.view = View(Arc::new(state));
        self.retired.forget_old(self.view.height());
        Ok(applied)
    }

    /// Does what it can of the next [`Self::apply_from`] the log, whose entries begin with these.
    /// That call then takes less time, and has the same result whatever this one was given.
    pub fn prepare(&mut self, entries: &[Entry]) -> Result<(), ApplyError> {
        let prepared = self
            .open
            .take()
            .filter(|it| entries.starts_with(it.entries()));
        self.check_rules()?;
        let mut open = prepared.unwrap_or_else(|| self.open_block());
        open.prepare(entries, &mut self.retired)?;
        self.open = Some(open);
        Ok(())
    }

    fn check_rules(&self) -> Result<(), ApplyError> {
        let (version, height) = (self.view.next_version(), self.view.height() + 1);
        let least_release = self.view.register().least_release();
        if version > VERSION {
            Err(ApplyError::UnknownRules { version, height })
        } else if least_release > RELEASE {
            Err(ApplyError::Outdated(least_release))
        } else {
            Ok(())
        }
    }

    fn open_block(&mut self) -> OpenBlock {
        self.retired.forget_from(self.view.height());
        OpenBlock::after(&self.view)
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
        (self.retired, self.open) = Default::default();
        self.adopted = height;
        Ok(())
    }
}
