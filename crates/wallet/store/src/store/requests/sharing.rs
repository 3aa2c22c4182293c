//! Copies requests between two wallet files of one account. The ledger knows nothing of a request
//! until it is paid.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Transaction, TransactionBehavior};
use serde::{Deserialize, Serialize};

use crate::{
    Book, Error, PaymentRequest, Store,
    store::{rows::column, write::put},
};

const COPIED: &str = "requests_copied";

/// A place in one file's changes to its requests. Each change moves its row to the end of the table.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct RequestCursor {
    file: i64,
    row: i64,
    /// Tells a file from its backup, which has the same number.
    id: String,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct SharedRequest {
    uri: String,
    withdrawn_ms: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RequestChanges {
    from: RequestCursor,
    pub to: RequestCursor,
    requests: Vec<SharedRequest>,
    pub more: bool,
}

impl Book {
    /// Up to `limit` of the requests that were made or changed after `from`. A cursor that this file
    /// did not give counts as the start.
    pub fn request_changes(
        &self,
        from: RequestCursor,
        limit: usize,
    ) -> Result<RequestChanges, Error> {
        let file = self.value("SELECT id FROM numbering", [])?;
        let sql = "SELECT 1 FROM made_requests WHERE id = ? AND rowid >= ?";
        let mut to = match from.file == file && self.exists(sql, (&from.id, from.row))? {
            true => from.clone(),
            false => RequestCursor {
                file,
                ..RequestCursor::default()
            },
        };
        let mut query = self.connection.prepare_cached(
            "SELECT made.rowid, id, body, time_ms FROM made_requests made LEFT JOIN withdrawn_requests USING (id)
            WHERE made.rowid > ? ORDER BY made.rowid LIMIT ?",
        )?;
        let (mut rows, mut requests) = (query.query((to.row, limit))?, Vec::new());
        while let Some(row) = rows.next()? {
            (to.row, to.id) = (row.get(0)?, row.get(1)?);
            requests.push(SharedRequest {
                uri: column(row, 2)?,
                withdrawn_ms: row.get(3)?,
            });
        }
        Ok(RequestChanges {
            more: requests.len() == limit,
            from,
            to,
            requests,
        })
    }
}

impl Store {
    /// Gives the cursor from which the next changes are wanted. If the two files gave one id different
    /// amounts, the other file's stands only if it `prevails`.
    pub(crate) fn copy_requests(
        &mut self,
        changes: RequestChanges,
        prevails: bool,
    ) -> Result<RequestCursor, Error> {
        let book = &self.book;
        let copied = book.optional_setting(COPIED)?.unwrap_or_default();
        if changes.from != copied || changes.to == copied {
            return Ok(copied);
        }
        let write = Transaction::new_unchecked(&book.connection, TransactionBehavior::Immediate)?;
        for SharedRequest { uri, withdrawn_ms } in changes.requests {
            let request: PaymentRequest = uri.parse()?;
            let Some(id) = &request.id else { continue };
            match book.made_request(id)? {
                None if book.closed_by(id)?.is_some() => continue,
                // Saved again, this file's own goes back to the other.
                Some(own) if own.amount != request.amount => {
                    book.replace_request(if prevails { &request } else { &own })?;
                }
                // Two links that differ only in their memos would go back and forth for ever.
                Some(own) if own.terms() == request.terms() && !prevails => {}
                _ => book.put_request(&request)?,
            }
            if let Some(time_ms) = withdrawn_ms {
                book.put_withdrawal(id, time_ms)?;
            }
        }
        put(&write, COPIED, &changes.to)?;
        write.commit()?;
        Ok(changes.to)
    }
}
