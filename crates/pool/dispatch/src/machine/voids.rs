//! Tells a cancel from a void, for the wallets up to 0.6.0, which mark neither.
//!
//! A cancel races a payment: the pool has that, or had it lately with time to spare.

use std::{mem, time::Duration};

use foldhash::HashMap;
use tally_timing::SLOWEST_ANSWER;

use super::{Applicant, Class, Dispatcher, Time};

/// A payment that has left is remembered for once or twice this long, which outlasts the pause before
/// a ticket holder's next try.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const MOST_REMEMBERED: usize = 1 << 20;

/// Payments that were withdrawn or turned away: the nonce and deadline of each account's last.
#[derive(Default)]
pub(super) struct Departed {
    newer: HashMap<u64, (u64, Time)>,
    older: HashMap<u64, (u64, Time)>,
    newer_since: Time,
}

impl Departed {
    pub fn insert(&mut self, applicant: Applicant, deadline: Time) {
        if applicant.class == Class::Payment && self.newer.len() < MOST_REMEMBERED {
            (self.newer).insert(applicant.account, (applicant.nonce, deadline));
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        if now >= self.newer_since + REMEMBERED_FOR {
            (self.older, self.newer_since) = (mem::take(&mut self.newer), now);
        }
    }

    fn get(&self, account: u64) -> Option<(u64, Time)> {
        (self.newer.get(&account).or(self.older.get(&account))).copied()
    }
}

impl Dispatcher {
    /// Whether this void would stop a payment that has time left to commit.
    pub(super) fn cancels_a_live_payment(&self, now: Time, void: Applicant) -> bool {
        let queued = self
            .shares
            .keys_of(void.account)
            .map(|key| &self.jobs[&key]);
        let payments = queued.filter(|it| it.applicant.class == Class::Payment);
        (payments.map(|it| (it.applicant.nonce, it.deadline)))
            .chain(self.departed.get(void.account))
            .any(|(nonce, deadline)| nonce >= void.nonce && deadline > now + SLOWEST_ANSWER)
    }
}
