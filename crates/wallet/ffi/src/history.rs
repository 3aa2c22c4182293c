//! The history and the statement as plain records.

use tally_wallet::{Kind, MovementKind, Status};

use crate::record::{each, optional_text, record, text};

#[uniffi::remote(Enum)]
pub enum Kind {
    Sent,
    Received,
    Minted,
    Redeemed,
    Rotated,
    Governed,
    Held,
    Captured,
    Released,
    Returned,
    Fee,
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

record! {
    struct Entry {
        kind: Kind,
        status: Status,
        amount: u64,
        memo: String,
        /// Whom it was sent to, or the return address that came with it.
        address: Option<String> = optional_text,
        key: Option<String>,
        height: Option<u64>,
        time_ms: Option<u64>,
        /// Nobody has claimed it, and its sender may take it back, now or later.
        revocable: bool,
        /// The payment's id, as in a checked receipt.
        note: Option<String> = optional_text,
    }
}

record! {
    /// A payment that the account has claimed, and that nobody can take back.
    struct Incoming {
        cursor: u64,
        amount: u64,
        memo: String,
        return_address: Option<String> = optional_text,
        height: u64,
        time_ms: u64,
        /// The payment's id, as in a checked receipt.
        note: String = text,
        /// The id of the one-time request that it pays.
        request: Option<String>,
        /// What that request asked for, if its terms came with the payment or this wallet file made it.
        requested_amount: Option<u64>,
        /// It is less than that, so it does not settle the request. Absent if the terms are not known.
        underpaid: Option<bool>,
        /// Its block is dated past the expiry, so it does not settle the request. Absent as above.
        late: Option<bool>,
        /// The payment that had settled that request already.
        duplicate_of: Option<String> = optional_text,
        /// Only the device that claimed it can read its memo, its request and its return address.
        unreadable: bool,
        /// The id of the hold or the mandate that it was captured from.
        hold: Option<String> = optional_text,
    }
}

record! {
    /// Some of the history, newest first.
    struct HistoryPage {
        entries: Vec<Entry> = each,
        /// Gives the older entries, if there are any.
        next: Option<String>,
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
    Held,
    Returned,
    Fee,
}

record! {
    /// One row of the statement. It never changes.
    struct Movement {
        /// Gives the movements after this one.
        cursor: String,
        kind: MovementKind,
        amount: u64,
        /// After this movement.
        balance: u64,
        transaction: String = text,
        time_ms: u64,
        address: Option<String> = optional_text,
        key: Option<String>,
        memo: String,
        note: Option<String> = optional_text,
        request: Option<String>,
    }
}
