use std::time::Duration;

use smart_default::SmartDefault;
use tally_timing::{PROOF, RETRY_PAUSE, SLOWEST_ANSWER};

/// The dispatcher's limits.
#[derive(Clone, Debug, SmartDefault)]
pub struct Config {
    /// The time a proof is expected to take, until real ones have been measured.
    #[default(PROOF)]
    pub proof_time: Duration,
    /// What a finished proof needs to be verified and ordered, beside the wait for its block.
    #[default(tally_pool_link::COMMIT_MARGIN)]
    pub commit_margin: Duration,
    /// A job is proved again elsewhere after this many times the usual proof time.
    #[default(3)]
    pub lease_multiple: u32,
    /// A prover that holds a job for this long is disconnected.
    #[default(75 * PROOF)]
    pub max_overdue: Duration,
    /// A job is given up when this many provers have died or hung on it.
    #[default(3)]
    pub max_attempts: u8,
    /// The longest that the shell takes to notice a dead prover.
    #[default(crate::frames::SILENCE)]
    pub dead_prover_notice: Duration,
    /// How long a witness is refused after it was first given up.
    #[default(150 * PROOF)]
    pub poison_memory: Duration,
    /// How long a proof is kept for late copies of its job: far less than its reference lives.
    #[default(SLOWEST_ANSWER)]
    pub proof_memory: Duration,
    /// The most memory that jobs take. A fivefold surge from 3,000 transactions a second leaves
    /// about 1.2 million waiting, of 2 KB each, at two dispatchers.
    #[default(2 << 30)]
    pub max_bytes: usize,
    /// The most checked jobs that one account has in the queue.
    #[default(4096)]
    pub max_queued_per_account: usize,
    /// The most callers that wait for one job.
    #[default(32)]
    pub max_copies: usize,
    /// While payments wait, one proof in this many still goes to a claim, bulk or not.
    #[default(50)]
    pub claim_every: u32,
    /// The soonest that anyone is told to come back.
    #[default(RETRY_PAUSE / 4)]
    pub min_come_back: Duration,
    /// The latest, since the pool may grow meanwhile.
    #[default(Duration::from_secs(25))]
    pub max_come_back: Duration,
    /// A ticket keeps its place for this long after its time to come back.
    #[default(Duration::from_secs(300))]
    pub ticket_life: Duration,
}
