//! What goes into the state machine and what comes out.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use tally_pool_link::wire;
use tally_protocol::Intent;

/// Time since an epoch that all dispatchers share. It never moves backward on one of them.
pub type Time = Duration;

/// One connection. The caller chooses it, and never uses it again, even after a restart.
pub type LinkId = u64;

/// What a prover is asked to do with a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    Prove,
    /// Run the kernel and make no proof. It takes no slot.
    Check,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    Payment,
    /// Consumes notes and makes none.
    Claim,
    /// A claim of many notes, as a merchant's are. It serves many payments with one proof.
    BulkClaim,
    /// Moves nothing, and only makes a failure final.
    Void,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Payment, Self::Claim, Self::BulkClaim, Self::Void];

    pub fn of(intent: &Intent) -> Self {
        if intent.is_bulk_claim() {
            Self::BulkClaim
        } else if intent.is_claim() {
            Self::Claim
        } else {
            Self::Payment
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ByClass<T> {
    pub payments: T,
    pub claims: T,
    pub bulk_claims: T,
    pub voids: T,
}

impl<T> ByClass<T> {
    pub fn from_fn(value: impl Fn(Class) -> T) -> Self {
        Self {
            payments: value(Class::Payment),
            claims: value(Class::Claim),
            bulk_claims: value(Class::BulkClaim),
            voids: value(Class::Void),
        }
    }
}

impl ByClass<u64> {
    pub fn total(&self) -> u64 {
        self.payments + self.all_claims() + self.voids
    }

    pub fn all_claims(&self) -> u64 {
        self.claims + self.bulk_claims
    }
}

impl<T> Index<Class> for ByClass<T> {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        match class {
            Class::Payment => &self.payments,
            Class::Claim => &self.claims,
            Class::BulkClaim => &self.bulk_claims,
            Class::Void => &self.voids,
        }
    }
}

impl<T> IndexMut<Class> for ByClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        match class {
            Class::Payment => &mut self.payments,
            Class::Claim => &mut self.claims,
            Class::BulkClaim => &mut self.bulk_claims,
            Class::Void => &mut self.voids,
        }
    }
}

/// Whose job it says it is. A commit changes the nonce, so a place buys only one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Applicant {
    /// A 64-bit digest of the account id.
    pub account: u64,
    pub nonce: u64,
    pub class: Class,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    /// The queue is full. Come back with the ticket.
    Full,
    /// The phone's own proof would be ready before the pool's.
    FasterOnDevice,
    /// A proof started now could not commit in the time that is left.
    OutOfTime,
    /// Several provers died or hung on this witness.
    GivenUp,
}

/// Where a proved job's time went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stages {
    /// From the applicant's first request to the one that was admitted.
    pub admission: Duration,
    /// From admission to the first slot.
    pub queue: Duration,
    /// From the first slot to the proof, second attempts included.
    pub proof: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dismissal {
    /// It was draining and holds no more jobs.
    Drained,
    /// It returned a proof that does not verify for its job.
    BadProof,
    /// It held a job far past its lease.
    Hung,
    /// It may not serve, and has been told why.
    Unwelcome,
}

#[derive(Debug)]
pub enum Output {
    ToGateway(LinkId, wire::ToGateway),
    ToProver(LinkId, wire::ToProver),
    /// The dispatcher has forgotten this prover: close its link after what was sent on it.
    Close(LinkId, Dismissal),
    /// Ask a replica for this block's path, and call `handle_path` whatever comes of it.
    FetchPath {
        block: u64,
    },
    Measured(Stages),
}

/// Totals since the dispatcher started. Rates are differences between two readings.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counters {
    /// Transactions that asked for a proof, refused ones included, each counted once.
    pub offered: ByClass<u64>,
    /// Refusals of every cause, repeats included.
    pub refusals: u64,
    pub proofs_made: u64,
    /// Proofs that came second, after their deadline, or with nobody waiting.
    pub proofs_wasted: u64,
    /// Attempts started because an earlier one was lost or slow.
    pub second_attempts: u64,
    pub bad_witnesses: u64,
    pub bad_proofs: u64,
    pub given_up: u64,
    /// Jobs that were dropped because their time ran out.
    pub out_of_time: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Figures {
    pub counters: Counters,
    /// Provers that take jobs: connected, not draining and not past a lease.
    pub provers_serving: u32,
    pub slots_serving: u32,
    /// Slots that hold a job, on any prover.
    pub slots_busy: u32,
    /// Admitted jobs that wait for a slot.
    pub queued: ByClass<u64>,
    /// Ticket holders who are expected back.
    pub in_line: ByClass<u64>,
    /// What a newcomer would be quoted.
    pub expected_wait: ByClass<Duration>,
    /// The recent time from handing out a job to getting its proof.
    pub proof_time: Duration,
}
