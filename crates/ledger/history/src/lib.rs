//! A replica's old blocks and its backups, in object storage.
//!
//! The [`Keeper`] copies the segments to the [`Store`], drops the oldest from the disk, and saves a
//! backup after each checkpoint. A dropped segment is read by the same locations and checksums as
//! before. Nothing is ever looked up by height, so the store cannot bring back a block that a
//! restore has lost. `docs/storage.md` defines the objects.
//!
//! A copy of the network may use the same store. So an object's name settles
//! its bytes, and a replica deletes only what its own chain has replaced.

mod alarm;
mod backups;
mod folder;
mod keeper;
mod marks;
mod notary;
mod original;
mod pieces;
mod prune;
mod reader;
mod save;
mod scrub;
mod segment_list;
mod segments;
mod settings;
mod skew;
mod store;
mod upload;

pub use backups::{Backup, Manifest, SavedFile, digest, open_sealed};
pub use keeper::{Host, Keeper};
pub use marks::{MARK, MARK_COPY, forget_mark, read_mark, write_mark};
pub use notary::NotaryStore;
pub use pieces::{PIECE_BYTES, pieces_at_once, side_by_side};
pub use prune::Writer;
pub use reader::{Reader, UNLISTED};
pub use save::OUTGOING;
pub use segment_list::{SEGMENT_LIST, stored_segments};
pub use segments::Listed;
pub use settings::{AMAZON, KEYS, Settings};
pub use store::Store;
pub use upload::{Upload, Uploaded};
