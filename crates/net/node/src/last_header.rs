//! The newest header that a node has seen, by which it is an observer of a rollback.
//!
//! The notary misses the blocks of the last second, and those made while it was down. So a gateway or
//! dispatcher shows this header whenever it asks for the feed, and the replica looks for that block.

use std::{fs, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use tally_api::{
    adopt_charter, charter_bytes,
    pb::{FollowRequest, Opening},
};
use tally_protocol::{CheckedHeader, Keyring, SignedHeader, decode, encode};
use tally_timing::READING_LIFE;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{NodeFolder, Voucher};

const FILE: &str = "last-header";

/// Clones share it.
#[derive(Clone, Default)]
pub struct LastHeader(Arc<Mutex<Option<CheckedHeader>>>, Voucher);

impl LastHeader {
    /// The header's proof is its checksum. A file that is missing or damaged only shows less.
    pub fn of(folder: &NodeFolder) -> Self {
        let bytes = fs::read(folder.path().join(FILE)).unwrap_or_default();
        Self(
            Arc::new(check(&bytes, folder.keyring()).into()),
            Voucher::default(),
        )
    }

    /// Saves it, and vouches for its age in an outage. It never ends.
    pub async fn run(self, folder: NodeFolder) {
        let path = folder.path().into();
        tokio::join!(self.1.clone().run(folder), self.keep_saving(path));
    }

    /// Nothing waits for the file, and a folder that cannot be written does without.
    async fn keep_saving(self, folder: PathBuf) {
        let mut saved = None;
        loop {
            sleep(READING_LIFE).await;
            if let Some(bytes) = self.bytes().filter(|it| saved.as_ref() != Some(it)) {
                saved = Some(bytes.clone());
                let path = folder.join(FILE);
                if let Ok(Err(error)) = spawn_blocking(move || write_in_place(path, &bytes)).await {
                    tracing::debug!(%error, "cannot save the last header");
                }
            }
        }
    }

    pub fn note(&self, header: &CheckedHeader) {
        self.1.note(header.clock_ms);
        let place = |it: &CheckedHeader| (it.restored_ms, it.height);
        let mut last = self.0.lock();
        if last.as_ref().map(place) < Some(place(header)) {
            *last = Some(header.clone());
        }
    }

    pub fn shown_in(&self, request: FollowRequest, keyring: &Keyring) -> FollowRequest {
        FollowRequest {
            last_header: self.bytes().unwrap_or_default().into(),
            charter: charter_bytes(keyring),
            ..request
        }
    }

    pub fn shown_in_opening(&self, opening: Opening, keyring: &Keyring) -> Opening {
        Opening {
            last_header: self.bytes().unwrap_or_default().into(),
            charter: charter_bytes(keyring),
            ..opening
        }
    }

    /// What a request shows, if a majority has attested it. The keys may be among what the replica has
    /// lost, so a later charter than its own counts. An earlier one would revive replaced keys.
    pub fn shown_by(opening: &Opening, keyring: &Keyring) -> Option<CheckedHeader> {
        check(&opening.last_header, keyring).or_else(|| {
            let theirs = keyring.afresh();
            adopt_charter(&theirs, &opening.charter).ok()?;
            let is_later = theirs.charter_serial() > keyring.charter_serial();
            check(&opening.last_header, &theirs).filter(|_| is_later)
        })
    }

    fn bytes(&self) -> Option<Vec<u8>> {
        self.0.lock().as_ref().map(|it| encode(it.signed()))
    }
}

fn check(bytes: &[u8], keyring: &Keyring) -> Option<CheckedHeader> {
    decode::<SignedHeader>("header", bytes)
        .ok()?
        .check(keyring)
        .ok()
}

/// No name comes and goes, so the folder of a running node can still be copied.
pub(crate) fn write_in_place(path: PathBuf, bytes: &[u8]) -> std::io::Result<fs::File> {
    let mut options = fs::File::options();
    let file = options
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?;
    std::os::unix::fs::FileExt::write_all_at(&file, bytes, 0)?;
    file.set_len(bytes.len() as u64).map(|()| file)
}
