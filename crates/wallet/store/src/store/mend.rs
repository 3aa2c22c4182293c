//! Holds a migrated file's committed orders against the records of its transactions, once.
//!
//! A version 4 program took a void for a rotation under the voided key, and so passed over a later
//! payment under that key. Files before version 5 have no statement, and before version 6 damage to
//! a row that only finds others went unseen. Only the keys open a record.

use std::ops::ControlFlow;

use tally_protocol::{Genesis, Intent};

use super::{
    Book, Fate, StoredOrder,
    rows::{Mark, StoredTransaction, Transacted, column},
    write::{forget_committed, put, put_transacted, run},
};
use crate::{Action, Error, Keys, Recorded, shell::request_of};

/// The setting that a migration leaves for this.
pub(super) const UNCHECKED: &str = "unchecked";

impl Book {
    pub(super) fn mend(&self, keys: &Keys) -> Result<(), Error> {
        if self.optional_setting::<()>(UNCHECKED)?.is_none() {
            return Ok(());
        }
        let db = self.connection.unchecked_transaction()?;
        let genesis = self.network()?.keyring;
        if !self.agrees_with_records(&genesis, keys)? {
            let mut committed_keys = 0;
            forget_committed(&db)?;
            db.execute_batch("DELETE FROM paid_requests; DELETE FROM statement;")?;
            _ = self.read_records(&genesis, keys, |transacted| {
                committed_keys += put_transacted(&db, &genesis, transacted)?;
                Ok(ControlFlow::Continue(()))
            })?;
            let mark = Mark {
                committed_keys,
                ..self.setting("mark")?
            };
            put(&db, "mark", &mark)?;
        }
        run(&db, "DELETE FROM settings WHERE name = ?", [UNCHECKED])?;
        Ok(db.commit()?)
    }

    /// Until [`mend`](Self::mend) has had the keys, a payment that was passed over shows only as an
    /// output that no order has.
    pub(super) fn check_lacks_no_payment(&self) -> Result<(), Error> {
        if self.optional_setting::<()>(UNCHECKED)?.is_none() {
            return Ok(());
        }
        let (network, mut outputs) = (self.network()?.keyring.network(), 0);
        let mut query = self.connection.prepare("SELECT body FROM transactions")?;
        for stored in query.query_and_then([], |row| column(row, 0))? {
            let StoredTransaction { intent, .. } = stored?;
            let intent = Intent::decode(&network, intent.into()).or(Err(Error::Damaged))?;
            outputs += intent.outputs().count();
        }
        let orders = self.bodies::<StoredOrder>("SELECT body FROM orders WHERE committed", [])?;
        let is_payment = |it: &&StoredOrder| matches!(it.action, Action::Pay(_));
        let payments = orders.iter().filter(is_payment).count();
        (payments >= outputs).then_some(()).ok_or(Error::NotRead)
    }

    fn agrees_with_records(&self, genesis: &Genesis, keys: &Keys) -> Result<bool, Error> {
        let mut count = 0;
        let read = self.read_records(genesis, keys, |transacted| {
            if !self.has_look_ups_of(transacted)? {
                return Ok(ControlFlow::Break(()));
            }
            for done in transacted.orders {
                match self.order(&done.key)?.map(|it| it.fate) {
                    Some(Fate::Committed(it)) if it.nonce == transacted.intent.nonce() => {
                        count += 1
                    }
                    _ => return Ok(ControlFlow::Break(())),
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(read.is_continue() && count == self.count_committed_keys()?)
    }

    /// Whether the statement lists it, and its voids and the requests that it paid can be found.
    fn has_look_ups_of(&self, transacted: &Transacted) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM statement WHERE nonce = ? AND time_ms = ?";
        let mut has_all =
            self.exists(sql, [transacted.intent.nonce(), transacted.block.time_ms])?;
        for key in transacted.voided {
            has_all &= self.is_voided(key)?;
        }
        for done in transacted.orders {
            if let Some(request) = request_of(&done.action) {
                let payments = self.payments_of_request(&request)?;
                has_all &= payments.iter().any(|it| it.key == done.key);
            }
        }
        Ok(has_all)
    }

    /// Oldest first. A transaction that is missing would take its keys with it, so that is damage.
    fn read_records(
        &self,
        genesis: &Genesis,
        keys: &Keys,
        mut take: impl FnMut(&Transacted) -> Result<ControlFlow<()>, Error>,
    ) -> Result<ControlFlow<()>, Error> {
        let sql = "SELECT body FROM transactions ORDER BY nonce";
        let (mut query, mut nonce, mut generation) = (self.connection.prepare(sql)?, 0, 0);
        for stored in query.query_and_then([], |row| column(row, 0))? {
            let StoredTransaction { intent, receipt } = stored?;
            let intent = Intent::decode(&genesis.network(), intent.into()).ok();
            let intent = intent.filter(|it| it.nonce() == nonce + 1);
            let intent = intent.ok_or(Error::Damaged)?;
            let recorded =
                Recorded::read(genesis, keys, generation, &intent).ok_or(Error::Damaged)?;
            (nonce, generation) = (nonce + 1, recorded.generation);
            let transacted = Transacted {
                intent: &intent,
                block: &receipt.block.header,
                orders: &recorded.orders,
                voided: &recorded.voided,
                balance: recorded.balance,
                own: false,
            };
            if take(&transacted)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        match self.progress()?.state.map_or(0, |it| it.nonce) == nonce {
            true => Ok(ControlFlow::Continue(())),
            false => Err(Error::Damaged),
        }
    }
}
