//! A folder of checkpoints: writing the next one, taking a peer's, and deleting the old ones.

mod old_eras;

use std::collections::{BTreeMap, HashSet};
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tally_files::LazyFile;

use crate::file::{FileInfo, FileWriter, Pause, UNFINISHED, VERSION, sync_dir};
use crate::leaves::Spent;
use crate::manifest::{self, Manifest, RESERVATIONS_EXTENSION, SavedEra, Verified, file_names};
use crate::tree::{Lacking, PAGES_EXTENSION, PATCH_EXTENSION, RUN_EXTENSION, Stack, Tree};
use crate::view::Summary;
use crate::{Checkpoint, Reservations, StorageError, View, workers};

/// The era that notes are being made in. One more would take 1.6 GB, to save its late claims about
/// 25 µs each.
pub const DEFAULT_RESIDENT_ERAS: usize = 1;

/// About three million claims, which is a minute of them at 100,000 payments a second if half are late.
pub const DEFAULT_LATE_CLAIM_BYTES: u64 = 512 << 20;

/// The changes to one tree that are taken from a single view, in a few tens of milliseconds.
const GATHERED_BYTES: usize = 16 << 20;

/// A checkpoint that lacks only what changed last. It holds no state of the accounts.
pub struct Draft {
    summary: Summary,
    accounts: (Lacking, Stack),
    resident_eras: Vec<(usize, Lacking, Stack)>,
    old_eras: Vec<(usize, Tree<Spent>)>,
}

/// Every call but `latest` blocks on the disk, so make them away from the commit path.
#[derive(Debug)]
pub struct Checkpoints {
    dir: PathBuf,
    resident_eras: usize,
    late_claim_bytes: u64,
    latest: Option<Checkpoint>,
    /// Whether the next checkpoint may build on the latest one's runs and patches.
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
            late_claim_bytes: DEFAULT_LATE_CLAIM_BYTES,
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

    /// How much memory a checkpoint leaves to the claims that eras have had since they went to disk.
    #[must_use]
    pub fn with_late_claim_bytes(self, late_claim_bytes: u64) -> Self {
        Self {
            late_claim_bytes,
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

    /// Has the next checkpoint share no run or patch with the latest, which may have a damaged one.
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
            let first_resident = state.eras.count().saturating_sub(self.resident_eras);
            let (mut resident_eras, mut old_eras) = (Vec::new(), Vec::new());
            for (era, tree) in state.eras.iter().enumerate() {
                let saved = self.saved(era);
                let is_on_disk = tree.is_on_disk() || saved.and_then(SavedEra::on_disk).is_some();
                if is_on_disk || era < first_resident && tree.newest().is_some() {
                    old_eras.push((era, tree.clone()));
                    continue;
                }
                let stack = stacks.remove(&era).unwrap_or_else(|| match saved {
                    Some(SavedEra::Resident(runs)) if self.shares_runs => Stack(runs.clone()),
                    _ => Stack::default(),
                });
                resident_eras.push((era, stack.lacks(tree, folds, limit), stack));
            }
            let summary = state.summary.clone();
            drop(view);
            if lacking.is_gathered() && resident_eras.iter().all(|(_, it, _)| it.is_gathered()) {
                let draft = Draft {
                    summary,
                    accounts: (lacking, accounts),
                    resident_eras,
                    old_eras,
                };
                return Ok((draft, beside));
            }
            drop((beside, old_eras));
            let create = || self.create(format!("accounts-{height}"));
            accounts.write(lacking, height, || newest().0.0.accounts.clone(), create)?;
            for (era, lacking, mut stack) in resident_eras {
                let create = || self.create(format!("era{era}-{height}"));
                let tree = || newest().0.0.eras.get(era).expect("no era ends").clone();
                stack.write(lacking, height, tree, create)?;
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
        let mut eras = BTreeMap::new();
        for (era, lacking, stack) in draft.resident_eras {
            let runs = finish(format!("era{era}-{height}"), lacking, stack)?;
            eras.insert(era, SavedEra::Resident(runs));
        }
        // Until then a peer may be of release 0.4.0, which knows no patches.
        let is_open = draft.summary.directives.register.is_open();
        let budget = if is_open { self.late_claim_bytes } else { 0 };
        let save_old = || self.save_old_eras(draft.old_eras, height, budget);
        eras.extend(workers::run_aside(save_old)?);
        let mut summary = draft.summary;
        let manifest = Manifest {
            eras: eras.into_values().collect(),
            reservations: self.save_reservations(&mem::take(&mut summary.reservations), height)?,
            summary,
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

    /// The same for a ledger that goes on, and is to [adopt](crate::Ledger::adopt) it. An era that
    /// is on disk here stays there, so one that the peer keeps in memory is first written as pages.
    pub fn install_to_adopt(&mut self, staging: &Path) -> Result<Checkpoint, StorageError> {
        let theirs = Checkpoint::staged(staging)?;
        self.check_not_superseded(theirs.height())?;
        let staged = Self {
            pause: self.pause.clone(),
            ..Self::open(staging)?
        };
        let (mut manifest, mut has_changed) = (theirs.manifest().clone(), false);
        for (era, saved) in manifest.eras.iter_mut().enumerate() {
            if saved.on_disk().is_none() && self.saved(era).and_then(SavedEra::on_disk).is_some() {
                // One at a time, since each is whole in memory.
                let write =
                    || staged.save_old_eras(vec![(era, saved.load(staging)?)], theirs.height(), 0);
                (*saved, has_changed) = (workers::run_aside(write)?.remove(0).1, true);
            }
        }
        if has_changed {
            LazyFile::delete(&theirs.path()).map_err(StorageError::io(staging))?;
            Checkpoint::commit(staging, manifest)?;
        }
        self.install(staging)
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
            PATCH_EXTENSION,
            RESERVATIONS_EXTENSION,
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

    /// They last for seconds, so no checkpoint builds on the last one's.
    fn save_reservations(
        &self,
        all: &Reservations,
        height: u64,
    ) -> Result<Option<FileInfo>, StorageError> {
        if all.accounts().next().is_none() {
            return Ok(None);
        }
        let mut file = self.create(format!("reservations-{height}"))?;
        for account in all.accounts() {
            file.append(|out| out.extend(tally_protocol::encode(account)))?;
        }
        file.finish(RESERVATIONS_EXTENSION).map(Some)
    }

    fn saved(&self, era: usize) -> Option<&SavedEra> {
        self.latest.as_ref()?.manifest().eras.get(era)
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
