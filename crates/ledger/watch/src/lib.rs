//! A replica's end of the `Watch` call, as a state machine that does no I/O and reads no clock.
//!
//! [`Subscriptions`] takes gateways' interests and attested [`Block`]s in one order, and gives each
//! stream its slices. For every stream:
//!
//! 1. The first slice has a block, and each later block is the next by height.
//! 2. A block has every accepted and rejected transaction of each account in force, and every note of
//!    each tag in force, unless it lists that tag as overflowed. A key is in force from the slice after
//!    the one whose `serial` reaches its interest, until its drop is sent. The keys of the opening are
//!    in force from the first block.
//! 3. Each account that was added has a row in the slice whose `serial` reaches its interest. The row
//!    is the account's state after the stream's newest block.
//! 4. That block is never below the one before `from_height`.
//! 5. An account's reservations come beside its first row, and again in each block that changes them.
//! 6. Once the stream has reached the newest block, it is told of every account of which its run keeps
//!    a reservation, or comes to keep one.
//!
//! A block may also hold keys that are not in force yet.

mod block;
mod subscriptions;
mod watchers;

pub use block::{Block, Contents, MAX_NOTES_OF_TAG, RegisterNews};
pub use subscriptions::{
    KEPT_BLOCKS, MAX_STREAMS, MAX_WATCHES, Output, State, StreamId, Subscriptions,
};

/// The first half of an account's id, which is all that a gateway names.
pub type AccountKey = [u8; 16];
