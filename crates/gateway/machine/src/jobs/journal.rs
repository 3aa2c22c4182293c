//! Promised jobs are on the gateway's disk before anyone hears "accepted", so that they outlive a
//! restart of every gateway. So are the copies that it keeps for others, since their gateway may not
//! come back from that. No other job is written.
//!
//! The journal is a set of numbered segments. Each is written once, with the jobs that were promised
//! while the one before was being written, and is deleted when they have all ended.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::{Duration, Instant},
};

use tally_api::pb::{JobCopy, JournalSegment};
use tally_timing::RETRY_PAUSE;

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

/// Delete the obsolete segments, and then try once to make the new one durable under its number.
pub struct JournalWrite {
    pub segment: Option<(u64, JournalSegment)>,
    pub obsolete: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Journal {
    /// Promised jobs that no segment has.
    unwritten: BTreeSet<JobId>,
    /// How many jobs, in the table, dormant or in `recovered`, need each segment.
    needs: BTreeMap<u64, usize>,
    /// Segments whose count has been zero. It rises again if the job was only started anew.
    emptied: BTreeSet<u64>,
    /// The old segments of jobs that are to be written again, or may be, which need them until then.
    replaced: Vec<u64>,
    last_segment: u64,
    /// The last write failed, and the next is due then.
    retry_at: Option<Instant>,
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
        self.replaced.extend(job.segment.take());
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
        self.retry_at.is_some()
            || (self.writing.as_ref()).is_some_and(|(since, _)| now >= *since + PEER_SILENCE)
    }

    /// Whether any promised job has yet to end.
    pub fn has_jobs(&self) -> bool {
        !self.unwritten.is_empty() || self.needs.values().any(|it| *it > 0)
    }

    /// Jobs wait for the first block, and no peer is known to have them.
    pub fn holds_recovered(&self) -> bool {
        !self.recovered.is_empty()
    }

    fn open(&mut self, segment: u64, jobs: usize) {
        self.last_segment = segment;
        self.needs.insert(segment, jobs);
        self.emptied.insert(segment);
    }

    /// Call it while no write is under way.
    fn take_obsolete(&mut self) -> Vec<u64> {
        if self.unwritten.is_empty() {
            mem::take(&mut self.replaced)
                .into_iter()
                .for_each(|it| self.release(it));
        }
        let mut obsolete = Vec::from_iter(mem::take(&mut self.emptied));
        obsolete.retain(|it| self.needs[it] == 0 && self.needs.remove(it).is_some());
        obsolete
    }
}

impl<C: Caller> Jobs<C> {
    pub fn recover(&mut self, number: u64, segment: JournalSegment) {
        let journal = &mut self.journal;
        assert!(journal.writing.is_none() && number > journal.last_segment);
        journal.open(number, segment.jobs.len());
        let jobs = segment.jobs.into_iter();
        (journal.recovered).extend(jobs.map(|it| (number, segment.clock_ms, it)));
        self.peers.is_recovering = journal.holds_recovered();
    }

    /// Takes up some of the recovered jobs. True if more are left.
    pub(super) fn resume(&mut self, chain: Option<&Chain>, out: &mut Outbox<C>) -> bool {
        // Only a block tells how much time they have left. A gateway that is stopping cannot wait for one.
        if chain.is_none() && !self.peers.is_leaving() {
            return false;
        }
        for _ in 0..TAKEN_UP_AT_ONCE {
            let Some((segment, written, mut copy)) = self.journal.recovered.pop_front() else {
                self.peers.is_recovering &= chain.is_none();
                return false;
            };
            let since = chain.map_or(0, |it| clock_ms(it, out.now).saturating_sub(written));
            let since = millis(Duration::from_millis(since));
            copy.waited_ms = copy.waited_ms.saturating_add(since);
            copy.time_left_ms = copy.time_left_ms.saturating_sub(since);
            let sleeper = Sleeper::new(out.now, copy).filter(|it| it.ends > out.now);
            let id = sleeper.and_then(|it| self.take_up(out, &it, Some(segment)));
            // Its account may have to be read first, and peers are not to promise its nonce meanwhile.
            if let Some((chain, id)) = chain.zip(id)
                && !self.table[id].intent.is_claim
            {
                self.hold_line(chain, out.now, id);
            }
            match id {
                Some(_) => self.journal.release(segment),
                // The table may have had it already, in no segment.
                None => self.journal.replaced.push(segment),
            }
        }
        true
    }

    pub fn poll_journal(&mut self, chain: &Chain, now: Instant) -> Option<JournalWrite> {
        let journal = &mut self.journal;
        let mut has_copies = false;
        for (dormant, _) in self.peers.dormant() {
            (dormant.released.drain(..)).for_each(|it| journal.release(it));
            has_copies |= dormant.has_unwritten();
        }
        if journal.writing.is_some() || journal.retry_at > Some(now) {
            return None;
        }
        let obsolete = journal.take_obsolete();
        // After a failure even an empty segment is written, since nothing else shows that the disk is well.
        let has_segment = !journal.unwritten.is_empty() || has_copies || journal.retry_at.is_some();
        if !has_segment && obsolete.is_empty() {
            return None;
        }
        journal.last_segment += 1;
        let (number, mut ids, mut jobs, mut bytes) = (journal.last_segment, vec![], vec![], 0);
        if has_segment {
            journal.open(number, 0);
        }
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
        let mut room = SEGMENT_BYTES.saturating_sub(bytes);
        for (dormant, _) in self.peers.dormant() {
            jobs.extend(dormant.start_write(now, &mut room));
        }
        journal.writing = Some((now, ids));
        let clock_ms = clock_ms(chain, now);
        Some(JournalWrite {
            segment: has_segment.then_some((number, JournalSegment { clock_ms, jobs })),
            obsolete,
        })
    }

    pub fn journal_written(&mut self, chain: Option<&Chain>, out: &mut Outbox<C>) {
        let (_, ids) = self.journal.writing.take().expect("a write was asked for");
        self.journal.retry_at = None;
        let segment = self.journal.last_segment;
        let copies = self.peers.copies_written(out.now, segment);
        (self.journal.needs.entry(segment)).and_modify(|it| *it += copies);
        if let Some(chain) = chain {
            ids.into_iter().for_each(|id| self.accept(chain, out, id));
        }
    }

    pub fn journal_failed(&mut self, now: Instant) {
        let journal = &mut self.journal;
        (journal.writing, journal.retry_at) = (None, Some(now + RETRY_PAUSE));
        for id in self.table.ids() {
            let job = &mut self.table[id];
            if let Some(segment) = job.segment.take_if(|it| *it == journal.last_segment) {
                journal.release(segment);
                journal.enter(id, job);
            }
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
