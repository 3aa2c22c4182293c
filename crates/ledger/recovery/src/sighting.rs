//! Committed blocks that others have seen, and that a replica has yet to find in its own history.

use crate::Tip;

/// Each is settled within a block or two, and any one of a lost history is enough.
const MOST: usize = 64;

/// A block that the notary holds, or whose attested header a node has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub chain: u64,
    pub height: u64,
    pub hash: [u8; 32],
}

impl From<Tip> for Sighting {
    fn from(tip: Tip) -> Self {
        Self {
            chain: tip.chain,
            height: tip.height,
            hash: tip.hash,
        }
    }
}

/// Each has the term and height of the last block that this replica had closed after it heard of it.
#[derive(Default)]
pub(crate) struct Sightings(Vec<(Sighting, Option<(u64, u64)>)>);

impl Sightings {
    /// The highest makes way, since it is the last that could be settled.
    pub fn add(&mut self, seen: Sighting) {
        if !self.contains(&seen) {
            self.0.sort_by_key(|it| it.0.height);
            self.0.truncate(MOST - 1);
            self.0.push((seen, None));
        }
    }

    pub fn contains(&self, seen: &Sighting) -> bool {
        self.0.iter().any(|it| it.0 == *seen)
    }

    pub fn lowest(&self) -> Option<u64> {
        self.0.iter().map(|it| it.0.height).min()
    }

    pub fn handle_closed(&mut self, term: u64, height: u64) {
        for (_, closed) in &mut self.0 {
            *closed = closed.filter(|it| it.0 == term).or(Some((term, height)));
        }
    }

    /// Whether this committed block was closed after a higher one had been seen. No replica that is
    /// merely behind can commit such a block.
    pub fn rule_out(&self, term: u64, height: u64) -> bool {
        let is_later = |closed: (u64, u64)| closed.0 == term && closed.1 < height;
        (self.0.iter()).any(|(seen, closed)| height < seen.height && closed.is_some_and(is_later))
    }

    /// Forgets those at `height`, and says whether any was of another block. If the replica lacks its
    /// own, that shows nothing.
    pub fn differ_from(&mut self, height: u64, own: Option<[u8; 32]>) -> bool {
        let settled = Vec::from_iter(self.0.extract_if(.., |it| it.0.height == height));
        own.is_some_and(|own| settled.iter().any(|it| it.0.hash != own))
    }
}
