//! A folder of checkpoints: writing the next one, taking a peer's, and deleting the old ones.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tally_files::LazyFile;

use crate::file::{FileWriter, Pause, UNFINISHED, VERSION, sync_dir};
use crate::leaves::Spent;
use crate::manifest::{self, Manifest, SavedEra, Verified, file_names};
use crate::tree::{PAGES_EXTENSION, RUN_EXTENSION, Tree};
use crate::{Checkpoint, StorageError, View};

/// The era that notes are being made in, and the one before, whose notes are still being claimed.
pub const DEFAULT_RESIDENT_ERAS: usize = 2;

/// Every call but `latest` blocks on the disk, so make them away from the commit path.
#[derive(Debug)]
pub struct Checkpoints {
    dir: PathBuf,
    resident_eras: usize,
    latest: Option<Checkpoint>,
    /// Whether the next checkpoint may build on the latest one's runs.
    shares_runs: bool,
    pause: Option<Pause>,
}

impl Checkpoints {
    /// Creates `dir` if need be, and finds its highest checkpoint.
    pub fn open(dir: impl Into<PathBuf>) -> Result<Self, StorageError> {
        let dir = dir.into();
        tally_files::create_folder(&dir).map_err(StorageError::io(&dir))?;
        let latest = Checkpoint::find(&dir)?;
        Ok(Self {
            dir,
            resident_eras: DEFAULT_RESIDENT_ERAS,
            latest,
            shares_runs: true,
            pause: None,
        })
    }

    /// How many of the newest eras stay in memory. An era that is on disk stays there.
    #[must_use]
    pub fn with_resident_eras(self, resident_eras: usize) -> Self {
        Self {
            resident_eras,
            ..self
        }
    }

    /// `write` calls `pause` after every few megabytes, to let a more urgent writer have the disk.
    pub fn set_pause(&mut self, pause: impl Fn() + Send + Sync + 'static) {
        self.pause = Some(Pause(Arc::new(pause)));
    }

    pub fn latest(&self) -> Option<&Checkpoint> {
        self.latest.as_ref()
    }

    /// Has the next checkpoint share no run with the latest, which may have a damaged one.
    pub fn forget_runs(&mut self) {
        self.shares_runs = false;
    }

    /// Saves `view`, writing little more than what changed since the latest checkpoint.
    /// `position` comes back from [`Checkpoint::position`].
    pub fn write(&mut self, view: &View, position: Vec<u8>) -> Result<Checkpoint, StorageError> {
        let (state, height) = (&*view.0, view.height());
        self.check_not_superseded(height)?;
        let shared = self.latest.as_ref().filter(|_| self.shares_runs);
        let earlier = shared.map(Checkpoint::manifest);
        let accounts = state.accounts.save_runs(
            || self.create(format!("accounts-{height}")),
            earlier.map_or(&[], |earlier| &earlier.accounts),
            height,
        )?;
        let first_resident = state.eras.len().saturating_sub(self.resident_eras);
        let eras = (state.eras.iter().enumerate())
            .map(|(era, tree)| self.save_era(era, tree, era >= first_resident, height))
            .collect::<Result<_, _>>()?;
        let manifest = Manifest {
            summary: state.summary.clone(),
            position,
            accounts,
            eras,
        };
        let checkpoint = Checkpoint::commit(&self.dir, manifest)?;
        self.shares_runs = true;
        Ok(self.latest.insert(checkpoint).clone())
    }

    /// Moves in a peer's checkpoint, whose synced files are in `staging` on the same file system.
    /// It checks their checksums, and leaves the pages to [`Checkpoint::verify`]. Other files there
    /// are left alone. A crash leaves the old checkpoint or the new.
    pub fn install(&mut self, staging: &Path) -> Result<Checkpoint, StorageError> {
        let checkpoint = Checkpoint::staged(staging)?;
        self.check_not_superseded(checkpoint.height())?;
        checkpoint.verify_checksums(&mut Verified::default())?;
        for info in checkpoint.file_infos() {
            let path = staging.join(&info.name);
            if path == checkpoint.path() {
                sync_dir(&self.dir)?;
            }
            LazyFile::replace(&path, &self.dir.join(&info.name))
                .map_err(StorageError::io(&path))?;
        }
        sync_dir(&self.dir)?;
        Ok(self.latest.insert(checkpoint.moved_to(&self.dir)).clone())
    }

    /// Deletes the ledger's files that the latest checkpoint does not need, unfinished ones too.
    /// Views that read from them keep working.
    pub fn prune(&mut self) -> Result<(), StorageError> {
        let needed: HashSet<&str> = (self.latest.iter().flat_map(Checkpoint::file_infos))
            .map(|info| &*info.name)
            .collect();
        let names = file_names(&self.dir)?;
        // Manifests go first, so that none ever names a file that is gone.
        for extension in [
            manifest::EXTENSION,
            RUN_EXTENSION,
            PAGES_EXTENSION,
            UNFINISHED,
        ] {
            for name in names.iter().filter(|name| !needed.contains(name.as_str())) {
                let path = self.dir.join(name);
                if path.extension().is_some_and(|found| found == extension) {
                    LazyFile::delete(&path).map_err(StorageError::io(&path))?;
                }
            }
            if extension == manifest::EXTENSION {
                sync_dir(&self.dir)?;
            }
        }
        Ok(())
    }

    fn create(&self, stem: String) -> Result<FileWriter, StorageError> {
        FileWriter::create(&self.dir, stem, VERSION, self.pause.clone())
    }

    fn check_not_superseded(&self, height: u64) -> Result<(), StorageError> {
        match self.latest.as_ref().map(Checkpoint::height) {
            Some(latest) if latest > height => Err(StorageError::Superseded { height, latest }),
            _ => Ok(()),
        }
    }

    fn save_era(
        &self,
        era: usize,
        tree: &Tree<Spent>,
        recent: bool,
        height: u64,
    ) -> Result<SavedEra, StorageError> {
        let create = || self.create(format!("era{era}-{height}"));
        let Some(newest) = tree.newest() else {
            return Ok(SavedEra::Resident(Vec::new()));
        };
        let earlier = (self.latest.as_ref())
            .and_then(|latest| Some((latest.manifest().eras.get(era)?, latest.height())));
        let resident = recent && !tree.is_on_disk();
        Ok(match earlier {
            Some((saved @ SavedEra::OnDisk(_), then)) if newest <= then => saved.clone(),
            Some((SavedEra::OnDisk(pages), _)) => {
                SavedEra::OnDisk(tree.save_pages(create()?, &pages.files)?)
            }
            Some((SavedEra::Resident(runs), _)) if resident && self.shares_runs => {
                SavedEra::Resident(tree.save_runs(create, runs, height)?)
            }
            _ if resident => SavedEra::Resident(tree.save_runs(create, &[], height)?),
            _ => SavedEra::OnDisk(tree.save_pages(create()?, &[])?),
        })
    }
}
