//! The ledger: one deterministic function from ordered entries to headers, and the state behind it.
//!
//! [`Ledger::apply`] judges a block and yields a new [`View`], and [`Ledger::prepare`] does most of
//! that work while the block is still open. Views are immutable and share their structure, so readers
//! and [`Checkpoints::write`] hold one as long as they like without delaying the next block.
//! Nothing here checks a batch's proof, reads a clock or opens a socket.

mod checkpoint;
mod directives;
mod eras;
mod file;
mod funding;
mod judge;
mod leaves;
mod ledger;
mod manifest;
mod open_block;
mod reservations;
mod retired;
mod touched;
mod tree;
mod view;
mod workers;

pub use checkpoint::{Checkpoints, DEFAULT_LATE_CLAIM_BYTES, DEFAULT_RESIDENT_ERAS, Draft};
pub use file::{StorageError, bytes_read};
pub use funding::{FundingError, funding};
pub use judge::Verdict;
pub use ledger::{Applied, ApplyError, Ledger, Source};
pub use manifest::{Checkpoint, Verified};
pub use reservations::{JudgedBlock, MAX_RESERVATIONS, ReservationChanges, Reservations};
pub use view::{Outlook, View};
