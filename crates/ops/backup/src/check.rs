//! Reads a backup as a restored replica would: its files, and every block that they lead to.

use std::{
    fs::File,
    io::Write,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tally_archive::Blocks;
use tally_files::{ARCHIVE, BODIES, Bodies, LEDGER, with_remote_reads};
use tally_history::{Reader, SavedFile};
use tally_ledger::{Checkpoint, Checkpoints};

use crate::source::OpenBackup;

/// They mostly wait for the store.
const THREADS: usize = 32;
/// Each thread reads this many neighbours at a time.
const STRETCH_BLOCKS: u64 = 256;

pub fn in_parallel<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let threads = rayon::ThreadPoolBuilder::new().num_threads(THREADS);
    threads.build()?.install(work)
}

/// How many blocks were read, of how many.
pub struct Coverage {
    pub read: u64,
    pub blocks: u64,
}

impl OpenBackup {
    /// With a `limit`, it reads as many blocks as there is time for, spread over the chain.
    pub fn check(&self, limit: Option<Duration>) -> Result<Coverage> {
        self.manifest.check_paths()?;
        let scratch = tempfile::tempdir()?;
        let leads_to_blocks = |name: &Path| {
            (Blocks::FILES.iter()).any(|file| name == Path::new(ARCHIVE).join(file))
                || name.extension().is_some_and(|it| it == "manifest")
        };
        self.manifest
            .files
            .par_iter()
            .try_for_each(|(name, file)| {
                let to = leads_to_blocks(name.as_ref()).then(|| scratch.path().join(name));
                self.fetch_file(name, file, to.as_deref())
            })?;
        self.read_blocks(scratch.path(), limit)
    }

    /// Reads a file against its hashes, and writes it durably if there is somewhere `to`.
    pub fn fetch_file(&self, name: &str, saved: &SavedFile, to: Option<&Path>) -> Result<()> {
        let fetch = || {
            let create = |path: &Path| {
                tally_files::create_folder(path.parent().unwrap_or(path))?;
                File::create_new(path)
            };
            let (mut file, mut checksum) = (to.map(create).transpose()?, crc32fast::Hasher::new());
            for hash in &saved.pieces {
                let piece = self.manifest.piece(&self.store, hash)?;
                checksum.update(&piece);
                file.iter_mut().try_for_each(|it| it.write_all(&piece))?;
            }
            ensure!(
                named_checksum(name).is_none_or(|named| named == checksum.finalize()),
                "it was damaged before it was saved"
            );
            if let Some((file, folder)) = file.zip(to.and_then(Path::parent)) {
                file.sync_all()?;
                tally_files::sync_folder(folder)?;
            }
            Ok(())
        };
        fetch().with_context(|| format!("cannot read {name}"))
    }

    /// `data` holds at least the catalog and the checkpoint's manifest.
    pub fn read_blocks(&self, data: &Path, limit: Option<Duration>) -> Result<Coverage> {
        let reader = Arc::new(Reader::new(self.store.clone(), &self.manifest));
        let bodies = Bodies::open(&data.join(BODIES))?.backed_by(reader);
        let blocks = Blocks::open(&data.join(ARCHIVE), bodies)?;
        let checkpoints = Checkpoints::open(data.join(LEDGER))?;
        let checkpoint = checkpoints.latest().map(Checkpoint::header);
        let end = match self.manifest.has_log {
            true => blocks.held()?.last().map_or(0, |held| held.end),
            false => checkpoint.context("it has no checkpoint")?.height + 1,
        };
        let read_block = |height: u64, parent| {
            let block = blocks.get(height)?;
            block.verify()?;
            let header = block.header();
            let is_linked = Option::is_none_or(parent, |hash| hash == header.parent);
            ensure!(
                is_linked && checkpoint.is_none_or(|it| it.height != height || it == header),
                "it is of another chain"
            );
            Ok(header.hash())
        };
        let began = Instant::now();
        let read_stretch = |start: u64| {
            let (stop, mut parent) = (end.min(start + STRETCH_BLOCKS), None);
            if start >= end || limit.is_some_and(|limit| began.elapsed() > limit) {
                return Ok(0);
            }
            for height in start.saturating_sub(1)..stop {
                let read = with_remote_reads(|| read_block(height, parent));
                let hide_scratch = |error: anyhow::Error| {
                    let why = format!("{error:#}").replace(&format!("{}/", data.display()), "");
                    anyhow::anyhow!("block {height} is damaged or gone: {why}")
                };
                parent = Some(read.map_err(hide_scratch)?);
            }
            anyhow::Ok(stop - start)
        };
        // With their numbers' bits reversed, any first few are spread evenly.
        let stretches = end.div_ceil(STRETCH_BLOCKS).next_power_of_two().max(2);
        let start =
            |number: u64| (number.reverse_bits() >> (64 - stretches.ilog2())) * STRETCH_BLOCKS;
        let read = (0..stretches).par_bridge().map(start).map(read_stretch);
        Ok(Coverage {
            read: read.sum::<Result<u64>>()?,
            blocks: end,
        })
    }
}

/// Each file of a checkpoint has the CRC-32 of its bytes at the end of its name.
fn named_checksum(name: &str) -> Option<u32> {
    let stem = Path::new(name).strip_prefix(LEDGER).ok()?.file_stem()?;
    let checksum = stem.to_str()?.rsplit('-').next().filter(|it| it.len() == 8);
    u32::from_str_radix(checksum?, 16).ok()
}
