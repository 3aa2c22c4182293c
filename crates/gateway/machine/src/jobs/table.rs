//! The one table of transactions under way, keyed by account and nonce.

use std::{collections::hash_map::Entry, time::Instant};

use bytes::Bytes;
use foldhash::HashMap;
use slotmap::SlotMap;
use smallvec::SmallVec;
use tally_pool_link::Maker;
use tally_proof::Proved;
use tally_protocol::{Intent, IntentId, Reference};

use crate::{
    Client,
    accounts::{AccountKey, key_of},
    limits::{JOB_BYTES, JOB_OVERHEAD_BYTES, SUBMIT_BYTES},
    outbox::Asker,
    shares::Shares,
};

slotmap::new_key_type! {
    /// Never used twice, so a late event or a stale entry of a queue finds nothing.
    pub(crate) struct JobId;
}

/// An account, and the nonce that a transaction would give it.
pub(crate) type Slot = (AccountKey, u64);
pub(crate) type Rivals = SmallVec<[JobId; 2]>;

pub(crate) fn slot_of(intent: &Intent) -> Slot {
    (key_of(&intent.account()), intent.nonce())
}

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
    pub intent: Intent,
    /// Absent if the sender proved it.
    pub witness: Option<Box<Witness>>,
    pub proof: Option<(Reference, Bytes)>,
    /// From `Stage::Verified` on.
    pub proved: Option<Proved>,
    pub stage: Stage,
    pub gives: Footing,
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
    /// What it holds of its client's share.
    bytes: usize,
}

impl<C> Job<C> {
    pub fn new(
        intent: Intent,
        witness: Option<Box<Witness>>,
        proof: Option<(Reference, Bytes)>,
        client: Client,
        [arrived, patience_ends]: [Instant; 2],
    ) -> Self {
        let witness_bytes = witness.as_ref().map_or(0, |it| it.sealed.len());
        Self {
            bytes: JOB_OVERHEAD_BYTES + intent.bytes().len() + witness_bytes,
            intent,
            witness,
            proof,
            proved: None,
            stage: Stage::Waiting,
            gives: Footing::None,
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

    pub fn slot(&self) -> Slot {
        slot_of(&self.intent)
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

pub(crate) struct Table<C> {
    jobs: SlotMap<JobId, Job<C>>,
    /// Oldest first.
    slots: HashMap<Slot, Rivals>,
    /// Those in `Stage::Sent`, since the feed names a rejection by id alone.
    sent: HashMap<IntentId, JobId>,
    witnesses: Shares<Client>,
    /// Only what the owner signed counts against an account.
    owners: Shares<AccountKey>,
    /// Held until the transaction is in a batch, which is how a slow ledger closes the door.
    submits: Shares<Client>,
    /// Jobs that are known to be their owners'.
    pub owned: usize,
}

impl<C> Default for Table<C> {
    fn default() -> Self {
        Self {
            jobs: SlotMap::default(),
            slots: HashMap::default(),
            sent: HashMap::default(),
            witnesses: Shares::new(JOB_BYTES),
            owners: Shares::new(JOB_BYTES),
            submits: Shares::new(SUBMIT_BYTES),
            owned: 0,
        }
    }
}

impl<C> Table<C> {
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn bytes(&self) -> usize {
        self.witnesses.used() + self.submits.used()
    }

    pub fn ids(&self) -> Vec<JobId> {
        self.jobs.keys().collect()
    }

    pub fn get(&self, id: JobId) -> Option<&Job<C>> {
        self.jobs.get(id)
    }

    pub fn get_mut(&mut self, id: JobId) -> Option<&mut Job<C>> {
        self.jobs.get_mut(id)
    }

    pub fn rivals(&self, slot: &Slot) -> &[JobId] {
        self.slots.get(slot).map_or(&[], |rivals| rivals)
    }

    pub fn at(&self, slot: &Slot) -> impl Iterator<Item = (JobId, &Job<C>)> + Clone + use<'_, C> {
        self.rivals(slot).iter().map(|id| (*id, &self.jobs[*id]))
    }

    /// Whether one of its jobs is in a batch, or is to be in the next.
    pub fn has_sent(&self, slot: &Slot) -> bool {
        self.at(slot).any(|(_, job)| job.stage >= Stage::Queued)
    }

    pub fn parents(&self, child: &Intent) -> impl Iterator<Item = (JobId, &Job<C>)> + use<'_, C> {
        let ((account, nonce), state) = (slot_of(child), child.old_commitment());
        let before = self.at(&(account, nonce.wrapping_sub(1)));
        before.filter(move |(_, job)| job.intent.new_commitment() == state)
    }

    pub fn children(&self, parent: &Intent) -> impl Iterator<Item = JobId> + use<'_, C> {
        let ((account, nonce), state) = (slot_of(parent), parent.new_commitment());
        let after = self.at(&(account, nonce.wrapping_add(1)));
        after.filter_map(move |(id, job)| (job.intent.old_commitment() == state).then_some(id))
    }

    pub fn sent(&self, intent: &IntentId) -> Option<JobId> {
        self.sent.get(intent).copied()
    }

    pub fn has_room_for(&self, job: &Job<C>) -> bool {
        let client = job.client.holder();
        match job.witness {
            None => self.submits.has_room(&client, job.bytes),
            Some(_) => {
                self.witnesses.has_room(&client, job.bytes)
                    && self.owners.has_room(&job.slot().0, job.bytes)
            }
        }
    }

    /// The job is not in `Stage::Sent`.
    pub fn insert(&mut self, job: Job<C>) -> JobId {
        let (slot, is_owners) = (job.slot(), job.is_owners);
        match job.witness {
            None => self.submits.take(job.client.holder(), job.bytes),
            Some(_) => self.witnesses.take(job.client.holder(), job.bytes),
        }
        let id = self.jobs.insert(Job {
            is_owners: false,
            ..job
        });
        self.slots.entry(slot).or_default().push(id);
        if is_owners {
            self.set_owners(id);
        }
        id
    }

    /// False if that was known.
    pub fn set_owners(&mut self, id: JobId) -> bool {
        let job = &mut self.jobs[id];
        let is_news = !std::mem::replace(&mut job.is_owners, true);
        if is_news && job.witness.is_some() {
            self.owners.take(job.slot().0, job.bytes);
        }
        self.owned += usize::from(is_news);
        is_news
    }

    pub fn set_sent(&mut self, id: JobId, now: Instant) {
        let job = &mut self.jobs[id];
        (job.stage, job.sent) = (Stage::Sent, Some(now));
        self.sent.insert(job.intent.id(), id);
        if job.witness.is_none() {
            (self.submits).give_back(job.client.holder(), std::mem::take(&mut job.bytes));
        }
    }

    pub fn set_unsent(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        job.stage = Stage::Verified;
        self.sent.remove(&job.intent.id());
    }

    pub fn remove(&mut self, id: JobId) -> Option<Job<C>> {
        let job = self.jobs.remove(id)?;
        if let Entry::Occupied(mut rivals) = self.slots.entry(job.slot()) {
            rivals.get_mut().retain(|rival| *rival != id);
            if rivals.get().is_empty() {
                rivals.remove();
            }
        }
        if job.stage == Stage::Sent {
            self.sent.remove(&job.intent.id());
        }
        self.owned -= usize::from(job.is_owners);
        if job.witness.is_some() {
            self.witnesses.give_back(job.client.holder(), job.bytes);
            if job.is_owners {
                self.owners.give_back(job.slot().0, job.bytes);
            }
        } else if job.bytes > 0 {
            self.submits.give_back(job.client.holder(), job.bytes);
        }
        Some(job)
    }
}

impl<C> std::ops::Index<JobId> for Table<C> {
    type Output = Job<C>;

    fn index(&self, id: JobId) -> &Job<C> {
        &self.jobs[id]
    }
}

impl<C> std::ops::IndexMut<JobId> for Table<C> {
    fn index_mut(&mut self, id: JobId) -> &mut Job<C> {
        &mut self.jobs[id]
    }
}
