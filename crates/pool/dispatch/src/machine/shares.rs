//! Each account's share of a short pool, and the order among its own jobs.
//!
//! An account's checked jobs get places that are spaced out on a clock of its own, so one that asks
//! for much sorts behind those who ask later for little. A place is only a rank: a slot that would
//! otherwise idle takes a job whose place is still to come.
//!
//! The places go by nonce, whatever the order of the checks, since no job commits before its parent.

use std::collections::{BTreeSet, hash_map::Entry as MapEntry};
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
    /// The least time from its place to that of the account's next job.
    gap: Duration,
}

struct Account {
    /// By nonce.
    jobs: SmallVec<[Queued; 1]>,
    next_place: ByClass<Time>,
    is_heavy: bool,
}

/// The accounts that have checked jobs in the queue. Proofs from a time of plenty leave no debt.
#[derive(Default)]
pub(super) struct Shares {
    accounts: HashMap<u64, Box<Account>>,
    /// Those with a job that was checked after its descendants, which have yet to make way for it.
    disordered: BTreeSet<u64>,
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

    /// The account's first job, if that has a lower nonce.
    pub fn first_below(&self, applicant: Applicant) -> Option<JobKey> {
        let first = self.jobs_of(applicant.account).first()?;
        (first.nonce < applicant.nonce).then_some(first.key)
    }

    pub fn keys_of(&self, account: u64) -> impl Iterator<Item = JobKey> {
        self.jobs_of(account).iter().map(|job| job.key)
    }

    fn jobs_of(&self, account: u64) -> &[Queued] {
        self.accounts.get(&account).map_or(&[], |it| &it.jobs)
    }

    /// Returns the job's place, and whether it is heavy. `place_of` gives another job's.
    fn add(
        &mut self,
        digest: u64,
        job: Queued,
        earliest: Time,
        place_of: impl Fn(JobKey) -> Option<Time>,
    ) -> (Time, bool) {
        let account = self.accounts.entry(digest).or_insert_with(|| {
            Box::new(Account {
                jobs: SmallVec::new(),
                next_place: ByClass::default(),
                is_heavy: false,
            })
        });
        let index = account.jobs.partition_point(|it| it.nonce <= job.nonce);
        account.jobs.insert(index, job);
        account.is_heavy |= account.jobs.len() > LIGHT_JOBS;
        let is_of_its_class = |it: &&Queued| it.class == job.class;
        let (before, after) = (&account.jobs[..index], &account.jobs[index + 1..]);
        if after.iter().any(|it| is_of_its_class(&it)) {
            self.disordered.insert(digest);
            // Of rivals, only the first in line holds back the next nonce.
            let earlier = || before.iter().filter(is_of_its_class).rev();
            let parent = earlier().map(|it| it.nonce).find(|it| *it < job.nonce);
            let parents = (earlier().skip_while(|it| it.nonce == job.nonce))
                .take_while(|it| Some(it.nonce) == parent);
            let free = parents
                .filter_map(|it| Some(place_of(it.key)? + it.gap))
                .min();
            return (earliest.max(free.unwrap_or_default()), account.is_heavy);
        }
        let place = earliest.max(account.next_place[job.class]);
        account.next_place[job.class] = place + job.gap;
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
        let mut rivals = others.iter().filter(|other| other.nonce == nonce);
        if let Some(twin) = rivals.find(|other| self.can_stand_for(other.key, key)) {
            return self.join_twin(now, key, twin.key);
        }
        match others.get(self.config.max_queued_per_account - 1) {
            Some(last) if last.nonce > nonce => self.evict(now, last.key),
            Some(_) => return self.evict(now, key),
            None => {}
        }
        let rivals = (self.shares.jobs_of(account).iter()).filter(|other| other.nonce == nonce);
        let rival = rivals
            .map(|other| other.key)
            .max_by_key(|key| self.recency(*key));
        self.take_place(now, key, class, asked);
        if let Some(rival) = rival {
            self.settle_rivals([key, rival]);
        }
        self.quote_if_put_back(now, key, asked);
    }

    /// Gives a job that has a share the place of an earlier twin, unless that share has put it back.
    pub(super) fn backdate(&mut self, key: JobKey, asked: Time) {
        let rank = self.rank_of(key);
        let entry = &self.jobs[&key];
        if asked < entry.asked && rank.place <= entry.asked {
            let Applicant { account, class, .. } = entry.applicant;
            self.shares.disordered.insert(account);
            self.queue_at(key, class, asked.min(rank.place), rank.is_heavy);
        }
    }

    /// A light account owes nothing for the places that its payments have left for earlier ones.
    pub(super) fn wind_back(&mut self, account: u64) {
        let Some(light) = self
            .shares
            .accounts
            .get_mut(&account)
            .filter(|it| !it.is_heavy)
        else {
            return;
        };
        let payments = light.jobs.iter().filter(|it| it.class == Class::Payment);
        let ends = payments.filter_map(|it| Some(self.jobs[&it.key].queued_as()?.1.place + it.gap));
        let next = &mut light.next_place[Class::Payment];
        *next = ends.max().map_or(*next, |it| it.min(*next));
    }

    fn quote_if_put_back(&mut self, now: Time, key: JobKey, from: Time) {
        if self.rank_of(key).place > from + self.config.min_come_back {
            self.quote(now, key);
        }
    }

    fn rank_of(&self, key: JobKey) -> Rank {
        self.jobs[&key].queued_as().expect("it has a share").1
    }

    /// Puts each job behind its ancestors. A backlog is checked newest first, so doing this at each
    /// check would move a whole chain once for each of its jobs.
    pub(super) fn order_chains(&mut self, now: Time) {
        for account in std::mem::take(&mut self.shares.disordered) {
            let mut jobs = self.shares.jobs_of(account).to_vec();
            jobs.sort_by_cached_key(|job| (job.nonce, self.rank_of(job.key)));
            let mut next_place = ByClass::<Time>::default();
            let mut last_nonce = ByClass::<Option<u64>>::default();
            let mut last_place = Time::ZERO;
            for (index, job) in jobs.into_iter().enumerate() {
                let rank = self.rank_of(job.key);
                let place = (rank.place.max(next_place[job.class])).min(now + MAX_SENIORITY);
                let is_heavy = rank.is_heavy || index >= LIGHT_JOBS;
                self.queue_at(job.key, job.class, place, is_heavy);
                self.let_none_pass(rank.place.max(last_place).min(now), job.key);
                if job.class == Class::Payment {
                    last_place = self.rank_of(job.key).place;
                }
                self.quote_if_put_back(now, job.key, rank.place);
                // A rival that was put back costs its share, and holds back no later nonce.
                if last_nonce[job.class].replace(job.nonce) != Some(job.nonce) {
                    next_place[job.class] = place;
                }
                next_place[job.class] += job.gap;
            }
            if let Some(account) = self.shares.accounts.get_mut(&account) {
                account.next_place =
                    ByClass::from_fn(|class| next_place[class].max(account.next_place[class]));
            }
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
        let job = Queued {
            key,
            nonce,
            class,
            gap: Duration::from_secs_f64(proofs / self.service_rate(class)) * PARTS,
        };
        let place_of = |key| Some(self.jobs[&key].queued_as()?.1.place);
        let (place, is_heavy) = self.shares.add(account, job, earliest, place_of);
        self.queue_at(key, class, place.min(now + MAX_SENIORITY), is_heavy);
        // One that has moved here was promised before its check.
        self.let_none_pass(earliest, key);
    }

    /// Only one job of a nonce can commit, and its owner wants the newest: a cancel, or a payment
    /// that takes a claim along. That one gets the earlier place and the other the later. A claim's
    /// place is not passed to a payment, or a cheap claim would reserve one ahead of other payers.
    /// Nor does a claim put a payment back: it yields to it, or is lifted and then settles as one.
    fn settle_rivals(&mut self, mut rivals: [JobKey; 2]) {
        rivals.sort_by_key(|key| self.recency(*key));
        let [older, newer] = rivals;
        let [(older_class, a), (newer_class, b)] =
            rivals.map(|key| self.jobs[&key].queued_as().expect("it has a share"));
        if older_class == Class::Payment && newer_class != Class::Payment {
            return;
        }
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
