//! Reads a backup's files against their hashes, while its replica may be deleting it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use rayon::prelude::*;
use tally_history::{Backup, SavedFile, pieces_at_once, side_by_side};
use tally_node::progress::{Job, Unit};
use tally_protocol::Hash;
use tempfile::{NamedTempFile, TempDir};

use crate::source::OpenBackup;

/// They mostly wait for the store.
const THREADS: usize = 32;

pub fn in_parallel<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let threads = rayon::ThreadPoolBuilder::new().num_threads(THREADS);
    threads.build()?.install(work)
}

/// Its failure must not pass for a missing file of the backup.
pub fn scratch_folder() -> Result<TempDir> {
    tempfile::tempdir().map_err(|error| anyhow!("cannot make a folder in TMPDIR: {error}"))
}

impl OpenBackup {
    /// Reads every file, and writes the `wanted` ones durably under `data`. A running replica keeps
    /// a backup only for minutes. If it deletes this one, which was not asked for by its number,
    /// this becomes its newest, and only what differs is read.
    pub fn fetch(&mut self, data: &Path, wanted: impl Fn(&Path) -> bool + Sync) -> Result<()> {
        let mut fetched: BTreeMap<String, Option<Vec<Hash>>> = BTreeMap::new();
        loop {
            self.manifest.check_paths()?;
            let place = |name: &str| wanted(name.as_ref()).then(|| data.join(name));
            let files = &self.manifest.files;
            let is_current = |name: &String, pieces: &Option<_>| {
                (files.get(name)).is_some_and(|file| pieces.as_ref() == Some(&file.pieces))
            };
            for (name, _) in fetched.extract_if(.., |name, pieces| !is_current(name, pieces)) {
                place(&name)
                    .iter()
                    .filter(|it| it.exists())
                    .try_for_each(fs::remove_file)?;
            }
            let lacking = Vec::from_iter(files.iter().filter(|it| !fetched.contains_key(it.0)));
            let bytes = lacking.iter().map(|(_, file)| file.bytes).sum();
            let job = Job::begin("reading the backup's files", Unit::Bytes, bytes);
            let fetch =
                |name, file| self.fetch_file(file, place(name).as_deref(), |it| job.add(it));
            let results: Vec<_> = (lacking.into_par_iter())
                .map(|(name, file)| (name, file, fetch(name, file)))
                .collect();
            let mut failure = None;
            for (name, file, result) in results {
                fetched.insert(name.clone(), result.is_ok().then(|| file.pieces.clone()));
                failure = failure.or(result.with_context(|| format!("cannot read {name}")).err());
            }
            match failure {
                None => return Ok(()),
                Some(failure) => self.follow_if_deleted(failure)?,
            }
        }
    }

    pub fn fetch_file(
        &self,
        saved: &SavedFile,
        to: Option<&Path>,
        on_read: impl Fn(u64),
    ) -> Result<()> {
        let create = |path: &Path| {
            tally_files::create_folder(path.parent().unwrap_or(path))?;
            File::create_new(path)
        };
        let mut file = to.map(create).transpose()?;
        for some in saved.pieces.chunks(pieces_at_once(saved.bytes)) {
            for piece in side_by_side(some, |it| self.read_piece(it)) {
                let piece = piece?;
                file.iter_mut().try_for_each(|it| it.write_all(&piece))?;
                on_read(piece.len() as u64);
            }
        }
        if let Some((file, folder)) = file.zip(to.and_then(Path::parent)) {
            file.sync_all()?;
            tally_files::sync_folder(folder)?;
        }
        Ok(())
    }

    fn read_piece(&self, hash: &Hash) -> io::Result<Bytes> {
        let kept = self.kept_pieces.as_ref().map(TempDir::path);
        if let Some(piece) = kept.and_then(|it| fs::read(it.join(hash.to_string())).ok()) {
            return Ok(piece.into());
        }
        let name = self.manifest.piece_name(hash);
        let piece = (self.manifest.piece(&self.store, hash)?)
            .ok_or_else(|| tally_files::damaged(format!("{name} is damaged or gone")))?;
        if let Some(folder) = kept {
            // Two files may share a piece, and are read side by side.
            let mut file = NamedTempFile::new_in(folder)?;
            file.write_all(&piece)?;
            file.persist(folder.join(hash.to_string()))?;
        }
        Ok(piece)
    }

    /// Returns `failure`, unless that came of the backup's deletion.
    fn follow_if_deleted(&mut self, failure: anyhow::Error) -> Result<()> {
        let Some(backup) = self.backup.filter(|_| !self.manifest.has_log) else {
            return Err(failure);
        };
        if !matches!(backup.read(&self.store), Ok(None)) {
            return Err(failure);
        }
        let is_later =
            |it: &Backup| (it.chain, it.replica) == (backup.chain, backup.replica) && *it > backup;
        match Backup::all(&self.store)?.into_iter().rfind(is_later) {
            None => bail!("the store has stopped showing it: try again"),
            Some(_) if self.is_pinned => bail!("its replica has deleted it, and keeps newer ones"),
            Some(newest) => {
                let newest = Self::read(self.store.clone(), newest)?;
                self.kept_pieces = std::mem::replace(self, newest).kept_pieces;
            }
        }
        Ok(())
    }
}

#[test]
fn a_backup_whose_pieces_are_kept_is_fetched_again_after_its_deletion() {
    use tally_history::{Manifest, Store, digest};

    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (hash, [store, first, second]) = (digest(b"rows"), dirs.each_ref().map(TempDir::path));
    let manifest = Manifest {
        pieces_folder: "pieces".into(),
        files: [("ledger".into(), SavedFile::new(4, vec![hash]))].into(),
        ..Manifest::default()
    };
    fs::create_dir(store.join("pieces")).unwrap();
    fs::write(store.join(manifest.piece_name(&hash)), b"rows").unwrap();
    let name = Backup {
        chain: 0,
        height: 1,
        replica: 0,
    };
    let mut backup = OpenBackup::new(Store::in_folder(store).unwrap(), name, manifest);
    backup.kept_pieces = tempfile::tempdir().ok();
    backup.fetch(first, |_| false).unwrap();
    fs::remove_dir_all(store.join("pieces")).unwrap();
    backup.fetch(second, |_| true).unwrap();
    assert_eq!(fs::read(second.join("ledger")).unwrap(), b"rows");
}
