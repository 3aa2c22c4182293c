//! Jobs whose phones may have left on the strength of a quote.
//!
//! A quote counts those who are ahead when it is made. Payments pass a claim, light accounts pass a
//! heavy one, tickets and moved jobs bring earlier places, and the pool may shrink. So a promised job
//! that has waited for as long as could have been promised goes first. It gains nothing on its quote.

use tally_pool_link::longest_promise;

use super::{Dispatcher, JobKey, Time};

impl Dispatcher {
    pub fn handle_promise(&mut self, now: Time, key: JobKey) {
        let Some(entry) = self.jobs.get_mut(&key).filter(|it| it.due.is_none()) else {
            return;
        };
        let due = now + longest_promise(entry.deadline.saturating_sub(now));
        entry.due = Some(due);
        if entry.queued_as().is_some() {
            self.promised.insert((due, entry.arrival), key);
        }
    }

    /// A job that is due cannot commit before its ancestors, so they go first with it.
    pub(super) fn next_queued(&self, now: Time) -> Option<JobKey> {
        let first = self.promised.first_key_value();
        let Some((_, &key)) = first.filter(|((due, _), _)| *due <= now) else {
            return self.queue.next(self.config.claim_every);
        };
        Some(
            self.shares
                .first_below(self.jobs[&key].applicant)
                .unwrap_or(key),
        )
    }
}
