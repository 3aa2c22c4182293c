//! What goes into the state machine and what comes out.

use std::hash::Hash;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use tally_protocol::Intent;

/// Time since an epoch that all dispatchers share. It never moves backward on one of them.
pub type Time = Duration;

/// One connection of a prover. The caller chooses it, and never uses it for another connection.
pub type ProverId = u64;

/// An intent with one witness for it. The dispatcher never looks inside; clones must be cheap.
pub trait Job: Clone {
    /// Equal only for the same intent with the same witness, so that a stranger's witness under an
    /// honest intent is another job.
    type Id: Copy + Eq + Hash;
    /// Whoever waits for the answer to one request.
    type Caller: Copy + PartialEq;
    type Proof: Clone;
    /// Why a prover refused a witness.
    type Fault: Clone;

    fn id(&self) -> Self::Id;

    /// The memory that the job takes.
    fn bytes(&self) -> usize;
}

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
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Payment, Self::Claim, Self::BulkClaim];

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
}

impl<T> ByClass<T> {
    pub fn from_fn(value: impl Fn(Class) -> T) -> Self {
        Self {
            payments: value(Class::Payment),
            claims: value(Class::Claim),
            bulk_claims: value(Class::BulkClaim),
        }
    }
}

impl ByClass<u64> {
    pub fn total(&self) -> u64 {
        self.payments + self.all_claims()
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
        }
    }
}

impl<T> IndexMut<Class> for ByClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        match class {
            Class::Payment => &mut self.payments,
            Class::Claim => &mut self.claims,
            Class::BulkClaim => &mut self.bulk_claims,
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

/// A place in line. The shell signs it on the way out and checks it on the way in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub applicant: Applicant,
    /// When the applicant first asked. Earlier places are served first.
    pub place: Time,
    /// When the holder was told to return. The ticket lapses some time after.
    pub come_back: Time,
}

pub struct Request<J: Job> {
    pub job: J,
    pub caller: J::Caller,
    pub applicant: Applicant,
    /// Check it now, and prove it only once it is released.
    pub held: bool,
    /// Check it even if it finds a free slot.
    pub check: bool,
    /// How long until a commit would be too late.
    pub time_left: Duration,
    /// How long it has waited elsewhere.
    pub waited: Duration,
    /// Another dispatcher has counted it as offered.
    pub moved: bool,
    /// How long the phone would take to prove it, if it can.
    pub own_proof: Option<Duration>,
    pub ticket: Option<Ticket>,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub cause: Cause,
    pub retry_after: Duration,
    /// How long until the pool would have the proof, at its present size.
    pub expected_wait: Duration,
    pub ticket: Option<Ticket>,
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
}

/// Each request ends in exactly one of `Proved`, `Refused`, `BadWitness` and `Returned`, unless its
/// caller left.
pub enum Output<J: Job> {
    Assign {
        prover: ProverId,
        job: J,
        task: Task,
    },
    /// `wait` runs to the proof.
    Queued {
        caller: J::Caller,
        wait: Duration,
    },
    Checked {
        caller: J::Caller,
    },
    /// The job is the caller's again, to send elsewhere.
    Returned {
        caller: J::Caller,
    },
    /// `stages` is set for one caller of each proof, so that copies are measured once.
    Proved {
        caller: J::Caller,
        proof: J::Proof,
        stages: Option<Stages>,
    },
    Refused {
        caller: J::Caller,
        refusal: Refusal,
    },
    BadWitness {
        caller: J::Caller,
        fault: J::Fault,
    },
    /// The dispatcher has forgotten this prover.
    Dismiss {
        prover: ProverId,
        why: Dismissal,
    },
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
