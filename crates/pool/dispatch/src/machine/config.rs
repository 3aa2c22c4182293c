use std::time::Duration;

use tally_timing::{PROOF, RETRY_PAUSE, SLOWEST_ANSWER};

/// The dispatcher's limits.
#[derive(Clone, Debug)]
pub struct Config {
    /// The time a proof is expected to take, until real ones have been measured.
    pub proof_time: Duration,
    /// What a finished proof needs to be verified and ordered, beside the wait for its block.
    pub commit_margin: Duration,
    /// A job is proved again elsewhere after this many times the usual proof time.
    pub lease_multiple: u32,
    /// A prover that holds a job for this long is disconnected.
    pub max_overdue: Duration,
    /// A job is given up when this many provers have died or hung on it.
    pub max_attempts: u8,
    /// The longest that the shell takes to notice a dead prover.
    pub dead_prover_notice: Duration,
    /// How long a witness is refused after it was given up.
    pub poison_memory: Duration,
    /// How long a proof is kept for late copies of its job: far less than its reference lives.
    pub proof_memory: Duration,
    /// The most memory that jobs take. A fivefold surge from 3,000 transactions a second leaves
    /// about 1.2 million waiting, of 2 KB each, at two dispatchers.
    pub max_bytes: usize,
    /// The most checked jobs that one account has in the queue.
    pub max_queued_per_account: usize,
    /// The most callers that wait for one job.
    pub max_copies: usize,
    /// While payments wait, one proof in this many still goes to a claim, bulk or not.
    pub claim_every: u32,
    /// The soonest that anyone is told to come back.
    pub min_come_back: Duration,
    /// The latest, since the pool may grow meanwhile.
    pub max_come_back: Duration,
    /// A ticket keeps its place for this long after its time to come back.
    pub ticket_life: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            proof_time: PROOF,
            commit_margin: tally_pool_link::COMMIT_MARGIN,
            lease_multiple: 3,
            max_overdue: 75 * PROOF,
            max_attempts: 3,
            dead_prover_notice: crate::frames::SILENCE,
            poison_memory: 150 * PROOF,
            proof_memory: SLOWEST_ANSWER,
            max_bytes: 2 << 30,
            max_queued_per_account: 4096,
            max_copies: 32,
            claim_every: 50,
            min_come_back: RETRY_PAUSE / 4,
            max_come_back: Duration::from_secs(25),
            ticket_life: Duration::from_secs(300),
        }
    }
}
