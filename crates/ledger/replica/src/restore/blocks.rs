//! Which blocks a disk holds, so that a resume can compare it with the others.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use tally_api::pb::{BlockId, Heights, HeldBlocks, ListedBlock};
use tally_archive::{Archive, StoredBlock};
use tally_protocol::{Hash, Header};

use crate::storage::Storage;

/// Every method may block on the disk.
#[derive(Clone)]
pub struct Blocks {
    /// The archive may lack this block, if the checkpoint came from a peer.
    checkpoint: Header,
    /// Weak, so that a stopped replica's files are closed.
    archive: Weak<Archive>,
    /// By height.
    logged: Vec<Header>,
}

impl Blocks {
    pub fn new(storage: &Storage) -> Self {
        Self {
            checkpoint: Header::clone(&storage.restored.header),
            archive: Arc::downgrade(&storage.archive),
            logged: Vec::new(),
        }
    }

    /// With blocks that may be only in the log.
    pub fn with_logged(self, logged: Vec<Header>) -> Self {
        Self { logged, ..self }
    }

    /// Of the newest block.
    pub fn height(&self) -> u64 {
        let end = (self.archive.upgrade()).and_then(|it| Some(it.gaps(u64::MAX).last()?.start));
        end.unwrap_or(0)
            .saturating_sub(1)
            .max(self.logged.last().unwrap_or(&self.checkpoint).height)
    }

    pub fn newest_restored_ms(&self) -> u64 {
        self.newest().map_or(0, |it| it.restored_ms)
    }

    /// `None` if the newest block cannot be read.
    pub fn held(&self, heights: &[u64]) -> Option<HeldBlocks> {
        let newest = self.newest()?;
        let (mut found, mut unread) = (Vec::new(), Vec::new());
        for &height in heights {
            match self.header(height) {
                Some(header) => found.push(id_of(&header)),
                None => unread.extend(self.unread(height)),
            }
        }
        let archive = self.archive.upgrade()?;
        // A replay goes on without a block whose proof is lost, so there may be gaps above the checkpoint.
        let end = archive.gaps(u64::MAX).last()?.start;
        let listed = |stretches: Vec<_>| {
            let heights = |Range { start, end }| Heights { start, end };
            stretches.into_iter().map(heights).collect()
        };
        Some(HeldBlocks {
            awaited: listed(archive.awaited(end.max(self.checkpoint.height + 1))),
            given_up: listed(archive.given_up()),
            found,
            unread,
            newest: Some(id_of(&newest)),
            account_root: Bytes::copy_from_slice(&newest.account_root.0),
            last_paid: Some(id_of(&self.last_paid(newest))),
            ..HeldBlocks::default()
        })
    }

    pub fn give_up(&self, blocks: &[Heights]) -> Result<()> {
        let archive = self.archive.upgrade().context("it is stopping")?;
        Ok(archive.give_up(blocks.iter().map(|it| it.start..it.end))?)
    }

    /// `None` unless the archive has it.
    pub fn listed(&self, height: u64) -> Option<ListedBlock> {
        let list = |it: &StoredBlock| Ok(listing(it.header(), &it.transaction_ids()?));
        self.archive.upgrade()?.read(height, list).ok()
    }

    pub fn hash(&self, height: u64) -> Option<Hash> {
        let in_tree = || self.archive.upgrade()?.hash_of(height).ok();
        self.header(height).map(|it| it.hash()).or_else(in_tree)
    }

    fn unread(&self, height: u64) -> Option<BlockId> {
        let hash = Bytes::copy_from_slice(&self.hash(height)?.0);
        Some(BlockId { height, hash })
    }

    /// A block that turns out to be damaged leaves the archive, and the one before is the newest.
    fn newest(&self) -> Option<Header> {
        loop {
            let height = self.height();
            match self.header(height) {
                None if self.height() < height => {}
                header => return header,
            }
        }
    }

    /// Every transaction raises a nonce, so the accounts never return to an earlier root. A block
    /// that is missing can only make the answer later.
    fn last_paid(&self, newest: Header) -> Header {
        let (mut first_unseen, mut found, mut stride) = (0, newest, 1);
        while first_unseen < found.height {
            // From the newest back, since old blocks are in a store that may be down.
            let middle =
                (first_unseen.midpoint(found.height)).max(found.height.saturating_sub(stride));
            stride = stride.saturating_mul(2);
            match self.header(middle) {
                Some(header) if header.account_root == found.account_root => found = header,
                _ => first_unseen = middle + 1,
            }
        }
        found
    }

    fn header(&self, height: u64) -> Option<Header> {
        if height == self.checkpoint.height {
            return Some(self.checkpoint.clone());
        }
        let logged = self.logged.binary_search_by_key(&height, |it| it.height);
        (logged.ok().map(|at| self.logged[at].clone()))
            .or_else(|| self.read(height, |it| it.header().clone()))
    }

    fn read<T>(&self, height: u64, read: impl Fn(&StoredBlock) -> T) -> Option<T> {
        self.archive.upgrade()?.read(height, |it| Ok(read(it))).ok()
    }
}

pub fn listing(header: &Header, transactions: &[Hash]) -> ListedBlock {
    ListedBlock {
        id: Some(id_of(header)),
        parent: Bytes::copy_from_slice(&header.parent.0),
        transactions: transactions.iter().flat_map(|it| it.0).collect(),
    }
}

fn id_of(header: &Header) -> BlockId {
    BlockId {
        height: header.height,
        hash: Bytes::copy_from_slice(&header.hash().0),
    }
}
