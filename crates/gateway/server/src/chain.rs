//! What the gateway knows of the chain, from the blocks that replicas have sent it.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use foldhash::HashSet;
use parking_lot::RwLock;
use tally_protocol::{CheckedHeader, Genesis, PublicKey};

/// What an election may add to the wait for a block.
const ELECTION_ALLOWANCE: Duration = Duration::from_millis(1250);

pub(crate) struct Chain {
    known: RwLock<Known>,
    /// With no block for this long, the gateway takes itself for cut off.
    stall: Duration,
    turn: AtomicUsize,
}

#[derive(Default)]
struct Known {
    tip: Option<(CheckedHeader, Instant)>,
    /// The tip is no lower than that of a replica which was asked at this time.
    confirmed: Option<Instant>,
    revoked: HashSet<PublicKey>,
    /// The last height that each replica sent, while its feed is open.
    replica_heights: Vec<Option<u64>>,
}

impl Chain {
    pub fn new(genesis: &Genesis) -> Self {
        let replica_heights = vec![None; genesis.replica_count()];
        Self {
            known: RwLock::new(Known {
                replica_heights,
                ..Known::default()
            }),
            stall: genesis.block_interval() + ELECTION_ALLOWANCE,
            turn: AtomicUsize::new(0),
        }
    }

    pub fn tip(&self) -> Option<CheckedHeader> {
        self.known.read().tip.as_ref().map(|(tip, _)| tip.clone())
    }

    /// The tip, if it is the chain's or close to it. That a block has just arrived proves nothing:
    /// after a pause, old ones are still in the socket. A question asked lately does.
    pub fn fresh_tip(&self) -> Option<CheckedHeader> {
        let known = self.known.read();
        let ((tip, came), asked) = (known.tip.as_ref()?, known.confirmed?);
        (came.min(&asked).elapsed() <= self.stall).then(|| tip.clone())
    }

    /// A replica that was `asked` then is at `height`.
    pub fn confirm(&self, asked: Instant, height: u64) {
        let mut known = self.known.write();
        if known
            .tip
            .as_ref()
            .is_some_and(|(tip, _)| tip.height >= height)
        {
            known.confirmed = known.confirmed.max(Some(asked));
        }
    }

    pub fn height(&self) -> u64 {
        self.known
            .read()
            .tip
            .as_ref()
            .map_or(0, |(tip, _)| tip.height)
    }

    pub fn is_stalled(&self) -> bool {
        self.known
            .read()
            .tip
            .as_ref()
            .is_none_or(|(_, came)| came.elapsed() > self.stall)
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.known.read().revoked.contains(key)
    }

    pub fn revoke(&self, key: PublicKey) {
        self.known.write().revoked.insert(key);
    }

    pub fn advance(&self, tip: &CheckedHeader) {
        self.known.write().tip = Some((tip.clone(), Instant::now()));
    }

    pub fn set_replica_height(&self, replica: usize, height: Option<u64>) {
        self.known.write().replica_heights[replica] = height;
    }

    /// Takes turns among the replicas that are furthest along, which passes over a paused or
    /// lagging one after a single block.
    pub fn freshest_replica(&self) -> usize {
        let heights = &self.known.read().replica_heights;
        let best = heights.iter().max();
        let freshest = || (0..heights.len()).filter(|replica| Some(&heights[*replica]) == best);
        freshest()
            .nth(self.turn.fetch_add(1, Relaxed) % freshest().count())
            .unwrap_or(0)
    }
}
