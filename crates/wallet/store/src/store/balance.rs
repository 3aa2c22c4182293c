//! What the account holds, and what is on its way.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tally_kernel::Note;
use tally_protocol::{AccountId, ChainTime, Keyring};

use super::{Book, Fate, Store, holds::HoldEnd, write::put};
use crate::{Action, Error, HeldNote, Order, Progress, Schedule};

const STOP: &str = "stop";

/// A control of the operator's under which the account can neither pay nor claim.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    #[error("the operator has frozen it")]
    Frozen,
    #[error("it needs the operator's permit to open")]
    NoPermit,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Balance {
    /// In the account.
    pub balance: u64,
    /// In notes that wait for it. A payment claims them by itself when it needs them.
    pub unclaimed: u64,
    pub unclaimed_notes: u64,
    /// The part of `unclaimed` that its senders may take back until it is claimed.
    pub revocable: u64,
    /// For payments with no outcome yet. They may still take this from the account.
    pub set_aside: u64,
    /// In reclaimable notes that it sent and that nobody has claimed.
    pub reclaimable: u64,
    pub height: u64,
    /// Sent or received in blocks that the network has lost. The history names them.
    pub lost_payments: u64,
    /// See [`Book::statements_void_after`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statements_void_after: Option<u64>,
    /// What new payments can count on: the balance and the final notes, less what is set aside, and
    /// less what its tier would refuse or charge.
    pub spendable: u64,
    /// As of the last read of the account. While it is set, nothing is spendable.
    pub stopped_by: Option<Stop>,
    /// In holds that it has given, and that have not ended.
    pub held: u64,
    /// The same for mandates, which it can cancel.
    pub mandated: u64,
    /// Unreadable notes that a restore was cut off from searching. Any of them may be a payment to the
    /// address of a lost rotation, which only a repeat of the restore can find.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsearched_notes: Option<u64>,
    /// What its tier will charge on `unclaimed`.
    #[serde(skip)]
    pub fees: u64,
}

impl Balance {
    pub(crate) fn of<'a>(
        book: &Book,
        keyring: &Keyring,
        account: AccountId,
        progress: &Progress,
        open_notes: impl Iterator<Item = &'a Arc<HeldNote>>,
        unfinished: impl Iterator<Item = &'a Order>,
    ) -> Result<Self, Error> {
        book.check_whole()?;
        let costs = unfinished.map(|it| it.action.cost());
        let mut sums = Self {
            balance: progress.state.map_or(0, |state| state.balance),
            set_aside: costs.fold(0, u64::saturating_add),
            height: progress.seen.height,
            lost_payments: book.count_lost()?,
            statements_void_after: book.statements_void_after()?,
            stopped_by: book.stop()?,
            unsearched_notes: Some(book.notes_that_await_the_phrase()?.len() as u64)
                .filter(|it| *it > 0),
            ..Self::default()
        };
        let now_ms = ChainTime::from(progress.seen_clock_ms).measured_ms();
        let (allowance, mut income) = (progress.allowance(keyring, account, now_ms), Vec::new());
        for held in open_notes {
            let (note, mut is_claimable) = (&held.note, held.note.recipient == account);
            if let Some(hold) = note.hold() {
                if is_claimable {
                    continue;
                }
                let end = book.hold_end(held.position)?;
                is_claimable = end == Some(HoldEnd::Expired);
                if end.is_none() {
                    let sum = if hold.is_cancellable {
                        &mut sums.mandated
                    } else {
                        &mut sums.held
                    };
                    *sum = sum.saturating_add(note.amount);
                }
            }
            if is_claimable {
                sums.unclaimed = sums.unclaimed.saturating_add(note.amount);
                sums.unclaimed_notes += 1;
                let is_income = note.recipient == account && note.change_of().is_none();
                if let Some(fee) = allowance
                    .as_ref()
                    .and_then(|it| it.fee)
                    .filter(|_| is_income)
                {
                    sums.fees = sums.fees.saturating_add(fee.on(note.amount));
                }
                if note.reclaim().is_some() {
                    sums.revocable = sums.revocable.saturating_add(note.amount);
                } else if is_income {
                    income.push(note.amount);
                }
            } else if note.reclaim().is_some() {
                sums.reclaimable = sums.reclaimable.saturating_add(note.amount);
            }
        }
        for (action, _) in book.unlocated_orders(progress)? {
            let sum = match &action {
                Action::Hold(it) if matches!(it.schedule, Schedule::Firm(_)) => &mut sums.held,
                Action::Hold(_) => &mut sums.mandated,
                Action::Pay(it) if it.reclaim_after.is_some() && it.to.account != account => {
                    &mut sums.reclaimable
                }
                _ => continue,
            };
            *sum = sum.saturating_add(action.cost());
        }
        if sums.stopped_by.is_none() {
            let mut total = sums.balance.saturating_add(sums.unclaimed - sums.revocable);
            if let Some(allowance) = allowance {
                let own = income.iter().copied().fold(total, u64::saturating_sub);
                total = allowance.spendable(own, income);
            }
            sums.spendable = total.saturating_sub(sums.set_aside);
        }
        Ok(sums)
    }

    /// What new payments can spend, if no balance cap keeps a note from them.
    pub fn available(&self) -> u64 {
        let held = self.balance.saturating_add(self.unclaimed);
        held.saturating_sub(self.fees)
            .saturating_sub(self.set_aside)
    }

    /// What new payments can spend, if they are made in the order of these `costs`.
    pub(crate) fn available_for(&self, book: &Book, costs: &[u64]) -> Result<u64, Error> {
        let (progress, account) = (book.progress()?, book.address()?.account);
        let now_ms = ChainTime::from(progress.seen_clock_ms).measured_ms();
        let allowance = progress.allowance(&book.network()?.keyring, account, now_ms);
        let Some(allowance) = allowance.filter(|it| it.tier.balance_cap.is_some()) else {
            return Ok(self.available());
        };
        let is_income =
            |it: &&Note| it.recipient == account && it.hold().is_none() && it.change_of().is_none();
        let notes = book.open_notes()?;
        let income = Vec::from_iter(
            notes
                .iter()
                .map(|it| &it.note)
                .filter(is_income)
                .map(|it| it.amount),
        );
        let all = self.balance.saturating_add(self.unclaimed);
        let own = income.iter().copied().fold(all, u64::saturating_sub);
        let stop = allowance.stops_at(own, &income, &[&[self.set_aside], costs].concat());
        let at_hand = stop.map_or(u64::MAX, |it| it.saturating_sub(self.set_aside));
        Ok(self.available().min(at_hand))
    }

    /// For payments that share one transaction.
    pub(crate) fn check_covers(&self, book: &Book, needed: u128) -> Result<(), Error> {
        match self.available_for(book, &[needed.try_into().unwrap_or(u64::MAX)])? {
            available if needed > available.into() => Err(Error::Short { needed, available }),
            _ => Ok(()),
        }
    }
}

impl Store {
    pub(crate) fn set_stop(&mut self, stop: Option<Stop>) -> Result<(), Error> {
        match std::mem::replace(&mut self.stop, stop) == stop {
            true => Ok(()),
            false => put(&self.book.connection, STOP, &stop),
        }
    }
}

impl Book {
    pub(super) fn stop(&self) -> Result<Option<Stop>, Error> {
        Ok(self.optional_setting(STOP)?.flatten())
    }

    pub fn balance(&self) -> Result<Balance, Error> {
        let _snapshot = self.snapshot()?;
        let (account, notes) = (self.address()?.account, self.open_notes()?);
        let pending = self.pending_orders()?;
        let unfinished = pending.iter().map(|it| &it.order);
        let (keyring, progress) = (self.network()?.keyring, self.progress()?);
        Balance::of(self, &keyring, account, &progress, notes.iter(), unfinished)
    }

    /// The committed orders whose notes the file does not hold yet, since a receipt gives no position.
    /// Each has its first note.
    pub(super) fn unlocated_orders(
        &self,
        progress: &Progress,
    ) -> Result<Vec<(Action, Option<Note>)>, Error> {
        let nonces = Vec::from_iter(progress.unlocated.iter().map(|(_, nonce)| *nonce));
        let mut actions = Vec::new();
        if let Some(first) = nonces.iter().min() {
            self.find_newest_order(|order| {
                let Fate::Committed(commit) = &order.fate else {
                    return None;
                };
                if nonces.contains(&commit.nonce) {
                    actions.push((order.action.clone(), commit.note.clone()));
                }
                (commit.nonce < *first).then_some(())
            })?;
        }
        Ok(actions)
    }

    pub(super) fn open_notes(&self) -> Result<Vec<Arc<HeldNote>>, Error> {
        self.bodies(
            "SELECT body FROM open_notes CROSS JOIN notes USING (position)",
            [],
        )
    }
}
