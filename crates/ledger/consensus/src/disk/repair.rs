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
use crate::{Bodies, Location, Position, files};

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
    // Read forward, though only the last is wanted: backward, a cold disk reads nothing ahead.
    if let Some((position, error)) = damaged(bodies, before).last().transpose()? {
        index.purge(position)?;
        alarms.push(format!("dropped the log up to {position}: {error}"));
    }
    if let Some((position, error)) = damaged(bodies, after).next().transpose()? {
        index.truncate(position.index)?;
        alarms.push(format!("dropped the log from {position} on: {error}"));
    }
    Ok(())
}

fn damaged(
    bodies: &Bodies,
    entries: &[(Position, Option<Location>)],
) -> impl Iterator<Item = io::Result<(Position, io::Error)>> {
    entries.iter().filter_map(|(position, location)| {
        let error = bodies.read((*location)?).err()?;
        Some(match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound => {
                Ok((*position, error))
            }
            _ => Err(error),
        })
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn the_log_keeps_the_whole_entries_around_the_checkpoint() {
        let folder = tempfile::tempdir().unwrap();
        let at = |index| Position { term: 1, index };
        let bodies = Bodies::open(&folder.path().join("bodies")).unwrap();
        let locations = bodies.writer().write(&[[7; 100]; 10]).unwrap();
        let mut index = Index::open(folder.path(), 3, &mut Vec::new()).unwrap();
        for (number, location) in (0..).zip(&locations) {
            index.append(at(number), Some(*location)).unwrap();
        }
        index.recover().unwrap();
        let mut segments = fs::read_dir(folder.path().join("bodies")).unwrap();
        let segment = segments.next().unwrap().unwrap().path();
        let segment = File::options().write(true).open(segment).unwrap();
        for damaged in [0, 2, 7, 9] {
            let inside = u64::from(locations[damaged].offset) + 50;
            segment.write_all_at(&[0], inside).unwrap();
        }

        let mut alarms = Vec::new();
        drop_damaged_bodies(&mut index, &bodies, Some(at(4)), &mut alarms).unwrap();
        let kept = index.recover().unwrap().entries;
        let kept: Vec<_> = kept.iter().map(|(position, _)| position.index).collect();
        assert_eq!(kept, [3, 4, 5, 6]);
        assert_eq!(alarms.len(), 2, "{alarms:?}");
    }
}
