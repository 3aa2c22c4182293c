//! The history and the statement as plain records.

use tally_wallet::{self as wallet, Kind, MovementKind, Status};

#[uniffi::remote(Enum)]
pub enum Kind {
    Sent,
    Received,
    Minted,
    Redeemed,
    Rotated,
}

#[uniffi::remote(Enum)]
pub enum Status {
    Pending,
    Committed,
    Failed,
    Unclaimed,
    Claimed,
    Reclaimed,
    Lost,
}

#[derive(uniffi::Record)]
pub struct Entry {
    kind: Kind,
    status: Status,
    amount: u64,
    memo: String,
    /// Whom it was sent to, or the return address that came with it.
    address: Option<String>,
    key: Option<String>,
    height: Option<u64>,
    time_ms: Option<u64>,
    /// Nobody has claimed it, and its sender may take it back, now or later.
    revocable: bool,
    /// The payment's id, as in a checked receipt.
    note: Option<String>,
}

impl From<wallet::Entry> for Entry {
    fn from(entry: wallet::Entry) -> Self {
        Self {
            kind: entry.kind,
            status: entry.status,
            amount: entry.amount,
            memo: entry.memo,
            address: entry.address.map(|it| it.to_string()),
            key: entry.key,
            height: entry.height,
            time_ms: entry.time_ms,
            revocable: entry.revocable,
            note: entry.note.map(|it| it.to_string()),
        }
    }
}

/// A payment that the account has claimed, and that nobody can take back.
#[derive(uniffi::Record)]
pub struct Incoming {
    cursor: u64,
    amount: u64,
    memo: String,
    return_address: Option<String>,
    height: u64,
    time_ms: u64,
    /// The payment's id, as in a checked receipt.
    note: String,
    /// The id of the one-time request that it pays.
    request: Option<String>,
    /// What that request asked for, if it was made with this wallet file.
    requested_amount: Option<u64>,
    /// It is less than that, so it does not settle the request.
    underpaid: bool,
    /// The payment that had settled that request already.
    duplicate_of: Option<String>,
}

impl From<wallet::Incoming> for Incoming {
    fn from(incoming: wallet::Incoming) -> Self {
        Self {
            cursor: incoming.cursor,
            amount: incoming.amount,
            memo: incoming.memo,
            return_address: incoming.return_address.map(|it| it.to_string()),
            height: incoming.height,
            time_ms: incoming.time_ms,
            note: incoming.note.to_string(),
            request: incoming.request,
            requested_amount: incoming.requested_amount,
            underpaid: incoming.underpaid,
            duplicate_of: incoming.duplicate_of.map(|it| it.to_string()),
        }
    }
}

/// Some of the history, newest first.
#[derive(uniffi::Record)]
pub struct HistoryPage {
    entries: Vec<Entry>,
    /// Gives the older entries, if there are any.
    next: Option<String>,
}

impl From<wallet::HistoryPage> for HistoryPage {
    fn from(page: wallet::HistoryPage) -> Self {
        Self {
            entries: page.entries.into_iter().map(Into::into).collect(),
            next: page.next,
        }
    }
}

#[uniffi::remote(Enum)]
pub enum MovementKind {
    Opening,
    Received,
    Sent,
    Reclaimed,
    Minted,
    Redeemed,
}

/// One row of the statement. It never changes.
#[derive(uniffi::Record)]
pub struct Movement {
    /// Gives the movements after this one.
    cursor: String,
    kind: MovementKind,
    amount: u64,
    /// After this movement.
    balance: u64,
    transaction: String,
    time_ms: u64,
    address: Option<String>,
    key: Option<String>,
    memo: String,
    note: Option<String>,
    request: Option<String>,
}

impl From<wallet::Movement> for Movement {
    fn from(movement: wallet::Movement) -> Self {
        Self {
            cursor: movement.cursor,
            kind: movement.kind,
            amount: movement.amount,
            balance: movement.balance,
            transaction: movement.transaction.to_string(),
            time_ms: movement.time_ms,
            address: movement.address.map(|it| it.to_string()),
            key: movement.key,
            memo: movement.memo,
            note: movement.note.map(|it| it.to_string()),
            request: movement.request,
        }
    }
}
