//! Several logs that carry batches side by side, and the one order that the ledger sees.
//!
//! Lane 0 is the head, which alone holds directives and closes. The chain is the head with each
//! [`Mark::Cut`] replaced by the batches that it names. `docs/lanes.md` gives the rules.

mod braid;
mod mark;

use bytes::Bytes;
use tally_consensus::Position;
use tally_proof::{Verifier, VerifyError};
use tally_protocol::Entry;

pub use braid::{Braid, Reach, Strand};
pub use mark::Mark;

pub type Lane = u8;

pub const HEAD: Lane = 0;
/// Each costs every replica two threads, and three connections to each other.
pub const LAST_LANE: Lane = 15;

/// Where each log stood at one close.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resume {
    pub close: Position,
    /// From lane 1 on.
    pub placed: Vec<Reach>,
}

impl Resume {
    /// The last entry of a lane that is in this block or an earlier one.
    pub fn position_in(&self, lane: Lane) -> Option<Position> {
        match usize::from(lane).checked_sub(1) {
            None => Some(self.close),
            Some(other) => self.placed.get(other)?.position,
        }
    }
}

/// Whatever a log may hold, checked.
pub enum Logged {
    Entry(Entry),
    Mark(Mark),
}

impl Logged {
    pub fn check(verifier: &Verifier, bytes: Bytes) -> Result<Self, VerifyError> {
        match Mark::from_bytes(&bytes) {
            Some(mark) => Ok(Self::Mark(mark)),
            None => Ok(Self::Entry(
                verifier.verify_entry_bytes(bytes)?.into_inner(),
            )),
        }
    }
}
