//! What keeps a network on one history when disks are lost or rolled back.
//!
//! Consensus mends a minority of stale disks. Beyond that it cannot tell two histories apart, since
//! both use the same terms and indexes. So each replica runs a [`Recovery`] machine, which says when
//! its log may be opened and when it may serve. That goes by the disk's [`Record`], the peers'
//! [`Reports`] and the [`Notary`], and does no I/O. `docs/replication.md` gives the rules.

mod checked;
mod machine;
mod notary;
mod plan;
mod problem;
mod record;
mod reports;
mod sighting;
mod terms;
mod wire;

pub use machine::{Found, Leave, Output, Recovery};
pub use notary::{Head, Notary, Objects, RETIRED, Tip, Visit};
pub use plan::{Holdings, Misfit, Plan, disputed_heights, holes, plan};
pub use problem::Problem;
pub use record::{Decision, Origin, Record, Stage};
pub use reports::{Contents, Phase, Report, Reports, named_by, time_of_loss};
pub use sighting::Sighting;
pub use terms::{Term, Terms};
