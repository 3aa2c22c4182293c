//! The events of one of the account's transactions: its rows of the statement, and then its voids.

use tally_protocol::Intent;

use super::Happening;
use crate::{
    Book, Error, Failure, Fate, Key, Movement, MovementKind, PaymentRequest, refunded_under,
    shell::is_note_mark,
    store::{history::split_memo_of, rows::StoredTransaction, statement::StatementRow},
    voided_by,
};

impl Book {
    /// Their number and their order depend on nothing but the ledger, since a cursor counts them.
    pub(super) fn happenings(
        &self,
        row: &StatementRow,
        unseen: &mut Vec<u64>,
    ) -> Result<Vec<Happening>, Error> {
        let before = self.summary(row.nonce - 1)?.map_or(0, |it| it.balance);
        let movements = self.movements(row, before, unseen)?;
        let received = self.incoming_at(row.cursors.0..row.cursors.1, usize::MAX)?;
        let (mut received, mut all) = (received.into_iter().peekable(), Vec::new());
        for movement in movements {
            let is_received = movement.kind == MovementKind::Received;
            all.push(
                match received.next_if(|it| is_received && Some(it.note) == movement.note) {
                    Some(payment) => Happening::Received(payment),
                    None if movement.kind == MovementKind::Sent => {
                        self.sent_or_refunded(movement)?
                    }
                    None => Happening::Moved(movement),
                },
            );
        }
        for key in self.voided_in(row.nonce)? {
            let failure = match self.order(&key)?.map(|it| it.fate) {
                // It is a rotation's own key, or a thief's void of a key that has paid.
                Some(Fate::Committed(commit)) if commit.nonce <= row.nonce => continue,
                Some(Fate::Failed(why)) => why,
                _ => Failure::Voided,
            };
            let (code, key) = (Error::Failed(key.clone(), failure).code(), key.to_string());
            all.push(Happening::Failed { key, code });
        }
        Ok(all)
    }

    fn sent_or_refunded(&self, sent: Movement) -> Result<Happening, Error> {
        let key = sent.key.as_deref().and_then(|it| Key::new(it).ok());
        let Some(start) = key
            .as_ref()
            .and_then(refunded_under)
            .filter(|_| !sent.revocable)
        else {
            return Ok(Happening::Sent(sent));
        };
        Ok(match self.refundable_from(start)? {
            Some(sale) if sale.note.return_address != sent.address => Happening::Sent(sent),
            sale => Happening::Refunded {
                refund: sent,
                refund_of: sale.as_ref().map(|it| it.commitment),
                refunded_request: sale.and_then(|it| split_memo_of(&it.note).1),
            },
        })
    }

    /// Only keys that an order can have.
    fn voided_in(&self, nonce: u64) -> Result<Vec<Key>, Error> {
        let (keyring, keys) = (self.network()?.keyring, self.stamping_keys()?);
        let stored = self.body("SELECT body FROM transactions WHERE nonce = ?", [nonce])?;
        let StoredTransaction { intent, .. } = stored.ok_or(Error::Damaged)?;
        let intent = Intent::decode(&keyring.network(), intent.into()).or(Err(Error::Damaged))?;
        let mut voided = voided_by(keyring.genesis(), &keys.ok_or(Error::NotRead)?.0, &intent);
        voided.retain(|it| {
            !(it.is_made_up() || is_note_mark(it) || PaymentRequest::is_withdrawal_key(it))
        });
        Ok(voided)
    }
}
