//! The archive's threads: one writes new blocks, and one tidies each index.

use std::{
    io, mem,
    ops::Range,
    sync::{
        Arc,
        atomic::Ordering,
        mpsc::{Receiver, RecvTimeoutError, SyncSender},
    },
    time::Duration,
};

use bytes::Bytes;
use tally_protocol::ChainTime;

use crate::{
    ReadError, StoredBlock,
    archive::Shared,
    ids, mailbox,
    runs::{Row, Run, Runs},
};

/// Each write of indexes ends in a sync, which the log's own syncs would wait behind.
const INDEX_BYTES_AT_ONCE: usize = 2 << 20;
/// Blocks are indexed again in runs of about this many rows, or this many blocks.
const REINDEXED_ROWS: u64 = 1 << 20;
const REINDEXED_BLOCKS: usize = 4096;
const TIDY_EVERY: Duration = Duration::from_millis(100);
const TIDY_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub enum Job {
    Write(Arc<StoredBlock>, Bytes),
    /// Answered once everything before it is durable.
    Sync(SyncSender<()>),
}

/// Returns when the archive closes, or at the first write that fails.
pub fn write_blocks(shared: &Shared, jobs: &Receiver<Job>) -> io::Result<()> {
    let Shared {
        store,
        mailbox,
        ids,
        ..
    } = shared;
    let mut writer = store.indexes.writer();
    let (mut blocks, mut bytes, mut unsynced) = (Vec::new(), 0, 0);
    for job in jobs {
        let waiting = match job {
            Job::Write(block, index) => {
                (bytes, unsynced) = (bytes + index.len(), unsynced + 1);
                ids.add(ids::read_run(&block)?);
                blocks.push((block, index));
                None
            }
            Job::Sync(done) => Some(done),
        };
        let must_sync = unsynced >= shared.limits.blocks_per_flush || waiting.is_some();
        if must_sync || bytes >= INDEX_BYTES_AT_ONCE {
            store.write(&mut writer, &mem::take(&mut blocks))?;
            bytes = 0;
        }
        if must_sync {
            mailbox.flush()?;
            ids.flush()?;
            store.sync()?;
            unsynced = 0;
        }
        waiting.inspect(|done| _ = done.send(()));
    }
    Ok(())
}

pub fn tidy_mailbox(shared: &Shared, closed: &Receiver<()>) {
    let index = &shared.mailbox;
    tidy::<mailbox::Row>(shared, closed, |stopping| {
        let merged = index.compact(stopping)?;
        Ok(reindex(shared, index, 0, mailbox::read_run, stopping)? || merged)
    });
}

pub fn tidy_ids(shared: &Shared, closed: &Receiver<()>) {
    let (index, mut first_kept) = (&shared.ids, 0);
    tidy::<ids::Row>(shared, closed, |stopping| {
        let merged = index.compact(stopping)?;
        let worked = reindex(shared, index, first_kept, ids::read_run, stopping)? || merged;
        while worked && let Some(run) = expired_ids(shared)? {
            first_kept = run.extent.heights.end;
            index.remove(&run);
        }
        Ok(worked)
    });
}

/// Repeats `step`, which says whether it found work, until the other end of `closed` is dropped.
/// A failure here loses nothing, so it is retried.
fn tidy<R: Row>(
    shared: &Shared,
    closed: &Receiver<()>,
    mut step: impl FnMut(&dyn Fn() -> bool) -> Result<bool, ReadError>,
) {
    let stopping = || shared.stopping.load(Ordering::Relaxed);
    let mut pause = TIDY_EVERY;
    while closed.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        pause = match tally_files::with_remote_reads(|| step(&stopping)) {
            Ok(true) => Duration::ZERO,
            Ok(false) | Err(ReadError::NotHereYet { .. }) => TIDY_EVERY,
            Err(_) if stopping() => return,
            Err(error) => {
                tracing::warn!(%error, "the {} index could not be tidied", R::FOLDER);
                TIDY_AFTER_FAILURE
            }
        };
    }
}

/// The oldest run, if all its blocks are older than ids are kept. The chain clock never runs fast.
fn expired_ids(shared: &Shared) -> Result<Option<Arc<Run<ids::Row>>>, ReadError> {
    let runs = shared.ids.runs();
    let [oldest, .., newest] = &runs[..] else {
        return Ok(None);
    };
    let end_of = |run: &Run<_>| {
        let clock = |block: &StoredBlock| Ok(ChainTime::from(block.header().clock_ms));
        shared.store.read(run.extent.heights.end - 1, clock)
    };
    let age = end_of(newest)?.measured_since(end_of(oldest)?);
    Ok((oldest.is_on_disk() && age > shared.limits.ids_kept).then(|| oldest.clone()))
}

/// Indexes the newest blocks from `first` on that are on disk but in no run: those fetched from a
/// peer, and those whose run was lost. Returns whether there were any.
fn reindex<R: Row>(
    shared: &Shared,
    index: &Runs<R>,
    first: u64,
    read_run: fn(&StoredBlock) -> io::Result<Run<R>>,
    stopping: &dyn Fn() -> bool,
) -> Result<bool, ReadError> {
    let Some(heights) = newest_unindexed(shared, index).filter(|it| it.end > first) else {
        return Ok(false);
    };
    let (mut runs, mut rows) = (Vec::new(), 0);
    for height in heights.rev().take(REINDEXED_BLOCKS) {
        let run = shared.store.read(height, read_run)?;
        rows += run.extent.rows();
        runs.push(Arc::new(run));
        if rows >= REINDEXED_ROWS {
            break;
        }
    }
    runs.reverse();
    index.merge(&runs, stopping).map(|()| true)
}

fn newest_unindexed<R: Row>(shared: &Shared, index: &Runs<R>) -> Option<Range<u64>> {
    // In this order: a new block is indexed before it is on disk, so it never looks unindexed.
    let mut unindexed = shared.store.on_disk();
    for heights in index.covered() {
        unindexed.remove(heights);
    }
    unindexed.last().cloned()
}
