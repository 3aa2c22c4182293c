//! Keeps two devices that run different forms of one payroll from both paying a row.
//!
//! A payout checks its rows against the account's history, and they may only be built on the state
//! that it checked. Whoever wins the next nonce makes the other device read that transaction first.
//! If it holds rows under the same name or for the same people, that device's own rows are stopped
//! until it has checked them again. So they are when it voids a key under that name, whose row may
//! have moved, and when the network has lost blocks.

use tally_protocol::AccountId;

use super::{OpenWallet, Placed, Prepared, Terms, driver::Driver};
use crate::{Action, CheckedHistory, Error, Key, payout_of};

fn is_row_of(payout: Option<&str>, key: &Key) -> bool {
    payout.is_some() && payout_of(key) == payout
}

impl OpenWallet {
    /// Take this before the rows are checked.
    pub(crate) async fn payout_history(
        &self,
        name: &str,
        recipients: Vec<AccountId>,
    ) -> Result<CheckedHistory, Error> {
        let name = name.to_owned();
        self.with(move |driver| Ok(driver.wallet.watch_payout(&name, recipients)))
            .await
    }

    /// Rows that have their receipts may then be unpaid. A wallet that has stopped reads no more.
    pub(crate) async fn has_lost_blocks_since(&self, checked: CheckedHistory) -> bool {
        let losses = self.with(|driver| Ok(driver.wallet.checked_history().losses));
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
            Ok((
                name,
                driver.place_locally(rows, Prepared::new(Terms::default()))?,
            ))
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
            if checked != driver.wallet.checked_history() {
                return Ok(None);
            }
            driver.place_locally(rows, prepared).map(Some)
        })
        .await
    }

    pub(crate) async fn set_unfinished_payout(&self, name: Option<String>) -> Result<(), Error> {
        self.with(move |driver| driver.store.set_unfinished_payout(name.as_deref()))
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
        let placed = self.place(
            rows,
            Prepared {
                are_rows: true,
                ..prepared
            },
        )?;
        keys.iter().for_each(|key| self.wallet.keep_local(key));
        Ok(placed)
    }
}
