//! The proved jobs that wait for a batch, in the order in which they get the credit.
//!
//! An account has one job here at a time, so accounts share the credit by bytes. That alone would let a
//! payroll take all of a block's credit as the block opens, and the payments that are proved a moment
//! later would miss it. So a large job also waits until it fits beside them. See `journal/payrolls.md`.
//! A promised job goes before all those, since nobody is there to send it again.

use std::{collections::VecDeque, time::Instant};

use tally_turns::{LastTurn, Turns};

use super::JobId;
use crate::limits::{LARGE_JOB_BYTES, LONGEST_LARGE_WAIT};

/// Smaller jobs count as this large, and so go in the order in which they came. A job of twice the others'
/// size waits for the whole queue twice.
const USUAL_BYTES: usize = 4 << 10;

/// Each job comes with its size. Some have ended since.
#[derive(Default)]
pub(super) struct ToSend {
    promised: VecDeque<(JobId, usize)>,
    turns: Turns<(JobId, usize)>,
    /// Large jobs whose turn has come.
    large: VecDeque<(JobId, usize)>,
    /// From then on the first of those goes whether it fits or not.
    large_is_due: Option<Instant>,
    bytes: usize,
}

impl ToSend {
    pub fn len(&self) -> usize {
        self.promised.len() + self.turns.len() + self.large.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn holds_large(&self) -> bool {
        !self.large.is_empty()
    }

    pub fn push(&mut self, id: JobId, bytes: usize) {
        self.bytes += bytes;
        (self.turns).push(
            &mut LastTurn::default(),
            bytes.max(USUAL_BYTES),
            (id, bytes),
        );
    }

    pub fn push_promised(&mut self, id: JobId, bytes: usize) {
        self.bytes += bytes;
        self.promised.push_back((id, bytes));
    }

    /// `spare` is the credit that no small job is expected to need.
    pub fn peek(&mut self, now: Instant, spare: usize) -> Option<JobId> {
        if let Some((id, _)) = self.promised.front() {
            return Some(*id);
        }
        while (self.turns.peek()).is_some_and(|(_, bytes)| bytes > LARGE_JOB_BYTES) {
            self.large.extend(self.turns.pop());
        }
        let large = self.large.front().copied();
        let large = large.filter(|(_, bytes)| *bytes <= spare || self.large_is_due <= Some(now));
        large.or(self.turns.peek()).map(|(id, _)| id)
    }

    /// Takes out the job that [`Self::peek`] has just named.
    pub fn pop(&mut self, now: Instant, id: JobId) {
        if let Some((_, bytes)) = self.promised.pop_front() {
            self.bytes -= bytes;
            return;
        }
        let large = self.large.pop_front_if(|(first, _)| *first == id);
        if large.is_some() {
            self.large_is_due = Some(now + LONGEST_LARGE_WAIT);
        }
        self.bytes -= large.or_else(|| self.turns.pop()).map_or(0, |it| it.1);
    }

    pub fn retain(&mut self, keep: impl Fn(JobId) -> bool) {
        let mut keep = |(id, bytes)| {
            let is_kept = keep(id);
            self.bytes -= if is_kept { 0 } else { bytes };
            is_kept
        };
        self.turns.retain(&mut keep);
        self.promised.retain(|it| keep(*it));
        self.large.retain(|it| keep(*it));
    }
}
