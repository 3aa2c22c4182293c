//! What one transaction may take in under the balance cap, so that the planner passes over the rest.
//!
//! The cap binds only the balance that a transaction leaves, and only if it takes in others' money.

use tally_kernel::{AccountState, Note};
use tally_protocol::{AccountId, ChainTime, Fee};

use super::{notes::Entry, work::Step};

#[derive(Clone, Copy)]
pub(super) struct CapRoom {
    account: AccountId,
    fee: Option<Fee>,
    /// The cap less the balance so far. `None` with no cap.
    room: Option<i128>,
    has_income: bool,
    /// What has been taken in, after fees.
    pub gained: u64,
}

impl CapRoom {
    pub fn has_cap(&self) -> bool {
        self.room.is_some()
    }

    /// For a transaction that also pays so much.
    pub fn paying(mut self, cost: u64) -> Self {
        self.room = self.room.map(|it| it + i128::from(cost));
        self
    }

    /// Whether the note would fit next.
    pub fn fits(mut self, entry: &Entry) -> bool {
        self.take(entry)
    }

    /// Counts the note in, if it fits.
    pub fn take(&mut self, entry: &Entry) -> bool {
        self.add(entry.amount(), entry.is_income_of(&self.account))
    }

    /// The same for a capture of this amount.
    pub fn capture(&mut self, amount: u64) -> bool {
        self.add(amount, amount > 0)
    }

    fn add(&mut self, amount: u64, is_income: bool) -> bool {
        let fee = self.fee.filter(|_| is_income);
        let gain = amount - fee.map_or(0, |it| it.on(amount));
        let room = self.room.map(|it| it - i128::from(gain));
        let has_income = self.has_income || is_income;
        let fits = !has_income || room.is_none_or(|it| it >= 0);
        if fits {
            (self.room, self.has_income) = (room, has_income);
            self.gained = self.gained.saturating_add(gain);
        }
        fits
    }
}

impl Step<'_> {
    /// Whether the account is its own collector, and a claim of `note` would only sweep the same to it again.
    pub fn would_come_round(&self, note: &Note) -> bool {
        let is_bare = note.memo.is_empty() && note.return_address.is_none();
        let state = self.core.progress.state.filter(|_| is_bare);
        state.and_then(|it| self.budget(it).fee).is_some_and(|it| {
            it.collector.0 == self.core.keys.account()
                && it.on(note.amount) >= note.amount.max(it.sweep_at)
        })
    }

    /// For a transaction on `state`, by the rulebook that the wallet has.
    pub fn budget(&self, state: AccountState) -> CapRoom {
        let (progress, account) = (&self.core.progress, self.core.keys.account());
        let now_ms = ChainTime::from(progress.seen_clock_ms).measured_ms();
        let allowance = progress.allowance(self.headers.keyring(), account, now_ms);
        let cap = allowance.as_ref().and_then(|it| it.tier.balance_cap);
        CapRoom {
            account,
            fee: allowance.and_then(|it| it.fee),
            room: cap.map(|it| i128::from(it) - i128::from(state.balance)),
            has_income: false,
            gained: 0,
        }
    }
}
