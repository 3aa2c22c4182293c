//! All that a leader decides: which entries go to the log and when, and what each gateway is told.
//! The head's leader closes the blocks, and that of another lane keeps step with them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use tally_api::pb::{Grant, Offered};
use tally_consensus::Position;
use tally_protocol::Entry;
use tally_timing::{HICCUP, READING_LIFE};

use super::{Admission, Closer, NoCredit, PoolWait, StreamId, Timeline, lane_pace::LanePace};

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
    pace: Pace,
    streams: BTreeMap<StreamId, Stream>,
    /// The best that the gateways of other lanes report, by the replica that takes their streams.
    elsewhere: BTreeMap<u32, (Duration, Hint)>,
    gathered: Vec<(StreamId, Bytes)>,
    gathered_bytes: usize,
    gathered_since: Duration,
    /// The sender of each entry in each group that is not stored yet, oldest first.
    unstored: VecDeque<Vec<StreamId>>,
    /// The streams that are owed a grant.
    owed: BTreeSet<StreamId>,
}

#[derive(Debug)]
enum Pace {
    Head { closer: Box<Closer>, applied: u64 },
    Lane(LanePace),
}

#[derive(Debug, Default)]
struct Stream {
    taken: u64,
    stored: u64,
    placed: u64,
    hint: Option<(Duration, Hint)>,
}

/// What a gateway says beside its entries, or the best that several say.
#[derive(Clone, Copy, Debug)]
pub struct Hint {
    /// As in [`Offered`].
    pub pool_wait_ms: u32,
    pub delay_ms: Option<u32>,
}

impl Hint {
    pub fn best(self, other: Self) -> Self {
        Self {
            pool_wait_ms: self.pool_wait_ms.min(other.pool_wait_ms),
            delay_ms: self.delay_ms.into_iter().chain(other.delay_ms).min(),
        }
    }
}

impl Sequencer {
    /// Of the head.
    pub fn new(leader: u32, timeline: &Timeline, closer: Closer) -> Self {
        let admission = Admission::new(timeline.genesis.shortest_interval(), closer.interval());
        let (closer, applied) = (Box::new(closer), timeline.height());
        Self::with(leader, admission, Pace::Head { closer, applied })
    }

    pub fn of_lane(now: Duration, leader: u32, timeline: &Timeline) -> Self {
        let interval = timeline.interval();
        let admission = Admission::new(timeline.genesis.shortest_interval(), interval);
        Self::with(leader, admission, Pace::Lane(LanePace::new(now, interval)))
    }

    fn with(leader: u32, admission: Admission, pace: Pace) -> Self {
        Self {
            leader,
            admission,
            pace,
            elsewhere: BTreeMap::new(),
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
        let (pool_wait_ms, delay_ms) = (offered.pool_wait_ms, offered.delay_ms);
        stream.hint = Some((
            now,
            Hint {
                pool_wait_ms,
                delay_ms,
            },
        ));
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
        stream.taken += 1;
        let taken = stream.taken;
        self.gather(now, id, entry);
        Ok(taken)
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

    /// The last group that was stored ends at `end`, and the cuts have come to `placed`.
    pub fn handle_positions(
        &mut self,
        now: Duration,
        end: Option<Position>,
        placed: Option<Position>,
    ) {
        let Pace::Lane(pace) = &mut self.pace else {
            return;
        };
        end.inspect(|end| pace.handle_stored(now, *end));
        for id in std::iter::from_fn(|| pace.poll_placed(placed)).flatten() {
            if let Some(stream) = self.streams.get_mut(&id) {
                stream.placed += 1;
                self.owed.insert(id);
            }
        }
    }

    /// The head has delivered the close of block `height`.
    pub fn handle_close(&mut self, now: Duration, height: u64, timeline: &Timeline) {
        if let Pace::Lane(pace) = &mut self.pace
            && pace.handle_close(now, timeline.interval())
        {
            (self.admission).handle_closed(now, height, timeline.interval());
            self.owed.extend(self.streams.keys());
        }
    }

    /// A majority has signed every block up to `height`, whether or not this replica has.
    pub fn handle_proved(&mut self, now: Duration, height: u64) {
        let proved_at = match &self.pace {
            Pace::Head { .. } => now,
            Pace::Lane(pace) => now + pace.delay(now),
        };
        if self.admission.handle_proved(proved_at, height) {
            self.owed.extend(self.streams.keys());
        }
    }

    /// This replica's own ledger has come this far.
    pub fn handle_applied(&mut self, timeline: &Timeline) {
        if let Pace::Head { closer, applied } = &mut self.pace {
            *applied = timeline.height();
            closer.handle_applied(timeline);
        }
    }

    /// The gateways whose streams `replica` takes in other lanes report this at best.
    pub fn handle_elsewhere(&mut self, now: Duration, replica: u32, hint: Hint) {
        self.elsewhere.insert(replica, (now, hint));
    }

    /// Of this lane's own gateways.
    pub fn best_hint(&self, now: Duration) -> Option<Hint> {
        best(now, self.streams.values().filter_map(|it| it.hint))
    }

    /// Puts an entry of the leader's own in the next group.
    pub fn add_mark(&mut self, now: Duration, mark: Bytes) {
        self.gather(now, StreamId::MAX, mark);
    }

    /// When [`poll_group`](Self::poll_group) will have something, if no input comes first.
    pub fn due_at(&self) -> Option<Duration> {
        let gathered = match (self.gathered_bytes, &self.pace) {
            (0, _) => None,
            (GATHER_BYTES.., _) => Some(self.gathered_since),
            (_, Pace::Head { .. }) => Some(self.gathered_since + GATHER_FOR),
            // No close takes along what waits in another lane, so it goes by the last call.
            (_, Pace::Lane(pace)) => {
                Some(self.gathered_since + GATHER_FOR.min(pace.open_for(self.gathered_since)) / 2)
            }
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
        let (senders, mut entries): (Vec<_>, Vec<_>) =
            mem::take(&mut self.gathered).into_iter().unzip();
        self.gathered_bytes = 0;
        let closes = self.close_due_at().is_some_and(|due| due <= now);
        // The least wait, so that one gateway's bad link to the pool slows nobody else.
        let pool = match self
            .hint_apart_from(now, None)
            .map_or(0, |it| it.pool_wait_ms)
        {
            u32::MAX => PoolWait::Silent,
            ms => PoolWait::Quoted(Duration::from_millis(ms.into())),
        };
        match &mut self.pace {
            Pace::Head { closer, .. } if closes => {
                entries.push(Entry::Close(closer.close(now, date_ms(), pool)).to_bytes());
                (self.admission).handle_closed(now, closer.height(), closer.interval());
                self.owed.extend(self.streams.keys());
            }
            Pace::Head { .. } => {}
            Pace::Lane(pace) => pace.handle_proposed(now, senders.clone()),
        }
        self.unstored.push_back(senders);
        Some(entries)
    }

    pub fn poll_grant(&mut self, now: Duration) -> Option<(StreamId, Grant)> {
        let (id, stream) = std::iter::from_fn(|| self.owed.pop_first())
            .find_map(|id| Some((id, self.streams.get(&id)?)))?;
        let open_for = match &self.pace {
            Pace::Head { closer, .. } => closer.due_at().saturating_sub(now),
            Pace::Lane(pace) => pace.open_for(now),
        };
        let grant = Grant {
            stored: stream.stored,
            placed: stream.placed,
            credit_bytes: self.admission.credit(id),
            leader: self.leader,
            open_for_us: open_for.as_micros() as u32,
            others_delay_ms: (self.hint_apart_from(now, Some(id))).and_then(|it| it.delay_ms),
            ..Grant::default()
        };
        Some((id, grant))
    }

    fn gather(&mut self, now: Duration, id: StreamId, entry: Bytes) {
        if self.gathered.is_empty() {
            self.gathered_since = now;
        }
        self.gathered_bytes += entry.len();
        self.gathered.push((id, entry));
    }

    fn close_due_at(&self) -> Option<Duration> {
        let Pace::Head { closer, applied } = &self.pace else {
            return None;
        };
        let keeps_up = closer.height() < applied + MAX_UNAPPLIED_BLOCKS;
        (keeps_up && self.admission.may_close()).then(|| closer.due_at())
    }

    fn hint_apart_from(&self, now: Duration, stream: Option<StreamId>) -> Option<Hint> {
        let others = self.streams.iter().filter(|(id, _)| Some(**id) != stream);
        let here = others.filter_map(|(_, it)| it.hint);
        best(now, here.chain(self.elsewhere.values().copied()))
    }
}

fn best(now: Duration, hints: impl Iterator<Item = (Duration, Hint)>) -> Option<Hint> {
    let fresh = hints.filter(|(at, _)| now < *at + HINT_LASTS);
    fresh.map(|(_, hint)| hint).reduce(Hint::best)
}
