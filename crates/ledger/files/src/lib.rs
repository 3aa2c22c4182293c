//! What the log and the archive share on disk: segments of records that are written once.

mod bodies;
mod damage;
mod folders;
mod lazy_file;
mod remote;

pub use bodies::{Bodies, BodyWriter, Location, SEGMENT_BYTES, Segment, SegmentCheck, sound_parts};
pub use damage::{
    confirming_damage, damaged, has_hole, is_damage, is_there, naming, read_twice_if,
    read_unless_damaged, unless_damaged,
};
pub use folders::{create_folder, sync_folder, uncache};
pub use lazy_file::{LazyFile, MAX_OPEN_FILES};
pub use remote::{Remote, needs_remote, with_remote_reads};

/// A data folder's archive of blocks.
pub const ARCHIVE: &str = "archive";
/// A data folder's entries of the log, which the archive points to as well.
pub const BODIES: &str = "bodies";
/// A data folder's checkpoint.
pub const LEDGER: &str = "ledger";
/// In a data folder that came from a backup, until its replica has joined the others.
pub const RESTORED_MARK: &str = "restored";
/// The chain that a data folder's log is of. The ledger and the archive show that only some blocks later.
pub const CHAIN_LABEL: &str = "chain";
/// A loss of blocks that was found or announced, and that the chain does not show yet.
pub const ANNOUNCED_LOSS: &str = "loss";
