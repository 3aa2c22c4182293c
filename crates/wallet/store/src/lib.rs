//! A Tally wallet, in three layers:
//! - [`Wallet`] is the payment logic, a state machine with no I/O.
//! - [`Store`] is its durable file, and [`Book`] reads the history in that file.
//! - [`Purse`] runs the two against a network. Applications start there.

mod error;
pub mod payout;
mod purse;
mod store;

pub use error::Error;
pub use purse::{Claimed, DeviceProver, Options, Placed, Purse};
pub use store::{Balance, Book, Commit, Entry, Fate, Incoming, Kind, Status, Store, StoredOrder};
pub use tally_wallet_machine::*;
