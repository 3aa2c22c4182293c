//! Which jobs are voids, and so wait until the pool has a slot that no payment or claim wants.

use std::{collections::BTreeSet, time::Duration};

use crate::{Job, JobId, account_digest};

/// Wallets up to 0.6.0 do not mark a void, and give it an hour. A change of keys has the same shape, but
/// someone waits for it, and gives up after minutes.
const LEAST_TIME_LEFT: Duration = Duration::from_mins(30);

/// By account and nonce.
#[derive(Default)]
pub(crate) struct Voids(BTreeSet<(u64, u64, JobId)>);

fn entry(job: &Job) -> (u64, u64, JobId) {
    let account = account_digest(&job.intent.account());
    (account, job.intent.nonce(), job.id)
}

impl Voids {
    /// Takes any new job. If it is a payment, returns the voids that it is built on, which must not hold it up.
    pub fn handle_job(&mut self, job: &Job) -> Vec<JobId> {
        let (account, nonce, id) = entry(job);
        if job.intent.moves_nothing() && job.is_void.unwrap_or(job.time_left > LEAST_TIME_LEFT) {
            self.0.insert((account, nonce, id));
        } else if !job.intent.is_claim() {
            let below = (self.0).extract_if((account, 0, 0)..(account, nonce, 0), |_| true);
            return below.map(|(_, _, id)| id).collect();
        }
        Vec::new()
    }

    pub fn contains(&self, job: &Job) -> bool {
        self.0.contains(&entry(job))
    }

    pub fn remove(&mut self, job: &Job) {
        self.0.remove(&entry(job));
    }
}
