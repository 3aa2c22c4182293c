//! The archive's two threads: one writes new blocks, and one tidies the mailbox index.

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

use crate::{ReadError, StoredBlock, archive::Shared, mailbox::Run};

/// Each write of indexes ends in a sync, which the log's own syncs would wait behind.
const INDEX_BYTES_AT_ONCE: usize = 2 << 20;
/// Blocks are indexed again in runs of about this many notes, or this many blocks.
const REINDEXED_NOTES: u64 = 1 << 20;
const REINDEXED_BLOCKS: usize = 4096;
const NOTES_READ_AT_ONCE: usize = 4096;
const TIDY_EVERY: Duration = Duration::from_millis(100);
const TIDY_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub enum Job {
    Write(Arc<StoredBlock>, Bytes),
    /// Answered once everything before it is durable.
    Sync(SyncSender<()>),
}

/// Returns when the archive closes, or at the first write that fails.
pub fn write_blocks(shared: &Shared, jobs: &Receiver<Job>) -> io::Result<()> {
    let Shared { store, mailbox, .. } = shared;
    let mut writer = store.indexes.writer();
    let (mut blocks, mut bytes, mut unsynced) = (Vec::new(), 0, 0);
    for job in jobs {
        let waiting = match job {
            Job::Write(block, index) => {
                (bytes, unsynced) = (bytes + index.len(), unsynced + 1);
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
            store.sync()?;
            unsynced = 0;
        }
        waiting.inspect(|done| _ = done.send(()));
    }
    Ok(())
}

/// Returns when the other end of `closed` is dropped. A failure here loses nothing, so it is retried.
pub fn tidy(shared: &Shared, closed: &Receiver<()>) {
    let stopping = || shared.stopping.load(Ordering::Relaxed);
    let mut pause = TIDY_EVERY;
    while closed.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        let worked = shared.mailbox.compact(&stopping);
        pause = match worked.and_then(|merged| Ok(reindex(shared, &stopping)? || merged)) {
            Ok(true) => Duration::ZERO,
            Ok(false) | Err(ReadError::NotHereYet { .. }) => TIDY_EVERY,
            Err(_) if stopping() => return,
            Err(error) => {
                tracing::warn!(%error, "the mailbox index could not be tidied");
                TIDY_AFTER_FAILURE
            }
        };
    }
}

/// Indexes the newest blocks that are on disk but in no run: those fetched from a peer, and those
/// whose run was lost. Returns whether there were any.
fn reindex(shared: &Shared, stopping: &dyn Fn() -> bool) -> Result<bool, ReadError> {
    let Some(heights) = newest_unindexed(shared) else {
        return Ok(false);
    };
    let (mut runs, mut notes) = (Vec::new(), 0);
    for height in heights.rev().take(REINDEXED_BLOCKS) {
        let run = shared.store.read(height, run_of)?;
        notes += run.extent.rows();
        runs.push(Arc::new(run));
        if notes >= REINDEXED_NOTES {
            break;
        }
    }
    runs.reverse();
    shared.mailbox.merge(&runs, stopping).map(|()| true)
}

fn newest_unindexed(shared: &Shared) -> Option<Range<u64>> {
    // In this order: a new block is indexed before it is on disk, so it never looks unindexed.
    let mut unindexed = shared.store.on_disk();
    for heights in shared.mailbox.covered() {
        unindexed.remove(heights);
    }
    unindexed.last().cloned()
}

fn run_of(block: &StoredBlock) -> io::Result<Run> {
    let count = block.header().note_count as usize;
    let mut tags = Vec::with_capacity(count);
    for first in (0..count).step_by(NOTES_READ_AT_ONCE) {
        let notes = block.notes(first..count.min(first + NOTES_READ_AT_ONCE))?;
        tags.extend(notes.iter().map(|note| note.tag));
    }
    let (count, mut nonces) = (block.header().transaction_count as usize, Vec::new());
    for first in (0..count).step_by(NOTES_READ_AT_ONCE) {
        nonces.extend(block.peek(first..count.min(first + NOTES_READ_AT_ONCE))?);
    }
    Ok(Run::of_block(
        block.header(),
        tags.into_iter(),
        nonces.into_iter(),
    ))
}
