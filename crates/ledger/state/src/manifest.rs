//! The small file that makes a set of larger ones a checkpoint.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_files::read_twice_if;
use tally_protocol::{AccountReservations, Header};

use crate::file::{FileInfo, FileReader, FileWriter, WITH_REGISTER, WITH_RESERVATIONS, sync_dir};
use crate::leaves::Spent;
use crate::tree::{PAGES_EXTENSION, Run, SavedPages, SavedPatch, Tree};
use crate::view::Summary;
use crate::{Reservations, StorageError};

pub(crate) const EXTENSION: &str = "manifest";
pub(crate) const RESERVATIONS_EXTENSION: &str = "reserved";
const STEM: &str = "checkpoint-";

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub summary: Summary,
    pub position: Vec<u8>,
    pub accounts: Vec<Run>,
    pub eras: Vec<SavedEra>,
    /// It follows the register, and only while anything is reserved.
    #[borsh(skip)]
    pub reservations: Option<FileInfo>,
}

impl Manifest {
    fn to_bytes(&self) -> Vec<u8> {
        [
            tally_protocol::encode(self),
            self.summary.directives.appendix(),
            self.reservations
                .iter()
                .flat_map(tally_protocol::encode)
                .collect(),
        ]
        .concat()
    }

    fn format(&self) -> u32 {
        match self.summary.directives.register.is_open() {
            true if self.reservations.is_some() => WITH_RESERVATIONS,
            true => WITH_REGISTER,
            false => self.summary.header.version.into(),
        }
    }

    fn from_bytes(mut bytes: &[u8]) -> std::io::Result<Self> {
        let mut manifest = Self::deserialize(&mut bytes)?;
        if !bytes.is_empty() {
            Arc::make_mut(&mut manifest.summary.directives).read_appendix(&mut bytes)?;
        }
        if !bytes.is_empty() {
            manifest.reservations = Some(borsh::from_slice(bytes)?);
        }
        Ok(manifest)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum SavedEra {
    Resident(Vec<Run>),
    OnDisk(SavedPages),
    /// Only once the register is open, since release 0.4.0 cannot read it.
    Patched(SavedPages, SavedPatch),
}

impl SavedEra {
    pub fn on_disk(&self) -> Option<(&SavedPages, Option<&SavedPatch>)> {
        match self {
            Self::Resident(_) => None,
            Self::OnDisk(pages) => Some((pages, None)),
            Self::Patched(pages, patch) => Some((pages, Some(patch))),
        }
    }

    pub fn load(&self, dir: &Path) -> Result<Tree<Spent>, StorageError> {
        match self.on_disk() {
            Some((pages, patch)) => Tree::open(dir, pages, patch),
            None => Tree::load_runs(dir, self.runs()),
        }
    }

    fn runs(&self) -> &[Run] {
        match self {
            Self::Resident(runs) | Self::Patched(_, SavedPatch { runs, .. }) => runs,
            Self::OnDisk(_) => &[],
        }
    }
}

/// The durable state at one height. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    dir: PathBuf,
    file: FileInfo,
    manifest: Arc<Manifest>,
}

/// The files, and the stacks of files of pages, that have been found sound.
#[derive(Debug, Default)]
pub struct Verified {
    files: HashSet<String>,
    stacks: HashSet<Vec<String>>,
}

impl Checkpoint {
    pub fn header(&self) -> &Header {
        &self.manifest.summary.header
    }

    pub fn height(&self) -> u64 {
        self.header().height
    }

    /// The log position that it was written with.
    pub fn position(&self) -> &[u8] {
        &self.manifest.position
    }

    /// All that a peer needs, the manifest last.
    pub fn files(&self) -> Vec<PathBuf> {
        self.file_infos()
            .map(|info| self.dir.join(&info.name))
            .collect()
    }

    /// The size of all its files.
    pub fn bytes(&self) -> u64 {
        self.file_infos().map(|info| info.bytes).sum()
    }

    /// The size of those that a start reads into memory.
    pub fn resident_bytes(&self) -> u64 {
        let runs = self
            .file_infos()
            .filter(|it| !it.name.ends_with(PAGES_EXTENSION));
        runs.map(|info| info.bytes).sum()
    }

    /// Checks every file against its checksum, and every page on disk against its parent's hash.
    /// Only the pages show a stack whose files are each whole but do not belong together.
    pub fn verify(&self) -> Result<(), StorageError> {
        self.verify_new(&mut Verified::default())
    }

    /// As [`Self::verify`], but for what `verified` has seen in earlier checkpoints of this folder.
    pub fn verify_new(&self, verified: &mut Verified) -> Result<(), StorageError> {
        self.verify_checksums(verified)?;
        for era in &self.manifest.eras {
            let Some((pages, _)) = era.on_disk() else {
                continue;
            };
            let stack = Vec::from_iter(pages.files.iter().map(|it| it.name.clone()));
            if !verified.stacks.contains(&stack) {
                Tree::<Spent>::open(&self.dir, pages, None)?.verify_pages()?;
                verified.stacks.insert(stack);
            }
        }
        Ok(())
    }

    pub(crate) fn verify_checksums(&self, verified: &mut Verified) -> Result<(), StorageError> {
        for info in self.file_infos() {
            if !verified.files.contains(&info.name) {
                let read = || FileReader::open(&self.dir, info)?.finish();
                read_twice_if(StorageError::is_damage, read)?;
                verified.files.insert(info.name.clone());
            }
        }
        Ok(())
    }

    /// The checkpoint that a peer has sent to `staging`. Only its manifest is read.
    pub fn staged(staging: &Path) -> Result<Self, StorageError> {
        Self::find(staging)?.ok_or_else(|| StorageError::damaged(staging, "it has no manifest"))
    }

    /// An era's tree, of this height or a later one, on this checkpoint's pages. `None` if it is
    /// on them already, or cannot be.
    pub(crate) fn rebase(
        &self,
        era: usize,
        tree: &Tree<Spent>,
    ) -> Result<Option<Tree<Spent>>, StorageError> {
        let is_other = |it: &&SavedEra| it.on_disk().is_some_and(|(it, _)| !tree.reads_from(it));
        let saved = self.manifest.eras.get(era).filter(is_other);
        let saved = saved.filter(|_| tree.remembers_all_after(self.height()));
        let saved = saved.map(|saved| saved.load(&self.dir)).transpose()?;
        Ok(saved.map(|saved| tree.rebased(&saved, self.height())))
    }

    pub(crate) fn reservations(&self) -> Result<Reservations, StorageError> {
        let Some(info) = &self.manifest.reservations else {
            return Ok(Reservations::default());
        };
        let body = FileReader::read_all(&self.dir, info)?;
        let (mut rest, mut accounts) = (&body[..], Vec::new());
        while !rest.is_empty() {
            accounts.push(AccountReservations::deserialize(&mut rest).map_err(|_| {
                StorageError::damaged(&self.dir.join(&info.name), "it does not list reservations")
            })?);
        }
        Ok(Reservations::restored(self.header().clock_ms, accounts))
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.dir.join(&self.file.name)
    }

    pub(crate) fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub(crate) fn file_infos(&self) -> impl Iterator<Item = &FileInfo> {
        let eras = self.manifest.eras.iter().flat_map(|era| {
            let pages = era.on_disk().into_iter().flat_map(|(it, _)| &it.files);
            pages.chain(era.runs().iter().map(|run| &run.file))
        });
        self.manifest
            .accounts
            .iter()
            .map(|run| &run.file)
            .chain(eras)
            .chain(&self.manifest.reservations)
            .chain([&self.file])
    }

    pub(crate) fn moved_to(self, dir: &Path) -> Self {
        Self {
            dir: dir.to_owned(),
            ..self
        }
    }

    /// Makes a checkpoint of files that are already written. A crash leaves all of it or none.
    pub(crate) fn commit(dir: &Path, manifest: Manifest) -> Result<Self, StorageError> {
        sync_dir(dir)?;
        let mut out = FileWriter::create(
            dir,
            format!("{STEM}{}", manifest.summary.header.height),
            manifest.format(),
            None,
        )?;
        out.append(|bytes| bytes.extend(manifest.to_bytes()))?;
        let file = out.finish_by_checksum(EXTENSION)?;
        sync_dir(dir)?;
        Ok(Self {
            dir: dir.to_owned(),
            file,
            manifest: Arc::new(manifest),
        })
    }

    /// The highest checkpoint in `dir`. Only its manifest is read.
    pub(crate) fn find(dir: &Path) -> Result<Option<Self>, StorageError> {
        let names = file_names(dir)?;
        let manifests = names
            .into_iter()
            .filter_map(|name| Some((parse_name(&name)?, name)));
        let Some(((_, checksum), name)) = manifests.max() else {
            return Ok(None);
        };
        let path = dir.join(&name);
        let bytes = fs::metadata(&path).map_err(StorageError::io(&path))?.len();
        let file = FileInfo {
            name,
            bytes,
            checksum,
        };
        let body = FileReader::read_all(dir, &file)?;
        let manifest = Manifest::from_bytes(&body)
            .map_err(|_| StorageError::damaged(&path, "it is not a manifest"))?;
        Ok(Some(Self {
            dir: dir.to_owned(),
            file,
            manifest: Arc::new(manifest),
        }))
    }
}

/// A manifest's height and checksum.
fn parse_name(name: &str) -> Option<(u64, u32)> {
    let middle = name
        .strip_prefix(STEM)?
        .strip_suffix(EXTENSION)?
        .strip_suffix('.')?;
    let (height, checksum) = middle.split_once('-')?;
    Some((
        height.parse().ok()?,
        u32::from_str_radix(checksum, 16).ok()?,
    ))
}

pub(crate) fn file_names(dir: &Path) -> Result<Vec<String>, StorageError> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let entries = fs::read_dir(dir).map_err(StorageError::io(dir))?;
    entries
        .map(|entry| entry.map(name).map_err(StorageError::io(dir)))
        .collect()
}
