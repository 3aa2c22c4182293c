//! `tally backup`: saving a stopped replica, and checking and restoring any backup.
//!
//! A folder of saved backups is laid out as an object store is, which `tally-history` defines.

#[macro_use]
extern crate anstream;

mod check;
mod command;
mod first_format;
mod restore;
mod save;
mod set_store;
mod source;

pub use command::{Args, run};
