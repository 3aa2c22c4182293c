//! An account's transactions, for a wallet that is walking back through its records.

use tally_api::{CommittedTransaction, PAGE_BYTES, TransactionsPage};
use tally_archive::{Archive, ReadError, Turns};
use tally_protocol::{AccountId, FIRST_VERSION, encode};

use super::{
    Failure,
    limit::{self, ReadLimit},
};

/// Version 1 blocks have no links. The search for the one before is blind, and ends after this
/// many blocks without the account.
const LONGEST_GAP: u64 = 120;

pub struct History<'a> {
    pub archive: &'a Archive,
    pub account: &'a AccountId,
    pub from_nonce: u64,
    pub budget: &'a mut ReadLimit,
}

/// What one block adds to a page.
struct Part {
    transactions: Vec<CommittedTransaction>,
    is_whole: bool,
}

impl History<'_> {
    /// The transactions in block `height`, after those of as many whole earlier blocks as fit.
    pub fn page(mut self, mut height: u64) -> Result<TransactionsPage, Failure> {
        let Some(mut turns) = self.turns_in(height)? else {
            return Ok(TransactionsPage {
                transactions: Vec::new(),
                more: false,
                earlier_block: None,
            });
        };
        let mut bytes = 0;
        let Part {
            transactions,
            is_whole,
        } = self.read(height, &turns, &mut bytes)?;
        let mut parts = vec![transactions];
        while is_whole
            && turns.nonces.start > self.from_nonce.max(1)
            && let Some((earlier, before, transactions)) =
                self.step_back(height, &turns, &mut bytes)?
        {
            parts.push(transactions);
            (height, turns) = (earlier, before);
        }
        let begins_inside = self.from_nonce > turns.nonces.start && self.has_links(height)?;
        Ok(TransactionsPage {
            transactions: parts.into_iter().rev().flatten().collect(),
            more: !is_whole,
            earlier_block: begins_inside.then_some(height).or(turns.earlier_block),
        })
    }

    /// The block before, unless it does not fit or is not here. The wallet then asks for it itself.
    fn step_back(
        &mut self,
        height: u64,
        turns: &Turns,
        bytes: &mut usize,
    ) -> Result<Option<(u64, Turns, Vec<CommittedTransaction>)>, Failure> {
        if *bytes >= PAGE_BYTES || self.budget.is_spent() {
            return Ok(None);
        }
        self.budget.spend(limit::BLOCK)?;
        let found = match self.archive.follow_link(self.account, height, turns) {
            Ok(None) => self.search_before(height)?,
            Err(ReadError::NotHereYet { height: missing }) if missing != height => None,
            linked => linked?,
        };
        let Some((earlier, before)) = found else {
            return Ok(None);
        };
        let part = self.read(earlier, &before, bytes)?;
        Ok(part
            .is_whole
            .then_some((earlier, before, part.transactions)))
    }

    fn search_before(&mut self, height: u64) -> Result<Option<(u64, Turns)>, Failure> {
        for earlier in (height.saturating_sub(LONGEST_GAP)..height).rev() {
            match self.turns_in(earlier) {
                Ok(Some(turns)) => return Ok(Some((earlier, turns))),
                Ok(None) => {}
                Err(Failure::Refused(_)) => break,
                Err(failure) => return Err(failure),
            }
        }
        Ok(None)
    }

    /// Ends early, but never empty, once the page is full or the budget spent.
    fn read(&mut self, height: u64, turns: &Turns, bytes: &mut usize) -> Result<Part, Failure> {
        let skipped = self.from_nonce.saturating_sub(turns.nonces.start);
        let wanted = turns.indexes.get(skipped as usize..).unwrap_or_default();
        let mut transactions = Vec::new();
        for &index in wanted {
            if !transactions.is_empty() && (*bytes >= PAGE_BYTES || self.budget.is_spent()) {
                break;
            }
            let cost = self
                .archive
                .read(height, |block| block.transaction_cost(index))?;
            self.budget.spend(cost + limit::NOTE)?;
            let found = self.archive.read(height, |block| {
                Ok(CommittedTransaction {
                    intent: block.intent(index)?.bytes().clone(),
                    receipt: block.receipt(index)?,
                    first_note: block.first_note(index)?,
                })
            })?;
            *bytes += found.intent.len() + encode(&(&found.receipt, &found.first_note)).len();
            transactions.push(found);
        }
        Ok(Part {
            is_whole: transactions.len() == wanted.len(),
            transactions,
        })
    }

    fn turns_in(&mut self, height: u64) -> Result<Option<Turns>, Failure> {
        self.budget.spend(limit::BLOCK)?;
        Ok(self
            .archive
            .read(height, |block| block.turns(self.account))?)
    }

    fn has_links(&self, height: u64) -> Result<bool, ReadError> {
        (self.archive).read(height, |block| Ok(block.header().version != FIRST_VERSION))
    }
}
