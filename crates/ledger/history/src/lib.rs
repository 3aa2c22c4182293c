//! A replica's old blocks and its checkpoints, in object storage.
//!
//! The [`Keeper`] copies each closed segment to the [`Store`], drops the oldest from the disk, and
//! saves a backup after each checkpoint. A dropped segment is read by the same locations and
//! checksums as before. Nothing is ever looked up by height, so the store cannot bring back a block
//! that a restore has lost. `docs/storage.md` defines the objects.

mod backups;
mod keeper;
mod save;
mod segments;
mod settings;
mod store;

pub use backups::Backup;
pub use keeper::{Host, Keeper};
pub use settings::Settings;
pub use store::{MARK, Store};
