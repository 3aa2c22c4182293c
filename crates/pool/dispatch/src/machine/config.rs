use std::time::Duration;

/// The dispatcher's limits. The defaults assume 200 ms proofs and witnesses that live 15 s.
#[derive(Clone, Debug)]
pub struct Config {
    /// The time a proof is expected to take, until real ones have been measured.
    pub proof_time: Duration,
    /// What a finished proof needs to be batched, ordered and sealed: four blocks.
    pub commit_margin: Duration,
    /// A job is proved again elsewhere after this many times the usual proof time.
    pub lease_multiple: u32,
    /// A prover that is this far past a lease is disconnected: by then the witness has expired.
    pub max_overdue: Duration,
    /// A job is given up when this many provers have died or hung on it.
    pub max_attempts: u8,
    /// The longest that the shell takes to notice a dead prover: its keep-alive's time-out.
    pub dead_prover_notice: Duration,
    /// How long an account's transaction is refused after its witness was given up.
    pub poison_memory: Duration,
    /// How long a proof is kept for late copies of its job. It outlasts a change of leader.
    pub proof_memory: Duration,
    /// The most work that waits as witnesses; everyone else waits as a ticket. About half of a
    /// witness's life, which leaves room for an old reference block and for being overtaken.
    pub queue_window: Duration,
    /// The most bytes of intents and witnesses held at once.
    pub max_bytes: usize,
    /// The most jobs that one account has queued or running.
    pub max_jobs_per_account: u32,
    /// The most callers that wait for one job.
    pub max_copies: usize,
    /// While payments wait, one proof in this many still goes to a claim, bulk or not.
    pub claim_every: u32,
    /// The soonest that anyone is told to come back.
    pub min_come_back: Duration,
    /// The latest that a payer is told to come back, since the pool may grow meanwhile.
    pub max_payment_come_back: Duration,
    /// The same for a claim, which nobody stands at a till for.
    pub max_claim_come_back: Duration,
    /// A ticket holder who is this late no longer counts toward the quoted wait.
    pub holder_grace: Duration,
    /// A ticket keeps its place for this long after its time to come back.
    pub ticket_life: Duration,
    /// The most ticket holders remembered. Beyond it, only their tickets hold their places.
    pub max_holders: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            proof_time: Duration::from_millis(200),
            commit_margin: Duration::from_secs(1),
            lease_multiple: 3,
            max_overdue: Duration::from_secs(15),
            max_attempts: 3,
            dead_prover_notice: Duration::from_millis(3500),
            poison_memory: Duration::from_secs(30),
            proof_memory: Duration::from_secs(5),
            queue_window: Duration::from_secs(8),
            max_bytes: 1 << 30,
            max_jobs_per_account: 8,
            max_copies: 32,
            claim_every: 50,
            min_come_back: Duration::from_millis(500),
            max_payment_come_back: Duration::from_secs(25),
            max_claim_come_back: Duration::from_secs(60),
            holder_grace: Duration::from_secs(5),
            ticket_life: Duration::from_secs(300),
            max_holders: 4_000_000,
        }
    }
}
