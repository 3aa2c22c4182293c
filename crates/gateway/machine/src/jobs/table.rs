//! The one table of transactions under way, keyed by account and nonce.

use std::{collections::hash_map::Entry, hint::black_box, time::Instant};

use foldhash::HashMap;
use slotmap::SlotMap;
use smallvec::SmallVec;
use smart_default::SmartDefault;
use tally_protocol::IntentId;

use super::job::{Allowance, Author, Job, Order};
use crate::{
    Client,
    accounts::AccountKey,
    limits::{JOB_BYTES, SUBMIT_BYTES, WAITING_BYTES},
    placed::{Placed, Slot},
    shares::Shares,
};

slotmap::new_key_type! {
    /// Never used twice, so a late event or a stale entry of a queue finds nothing.
    pub(crate) struct JobId;
}

pub(crate) type Rivals = SmallVec<[JobId; 2]>;

#[derive(SmartDefault)]
pub(crate) struct Table<C> {
    jobs: SlotMap<JobId, Job<C>>,
    /// Oldest first.
    slots: HashMap<Slot, Rivals>,
    /// Those that are sent and some that were, since the feed names a rejection by id alone. One
    /// pass over this for a block costs less than two look-ups in a map for each job.
    sent: Vec<([u8; 16], JobId)>,
    /// Its length when the jobs that had ended were last taken out.
    sent_kept: usize,
    #[default([WAITING_BYTES, JOB_BYTES, SUBMIT_BYTES].map(Shares::new))]
    allowances: [Shares<Client>; 3],
    /// Only what the owner signed counts against an account.
    #[default(Shares::new(JOB_BYTES))]
    owners: Shares<AccountKey>,
    /// Jobs that are known to be their owners'.
    pub owned: usize,
    /// The weight of the jobs that are sent.
    pub at_ledger: usize,
}

impl<C> Table<C> {
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn bytes(&self) -> usize {
        self.allowances.iter().map(Shares::used).sum()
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

    /// Has the processor fetch these jobs side by side, which it does not in a loop that does more.
    pub fn fetch(&self, ids: impl Iterator<Item = JobId>) {
        for job in ids.filter_map(|id| self.jobs.get(id)) {
            let (slot, id) = (&job.intent.slot, job.intent.id());
            let proof = job.reference().map(|reference| reference.height);
            let caller = job.waiters.first().map(|waiter| waiter.asker.min_height);
            black_box((
                slot.1,
                id.0[0],
                proof,
                caller,
                job.is_sent(),
                job.arrived,
                job.bytes,
            ));
        }
    }

    /// The same for the jobs in these slots, and for the places of their children.
    pub fn fetch_slots(&self, slots: impl Iterator<Item = Slot>) {
        let first = slots.filter_map(|(account, nonce)| {
            black_box(self.rivals(&(account, nonce.wrapping_add(1))));
            self.rivals(&(account, nonce)).first().copied()
        });
        self.fetch(first.collect::<Vec<_>>().into_iter());
    }

    pub fn rivals(&self, slot: &Slot) -> &[JobId] {
        self.slots.get(slot).map_or(&[], |rivals| rivals)
    }

    pub fn at(&self, slot: &Slot) -> impl Iterator<Item = (JobId, &Job<C>)> + Clone + use<'_, C> {
        self.rivals(slot).iter().map(|id| (*id, &self.jobs[*id]))
    }

    /// Whether one of its jobs is in a batch, or is to be in the next.
    pub fn has_sent(&self, slot: &Slot) -> bool {
        self.at(slot).any(|(_, job)| job.order() != Order::NotYet)
    }

    pub fn parents(&self, child: &Placed) -> impl Iterator<Item = (JobId, &Job<C>)> + use<'_, C> {
        let ((account, nonce), state) = (child.slot, child.old_commitment);
        let before = self.at(&(account, nonce.wrapping_sub(1)));
        before.filter(move |(_, job)| job.intent.new_commitment == state)
    }

    pub fn children(&self, parent: &Placed) -> impl Iterator<Item = JobId> + use<'_, C> {
        let ((account, nonce), state) = (parent.slot, parent.new_commitment);
        let after = self.at(&(account, nonce.wrapping_add(1)));
        after.filter_map(move |(id, job)| (job.intent.old_commitment == state).then_some(id))
    }

    /// For each of these intents, the job that is in a batch with it.
    pub fn sent<'a>(
        &self,
        intents: impl Iterator<Item = &'a IntentId> + Clone,
    ) -> Vec<Option<JobId>> {
        let mut found: HashMap<_, _> = intents.clone().map(|it| (half_of(it), None)).collect();
        if found.is_empty() {
            return Vec::new();
        }
        for (intent, id) in &self.sent {
            if let Some(found) = found.get_mut(intent).filter(|_| self.is_sent(*id)) {
                *found = Some(*id);
            }
        }
        intents.map(|it| found[&half_of(it)]).collect()
    }

    pub fn is_sent(&self, id: JobId) -> bool {
        self.jobs.get(id).is_some_and(Job::is_sent)
    }

    pub fn has_room_for(&self, job: &Job<C>) -> bool {
        self.allowances[job.allowance() as usize].has_room(&job.client.holder(), job.bytes)
            && (job.witness().is_none() || self.owners.has_room(&job.slot().0, job.bytes))
    }

    /// Moves the job's bytes to another allowance, whether or not that has room.
    pub fn charge(&mut self, id: JobId, to: Option<Allowance>) {
        let job = &mut self.jobs[id];
        if let Some(from) = std::mem::replace(&mut job.charged, to) {
            self.allowances[from as usize].give_back(job.client.holder(), job.bytes);
        }
        if let Some(to) = to {
            self.allowances[to as usize].take(job.client.holder(), job.bytes);
        }
    }

    pub fn pass_to(&mut self, id: JobId, client: Client) {
        let charged = self.jobs[id].charged;
        self.charge(id, None);
        self.jobs[id].client = client;
        self.charge(id, charged);
    }

    /// False if the job may not go on waiting.
    pub fn let_wait(&mut self, id: JobId) -> bool {
        let (job, waiting) = (
            &self.jobs[id],
            &self.allowances[Allowance::Waiting as usize],
        );
        match job.charged {
            Some(Allowance::Waiting) => !waiting.is_over(&job.client.holder()),
            None if !job.is_owners() && !waiting.has_room(&job.client.holder(), job.bytes) => false,
            _ => {
                self.charge(id, Some(Allowance::Waiting));
                true
            }
        }
    }

    /// The job is in `Stage::Waiting`, and is charged when it is first looked at.
    pub fn insert(&mut self, job: Job<C>) -> JobId {
        let (slot, is_owners) = (job.slot(), job.is_owners());
        let id = self.jobs.insert(job);
        self.slots.entry(slot).or_default().push(id);
        if is_owners {
            self.count_as_owners(id);
        }
        id
    }

    /// False if that was known.
    pub fn set_owners(&mut self, id: JobId) -> bool {
        let is_news = std::mem::replace(&mut self.jobs[id].author, Author::Owner) != Author::Owner;
        if is_news {
            self.count_as_owners(id);
        }
        is_news
    }

    fn count_as_owners(&mut self, id: JobId) {
        let job = &self.jobs[id];
        if job.witness().is_some() {
            self.owners.take(job.slot().0, job.bytes);
        }
        self.owned += 1;
    }

    pub fn set_sent(&mut self, id: JobId, now: Instant) {
        let job = &mut self.jobs[id];
        job.set_order(Order::Sent(now));
        self.at_ledger += job.weight();
        self.sent.push((half_of(&job.intent.id()), id));
        if job.witness().is_none() {
            self.charge(id, None);
        }
        if self.sent.len() > 2 * self.sent_kept {
            self.sent.retain(|(_, id)| self.jobs.contains_key(*id));
            self.sent_kept = self.sent.len();
        }
    }

    /// It is in no batch, and waits for none.
    pub fn set_unsent(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        self.at_ledger -= job.weight() * usize::from(job.is_sent());
        job.set_order(Order::NotYet);
    }

    pub fn remove(&mut self, id: JobId) -> Option<Job<C>> {
        self.jobs.get(id)?;
        self.charge(id, None);
        let job = self.jobs.remove(id)?;
        if let Entry::Occupied(mut rivals) = self.slots.entry(job.slot()) {
            rivals.get_mut().retain(|rival| *rival != id);
            if rivals.get().is_empty() {
                rivals.remove();
            }
        }
        self.at_ledger -= job.weight() * usize::from(job.is_sent());
        self.owned -= usize::from(job.is_owners());
        if job.is_owners() && job.witness().is_some() {
            self.owners.give_back(job.slot().0, job.bytes);
        }
        Some(job)
    }
}

fn half_of(id: &IntentId) -> [u8; 16] {
    *id.0.first_chunk().expect("16 is below 32")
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
