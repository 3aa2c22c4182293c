//! What a gateway of release 0.6.0 has promised, with no reservation. This file can go with that upgrade.
//!
//! Such a gateway kept its promises in a journal, and had claims yield to them by telling every other gateway.
//! So this one runs the jobs of its folder's journal, and sends no claim while any gateway has such promises.

use std::time::{Duration, Instant};

use tally_api::pb::{JournalSegment, StoredJob};

use super::{
    Jobs,
    job::{Job, Promise},
};
use crate::{
    Caller,
    chain::ChainView,
    limits::{DEBT_REVIEW_PERIOD, LONGEST_JOB},
    outbox::Outbox,
    placed::Slot,
};

/// The first that has reservations.
pub const RESERVING_RELEASE: u16 = 7;

#[derive(Default)]
pub(crate) struct Inherited {
    /// Until the first block, which alone tells how much time their jobs have left.
    pub segments: Vec<JournalSegment>,
    /// Of the jobs that have neither ended nor been reserved.
    slots: Vec<Slot>,
    next_review: Option<Instant>,
    /// Another gateway has such promises, or may have.
    pub others_have_some: bool,
}

impl Inherited {
    pub fn has_any(&self) -> bool {
        !self.segments.is_empty() || !self.slots.is_empty()
    }
}

impl<C: Caller> Jobs<C> {
    pub fn inherit(&mut self, chain: &ChainView, out: &mut Outbox<C>) {
        let (now, ms) = (out.now, |ms: u32| Duration::from_millis(ms.into()));
        // A job may have been written again with more patience.
        for segment in std::mem::take(&mut self.inherited.segments)
            .into_iter()
            .rev()
        {
            let since = Duration::from_millis(chain.clock_ms(now).saturating_sub(segment.clock_ms));
            for copy in segment
                .jobs
                .into_iter()
                .filter(|it| ms(it.time_left_ms) > since)
            {
                let stored = StoredJob {
                    intent: copy.intent,
                    sealed_witness: copy.sealed_witness,
                    anchor_height: copy.anchor_height,
                };
                let Some(job) = self.stored_job(chain, now, stored) else {
                    continue;
                };
                let waited = (ms(copy.waited_ms) + since).min(LONGEST_JOB);
                self.inherited.slots.push(job.slot());
                let job = Job {
                    promise: Promise::Inherited,
                    queued_since: now.checked_sub(waited).unwrap_or(now),
                    patience_ends: now + (ms(copy.time_left_ms) - since),
                    ..job
                };
                self.take_up(out, job);
            }
        }
    }

    pub(super) fn review_inherited(&mut self, now: Instant) {
        if self.inherited.next_review <= Some(now) {
            self.inherited.next_review = Some(now + DEBT_REVIEW_PERIOD);
            let table = &self.table;
            let is_open = |it: &Slot| table.at(it).any(|it| it.1.promise == Promise::Inherited);
            self.inherited.slots.retain(is_open);
        }
    }

    /// Whether the job could take the nonce of such a promise.
    pub(super) fn yields_to_inherited(&self, chain: &ChainView, job: &Job<C>) -> bool {
        let Inherited {
            slots,
            others_have_some,
            ..
        } = &self.inherited;
        let has_rival =
            || (self.table.at(&job.slot())).any(|it| it.1.promise == Promise::Inherited);
        job.may_yield()
            && ((*others_have_some && chain.requirements.least_release < RESERVING_RELEASE)
                || (!slots.is_empty() && has_rival()))
    }
}
