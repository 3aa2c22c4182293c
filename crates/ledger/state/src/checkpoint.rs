//! A folder of checkpoints: writing the next one, taking a peer's, and deleting the old ones.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tally_files::LazyFile;

use crate::file::{FileInfo, FileWriter, Pause, UNFINISHED, VERSION, sync_dir};
use crate::leaves::Spent;
use crate::manifest::{self, Manifest, SavedEra, Verified, file_names};
use crate::tree::{Lacking, PAGES_EXTENSION, RUN_EXTENSION, Stack, Tree};
use crate::view::Summary;
use crate::{Checkpoint, StorageError, View};

/// The era that notes are being made in, and the one before, whose notes are still being claimed.
pub const DEFAULT_RESIDENT_ERAS: usize = 2;

/// The changes to one tree that are taken from a single view, in a few tens of milliseconds.
const GATHERED_BYTES: usize = 16 << 20;

/// A checkpoint that lacks only what changed last. It holds no state of the accounts.
pub struct Draft {
    summary: Summary,
    accounts: (Lacking, Stack),
    eras: Vec<EraDraft>,
}

enum EraDraft {
    Saved(SavedEra),
    Runs(Lacking, Stack),
    /// With the files that it may build on.
    Pages(Tree<Spent>, Vec<FileInfo>),
}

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
    ///
    /// Every node that blocks replace stays in memory for as long as `view` is held. Beside a large
    /// ledger that goes on, use [`Self::draft`].
    pub fn write(&mut self, view: &View, position: Vec<u8>) -> Result<Checkpoint, StorageError> {
        let (draft, ()) = self.draft(|| (view.clone(), ()))?;
        self.commit(draft, position)
    }

    /// Does most of the writing for a checkpoint, and holds no view for more than a moment. `newest`
    /// gives ever later states of one ledger. The draft is of one of the last, and comes with
    /// whatever `newest` gave beside that one.
    pub fn draft<T>(&self, newest: impl Fn() -> (View, T)) -> Result<(Draft, T), StorageError> {
        let shared = self.latest.as_ref().filter(|_| self.shares_runs);
        let earlier = shared.map(Checkpoint::manifest);
        let mut accounts = Stack(earlier.map_or(Vec::new(), |it| it.accounts.clone()));
        let mut stacks = BTreeMap::new();
        for pass in 0.. {
            let (view, beside) = newest();
            let (state, height) = (&*view.0, view.height());
            self.check_not_superseded(height)?;
            // The limit grows, so that the passes end however slow the disk is.
            let (folds, limit) = (pass == 0, GATHERED_BYTES << pass);
            let lacking = accounts.lacks(&state.accounts, folds, limit);
            let first_resident = state.eras.len().saturating_sub(self.resident_eras);
            let draft_era = |(era, tree): (usize, &Tree<Spent>)| {
                let saved = (self.latest.as_ref())
                    .and_then(|latest| Some((latest.manifest().eras.get(era)?, latest.height())));
                match (saved, tree.newest()) {
                    (_, None) => EraDraft::Saved(SavedEra::Resident(Vec::new())),
                    (Some((saved @ SavedEra::OnDisk(_), then)), Some(newest)) if newest <= then => {
                        EraDraft::Saved(saved.clone())
                    }
                    (Some((SavedEra::OnDisk(pages), _)), _) => {
                        EraDraft::Pages(tree.clone(), pages.files.clone())
                    }
                    _ if era < first_resident || tree.is_on_disk() => {
                        EraDraft::Pages(tree.clone(), Vec::new())
                    }
                    _ => {
                        let stack = stacks.remove(&era).unwrap_or_else(|| match saved {
                            Some((SavedEra::Resident(runs), _)) if self.shares_runs => {
                                Stack(runs.clone())
                            }
                            _ => Stack::default(),
                        });
                        EraDraft::Runs(stack.lacks(tree, folds, limit), stack)
                    }
                }
            };
            let eras: Vec<_> = state.eras.iter().enumerate().map(draft_era).collect();
            let summary = state.summary.clone();
            drop(view);
            let is_long = |it: &EraDraft| matches!(it, EraDraft::Runs(it, _) if !it.is_gathered());
            if lacking.is_gathered() && !eras.iter().any(is_long) {
                let accounts = (lacking, accounts);
                let draft = Draft {
                    summary,
                    accounts,
                    eras,
                };
                return Ok((draft, beside));
            }
            drop(beside);
            // No tree that waits for its pages is held meanwhile.
            let runs = eras.into_iter().zip(0..).filter_map(|it| match it {
                (EraDraft::Runs(lacking, stack), era) => Some((era, lacking, stack)),
                _ => None,
            });
            let runs: Vec<_> = runs.collect();
            let create = || self.create(format!("accounts-{height}"));
            accounts.write(lacking, height, || newest().0.0.accounts.clone(), create)?;
            for (era, lacking, mut stack) in runs {
                let create = || self.create(format!("era{era}-{height}"));
                stack.write(lacking, height, || newest().0.0.eras[era].clone(), create)?;
                stacks.insert(era, stack);
            }
        }
        unreachable!("a pass has no limit in the end")
    }

    /// Writes the rest of the latest draft, and makes it the checkpoint.
    pub fn commit(&mut self, draft: Draft, position: Vec<u8>) -> Result<Checkpoint, StorageError> {
        let height = draft.summary.header.height;
        let finish = |stem: String, lacking, mut stack: Stack| {
            let gathered = || -> Tree<Spent> { unreachable!("a draft has gathered its runs") };
            stack.write(lacking, height, gathered, || self.create(stem))?;
            Ok::<_, StorageError>(stack.0)
        };
        let (lacking, stack) = draft.accounts;
        let accounts = finish(format!("accounts-{height}"), lacking, stack)?;
        let save_era = |(era, draft)| {
            let stem = format!("era{era}-{height}");
            Ok(match draft {
                EraDraft::Saved(saved) => saved,
                EraDraft::Runs(lacking, stack) => SavedEra::Resident(finish(stem, lacking, stack)?),
                EraDraft::Pages(tree, available) => {
                    SavedEra::OnDisk(tree.save_pages(self.create(stem)?, &available)?)
                }
            })
        };
        let eras = draft.eras.into_iter().enumerate().map(save_era);
        let manifest = Manifest {
            eras: eras.collect::<Result<_, StorageError>>()?,
            summary: draft.summary,
            position,
            accounts,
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
}
