//! The replica process.
//!
//! A block passes through these stages, each on its own thread, so that none waits for a later one:
//!
//! 1. `leader` checks entries and proposes them to the log, with a seal every block interval.
//! 2. `intake` takes committed entries and checks them in parallel.
//! 3. `apply` has the ledger judge the block at its seal.
//! 4. `attest` signs the header and trades signatures. With a majority's, the block goes to `feed`.
//! 5. `publish` puts it in the archive and makes it the tip that `reads` answer from.
//!
//! `checkpoint` and `backfill` work behind these. The rules are plain state machines with no clock
//! or socket of their own: [`Sealer`], [`Admission`] and [`Quorum`], and [`Answers`] for reads.

mod admission;
mod apply;
mod attest;
mod backfill;
mod cadence;
mod checkpoint;
mod clocks;
mod feed;
mod freshness;
mod health;
mod intake;
mod leader;
mod line;
mod peers;
mod publish;
mod quorum;
mod reads;
mod repair;
mod run;
mod sealer;
mod service;
mod settings;
mod stall;
mod storage;
mod workers;

mod wire {
    tonic::include_proto!("tally.peer.v1");
}

pub use admission::{Admission, Overload};
pub use health::Tip;
pub use quorum::{Dissent, Quorum};
pub use reads::{Answers, Failure};
pub use run::run;
pub use sealer::Sealer;
pub use settings::Settings;
pub use storage::{ARCHIVE, BODIES, Bookmark, LEDGER};
