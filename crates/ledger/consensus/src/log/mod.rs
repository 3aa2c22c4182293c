//! The local log: its [`LogState`] in memory, kept ahead of an ordered queue of writes to a [`Disk`].

mod roster;
mod state;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use self::state::{LogState, Slot, next_index};
use crate::halt::Halt;
use crate::members::{Change, Members, Roster};
use crate::watched::Watched;
use crate::{Checkpoint, Location, Position, ReplicaIndex, ReplicaSet};

/// The newest term that a replica knows, and whom it backs in it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, prost::Message)]
pub struct Vote {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint32, tag = "2")]
    pub replica: ReplicaIndex,
    /// Whether `replica` is known to have won the term.
    #[prost(bool, tag = "3")]
    pub won: bool,
}

impl Vote {
    /// Refuses every candidate of the term, and follows whichever won it.
    pub fn for_nobody(term: u64) -> Self {
        Self {
            term,
            replica: ReplicaIndex::MAX,
            won: false,
        }
    }

    pub fn leader(self) -> Option<ReplicaIndex> {
        self.won.then_some(self.replica)
    }

    /// A process leads only a term that it won itself: the one that won may have had a longer log.
    pub fn disowned_by(self, me: ReplicaIndex) -> Self {
        Self {
            won: self.won && self.replica != me,
            ..self
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    /// `None` in the entry that opens a term, and in one that names members.
    pub payload: Option<Bytes>,
    /// On disk they are in the [`Roster`].
    pub members: Option<Members>,
}

pub enum Write {
    Vote(Vote),
    Roster(Roster),
    Append(Vec<Entry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one.
    Purge(Position),
}

/// Called once a write is durable, with the location of each appended entry's payload.
pub type OnDurable = Box<dyn FnOnce(io::Result<Vec<Option<Location>>>) + Send>;

pub trait Disk: Send + Sync {
    /// Queues a write. Writes become durable in order, and none does after one has failed.
    fn submit(&self, write: Write, on_durable: OnDurable);
    fn read(&self, locations: Vec<Location>) -> BoxFuture<'static, io::Result<Vec<Bytes>>>;
    /// Finishes the queue and releases the files.
    fn close(&self) -> BoxFuture<'static, ()>;
}

/// What a disk held at the start.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub vote: Option<Vote>,
    pub roster: Option<Roster>,
    pub purged: Option<Position>,
    pub entries: Vec<(Position, Option<Location>)>,
    pub alarms: Vec<String>,
}

/// The log was purged up to a checkpoint that the machine no longer has.
#[derive(Debug, thiserror::Error)]
#[error(
    "the log begins after entry {0}, but no checkpoint reaches that far: \
     empty this replica's data folder, and it will rebuild from its peers"
)]
pub struct CheckpointMissing(u64);

/// Cheap to clone. Only one task writes at a time: Raft's, or the gate's while Raft is stopped.
#[derive(Clone)]
pub struct Log {
    pub state: Arc<Watched<LogState>>,
    disk: Arc<dyn Disk>,
    /// When each write was queued that is not durable yet.
    queued_at: Arc<Mutex<VecDeque<Instant>>>,
    /// How long each of the last writes took, oldest first.
    took: Arc<Mutex<[Duration; 3]>>,
    halt: Halt,
}

impl Log {
    pub fn new(
        me: ReplicaIndex,
        guess: ReplicaSet,
        disk: Arc<dyn Disk>,
        recovered: Recovered,
        checkpoint: Option<Checkpoint>,
        halt: Halt,
    ) -> anyhow::Result<Self> {
        let resume_at = checkpoint.as_ref().map(|checkpoint| checkpoint.position);
        if let Some(purged) = recovered.purged.filter(|at| Some(*at) > resume_at) {
            return Err(CheckpointMissing(purged.index).into());
        }
        // A backup from the object store has a checkpoint and no log.
        let unvoted = Vote::for_nobody(resume_at.map_or(0, |at| at.term));
        let vote = recovered.vote.unwrap_or(unvoted).disowned_by(me);
        let roster = recovered.roster.unwrap_or(Roster::guess(guess));
        let state = LogState::new(
            vote,
            roster,
            recovered.purged,
            recovered.entries,
            checkpoint,
        );
        let log = Self {
            state: Arc::new(Watched::new(state)),
            disk,
            queued_at: Arc::default(),
            took: Arc::default(),
            halt,
        };
        // A crash can fall between installing a checkpoint and purging the log up to it.
        if let Some(position) = resume_at.filter(|at| !log.state.get().contains(*at)) {
            log.purge(position);
        }
        log.settle_roster(resume_at);
        Ok(log)
    }

    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        self.state.update(|state| state.vote = vote);
        self.write_and_wait(Write::Vote(vote)).await
    }

    /// The entries can be read at once, and `on_durable` is called later.
    pub fn append(
        &self,
        entries: Vec<Entry>,
        on_durable: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        self.state.update(|state| state.append(&entries));
        for entry in &entries {
            if let Some(members) = entry.members {
                let position = entry.position;
                self.note_change(Change { position, members });
            }
        }
        let positions: Vec<_> = entries.iter().map(|entry| entry.position).collect();
        let state = self.state.clone();
        self.submit(Write::Append(entries), move |written| {
            on_durable(written.map(|locations| {
                state.update(|state| state.mark_durable(&positions, locations));
            }));
        });
    }

    pub async fn append_and_wait(&self, entries: Vec<Entry>) -> io::Result<()> {
        let (done, written) = oneshot::channel();
        self.append(entries, move |result| drop(done.send(result)));
        written.await.map_err(io::Error::other)?
    }

    /// Waits for the disk, so that no earlier append is reported durable after it.
    pub async fn truncate_after(&self, keep: Option<Position>) -> io::Result<()> {
        let from = next_index(keep);
        if from >= next_index(self.state.get().last()) {
            return Ok(());
        }
        let committed = {
            let state = self.state.get();
            state.committed.max(state.inferred)
        };
        if from < next_index(committed) {
            return Err(io::Error::other(format!(
                "refusing to drop committed entry {from}"
            )));
        }
        self.state.update(|state| state.truncate(from));
        self.write_and_wait(Write::Truncate(from)).await?;
        self.settle_roster(None);
        Ok(())
    }

    /// Drops the entries up to `position`, which a durable checkpoint covers. If the log does not
    /// hold that entry, everything in it is superseded.
    pub fn purge(&self, position: Position) {
        let first = next_index(self.state.get().purged);
        if position.index < first {
            return;
        }
        if !self.state.get().contains(position) {
            self.submit(Write::Truncate(first), drop);
        }
        self.settle_roster(Some(position));
        self.state.update(|state| state.purge(position));
        self.settle_roster(None);
        self.submit(Write::Purge(position), drop);
    }

    /// Fills in the payloads that have left memory.
    pub async fn load(&self, slots: &[Slot]) -> io::Result<Vec<Entry>> {
        let on_disk: Vec<_> = slots.iter().filter_map(Slot::only_on_disk).collect();
        let mut read = match on_disk.is_empty() {
            true => Vec::new(),
            false => self.disk.read(on_disk).await.inspect_err(|error| {
                self.halt.fail(format_args!("cannot read the log: {error}"));
            })?,
        }
        .into_iter();
        let load = |slot: &Slot| Entry {
            position: slot.position,
            members: slot.members,
            payload: slot
                .only_on_disk()
                .map_or_else(|| slot.cached.clone(), |_| read.next()),
        };
        Ok(slots.iter().map(load).collect())
    }

    pub fn disk_delay(&self) -> Duration {
        let oldest = self.queued_at.lock().front().copied();
        oldest.map(|at| at.elapsed()).unwrap_or_default()
    }

    /// How long a write takes now. One stall that is over does not count.
    pub fn write_time(&self) -> Duration {
        let usual = self.took.lock().into_iter().min().unwrap_or_default();
        usual.max(self.disk_delay())
    }

    pub async fn close(&self) {
        self.disk.close().await;
    }

    async fn write_and_wait(&self, write: Write) -> io::Result<()> {
        let (done, written) = oneshot::channel();
        self.submit(write, move |result| drop(done.send(result)));
        written.await.map_err(io::Error::other)?.map(drop)
    }

    fn submit(
        &self,
        write: Write,
        then: impl FnOnce(io::Result<Vec<Option<Location>>>) + Send + 'static,
    ) {
        let (halt, queued_at) = (self.halt.clone(), self.queued_at.clone());
        queued_at.lock().push_back(Instant::now());
        let took = self.took.clone();
        let on_durable = move |written: io::Result<_>| {
            let last = queued_at.lock().pop_front().map(|at| at.elapsed());
            {
                let mut took = took.lock();
                *took = [took[1], took[2], last.unwrap_or_default()];
            }
            then(written.inspect_err(|error| {
                halt.fail(format_args!("cannot write the log: {error}"));
            }));
        };
        self.disk.submit(write, Box::new(on_durable));
    }
}
