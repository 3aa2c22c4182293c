//! What a backup needs in order to copy an archive that is being written, and to read the copy.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::Ordering,
};

use rangemap::RangeSet;
use tally_files::Bodies;
use tally_protocol::Header;

use crate::{
    Archive, StoredBlock,
    catalog::{self, Catalog, Listing},
    chain::{self, ChainTree},
    given_up, ids, mailbox,
    runs::{Row, run_files, write_start_of},
    slots::Slots,
    store::INDEXES,
};

/// The files that are written in place. Away from their ends they change only with
/// [`Archive::fills`], or by gaining what can be worked out again.
pub const IN_PLACE_FILES: [&str; 2] = [catalog::FILE, chain::FILE];

const RUN_FOLDERS: [&str; 2] = [mailbox::Row::FOLDER, ids::Row::FOLDER];

/// The blocks that a copy lacks if it has these `bytes` at `offset` of one of the [`IN_PLACE_FILES`].
pub fn blocks_lost_in(file: &str, offset: u64, bytes: &[u8]) -> Vec<u64> {
    match file {
        catalog::FILE => Slots::<Listing>::failing_in(offset, bytes).collect(),
        _ => Vec::new(),
    }
}

/// The files other than segments that never change. A copy that lacks one is still whole.
pub fn finished_files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    // An archive of release 0.4.0 has no index of ids.
    for runs in RUN_FOLDERS
        .map(|it| dir.join(it))
        .iter()
        .filter(|it| it.exists())
    {
        files.extend(run_files(runs)?.into_iter().map(|(path, _)| path));
    }
    Ok(files)
}

/// Makes a copy hold the blocks below `end`, which the original had synced, and no trace of a
/// later one: the chain may go another way from there.
pub fn cut_back(dir: &Path, end: u64) -> io::Result<()> {
    let held = given_up::read(dir)?.gaps(&(0..u64::MAX)).collect();
    Catalog::open(dir)?.cut_back(end, held)?;
    cut_back_indexes(dir, end)
}

/// The same for an archive's own folder, whose gaps stay gaps. No replica may have it open.
pub fn forget_from(dir: &Path, end: u64) -> io::Result<()> {
    let catalog = Catalog::open(dir)?;
    catalog.cut_back(end, catalog.load_held()?)?;
    cut_back_indexes(dir, end)
}

/// For an archive that has deleted its old blocks, and so cannot index them again: call it before
/// [`forget_from`], which deletes whole every run that reaches past `last`.
pub fn keep_mailboxes_up_to(dir: &Path, last: &Header) -> io::Result<()> {
    let runs = dir.join(mailbox::Row::FOLDER);
    tally_files::create_folder(&runs)?;
    let reaches_past = |run: &Range<u64>| run.start <= last.height && run.end > last.height + 1;
    for (path, _) in run_files(&runs)?.iter().filter(|it| reaches_past(&it.1)) {
        match write_start_of(path, last, |row: mailbox::Row| row.is_up_to(last)) {
            Err(error) if tally_files::is_damage(&error) => {
                tracing::warn!(%error, "part of the mailbox index is lost");
            }
            written => written?,
        }
    }
    Ok(())
}

fn cut_back_indexes(dir: &Path, end: u64) -> io::Result<()> {
    ChainTree::open(&dir.join(chain::FILE))?.cut_back(end)?;
    delete_runs(dir, end..u64::MAX)
}

/// Makes a gap of these blocks, and forgets all that was worked out from them. No replica may have
/// the archive open. If it is cut off, it must be done again.
pub fn forget_blocks(dir: &Path, heights: Range<u64>) -> io::Result<()> {
    let catalog = Catalog::open(dir)?;
    let mut held = catalog.load_held()?;
    held.remove(heights.clone());
    catalog.save_held(&held)?;
    ChainTree::open(&dir.join(chain::FILE))?.forget(heights.clone())?;
    delete_runs(dir, heights)
}

/// Those that cover any of these blocks.
fn delete_runs(dir: &Path, heights: Range<u64>) -> io::Result<()> {
    for runs in RUN_FOLDERS.map(|it| dir.join(it)) {
        tally_files::create_folder(&runs)?;
        for (path, run) in run_files(&runs)? {
            if run.end > heights.start && run.start < heights.end {
                fs::remove_file(path)?;
            }
        }
        tally_files::sync_folder(&runs)?;
    }
    Ok(())
}

/// The blocks of an archive that no replica has open. It needs only [`Self::FILES`] and the segments.
pub struct Blocks {
    catalog: Catalog,
    indexes: Bodies,
    bodies: Bodies,
    given_up: RangeSet<u64>,
}

impl Blocks {
    pub const FILES: [&str; 3] = [catalog::FILE, catalog::HELD, given_up::FILE];

    pub fn open(dir: &Path, bodies: Bodies) -> io::Result<Self> {
        Ok(Self {
            indexes: bodies.open_alike(&dir.join(INDEXES))?,
            catalog: Catalog::open(dir)?,
            bodies,
            given_up: given_up::read(dir)?,
        })
    }

    /// Those of these heights that have not been given up.
    pub fn wanted(&self, heights: &Range<u64>) -> Vec<Range<u64>> {
        self.given_up.gaps(heights).collect()
    }

    /// The stretches of heights that were synced, oldest first.
    pub fn held(&self) -> io::Result<Vec<Range<u64>>> {
        Ok(self.catalog.load_held()?.into_iter().collect())
    }

    pub fn get(&self, height: u64) -> io::Result<StoredBlock> {
        StoredBlock::load(&self.catalog.listing(height)?, &self.indexes, &self.bodies)
    }
}

impl Archive {
    /// The segments of the entries, and of the indexes.
    pub fn segment_folders(&self) -> [&Bodies; 2] {
        [&self.shared.store.bodies, &self.shared.store.indexes]
    }

    /// The highest block with bytes in a segment, if those were written since the archive was opened.
    pub fn newest_block_in(&self, segment: u64) -> Option<u64> {
        self.shared.store.newest_in.lock().get(&segment).copied()
    }

    /// Rises before and after each filling of a gap.
    pub fn fills(&self) -> u64 {
        self.fills.load(Ordering::SeqCst)
    }
}
