//! Committed blocks, kept for good, and the indexes that answer from them.
//!
//! A block's entries stay where the log first wrote them. The archive adds an index for each block,
//! the tree of header hashes, the mailbox index and the index of ids. It knows which blocks it lacks,
//! and treats a damaged block as one more that it lacks. `docs/storage.md` defines the files.

mod archive;
mod block;
mod catalog;
mod chain;
mod copy;
mod damage;
mod files;
mod given_up;
mod ids;
mod index;
mod links;
mod mailbox;
mod runs;
mod slots;
mod store;
mod upkeep;

pub use archive::{Archive, Limits};
pub use block::{NewBlock, StoredBlock, Turns};
pub use copy::{
    Blocks, IN_PLACE_FILES, blocks_lost_in, cut_back, finished_files, forget_blocks, forget_from,
    keep_mailboxes_up_to,
};
pub use given_up::FILE as GIVEN_UP_FILE;
pub use ids::{Candidates, IdStart};
pub use mailbox::LANDMARK_NONCES;
pub use store::ReadError;
