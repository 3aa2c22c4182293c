//! One transaction under way, and how far it has got.

use std::time::Instant;

use bytes::Bytes;
use smallvec::SmallVec;
use tally_pool_link::Maker;
use tally_proof::Proved;
use tally_protocol::Reference;

use super::Unverified;
use crate::{
    Client,
    limits::JOB_OVERHEAD_BYTES,
    outbox::Asker,
    placed::{Placed, Slot},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// For a parent, a block or a replica's answer. It has cost nothing yet.
    Waiting,
    /// The pool checks it, and will prove it once its ancestors have passed their checks.
    Held,
    Proving,
    Verifying,
    /// It waits for its parent to be sent, or for a rival's fate.
    Verified,
    /// For the next batch that there is credit for.
    Queued,
    Sent,
}

/// What a job gives its children to stand on. It is never more than its own footing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Footing {
    None,
    /// Jobs in the table lead here from the account's real state, but may be a stranger's.
    Linked,
    /// All of them are the owner's.
    Sound,
    /// All of them are in batches, or this is the account's state itself.
    Sent,
}

/// What a job's bytes count against, as its client's.
#[derive(Clone, Copy)]
pub(crate) enum Allowance {
    Waiting,
    Witnesses,
    /// Held until the transaction is in a batch, which is how a slow ledger closes the door.
    Submits,
}

pub(crate) struct Witness {
    pub sealed: Bytes,
    pub anchor_height: Option<u64>,
    pub ticket: Bytes,
    pub own_proof_ms: u32,
    /// When the pool said that the proof would be ready.
    pub ready_at: Option<Instant>,
    pub maker: Maker,
    pub check_asked: bool,
}

pub(crate) struct Waiter<C> {
    pub asker: Asker<C>,
    /// It sent the job, rather than asked for its outcome.
    pub is_sender: bool,
    /// From then on it is answered with "accepted".
    pub until: Option<Instant>,
}

pub(crate) struct Job<C> {
    pub intent: Placed,
    /// Absent if the sender proved it.
    pub witness: Option<Box<Witness>>,
    pub proof: Option<(Reference, Bytes)>,
    /// The same proof, until it leaves to be verified.
    pub unverified: Option<Box<Unverified>>,
    /// From `Stage::Verified` on.
    pub proved: Option<Box<Proved>>,
    pub stage: Stage,
    pub gives: Footing,
    /// It extends the account's state itself, and no block has changed that since it was looked up.
    pub is_next: bool,
    /// A kernel or a proof has shown that the owner signed it.
    pub is_owners: bool,
    /// A replica has been asked about it, and has not answered.
    pub is_asking: bool,
    /// A replica said that its account does not exist.
    pub is_unopened: bool,
    /// A replica said that it can commit.
    pub is_vetted: bool,
    /// Its callers were sent to try another gateway, and are kept if they come back.
    pub was_doubted: bool,
    pub attempts: u8,
    pub waiters: SmallVec<[Waiter<C>; 1]>,
    pub client: Client,
    pub arrived: Instant,
    pub proof_came: Instant,
    pub sent: Option<Instant>,
    pub patience_ends: Instant,
    pub bytes: usize,
    pub charged: Option<Allowance>,
}

impl<C> Job<C> {
    pub fn new(
        intent: Placed,
        witness: Option<Box<Witness>>,
        proof: Option<(Reference, Bytes)>,
        client: Client,
        [arrived, patience_ends]: [Instant; 2],
    ) -> Self {
        let witness_bytes = witness.as_ref().map_or(0, |it| it.sealed.len());
        Self {
            bytes: JOB_OVERHEAD_BYTES + intent.bytes().len() + witness_bytes,
            charged: None,
            intent,
            witness,
            proof,
            unverified: None,
            proved: None,
            stage: Stage::Waiting,
            gives: Footing::None,
            is_next: false,
            is_owners: false,
            is_asking: false,
            is_unopened: false,
            is_vetted: false,
            was_doubted: false,
            attempts: 0,
            waiters: SmallVec::new(),
            client,
            arrived,
            proof_came: arrived,
            sent: None,
            patience_ends,
        }
    }

    /// Once it has a footing.
    pub fn allowance(&self) -> Allowance {
        match self.witness {
            Some(_) => Allowance::Witnesses,
            None => Allowance::Submits,
        }
    }

    pub fn slot(&self) -> Slot {
        self.intent.slot
    }

    /// Whether `new` asks for nothing more than this job does. Until the kernel has accepted a
    /// witness, only the same bytes do, so a stranger's witness never stands in for the owner's.
    pub fn covers(&self, new: &Self) -> bool {
        self.intent.id() == new.intent.id()
            && match (&self.witness, &new.witness) {
                (Some(ours), Some(theirs)) => {
                    self.is_owners
                        || (ours.sealed == theirs.sealed
                            && ours.anchor_height == theirs.anchor_height)
                }
                (None, None) => self.proof == new.proof,
                _ => false,
            }
    }
}
