//! What an earlier release read past, and this one takes up: holds in the mailbox, and the orders of a
//! transaction that had a reserved key.

use tally_protocol::Intent;

use super::{
    Book, Fate, Store, StoredOrder,
    rows::{Mark, StoredTransaction, Transacted},
    write::{put, put_transacted, run},
};
use crate::{BlockMark, Error, Keys, Recorded};

pub(super) const PASSED_OVER: &str = "passed over";

/// For the migration of a file whose release knew no holds.
pub(super) fn note_mailbox(book: &Book) -> Result<(), Error> {
    put(&book.connection, PASSED_OVER, &book.progress()?.cursor)
}

impl Store {
    /// Whether a gateway has listed again all of the mailbox that such a release had read.
    pub(crate) fn has_read_passed_over(&mut self) -> Result<bool, Error> {
        let Some(end) = self.passed_over else {
            return Ok(true);
        };
        if self.listed.furthest() < end.min(self.mark.progress.cursor) {
            return Ok(false);
        }
        run(
            &self.book.connection,
            "DELETE FROM settings WHERE name = ?",
            [PASSED_OVER],
        )?;
        self.passed_over = None;
        Ok(true)
    }
}

impl Book {
    /// 0.5.0 kept only the sum of such a transaction. Its orders count as paid from now on, and the
    /// wallet looks for the notes of it that may come back.
    pub(super) fn explain_transactions(&self, keys: &Keys) -> Result<(), Error> {
        let sql = "SELECT body FROM orders WHERE key BETWEEN char(0xfdd0) || 'sent-' AND char(0xfdd0) || 'sent.'";
        for sum in self.bodies::<StoredOrder>(sql, [])? {
            let (Fate::Committed(commit), crate::Action::Unexplained(_)) = (&sum.fate, &sum.action)
            else {
                continue;
            };
            let sql = "SELECT body FROM transactions WHERE nonce = ?";
            let Some(StoredTransaction { intent, receipt }) = self.body(sql, [commit.nonce])?
            else {
                continue;
            };
            let genesis = self.network()?.keyring;
            let intent =
                Intent::decode(&genesis.network(), intent.into()).or(Err(Error::Damaged))?;
            // A transaction that pays is no rotation, so it began in the generation that it left.
            let recorded = Recorded::read(&genesis, keys, 0, &intent)
                .and_then(|it| Recorded::read(&genesis, keys, it.generation, &intent));
            let Some(recorded) = recorded.filter(|it| it.orders.iter().all(|it| it.key != sum.key))
            else {
                continue;
            };
            let (db, mut mark) = (
                self.connection.unchecked_transaction()?,
                self.setting::<Mark>("mark")?,
            );
            let made_up = recorded
                .orders
                .iter()
                .map(|it| &it.key)
                .filter(|it| it.is_made_up());
            for key in made_up.chain([&sum.key]) {
                run(
                    &db,
                    "DELETE FROM orders WHERE key = ? AND committed",
                    [key.as_str()],
                )?;
                mark.committed_keys -= db.changes();
            }
            let transacted = Transacted {
                intent: &intent,
                block: &receipt.block.header,
                orders: &recorded.orders,
                // A void that was not believed has been made again, or is still owed.
                voided: &[],
                balance: recorded.balance,
                own: false,
            };
            mark.committed_keys += put_transacted(&db, &genesis, &transacted)?;
            if intent.outputs().next().is_some() {
                let block = BlockMark {
                    height: commit.height,
                    ..BlockMark::default()
                };
                mark.progress.unlocated = [&mark.progress.unlocated[..], &[(block, commit.nonce)]]
                    .concat()
                    .into();
            }
            put(&db, "mark", &mark)?;
            db.commit()?;
        }
        Ok(())
    }
}
