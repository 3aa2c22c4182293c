//! Repairs at the start. Each leaves a shorter log, which the gate treats like any old disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, bail};
use raft_log::RaftWalTypes;
use raft_log::chunked_wal::{ChunkedWal, Config};
use raft_log::codeq::Span;

use super::index::{Index, Records};
use crate::{Bodies, Position, files};

type Wal = ChunkedWal<RaftWalTypes<Records>>;

/// A blackout can leave a hole in the newest chunk of every replica at once, and raft-log refuses
/// to open such a chunk. Keeps a copy in `evidence`, cuts the chunk at its last good record, and
/// returns the alarm.
pub fn cut_torn_tail(config: &Config, evidence: &Path) -> anyhow::Result<Option<String>> {
    let lock = Wal::acquire_lock(config).context("another process has it open")?;
    let (mut good_bytes, mut damage) = (0, None);
    Wal::dump_records(config, &lock, |chunk, number, record| {
        if number == 0 {
            good_bytes = 0;
        }
        match record {
            Ok((span, _)) => good_bytes = span.end().0,
            Err(error) => drop(damage.get_or_insert((chunk, good_bytes, error))),
        }
        Ok(())
    })?;
    let Some((chunk, good_bytes, error)) = damage else {
        return Ok(None);
    };

    let path = config.chunk_path(chunk);
    if Wal::load_chunk_ids(config, &lock)?.last() != Some(&chunk) {
        bail!(
            "{path} is damaged at byte {good_bytes} ({error}): \
             empty this replica's data folder, and it will rebuild from its peers"
        );
    }
    let seconds = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs();
    let copy = evidence.join(format!("{seconds}-{}", Config::chunk_file_name(chunk)));
    files::create_folder(evidence)?;
    fs::copy(&path, &copy)?;
    File::open(&copy)?.sync_all()?;
    files::sync_folder(evidence)?;

    let file = File::options().write(true).open(&path)?;
    file.set_len(good_bytes)?;
    file.sync_all()?;
    let copy = copy.display();
    Ok(Some(format!(
        "cut {path} at a damaged record at byte {good_bytes}; its copy is {copy}"
    )))
}

/// Purges past damaged payloads that the checkpoint covers, and truncates at the first that it
/// does not. A leader sends those again.
pub fn drop_damaged_bodies(
    index: &mut Index,
    bodies: &Bodies,
    checkpoint: Option<Position>,
    alarms: &mut Vec<String>,
) -> io::Result<()> {
    let entries = index.entries()?;
    let covered = entries
        .iter()
        .position(|(at, _)| Some(*at) == checkpoint)
        .map_or(0, |i| i + 1);
    let (before, after) = entries.split_at(covered);
    if let Some((position, error)) = first_damaged(bodies, before.iter().rev())? {
        index.purge(position)?;
        alarms.push(format!("dropped the log up to {position}: {error}"));
    }
    if let Some((position, error)) = first_damaged(bodies, after.iter())? {
        index.truncate(position.index)?;
        alarms.push(format!("dropped the log from {position} on: {error}"));
    }
    Ok(())
}

fn first_damaged<'a>(
    bodies: &Bodies,
    entries: impl Iterator<Item = &'a (Position, Option<crate::Location>)>,
) -> io::Result<Option<(Position, io::Error)>> {
    for (position, location) in entries {
        let Some(Err(error)) = location.map(|location| bodies.read(location)) else {
            continue;
        };
        return match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound => {
                Ok(Some((*position, error)))
            }
            _ => Err(error),
        };
    }
    Ok(None)
}
