//! The last block that a node has seen, by which it is a witness of a rollback.
//!
//! Replicas whose whole folders are rolled back cannot tell. So each node shows them that block's
//! signed header when it calls, and they find whether their chain still has it. The header comes
//! with a charter, since the keys that signed it may be among what they have lost.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use tally_api::{
    adopt_charter, charter_bytes,
    pb::{FollowRequest, replica_client::ReplicaClient},
};
use tally_files::read_unless_damaged;
use tally_protocol::{CheckedHeader, Keyring, Member, SignedHeader, decode, encode};
use tally_timing::{SLOWEST_ANSWER, STALL};
use tokio::time::{sleep, timeout};
use tonic::{Request, metadata::MetadataValue};

use crate::{NodeFolder, Peer};

pub const FILE: &str = "last-block";
const METADATA: &str = "tally-last-block-bin";

/// Clones share it, and the default is kept in no file.
#[derive(Clone, Default)]
pub struct LastBlock {
    /// From before this start. It may be a drill's, so any block that is served takes its place.
    stored: Option<Arc<(SignedHeader, Vec<u8>)>>,
    keyring: Option<Keyring>,
    served: Arc<Mutex<Option<CheckedHeader>>>,
    changed: Option<mpsc::SyncSender<()>>,
}

impl LastBlock {
    /// The file is written on a thread that nothing waits for, and is not synced: an older header,
    /// or none, only witnesses less.
    pub fn open(dir: &Path, keyring: &Keyring) -> Result<Self> {
        let (changed, changes) = mpsc::sync_channel(1);
        let last = Self {
            stored: read(dir, keyring)?.map(Arc::new),
            keyring: Some(keyring.clone()),
            served: Arc::default(),
            changed: Some(changed),
        };
        let (path, served, keyring) = (dir.join(FILE), last.served.clone(), keyring.clone());
        let keep_writing = move || {
            for header in changes.iter().filter_map(|()| served.lock().clone()) {
                if let Err(error) = write(&path, header.signed(), &charter_bytes(&keyring)) {
                    tracing::debug!(%error, "cannot note the last block");
                }
            }
        };
        (thread::Builder::new().name(FILE.to_owned())).spawn(keep_writing)?;
        Ok(last)
    }

    /// Whether the gateway or dispatcher of this folder has ever been served a block.
    pub(crate) fn is_in(folder: &NodeFolder) -> io::Result<bool> {
        Ok(read(folder.path(), folder.keyring())?.is_some())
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
        self.with_charter().map(|(header, _)| header)
    }

    pub fn shown_in(&self, request: FollowRequest) -> Request<FollowRequest> {
        let (header, charter) = self.with_charter().unzip();
        let charter = charter.unwrap_or_default().into();
        show(header.as_ref(), FollowRequest { charter, ..request })
    }

    /// Replicas that were rolled back to before their new keys have retired certificates, so no
    /// usual call reaches them. While no block comes, this shows them the last one all the same.
    /// A thief with such a certificate gets only what is public, and its answer is not read.
    pub async fn keep_showing_to_the_retired(self, folder: NodeFolder) {
        loop {
            let before = self.header();
            sleep(STALL).await;
            if before.is_none() || self.header() != before {
                continue;
            }
            let charter = folder.keyring().keys();
            let had_other_keys =
                |it: &&Member| charter.has_retired(&Peer::replica(it.index).to_string(), 0);
            let members = charter.replicas.iter().filter(had_other_keys);
            join_all(members.map(|it| timeout(SLOWEST_ANSWER, self.show_to(&folder, it)))).await;
        }
    }

    async fn show_to(&self, folder: &NodeFolder, replica: &Member) -> Result<()> {
        let address = match &*replica.address {
            "" => &folder.replica_places()[replica.index as usize],
            _ => &replica.address,
        };
        let channel =
            (folder.tls_without_charter()?).channel(Peer::replica(replica.index), address)?;
        let request = self.shown_in(FollowRequest {
            headers_only: true,
            ..FollowRequest::default()
        });
        ReplicaClient::new(channel).follow(request).await?;
        Ok(())
    }

    fn with_charter(&self) -> Option<(SignedHeader, Vec<u8>)> {
        let Some(served) = self.served.lock().clone() else {
            return self.stored.as_deref().cloned();
        };
        let charter = self.keyring.as_ref().map(charter_bytes).unwrap_or_default();
        Some((served.signed().clone(), charter.into()))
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
pub fn shown<T>(request: &Request<T>, keyring: &Keyring) -> Option<CheckedHeader> {
    let bytes = request.metadata().get_bin(METADATA)?.to_bytes().ok()?;
    let signed: SignedHeader = decode("header", &bytes).ok()?;
    signed.check(keyring).ok()
}

/// The same, if it holds under the follower's charter. An older one than that of `genesis` does not
/// count, as it would give replaced keys their power back. A newer one may be a drill's, so
/// `genesis` does not follow it.
pub fn shown_by_follower(
    request: &Request<FollowRequest>,
    keyring: &Keyring,
) -> Option<CheckedHeader> {
    shown(request, keyring).or_else(|| {
        let theirs = keyring.afresh();
        adopt_charter(&theirs, &request.get_ref().charter).ok()?;
        shown(request, &theirs).filter(|_| theirs.charter_serial() >= keyring.charter_serial())
    })
}

fn read(dir: &Path, keyring: &Keyring) -> io::Result<Option<(SignedHeader, Vec<u8>)>> {
    Ok(read_unless_damaged(&dir.join(FILE))?.and_then(|bytes| parse(&bytes, keyring)))
}

/// A volume may have served another network.
fn parse(bytes: &[u8], keyring: &Keyring) -> Option<(SignedHeader, Vec<u8>)> {
    let (header, rest) = split_field(bytes)?;
    let signed: SignedHeader = decode("header", header).ok()?;
    let (charter, _) = split_field(rest).unwrap_or_default();
    (signed.header.network == keyring.network()).then(|| (signed, charter.to_vec()))
}

fn split_field(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*length) as usize)
}

/// In place and at once, so that a killed process leaves it whole. The proof is its checksum.
/// The folder's own charter is saved later, and may lack the header's keys after a kill.
fn write(path: &Path, header: &SignedHeader, charter: &[u8]) -> io::Result<()> {
    let mut options = File::options();
    let file = (options.write(true).create(true).truncate(false)).open(path)?;
    file.write_all_at(&encode(&(encode(header), charter)), 0)
}
