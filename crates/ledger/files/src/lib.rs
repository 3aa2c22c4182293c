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
/// A data folder's record of its chain, of where it comes from, and of a resume that is under way.
pub const RECOVERY: &str = "recovery";
