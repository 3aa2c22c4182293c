//! A Tally wallet, in three layers:
//! - [`Wallet`] is the payment logic, a state machine with no I/O.
//! - [`Store`] is its durable file, and [`Book`] reads the history in that file.
//! - [`Purse`] runs the two against a network. Applications start there.

mod error;
mod keys;
mod machine;
mod order;
mod payment_proof;
pub mod payout;
mod purse;
mod record;
mod request;
mod store;

pub use error::Error;
pub use keys::{Generation, Keys, PhraseError, Seed, new_phrase};
pub use machine::{
    CallId, Change, Done, Event, HeldNote, Output, Progress, Proving, Saved, Settled, Wallet,
};
pub use order::{
    Action, Failure, Key, MAX_KEY_BYTES, MAX_ORDERS, Order, OrderError, Payment, Time,
};
pub use payment_proof::{PaymentProof, ProofError, ProvedPayment};
pub use purse::{Claimed, DeviceProver, Options, Placed, Purse};
pub use record::TYPICAL_RECORD_BYTES;
pub use request::{PaymentRequest, RequestError};
pub use store::{Balance, Book, Commit, Entry, Fate, Incoming, Kind, Status, Store, StoredOrder};
