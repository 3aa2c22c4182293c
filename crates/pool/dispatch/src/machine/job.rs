//! A job, and the stages that it passes through.

use std::time::Duration;

use aws_lc_rs::digest;
use bytes::Bytes;
use smallvec::SmallVec;
use tally_pool_link::wire::Sealed;
use tally_protocol::Intent;

use super::promised::Due;
use super::queue::Rank;
use super::{Applicant, Class, LinkId, Time};

/// What a job takes in the dispatcher's tables, beside its own bytes.
const OVERHEAD_BYTES: usize = 768;

/// Equal only for the same intent with the same witness, so that a stranger's witness under an
/// honest intent is another job.
pub type JobKey = u128;

/// The key that a task or an answer names.
pub fn key_of(bytes: &[u8]) -> JobKey {
    JobKey::from_le_bytes(bytes.try_into().unwrap_or_default())
}

/// An intent with one witness for it.
#[derive(Clone)]
pub struct Job {
    pub key: JobKey,
    pub sealed: Sealed,
    pub anchor_height: Option<u64>,
    /// The memory that it takes.
    pub bytes: usize,
}

impl Job {
    pub fn new(intent: &Intent, witness: Bytes, anchor_height: Option<u64>) -> Self {
        let mut hasher = digest::Context::new(&digest::SHA256);
        hasher.update(&intent.id().0);
        hasher.update(&[anchor_height.is_some().into()]);
        hasher.update(&anchor_height.unwrap_or(0).to_le_bytes());
        hasher.update(&witness);
        let intent = intent.bytes().clone();
        let sealed = Sealed { intent, witness };
        Self {
            key: key_of(&hasher.finish().as_ref()[..size_of::<JobKey>()]),
            bytes: sealed.bytes() + OVERHEAD_BYTES,
            sealed,
            anchor_height,
        }
    }
}

/// One gateway's request: its link, and its own number for the job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Call {
    pub link: LinkId,
    pub job: u64,
}

pub struct Request {
    pub job: Job,
    pub caller: Call,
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
    /// From an earlier refusal, or empty.
    pub ticket: Bytes,
}

/// A job that has been admitted.
pub(super) struct Entry {
    pub job: Job,
    pub applicant: Applicant,
    /// When the applicant first asked.
    pub asked: Time,
    pub arrival: u64,
    pub admitted: Time,
    /// The jobs before it when it was queued. A later count includes those of its burst that came after it.
    pub found_ahead: u64,
    /// A commit after this is too late.
    pub deadline: Time,
    /// With this, it is in the promised queue while it is queued.
    pub due: Option<Due>,
    /// Never empty.
    pub callers: SmallVec<[Call; 1]>,
    pub stage: Stage,
    /// A check runs beside any stage.
    pub check: Check,
    pub checks_sent: u8,
    /// Provers that were given it, in this admission or an earlier one.
    pub attempts: u8,
    /// Attempts that were taken back, as their failures were not its fault.
    pub pardons: u8,
    /// How often it has been given up.
    pub rounds: u8,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// It is being admitted or removed, and is in no index.
    Passing,
    /// Its anchor is newer than the last header, or the path to it is being fetched.
    Parked {
        anchor: u64,
        is_held: bool,
    },
    Held,
    Queued {
        class: Class,
        rank: Rank,
    },
    Started(Run),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Run {
    pub since: Time,
    /// Attempts that may still bring a proof.
    pub unanswered: u8,
    pub needs: Need,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    Answer,
    AnySlot,
    LiveProver,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Check {
    NotWanted,
    /// It waits in `unchecked`, unless it is parked.
    Wanted,
    Sent,
    Passed,
}

impl Entry {
    pub fn queued_as(&self) -> Option<(Class, Rank)> {
        match self.stage {
            Stage::Queued { class, rank } => Some((class, rank)),
            _ => None,
        }
    }

    pub fn run(&self) -> Option<Run> {
        match self.stage {
            Stage::Started(run) => Some(run),
            _ => None,
        }
    }

    pub fn run_mut(&mut self) -> Option<&mut Run> {
        match &mut self.stage {
            Stage::Started(run) => Some(run),
            _ => None,
        }
    }

    pub fn unanswered(&self) -> u8 {
        self.run().map_or(0, |run| run.unanswered)
    }
}
