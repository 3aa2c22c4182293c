//! The last block that a node has seen, by which it is a witness of a rollback.
//!
//! Replicas whose whole folders are rolled back cannot tell. So each node shows them that block's
//! signed header when it calls, and they find whether their chain still has it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::Result;
use parking_lot::Mutex;
use tally_protocol::{CheckedHeader, Genesis, SignedHeader, decode, encode};
use tonic::{Request, metadata::MetadataValue};

use crate::NodeFolder;

const FILE: &str = "last-block";
const METADATA: &str = "tally-last-block-bin";

/// Clones share it, and the default is kept in no file.
#[derive(Clone, Default)]
pub struct LastBlock {
    /// From before this start. It may be a drill's, so any block that is served takes its place.
    stored: Option<Arc<SignedHeader>>,
    served: Arc<Mutex<Option<CheckedHeader>>>,
    changed: Option<mpsc::SyncSender<()>>,
}

impl LastBlock {
    /// The file is written on a thread that nothing waits for, and is not synced: an older header,
    /// or none, only witnesses less.
    pub fn open(dir: &Path, genesis: &Genesis) -> Result<Self> {
        let (changed, changes) = mpsc::sync_channel(1);
        let last = Self {
            stored: read(dir, genesis).map(Arc::new),
            served: Arc::default(),
            changed: Some(changed),
        };
        let (path, served) = (dir.join(FILE), last.served.clone());
        let keep_writing = move || {
            for header in changes.iter().filter_map(|()| served.lock().clone()) {
                if let Err(error) = write(&path, header.signed()) {
                    tracing::debug!(%error, "cannot note the last block");
                }
            }
        };
        (thread::Builder::new().name(FILE.to_owned())).spawn(keep_writing)?;
        Ok(last)
    }

    /// Whether the gateway or dispatcher of this folder has ever been served a block.
    pub(crate) fn is_in(folder: &NodeFolder) -> bool {
        read(folder.path(), folder.genesis()).is_some()
    }

    pub fn note(&self, header: &CheckedHeader) {
        let place = |it: &CheckedHeader| (it.restored_ms, it.height);
        let mut served = self.served.lock();
        if served.as_ref().map(place) < Some(place(header)) {
            *served = Some(header.clone());
            _ = self.changed.as_ref().map(|it| it.try_send(()));
        }
    }

    pub fn header(&self) -> Option<SignedHeader> {
        let served = self.served.lock();
        let served = served.as_ref().map(CheckedHeader::signed);
        served.or(self.stored.as_deref()).cloned()
    }

    pub fn shown_in<T>(&self, message: T) -> Request<T> {
        show(self.header().as_ref(), message)
    }
}

/// A call that shows this header. An earlier release takes no notice.
pub fn show<T>(header: Option<&SignedHeader>, message: T) -> Request<T> {
    let mut request = Request::new(message);
    if let Some(header) = header {
        let value = MetadataValue::from_bytes(&encode(header));
        request.metadata_mut().insert_bin(METADATA, value);
    }
    request
}

/// What a call shows, if its block proof holds.
pub fn shown<T>(request: &Request<T>, genesis: &Genesis) -> Option<CheckedHeader> {
    let bytes = request.metadata().get_bin(METADATA)?.to_bytes().ok()?;
    let signed: SignedHeader = decode("header", &bytes).ok()?;
    signed.check(genesis).ok()
}

/// A volume may have served another network.
fn read(dir: &Path, genesis: &Genesis) -> Option<SignedHeader> {
    let bytes = fs::read(dir.join(FILE)).ok()?;
    let (length, rest) = bytes.split_first_chunk()?;
    let header = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let signed: SignedHeader = decode("header", header).ok()?;
    (signed.header.network == genesis.network()).then_some(signed)
}

/// In place and at once, so that a killed process leaves it whole. The proof is its checksum.
fn write(path: &Path, header: &SignedHeader) -> io::Result<()> {
    let mut options = File::options();
    let file = (options.write(true).create(true).truncate(false)).open(path)?;
    file.write_all_at(&encode(&encode(header)), 0)
}
