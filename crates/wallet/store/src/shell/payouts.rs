//! Keeps two devices that run different forms of one payroll from both paying a row.
//!
//! A payout checks its rows against the account's history, and they may only be built on the state
//! that it checked. Whoever wins the next nonce makes the other device read that transaction first.
//! If it holds rows under the same name or for the same people, that device's own rows are stopped
//! until it has checked them again. So they are when it voids a key under that name, whose row may
//! have moved, and when the network has lost blocks.

use std::collections::HashSet;

use tally_protocol::AccountId;

use super::{OpenWallet, Placed, Prepared, driver::Driver, folded};
use crate::{Action, Done, Error, Key, Order, Settled, Wallet, payout::payout_of};

#[derive(Default)]
pub(super) struct PayoutGuard {
    /// Every row that may be unfinished.
    pub rows: Vec<Key>,
    /// Of the payouts that have been checked or resumed.
    names: HashSet<String>,
    recipients: HashSet<AccountId>,
    history: CheckedHistory,
}

/// The history that a payout's rows were checked against.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct CheckedHistory {
    /// How many transactions from elsewhere have held rows that its check would have looked at.
    pub rivals: u64,
    /// How many have voided a key under its name.
    pub voids: u64,
    pub losses: u64,
}

fn is_row_of(payout: Option<&str>, key: &Key) -> bool {
    payout.is_some() && payout_of(key) == payout
}

fn recipient(action: &Action) -> Option<AccountId> {
    match action {
        Action::Pay(payment) => Some(payment.to.account),
        _ => None,
    }
}

impl PayoutGuard {
    /// Whether `order` is a row of the `unfinished` payout.
    pub fn resume(&mut self, unfinished: Option<&str>, order: &Order) -> bool {
        let is_row = is_row_of(unfinished, &order.key);
        if is_row {
            self.names
                .extend(unfinished.filter(|_| self.rows.is_empty()).map(folded));
            self.recipients.extend(recipient(&order.action));
            self.rows.push(order.key.clone());
        }
        is_row
    }

    pub fn inspect(&mut self, settled: &Settled, wallet: &mut Wallet) {
        if settled.own || self.names.is_empty() {
            return;
        }
        let has_our_name =
            |key: &Key| payout_of(key).is_some_and(|it| self.names.contains(&folded(it)));
        let is_rival = |done: &Done| {
            let is_for_ours =
                recipient(&done.action).is_some_and(|it| self.recipients.contains(&it));
            (is_for_ours && payout_of(&done.key).is_some()) || has_our_name(&done.key)
        };
        if settled.orders.iter().any(is_rival) {
            self.history.rivals += 1;
        } else if settled.voided.iter().any(has_our_name) {
            self.history.voids += 1;
        } else {
            return;
        }
        self.withdraw_rows(wallet);
    }

    pub fn blocks_were_lost(&mut self, wallet: &mut Wallet) {
        self.history.losses += 1;
        self.withdraw_rows(wallet);
    }

    fn withdraw_rows(&mut self, wallet: &mut Wallet) {
        (self.rows.drain(..)).for_each(|key| _ = wallet.withdraw(&key));
    }
}

impl OpenWallet {
    /// Take this before the rows are checked.
    pub(crate) async fn payout_history(
        &self,
        name: &str,
        recipients: Vec<AccountId>,
    ) -> Result<CheckedHistory, Error> {
        let name = folded(name);
        self.with(|driver| {
            let guard = &mut driver.guards.payouts;
            guard.names.insert(name);
            guard.recipients.extend(recipients);
            Ok(guard.history)
        })
        .await
    }

    /// Rows that have their receipts may then be unpaid. A wallet that has stopped reads no more.
    pub(crate) async fn has_lost_blocks_since(&self, checked: CheckedHistory) -> bool {
        let losses = self.with(|driver| Ok(driver.guards.payouts.history.losses));
        losses.await.is_ok_and(|it| it > checked.losses)
    }

    /// The unfinished payout's name, and the rows that it has left in the wallet. It is one job, or
    /// a row that ended in between would be taken as new.
    pub(crate) async fn resume_rows(&self) -> Result<(Option<String>, Vec<Placed>), Error> {
        self.with(|driver| {
            let (name, orders) = (
                driver.store.book().unfinished_payout()?,
                driver.store.book().pending_orders()?,
            );
            let rows = orders
                .into_iter()
                .filter(|it| is_row_of(name.as_deref(), &it.order.key));
            let rows = rows.map(|it| (it.order.key, it.order.action)).collect();
            Ok((name, driver.place_locally(rows, Prepared::default())?))
        })
        .await
    }

    /// `None` if the rows must be checked again.
    pub(crate) async fn place_rows(
        &self,
        rows: Vec<(Key, Action)>,
        checked: CheckedHistory,
        prepared: Prepared,
    ) -> Result<Option<Vec<Placed>>, Error> {
        self.with(move |driver| {
            if checked != driver.guards.payouts.history {
                return Ok(None);
            }
            let keys = Vec::from_iter(rows.iter().map(|(key, _)| key.clone()));
            let placed = driver.place_locally(rows, prepared)?;
            driver.guards.payouts.rows.extend(keys);
            Ok(Some(placed))
        })
        .await
    }

    pub(crate) async fn set_unfinished_payout(&self, name: Option<String>) -> Result<(), Error> {
        self.with(move |driver| {
            if name.is_none() {
                driver.guards.payouts.rows = Vec::new();
            }
            driver.store.set_unfinished_payout(name.as_deref())
        })
        .await
    }
}

impl Driver {
    /// A payout never calls a row failed, so it voids none.
    fn place_locally(
        &mut self,
        rows: Vec<(Key, Action)>,
        prepared: Prepared,
    ) -> Result<Vec<Placed>, Error> {
        let keys = Vec::from_iter(rows.iter().map(|(key, _)| key.clone()));
        let placed = self.place(rows, prepared)?;
        keys.iter().for_each(|key| self.wallet.keep_local(key));
        Ok(placed)
    }
}
