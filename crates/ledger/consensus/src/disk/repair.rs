//! Repairs at the start. Each leaves a shorter log, which the gate treats like any old disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, ensure};
use raft_log::RaftWalTypes;
use raft_log::chunked_wal::{ChunkId, ChunkedWal, Config, WalLock};
use raft_log::codeq::Span;
use tally_timing::unix_time;

use super::{
    GROUP_BYTES,
    index::{ENTRY_BYTES, Index, Records},
};
use crate::{Bodies, Location, Position, files};

type Wal = ChunkedWal<RaftWalTypes<Records>>;

/// The log has an unreadable sector that no checkpoint covers. Nothing was cut: replicas that share
/// their storage can all meet that at once, and it may pass.
#[derive(Debug, thiserror::Error)]
#[error("the log cannot be read: {0}")]
pub struct LogUnreadable(io::Error);

/// What a start has cut from the log.
#[derive(Debug, Default)]
pub struct Repairs {
    damage: Vec<String>,
    holes: Vec<String>,
}

/// What a power cut leaves of a sound disk's last write.
enum Tear {
    /// The file lacks its end.
    Short,
    /// A disk that loses a sector leaves the same bytes.
    Hole,
}

impl Repairs {
    fn report(&mut self, repair: String, tear: Option<Tear>) {
        match tear {
            Some(Tear::Short) => tracing::warn!(repair, "the log's last write was cut short"),
            Some(Tear::Hole) => self.holes.push(repair),
            None => self.damage.push(repair),
        }
    }

    /// Holes are damage too, unless the log still `has_all_served`.
    pub fn alarms(mut self, has_all_served: bool) -> Vec<String> {
        for repair in self.holes {
            match has_all_served {
                true => tracing::warn!(repair, "the log's last write has a hole"),
                false => self.damage.push(repair),
            }
        }
        self.damage
    }
}

/// A blackout can leave a hole in the newest records of every replica at once, and raft-log refuses
/// to open such a chunk. Keeps a copy in `evidence`, cuts the chunk at its last good record, and
/// returns the bytes cut. It cuts only where a second reading finds a bad record too.
///
/// The newest records need not be in the newest file. A full chunk's successor is created before
/// the chunk's last sync, and first written after it.
pub fn cut_torn_tail(
    config: &Config,
    evidence: &Path,
    repairs: &mut Repairs,
) -> anyhow::Result<u64> {
    let lock = Wal::acquire_lock(config).context("another process has it open")?;
    let Scan {
        last_written,
        damage,
    } = match scan(config, &lock)? {
        sound if sound.damage.is_empty() => sound,
        _ => scan(config, &lock)?,
    };

    let cut = |(chunk, (good_bytes, error)): (_, (_, io::Error))| {
        let path = config.chunk_path(chunk);
        ensure!(
            Some(chunk) >= last_written,
            "{path} is damaged at byte {good_bytes} ({error}): \
             empty this replica's data folder, and it will rebuild from its peers"
        );
        let seconds = unix_time().as_secs();
        let copy = evidence.join(format!("{seconds}-{}", Config::chunk_file_name(chunk)));
        files::create_folder(evidence)?;
        let all_bytes = fs::copy(&path, &copy)?;
        File::open(&copy)?.sync_all()?;
        files::sync_folder(evidence)?;

        // raft-log removes the files that this leaves empty.
        let file = File::options().write(true).open(&path)?;
        file.set_len(good_bytes)?;
        file.sync_all()?;
        let cut_bytes = all_bytes.saturating_sub(good_bytes);
        let tear = match error.kind() == ErrorKind::UnexpectedEof && cut_bytes < ENTRY_BYTES {
            true => Some(Tear::Short),
            false => files::has_hole(&copy, good_bytes..all_bytes)?.then_some(Tear::Hole),
        };
        let copy = copy.display();
        let what =
            format!("cut {path} at a damaged record at byte {good_bytes}; its copy is {copy}");
        repairs.report(what, tear);
        Ok(cut_bytes)
    };
    damage.into_iter().map(cut).sum()
}

struct Scan {
    last_written: Option<ChunkId>,
    /// For each chunk with a bad record, the bytes before that, and what is wrong with it.
    damage: BTreeMap<ChunkId, (u64, io::Error)>,
}

/// Fails at a read that says nothing of the bytes.
fn scan(config: &Config, lock: &WalLock) -> anyhow::Result<Scan> {
    let (mut good_bytes, mut last_written, mut damage) = (0, None, BTreeMap::new());
    Wal::dump_records(config, lock, |chunk, number, record| {
        if number == 0 {
            good_bytes = 0;
        }
        match record {
            Ok((span, _)) => (good_bytes, last_written) = (span.end().0, Some(chunk)),
            Err(error) if files::is_damage(&error) => {
                damage.entry(chunk).or_insert((good_bytes, error));
            }
            // raft-log keeps only an error's kind, and an unreadable sector has none of its own.
            Err(error) => {
                let path = config.chunk_path(chunk);
                let cause = files::confirming_damage(|| fs::read(&path)).err();
                return Err(files::naming(path.as_ref(), cause.unwrap_or(error)));
            }
        }
        Ok(())
    })
    .map_err(|error| match files::is_damage(&error) {
        true => LogUnreadable(error).into(),
        false => anyhow::Error::from(error),
    })?;
    Ok(Scan {
        last_written,
        damage,
    })
}

/// Purges past damaged payloads that the checkpoint covers, and truncates at the first that it
/// does not. A leader sends those again.
pub fn drop_damaged_bodies(
    index: &mut Index,
    bodies: &Bodies,
    checkpoint: Option<Position>,
    repairs: &mut Repairs,
) -> anyhow::Result<()> {
    let entries = index.entries()?;
    let covered = entries
        .iter()
        .position(|(at, _)| Some(*at) == checkpoint)
        .map_or(0, |i| i + 1);
    let (before, after) = entries.split_at(covered);
    // Read forward, though only the last is wanted: backward, a cold disk reads nothing ahead.
    if let Some((position, error)) = damaged(bodies, before).last().transpose()? {
        index.purge(position)?;
        repairs.report(format!("dropped the log up to {position}: {error}"), None);
    }
    if let Some((position, error)) = damaged(bodies, after).next().transpose()? {
        // A power cut leaves one of these, on every replica at once.
        let torn = [
            ErrorKind::InvalidData,
            ErrorKind::UnexpectedEof,
            ErrorKind::NotFound,
        ];
        ensure!(torn.contains(&error.kind()), LogUnreadable(error));
        index.truncate(position.index)?;
        let dropped = after.iter().filter(|(at, _)| *at >= position);
        let dropped: Vec<_> = dropped.filter_map(|(_, at)| *at).collect();
        let bytes: usize = dropped.iter().map(Location::length).sum();
        let has_hole = |it: &Location| bodies.has_hole(*it).unwrap_or(false);
        let tear = match error.kind() {
            _ if bytes as u64 > GROUP_BYTES => None,
            ErrorKind::UnexpectedEof => Some(Tear::Short),
            _ => dropped.first().is_some_and(has_hole).then_some(Tear::Hole),
        };
        repairs.report(format!("dropped the log from {position} on: {error}"), tear);
    }
    Ok(())
}

fn damaged(
    bodies: &Bodies,
    entries: &[(Position, Option<Location>)],
) -> impl Iterator<Item = io::Result<(Position, io::Error)>> {
    entries.iter().filter_map(|(position, location)| {
        let error = bodies.read((*location)?).err()?;
        Some(match files::is_damage(&error) {
            true => Ok((*position, error)),
            false => Err(error),
        })
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::disk::FileDisk;

    /// An index that has just rotated, with the paths of the full chunk and of its successor.
    fn rotated() -> (tempfile::TempDir, u64, [std::path::PathBuf; 2]) {
        let folder = tempfile::tempdir().unwrap();
        let chunks = || {
            let files = fs::read_dir(folder.path().join("index")).unwrap();
            let paths = files.map(|file| file.unwrap().path());
            let mut paths: Vec<_> = paths
                .filter(|path| path.extension() == Some("wal".as_ref()))
                .collect();
            paths.sort();
            paths
        };
        let mut index = Index::open(folder.path(), &mut Repairs::default()).unwrap();
        let mut count = 0;
        while chunks().len() < 2 {
            for index_in_log in count..count + 1000 {
                let position = Position {
                    term: 1,
                    index: index_in_log,
                };
                index.append(position, None).unwrap();
            }
            count += 1000;
        }
        drop(index);
        let paths = chunks().try_into().unwrap();
        (folder, count, paths)
    }

    #[test]
    fn a_power_cut_while_the_index_rotates_loses_only_the_unsynced_tail() {
        let (folder, count, [full, successor]) = rotated();
        let whole = fs::read(&full).unwrap();
        let end = whole.len();
        let short = whole[..end - 7].to_vec();
        let holed = [&whole[..end - 300], &[0; 100], &whole[end - 200..]].concat();
        for tail in [short, holed.clone(), whole] {
            for unwritten in [&[][..], &[0; 4096], &[0x5a; 40]] {
                fs::write(&full, &tail).unwrap();
                fs::write(&successor, unwritten).unwrap();

                let mut repairs = Repairs::default();
                let mut index = Index::open(folder.path(), &mut repairs).unwrap();
                let kept = index.recover().unwrap().entries.len() as u64;
                assert!(kept > count - 1020, "{kept} of {count}");
                assert_eq!(
                    repairs.alarms(false).is_empty(),
                    tail != holed && unwritten.is_empty()
                );
            }
        }
    }

    #[test]
    fn damage_before_a_written_chunk_is_no_torn_tail() {
        let (folder, _, [full, _]) = rotated();
        let file = File::options().write(true).open(&full).unwrap();
        file.write_all_at(&[0x5a; 40], 1000).unwrap();
        let length = file.metadata().unwrap().len();

        let refusal = Index::open(folder.path(), &mut Repairs::default()).err();
        assert!(refusal.unwrap().to_string().contains("is damaged at byte"));
        assert_eq!(file.metadata().unwrap().len(), length);
    }

    #[test]
    fn a_stopped_index_that_is_short_is_not_damaged_and_one_with_a_wrong_byte_is() {
        let folder = tempfile::tempdir().unwrap();
        let bodies = Bodies::open(&folder.path().join("bodies")).unwrap();
        let mut index = Index::open(folder.path(), &mut Repairs::default()).unwrap();
        for (number, location) in (0..).zip(bodies.writer().write(&[[7; 9]; 3]).unwrap()) {
            let position = Position {
                term: 1,
                index: number,
            };
            index.append(position, Some(location)).unwrap();
        }
        index.recover().unwrap();
        drop(index);
        let name = Path::new("index").join(Config::chunk_file_name(ChunkId(0)));
        let whole = fs::read(folder.path().join(&name)).unwrap();
        let read = |bytes: &[u8]| {
            let copy = tempfile::tempdir().unwrap();
            fs::create_dir(copy.path().join("index")).unwrap();
            fs::write(copy.path().join(&name), bytes).unwrap();
            let index = crate::read_index(copy.path()).unwrap();
            (index.log.entries.len(), index.is_damaged)
        };
        assert_eq!(read(&whole), (3, false));
        for at in whole.len() - ENTRY_BYTES as usize..whole.len() {
            assert_eq!(read(&whole[..at]), (2, false), "{at}");
            let (short, mut repairs) = (tempfile::tempdir().unwrap(), Repairs::default());
            fs::create_dir(short.path().join("index")).unwrap();
            fs::write(short.path().join(&name), &whole[..at]).unwrap();
            Index::open(short.path(), &mut repairs).unwrap();
            assert_eq!(repairs.alarms(false), [""; 0], "{at}");
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            assert_eq!(read(&flipped), (2, true), "{at}");
        }
    }

    #[test]
    fn a_power_cut_that_spares_a_location_but_not_its_payload_drops_that_entry() {
        let folder = tempfile::tempdir().unwrap();
        let bodies = Bodies::open(&folder.path().join("bodies")).unwrap();
        let locations = bodies.writer().write(&[[7; 100]; 3]).unwrap();
        let mut index = Index::open(folder.path(), &mut Repairs::default()).unwrap();
        for (index_in_log, location) in (0..).zip(&locations) {
            let position = Position {
                term: 1,
                index: index_in_log,
            };
            index.append(position, Some(*location)).unwrap();
        }
        drop(index);
        let mut segments = fs::read_dir(folder.path().join("bodies")).unwrap();
        let segment = segments.next().unwrap().unwrap().path();
        let segment = File::options().write(true).open(segment).unwrap();

        for (length, kept) in [(locations[2].offset, 2), (0, 0)] {
            segment.set_len(length.into()).unwrap();
            let bodies = Bodies::open(&folder.path().join("bodies")).unwrap();
            let (disk, recovered) = FileDisk::open(folder.path(), bodies, None).unwrap();
            assert_eq!((recovered.entries.len(), recovered.alarms), (kept, vec![]));
            let (queue, thread) = disk.writer.lock().take().unwrap();
            drop(queue);
            thread.join().unwrap();
        }
    }

    #[test]
    fn the_log_keeps_the_whole_entries_around_the_checkpoint() {
        let folder = tempfile::tempdir().unwrap();
        let at = |index| Position { term: 1, index };
        let bodies = Bodies::open(&folder.path().join("bodies")).unwrap();
        let locations = bodies.writer().write(&[[7; 100]; 10]).unwrap();
        let mut index = Index::open(folder.path(), &mut Repairs::default()).unwrap();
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

        let mut repairs = Repairs::default();
        drop_damaged_bodies(&mut index, &bodies, Some(at(4)), &mut repairs).unwrap();
        let kept = index.recover().unwrap().entries;
        let kept: Vec<_> = kept.iter().map(|(position, _)| position.index).collect();
        assert_eq!(kept, [3, 4, 5, 6]);
        let alarms = repairs.alarms(true);
        assert_eq!(alarms.len(), 2, "{alarms:?}");
    }

    /// Whether a start raises an alarm if the last of three entries is overwritten with `byte`, in
    /// the index or in its segment.
    fn raises_alarm(is_in_index: bool, byte: u8, served: Option<u64>) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let bodies = Bodies::open(&folder.path().join("bodies")).unwrap();
        let locations = bodies.writer().write(&[[7; 100]; 3]).unwrap();
        let mut log = Index::open(folder.path(), &mut Repairs::default()).unwrap();
        for (index, location) in (0..).zip(&locations) {
            log.append(Position { term: 1, index }, Some(*location))
                .unwrap();
        }
        log.recover().unwrap();
        drop(log);
        let (path, length) = match is_in_index {
            true => {
                let name = Config::chunk_file_name(ChunkId(0));
                (folder.path().join("index").join(name), ENTRY_BYTES as usize)
            }
            false => (bodies.segments().unwrap().remove(0).path, 108),
        };
        let whole = fs::read(&path).unwrap();
        fs::write(
            path,
            [&whole[..whole.len() - length], &vec![byte; length]].concat(),
        )
        .unwrap();
        served.inspect(|it| crate::note_served(folder.path(), *it).unwrap());

        let (disk, recovered) = FileDisk::open(folder.path(), bodies, None).unwrap();
        let (queue, thread) = disk.writer.lock().take().unwrap();
        drop(queue);
        thread.join().unwrap();
        assert_eq!(recovered.entries.len(), 2);
        !recovered.alarms.is_empty()
    }

    #[test]
    fn a_hole_is_no_damage_if_all_that_was_served_is_kept() {
        for is_in_index in [true, false] {
            assert!(!raises_alarm(is_in_index, 0, Some(1)));
            assert!(raises_alarm(is_in_index, 0, Some(2)));
            assert!(raises_alarm(is_in_index, 0, None));
            assert!(raises_alarm(is_in_index, 0x5a, Some(1)));
        }
    }
}
