//! Every read's answer at one tip. Whatever is not in memory blocks on the disk.

use std::io;

use bytes::Bytes;
use tally_api::{
    AccountAnswer, AccountControl, Answer, BlockPage, BlockPathAnswer, Call, Cause, LedgerNote,
    MAX_ITEMS, NotesPage, NullifiersAnswer, PAGE_BYTES, PositionsPage, Refusal, Request, Response,
    pb::BlockEntry, pb::OldBlock,
};
use tally_archive::{Archive, LANDMARK_NONCES, ReadError, StoredBlock};
use tally_ledger::{Outlook, StorageError};
use tally_protocol::{
    Intent, NeverReason, NotePath, Nullifier, Outcome, Rejection, Rulebook, SignedHeader, Tag,
    encode,
};

use super::{
    history::History,
    limit::{self, ReadLimit},
    side_by_side::side_by_side,
};
use crate::machine::Tip;

/// What an entry adds to a page beyond its own bytes, at most.
const ENTRY_FRAMING_BYTES: usize = 16;

#[derive(Debug, derive_more::From)]
pub enum Failure {
    #[from]
    Refused(Refusal),
    #[from]
    Ledger(StorageError),
    /// It needs more than a quick budget. [`Answers::respond`] never says so.
    Costly,
    /// It needs the object store, and this thread may not wait for that.
    Remote,
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        Self::Refused(match error {
            ReadError::NotHereYet { .. } => Refusal::new(Cause::NotHereYet, error),
            ReadError::Io(error) if tally_files::needs_remote(&error) => return Self::Remote,
            ReadError::Io(error) => {
                tracing::warn!(%error, "cannot read the archive");
                Refusal::new(
                    Cause::Unavailable,
                    "this replica cannot read its disk or its store",
                )
            }
        })
    }
}

/// The lowest tip from which a request may be answered.
pub fn needed_height(request: &Request) -> u64 {
    match request.call {
        Call::Header { block: Some(block) }
        | Call::BlockPath { block }
        | Call::Block { block, .. }
        | Call::Transactions { block, .. } => block.max(request.min_height),
        _ => request.min_height,
    }
}

pub fn behind(height: u64, needed: u64) -> Refusal {
    let why = format!("this replica is at block {height}, and the read needs {needed}");
    Refusal::new(Cause::Behind, why)
}

/// The archive must have been given the tip's block. It may hold later ones, which no answer shows.
pub struct Answers<'a> {
    pub tip: &'a Tip,
    pub archive: &'a Archive,
}

impl Answers<'_> {
    /// Answers without waiting, either for a height or for a note.
    pub fn respond(&self, request: &Request) -> Result<Response, Failure> {
        let (height, needed) = (self.tip.header.height, needed_height(request));
        if height < needed {
            return Err(behind(height, needed).into());
        }
        let answer = self.answer(&request.call, &mut ReadLimit::full())?;
        Ok(Response::new(height, answer))
    }

    /// The tip must have reached the call's [`needed_height`].
    pub(super) fn answer(&self, call: &Call, budget: &mut ReadLimit) -> Result<Answer, Failure> {
        let Tip { header, view, .. } = self.tip;
        Ok(match call {
            Call::Genesis => {
                let rulebook = view
                    .register()
                    .rulebook()
                    .cloned()
                    .unwrap_or(Rulebook::FIRST);
                let least_release = view.register().least_release();
                Answer::Genesis(self.tip.keyring.with_rules(rulebook, least_release))
            }
            Call::Header { block } => Answer::Header(self.header(block.unwrap_or(header.height))?),
            Call::BlockPath { block } => Answer::BlockPath(BlockPathAnswer {
                tip: header.signed().clone(),
                path: self.archive.block_path(*block, header.height)?,
            }),
            Call::Block { block, from_entry } => {
                budget.spend(PAGE_BYTES)?;
                Answer::Block(self.block(*block, *from_entry)?)
            }
            Call::Account(account) => Answer::Account(AccountAnswer {
                tip: header.signed().clone(),
                proof: view.account_proof(account),
                control: match view.control_on(account) {
                    None => AccountControl::Free,
                    Some(Rejection::Frozen) => AccountControl::Frozen,
                    Some(_) => AccountControl::NoPermit,
                },
                age_ms: None,
                rulebook: None,
            }),
            Call::Nullifiers(nullifiers) => {
                Answer::Nullifiers(self.nullifiers(nullifiers, budget)?)
            }
            Call::Notes {
                tag,
                from_position,
                limit,
                ..
            } => Answer::Notes(self.mailbox(*tag, *from_position, *limit as usize, budget)?),
            Call::NotePositions { tag, from_position } => {
                budget.spend(limit::BLOCK)?;
                Answer::NotePositions(self.positions(*tag, *from_position, MAX_ITEMS)?)
            }
            Call::NotePaths(positions) => Answer::Notes(self.notes_at(positions, budget)?),
            Call::Transactions {
                account,
                block,
                from_nonce,
            } => {
                let (archive, from_nonce) = (self.archive, *from_nonce);
                let history = History {
                    archive,
                    account,
                    from_nonce,
                    budget,
                };
                Answer::Transactions(history.page(*block)?)
            }
            Call::Outcome { intent, .. } => {
                budget.spend(intent.len())?;
                Answer::Outcome(self.outcome(&self.decode(intent)?, budget)?)
            }
            Call::Submit { .. } | Call::Prove { .. } => {
                let why = "a replica only answers reads: send transactions to a gateway";
                return Err(Refusal::new(Cause::Malformed, why).into());
            }
        })
    }

    pub(super) fn decode(&self, intent: &Bytes) -> Result<Intent, Refusal> {
        Ok(Intent::decode(&self.tip.header.network, intent.clone())?)
    }

    fn header(&self, height: u64) -> Result<SignedHeader, Failure> {
        if height == self.tip.header.height {
            return Ok(self.tip.header.signed().clone());
        }
        match self
            .archive
            .read(height, |block| Ok(block.signed().clone()))
        {
            Err(error @ ReadError::NotHereYet { .. }) => Err(Failure::Refused(Refusal {
                old_block: Some(self.old_block(height)),
                ..Refusal::new(Cause::NotHereYet, error)
            })),
            read => Ok(read?),
        }
    }

    /// It needs only the chain tree, which never leaves the disk.
    pub(super) fn old_block(&self, height: u64) -> Box<OldBlock> {
        let tip = &self.tip.header;
        let hashes = self.archive.hash_with_path(height, tip.height);
        let hashes = hashes.into_iter().flatten();
        Box::new(OldBlock {
            hashes: hashes.map(|it| Bytes::copy_from_slice(&it.0)).collect(),
            tip: encode(tip.signed()).into(),
            given_up_until: self.archive.given_up_until(height).unwrap_or(0),
        })
    }

    fn block(&self, height: u64, from_entry: u32) -> Result<BlockPage, Failure> {
        let page = |block: &StoredBlock| {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            for number in from_entry as usize..block.entry_count() {
                if bytes >= PAGE_BYTES {
                    break;
                }
                let (entry, accepted) = block.entry(number)?;
                bytes += entry.len() + accepted.len() + ENTRY_FRAMING_BYTES;
                let accepted = accepted.into();
                entries.push(BlockEntry { entry, accepted });
            }
            Ok(BlockPage {
                header: block.signed().clone(),
                entries,
                entry_count: block.entry_count() as u32,
            })
        };
        match self.archive.read(height, page) {
            Err(ReadError::NotHereYet { .. }) if self.archive.given_up_until(height).is_some() => {
                let why = format!("block {height} is lost, and the operator has given it up");
                Err(Refusal::new(Cause::NotHereYet, why).into())
            }
            read => Ok(read?),
        }
    }

    fn nullifiers(
        &self,
        nullifiers: &[Nullifier],
        budget: &mut ReadLimit,
    ) -> Result<NullifiersAnswer, Failure> {
        budget.spend(self.cost_of(nullifiers.iter().copied()))?;
        let proofs = nullifiers.iter().map(|n| self.tip.view.nullifier_proof(n));
        Ok(NullifiersAnswer {
            tip: self.tip.header.signed().clone(),
            proofs: proofs.collect::<Result<_, _>>()?,
        })
    }

    fn cost_of(&self, nullifiers: impl Iterator<Item = Nullifier>) -> usize {
        let cost = |nullifier: Nullifier| match self.tip.view.is_on_disk(nullifier.era) {
            true => limit::NULLIFIER_ON_DISK,
            false => limit::RESIDENT_NULLIFIER,
        };
        nullifiers.map(cost).sum()
    }

    fn mailbox(
        &self,
        tag: Tag,
        from: u64,
        limit: usize,
        budget: &mut ReadLimit,
    ) -> Result<NotesPage, Failure> {
        let page = self.positions(tag, from, limit)?;
        budget.spend(page.positions.len() * limit::NOTE)?;
        Ok(NotesPage {
            next_position: page.next_position,
            more: page.more,
            ..self.notes_in_order(&page.positions, budget)?
        })
    }

    fn positions(&self, tag: Tag, from: u64, limit: usize) -> Result<PositionsPage, Failure> {
        let end = self.tip.header.next_position().max(from);
        let mut positions = self.archive.find_notes(tag, from..end, limit + 1)?;
        let first_left_out = positions.get(limit).copied();
        positions.truncate(limit);
        Ok(PositionsPage {
            positions,
            next_position: first_left_out.unwrap_or(end),
            more: first_left_out.is_some(),
        })
    }

    fn notes_at(&self, positions: &[u64], budget: &mut ReadLimit) -> Result<NotesPage, Failure> {
        budget.spend(positions.len() * limit::NOTE)?;
        let mut sorted = positions.to_vec();
        sorted.sort_unstable();
        sorted.dedup();
        if let Some(last) = sorted.last()
            && *last >= self.tip.header.next_position()
        {
            let why = format!("no note has taken position {last}");
            return Err(Refusal::new(Cause::NotFound, why).into());
        }
        let page = self.notes_in_order(&sorted, budget)?;
        let note = |at: &u64| page.notes[sorted.partition_point(|other| other < at)].clone();
        Ok(NotesPage {
            notes: positions.iter().map(note).collect(),
            ..page
        })
    }

    /// `positions` rise, and are all taken.
    fn notes_in_order(
        &self,
        positions: &[u64],
        budget: &mut ReadLimit,
    ) -> Result<NotesPage, Failure> {
        if !budget.is_remote() {
            return self.read_notes(positions, budget);
        }
        let mut page = self.read_notes(&[], budget)?;
        for part in side_by_side(positions, |part| {
            self.read_notes(part, &mut ReadLimit::full())
        }) {
            let part = part?;
            page.notes.extend(part.notes);
            page.blocks.extend(part.blocks);
        }
        page.blocks.dedup_by_key(|it| it.header.height);
        Ok(page)
    }

    /// One block after another.
    fn read_notes(
        &self,
        mut positions: &[u64],
        budget: &mut ReadLimit,
    ) -> Result<NotesPage, Failure> {
        let (mut notes, mut blocks) = (Vec::with_capacity(positions.len()), Vec::new());
        while let Some(first) = positions.first() {
            budget.spend(limit::BLOCK)?;
            let height = self.archive.height_of(*first)?;
            let found = (self.archive).read(height, |block| notes_in_block(block, positions))?;
            positions = &positions[found.len()..];
            notes.extend(found);
            blocks.push(self.archive.block_path(height, self.tip.header.height)?);
        }
        Ok(NotesPage {
            tip: self.tip.header.signed().clone(),
            notes,
            blocks,
            next_position: 0,
            more: false,
        })
    }

    /// The outcome, if the state alone settles it.
    pub(super) fn settled(&self, outlook: &Outlook) -> Option<Outcome> {
        match outlook {
            Outlook::Possible => Some(Outcome::Pending {
                tip: self.boxed_tip(),
            }),
            Outlook::Never(reason) => Some(self.never(*reason)),
            Outlook::NonceUsed { .. } | Outlook::NoncePassed { .. } => None,
        }
    }

    fn outcome(&self, intent: &Intent, budget: &mut ReadLimit) -> Result<Outcome, Failure> {
        budget.spend(self.cost_of(intent.nullifiers()))?;
        let outlook = self.tip.view.outlook(intent)?;
        let blocks: Vec<u64> = match &outlook {
            Outlook::NonceUsed { blocks } => blocks.clone().collect(),
            Outlook::NoncePassed { latest } => {
                let (account, nonce) = (intent.account(), intent.nonce());
                let steps = (latest.nonce - nonce).min(LANDMARK_NONCES) as usize;
                budget.spend(steps * limit::BLOCK)?;
                Vec::from_iter(self.archive.block_of_nonce(&account, nonce, latest)?)
            }
            Outlook::Possible | Outlook::Never(_) => Vec::new(),
        };
        let mut unread = None;
        for height in blocks {
            budget.spend(limit::BLOCK)?;
            match self.archive.read(height, |block| block.find(intent)) {
                Ok(Some(index)) => return self.committed(height, index, budget),
                Ok(None) => {}
                Err(error) => unread = Some(error),
            }
        }
        // "Never" is final, so it needs every one of the blocks.
        match unread {
            Some(error) => Err(error.into()),
            None => {
                Ok((self.settled(&outlook)).unwrap_or_else(|| self.never(NeverReason::NonceTaken)))
            }
        }
    }

    fn committed(
        &self,
        height: u64,
        index: usize,
        budget: &mut ReadLimit,
    ) -> Result<Outcome, Failure> {
        budget.spend(
            self.archive
                .read(height, |block| block.transaction_cost(index))?,
        )?;
        let receipt = self.archive.read(height, |block| block.receipt(index))?;
        Ok(Outcome::Committed(Box::new(receipt)))
    }

    fn never(&self, reason: NeverReason) -> Outcome {
        let tip = self.boxed_tip();
        Outcome::Never { reason, tip }
    }

    fn boxed_tip(&self) -> Box<SignedHeader> {
        Box::new(self.tip.header.signed().clone())
    }
}

/// The notes at those of the rising `positions` that are in this block, which holds the first.
fn notes_in_block(block: &StoredBlock, positions: &[u64]) -> io::Result<Vec<LedgerNote>> {
    let taken = block.positions();
    let here = positions.iter().take_while(|at| taken.contains(at));
    let indexes: Vec<_> = here.map(|at| (at - taken.start) as usize).collect();
    let mut outputs = Vec::with_capacity(indexes.len());
    for adjacent in indexes.chunk_by(|a, b| a + 1 == *b) {
        outputs.extend(block.notes(adjacent[0]..adjacent[0] + adjacent.len())?);
    }
    let note = |(output, path): (tally_protocol::Output, NotePath)| LedgerNote {
        commitment: output.commitment,
        tag: output.tag,
        sealed: output.sealed.into(),
        path,
    };
    let paths = block.note_paths(&indexes)?;
    Ok(outputs.into_iter().zip(paths).map(note).collect())
}
