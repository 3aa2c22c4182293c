//! What the log hands to the application, and what it needs back.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::Location;

/// An entry's place in the log, the same on every replica. Later positions compare greater.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    prost::Message,
    derive_more::Display,
)]
#[display("entry {index} of term {term}")]
pub struct Position {
    /// The term of the leader that appended the entry.
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// Increases along the log. The machine sees gaps, where a new leader marked its term.
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

/// An entry that a majority holds durably, and this replica too.
#[derive(Clone, Debug)]
pub struct Committed {
    pub position: Position,
    pub payload: Bytes,
    /// Where this replica's [`Bodies`](crate::Bodies) keep the payload, for good.
    pub location: Location,
}

/// The machine's durable state after the entry at `position`, as immutable files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub position: Position,
    /// A peer receives each under its file name, so the names must differ.
    pub files: Vec<PathBuf>,
}

impl Checkpoint {
    /// `None` if a file is gone.
    pub(crate) fn bytes(&self) -> Option<u64> {
        self.files
            .iter()
            .map(|it| Some(it.metadata().ok()?.len()))
            .sum()
    }
}

/// The application behind the log. Calls come one at a time, and an error stops the replica.
pub trait Machine: Send + 'static {
    /// The payloads of the next calls of [`Self::apply`], for work that is cheaper on many at once.
    fn expect(&mut self, _payloads: Vec<Bytes>) {}

    /// Takes the next entry. Waiting here slows proposals, never heartbeats or elections.
    fn apply(&mut self, entry: Committed) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// Returns once every entry taken so far has had its effect. Called before the status turns
    /// to `caught_up` or `leading`.
    fn settle(&mut self) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// Checks a peer's checkpoint, whose files have arrived in `staging`, before the log hears of
    /// it. It may block. An error fails only that transfer, and makes the peer check its own files.
    fn check(_staging: &Path) -> anyhow::Result<()> {
        Ok(())
    }

    /// Replaces the whole state by a peer's checkpoint, whose checked and synced files are in
    /// `staging` and may be moved away. The switch must be atomic, and durable on return.
    fn install(
        &mut self,
        position: Position,
        staging: &Path,
    ) -> impl Future<Output = anyhow::Result<Checkpoint>> + Send;
}
