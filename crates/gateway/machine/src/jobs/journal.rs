//! Promised jobs are on the gateway's disk before anyone hears "accepted", so that they outlive a
//! restart of every gateway. No other job is written.
//!
//! The journal is a set of numbered segments. Each is written once, with the jobs that were promised
//! while the one before was being written, and is deleted when they have all ended.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::{Duration, Instant},
};

use tally_api::pb::{JobCopy, JournalSegment};

use super::{JobId, Jobs, job::Job, standby::copy_of};
use crate::{
    Caller,
    chain::Chain,
    limits::{PEER_SILENCE, TAKEN_UP_AT_ONCE},
    offers::millis,
    outbox::Outbox,
    peers::Sleeper,
};

/// A disk takes this in a few hundredths of a second.
const SEGMENT_BYTES: usize = 16 << 20;

/// Make the segment durable under its number, and then delete the obsolete ones.
#[derive(Clone)]
pub struct JournalWrite {
    pub segment: Option<(u64, JournalSegment)>,
    pub obsolete: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Journal {
    /// Promised jobs that no segment has.
    unwritten: BTreeSet<JobId>,
    /// How many jobs, in the table or in `recovered`, need each segment.
    needs: BTreeMap<u64, usize>,
    /// Segments whose count has been zero. It rises again if the job was only started anew.
    emptied: BTreeSet<u64>,
    last_segment: u64,
    /// Since when `last_segment` has been on its way to the disk, and its jobs.
    writing: Option<(Instant, Vec<JobId>)>,
    /// What an earlier run left: each job with its segment, and the chain clock when that was written.
    recovered: VecDeque<(u64, u64, JobCopy)>,
}

impl Journal {
    /// The job has come into the table.
    pub fn enter<C>(&mut self, id: JobId, job: &Job<C>) {
        match job.segment {
            Some(segment) => *self.needs.entry(segment).or_default() += 1,
            None => self.unwritten.extend(job.is_promised().then_some(id)),
        }
    }

    pub fn leave<C>(&mut self, id: JobId, job: &Job<C>) {
        match job.segment {
            Some(segment) => self.release(segment),
            None => _ = self.unwritten.remove(&id),
        }
    }

    /// Has the job written, or written again.
    pub fn record<C>(&mut self, id: JobId, job: &mut Job<C>) {
        self.leave(id, job);
        job.segment = None;
        self.enter(id, job);
    }

    fn release(&mut self, segment: u64) {
        let count = self.needs.get_mut(&segment).expect("it was counted");
        *count -= 1;
        self.emptied.extend((*count == 0).then_some(segment));
    }

    pub fn has<C>(&self, job: &Job<C>) -> bool {
        (job.segment).is_some_and(|it| it < self.last_segment || self.writing.is_none())
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        (self.writing.as_ref()).is_some_and(|(since, _)| now >= *since + PEER_SILENCE)
    }
}

impl<C: Caller> Jobs<C> {
    pub fn recover(&mut self, number: u64, segment: JournalSegment) {
        let journal = &mut self.journal;
        assert!(journal.writing.is_none() && number > journal.last_segment);
        journal.last_segment = number;
        journal.needs.insert(number, segment.jobs.len());
        let jobs = segment.jobs.into_iter();
        (journal.recovered).extend(jobs.map(|it| (number, segment.clock_ms, it)));
    }

    /// Takes up some of the recovered jobs. True if more are left.
    pub(super) fn resume(&mut self, chain: &Chain, out: &mut Outbox<C>) -> bool {
        for _ in 0..TAKEN_UP_AT_ONCE {
            let Some((segment, written, mut copy)) = self.journal.recovered.pop_front() else {
                return false;
            };
            let since = clock_ms(chain, out.now).saturating_sub(written);
            let since = millis(Duration::from_millis(since));
            copy.waited_ms = copy.waited_ms.saturating_add(since);
            copy.time_left_ms = copy.time_left_ms.saturating_sub(since);
            if let Some(sleeper) = Sleeper::new(out.now, copy).filter(|it| it.ends > out.now) {
                self.take_up(out, &sleeper, Some(segment));
            }
            self.journal.release(segment);
        }
        true
    }

    pub fn poll_journal(&mut self, chain: &Chain, now: Instant) -> Option<JournalWrite> {
        let journal = &mut self.journal;
        if journal.writing.is_some() || journal.unwritten.len() + journal.emptied.len() == 0 {
            return None;
        }
        journal.last_segment += 1;
        let (number, mut ids, mut jobs, mut bytes) = (journal.last_segment, vec![], vec![], 0);
        while bytes < SEGMENT_BYTES
            && let Some(id) = journal.unwritten.pop_first()
        {
            let job = &mut self.table[id];
            job.segment = Some(number);
            journal.enter(id, job);
            bytes += job.bytes;
            jobs.push(copy_of(Some(chain), now, job));
            ids.push(id);
        }
        journal.writing = Some((now, ids));
        // A job that is to be written again needs its old segment until then.
        let mut obsolete = Vec::new();
        if journal.unwritten.is_empty() {
            obsolete.extend(mem::take(&mut journal.emptied));
            obsolete.retain(|it| journal.needs[it] == 0 && journal.needs.remove(it).is_some());
        }
        let clock_ms = clock_ms(chain, now);
        Some(JournalWrite {
            segment: (!jobs.is_empty()).then_some((number, JournalSegment { clock_ms, jobs })),
            obsolete,
        })
    }

    pub fn journal_written(&mut self, chain: Option<&Chain>, out: &mut Outbox<C>) {
        let (_, ids) = self.journal.writing.take().expect("a write was asked for");
        if let Some(chain) = chain {
            ids.into_iter().for_each(|id| self.accept(chain, out, id));
        }
    }

    /// Whether the disk has the job and its ancestors, without which it cannot commit.
    pub(super) fn is_durable(&self, id: JobId) -> bool {
        self.line(id).all(|it| self.journal.has(&self.table[it]))
    }
}

/// No date is used, since a machine that has lost power may come back with a wrong one.
fn clock_ms(chain: &Chain, now: Instant) -> u64 {
    (chain.tip().clock_ms).saturating_add(millis(now - chain.tip_came).into())
}
