//! The log on real files: payloads in [`Bodies`], and their order in a raft-log index.
//!
//! One thread writes and syncs a group of payloads, while the index's own thread syncs their
//! locations. A write is reported durable when both are. After a crash the index may thus name a
//! payload that was never stored, and [`repair`] drops it as it would a damaged one.

mod index;
mod repair;
mod served;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use self::index::{Completion, Index};
pub use self::repair::LogUnreadable;
use self::repair::Repairs;
pub use self::served::{note_served, read_served};
use crate::config::BATCH_BYTES;
use crate::log::{Disk, Entry, OnDurable, Recovered, Write};
use crate::members::Roster;
use crate::{Bodies, BodyWriter, Location, Position, ReplicaSet};

/// The most payload that one sync covers, so that a backlog is acknowledged in steps.
const GROUP_BYTES: u64 = 32 * BATCH_BYTES;

type Queued = (Write, Completion);

pub struct FileDisk {
    bodies: Bodies,
    /// Bounded by what feeds it: the leader's credits, or a follower's 64 open appends.
    writer: Mutex<Option<(mpsc::Sender<Queued>, JoinHandle<()>)>>,
}

impl FileDisk {
    /// Opens the log, checks every payload in it, and repairs what a peer can replace. Blocks.
    pub fn open(
        folder: &Path,
        bodies: Bodies,
        checkpoint: Option<Position>,
    ) -> anyhow::Result<(Self, Recovered)> {
        let mut repairs = Repairs::default();
        let mut index = Index::open(folder, &mut repairs)
            .with_context(|| format!("cannot open the log in {}", folder.display()))?;
        repair::drop_damaged_bodies(&mut index, &bodies, checkpoint, &mut repairs)?;
        let mut recovered = index.recover()?;
        let end = recovered.entries.last().map(|(at, _)| *at).max(checkpoint);
        let served = read_served(folder)?.zip(end);
        recovered.alarms = repairs.alarms(served.is_some_and(|(served, end)| served <= end.index));
        let locations = recovered.entries.iter().filter_map(|(_, at)| *at);
        for segment in BTreeSet::from_iter(locations.map(|at| at.segment)) {
            bodies.sync(segment)?;
        }

        let (queue, queued) = mpsc::channel();
        let body_writer = bodies.writer();
        let thread = thread::Builder::new()
            .name("log-writer".into())
            .spawn(move || write_groups(&queued, body_writer, index))?;
        Ok((
            Self {
                bodies,
                writer: Mutex::new(Some((queue, thread))),
            },
            recovered,
        ))
    }
}

pub struct StoppedIndex {
    pub log: Recovered,
    /// More was cut from its end than a crash in the middle of a record leaves.
    pub is_damaged: bool,
}

/// What a start would find in the index of the stopped log in `folder`. It repairs as a start does,
/// so give it a copy. Blocks.
pub fn read_index(folder: &Path) -> anyhow::Result<StoppedIndex> {
    let mut index = Index::open(folder, &mut Repairs::default())?;
    Ok(StoppedIndex {
        is_damaged: index.cut_bytes >= index::ENTRY_BYTES,
        log: index.recover()?,
    })
}

/// Makes `voters` the only members that the stopped log in `folder` has ever had. Its changes of
/// members become blank entries. Do the same to every log that it will meet. Blocks.
pub fn reset_voters(folder: &Path, voters: ReplicaSet) -> anyhow::Result<()> {
    anyhow::ensure!(voters.is_valid(), "{voters:?} cannot be a log's voters");
    let mut repairs = Repairs::default();
    let mut index = Index::open(folder, &mut repairs)
        .with_context(|| format!("cannot open the log in {}", folder.display()))?;
    (repairs.alarms(false).iter())
        .for_each(|alarm| tracing::error!(alarm, "repaired a damaged log"));
    index.save_roster(&Roster::new(voters))?;
    Ok(index.recover().map(drop)?)
}

impl Disk for FileDisk {
    fn submit(&self, write: Write, on_durable: OnDurable) {
        // A completion that is dropped reports a failure.
        let completion = Completion::new(on_durable);
        let queue = self.writer.lock().as_ref().map(|(queue, _)| queue.clone());
        drop(queue.map(|queue| queue.send((write, completion))));
    }

    fn read(&self, locations: Vec<Location>) -> BoxFuture<'static, io::Result<Vec<Bytes>>> {
        let bodies = self.bodies.clone();
        let read = move || {
            locations
                .into_iter()
                .map(|location| bodies.read(location))
                .collect()
        };
        async move { tokio::task::spawn_blocking(read).await? }.boxed()
    }

    fn close(&self) -> BoxFuture<'static, ()> {
        let thread = self.writer.lock().take().map(|(_queue, thread)| thread);
        tokio::task::spawn_blocking(move || thread.map(JoinHandle::join))
            .map(drop)
            .boxed()
    }
}

/// Ends at the first failure: after a failed sync, a later one proves nothing.
fn write_groups(queued: &mpsc::Receiver<Queued>, mut bodies: BodyWriter, mut index: Index) {
    while let Ok(first) = queued.recv() {
        let (mut writes, mut completions, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (write, completion) in [first].into_iter().chain(queued.try_iter()) {
            bytes += payloads(&write)
                .map(|payload| payload.len() as u64)
                .sum::<u64>();
            writes.push(write);
            completions.push(completion);
            if bytes >= GROUP_BYTES {
                break;
            }
        }
        if let Err(error) = write_group(&writes, &mut completions, &mut bodies, &mut index) {
            completions
                .into_iter()
                .for_each(|completion| completion.fail(&error));
            return;
        }
        let (bodies_synced, await_bodies) = mpsc::sync_channel(1);
        if index.sync(completions, Some(await_bodies)).is_err() {
            return;
        }
        let synced = bodies.sync();
        let failed = synced.is_err();
        if bodies_synced.send(synced).is_err() || failed {
            return;
        }
    }
}

fn write_group(
    writes: &[Write],
    completions: &mut [Completion],
    bodies: &mut BodyWriter,
    index: &mut Index,
) -> io::Result<()> {
    let all_payloads: Vec<_> = writes.iter().flat_map(payloads).collect();
    let mut locations = bodies.append(&all_payloads)?.into_iter();
    for (write, completion) in writes.iter().zip(completions) {
        match write {
            Write::Vote(vote) => index.save_vote(*vote)?,
            Write::Roster(roster) => index.save_roster(roster)?,
            Write::Truncate(from) => index.truncate(*from)?,
            Write::Purge(position) => index.purge(*position)?,
            Write::Append(entries) => {
                for Entry {
                    position, payload, ..
                } in entries
                {
                    let location = payload.as_ref().and_then(|_| locations.next());
                    index.append(*position, location)?;
                    completion.locations.push(location);
                }
            }
        }
    }
    Ok(())
}

fn payloads(write: &Write) -> impl Iterator<Item = &Bytes> {
    let entries = if let Write::Append(entries) = write {
        &entries[..]
    } else {
        &[]
    };
    entries.iter().filter_map(|entry| entry.payload.as_ref())
}
