//! The stream that takes batches to the log: its credit, what it has not stored yet, and its route.
//!
//! A new stream begins with every unstored batch, in order. So a child never passes its parent,
//! and a batch may be stored twice. That commits nothing twice, but it takes the room of a log that is
//! already slow. So a stream is kept while the leader is at work on its batches.

mod cadence;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tally_api::pb::{Grant, Offered};
use tally_timing::{HICCUP, STALL, ZONE_ROUND_TRIP};

use self::cadence::Cadence;
use crate::{
    Caller, Output, StreamId,
    limits::{KEPT_BYTES_PER_SECOND, PROBATION, ROUTE_STALL, TICK},
    outbox::Outbox,
    replicas::{CALM_DELAY, Replicas},
};

/// Well within the time for which the leader believes a report.
const CALM_REPORT: Duration = TICK.saturating_mul(4);

struct Stream {
    id: StreamId,
    replica: usize,
    opened: Instant,
    heard: Instant,
    /// How many of the unstored batches it has carried.
    carried: usize,
    stored: u64,
    /// The leader that has taken the oldest unstored batch.
    taken_by: Option<usize>,
    sent_bytes: u64,
    credit_bytes: u64,
}

pub(crate) struct Offers {
    stream: Option<Stream>,
    unstored: VecDeque<Bytes>,
    leader: Option<usize>,
    /// A leader that answers probes and stored nothing is gone round until then.
    avoid_leader_until: Instant,
    /// Streams that ended or stalled since anything last went well.
    failures: u32,
    open_at: Instant,
    /// Since when there has been no progress, while a batch is unstored or there is no credit.
    stuck_since: Option<Instant>,
    last_offer: Instant,
    /// The last report showed no wait and no delay.
    was_calm: bool,
    cadence: Cadence,
}

impl Offers {
    pub fn new(now: Instant) -> Self {
        Self {
            stream: None,
            unstored: VecDeque::new(),
            leader: None,
            avoid_leader_until: now,
            failures: 0,
            open_at: now,
            stuck_since: Some(now),
            last_offer: now,
            was_calm: false,
            cadence: Cadence::new(now),
        }
    }

    pub fn target(&self) -> Option<usize> {
        self.stream.as_ref().map(|stream| stream.replica)
    }

    pub fn unstored(&self) -> usize {
        self.unstored.len()
    }

    pub fn stuck_since(&self) -> Option<Instant> {
        self.stuck_since
    }

    /// The log answers, even if it is slow to store.
    pub fn is_answered(&self, now: Instant) -> bool {
        (self.stream.as_ref()).is_some_and(|it| it.credit_bytes > 0 && now < it.heard + ROUTE_STALL)
    }

    pub fn next_opening(&self) -> Option<Instant> {
        self.stream.is_none().then_some(self.open_at)
    }

    pub fn leader_is(&mut self, now: Instant, leader: Option<u32>) {
        let leader = leader.map(|leader| leader as usize);
        if leader.is_some() && leader != self.leader {
            (self.leader, self.avoid_leader_until, self.failures) = (leader, now, 0);
            self.open_at = self.open_at.min(now);
        }
    }

    /// False if the stream has been abandoned.
    pub fn granted(
        &mut self,
        now: Instant,
        id: StreamId,
        grant: &Grant,
        replicas: &Replicas,
    ) -> bool {
        let Some(stream) = self.stream.as_mut().filter(|stream| stream.id == id) else {
            return false;
        };
        (self.cadence).handle_grant(now, grant, replicas.delay_to(stream.replica));
        stream.heard = now;
        let stored = (grant.stored.saturating_sub(stream.stored) as usize).min(stream.carried);
        self.unstored.drain(..stored);
        stream.carried -= stored;
        stream.stored += stored as u64;
        stream.taken_by = (grant.taken > stream.stored).then_some(grant.leader as usize);
        stream.credit_bytes = stream.credit_bytes.max(grant.credit_bytes);
        if self.unstored.is_empty() && self.room() > 0 {
            (self.stuck_since, self.failures) = (None, 0);
        } else if stored > 0 {
            (self.stuck_since, self.failures) = (Some(now), 0);
        }
        self.leader_is(now, Some(grant.leader));
        true
    }

    pub fn stream_ended(&mut self, now: Instant, id: StreamId, leader: Option<u32>) {
        if self.stream.take_if(|stream| stream.id == id).is_some() {
            self.open_at = now + (ZONE_ROUND_TRIP * self.failures).min(HICCUP / 2);
            self.failures += 1;
            self.stuck_since.get_or_insert(now);
            self.leader_is(now, leader);
        }
    }

    /// Goes to the leader while that is well, and otherwise through a follower.
    pub fn steer<C: Caller>(&mut self, replicas: &Replicas, out: &mut Outbox<C>) {
        let (now, usable) = (out.now, replicas.usable());
        let direct =
            (self.leader).filter(|it| usable.contains(it) && now >= self.avoid_leader_until);
        let mut working = None;
        match &self.stream {
            None if now < self.open_at => return,
            None => {}
            Some(stream) if self.is_with_the_log(now, stream, replicas) => return,
            Some(stream) if self.has_stalled(now, stream, replicas) => {
                self.failures += 1;
                if self.leader == Some(stream.replica) {
                    self.avoid_leader_until = now + PROBATION;
                }
            }
            Some(stream) => {
                let is_better = self.failures == 0 && direct.is_some_and(|it| it != stream.replica);
                let is_unwell = !usable.is_empty() && !usable.contains(&stream.replica);
                // A move sends the unstored batches twice, so it waits for a moment with none.
                let is_free = (self.stuck_since)
                    .is_none_or(|since| now >= since.max(stream.opened) + 2 * HICCUP);
                // Nothing is lost by leaving a stream that has carried nothing, or whose replica is gone.
                let is_idle = is_better && stream.credit_bytes == 0;
                let is_dead = is_unwell && !replicas.answers(now, stream.replica);
                if !(is_idle || is_dead || (is_free && (is_better || is_unwell))) {
                    return;
                }
                working = Some(stream.replica);
            }
        }
        let reachable = (0..replicas.count()).filter(|it| replicas.is_reachable(*it));
        let mut routes: Vec<_> = reachable.collect();
        if routes.iter().any(|it| replicas.answers(now, *it)) {
            routes.retain(|it| replicas.answers(now, *it));
        }
        routes.sort_by_key(|it| {
            let is_avoided = self.leader == Some(*it) && direct.is_none();
            (direct != Some(*it), is_avoided, !usable.contains(it))
        });
        if routes.is_empty() {
            self.open_at = now + TICK;
            return;
        }
        let replica = routes[self.failures as usize % routes.len()];
        // Opening it anew would put off both its first grant and its stall, for ever.
        if working == Some(replica) {
            return;
        }
        if working
            .is_some_and(|it| replicas.serves(it) && !replicas.is_worth_moving(now, it, replica))
        {
            return;
        }
        let id = out.new_stream();
        if self.leader != Some(replica) && self.failures > 0 {
            self.avoid_leader_until = now + PROBATION;
        }
        self.stuck_since.get_or_insert(now);
        self.stream = Some(Stream {
            id,
            replica,
            opened: now,
            heard: now,
            carried: 0,
            stored: 0,
            taken_by: None,
            sent_bytes: 0,
            credit_bytes: 0,
        });
        out.outputs.push_back(Output::OpenOffers {
            stream: id,
            replica,
        });
        self.last_offer = now.checked_sub(TICK).unwrap_or(now);
    }

    /// Every route ends at the same leader, so none would have the oldest batch stored sooner. A full
    /// link loses packets, so a short silence counts only if the replica is out of reach.
    fn is_with_the_log(&self, now: Instant, stream: &Stream, replicas: &Replicas) -> bool {
        let patience = match replicas.is_reachable(stream.replica) {
            true => STALL,
            false => ROUTE_STALL,
        };
        stream.taken_by.is_some_and(|it| Some(it) == self.leader) && now < stream.heard + patience
    }

    fn has_stalled(&self, now: Instant, stream: &Stream, replicas: &Replicas) -> bool {
        // No answer from a far replica can come sooner than its round trip.
        let stall = ROUTE_STALL + replicas.delay_to(stream.replica);
        let stalls = match now >= stream.heard + stall {
            true => 1 + self.failures.min(1),
            false => 4 << self.failures.min(2),
        };
        (self.stuck_since).is_some_and(|since| now >= since.max(stream.opened) + stall * stalls)
    }

    /// Until the next batch.
    pub fn batch_spacing(&self, now: Instant) -> Duration {
        self.cadence.spacing(now)
    }

    /// The credit left for a new batch.
    pub fn room(&self) -> usize {
        let stream = (self.stream.as_ref()).filter(|it| it.carried == self.unstored.len());
        stream.map_or(0, |it| {
            it.credit_bytes.saturating_sub(it.sent_bytes) as usize
        })
    }

    /// The same, less what small transactions may yet need in the open block.
    pub fn spare_room(&self, now: Instant) -> usize {
        let kept = KEPT_BYTES_PER_SECOND * self.cadence.time_left(now).as_secs_f64();
        self.room().saturating_sub(kept as usize)
    }

    pub fn more_spare_at(&self, now: Instant) -> Option<Instant> {
        (!self.cadence.time_left(now).is_zero()).then(|| now + self.batch_spacing(now))
    }

    pub fn push(&mut self, now: Instant, batch: Bytes) {
        self.unstored.push_back(batch);
        self.stuck_since.get_or_insert(now);
    }

    /// The next batch, if the credit allows. An idle stream still reports once a tick, or less often
    /// while all is well, or at once if the gateway `has_orders` to add.
    pub fn poll(
        &mut self,
        now: Instant,
        pool_wait: Duration,
        delay: Option<Duration>,
        has_orders: bool,
    ) -> Option<Offered> {
        let stream = self.stream.as_mut()?;
        let is_calm = pool_wait.is_zero() && delay.is_some_and(|it| it < CALM_DELAY);
        let has_news = !(is_calm && self.was_calm) || self.stuck_since.is_some();
        let batch =
            (self.unstored.get(stream.carried)).filter(|_| stream.sent_bytes < stream.credit_bytes);
        if let Some(batch) = batch {
            stream.carried += 1;
            stream.sent_bytes += batch.len() as u64;
        } else if !has_orders && now < self.last_offer + if has_news { TICK } else { CALM_REPORT } {
            return None;
        }
        (self.last_offer, self.was_calm) = (now, is_calm);
        Some(Offered {
            entries: batch.cloned().into_iter().collect(),
            pool_wait_ms: millis(pool_wait),
            delay_ms: delay.map(millis),
            ..Offered::default()
        })
    }
}

pub(crate) fn millis(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}
