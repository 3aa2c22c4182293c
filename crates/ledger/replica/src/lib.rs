//! The replica process.
//!
//! A block passes through these stages, and none waits for a later one:
//!
//! 1. `offers` checks the gateways' entries, and `leader` proposes them to the log with a close
//!    after every block interval.
//! 2. `intake` takes committed entries, and checks those that another replica proposed.
//! 3. `apply` has the ledger judge the block at its close, on a thread of its own.
//! 4. `attest` signs the header and trades signatures. With a majority's, the block goes to `feed`.
//! 5. `publish` puts it in the archive and makes it the tip that `reads` answer from.
//!
//! `probes` keep `health` informed, and `checkpoint`, `backfill` and `history` work behind these. What there
//! is to decide is in [`rules`], and in [`Answers`] for reads.

mod apply;
mod attest;
mod backfill;
mod cadence;
mod checkpoint;
mod feed;
mod health;
mod history;
mod intake;
pub mod lanes;
mod leader;
mod offers;
mod peers;
mod probes;
mod publish;
mod reads;
mod repair;
mod restore;
pub mod rules;
mod run;
mod service;
mod settings;
mod storage;
mod workers;

mod wire {
    tonic::include_proto!("tally.peer.v1");
}

pub use apply::AppliedBlock;
pub use feed::{Feed, summarize};
pub use health::Tip;
pub use reads::{Answers, Failure};
pub use run::run;
pub use service::accounts_page;
pub use settings::Settings;
pub use storage::{ARCHIVE, BODIES, Bookmark, LEDGER};
