//! A durable replicated log of opaque bytes, which stays right when a minority of replicas comes
//! back with an old or empty disk.
//!
//! Raft is openraft, unmodified ([`raft`]). In front of it stands the rejoin [`gate`]. Behind it,
//! the [`log`] keeps each payload once, in [`Bodies`], and the [`feeder`] hands committed entries
//! to the application's [`Machine`]. `docs/replication.md` gives the rules.
#![allow(rustdoc::private_intra_doc_links)]

mod campaign;
mod config;
mod consensus;
mod disk;
mod feeder;
mod gate;
mod grpc;
mod halt;
mod inference;
mod log;
mod machine;
mod members;
mod node;
mod proposal;
mod raft;
mod reshape;
mod serve;
#[cfg(test)]
mod sim;
mod stash;
mod status;
mod suspicion;
mod transport;
mod upkeep;
mod watched;

mod wire {
    tonic::include_proto!("tally.replication.v1");
}

pub use config::{Config, MAX_PAYLOAD_BYTES, MAX_REPLICAS};
pub use consensus::Consensus;
pub use disk::LogUnreadable;
pub use disk::{StoppedIndex, note_served, read_index, read_served, reset_voters};
pub use grpc::{CHECKPOINT_PATHS, Service, Staging};
pub use log::{CheckpointMissing, Recovered};
pub use machine::{Checkpoint, Committed, Machine, Position};
pub use members::ReplicaSet;
pub use proposal::{Proposal, ProposeError};
pub use stash::Stash;
pub use status::{Phase, Progress, ReplicaIndex, Status};
use tally_files as files;
pub use tally_files::{Bodies, BodyWriter, Location};
pub use transport::Staged;
