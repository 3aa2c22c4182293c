//! How an amendment gets into the [`Register`](tally_protocol::Register), and stays there through a
//! loss of blocks. Nothing here does I/O.
//!
//! 1. A command's [`Clerk`] drafts it from a [`Snapshot`] of the register.
//! 2. The replica that takes it [proposes](notary::Record::Proposed) it to the notary, and orders it.
//! 3. The ledger takes it if the register has not changed meanwhile. Otherwise the clerk drafts again.
//! 4. Every replica then tells the notary that it is [settled](notary::Record::Settled).
//! 5. After a loss of blocks, a clerk replays what is [`Remembered`] by the notary and by its folder.

mod charters;
mod clerk;
pub mod notary;
mod replay;

pub use charters::Undone;
pub use clerk::{Clerk, Snapshot, Step};
pub use replay::{Remembered, last_lifts};
