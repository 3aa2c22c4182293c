//! Takes a chain's blocks in order, from wherever they come.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_ledger::Ledger;
use tally_node::funded;
use tally_node::progress::{Job, Unit};
use tally_proof::Verifier;
use tally_protocol::{Block, Entry, FundedAccount, Keyring};

use crate::Report;
use crate::accounts::Accounts;
use crate::books::Books;
use crate::replay::Replay;

pub struct Auditor {
    keyring: Keyring,
    verifier: Verifier,
    books: Books,
    /// `None` once a block has differed, as every later one then would.
    replay: Option<Replay>,
}

impl Auditor {
    /// Fails unless `funded` is the list that genesis names.
    pub fn new(keyring: Keyring, funded: Vec<FundedAccount>) -> Result<Self> {
        let accounts = Accounts::of(&funded);
        let ledger = Ledger::from_genesis(keyring.genesis().clone(), funded)?;
        Ok(Self::starting(keyring, accounts, Replay::new(ledger)))
    }

    /// The same from the list's file, of which it holds little at a time.
    pub fn from_funded_file(keyring: Keyring, path: &Path) -> Result<Self> {
        let (genesis, mut accounts) = (keyring.genesis(), Accounts::of(&[]));
        let job = Job::begin(
            "reading the funded accounts",
            Unit::Bytes,
            genesis.funding().accounts * size_of::<FundedAccount>() as u64,
        );
        funded::scan(path, genesis, |rows| {
            accounts.fund(&rows);
            job.add(size_of_val(&*rows) as u64);
        })?;
        let ledger = Ledger::from_sorted_funding(genesis.clone(), funded::in_parts(path))?;
        Ok(Self::starting(keyring, accounts, Replay::new(ledger)))
    }

    /// Takes the checkpoint in `dir` on trust, and may write later ones there. The blocks before it
    /// must have left the funded accounts as they were.
    pub fn from_checkpoint(keyring: Keyring, funded: &[FundedAccount], dir: &Path) -> Result<Self> {
        let replay = Replay::from_checkpoint(keyring.genesis().clone(), dir)?;
        Ok(Self::starting(keyring, Accounts::of(funded), replay))
    }

    fn starting(keyring: Keyring, accounts: Accounts, replay: Replay) -> Self {
        Self {
            verifier: Verifier::new(keyring.genesis().clone()),
            books: Books::new(&keyring, accounts, replay.header()),
            keyring,
            replay: Some(replay),
        }
    }

    pub fn report(&self) -> &Report {
        &self.books.report
    }

    /// Checks the next block. A violation goes into the report; an error
    /// means that the audit cannot go on.
    pub fn check(&mut self, block: &Block) -> Result<()> {
        let (height, next) = (block.signed.header.height, self.report().height + 1);
        ensure!(
            height == next,
            "block {height} came in place of block {next}"
        );
        for judged in &block.entries {
            if let Entry::Directive(signed) = &judged.entry {
                // One that the authority did not sign is reported among the bad proofs.
                _ = signed.to_charter().map(|it| self.keyring.adopt(&it));
            }
        }
        let (difference, (bad_proofs, entered)) = rayon::join(
            || {
                self.replay
                    .as_mut()
                    .map_or(Ok(None), |replay| replay.apply(block))
            },
            || {
                rayon::join(
                    || bad_proofs(&self.keyring, &self.verifier, block),
                    || self.books.enter(block),
                )
            },
        );
        entered.context("could not keep old nullifiers in a scratch file")?;
        let report = &mut self.books.report;
        if let Some(replay) = &self.replay {
            report.held_back = replay.held_back.counts;
        }
        for what in bad_proofs {
            report.flag(|it| &mut it.bad_proofs, format_args!("{what}"));
        }
        if let Some(part) = difference? {
            let what = format_args!("its {part} is not what the rules give");
            report.flag(|it| &mut it.wrong_blocks, what);
            self.replay = None;
        }
        Ok(())
    }
}

fn bad_proofs(keyring: &Keyring, verifier: &Verifier, block: &Block) -> Vec<String> {
    let entries = block
        .entries
        .par_iter()
        .enumerate()
        .filter_map(|(index, judged)| {
            let error = verifier.verify_entry(judged.entry.clone()).err()?;
            Some(format!("entry {index}: {error}"))
        });
    let mut bad: Vec<String> = entries.collect();
    bad.extend(
        block
            .signed
            .clone()
            .check(keyring)
            .err()
            .map(|error| error.to_string()),
    );
    bad
}
