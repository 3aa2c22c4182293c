//! The sealed jobs behind reservations, which a replica keeps on its disk and cannot open.
//!
//! [`JobStore`] is the files, `service` the calls, and `refill` fetches what other replicas were given.

mod refill;
mod service;
mod store;

pub(crate) use service::{Jobs, start};
pub use store::{JobLimits, JobStore};

/// In the data folder. It is in no checkpoint, backup or store.
pub const JOBS: &str = "jobs";
