//! What the log and the archive share on disk: segments of records that are written once.

mod bodies;
mod folders;

pub use bodies::{Bodies, BodyWriter, Location};
pub use folders::{create_folder, damaged, naming, sync_folder, uncache};
