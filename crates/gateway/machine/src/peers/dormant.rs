//! One other gateway's accepted jobs, kept in case it fails. They are not even decoded until then.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tally_api::pb::JobCopy;
use tally_protocol::{Intent, NetworkId};

use crate::{
    accounts::{AccountKey, State, key_of},
    jobs::JobId,
    limits::{DORMANT_OVERHEAD_BYTES, LONGEST_JOB},
    offers::millis,
    placed::{Placed, Slot},
};

pub(crate) struct Sleeper {
    pub copy: JobCopy,
    slot: Slot,
    /// Its gateway's number for the last copy of it.
    copy_number: u64,
    pub queued_since: Instant,
    pub ends: Instant,
    /// Its intent's, which is read only once the chain clock has leapt. Until then `ends` is as good.
    deadline: OnceCell<u64>,
    /// The job that it became, unless the table had it already.
    pub job: Option<JobId>,
    /// The journal's, which has it.
    segment: Option<u64>,
}

impl Sleeper {
    /// `None` if it is no job.
    pub fn new(now: Instant, copy: JobCopy) -> Option<Self> {
        let (account, nonce) = Intent::peek(&copy.intent).ok()?;
        let span = |ms: u32| Duration::from_millis(ms.into()).min(LONGEST_JOB);
        Some(Self {
            slot: (key_of(&account), nonce),
            copy_number: 0,
            queued_since: now.checked_sub(span(copy.waited_ms)).unwrap_or(now),
            ends: now + span(copy.time_left_ms),
            copy,
            deadline: OnceCell::new(),
            job: None,
            segment: None,
        })
    }

    fn deadline(&self, network: &NetworkId) -> u64 {
        let read =
            || Intent::decode(network, self.copy.intent.clone()).map_or(0, |it| it.deadline());
        *self.deadline.get_or_init(read)
    }

    /// With no witness it cannot be taken up.
    fn has_ended(&self) -> bool {
        self.copy.sealed_witness.is_empty()
    }
}

/// Sleepers are numbered as they come, so parents wake before their children. One stays after it
/// has woken, since its gateway may come back.
#[derive(Default)]
pub(crate) struct Dormant {
    sleepers: BTreeMap<u64, Sleeper>,
    /// A nonce may have rivals, and copies from several runs.
    by_slot: BTreeSet<(Slot, u64)>,
    /// Those of the present run, by `copy_number`.
    by_copy: HashMap<u64, u64>,
    next: u64,
    /// Those below it are from a run that has ended.
    orphans_below: u64,
    awake_below: u64,
    swept_below: u64,
    /// The tip's chain clock, if that has ever leapt.
    pub leapt_to: Option<u64>,
    bytes: usize,
    /// Copies that the disk lacks: each one's `copy_number`, or 0 if of an earlier run, and its sleeper.
    unwritten: VecDeque<(u64, u64)>,
    /// How many of those are in the journal's last write.
    writing: usize,
    /// A segment for each sleeper that no longer needs it.
    pub released: Vec<u64>,
}

pub(super) fn size(copy: &JobCopy) -> usize {
    DORMANT_OVERHEAD_BYTES + copy.intent.len() + copy.sealed_witness.len()
}

impl Dormant {
    pub(super) fn len(&self) -> usize {
        self.sleepers.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn has(&self, intent: &Placed) -> bool {
        let is_it = |it: &Sleeper| !it.has_ended() && it.copy.intent == intent.bytes();
        self.at(intent.slot).any(|it| is_it(&self.sleepers[&it]))
    }

    /// False if it is no job.
    pub(super) fn keep(&mut self, now: Instant, copy_number: u64, copy: JobCopy) -> bool {
        let Some(sleeper) = Sleeper::new(now, copy) else {
            return false;
        };
        let (slot, ends, copy) = (sleeper.slot, sleeper.ends, &sleeper.copy);
        let latest = (self.at(slot).next_back()).filter(|it| *it >= self.orphans_below);
        if let Some(number) = latest
            && let Some(known) = self.sleepers.get_mut(&number)
            && !known.has_ended()
            && known.copy.intent == copy.intent
        {
            known.ends = known.ends.max(ends);
            self.by_copy.remove(&known.copy_number);
            self.by_copy.insert(copy_number, number);
            known.copy_number = copy_number;
            self.unwritten.push_back((copy_number, number));
            return true;
        }
        self.bytes += size(copy);
        self.by_slot.insert((slot, self.next));
        self.by_copy.insert(copy_number, self.next);
        self.unwritten.push_back((copy_number, self.next));
        self.sleepers.insert(
            self.next,
            Sleeper {
                copy_number,
                ..sleeper
            },
        );
        self.next += 1;
        true
    }

    pub(super) fn orphan_all(&mut self) {
        self.orphans_below = self.next;
        self.by_copy.clear();
        self.unwritten.iter_mut().for_each(|it| it.0 = 0);
    }

    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// The last copy that the disk has with all before it, unless it has every one.
    pub(super) fn written(&self) -> Option<u64> {
        self.unwritten.front().map(|it| it.0.saturating_sub(1))
    }

    /// Copies for the journal, until they have used up the `room` for bytes.
    pub fn start_write(&mut self, now: Instant, room: &mut usize) -> Vec<JobCopy> {
        let mut copies = Vec::new();
        self.writing = 0;
        while *room > 0
            && let Some((_, number)) = self.unwritten.get(self.writing)
        {
            self.writing += 1;
            if let Some(sleeper) = self.sleepers.get(number).filter(|it| !it.has_ended()) {
                *room = room.saturating_sub(size(&sleeper.copy));
                copies.push(JobCopy {
                    waited_ms: millis(now - sleeper.queued_since),
                    time_left_ms: millis(sleeper.ends - now),
                    ..sleeper.copy.clone()
                });
            }
        }
        copies
    }

    /// Those are on the disk. Returns how many still need their segment, if there were any.
    pub(super) fn end_write(&mut self, segment: u64) -> Option<usize> {
        let (count, mut kept) = (std::mem::take(&mut self.writing), 0);
        for (_, number) in self.unwritten.drain(..count) {
            if let Some(sleeper) = self.sleepers.get_mut(&number).filter(|it| !it.has_ended()) {
                self.released.extend(sleeper.segment.replace(segment));
                kept += 1;
            }
        }
        (count > 0).then_some(kept)
    }

    /// A later copy of the same job outlives this word. Word of its descendants may be lost, so while
    /// there may be some its intent stays, by which a sweep finds them.
    pub(super) fn end(&mut self, copy_number: u64) {
        let Some(number) = self.by_copy.remove(&copy_number) else {
            return;
        };
        if !self.may_have_child(&self.sleepers[&number]) {
            return self.remove(number);
        }
        let sleeper = self.sleepers.get_mut(&number).expect("it was just read");
        self.bytes -= std::mem::take(&mut sleeper.copy.sealed_witness).len();
    }

    fn at(&self, slot: Slot) -> impl DoubleEndedIterator<Item = u64> {
        (self.by_slot.range((slot, 0)..=(slot, u64::MAX))).map(|it| it.1)
    }

    fn may_have_child(&self, sleeper: &Sleeper) -> bool {
        let (account, nonce) = sleeper.slot;
        self.at((account, nonce.wrapping_add(1))).next().is_some()
    }

    /// The next to be taken up: any if `all` are to be, and else only an orphan.
    fn next_to_wake(&self, all: bool) -> Option<u64> {
        let (number, _) = self.sleepers.range(self.awake_below..).next()?;
        (all || *number < self.orphans_below).then_some(*number)
    }

    pub(super) fn would_wake(&self, all: bool) -> bool {
        self.next_to_wake(all).is_some()
    }

    pub fn wake(&mut self, all: bool) -> Option<&mut Sleeper> {
        let number = self.next_to_wake(all)?;
        self.awake_below = number + 1;
        self.sleepers.get_mut(&number)
    }

    /// Their gateway is back. Gives the last that woke and is no orphan, so children come first.
    pub fn put_back(&mut self) -> Option<&mut Sleeper> {
        let awake = self.orphans_below.min(self.awake_below)..self.awake_below;
        let (number, sleeper) = self.sleepers.range_mut(awake).next_back()?;
        self.awake_below = *number;
        Some(sleeper)
    }

    /// Looks at the next `most`, and drops those that a block has decided or whose time is over.
    pub(super) fn sweep(
        &mut self,
        now: Instant,
        network: &NetworkId,
        mut state_of: impl FnMut(&AccountKey) -> Option<State>,
        most: usize,
    ) {
        let (mut over, mut resume) = (Vec::new(), 0);
        for (count, (number, it)) in self.sleepers.range(self.swept_below..).enumerate() {
            if count == most {
                resume = *number;
                break;
            }
            let state = state_of(&it.slot.0);
            if it.ends <= now
                || self.leapt_to.is_some_and(|at| it.deadline(network) <= at)
                || state.is_some_and(|state| state.nonce >= it.slot.1)
                || (it.has_ended() && !self.may_have_child(it))
            {
                over.push((*number, it.slot.0, state));
            }
        }
        self.swept_below = resume;
        for (number, account, state) in over {
            self.remove(number);
            state.inspect(|it| self.prune(network, account, *it));
        }
    }

    /// Drops the descendants of a job that has lost to a rival, whose own nonces may never be used.
    fn prune(&mut self, network: &NetworkId, account: AccountKey, state: State) {
        let mut dead_ends = Vec::new();
        for nonce in state.nonce.saturating_add(1)..u64::MAX {
            let dead_starts = std::mem::take(&mut dead_ends);
            for number in Vec::from_iter(self.at((account, nonce))) {
                let bytes = self.sleepers[&number].copy.intent.clone();
                if let Ok(intent) = Intent::decode(network, bytes)
                    && match nonce - 1 == state.nonce {
                        true => !state.has(&intent.old_commitment()),
                        false => dead_starts.contains(&intent.old_commitment()),
                    }
                {
                    dead_ends.push(intent.new_commitment());
                    self.remove(number);
                }
            }
            if dead_ends.is_empty() {
                return;
            }
        }
    }

    fn remove(&mut self, number: u64) {
        let Some(sleeper) = self.sleepers.remove(&number) else {
            return;
        };
        self.bytes -= size(&sleeper.copy);
        self.released.extend(sleeper.segment);
        self.by_slot.remove(&(sleeper.slot, number));
        if number >= self.orphans_below {
            self.by_copy.remove(&sleeper.copy_number);
        }
    }
}
