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
/// Enough for the ledgers to judge before the close waits only for the rest of its burst.
const BURST_BYTES: usize = 128 << 10;
const BURST: Duration = HICCUP.checked_div(32).unwrap();
/// So much goes at once, which keeps the last write before a close short.
const GATHER_BYTES: usize = 512 << 10;
/// What a gateway reported counts for this long.
const HINT_LASTS: Duration = READING_LIFE;
/// The leader keeps in memory what its own ledger has not applied. One that lags has long handed
/// over by this many blocks, if anybody is better.
const MAX_UNAPPLIED_BLOCKS: u64 = 32;
/// A block that is kept free of batches delays them by one interval, so at most one in this many is.
const BLOCKS_PER_RESERVED: u64 = 8;

/// What the open block has been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OpenBlock {
    Empty,
    /// It may hold a batch, if only one of an earlier leader's.
    Used,
    /// It is for the entries that need their own block. All others wait for its close.
    Reserved,
}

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
    open: OpenBlock,
    /// These go to the log with the close of the next block that has nothing else.
    for_own_block: Vec<(bool, (StreamId, Bytes))>,
    /// No block is reserved until this one is closed.
    may_reserve_after: u64,
    /// Each group that is not stored yet, oldest first: its entries' senders, and the block that it closes.
    unstored: VecDeque<(Vec<StreamId>, Option<u64>)>,
    /// The streams that are owed a grant.
    owed: BTreeSet<StreamId>,
}

#[derive(Debug, Default)]
struct Stream {
    taken: u64,
    stored: u64,
    granted_at: Duration,
    hint: Option<Hint>,
}

#[derive(Clone, Copy, Debug)]
struct Hint {
    at: Duration,
    pool: PoolWait,
    delay_ms: Option<u32>,
}

impl Sequencer {
    /// The register has this many `gateways`, whose streams are about to open.
    pub fn new(leader: u32, timeline: &Timeline, closer: Closer, gateways: usize) -> Self {
        let shortest_interval = timeline.genesis.shortest_interval();
        Self {
            leader,
            admission: Admission::new(shortest_interval, closer.interval(), gateways),
            closer,
            applied: timeline.height(),
            streams: BTreeMap::new(),
            gathered: Vec::new(),
            gathered_bytes: 0,
            gathered_since: Duration::ZERO,
            open: OpenBlock::Used,
            for_own_block: Vec::new(),
            may_reserve_after: 0,
            unstored: VecDeque::new(),
            owed: BTreeSet::new(),
        }
    }

    /// For a simulation, in which each byte of an entry stands for so many.
    #[must_use]
    pub fn with_scale(mut self, scale: u64) -> Self {
        self.admission.scale = scale.max(1);
        self
    }

    pub fn closed_height(&self) -> u64 {
        self.closer.height()
    }

    pub fn into_closer(self) -> Closer {
        self.closer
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
    /// stored, or sooner if the gateway could take the silence for a broken route. A message without any
    /// is answered at once.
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
        if offered.entries.is_empty() || now >= stream.granted_at + HICCUP {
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

    /// Takes a checked entry that [needs its own block](Entry::needs_own_block). It is its stream's
    /// only one, since it does not keep its place among the others. The first of several amendments
    /// wins, so those of officers come after the authority's.
    pub fn handle_entry_for_own_block(
        &mut self,
        id: StreamId,
        entry: Bytes,
        is_officers: bool,
    ) -> Result<(), NoCredit> {
        self.admission.admit(id, entry.len())?;
        let place = (self.for_own_block).partition_point(|it| it.0 <= is_officers);
        self.for_own_block.insert(place, (is_officers, (id, entry)));
        Ok(())
    }

    /// A majority has stored the oldest group that was not stored yet.
    pub fn handle_stored(&mut self, now: Duration) {
        let (senders, closed) = self.unstored.pop_front().unwrap_or_default();
        if let Some(height) = closed {
            self.admission.handle_stored(now, height);
        }
        for id in senders {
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
    pub fn handle_applied(&mut self, timeline: &mut Timeline) {
        self.applied = timeline.height();
        self.closer.handle_applied(timeline);
    }

    /// When [`poll_group`](Self::poll_group) will have something, if no input comes first.
    pub fn due_at(&self) -> Option<Duration> {
        let gathered = match self.gathered_bytes {
            0 => None,
            _ if self.open == OpenBlock::Reserved => None,
            GATHER_BYTES.. => Some(self.gathered_since),
            BURST_BYTES.. => Some(self.gathered_since + BURST),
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
        let closes = self.close_due_at().is_some_and(|due| due <= now);
        if self.open == OpenBlock::Empty && !self.gathered.is_empty() {
            self.open = OpenBlock::Used;
        }
        let group = match self.open {
            OpenBlock::Used => {
                self.gathered_bytes = 0;
                mem::take(&mut self.gathered)
            }
            OpenBlock::Empty | OpenBlock::Reserved => {
                assert!(closes, "only its close is due in a block without batches");
                self.for_own_block.drain(..).map(|it| it.1).collect()
            }
        };
        let (senders, mut entries): (_, Vec<_>) = group.into_iter().unzip();
        if closes {
            // The least wait, so that one gateway's bad link to the pool slows nobody else.
            let waits = self.hints(now).map(|(_, hint)| hint.pool);
            let pool = waits.min().unwrap_or(PoolWait::Quoted(Duration::ZERO));
            entries.push(Entry::Close(self.closer.close(now, date_ms(), pool)).to_bytes());
            (self.admission).handle_closed(now, self.closer.height(), self.closer.interval());
            self.owed.extend(self.streams.keys());
            self.open_next_block();
        }
        (self.unstored).push_back((senders, closes.then(|| self.closer.height())));
        Some(entries)
    }

    fn open_next_block(&mut self) {
        self.open = OpenBlock::Empty;
        if !self.for_own_block.is_empty() && self.closer.height() >= self.may_reserve_after {
            self.open = OpenBlock::Reserved;
            self.may_reserve_after = self.closer.height() + BLOCKS_PER_RESERVED;
        }
    }

    pub fn poll_grant(&mut self, now: Duration) -> Option<(StreamId, Grant)> {
        let id = std::iter::from_fn(|| self.owed.pop_first())
            .find(|id| self.streams.contains_key(id))?;
        let stream = self.streams.get_mut(&id)?;
        stream.granted_at = now;
        let (taken, stored) = (stream.taken, stream.stored);
        let others = self.hints(now).filter(|(other, _)| *other != id);
        let grant = Grant {
            taken,
            stored,
            credit_bytes: self.admission.credit(id),
            leader: self.leader,
            gateways: self.hints(now).count() as u32,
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
