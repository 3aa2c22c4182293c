//! Jobs whose phones may have left on the strength of a quote.
//!
//! A quote counts those who are ahead when it is made. Later payments pass a claim, and light accounts
//! a heavy one, so a job is also quoted its longest wait, and is promised only if that fits.
//! Any number of jobs can come before a heavy payment's place does. So the promised ones take every
//! other turn once they need it, out of place, and the longest waits of all payments allow for that.
//!
//! Tickets and moved jobs still bring earlier places, and the pool may shrink. So a promised job that
//! has waited for as long as could have been promised is *due*, and leads its class. No payment's
//! quote counts the claims, or the payments whose places are still to come. So when those are due they
//! get a bounded share, and only what promised payments can spare.

use std::{collections::BTreeMap, time::Duration};

use tally_pool_link::{NEVER_FITS, longest_promise};

use super::queue::Rank;
use super::{ByClass, Class, Dispatcher, JobKey, LinkId, Time};

/// While a claim is due, one proof in this many may go to a claim.
const DUE_CLAIM_EVERY: u32 = 8;

/// Jobs by when they are due, and by arrival.
type ByDue = BTreeMap<(Time, u64), JobKey>;

/// The queued jobs that were promised.
#[derive(Default)]
pub(super) struct Promised {
    in_line: ByClass<ByDue>,
    /// Payments that are due before their places come, since their accounts are beyond their shares.
    beyond_share: ByDue,
    /// Those payments of `in_line` that are heavy.
    heavy: ByDue,
}

impl Promised {
    pub fn insert(&mut self, class: Class, rank: Rank, due: Time, key: JobKey) {
        for list in self.lists(class, rank, due) {
            list.insert((due, rank.arrival), key);
        }
    }

    pub fn remove(&mut self, class: Class, rank: Rank, due: Time) {
        for list in self.lists(class, rank, due) {
            list.remove(&(due, rank.arrival));
        }
    }

    fn lists(&mut self, class: Class, rank: Rank, due: Time) -> impl Iterator<Item = &mut ByDue> {
        let (list, heavy) = match class {
            Class::Payment if rank.place > due => (&mut self.beyond_share, None),
            Class::Payment if rank.is_heavy => (&mut self.in_line[class], Some(&mut self.heavy)),
            _ => (&mut self.in_line[class], None),
        };
        heavy.into_iter().chain([list])
    }
}

fn first_due(jobs: &ByDue, now: Time) -> Option<JobKey> {
    let (&(due, _), &key) = jobs.first_key_value()?;
    (due <= now).then_some(key)
}

impl Dispatcher {
    /// The time to a proof if later jobs take every turn that they may, and none ahead runs out of time.
    pub(super) fn longest_wait(
        &self,
        now: Time,
        class: Class,
        rank: Rank,
        deadline: Time,
    ) -> Duration {
        let rate = match class {
            Class::Payment => self.service_rate(class),
            // Its sender stays for the outcome, so a copy at a standby would only be more work.
            Class::Void => return NEVER_FITS,
            // The two kinds take turns.
            Class::Claim | Class::BulkClaim => {
                self.capacity() * 0.5 / f64::from(self.config.claim_every)
            }
        };
        let heavy = self.queue.count_heavy(class);
        let ahead = self.queue.census(class).ahead_of(rank.place);
        let light = self.queue.census(class).total() - heavy;
        let turns = match (class, rank.is_heavy) {
            // Those behind it count too, since they may have been promised without it.
            (Class::Payment, true) => ahead.min(light) + 2 * heavy,
            (Class::Payment, false) => ahead.min(light) + ahead.min(heavy),
            (_, true) => ahead.max(2 * ahead.min(heavy)),
            (_, false) => ahead,
        };
        let queueing = Duration::from_secs_f64(turns as f64 / rate);
        let wait = rank.place.saturating_sub(now) + queueing + self.proof_time;
        // Only a promise shields a place that is still to come. A job that gets none now must not get
        // one later, when what remains of this wait would seem to fit, or its patience has grown.
        let time_left = deadline.saturating_sub(now);
        match rank.place > now && wait > longest_promise(time_left) {
            true => wait.max(NEVER_FITS),
            false => wait,
        }
    }

    pub fn handle_promise(&mut self, now: Time, key: JobKey) {
        if let Some(entry) = self.jobs.get(&key).filter(|it| it.due.is_none()) {
            self.make_due_by(
                key,
                now + longest_promise(entry.deadline.saturating_sub(now)),
            );
            self.let_none_pass(now, key);
        }
    }

    /// A promised payment of a light account waits for no place that is still to come. A burst could
    /// bring any number of jobs before that, and neither their quotes nor its own would count the other.
    pub(super) fn let_none_pass(&mut self, latest: Time, key: JobKey) {
        let entry = &self.jobs[&key];
        if let Some((Class::Payment, rank)) = entry.queued_as()
            && entry.due.is_some()
            && !rank.is_heavy
            && rank.place > latest
        {
            let account = entry.applicant.account;
            self.queue_at(key, Class::Payment, latest, false);
            self.wind_back(account);
        }
    }

    pub(super) fn make_due_by(&mut self, key: JobKey, due: Time) {
        let entry = self.jobs.get_mut(&key).expect("the caller found the job");
        let due = entry.due.map_or(due, |it| it.min(due));
        let before = entry.due.replace(due);
        if let Some((class, rank)) = entry.queued_as() {
            if let Some(before) = before {
                self.promised.remove(class, rank, before);
            }
            self.promised.insert(class, rank, due, key);
        }
    }

    /// Gives the prover the job whose turn it is. False if the queue is empty.
    pub(super) fn start_next_queued(&mut self, now: Time, prover: LinkId) -> bool {
        let due_in = |class| first_due(&self.promised.in_line[class], now);
        let is_claim_due = due_in(Class::Claim).or(due_in(Class::BulkClaim)).is_some();
        let claim_every = match is_claim_due && self.can_spare_a_turn(now) {
            true => self.config.claim_every.min(DUE_CLAIM_EVERY),
            false => self.config.claim_every,
        };
        let class = self.queue.next_class(claim_every);
        if class == Class::Payment
            && let Some(void) = self.next_void(now)
        {
            self.start_if_in_time(now, prover, void);
            return true;
        }
        let is_heavy_turn = class == Class::Payment && self.queue.may_take_heavy(class);
        let out_of_place = || is_heavy_turn.then(|| self.heavy_in_need(now))?;
        let Some(key) = due_in(class).or_else(out_of_place) else {
            let next = self.queue.next(class);
            next.inspect(|key| self.start_if_in_time(now, prover, *key));
            return next.is_some();
        };
        // It cannot commit before its ancestors, so they go first, and use up its turns.
        let entry = &self.jobs[&key];
        let (ancestor, turn) = (self.shares.first_below(entry.applicant), entry.queued_as());
        self.start_if_in_time(now, prover, ancestor.unwrap_or(key));
        if let Some((class, rank)) = ancestor.and(turn) {
            self.queue.count_turn(class, rank);
        }
        true
    }

    /// The first promised heavy payment, once every other turn would only just prove them all by the
    /// time that it is due. Or else one that is due beyond its share.
    fn heavy_in_need(&self, now: Time) -> Option<JobKey> {
        let turns = 2.0 * self.promised.heavy.len() as f64;
        let to_prove_all = Duration::from_secs_f64(turns / self.service_rate(Class::Payment));
        // It passes no light job that came before it, and so was quoted without it.
        let light = self.queue.first_light(Class::Payment);
        let may_pass = |key: &JobKey| light.is_none_or(|it| self.jobs[key].arrival < it.arrival);
        let in_need = first_due(&self.promised.heavy, now + to_prove_all);
        in_need.filter(may_pass).or_else(|| {
            first_due(&self.promised.beyond_share, now).filter(|_| self.can_spare_a_turn(now))
        })
    }

    /// Whether the whole line of payments should have its proofs before any of them is due.
    pub(super) fn can_spare_a_turn(&self, now: Time) -> bool {
        let first = self.promised.in_line.payments.first_key_value();
        first.is_none_or(|(&(due, _), _)| now + self.expected_wait(now, Class::Payment, now) < due)
    }
}
