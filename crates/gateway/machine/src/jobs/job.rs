//! One transaction under way, and how far it has got.

use std::time::{Duration, Instant};

use bytes::Bytes;
use smallvec::SmallVec;
use tally_api::Refusal;
use tally_pool_link::Maker;
use tally_proof::Proved;
use tally_protocol::{Reference, Reservation};
use tally_timing::PROOF;

use super::Unverified;
use crate::{
    Client,
    chain::ChainView,
    limits::{ACCEPT_AFTER, JOB_OVERHEAD_BYTES, ORDER_AGAIN, TICK},
    outbox::Asker,
    placed::{Placed, Slot},
};

/// What the sender gave besides the intent.
pub(crate) enum Source {
    SealedWitness(Box<SealedWitness>),
    Proof(Reference, Bytes),
}

pub(crate) struct SealedWitness {
    pub sealed: Bytes,
    pub anchor_height: Option<u64>,
    pub ticket: Bytes,
    pub own_proof_ms: u32,
}

impl SealedWitness {
    pub fn own_proof(&self) -> Option<Duration> {
        (self.own_proof_ms > 0).then(|| Duration::from_millis(self.own_proof_ms.into()))
    }
}

pub(crate) enum Stage {
    /// For a parent, a block or a replica's answer. It has cost nothing yet.
    Waiting {
        vetting: Vetting,
        /// The sender's own proof, made ready on its connection's core.
        unverified: Option<Box<Unverified>>,
        /// A promised job that met a passing trouble rests until then.
        not_before: Option<Instant>,
    },
    Pooled {
        turn: Turn,
        is_check_asked: bool,
    },
    Verifying {
        proof: Proof,
        /// Absent if the sender proved it.
        maker: Option<Maker>,
        /// Until it leaves for another core.
        unverified: Option<Box<Unverified>>,
    },
    Verified {
        proof: Proof,
        proved: Box<Proved>,
        order: Order,
    },
}

impl Stage {
    pub fn waiting(unverified: Option<Box<Unverified>>, not_before: Option<Instant>) -> Self {
        Self::Waiting {
            vetting: Vetting::NotAsked,
            unverified,
            not_before,
        }
    }
}

/// How near a job is to a prover.
#[derive(Clone, Copy)]
pub(crate) enum Turn {
    /// The pool checks it, and will prove it once [`Job::must_be_held`] is false.
    Held,
    /// Since then it is free to be proved. A job that finds a slot gets no quote.
    Asked(Instant),
    Quoted {
        ready_at: Instant,
        /// When it is due in the pool's promised queue.
        ready_by: Instant,
    },
}

/// What is known of who made a job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Author {
    Anyone,
    /// It came with a sound [`Pass`](tally_api::Pass).
    HasPass,
    /// A kernel or a proof has shown that the owner signed it.
    Owner,
}

/// What a job's callers last heard, if that matters to their next calls.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Told {
    Nothing,
    /// That it is queued, though it may yet be accepted. The next to ask hears so as soon as it is.
    OnlyQueued,
    /// To try another gateway. They are kept if they come back.
    TryElsewhere,
}

/// What a job's earlier tries have met.
#[derive(Default)]
pub(crate) struct Setbacks {
    /// It has had a proof that came to nothing.
    pub was_proved: bool,
    /// A control has stopped it, so its children wait until it has committed.
    pub was_stopped: bool,
    /// The pool has dropped it for want of time.
    pub has_lapsed: bool,
    pub attempts: u8,
    /// How often the pool has refused its witness since it was promised.
    pub refusals: u8,
}

/// Whether this gateway must see the job through, since its phone may have left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Promise {
    None,
    /// This run keeps its reservation. Times are on the chain clock.
    Kept {
        until: u64,
        /// The first end of a reservation that is built on it, if that is sooner.
        needed_by: Option<u64>,
    },
    /// From the journal of release 0.6.0, and not reserved yet.
    Inherited,
}

impl Promise {
    pub fn kept(until: u64, needed_by: u64) -> Self {
        let needed_by = (needed_by < until).then_some(needed_by);
        Self::Kept { until, needed_by }
    }
}

/// Whether a replica has said that a job's notes are unspent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Vetting {
    NotAsked,
    Asked,
    Over,
}

#[derive(Clone, Copy)]
pub(crate) struct Proof {
    pub reference: Reference,
    pub came: Instant,
}

/// A verified job's way into the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    /// It waits for its parent to be sent, or for a rival's fate.
    NotYet,
    /// For the next batch that there is credit for.
    Queued,
    Sent(Instant),
}

/// What is known of a job's account, beyond its row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Account {
    Unknown,
    /// It has no row, and the job is marked when that comes.
    Awaited,
    /// The job extends its state, and no block has changed that since it was looked up.
    Extended,
}

/// How firmly a job and its ancestors in the table lead on from the account's real state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lineage {
    Broken,
    /// Some of them may be a stranger's.
    Linked,
    /// All of them are the owner's.
    Owners,
    /// All of them are in batches, or this is the account's state itself.
    Sent,
}

/// What a job and its ancestors in the table give a child to stand on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ancestry {
    pub lineage: Lineage,
    /// None of them waits for its first proof or for a control to be lifted, so a child's proof
    /// would not have to wait long.
    pub is_moving: bool,
    /// Each has a checked witness, so can be proved again, and no rival that may win. Only then can
    /// a phone be told that it may leave.
    pub is_sure: bool,
    /// The pool should have each one's proof well within its time, whatever comes later.
    pub is_in_time: bool,
}

impl Ancestry {
    pub const NONE: Self = Self {
        lineage: Lineage::Broken,
        is_moving: false,
        is_sure: false,
        is_in_time: false,
    };
    /// The account's state itself.
    pub const FIRM: Self = Self {
        lineage: Lineage::Sent,
        is_moving: true,
        is_sure: true,
        is_in_time: true,
    };

    /// While the account has no row. A job on that is proved, but neither sent nor promised.
    pub fn blind(self) -> Self {
        Self {
            lineage: self.lineage.min(Lineage::Owners),
            is_sure: false,
            ..self
        }
    }

    /// Either of two copies of a parent will do, but a promise rests on one of them alone.
    pub fn or(self, other: Self) -> Self {
        let (is_sure, is_in_time) =
            (self.is_sure, self.is_in_time).max((other.is_sure, other.is_in_time));
        Self {
            lineage: self.lineage.max(other.lineage),
            is_moving: self.is_moving || other.is_moving,
            is_sure,
            is_in_time,
        }
    }
}

/// What a job's bytes count against, as its client's.
#[derive(Clone, Copy)]
pub(crate) enum Allowance {
    Waiting,
    Witnesses,
    /// Held until the transaction is in a batch, which is how a slow ledger closes the door.
    Submits,
}

/// What a caller has sent besides the intent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sent {
    /// It only asks for the outcome.
    Nothing,
    /// The job's had been checked already, and stands in for it.
    AnotherWitness,
    /// The job's own witness or proof.
    TheSource,
}

pub(crate) struct Waiter<C> {
    pub asker: Asker<C>,
    pub sent: Sent,
    /// From then on it is answered with "accepted".
    pub until: Option<Instant>,
    /// How long it would take to prove the job itself, if it can.
    pub own_proof: Option<Duration>,
    /// It came after [`Told::OnlyQueued`].
    pub is_owed: bool,
}

impl<C> Waiter<C> {
    pub fn is_sender(&self) -> bool {
        self.sent != Sent::Nothing
    }

    pub fn has_waited(&self, now: Instant) -> bool {
        self.until.is_some_and(|at| at <= now + TICK)
    }
}

pub(crate) struct Job<C> {
    pub intent: Placed,
    pub source: Source,
    pub stage: Stage,
    pub account: Account,
    pub promise: Promise,
    /// When the last order about it was made: for its reservation, or to contest a rival's. With its end as of then.
    pub ordered: Option<(Instant, u64)>,
    /// What its children stand on.
    pub ancestry: Ancestry,
    pub author: Author,
    pub setbacks: Setbacks,
    pub told: Told,
    pub waiters: SmallVec<[Waiter<C>; 1]>,
    pub client: Client,
    pub arrived: Instant,
    /// The newest block that the gateway or its first caller had then.
    pub came_at: u64,
    /// Its place in the pool's queue: when it came to the first gateway that held it.
    pub queued_since: Instant,
    /// A payment is built on this claim, and this is the payment's place.
    pub lifted_to: Option<Instant>,
    pub patience_ends: Instant,
    pub bytes: usize,
    pub charged: Option<Allowance>,
}

impl<C> Job<C> {
    pub fn new(
        intent: Placed,
        source: Source,
        client: Client,
        [arrived, patience_ends]: [Instant; 2],
        came_at: u64,
    ) -> Self {
        let witness_bytes = match &source {
            Source::SealedWitness(witness) => witness.sealed.len(),
            Source::Proof(..) => 0,
        };
        Self {
            bytes: JOB_OVERHEAD_BYTES + intent.bytes().len() + witness_bytes,
            charged: None,
            intent,
            source,
            stage: Stage::waiting(None, None),
            account: Account::Unknown,
            ancestry: Ancestry::NONE,
            author: Author::Anyone,
            setbacks: Setbacks::default(),
            told: Told::Nothing,
            waiters: SmallVec::new(),
            client,
            arrived,
            queued_since: arrived,
            lifted_to: None,
            came_at,
            ordered: None,
            promise: Promise::None,
            patience_ends,
        }
    }

    pub fn slot(&self) -> Slot {
        self.intent.slot
    }

    pub fn witness(&self) -> Option<&SealedWitness> {
        match &self.source {
            Source::SealedWitness(witness) => Some(witness),
            Source::Proof(..) => None,
        }
    }

    /// Once it has left `Stage::Waiting`.
    pub fn allowance(&self) -> Allowance {
        match self.source {
            Source::SealedWitness(_) => Allowance::Witnesses,
            Source::Proof(..) => Allowance::Submits,
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting { .. })
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        matches!(self.stage, Stage::Waiting { not_before, .. } if not_before > Some(now))
    }

    pub fn is_pooled(&self) -> bool {
        matches!(self.stage, Stage::Pooled { .. })
    }

    pub fn is_owners(&self) -> bool {
        self.author == Author::Owner
    }

    pub fn turn(&self) -> Option<Turn> {
        match self.stage {
            Stage::Pooled { turn, .. } => Some(turn),
            _ => None,
        }
    }

    /// What it takes of the stages behind the gateway.
    pub fn weight(&self) -> usize {
        crate::gate::weight_of_jobs(1, self.intent.bytes().len())
    }

    /// As far as the gateway knows, nothing keeps it from a prover.
    pub fn is_being_proved(&self) -> bool {
        matches!(self.turn(), Some(Turn::Asked(_)))
    }

    /// It has a proof, or the pool may be making one.
    pub fn has_started(&self) -> bool {
        !self.is_waiting() && !matches!(self.turn(), Some(Turn::Held))
    }

    /// No proof is spent on what may be a stranger's child. Nor is a second one while the ancestors
    /// stand still: it would expire as the first did, and take a slot that they need.
    pub fn must_be_held(&self, parents: Ancestry) -> bool {
        parents.lineage < Lineage::Owners || (self.setbacks.was_proved && !parents.is_moving)
    }

    /// What its children stand on, given what it stands on itself.
    pub fn ancestry_on(&self, parents: Ancestry, is_contested: bool, is_in_time: bool) -> Ancestry {
        let lineage = match self.stage {
            _ if self.is_sent() && !self.setbacks.was_stopped => Lineage::Sent,
            _ if self.is_owners() => Lineage::Owners,
            Stage::Waiting { .. } => Lineage::Broken,
            _ => Lineage::Linked,
        };
        // Second proofs keep their early places, so a chain's are made side by side.
        let is_proved = self.proof().is_some() || (self.setbacks.was_proved && self.has_started());
        Ancestry {
            lineage: lineage.min(parents.lineage),
            is_moving: parents.is_moving && is_proved && !self.setbacks.was_stopped,
            is_sure: parents.is_sure
                && self.is_owners()
                && self.witness().is_some()
                && !is_contested,
            is_in_time: parents.is_in_time && is_in_time,
        }
    }

    pub fn is_asking(&self) -> bool {
        self.account == Account::Awaited
            || matches!(
                self.stage,
                Stage::Waiting {
                    vetting: Vetting::Asked,
                    ..
                }
            )
    }

    pub fn ready_at(&self) -> Option<Instant> {
        match self.turn()? {
            Turn::Quoted { ready_at, .. } => Some(ready_at),
            _ => None,
        }
    }

    /// Whether the pool should have its proof within `most`.
    pub fn is_proved_within(&self, now: Instant, most: Duration) -> bool {
        self.wait_for_proof(now) <= most
            && !matches!(self.turn(), Some(Turn::Quoted { ready_by, .. }) if ready_by > now + most)
    }

    pub fn is_unlifted_claim(&self) -> bool {
        self.intent.is_claim && self.lifted_to.is_none()
    }

    /// The pool has only just been asked to prove it, and may yet say that it is far back.
    pub fn may_be_quoted_soon(&self, now: Instant) -> bool {
        matches!(self.turn(), Some(Turn::Asked(since)) if now + TICK < since + ACCEPT_AFTER)
    }

    /// A proof that is overdue is expected to be so for as long again.
    pub fn wait_for_proof(&self, now: Instant) -> Duration {
        let due = match self.turn() {
            Some(Turn::Asked(since)) => since + PROOF,
            _ => self.ready_at().unwrap_or(now),
        };
        (due.max(now) - due.min(now)).max(PROOF)
    }

    pub fn proof(&self) -> Option<&Proof> {
        match &self.stage {
            Stage::Verifying { proof, .. } | Stage::Verified { proof, .. } => Some(proof),
            _ => None,
        }
    }

    pub fn reference(&self) -> Option<&Reference> {
        match &self.source {
            Source::SealedWitness(_) => self.proof().map(|proof| &proof.reference),
            Source::Proof(reference, _) => Some(reference),
        }
    }

    pub fn proved(&self) -> Option<&Proved> {
        match &self.stage {
            Stage::Verified { proved, .. } => Some(proved),
            _ => None,
        }
    }

    pub fn order(&self) -> Order {
        match self.stage {
            Stage::Verified { order, .. } => order,
            _ => Order::NotYet,
        }
    }

    pub fn set_order(&mut self, new: Order) {
        if let Stage::Verified { order, .. } = &mut self.stage {
            *order = new;
        }
    }

    pub fn is_sent(&self) -> bool {
        matches!(self.order(), Order::Sent(_))
    }

    pub fn is_promised(&self) -> bool {
        self.promise != Promise::None
    }

    /// A claim that no payment is built on, which gives way to a payment for its nonce.
    pub fn may_yield(&self) -> bool {
        self.is_unlifted_claim() && !self.is_promised() && !self.is_sent()
    }

    /// Until its deadline or the end of its patience, whichever is first.
    pub fn time_left(&self, chain: &ChainView, now: Instant) -> Duration {
        let to_deadline = chain.time_until(now, self.intent.deadline);
        to_deadline.min(self.patience_ends.duration_since(now))
    }

    /// The same moment, on the chain clock.
    pub fn ends_at(&self, chain: &ChainView, now: Instant) -> u64 {
        let patience_ms = (self.patience_ends - now).as_millis() as u64;
        (self.intent.deadline).min(chain.clock_ms(now).saturating_add(patience_ms))
    }

    /// Whether to make an order about it now, since the last has had its time or fell short. That is then noted.
    pub fn orders_now(&mut self, chain: &ChainView, now: Instant) -> bool {
        let ends = self.ends_at(chain, now);
        let is_due = (self.ordered)
            .is_none_or(|(at, until)| now >= at + ORDER_AGAIN || !lasts_until(until, ends));
        self.ordered = is_due.then_some((now, ends)).or(self.ordered);
        is_due
    }

    pub fn needed_by(&self) -> Option<u64> {
        match self.promise {
            Promise::Kept { needed_by, .. } => needed_by,
            _ => None,
        }
    }

    pub fn came_after(&self, reservation: &Reservation) -> bool {
        self.came_at >= reservation.granted_at
    }

    pub fn has_sender(&self) -> bool {
        self.waiters.iter().any(|waiter| waiter.is_sender())
    }

    /// What the sender of `new` is to this job, if that asks for nothing more. Until the kernel has accepted
    /// a witness, only the same bytes do, so a stranger's witness never stands in for the owner's.
    pub fn covers(&self, new: &Self) -> Option<Sent> {
        match (&self.source, &new.source) {
            _ if self.intent.id() != new.intent.id() => None,
            (Source::SealedWitness(ours), Source::SealedWitness(theirs)) => {
                match (&ours.sealed, ours.anchor_height) == (&theirs.sealed, theirs.anchor_height) {
                    true => Some(Sent::TheSource),
                    false => self.is_owners().then_some(Sent::AnotherWitness),
                }
            }
            (Source::Proof(at, ours), Source::Proof(their_at, theirs)) => {
                ((at, ours) == (their_at, theirs)).then_some(Sent::TheSource)
            }
            _ => None,
        }
    }

    /// Whether this job's refusal is true of a call that `sent` this. A lasting one judges the witness or the
    /// proof. One that passes is about the intent, once that is known to be no stranger's copy.
    pub fn shares_refusal(&self, sent: Sent, refusal: &Refusal) -> bool {
        sent == Sent::TheSource || (self.is_owners() && refusal.cause().is_temporary())
    }
}

/// On the chain clock, which gateways know only roughly. A promise leaves more than this to spare.
pub(super) fn lasts_until(end: u64, wanted: u64) -> bool {
    end.saturating_add(ACCEPT_AFTER.as_millis() as u64) >= wanted
}
