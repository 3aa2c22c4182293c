//! The block that proofs are bound to, and the way to it from any anchor.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tally_protocol::{BlockPath, CheckedHeader, Hash, ProofError, RecentChain, encode};

/// Nine hours of the shortest blocks, in 16 MB.
const WINDOW_BLOCKS: u64 = 1 << 18;
/// Paths of older anchors, at about 1.3 KB each.
const MAX_OLD_PATHS: usize = 1 << 16;
/// The most that strangers who name old anchors can have the replicas working on.
const MAX_FETCHES: usize = 64;

#[derive(Default)]
pub(super) struct References {
    known: Option<Known>,
    /// By anchor, each with the block that it is under.
    old_paths: BTreeMap<u64, (BlockPath, u64)>,
    fetching: BTreeSet<u64>,
}

struct Known {
    tip: CheckedHeader,
    encoded: Bytes,
    recent: RecentChain,
}

impl References {
    pub fn starting_at(
        header: &CheckedHeader,
        before: &BlockPath,
        under: &CheckedHeader,
    ) -> Result<Self, ProofError> {
        let mut recent = RecentChain::new(WINDOW_BLOCKS, before, under)?;
        if before.header != **header {
            recent.push(header)?;
        }
        let known = Known {
            tip: header.clone(),
            encoded: encode(&**header).into(),
            recent,
        };
        Ok(Self {
            known: Some(known),
            ..Self::default()
        })
    }

    pub fn tip(&self) -> Option<&CheckedHeader> {
        self.known.as_ref().map(|known| &known.tip)
    }

    /// Whether the header is now part of this chain, or older than it.
    pub fn push(&mut self, header: &CheckedHeader) -> bool {
        let Some(known) = &mut self.known else {
            return false;
        };
        if (header.restored_ms, header.height) <= (known.tip.restored_ms, known.tip.height) {
            return true;
        }
        let follows = known.recent.push(header).is_ok();
        if follows {
            (known.tip, known.encoded) = (header.clone(), encode(&**header).into());
        }
        follows
    }

    pub fn can_bind(&self, anchor: Option<u64>) -> bool {
        self.bind(anchor).is_some()
    }

    /// The reference's bytes and the anchor's path to it, if both are at hand.
    pub fn bind(&self, anchor: Option<u64>) -> Option<(Bytes, Vec<Hash>)> {
        let Known {
            tip,
            encoded,
            recent,
        } = self.known.as_ref()?;
        let path = anchor.map_or(Some(Vec::new()), |anchor| {
            recent.path(anchor, tip.height).or_else(|| {
                let (path, under) = self.old_paths.get(&anchor)?;
                recent.path_from(path, *under, tip.height)
            })
        });
        Some((encoded.clone(), path?))
    }

    /// Whether to ask a replica now for an anchor that could not be bound.
    pub fn start_fetch(&mut self, anchor: u64) -> bool {
        self.tip().is_some_and(|tip| anchor < tip.height)
            && self.fetching.len() < MAX_FETCHES
            && self.fetching.insert(anchor)
    }

    /// Whether the block can now be an anchor.
    pub fn learn_path(&mut self, block: u64, found: Option<(BlockPath, CheckedHeader)>) -> bool {
        self.fetching.remove(&block);
        let restored_ms = self.tip().map(|tip| tip.restored_ms);
        if let Some((path, under)) = found
            && Some(under.restored_ms) == restored_ms
            && path.header.height == block
            && path.check(&under).is_ok()
        {
            if self.old_paths.len() >= MAX_OLD_PATHS {
                self.old_paths.pop_first();
            }
            self.old_paths.insert(block, (path, under.height));
        }
        self.can_bind(Some(block))
    }
}
