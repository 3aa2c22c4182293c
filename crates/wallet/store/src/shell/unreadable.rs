//! Payments that another device claimed from their receipts, and left no way to read. The claim's record
//! still gives the amount, and the ledger the payment's id and block.

use tally_api::{Call, NotesPage};

use super::{OpenWallet, live::unreachable};
use crate::{Error, Incoming, store::UnreadableNote};

impl OpenWallet {
    pub(super) async fn describe_unreadable(
        &self,
        note: UnreadableNote,
    ) -> Result<Incoming, Error> {
        let ledger = self.ledger();
        let call = Call::NotePaths(vec![note.position]);
        let page: NotesPage = ledger.ask(call).await.map_err(unreachable)?;
        let listed = page
            .notes
            .first()
            .ok_or(unreachable("no path to a claimed note"))?;
        let block = ledger
            .header(listed.path.height)
            .await
            .map_err(unreachable)?;
        if listed.path.check(&block, &listed.commitment).ok() != Some(note.position) {
            return Err(unreachable("a false path to a claimed note"));
        }
        Ok(Incoming {
            cursor: note.cursor,
            amount: note.amount,
            memo: String::new(),
            return_address: None,
            payer: None,
            height: block.height,
            time_ms: block.time_ms,
            position: note.position,
            note: listed.commitment,
            request: None,
            requested_amount: None,
            underpaid: None,
            late: None,
            duplicate_of: None,
            unreadable: true,
            hold: None,
        })
    }
}
