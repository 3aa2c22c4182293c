//! `tally backup`: saving a stopped replica, and checking and restoring any backup.
//!
//! A folder of saved backups is laid out as an object store is, which `tally-history` defines.

#[macro_use]
extern crate anstream;

mod command;
pub mod drill;
mod fetch;
mod first_format;
mod order;
mod restore;
mod save;
mod set_store;
mod source;
mod stored_segments;
mod verify;

pub use command::{Args, run};
