//! The history and the statement as plain records.

use tally_wallet::{Kind, MovementKind, RequestStatus, Status};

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
        /// The account whose transaction made it, if `incoming` was asked for `payers`.
        #[uniffi(default = None)]
        payer: Option<String> = optional_text,
        /// The id of the hold or the mandate that it was captured from.
        hold: Option<String> = optional_text,
    }
}

record! {
    /// A payment that its payer cannot take back, claimed or not. Its fields are those of an `Incoming`.
    struct Arrival {
        /// Gives the arrivals after this one.
        cursor: String,
        note: String = text,
        amount: u64,
        memo: String,
        return_address: Option<String> = optional_text,
        height: u64,
        time_ms: u64,
        request: Option<String>,
        requested_amount: Option<u64>,
        underpaid: Option<bool>,
        late: Option<bool>,
    }
}

#[uniffi::remote(Enum)]
pub enum RequestStatus {
    Open,
    Paid,
    Expired,
    Withdrawn,
    Closed,
    Conflict,
    MadeElsewhere,
}

record! {
    struct Closing {
        /// How many payments this call has moved out.
        payments: u64,
        /// `incoming` goes on from this one.
        cursor: u64,
    }
}

/// A one-time request, and what has been paid under its id.
#[derive(uniffi::Record)]
pub struct Requested {
    pub status: RequestStatus,
    /// The first claimed payment that met its terms.
    pub settled_by: Option<String>,
    pub payments: Vec<Incoming>,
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
