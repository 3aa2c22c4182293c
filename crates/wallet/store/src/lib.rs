//! A Tally wallet, in three layers:
//! - [`Wallet`] is the payment logic, a state machine with no I/O.
//! - [`Store`] is its durable file, and [`Book`] reads the history in that file.
//! - [`OpenWallet`] runs the two against a network. Applications start there.

mod class;
mod error;
pub mod payout;
mod policy;
mod shell;
mod store;

pub use class::Class;
pub use error::Error;
pub use policy::{
    PendingRecovery, PolicyStatus, RoleUsage, WrittenPolicy, WrittenProposal, WrittenRole,
    payment_to_propose,
};
pub use shell::{
    Approved, Charge, Charged, Claimed, DeviceProver, EVENTS_CURSOR, HoldRefusal, Limits, Loss,
    NoteStatus, OpenWallet, Options, Placed, Refund, Signer, Submitted, SupplyAt, Terms,
    WEBHOOK_CURSOR, approve_recovery, as_one_call, as_one_call_after, check_not_stopped, confirm,
    look_up, request_recovery, shows_a_later_restore, supply_at, webhook_cursor,
};
#[cfg(target_family = "wasm")]
pub use store::disk;
pub use store::{
    AccountEvent, Arrival, Balance, Book, Closing, Commit, Copied, Entry, EventPage, Fate,
    Happening, HistoryPage, HoldEntry, HoldStatus, Incoming, Kind, LostCursor, LostPayments,
    Movement, MovementKind, OpenPeriod, Passphrase, Reclaimable, RequestChanges, RequestPage,
    RequestSender, RequestStatus, Requested, ShownOrder, Status, Stop, Store, StoredOrder,
    Unpublished, forks,
};
pub use tally_client::Connection;
pub use tally_wallet_machine::*;
