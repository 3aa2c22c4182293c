//! How a replica reaches its peers: over gRPC, or through a simulated network.

use std::path::PathBuf;

use futures::future::BoxFuture;
use futures::stream::BoxStream;

use crate::wire::{AppendReply, AppendRequest, reply, request};
use crate::{Position, ReplicaIndex};

pub type Answer<T> = BoxFuture<'static, anyhow::Result<T>>;
pub type AppendReplies = BoxStream<'static, anyhow::Result<AppendReply>>;

/// Each kind has its own connection, so that a heartbeat never queues behind megabytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Control,
    Entries,
    Checkpoints,
}

/// A peer's checkpoint, complete and synced.
pub struct Staged {
    pub position: Position,
    pub folder: PathBuf,
    /// Keeps other transfers out of the folder.
    pub _claim: Box<dyn Send + Sync>,
}

/// An answer always belongs to the very request, and so to the process, that asked.
pub trait Transport: Send + Sync {
    fn call(&self, peer: ReplicaIndex, request: request::Kind) -> Answer<reply::Kind>;

    fn append(
        &self,
        peer: ReplicaIndex,
        traffic: Traffic,
        requests: BoxStream<'static, AppendRequest>,
    ) -> Answer<AppendReplies>;

    /// `held` are local files that the peer's checkpoint may share.
    fn fetch_checkpoint(&self, peer: ReplicaIndex, held: Vec<PathBuf>) -> Answer<Staged>;

    /// Opens the connection that entries would take to `peer`, if it is not open.
    fn prepare(&self, _peer: ReplicaIndex) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// How much of checkpoints has arrived since the start.
    fn fetched_bytes(&self) -> u64 {
        0
    }
}
