//! All that a leader decides: which entries go to the log and when, and what each gateway is told.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use tally_api::pb::{Grant, Offered};
use tally_protocol::Entry;
use tally_timing::{HICCUP, READING_LIFE};

use super::{Admission, Closer, NoCredit, PoolWait, StreamId, Timeline};

/// Entries wait this long for others to share their syncs and messages with. That delays no
/// payment, since a close takes along whatever waits.
pub const GATHER_FOR: Duration = HICCUP.checked_div(2).unwrap();
/// So much goes at once, which keeps the last write before a close short.
const GATHER_BYTES: usize = 512 << 10;
/// What a gateway reported counts for this long.
const HINT_LASTS: Duration = READING_LIFE;
/// The leader keeps in memory what its own ledger has not applied. One that lags has long handed
/// over by this many blocks, if anybody is better.
const MAX_UNAPPLIED_BLOCKS: u64 = 32;

/// One unbroken time as leader. If a group fails to commit, drop it and end every stream.
#[derive(Debug)]
pub struct Sequencer {
    leader: u32,
    admission: Admission,
    closer: Closer,
    applied: u64,
    streams: BTreeMap<StreamId, Stream>,
    gathered: Vec<(StreamId, Bytes)>,
    gathered_bytes: usize,
    gathered_since: Duration,
    /// The sender of each entry in each group that is not stored yet, oldest first.
    unstored: VecDeque<Vec<StreamId>>,
    /// The streams that are owed a grant.
    owed: BTreeSet<StreamId>,
}

#[derive(Debug, Default)]
struct Stream {
    taken: u64,
    stored: u64,
    hint: Option<Hint>,
}

#[derive(Clone, Copy, Debug)]
struct Hint {
    at: Duration,
    pool: PoolWait,
    delay_ms: Option<u32>,
}

impl Sequencer {
    pub fn new(leader: u32, timeline: &Timeline, closer: Closer) -> Self {
        Self {
            leader,
            admission: Admission::new(timeline.genesis.shortest_interval(), closer.interval()),
            closer,
            applied: timeline.height(),
            streams: BTreeMap::new(),
            gathered: Vec::new(),
            gathered_bytes: 0,
            gathered_since: Duration::ZERO,
            unstored: VecDeque::new(),
            owed: BTreeSet::new(),
        }
    }

    /// `id` has not been used before.
    pub fn handle_opened(&mut self, id: StreamId) {
        self.admission.handle_opened(id);
        self.streams.insert(id, Stream::default());
        self.owed.insert(id);
    }

    pub fn handle_ended(&mut self, id: StreamId) {
        self.admission.handle_ended(id);
        self.streams.remove(&id);
    }

    /// Takes what a gateway's message says beside its entries. Entries are answered once they are
    /// stored, and a message without any at once.
    pub fn handle_hint(&mut self, now: Duration, id: StreamId, offered: &Offered) {
        let Some(stream) = self.streams.get_mut(&id) else {
            return;
        };
        stream.hint = Some(Hint {
            at: now,
            pool: match offered.pool_wait_ms {
                u32::MAX => PoolWait::Silent,
                ms => PoolWait::Quoted(Duration::from_millis(ms.into())),
            },
            delay_ms: offered.delay_ms,
        });
        if offered.entries.is_empty() {
            self.owed.insert(id);
        }
    }

    /// Takes a checked entry. It is stored once the stream's grants count as many as this returns.
    pub fn handle_entry(
        &mut self,
        now: Duration,
        id: StreamId,
        entry: Bytes,
    ) -> Result<u64, NoCredit> {
        let stream = self.streams.get_mut(&id).ok_or(NoCredit)?;
        self.admission.admit(id, entry.len())?;
        self.closer.handle_batch(now);
        if self.gathered.is_empty() {
            self.gathered_since = now;
        }
        self.gathered_bytes += entry.len();
        self.gathered.push((id, entry));
        stream.taken += 1;
        Ok(stream.taken)
    }

    /// A majority has stored the oldest group that was not stored yet.
    pub fn handle_stored(&mut self) {
        for id in self.unstored.pop_front().unwrap_or_default() {
            if let Some(stream) = self.streams.get_mut(&id) {
                stream.stored += 1;
                self.owed.insert(id);
            }
        }
    }

    /// A majority has signed every block up to `height`, whether or not this replica has.
    pub fn handle_proved(&mut self, now: Duration, height: u64) {
        if self.admission.handle_proved(now, height) {
            self.owed.extend(self.streams.keys());
        }
    }

    /// This replica's own ledger has come this far.
    pub fn handle_applied(&mut self, timeline: &Timeline) {
        self.applied = timeline.height();
        self.closer.handle_applied(timeline);
    }

    /// When [`poll_group`](Self::poll_group) will have something, if no input comes first.
    pub fn due_at(&self) -> Option<Duration> {
        let gathered = match self.gathered_bytes {
            0 => None,
            GATHER_BYTES.. => Some(self.gathered_since),
            _ => Some(self.gathered_since + GATHER_FOR),
        };
        gathered.into_iter().chain(self.close_due_at()).min()
    }

    /// The next entries to append to the log, in order. `date_ms` is asked for a close.
    pub fn poll_group(
        &mut self,
        now: Duration,
        date_ms: impl FnOnce() -> u64,
    ) -> Option<Vec<Bytes>> {
        self.due_at().filter(|due| *due <= now)?;
        let (senders, mut entries): (_, Vec<_>) = mem::take(&mut self.gathered).into_iter().unzip();
        self.gathered_bytes = 0;
        self.unstored.push_back(senders);
        if self.close_due_at().is_some_and(|due| due <= now) {
            // The least wait, so that one gateway's bad link to the pool slows nobody else.
            let waits = self.hints(now).map(|(_, hint)| hint.pool);
            let pool = waits.min().unwrap_or(PoolWait::Quoted(Duration::ZERO));
            entries.push(Entry::Close(self.closer.close(now, date_ms(), pool)).to_bytes());
            (self.admission).handle_closed(now, self.closer.height(), self.closer.interval());
            self.owed.extend(self.streams.keys());
        }
        Some(entries)
    }

    pub fn poll_grant(&mut self, now: Duration) -> Option<(StreamId, Grant)> {
        let (id, stream) = std::iter::from_fn(|| self.owed.pop_first())
            .find_map(|id| Some((id, self.streams.get(&id)?)))?;
        let others = self.hints(now).filter(|(other, _)| *other != id);
        let grant = Grant {
            stored: stream.stored,
            credit_bytes: self.admission.credit(id),
            leader: self.leader,
            open_for_us: self.closer.due_at().saturating_sub(now).as_micros() as u32,
            others_delay_ms: typical_delay(others.map(|(_, hint)| hint.delay_ms)),
            ..Grant::default()
        };
        Some((id, grant))
    }

    fn close_due_at(&self) -> Option<Duration> {
        let keeps_up = self.closer.height() < self.applied + MAX_UNAPPLIED_BLOCKS;
        (keeps_up && self.admission.may_close()).then(|| self.closer.due_at())
    }

    fn hints(&self, now: Duration) -> impl Iterator<Item = (StreamId, Hint)> {
        let hints = self
            .streams
            .iter()
            .filter_map(|(id, it)| Some((*id, it.hint?)));
        hints.filter(move |(_, hint)| now < hint.at + HINT_LASTS)
    }
}

/// The lower median, where a gateway that has no room counts as the slowest. Among many gateways one
/// is always idle or lucky, and the rest must not all send it their wallets.
fn typical_delay(delays_ms: impl Iterator<Item = Option<u32>>) -> Option<u32> {
    let mut delays_ms: Vec<_> = delays_ms.collect();
    delays_ms.sort_unstable_by_key(|delay| (delay.is_none(), *delay));
    *delays_ms.get(delays_ms.len().checked_sub(1)? / 2)?
}
