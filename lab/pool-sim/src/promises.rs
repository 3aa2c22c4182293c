//! Which jobs a gateway would call accepted, and how many of those the pool then fails.

use std::time::Duration;

use foldhash::HashMap;
use tally_dispatch::machine::{Class, JobKey, Request, Time};
use tally_pool_link::longest_promise;

/// A gateway keeps a caller that has less to wait.
const ACCEPT_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct PromiseCounts {
    pub payments: u64,
    pub claims: u64,
    pub broken: u64,
}

struct Job {
    class: Class,
    deadline: Time,
    /// When it expects its proof, and the latest that this may be.
    quote: Option<[Time; 2]>,
    is_checked: bool,
    is_promised: bool,
}

#[derive(Default)]
pub struct Promises {
    jobs: HashMap<JobKey, Job>,
    pub counts: PromiseCounts,
}

impl Promises {
    pub fn sent(&mut self, now: Time, request: &Request) {
        let job = Job {
            class: request.applicant.class,
            deadline: now.saturating_add(request.time_left),
            quote: None,
            is_checked: false,
            is_promised: false,
        };
        self.jobs.insert(request.job.key, job);
    }

    pub fn quoted(&mut self, now: Time, key: JobKey, waits: [Duration; 2]) {
        (self.jobs.entry(key)).and_modify(|it| it.quote = Some(waits.map(|wait| now + wait)));
    }

    pub fn checked(&mut self, key: JobKey) {
        self.jobs.entry(key).and_modify(|it| it.is_checked = true);
    }

    /// True if the job is promised just now.
    pub fn try_promise(&mut self, now: Time, key: JobKey) -> bool {
        let Some(job) = (self.jobs.get_mut(&key)).filter(|it| it.is_checked && !it.is_promised)
        else {
            return false;
        };
        let latest = now + longest_promise(job.deadline.saturating_sub(now));
        job.is_promised =
            (job.quote).is_some_and(|[at, by]| at > now + ACCEPT_AFTER && at.max(by) <= latest);
        *match job.class {
            Class::Payment => &mut self.counts.payments,
            _ => &mut self.counts.claims,
        } += u64::from(job.is_promised);
        job.is_promised
    }

    pub fn refused(&mut self, key: JobKey) {
        self.counts.broken += u64::from(self.jobs.remove(&key).is_some_and(|it| it.is_promised));
    }

    /// It was proved or withdrawn.
    pub fn ended(&mut self, key: JobKey) {
        self.jobs.remove(&key);
    }
}
