//! Opens a replica's data folder, and sets aside a damaged ledger.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_archive::{Archive, Limits};
use tally_consensus::{Bodies, CheckpointMissing, LogUnreadable, Position};
use tally_files::read_twice_if;
pub use tally_files::{ARCHIVE, BODIES, LEDGER, is_there};
use tally_history::{NotaryStore, Store};
use tally_ledger::{ApplyError, Checkpoint, Checkpoints, Ledger, StorageError, View};
use tally_node::{
    NodeFolder, funded,
    progress::{Job, Unit},
};
use tally_protocol::{Attestation, CheckedHeader, Keyring, SignedHeader, decode};
use tally_recovery::Notary;

use crate::{
    Settings,
    machine::{Tip, adopt_charter_of},
};

/// A data folder's log. One that has none is lost.
pub const LOG: &str = "log";
const DAMAGED: &str = "damaged";

/// What a checkpoint holds beside the ledger's state.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// Of the close of the checkpoint's block.
    pub position: Position,
    pub block_proof: Vec<Attestation>,
}

/// A ledger at an attested block.
pub struct Restored {
    pub ledger: Ledger,
    pub header: CheckedHeader,
    /// `None` at genesis.
    pub checkpoint: Option<tally_consensus::Checkpoint>,
}

impl Restored {
    pub fn from_checkpoint(keyring: &Keyring, checkpoint: &Checkpoint) -> Result<Self> {
        Self::load(keyring, checkpoint, |signed, _| Ok(signed.check(keyring)?))
    }

    pub(crate) fn tip(&self, keyring: &Keyring) -> Arc<Tip> {
        let position = self.checkpoint.as_ref().map(|it| it.position);
        Tip::new(
            keyring,
            self.header.clone(),
            self.ledger.view().clone(),
            position,
        )
    }

    /// A replica that was rolled back to before a change of keys has proved blocks with the old
    /// ones. It must start whatever charter it has heard of since, or no resume could reach it.
    fn from_own_checkpoint(keyring: &Keyring, checkpoint: &Checkpoint) -> Result<Self> {
        Self::load(keyring, checkpoint, |signed, view| {
            signed.clone().check(keyring).or_else(|_| {
                let as_then = keyring.afresh();
                adopt_charter_of(view, &as_then);
                Ok(signed.check(&as_then)?)
            })
        })
    }

    fn load(
        keyring: &Keyring,
        checkpoint: &Checkpoint,
        check: impl FnOnce(SignedHeader, &View) -> Result<CheckedHeader>,
    ) -> Result<Self> {
        let bookmark: Bookmark = decode("checkpoint's bookmark", checkpoint.position())?;
        let _job = reading("loading the ledger", checkpoint.resident_bytes());
        let ledger = Ledger::from_checkpoint(keyring.genesis().clone(), checkpoint)?;
        adopt_charter_of(ledger.view(), keyring);
        let signed = SignedHeader {
            header: checkpoint.header().clone(),
            attestations: bookmark.block_proof,
        };
        Ok(Self {
            header: check(signed, ledger.view())?,
            ledger,
            checkpoint: Some(tally_consensus::Checkpoint {
                position: bookmark.position,
                files: checkpoint.files(),
            }),
        })
    }
}

/// Shows the progress of a job that reads this much of a checkpoint.
pub fn reading(doing: &'static str, bytes: u64) -> Job {
    Job::counted_by(doing, Unit::Bytes, bytes, tally_ledger::bytes_read)
}

pub struct Storage {
    /// The log's, which never reads from the store.
    pub bodies: Bodies,
    pub store: Option<Arc<Store>>,
    pub notary: Notary<NotaryStore>,
    pub archive: Arc<Archive>,
    pub checkpoints: Checkpoints,
    pub restored: Restored,
    pub log_dir: PathBuf,
    /// Damage that an operator should hear of.
    pub alarm: Option<String>,
    /// The ledger was set aside for a file that could not be read, which may pass.
    pub is_unreadable: bool,
}

/// Why the log could not be opened, where the peers can replace it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LogFault {
    None,
    /// It begins after the ledger's last block.
    LacksCheckpoint,
    Unreadable,
}

impl LogFault {
    pub fn behind(error: &anyhow::Error) -> Option<Self> {
        if error.is::<LogUnreadable>() {
            tracing::error!("{error:#}");
            return Some(Self::Unreadable);
        }
        error
            .is::<CheckpointMissing>()
            .then_some(Self::LacksCheckpoint)
    }

    /// Once the replica has joined the others.
    pub fn alarm(self, data_dir: &Path) -> Option<String> {
        let why = match self {
            Self::None => return None,
            Self::LacksCheckpoint => "had lost its checkpoint",
            Self::Unreadable => "was damaged by an unreadable sector",
        };
        Some(format!(
            "the log {why}, and is rebuilt from a peer; the old index is in {}",
            log_dir(data_dir).with_extension(DAMAGED).display()
        ))
    }
}

impl Storage {
    pub fn open(folder: &NodeFolder, settings: &Settings) -> Result<Self> {
        let dir = folder.data_dir();
        let mut damage = take_ledger_back(&dir)?;
        let opened = read_twice_if(is_ledger_damage, || open_ledger(folder, settings));
        let (checkpoints, restored) = match opened {
            Err(error) if is_ledger_damage(&error) => {
                tracing::error!("the ledger's checkpoint is damaged: {error:#}");
                set_ledger_aside(&dir)?;
                damage = error.downcast().ok();
                open_ledger(folder, settings)?
            }
            opened => opened?,
        };
        let alarm = lost_its_ledger(&dir)?.then(|| {
            format!(
                "the ledger's checkpoint was damaged, and is rebuilt from the log or a peer; \
                 the old files are in {}",
                dir.join(LEDGER).with_extension(DAMAGED).display()
            )
        });
        let bodies = Bodies::with_segments_of(&dir.join(BODIES), settings.store.segment_bytes())?;
        let store = Store::of(folder, &settings.store)?;
        let archived = (store.clone()).map_or_else(|| bodies.clone(), |it| bodies.backed_by(it));
        let limits = Limits {
            recent_bytes: settings.recent_block_bytes,
            ..Limits::default()
        };
        let archive = Archive::open(&dir.join(ARCHIVE), archived, folder.keyring(), limits);
        Ok(Self {
            archive: archive.context("cannot open the archive")?.into(),
            bodies,
            notary: NotaryStore::open(folder, &settings.store, store.as_ref())?,
            store,
            checkpoints,
            restored,
            log_dir: log_dir(&dir),
            alarm,
            is_unreadable: matches!(damage, Some(StorageError::Unreadable { .. })),
        })
    }
}

pub fn open_ledger(folder: &NodeFolder, settings: &Settings) -> Result<(Checkpoints, Restored)> {
    let keyring = folder.keyring();
    let mut checkpoints = Checkpoints::open(folder.data_dir().join(LEDGER))?
        .with_resident_eras(settings.resident_eras)
        .with_late_claim_bytes(settings.late_claim_bytes);
    let restored = match checkpoints.latest() {
        Some(checkpoint) => Restored::from_own_checkpoint(keyring, checkpoint)?,
        None => Restored {
            ledger: ledger_at_genesis(folder)?,
            header: CheckedHeader::genesis(keyring),
            checkpoint: None,
        },
    };
    checkpoints.prune()?;
    Ok((checkpoints, restored))
}

fn ledger_at_genesis(folder: &NodeFolder) -> Result<Ledger> {
    let (genesis, path) = (folder.genesis(), folder.path().join(funded::FILE_NAME));
    let loaded = Ledger::from_sorted_funding(genesis.clone(), funded::in_parts(&path));
    loaded.or_else(|error| {
        // This says best what is wrong with the file.
        funded::check(&path, genesis)?;
        Err(error.into())
    })
}

/// Undoes the last repair if nothing has taken the ledger's place, and its fault has passed. Returns
/// what is still wrong with it.
fn take_ledger_back(data_dir: &Path) -> Result<Option<StorageError>> {
    let ledger = data_dir.join(LEDGER);
    let aside = ledger.with_extension(DAMAGED);
    tally_files::create_folder(&ledger)?;
    if !lost_its_ledger(data_dir)? {
        return Ok(None);
    }
    let verify = |it: Checkpoints| it.latest().map(Checkpoint::verify).transpose();
    match Checkpoints::open(&aside).and_then(verify) {
        Ok(Some(())) => {
            fs::rename(&aside, &ledger).context("cannot take the ledger back")?;
            tally_files::sync_folder(data_dir)?;
            tracing::warn!("the checkpoint that was set aside can be read again, and is used");
            Ok(None)
        }
        other => Ok(other.err()),
    }
}

pub fn is_ledger_damage(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ApplyError::Storage(error)) => error.is_damage(),
        _ => error.downcast_ref().is_some_and(StorageError::is_damage),
    }
}

/// Whether the ledger was set aside, and has had no checkpoint since.
pub fn lost_its_ledger(data_dir: &Path) -> io::Result<bool> {
    let ledger = data_dir.join(LEDGER);
    Ok(is_there(&ledger.with_extension(DAMAGED))?
        && is_there(&ledger)?
        && fs::read_dir(ledger)?.next().is_none())
}

pub fn log_dir(data_dir: &Path) -> PathBuf {
    data_dir.join(LOG)
}

pub fn has_log(data_dir: &Path) -> io::Result<bool> {
    log_dir(data_dir).try_exists()
}

/// Whether the replica has ever stored an entry of its log.
pub fn has_entries(data_dir: &Path) -> io::Result<bool> {
    let bodies = data_dir.join(BODIES);
    Ok(has_log(data_dir)? && bodies.try_exists()? && fs::read_dir(bodies)?.next().is_some())
}

/// The next start then rebuilds the state from the log or a peer. Returns where the files went.
pub fn set_ledger_aside(data_dir: &Path) -> Result<PathBuf> {
    set_aside(data_dir, LEDGER)
}

pub fn set_log_aside(data_dir: &Path) -> Result<()> {
    if has_log(data_dir)? {
        set_aside(data_dir, LOG)?;
    }
    Ok(())
}

/// Keeps a folder for an operator to look at, in place of the one kept last time.
fn set_aside(data_dir: &Path, name: &str) -> Result<PathBuf> {
    let aside = data_dir.join(name).with_extension(DAMAGED);
    let rename = || {
        if aside.exists() {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(data_dir.join(name), &aside)?;
        fs::File::open(data_dir)?.sync_all()
    };
    rename().with_context(|| format!("cannot move the {name} to {}", aside.display()))?;
    Ok(aside)
}
