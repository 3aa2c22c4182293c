//! The journal of accepted jobs on disk: a file for each segment, named by its number.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use prost::Message;
use tally_api::pb::JournalSegment;
use tally_gateway_machine::JournalWrite;
use tally_node::{NodeFolder, files};
use tokio::task::spawn_blocking;

use crate::driver::Input;

#[derive(Clone)]
pub(crate) struct Journal(PathBuf);

impl Journal {
    pub fn of(folder: &NodeFolder) -> Self {
        Self(folder.data_dir().join("accepted"))
    }

    /// What earlier runs left. A file that was never finished, or is damaged, is reported and removed.
    pub fn read(&self) -> Result<BTreeMap<u64, JournalSegment>> {
        files::create_private_dir(&self.0)?;
        let unreadable = |path: &Path| format!("cannot read {}", path.display());
        let mut segments = BTreeMap::new();
        for entry in fs::read_dir(&self.0).with_context(|| unreadable(&self.0))? {
            let path = entry?.path();
            let bytes = fs::read(&path).with_context(|| unreadable(&path))?;
            let number = path.file_name().and_then(|it| it.to_str()?.parse().ok());
            let segment = files::checked(&bytes).and_then(|it| JournalSegment::decode(it).ok());
            if let Some((number, segment)) = number.zip(segment) {
                segments.insert(number, segment);
            } else {
                tracing::warn!(path = %path.display(), "dropped an unfinished or damaged file");
                remove(&path);
            }
        }
        Ok(segments)
    }

    pub async fn write(self, write: JournalWrite) -> Input {
        let tried = spawn_blocking(move || self.try_write(&write)).await;
        let Err(error) = tried.unwrap_or_else(|panic| Err(panic.into())) else {
            return Input::JournalWritten;
        };
        let error = format!("{error:#}");
        tracing::error!(error, "no payment can be called accepted");
        Input::JournalFailed
    }

    fn try_write(&self, write: &JournalWrite) -> Result<()> {
        let path = |number: &u64| self.0.join(number.to_string());
        write.obsolete.iter().for_each(|it| remove(&path(it)));
        if let Some((number, segment)) = &write.segment {
            files::write_secret(&path(number), files::with_checksum(segment.encode_to_vec()))?;
        }
        Ok(())
    }
}

/// A file that stays costs only its room, until the next start finds that its jobs have ended.
fn remove(path: &Path) {
    if let Err(error) = fs::remove_file(path)
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "cannot remove a file");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_to_one_segment_costs_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let journal = Journal(folder.path().to_owned());
        for number in 1..=4 {
            let segment = JournalSegment {
                clock_ms: number,
                jobs: vec![Default::default()],
            };
            let write = JournalWrite {
                segment: Some((number, segment)),
                obsolete: Vec::from_iter((number == 4).then_some(1)),
            };
            journal.try_write(&write).unwrap();
        }
        fs::write(folder.path().join("3"), b"not what was written").unwrap();
        let read = journal.read().unwrap();
        let read = Vec::from_iter(read.iter().map(|(number, it)| (*number, it.clock_ms)));
        assert_eq!(read, [(2, 2), (4, 4)]);
    }
}
