//! What a gateway tells the pool, and what it hears back.
//!
//! Every job ends in exactly one [`Event::Proved`] or [`Event::Refused`], unless it is withdrawn
//! first. After that the pool has forgotten it, and ignores commands that name it. A dispatcher's
//! failure is not seen here: the job moves to another, or waits for one, and keeps its place.

use std::time::Duration;

use bytes::Bytes;
use tally_protocol::Intent;
pub use tally_protocol::Reference;

/// What the pool keeps back from a job's time for its proof to be verified and ordered, beside the
/// wait for a block.
pub const COMMIT_MARGIN: Duration = tally_timing::HICCUP.saturating_mul(3);

/// The longest wait of a job that is not promised: far beyond any patience, however often that is renewed.
pub const NEVER_FITS: Duration = Duration::from_secs(24 * 3600);

/// The most ancestors that join a dispatcher's promised queue together with a job.
pub const TAKEN_ALONG: usize = 4;

/// The longest wait for its proof with which a job may be promised. The rest is for a smaller pool,
/// a failover and the commit.
pub fn longest_promise(time_left: Duration) -> Duration {
    time_left.saturating_sub(tally_timing::SLOWEST_ANSWER) / 5 * 4
}

/// The gateway chooses it, and never uses it again.
pub type JobId = u64;

#[derive(Clone)]
pub struct Job {
    pub id: JobId,
    pub intent: Intent,
    /// At most `MAX_SEALED_WITNESS_BYTES`.
    pub sealed_witness: Bytes,
    /// The header that the witness shows its inputs under, if it has any.
    pub anchor_height: Option<u64>,
    pub start: Start,
    /// From now to the caller's patience or the intent's deadline, whichever is sooner. The pool
    /// starts no proof that could not commit within it.
    pub time_left: Duration,
    /// How long the gateway has had this intent. A job that is proved again keeps its place by it.
    pub waited: Duration,
    /// How long the phone would take to prove it, if it can.
    pub own_proof: Option<Duration>,
    /// From an earlier refusal, or empty.
    pub ticket: Bytes,
    /// Whether it only makes a failure final, if its wallet says.
    pub is_void: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Prove it as soon as its turn comes.
    Now,
    /// Check it now, and prove it only after [`Command::Release`].
    Held,
}

#[derive(Clone, Debug)]
pub enum Command {
    Prove(Job),
    /// Lets a held job be proved. Release a chain's jobs in its order.
    Release(JobId),
    /// Asks for [`Event::Checked`] on a job that is not held.
    Check(JobId),
    /// A payment that has `waited` so long is built on this claim, which then takes the same place.
    Lift {
        job: JobId,
        waited: Duration,
    },
    /// Its phone may have left, so it is not to wait beyond its [`longest_promise`].
    Promise {
        job: JobId,
        /// As in [`Job`]. Its caller's patience may have grown since.
        time_left: Duration,
        /// The least time that a promised job which is built on it has left.
        needed_in: Option<Duration>,
    },
    /// Nobody wants the proof any more. Events already on their way may still name the job, and
    /// a bad witness that was found meanwhile is still reported.
    Withdraw(JobId),
    /// Bars the prover. To have the intent proved again, send a new job.
    BadProof(Maker),
    /// The newest block that the gateway knows. A dispatcher that is far behind it gets no jobs.
    Tip {
        height: u64,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The job found no free slot. `wait` runs from now to its proof. It may be said again.
    Queued {
        job: JobId,
        wait: Duration,
        /// Until it is due in the promised queue, or [`NEVER_FITS`]. A job joins only once it is checked.
        longest_wait: Duration,
    },
    /// The kernel accepts the witness. It may come unasked or twice, and a proof may overtake it.
    Checked {
        job: JobId,
    },
    /// Nobody has verified the proof yet. A held job gets one too if a copy of it was proved.
    Proved {
        job: JobId,
        reference: Reference,
        proof: Bytes,
        maker: Maker,
    },
    Refused {
        job: JobId,
        refusal: Refusal,
    },
    /// Comes several times a second.
    Outlook(Outlook),
}

/// The prover that made a proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Maker {
    pub dispatcher: u32,
    pub prover: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// How long a new payment would queue before its proof starts: zero in a calm pool. `None` if
    /// no dispatcher with a prover can be reached.
    pub wait: Option<Duration>,
    /// How long the pool needs for all that is queued, claims and voids too.
    pub backlog: Duration,
    /// The slots behind the dispatchers that this gateway uses.
    pub slots: u64,
    /// The newest block that any dispatcher knows, or `None` if none can be reached.
    pub height: Option<u64>,
    /// Over half of the dispatchers answer.
    pub reaches_most: bool,
    /// A round trip to the provers by the slowest dispatcher in use, behind the jobs on its links.
    /// It is zero while the pool works off an outage.
    pub delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub cause: Cause,
    /// For people. It never quotes the witness.
    pub message: String,
    pub retry_after: Duration,
    /// How long until the pool would have the proof, at its present size.
    pub expected_wait: Duration,
    /// A place in line, or empty.
    pub ticket: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    /// The queue is full, the phone can prove sooner, or several provers died on the job. It may come
    /// back, with the ticket if there is one.
    Full,
    /// Its time ran out before a proof could start. Another pool or a phone could still prove it.
    OutOfTime,
    /// The kernel refused the witness.
    BadWitness,
}

/// Keeps witnesses out of reach of a stray `{:?}`.
impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Job({}, {:?}, {:?})", self.id, self.intent, self.start)
    }
}
