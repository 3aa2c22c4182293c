//! Incremental, checksummed backups of a replica's data.
//!
//! A store holds chunks, each named by its SHA-256, and one manifest for each backup, which lists
//! every file's chunks. Most of a replica's files only grow, so backups share nearly all chunks.

#[macro_use]
extern crate anstream;

mod command;
mod continuous;
mod manifest;
mod restore;
mod save;
mod store;

pub use command::{Args, run};
pub use restore::{check, restore};
pub use save::{Saved, save, warm_up};
pub use store::Store;
