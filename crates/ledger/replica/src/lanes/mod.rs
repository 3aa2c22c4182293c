//! Several logs that carry batches side by side, and the one order that the ledger sees.
//!
//! Lane 0 is the head, which alone holds directives and closes. The chain is the head with each
//! [`Mark::Cut`] replaced by the batches that it names. `docs/lanes.md` gives the rules.

mod braid;
mod mark;

pub use braid::{Braid, Reach, Strand};
pub use mark::Mark;

pub type Lane = u8;

pub const HEAD: Lane = 0;
/// The head included. Each costs every replica two threads, and three connections to each other.
pub const MAX_LANES: u8 = 16;
