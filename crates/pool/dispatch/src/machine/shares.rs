//! Each account's share of a short pool, and the order among its own jobs.
//!
//! An account with many checked jobs gets places that are spaced out on a clock of its own, so it
//! sorts behind those who ask later for little. A place is only a rank: a slot that would otherwise
//! idle takes a job whose place is still to come.
//!
//! The places are the account's. Whichever comes up goes to its lowest nonce, since no job commits
//! before its parent, and among rivals to the newest, which is the one that their owner wants.

use std::cmp::Reverse;
use std::collections::hash_map::Entry as MapEntry;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::admission::MAX_SENIORITY;
use super::job::{Check, Stage};
use super::queue::Rank;
use super::{Applicant, ByClass, Class, Dispatcher, JobKey, LinkId, Time};

/// While others wait, one account gets at most one part in this many of its class's proofs.
const PARTS: u32 = 16;
/// An account with more jobs in the queue, or one as costly, is heavy, until it has none there.
const LIGHT_JOBS: usize = 4;
/// This many bytes count as much as a proof.
const BYTES_PER_PROOF: f64 = 65_536.0;

struct Queued {
    key: JobKey,
    /// Its nonce, and when it asked.
    order: (u64, Reverse<Time>),
    class: Class,
}

#[derive(Default)]
struct Account {
    /// In their order.
    jobs: SmallVec<[Queued; 1]>,
    next_place: ByClass<Time>,
    is_heavy: bool,
}

/// The accounts that have checked jobs in the queue. Proofs from a time of plenty leave no debt.
#[derive(Default)]
pub(super) struct Shares {
    accounts: HashMap<u64, Box<Account>>,
    /// Of all their jobs.
    pub counts: ByClass<u64>,
}

impl Shares {
    pub fn remove(&mut self, account: u64, key: JobKey) {
        if let MapEntry::Occupied(mut account) = self.accounts.entry(account)
            && let Some(index) = account.get().jobs.iter().position(|job| job.key == key)
        {
            self.counts[account.get_mut().jobs.remove(index).class] -= 1;
            if account.get().jobs.is_empty() {
                account.remove();
            }
        }
    }

    /// The account's jobs with lower nonces, the nearest first.
    pub fn below(&self, applicant: Applicant) -> impl Iterator<Item = JobKey> {
        let jobs = self.jobs_of(applicant.account);
        let count = jobs.partition_point(|it| it.order.0 < applicant.nonce);
        jobs[..count].iter().rev().map(|it| it.key)
    }

    pub fn keys_of(&self, account: u64) -> impl Iterator<Item = JobKey> {
        self.jobs_of(account).iter().map(|job| job.key)
    }

    fn jobs_of(&self, account: u64) -> &[Queued] {
        self.accounts.get(&account).map_or(&[], |it| &it.jobs)
    }
}

impl Dispatcher {
    /// Gives a queued job that has passed its check the place that its account can afford.
    pub(super) fn charge_account(&mut self, now: Time, key: JobKey) {
        let entry = &self.jobs[&key];
        let (applicant, asked) = (entry.applicant, entry.asked);
        let (class, order) = (applicant.class, (applicant.nonce, Reverse(asked)));
        let proofs = 1.0 + entry.job.bytes as f64 / BYTES_PER_PROOF;
        let gap = Duration::from_secs_f64(proofs / self.service_rate(class)) * PARTS;
        let others = self.shares.jobs_of(applicant.account);
        let mut rivals = others.iter().filter(|it| it.order.0 == order.0);
        if let Some(twin) = rivals.clone().find(|it| self.can_stand_for(it.key, key)) {
            return self.join_twin(now, key, twin.key);
        }
        let replaced = rivals.find(|it| it.order > order && it.class != Class::Payment);
        let replaced = replaced.map(|it| (it.key, it.class));
        match others.get(self.config.max_queued_per_account - 1) {
            Some(last) if last.order > order => self.evict(now, last.key),
            Some(_) => return self.evict(now, key),
            // A claim that a payment takes along goes to the back. Its place is no payment's.
            None => (replaced.into_iter()).for_each(|(key, it)| self.queue_at(key, it, now, false)),
        }
        self.shares.counts[class] += 1;
        let account = self.shares.accounts.entry(applicant.account).or_default();
        let index = account.jobs.partition_point(|it| it.order < order);
        account.jobs.insert(index, Queued { key, order, class });
        account.is_heavy |= account.jobs.len() > LIGHT_JOBS || proofs > LIGHT_JOBS as f64;
        if account.is_heavy {
            let place = asked.max(account.next_place[class]);
            account.next_place[class] = place + gap;
            self.queue_at(key, class, place.min(now + MAX_SENIORITY), true);
        }
        self.try_to_promise(now, key);
        self.quote(now, key);
    }

    /// Gives the prover the job whose turn it is. False if the queue is empty.
    pub(super) fn start_next_queued(&mut self, now: Time, prover: LinkId) -> bool {
        let class = self.queue.next_class(self.config.claim_every);
        let in_line = self.next_promised(now);
        let Some(key) = in_line.or_else(|| self.queue.next(class)) else {
            return false;
        };
        let entry = &self.jobs[&key];
        let (class, rank) = entry.queued_as().expect("it is queued");
        // A claim cannot commit before a void below it. A payment's gateway lifts such a void.
        let is_void_below = |it: &Queued| {
            it.class == Class::Void && class != Class::Payment && it.order.0 < entry.applicant.nonce
        };
        // An unchecked job may be a stranger's, whose place the account has no part in.
        let first = (self.shares.jobs_of(entry.applicant.account).iter())
            .find(|it| it.class == class || is_void_below(it))
            .filter(|_| entry.check == Check::Passed)
            // The promised queue's turns are counted, so only its own jobs get them.
            .filter(|it| in_line.is_none() || self.jobs[&it.key].due.is_some())
            .map_or(key, |it| it.key);
        if first != key {
            let (_, later) = self.jobs[&first].queued_as().expect("it has a share");
            self.queue_at(key, class, later.place, later.is_heavy);
            self.queue_at(first, class, rank.place, rank.is_heavy);
        }
        self.start_if_in_time(now, prover, first);
        true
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

    pub(super) fn queue_at(&mut self, key: JobKey, class: Class, place: Time, is_heavy: bool) {
        let rank = Rank {
            place,
            arrival: self.jobs[&key].arrival,
            is_heavy,
        };
        self.set_stage(key, Stage::Queued { class, rank });
    }
}
