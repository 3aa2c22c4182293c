//! Fetches a checkpoint's files into the staging folder.
//!
//! Nothing in that folder is trusted or needed: a crash at any step leaves only litter. What a
//! broken transfer brought, or this replica's own checkpoint has, is not sent again.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tally_node::progress::{Job, Unit};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Client, brief, send};
use crate::config::CALL_TIMEOUT;
use crate::transport::Staged;
use crate::wire::{CheckpointRequest, Empty, FileDigest, HeldFile, checkpoint_part::Kind};
use crate::{Position, files};

/// The calls that a receiver makes. They change nothing in the log.
pub const CHECKPOINT_PATHS: [&str; 2] = [
    "/tally.replication.v1.Replication/FetchCheckpoint",
    "/tally.replication.v1.Replication/DoubtCheckpoint",
];
const FOLDER: &str = "staging";
/// Long enough for the sender to hash a file of many gigabytes that it need not send.
const PART_TIMEOUT: Duration = Duration::from_secs(120);
/// Syncing as it goes keeps one huge flush from stalling the log on the same disk.
const SYNC_BYTES: u64 = 16 << 20;

pub fn clear_staging(log_folder: &Path) -> io::Result<()> {
    let folder = log_folder.join(FOLDER);
    match fs::remove_dir_all(&folder) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(files::naming(&folder, error)),
        _ => Ok(()),
    }
}

/// [`Machine::check`](crate::Machine::check).
pub type Check = fn(&Path) -> anyhow::Result<()>;

#[derive(Clone)]
pub struct Staging {
    check: Check,
    folder: Arc<Mutex<PathBuf>>,
    /// Bytes in files that arrived whole, and the most that those and a part of one have come to.
    fetched_bytes: Arc<[AtomicU64; 2]>,
}

impl Staging {
    pub fn new(log_folder: &Path, check: Check) -> Self {
        Self {
            check,
            folder: Arc::new(Mutex::new(log_folder.join(FOLDER))),
            fetched_bytes: Arc::default(),
        }
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes[1].load(Relaxed)
    }

    /// For a node that has no log.
    pub async fn fetch_from(self, replica: tonic::transport::Channel) -> anyhow::Result<Staged> {
        self.fetch(Client::new(replica), Vec::new()).await
    }

    pub(super) async fn fetch(
        self,
        mut client: Client,
        own: Vec<PathBuf>,
    ) -> anyhow::Result<Staged> {
        // The lock travels with the blocking work, which outlives this future if that is dropped.
        let folder = self.folder.lock_owned().await;
        let path = folder.clone();
        let (held, folder) = spawn_blocking(move || (prepare(&folder, &own), folder)).await?;
        let held = held?;
        let job = Job::begin("fetching a checkpoint", Unit::Bytes, 0);
        let held_bytes = |name: &str| fs::metadata(path.join(name)).map_or(0, |it| it.len());
        let request = client.fetch_checkpoint(CheckpointRequest { held });
        let mut incoming = timeout(PART_TIMEOUT, request)
            .await?
            .map_err(brief)?
            .into_inner();

        let (parts, mut queued) = mpsc::channel(send::QUEUED_PARTS);
        let writer = spawn_blocking(move || {
            (
                receive(&folder, std::iter::from_fn(|| queued.blocking_recv())),
                folder,
            )
        });
        let [whole, most] = &*self.fetched_bytes;
        let mut fetched = whole.load(Relaxed);
        while let Some(part) = timeout(PART_TIMEOUT, incoming.message())
            .await?
            .map_err(brief)?
        {
            match &part.kind {
                Some(Kind::Data(data)) => fetched += data.len() as u64,
                Some(Kind::Resume(_)) => fetched = most.load(Relaxed),
                _ => whole.store(fetched, Relaxed),
            }
            most.fetch_max(fetched, Relaxed);
            job.set_total(part.total_bytes);
            job.add(match &part.kind {
                Some(Kind::Data(data)) => data.len() as u64,
                Some(Kind::Keep(name) | Kind::Resume(name)) => held_bytes(name),
                _ => 0,
            });
            if parts
                .send(part.kind.context("an empty part")?)
                .await
                .is_err()
            {
                break;
            }
        }
        drop(parts);
        let (position, folder) = writer.await?;
        drop(job);
        let (position, check) = (position?, self.check);
        tracing::info!(%position, "fetched a peer's checkpoint");
        let (checked, folder) = spawn_blocking(move || (check(&folder), folder)).await?;
        if let Err(error) = checked {
            // The files stay, so that only those that the peer has mended come again.
            _ = timeout(CALL_TIMEOUT, client.doubt_checkpoint(Empty {})).await;
            return Err(error.context("the peer's checkpoint fails its check"));
        }
        tracing::info!(%position, "checked a peer's checkpoint");
        Ok(Staged {
            position,
            folder: folder.clone(),
            _claim: Box::new(scopeguard::guard(folder, release)),
        })
    }
}

/// Removes what the machine leaves behind, and only then lets the next transfer in.
fn release(folder: OwnedMutexGuard<PathBuf>) {
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        runtime.spawn_blocking(move || fs::remove_dir_all(&*folder));
    }
}

/// Links `own` files in, and lists what the folder holds.
fn prepare(folder: &Path, own: &[PathBuf]) -> anyhow::Result<Vec<HeldFile>> {
    files::create_folder(folder)?;
    for (path, name) in own
        .iter()
        .filter_map(|path| Some((path, path.file_name()?)))
    {
        // A file that cannot be linked is simply sent.
        _ = fs::hard_link(path, folder.join(name));
    }
    // So is one that cannot be read.
    let identify = |entry: io::Result<fs::DirEntry>| {
        let path = entry.ok()?.path();
        let (name, file) = (send::name_of(&path).ok()?, File::open(&path).ok()?);
        // A link to a file of the live checkpoint must not be written through.
        let resumable = file.metadata().ok().filter(|it| it.nlink() == 1);
        Some(HeldFile {
            hash: send::hash(&name, &file).ok()?,
            resumable_bytes: resumable.map_or(0, |it| it.len()),
            name,
        })
    };
    Ok(fs::read_dir(folder)?.filter_map(identify).collect())
}

/// On success the folder holds exactly the checkpoint's files, synced.
fn receive(folder: &Path, mut parts: impl Iterator<Item = Kind>) -> anyhow::Result<Position> {
    let mut received = BTreeSet::new();
    let position = loop {
        let path = match parts.next().context("the transfer broke off")? {
            Kind::Keep(name) => path_in(folder, &name)?,
            Kind::Begin(name) => receive_file(folder, name, false, &mut parts)?,
            Kind::Resume(name) => receive_file(folder, name, true, &mut parts)?,
            Kind::Complete(position) => break position,
            Kind::Data(_) | Kind::End(_) => bail!("a part belongs to no file"),
        };
        File::open(&path)
            .and_then(|file| file.sync_all())
            .map_err(|e| files::naming(&path, e))?;
        received.insert(path);
    };
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if !received.contains(&path) {
            fs::remove_file(path)?;
        }
    }
    files::sync_folder(folder)?;
    Ok(position)
}

fn receive_file(
    folder: &Path,
    name: String,
    resumes: bool,
    parts: &mut impl Iterator<Item = Kind>,
) -> anyhow::Result<PathBuf> {
    let path = path_in(folder, &name)?;
    if !resumes {
        // It may be a link to a file of the live checkpoint, which must not be written through.
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                bail!(files::naming(&path, error))
            }
            _ => {}
        }
    }
    let written = write_file(&path, name, parts);
    if written.is_err() {
        // After a failed sync, what can be read back says nothing about the disk.
        _ = fs::remove_file(&path);
    }
    let is_whole = written.with_context(|| format!("cannot receive {}", path.display()))?;
    ensure!(is_whole, "the transfer broke off in {}", path.display());
    Ok(path)
}

/// Adds to the file, and says whether its end came.
fn write_file(
    path: &Path,
    name: String,
    parts: &mut impl Iterator<Item = Kind>,
) -> anyhow::Result<bool> {
    let mut file = File::options().append(true).create(true).open(path)?;
    let (mut length, mut synced, mut checksum) = (0, 0, crc32fast::Hasher::new());
    loop {
        match parts.next() {
            Some(Kind::Data(data)) => {
                file.write_all(&data)?;
                checksum.update(&data);
                length += data.len() as u64;
                if length - synced >= SYNC_BYTES {
                    file.sync_data()?;
                    synced = length;
                }
            }
            Some(Kind::End(sent)) => {
                let received = FileDigest {
                    name,
                    length,
                    crc32: checksum.finalize(),
                };
                ensure!(received == sent, "it fails its checksum");
                return Ok(file.sync_all().map(|()| true)?);
            }
            None => return Ok(file.sync_all().map(|()| false)?),
            Some(_) => bail!("a file has no end"),
        }
    }
}

fn path_in(folder: &Path, name: &str) -> anyhow::Result<PathBuf> {
    ensure!(
        Path::new(name).file_name() == Some(name.as_ref()),
        "{name:?} is not a file name"
    );
    Ok(folder.join(name))
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::Checkpoint;

    const POSITION: Position = Position { term: 2, index: 9 };

    fn write_files(files: &[(&str, &[u8])]) -> (TempDir, Vec<PathBuf>) {
        let folder = tempfile::tempdir().unwrap();
        let write = |(name, content): &(&str, &[u8])| {
            fs::write(folder.path().join(name), content).unwrap();
            folder.path().join(name)
        };
        let paths = files.iter().map(write).collect();
        (folder, paths)
    }

    fn parts(files: &[PathBuf], staging: &Path, own: &[PathBuf]) -> Vec<Kind> {
        let checkpoint = Checkpoint {
            position: POSITION,
            files: files.to_vec(),
        };
        let mut parts = Vec::new();
        let emit = |part| {
            parts.push(part);
            Ok(())
        };
        send::send(&checkpoint, &prepare(staging, own).unwrap(), emit).unwrap();
        parts
    }

    fn contents(folder: &Path) -> BTreeSet<(std::ffi::OsString, Vec<u8>)> {
        let read = |entry: fs::DirEntry| (entry.file_name(), fs::read(entry.path()).unwrap());
        fs::read_dir(folder).unwrap().flatten().map(read).collect()
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_checkpoint_is_sent_through_few_descriptors_though_its_files_are_deleted_meanwhile() {
        let names = Vec::from_iter((0..300).map(|it| it.to_string()));
        let named = Vec::from_iter(names.iter().map(|it| (&it[..], it.as_bytes())));
        let ((theirs, files), position) = (write_files(&named), POSITION);
        let (before, last) = (contents(theirs.path()), files[299].clone());
        let (mut parts, mut most_open) = (Vec::new(), 0);
        let emit = |part| {
            if parts.is_empty() {
                files::LazyFile::delete(&last)?;
            }
            let open = fs::read_dir("/proc/self/fd")?.flatten();
            let open = open.filter_map(|it| fs::read_link(it.path()).ok());
            most_open = most_open.max(open.filter(|it| it.starts_with(theirs.path())).count());
            parts.push(part);
            Ok(())
        };
        send::send(&Checkpoint { position, files }, &[], emit).unwrap();
        assert_eq!(most_open, 2);
        let staging = tempfile::tempdir().unwrap();
        receive(staging.path(), parts.into_iter()).unwrap();
        assert_eq!(contents(staging.path()), before);
    }

    #[test]
    fn only_files_that_differ_are_sent_and_the_live_checkpoint_is_untouched() {
        let (theirs, files) = write_files(&[("same", b"1"), ("changed", b"2"), ("empty", b"")]);
        let (ours, own) = write_files(&[("same", b"1"), ("changed", b"x"), ("obsolete", b"y")]);
        let (staging, before) = (tempfile::tempdir().unwrap(), contents(ours.path()));

        let parts = parts(&files, staging.path(), &own);
        assert_eq!(
            parts
                .iter()
                .filter(|part| matches!(part, Kind::Begin(_)))
                .count(),
            2
        );
        assert_eq!(
            receive(staging.path(), parts.into_iter()).unwrap(),
            POSITION
        );
        assert_eq!(contents(staging.path()), contents(theirs.path()));
        assert_eq!(contents(ours.path()), before);
    }

    #[test]
    fn a_file_with_the_peers_name_length_and_checksum_but_other_bytes_is_sent() {
        let page = |body: &[u8]| [body, &crc32fast::hash(body).to_le_bytes()].concat();
        let (one, twin) = (page(b"one"), page(b"two"));
        assert_eq!(crc32fast::hash(&one), crc32fast::hash(&twin));
        let (theirs, files) = write_files(&[("era", &one)]);
        let (_ours, own) = write_files(&[("era", &twin)]);
        let staging = tempfile::tempdir().unwrap();

        let parts = parts(&files, staging.path(), &own);
        receive(staging.path(), parts.into_iter()).unwrap();
        assert_eq!(contents(staging.path()), contents(theirs.path()));
    }

    #[test]
    fn a_transfer_that_breaks_at_any_part_is_refused_and_the_next_completes() {
        let (theirs, files) = write_files(&[("large", &vec![7; 5 << 19]), ("small", b"1")]);
        let whole = parts(&files, tempfile::tempdir().unwrap().path(), &[]);
        for arrived in 0..whole.len() {
            let staging = tempfile::tempdir().unwrap();
            receive(staging.path(), whole[..arrived].iter().cloned()).unwrap_err();
            receive(
                staging.path(),
                parts(&files, staging.path(), &[]).into_iter(),
            )
            .unwrap();
            assert_eq!(contents(staging.path()), contents(theirs.path()));
        }
    }

    #[test]
    fn a_file_arrives_though_every_transfer_breaks_after_one_part_of_it() {
        let large: Vec<u8> = (0..5 << 19).map(|it| (it % 251) as u8).collect();
        let (theirs, files) = write_files(&[("large", &large)]);
        let staging = tempfile::tempdir().unwrap();
        let arrives = |_: &u32| {
            let parts = parts(&files, staging.path(), &[]);
            receive(staging.path(), parts.into_iter().take(2)).is_ok()
        };
        assert_eq!((0..20).find(arrives), Some(10));
        assert_eq!(contents(staging.path()), contents(theirs.path()));
    }

    #[test]
    fn neither_another_files_start_nor_the_live_checkpoint_is_added_to() {
        let (theirs, files) = write_files(&[("other", b"right"), ("live", b"longer")]);
        let (ours, own) = write_files(&[("live", b"long")]);
        let ((staging, _), before) = (write_files(&[("other", b"wr")]), contents(ours.path()));
        let parts = parts(&files, staging.path(), &own);
        receive(staging.path(), parts.into_iter()).unwrap();
        assert_eq!(contents(staging.path()), contents(theirs.path()));
        assert_eq!(contents(ours.path()), before);
    }

    #[test]
    fn a_changed_byte_or_a_name_with_a_folder_is_refused() {
        let (_theirs, files) = write_files(&[("state", b"right")]);
        let staging = tempfile::tempdir().unwrap();
        let refusal = |index: usize, part| {
            let mut parts = parts(&files, staging.path(), &[]);
            parts[index] = part;
            format!(
                "{:#}",
                receive(staging.path(), parts.into_iter()).unwrap_err()
            )
        };
        assert!(refusal(1, Kind::Data("wrong".into())).contains("fails its checksum"));
        assert!(refusal(0, Kind::Begin("inner/state".into())).contains("is not a file name"));
    }
}
