//! Keeps two devices that run different forms of one payroll from both paying a row.
//!
//! A payout checks its rows against the account's history, and they may only be built on the state
//! that it checked. Whoever wins the next nonce makes the other device read that transaction first.
//! If it holds payout rows, that device's own rows are stopped until it has checked them again.

use super::{OpenWallet, Placed, Terms};
use crate::{Action, Error, Key, Settled, Wallet, payout::payout_of};

#[derive(Default)]
pub(super) struct PayoutGuard {
    /// Every row that may be unfinished.
    pub rows: Vec<Key>,
    /// How many transactions with payout rows have come from elsewhere.
    rivals: u64,
}

/// The history that a payout's rows were checked against.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct CheckedHistory(u64);

fn is_row_of(payout: Option<&str>, key: &Key) -> bool {
    payout.is_some() && payout_of(key) == payout
}

impl PayoutGuard {
    pub fn note(&mut self, unfinished: Option<&str>, key: &Key) {
        self.rows
            .extend(is_row_of(unfinished, key).then(|| key.clone()));
    }

    pub fn inspect(&mut self, settled: &Settled, wallet: &mut Wallet) {
        if !settled.own && settled.orders.iter().any(|it| payout_of(&it.key).is_some()) {
            self.rivals += 1;
            self.rows
                .drain(..)
                .for_each(|key| _ = wallet.withdraw(&key));
        }
    }
}

impl OpenWallet {
    /// Take this before the rows are checked.
    pub(crate) async fn payout_history(&self) -> Result<CheckedHistory, Error> {
        self.with(|driver| Ok(CheckedHistory(driver.guards.payouts.rivals)))
            .await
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
            Ok((name, driver.place(rows, Terms::default())?))
        })
        .await
    }

    /// `None` if the rows must be checked again.
    pub(crate) async fn place_rows(
        &self,
        rows: Vec<(Key, Action)>,
        checked: CheckedHistory,
    ) -> Result<Option<Vec<Placed>>, Error> {
        self.with(move |driver| {
            if checked != CheckedHistory(driver.guards.payouts.rivals) {
                return Ok(None);
            }
            let keys: Vec<_> = rows.iter().map(|(key, _)| key.clone()).collect();
            let placed = driver.place(rows, Terms::RETRY)?;
            keys.iter().for_each(|key| driver.wallet.keep_local(key));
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
