//! A Tally wallet. [`Wallet`] is the payment logic, a state machine with no I/O.

mod keys;
mod machine;
mod order;
mod record;

pub use keys::{Generation, Keys, PhraseError, Seed, new_phrase};
pub use machine::{
    CallId, Change, Done, Event, HeldNote, Output, Progress, Proving, Saved, Settled, Wallet,
};
pub use order::{
    Action, Failure, Key, MAX_KEY_BYTES, MAX_ORDERS, Order, OrderError, Payment, Time,
};
pub use record::TYPICAL_RECORD_BYTES;
