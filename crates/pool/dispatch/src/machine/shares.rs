//! Each account's share of a short pool, and the order among its own jobs.
//!
//! An account's checked jobs get places that are spaced out on a clock of its own, so one that asks
//! for much sorts behind those who ask later for little. A place is only a rank: a slot that would
//! otherwise idle takes a job whose place is still to come.

use std::collections::hash_map::Entry as MapEntry;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::admission::MAX_SENIORITY;
use super::queue::Rank;
use super::{Applicant, ByClass, Class, Dispatcher, Job, Time};

/// While others wait, one account gets at most one part in this many of its class's proofs.
const PARTS: u32 = 16;
/// An account with more jobs in the queue is heavy, until it has none there.
const LIGHT_JOBS: usize = 4;
/// This many bytes count as much as a proof.
const BYTES_PER_PROOF: f64 = 65_536.0;

#[derive(Clone, Copy)]
struct Queued<Id> {
    id: Id,
    nonce: u64,
    class: Class,
}

struct Account<Id> {
    jobs: SmallVec<[Queued<Id>; 1]>,
    next_place: ByClass<Time>,
    is_heavy: bool,
}

/// The accounts that have checked jobs in the queue. Proofs from a time of plenty leave no debt.
pub(super) struct Shares<Id> {
    accounts: HashMap<u64, Box<Account<Id>>>,
}

impl<Id: Copy + PartialEq> Shares<Id> {
    pub fn new() -> Self {
        Self {
            accounts: HashMap::default(),
        }
    }

    pub fn remove(&mut self, account: u64, id: Id) {
        if let MapEntry::Occupied(mut account) = self.accounts.entry(account)
            && let Some(index) = account.get().jobs.iter().position(|job| job.id == id)
        {
            let jobs = &mut account.get_mut().jobs;
            jobs.remove(index);

            if jobs.is_empty() {
                account.remove();
            }
        }
    }

    fn jobs_of(&self, account: u64) -> &[Queued<Id>] {
        self.accounts.get(&account).map_or(&[], |it| &it.jobs)
    }

    /// Returns the job's place, and whether it is heavy. `cost` is the time that its class needs to serve it.
    fn add(
        &mut self,
        account: u64,
        job: Queued<Id>,
        earliest: Time,
        cost: Duration,
    ) -> (Time, bool) {
        let account = self.accounts.entry(account).or_insert_with(|| {
            Box::new(Account {
                jobs: SmallVec::new(),
                next_place: ByClass::default(),
                is_heavy: false,
            })
        });
        account.jobs.push(job);
        account.is_heavy |= account.jobs.len() > LIGHT_JOBS;
        let place = earliest.max(account.next_place[job.class]);
        account.next_place[job.class] = place + cost * PARTS;
        (place, account.is_heavy)
    }
}

impl<J: Job> Dispatcher<J> {
    /// Gives a queued job that has passed its check the place that its account can afford.
    pub(super) fn charge_account(&mut self, now: Time, id: J::Id) {
        let entry = &self.jobs[&id];
        let Applicant { account, nonce, .. } = entry.applicant;
        let (class, asked) = (entry.class, entry.asked);
        let others = self.shares.jobs_of(account);
        if others.len() >= self.config.max_queued_per_account {
            return self.evict(now, id);
        }
        let rivals = others.iter().filter(|other| other.nonce == nonce);
        let rival = rivals
            .map(|other| other.id)
            .max_by_key(|id| self.recency(*id));
        self.take_place(now, id, class, asked);
        if let Some(rival) = rival {
            self.settle_rivals(id, rival);
        }
        if self.jobs[&id].rank.place > asked + self.config.min_come_back {
            self.quote(now, id);
        }
    }

    /// A payment cannot commit before the claims below it in its chain, so they wait as payments.
    pub(super) fn lift_claims(&mut self, now: Time, payment: Applicant, asked: Time) {
        if payment.class != Class::Payment {
            return;
        }
        let jobs = self.shares.jobs_of(payment.account).iter();
        let below = jobs.filter(|job| job.nonce < payment.nonce);
        if below.clone().all(|job| job.class == Class::Payment) {
            return;
        }
        let mut below: Vec<_> = below.copied().collect();
        below.sort_by_key(|job| job.nonce);
        for rivals in below.chunk_by(|a, b| a.nonce == b.nonce) {
            // A claim that a newer job has taken along is dead weight.
            let newest = rivals.iter().max_by_key(|job| self.recency(job.id));
            if let Some(claim) = newest.filter(|job| job.class != Class::Payment) {
                self.shares.remove(payment.account, claim.id);
                self.take_place(now, claim.id, Class::Payment, asked);
                self.quote(now, claim.id);
            }
        }
    }

    fn take_place(&mut self, now: Time, id: J::Id, class: Class, earliest: Time) {
        let entry = &self.jobs[&id];
        let Applicant { account, nonce, .. } = entry.applicant;
        let proofs = 1.0 + entry.job.bytes() as f64 / BYTES_PER_PROOF;
        let cost = Duration::from_secs_f64(proofs / self.service_rate(class));
        let (place, is_heavy) =
            self.shares
                .add(account, Queued { id, nonce, class }, earliest, cost);
        let (place, rank) = (place.min(now + MAX_SENIORITY), self.jobs[&id].rank);
        self.move_in_queue(
            id,
            class,
            Rank {
                place,
                is_heavy,
                ..rank
            },
        );
    }

    /// Only one job of a nonce can commit, and its owner wants the newest: a cancel, or a payment
    /// that takes a claim along. That one gets the earlier place and the other the later. A claim's
    /// place is not passed to a payment, or a cheap claim would reserve one ahead of other payers.
    fn settle_rivals(&mut self, one: J::Id, other: J::Id) {
        let (newer, older) = match self.recency(one) > self.recency(other) {
            true => (one, other),
            false => (other, one),
        };
        let [(newer_class, a), (older_class, b)] =
            [newer, older].map(|id| (self.jobs[&id].class, self.jobs[&id].rank));
        if newer_class == older_class {
            self.move_in_queue(
                newer,
                newer_class,
                Rank {
                    arrival: a.arrival,
                    ..a.min(b)
                },
            );
        }
        let place = a.max(b).place + self.proof_time;
        self.move_in_queue(
            older,
            older_class,
            Rank {
                place,
                arrival: b.arrival,
                ..a.max(b)
            },
        );
    }

    fn recency(&self, id: J::Id) -> (Time, u64) {
        let entry = &self.jobs[&id];
        (entry.asked, entry.rank.arrival)
    }

    fn move_in_queue(&mut self, id: J::Id, class: Class, rank: Rank) {
        let entry = self.jobs.get_mut(&id).expect("the job is queued");
        if (entry.class, entry.rank) != (class, rank) {
            self.queue.remove(entry.class, entry.rank);
            (entry.class, entry.rank) = (class, rank);
            self.queue.push(class, entry.rank, id, entry.job.bytes());
        }
    }
}
