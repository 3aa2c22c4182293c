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
use super::job::Stage;
use super::queue::Rank;
use super::{Applicant, ByClass, Class, Dispatcher, JobKey, Time};

/// While others wait, one account gets at most one part in this many of its class's proofs.
const PARTS: u32 = 16;
/// An account with more jobs in the queue is heavy, until it has none there.
const LIGHT_JOBS: usize = 4;
/// This many bytes count as much as a proof.
const BYTES_PER_PROOF: f64 = 65_536.0;

#[derive(Clone, Copy)]
struct Queued {
    key: JobKey,
    nonce: u64,
    class: Class,
}

struct Account {
    jobs: SmallVec<[Queued; 1]>,
    next_place: ByClass<Time>,
    is_heavy: bool,
}

/// The accounts that have checked jobs in the queue. Proofs from a time of plenty leave no debt.
#[derive(Default)]
pub(super) struct Shares {
    accounts: HashMap<u64, Box<Account>>,
}

impl Shares {
    pub fn remove(&mut self, account: u64, key: JobKey) {
        if let MapEntry::Occupied(mut account) = self.accounts.entry(account)
            && let Some(index) = account.get().jobs.iter().position(|job| job.key == key)
        {
            let jobs = &mut account.get_mut().jobs;
            jobs.remove(index);

            if jobs.is_empty() {
                account.remove();
            }
        }
    }

    fn jobs_of(&self, account: u64) -> &[Queued] {
        self.accounts.get(&account).map_or(&[], |it| &it.jobs)
    }

    /// Returns the job's place, and whether it is heavy. `cost` is the time that its class needs to serve it.
    fn add(&mut self, account: u64, job: Queued, earliest: Time, cost: Duration) -> (Time, bool) {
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

impl Dispatcher {
    /// Gives a queued job that has passed its check the place that its account can afford.
    pub(super) fn charge_account(&mut self, now: Time, key: JobKey) {
        let entry = &self.jobs[&key];
        let Applicant { account, nonce, .. } = entry.applicant;
        let (class, asked) = (entry.applicant.class, entry.asked);
        let others = self.shares.jobs_of(account);
        if others.len() >= self.config.max_queued_per_account {
            return self.evict(now, key);
        }
        let rivals = others.iter().filter(|other| other.nonce == nonce);
        let rival = rivals
            .map(|other| other.key)
            .max_by_key(|key| self.recency(*key));
        self.take_place(now, key, class, asked);
        if let Some(rival) = rival {
            self.settle_rivals([key, rival]);
        }
        let place = self.jobs[&key].queued_as().map(|(_, rank)| rank.place);
        if place > Some(asked + self.config.min_come_back) {
            self.quote(now, key);
        }
    }

    /// A payment cannot commit before the claims below it in its chain, so they wait as payments.
    /// Only their gateway sees the whole chain, whose jobs may be at different dispatchers.
    pub fn handle_lift(&mut self, now: Time, key: JobKey, waited: Duration) {
        let entry = self.jobs.get_mut(&key);
        let Some(entry) = entry.filter(|it| it.applicant.class != Class::Payment) else {
            return;
        };
        entry.applicant.class = Class::Payment;
        entry.asked = now.saturating_sub(waited.min(MAX_SENIORITY));
        if entry.queued_as().is_some() {
            self.shares.remove(entry.applicant.account, key);
            self.start_or_queue(now, key);
        }
    }

    fn take_place(&mut self, now: Time, key: JobKey, class: Class, earliest: Time) {
        let entry = &self.jobs[&key];
        let Applicant { account, nonce, .. } = entry.applicant;
        let proofs = 1.0 + entry.job.bytes as f64 / BYTES_PER_PROOF;
        let cost = Duration::from_secs_f64(proofs / self.service_rate(class));
        let (place, is_heavy) =
            self.shares
                .add(account, Queued { key, nonce, class }, earliest, cost);
        self.queue_at(key, class, place.min(now + MAX_SENIORITY), is_heavy);
    }

    /// Only one job of a nonce can commit, and its owner wants the newest: a cancel, or a payment
    /// that takes a claim along. That one gets the earlier place and the other the later. A claim's
    /// place is not passed to a payment, or a cheap claim would reserve one ahead of other payers.
    fn settle_rivals(&mut self, mut rivals: [JobKey; 2]) {
        rivals.sort_by_key(|key| self.recency(*key));
        let [older, newer] = rivals;
        let [(older_class, a), (newer_class, b)] =
            rivals.map(|key| self.jobs[&key].queued_as().expect("it has a share"));
        let (earlier, later) = (a.min(b), a.max(b));
        if newer_class == older_class {
            self.queue_at(newer, newer_class, earlier.place, earlier.is_heavy);
        }
        let place = later.place + self.proof_time;
        self.queue_at(older, older_class, place, later.is_heavy);
    }

    fn recency(&self, key: JobKey) -> (Time, u64) {
        let entry = &self.jobs[&key];
        (entry.asked, entry.arrival)
    }

    pub(super) fn queue_at(&mut self, key: JobKey, class: Class, place: Time, is_heavy: bool) {
        let entry = &self.jobs[&key];
        let rank = Rank {
            place,
            arrival: entry.arrival,
            is_heavy,
        };
        if entry.queued_as() != Some((class, rank)) {
            self.set_stage(key, Stage::Queued { class, rank });
        }
    }
}
