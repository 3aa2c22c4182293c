//! openraft's storage traits, over our log.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, IOFlushed, LogState, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::{
    EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf,
};
use openraft::{RaftLogReader, RaftSnapshotBuilder};
use tokio::sync::mpsc;

use super::{Payload, Types, convert};
use crate::Position;
use crate::feeder::Feeder;
use crate::log::{Log, Slot};
use crate::members::Roster;
use crate::transport::Staged;

/// Files travel by a pull from the receiver, so a snapshot has contents only on its way in.
pub type Snapshot = SnapshotOf<Types, Option<Staged>>;

pub fn snapshot(roster: &Roster, at: Option<Position>, staged: Option<Staged>) -> Snapshot {
    let meta = SnapshotMetaOf::<Types> {
        last_log_id: at.map(convert::log_id),
        last_membership: membership(roster, at),
    };
    Snapshot {
        meta,
        snapshot: staged,
    }
}

fn membership(roster: &Roster, committed: Option<Position>) -> StoredMembershipOf<Types> {
    let change = roster.change_at(committed);
    let members = convert::membership(change.map_or(roster.first, |it| it.members));
    StoredMembershipOf::<Types>::new(change.map(|it| convert::log_id(it.position)), members)
}

pub struct LogStore {
    log: Log,
    _hold: mpsc::Sender<()>,
}

impl LogStore {
    pub fn new(log: Log, hold: mpsc::Sender<()>) -> Self {
        Self { log, _hold: hold }
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Log;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.log.state.get();
        Ok(LogState {
            last_purged_log_id: log.purged.map(convert::log_id),
            last_log_id: log.last().map(convert::log_id),
        })
    }

    async fn get_log_reader(&mut self) -> Log {
        self.log.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.log.save_vote(convert::vote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        let entries: anyhow::Result<_> = entries.into_iter().map(convert::entry).collect();
        self.log
            .append(entries.map_err(io::Error::other)?, |result| {
                flushed.io_completed(result)
            });
        Ok(())
    }

    async fn truncate_after(&mut self, keep: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.log.truncate_after(keep.map(convert::position)).await
    }

    async fn purge(&mut self, through: LogIdOf<Types>) -> io::Result<()> {
        let through = convert::position(through);
        if Some(through) > self.log.state.get().checkpointed() {
            return Err(io::Error::other(format!("no checkpoint covers {through}")));
        }
        self.log.purge(through);
        Ok(())
    }
}

impl RaftLogReader<Types> for Log {
    /// Raft reads this way, with no limit, to scan and to apply. Neither needs the payloads.
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let outline = |slot: &Slot| {
            convert::raft_entry(
                slot.position,
                slot.has_payload().then_some(Payload::Omitted),
                slot.members,
            )
        };
        let log = self.state.get();
        let slots = log
            .range(start..u64::MAX)
            .take_while(|slot| range.contains(&slot.position.index));
        Ok(slots.map(outline).collect())
    }

    /// Raft reads this way to replicate.
    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let slots = self.state.get().for_follower(start..end);
        Ok(self
            .load(&slots)
            .await?
            .into_iter()
            .map(convert::loaded_entry)
            .collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(Some(convert::raft_vote(self.state.get().vote)))
    }
}

/// Raft's state machine, which only notes what is committed. The feeder does the rest.
#[derive(Clone)]
pub struct Commits {
    log: Log,
    feeder: Feeder,
    _hold: mpsc::Sender<()>,
}

impl Commits {
    pub fn new(log: Log, feeder: Feeder, hold: mpsc::Sender<()>) -> Self {
        Self {
            log,
            feeder,
            _hold: hold,
        }
    }

    fn checkpoint(&self) -> Snapshot {
        // The machine may be ahead of what Raft knows to be committed.
        let log = self.log.state.get();
        snapshot(&log.roster, log.checkpointed().min(log.committed), None)
    }
}

impl RaftStateMachine<Types> for Commits {
    type SnapshotData = Option<Staged>;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let log = self.log.state.get();
        Ok((
            log.committed.map(convert::log_id),
            membership(&log.roster, log.committed),
        ))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut committed = None;
        while let Some((entry, responder)) = entries.try_next().await? {
            committed = Some(convert::position(entry.log_id));
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.log.settle_roster(committed);
        self.log
            .state
            .update(|log| log.committed = log.committed.max(committed));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        staged: Option<Staged>,
    ) -> io::Result<()> {
        let staged = staged.ok_or_else(|| io::Error::other("no checkpoint was fetched"))?;
        self.feeder.install(staged).await.map_err(io::Error::other)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(Some(self.checkpoint()).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}

impl RaftSnapshotBuilder<Types> for Commits {
    type SnapshotData = Option<Staged>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(self.checkpoint())
    }
}
