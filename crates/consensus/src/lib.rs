//! A durable replicated log of opaque bytes.

mod bodies;
mod files;
mod machine;
mod status;

pub use bodies::{Bodies, BodyWriter, Location};
pub use machine::{Checkpoint, Committed, Machine, Position};
pub use status::{Phase, Progress, ReplicaIndex, Status};
