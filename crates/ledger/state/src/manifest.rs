//! The small file that makes a set of larger ones a checkpoint.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::Header;

use crate::StorageError;
use crate::directives::Appendix;
use crate::file::{FileInfo, FileReader, FileWriter, sync_dir};
use crate::tree::{Run, SavedPages};
use crate::view::Summary;

pub(crate) const EXTENSION: &str = "manifest";
const STEM: &str = "checkpoint-";

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub summary: Summary,
    pub position: Vec<u8>,
    pub accounts: Vec<Run>,
    pub eras: Vec<SavedEra>,
}

impl Manifest {
    fn to_bytes(&self) -> Vec<u8> {
        match &self.summary.directives.appendix {
            unused if *unused == Appendix::default() => tally_protocol::encode(self),
            appendix => tally_protocol::encode(&(self, appendix)),
        }
    }

    fn from_bytes(mut bytes: &[u8]) -> std::io::Result<Self> {
        let mut manifest = Self::deserialize(&mut bytes)?;
        if !bytes.is_empty() {
            Arc::make_mut(&mut manifest.summary.directives).appendix = borsh::from_slice(bytes)?;
        }
        Ok(manifest)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum SavedEra {
    Resident(Vec<Run>),
    OnDisk(SavedPages),
}

/// The durable state at one height. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    dir: PathBuf,
    file: FileInfo,
    manifest: Arc<Manifest>,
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

    /// All that a peer needs, the manifest last. Files with equal names have equal bytes.
    pub fn files(&self) -> Vec<PathBuf> {
        self.file_infos()
            .map(|info| self.dir.join(&info.name))
            .collect()
    }

    /// Reads every file to its end, and checks its checksum.
    pub fn verify(&self) -> Result<(), StorageError> {
        self.file_infos()
            .try_for_each(|info| FileReader::open(&self.dir, info)?.finish())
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
        let eras = self.manifest.eras.iter().flat_map(|era| match era {
            SavedEra::Resident(runs) => runs.iter().map(|run| &run.file).collect::<Vec<_>>(),
            SavedEra::OnDisk(pages) => pages.files.iter().collect(),
        });
        self.manifest
            .accounts
            .iter()
            .map(|run| &run.file)
            .chain(eras)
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
            manifest.summary.header.version.into(),
            None,
        )?;
        out.append(|bytes| bytes.extend(manifest.to_bytes()))?;
        let file = out.finish(EXTENSION)?;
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
        let mut reader = FileReader::open(dir, &file)?;
        let body = reader.next(usize::MAX)?;
        reader.finish()?;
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
