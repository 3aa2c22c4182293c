//! Sends a checkpoint's files.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures::{Stream, stream};
use tokio::sync::mpsc;

use crate::wire::{CheckpointPart, FileDigest, checkpoint_part::Kind};
use crate::{Checkpoint, files};

const PART_BYTES: u64 = 256 << 10;
/// Parts between the disk and the network, at either end.
pub const QUEUED_PARTS: usize = 32;

pub fn parts(
    checkpoint: Checkpoint,
    held: Vec<FileDigest>,
) -> impl Stream<Item = anyhow::Result<CheckpointPart>> {
    let (parts, mut queued) = mpsc::channel(QUEUED_PARTS);
    tokio::task::spawn_blocking(move || {
        let emit = |kind| {
            let part = Ok(CheckpointPart { kind: Some(kind) });
            parts
                .blocking_send(part)
                .map_err(|_| anyhow!("the receiver has gone"))
        };
        if let Err(error) = send(&checkpoint, &held, emit) {
            _ = parts.blocking_send(Err(error));
        }
    });
    stream::poll_fn(move |cx| queued.poll_recv(cx))
}

pub(super) fn send(
    checkpoint: &Checkpoint,
    held: &[FileDigest],
    mut emit: impl FnMut(Kind) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    // Opened together, because the machine deletes them once it has a newer checkpoint.
    let opened = checkpoint.files.iter().map(|path| open(path));
    for (name, mut file) in opened.collect::<anyhow::Result<Vec<_>>>()? {
        let length = file.metadata()?.len();
        if let Some(theirs) = held
            .iter()
            .find(|held| held.name == name && held.length == length)
        {
            if digest(&name, &file, |_| Ok(()))? == *theirs {
                emit(Kind::Keep(theirs.clone()))?;
                continue;
            }
            file.rewind()?;
        }
        emit(Kind::Begin(name.clone()))?;
        let sent = digest(&name, &file, |part| emit(Kind::Data(part)))?;
        emit(Kind::End(sent))?;
    }
    emit(Kind::Complete(checkpoint.position))
}

pub fn open(path: &Path) -> anyhow::Result<(String, File)> {
    let name = path.file_name().and_then(|name| name.to_str());
    let name = name.with_context(|| format!("{} has no UTF-8 file name", path.display()))?;
    Ok((
        name.to_owned(),
        File::open(path).map_err(|error| files::naming(path, error))?,
    ))
}

/// Reads the file to its end, showing each part to `visit`.
pub fn digest(
    name: &str,
    file: &File,
    mut visit: impl FnMut(Bytes) -> anyhow::Result<()>,
) -> anyhow::Result<FileDigest> {
    let (mut length, mut checksum) = (0, crc32fast::Hasher::new());
    while let Some(part) = read_part(file).with_context(|| format!("cannot read {name}"))? {
        length += part.len() as u64;
        checksum.update(&part);
        visit(part)?;
    }
    Ok(FileDigest {
        name: name.to_owned(),
        length,
        crc32: checksum.finalize(),
    })
}

fn read_part(file: &File) -> io::Result<Option<Bytes>> {
    let mut part = Vec::with_capacity(PART_BYTES as usize);
    let length = file.take(PART_BYTES).read_to_end(&mut part)?;
    Ok((length > 0).then(|| part.into()))
}
