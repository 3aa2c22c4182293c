//! Sends a checkpoint's files.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures::{Stream, stream};
use tokio::sync::{Notify, mpsc};

use crate::node::Node;
use crate::wire::{CheckpointPart, FileDigest, HeldFile, checkpoint_part::Kind};
use crate::{Checkpoint, files};

const PART_BYTES: u64 = 256 << 10;
/// Parts between the disk and the network, at either end.
pub const QUEUED_PARTS: usize = 32;

/// What a replica knows of the soundness of its own checkpoint.
#[derive(Default)]
pub struct Soundness {
    /// A peer found it damaged, or one of its files could not be read.
    pub doubted: Notify,
    /// It is known to be damaged, and is not sent.
    pub is_withheld: AtomicBool,
}

pub fn parts(
    node: Arc<Node>,
    checkpoint: Checkpoint,
    held: Vec<HeldFile>,
) -> impl Stream<Item = anyhow::Result<CheckpointPart>> {
    let (parts, mut queued) = mpsc::channel(QUEUED_PARTS);
    tokio::task::spawn_blocking(move || {
        let total_bytes = checkpoint.bytes().unwrap_or(0);
        let emit = |kind| {
            let kind = Some(kind);
            let part = Ok(CheckpointPart { kind, total_bytes });
            parts
                .blocking_send(part)
                .map_err(|_| anyhow!("the receiver has gone"))
        };
        if let Err(error) = send(&checkpoint, &held, emit) {
            let is_current = node.log.state.get().checkpoint.as_ref() == Some(&checkpoint);
            if is_current && error.downcast_ref().is_some_and(files::is_damage) {
                node.soundness.doubted.notify_one();
            }
            _ = parts.blocking_send(Err(error));
        }
    });
    stream::poll_fn(move |cx| queued.poll_recv(cx))
}

pub(super) fn send(
    checkpoint: &Checkpoint,
    held: &[HeldFile],
    mut emit: impl FnMut(Kind) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    // The machine deletes them once it has a newer checkpoint, and there may be too many to open at once.
    let claimed = Vec::from_iter(checkpoint.files.iter().cloned().map(files::LazyFile::new));
    for lazy in claimed {
        let name = name_of(lazy.path())?;
        let file = (lazy.open()).map_err(|error| files::naming(lazy.path(), error))?;
        let theirs = held.iter().find(|held| held.name == name);
        let first = match theirs {
            Some(theirs) => compare(theirs, &file)?,
            None => Kind::Begin(name.clone()),
        };
        let is_kept = matches!(first, Kind::Keep(_));
        emit(first)?;
        if is_kept {
            continue;
        }
        let (mut length, mut checksum) = (0, crc32fast::Hasher::new());
        while let Some(part) = read_part(&file).with_context(|| format!("cannot read {name}"))? {
            length += part.len() as u64;
            checksum.update(&part);
            emit(Kind::Data(part))?;
        }
        emit(Kind::End(FileDigest {
            name,
            length,
            crc32: checksum.finalize(),
        }))?;
    }
    emit(Kind::Complete(checkpoint.position))
}

pub fn name_of(path: &Path) -> anyhow::Result<String> {
    let name = path.file_name().and_then(|name| name.to_str());
    let name = name.with_context(|| format!("{} has no UTF-8 file name", path.display()))?;
    Ok(name.to_owned())
}

/// How the sending of `file` begins. Leaves it at the first byte to send.
fn compare(theirs: &HeldFile, mut file: &File) -> anyhow::Result<Kind> {
    let name = theirs.name.clone();
    let is_start = (1..file.metadata()?.len()).contains(&theirs.resumable_bytes);
    let compared = if is_start {
        theirs.resumable_bytes
    } else {
        u64::MAX
    };
    Ok(match hash(&name, file.take(compared))? == theirs.hash {
        true if is_start => Kind::Resume(name),
        true => Kind::Keep(name),
        false => file.rewind().map(|()| Kind::Begin(name))?,
    })
}

/// A real one: files whose parts each end in their own CRC-32 share the CRC-32 of the whole.
pub fn hash(name: &str, file: impl Read) -> anyhow::Result<Bytes> {
    let mut hasher = blake3::Hasher::new();
    (hasher.update_reader(file)).with_context(|| format!("cannot read {name}"))?;
    Ok(Bytes::copy_from_slice(hasher.finalize().as_bytes()))
}

fn read_part(file: &File) -> io::Result<Option<Bytes>> {
    let mut part = Vec::with_capacity(PART_BYTES as usize);
    let length = file.take(PART_BYTES).read_to_end(&mut part)?;
    Ok((length > 0).then(|| part.into()))
}
