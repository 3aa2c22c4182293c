//! The replica process.
//!
//! [`machine::Replica`] makes every decision, from the [`rules`], and `driver` and `chores` carry them
//! out. A block passes through these stages, and none waits for a later one:
//!
//! 1. `offers` checks the gateways' entries, which the leader proposes to the log with a close after
//!    every block interval.
//! 2. `intake` takes committed entries, and checks those that another replica proposed.
//! 3. `apply` has the ledger judge the block at its close, and signs the header.
//! 4. `peers` trades signatures. With a majority's, the block goes to the `feed`, which cuts it for each gateway.
//! 5. `publish` puts it in the archive and makes it the tip that `reads` answer from, by [`Answers`].
//!
//! `checkpoint`, `backfill`, `history` and `jobs` work behind these, and `egress` keeps what can wait
//! from filling the links.

mod apply;
mod authority;
mod backfill;
mod cadence;
mod checkpoint;
mod chores;
mod driver;
mod duty;
mod egress;
mod feed;
mod foreign;
mod history;
mod intake;
mod jobs;
mod links;
mod logged;
pub mod machine;
pub mod mirror;
mod offers;
mod peers;
mod publish;
mod reads;
mod register;
mod restore;
mod roster;
pub mod rules;
mod run;
mod salvage;
mod service;
mod serving;
mod settings;
mod storage;

/// What replicas say to each other about blocks.
pub mod wire {
    tonic::include_proto!("tally.peer.v1");
}

pub use chores::recall_headers;
pub use feed::{Feed, LedgerState, summarize};
pub use jobs::{JOBS, JobLimits, JobStore};
pub use logged::LoggedBlocks;
pub use machine::Tip;
pub use reads::{Answers, Failure};
pub use restore::{BEHIND, StartOver, mark_restored, read_record};
pub use run::run;
pub use settings::Settings;
pub use storage::{ARCHIVE, BODIES, Bookmark, LEDGER, LOG, reading};
