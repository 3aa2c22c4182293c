//! The replicas' state machine, run again over the same entries.

use std::path::Path;

use anyhow::{Context, Result};
use tally_ledger::{Checkpoints, DEFAULT_RESIDENT_ERAS, Ledger, Source, Verdict};
use tally_protocol::JudgedEntry;
use tally_protocol::{Block, Close, Entry, Genesis, Header};
use tempfile::TempDir;

use crate::held_back::Rejections;

/// Old eras go to a scratch folder after this many notes, so that a long chain fits in memory.
const NOTES_BETWEEN_SPILLS: u64 = 1 << 24;

pub(crate) struct Replay {
    ledger: Ledger,
    scratch: Option<(Checkpoints, Option<TempDir>)>,
    spilled_at: u64,
    pub held_back: Rejections,
}

impl Replay {
    pub fn new(at_genesis: Ledger) -> Self {
        Self {
            ledger: at_genesis,
            scratch: None,
            spilled_at: NOTES_BETWEEN_SPILLS * DEFAULT_RESIDENT_ERAS as u64,
            held_back: Rejections::default(),
        }
    }

    pub fn from_checkpoint(genesis: Genesis, dir: &Path) -> Result<Self> {
        let checkpoints = Checkpoints::open(dir)?;
        let latest = checkpoints.latest();
        let latest = latest.with_context(|| format!("{} holds no checkpoint", dir.display()))?;
        Ok(Self {
            ledger: Ledger::from_checkpoint(genesis, latest)?,
            spilled_at: latest.header().next_position(),
            scratch: Some((checkpoints, None)),
            held_back: Rejections::default(),
        })
    }

    pub fn header(&self) -> &Header {
        self.ledger.view().header()
    }

    /// Returns the part of the block that is not what the rules give, if there is one.
    pub fn apply(&mut self, block: &Block) -> Result<Option<&'static str>> {
        let header = &block.signed.header;
        let entries: Vec<Entry> = block
            .entries
            .iter()
            .map(|judged| judged.entry.clone())
            .collect();
        let close = Close::of(self.ledger.view().genesis(), self.header(), header);
        let applied =
            self.ledger
                .apply_from(&Source::of_block(&block.entries), &entries, &close)?;
        let agrees = |(judged, verdicts): (&JudgedEntry, &Vec<Verdict>)| {
            let accepted = (0..verdicts.len()).map(|index| judged.is_accepted(index));
            verdicts.iter().map(Verdict::is_ok).eq(accepted)
        };
        if !block.entries.iter().zip(&applied.verdicts).all(agrees) {
            return Ok(Some("choice of transactions"));
        }
        let intents = entries.iter().flat_map(Entry::intents);
        for (intent, verdict) in intents.zip(applied.verdicts.iter().flatten()) {
            self.held_back.enter(intent, *verdict);
        }
        if header.next_position() >= self.spilled_at + NOTES_BETWEEN_SPILLS {
            self.spill()
                .context("could not move old eras to a scratch folder")?;
        }
        Ok(difference(&applied.header, header))
    }

    fn spill(&mut self) -> Result<()> {
        let (checkpoints, _) = match &mut self.scratch {
            Some(scratch) => scratch,
            None => {
                let dir = TempDir::with_prefix("tally-audit-")?;
                self.scratch
                    .insert((Checkpoints::open(dir.path())?, Some(dir)))
            }
        };
        let checkpoint = checkpoints.write(self.ledger.view(), Vec::new())?;
        self.ledger.adopt(&checkpoint)?;
        self.spilled_at = checkpoint.header().next_position();
        Ok(checkpoints.prune()?)
    }
}

fn difference(ours: &Header, theirs: &Header) -> Option<&'static str> {
    let parts = [
        ("parent", ours.parent == theirs.parent),
        ("account root", ours.account_root == theirs.account_root),
        (
            "nullifier root",
            ours.nullifier_root == theirs.nullifier_root,
        ),
        ("note root", ours.note_root == theirs.note_root),
        (
            "transaction root",
            ours.transaction_root == theirs.transaction_root,
        ),
        ("chain root", ours.chain_root == theirs.chain_root),
        ("header", ours == theirs),
    ];
    parts
        .into_iter()
        .find_map(|(part, same)| (!same).then_some(part))
}
