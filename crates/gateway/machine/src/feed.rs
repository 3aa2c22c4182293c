//! Keeps the stream of slices open to a replica that is well and near.
//!
//! One replica is followed at a time, since each must hold all of the gateway's watches. Probes show
//! within two blocks that it has fallen behind, or that its slices have, and the next one resumes where it stopped.

use std::time::Instant;

use tally_api::pb::Opening;
use tally_health::{Health, Policy};
use tally_protocol::Run;

use crate::{
    Caller, Output, StreamId,
    limits::{
        LATE_SLICE, LONGEST_BLOCK, LONGEST_PROBATION, MOVING_A_WATCH, NAMING_A_WATCH, PROBATION,
        PROBE_PERIOD, REPLICA_POLICY, ROW_WAIT, SILENCE, TICK,
    },
    outbox::Outbox,
    replicas::Replicas,
};

const AWAY: Policy = Policy {
    longest_rest: LONGEST_PROBATION,
    ..REPLICA_POLICY
};

#[derive(Clone, Copy)]
struct Open {
    stream: StreamId,
    replica: usize,
    /// When part of the next slice last came.
    bytes_came: Option<Instant>,
}

pub(crate) struct Feed {
    open: Option<Open>,
    /// When the stream last brought a block, or no replica had a later one.
    last_level: Instant,
    /// The next block has been begun anew at a better replica. Its own bytes make any replica look
    /// slow, so it is not begun a third time.
    has_moved: bool,
    open_at: Instant,
    /// Moves the choice on from a replica whose stream failed.
    failures: usize,
    /// After a failure it stays where it is until then.
    settled_until: Instant,
    /// But outside its zone only for a rest, which is longer each time.
    away: Health<Instant>,
    /// When its replica was last the one that an even spread gives it, or was the near one and well.
    last_even: Instant,
    /// When no replica served. Probes then come back one by one, and its own may be the last.
    last_outage: Instant,
    /// This gateway's, which spreads the feeds.
    index: usize,
    run: Run,
}

impl Feed {
    pub fn new(now: Instant, index: u32, run: Run) -> Self {
        Self {
            open: None,
            last_level: now,
            has_moved: false,
            open_at: now,
            failures: 0,
            settled_until: now,
            away: Health::default(),
            last_even: now,
            last_outage: now,
            index: index as usize,
            run,
        }
    }

    pub fn forget<C>(&mut self, out: &mut Outbox<C>) {
        *self = Self::new(out.now, self.index as u32, self.run);
        out.watches.close(out.now);
    }

    pub fn source(&self) -> Option<usize> {
        self.open.map(|open| open.replica)
    }

    fn stream(&mut self, stream: StreamId) -> Option<&mut Open> {
        self.open.as_mut().filter(|open| open.stream == stream)
    }

    /// False if the stream has been abandoned.
    pub fn slice_came(&mut self, stream: StreamId) -> bool {
        (self.stream(stream).map(|open| open.bytes_came = None)).is_some()
    }

    pub fn block_came(&mut self, now: Instant) {
        (self.last_level, self.failures, self.has_moved) = (now, 0, false);
    }

    pub fn bytes_came(&mut self, now: Instant, stream: StreamId) {
        if let Some(open) = self.stream(stream) {
            open.bytes_came = Some(now);
        }
    }

    pub fn stream_ended<C>(&mut self, stream: StreamId, out: &mut Outbox<C>) {
        if self.open.take_if(|it| it.stream == stream).is_some() {
            out.watches.close(out.now);
            self.failures += 1;
            self.open_at = out.now + TICK * u32::from(self.failures > 1);
        }
    }

    /// `height` is the tip's.
    pub fn steer<C: Caller>(
        &mut self,
        height: Option<u64>,
        replicas: &Replicas,
        out: &mut Outbox<C>,
    ) {
        let (now, usable) = (out.now, replicas.usable());
        out.watches.is_far =
            (self.source()).is_some_and(|it| replicas.latest_round_trip(now, it) > ROW_WAIT);
        if usable.is_empty() || replicas.highest() <= height {
            self.last_level = now;
        }
        let Some(best) = replicas.best_feed(self.index) else {
            self.last_outage = now;
            return;
        };
        let watches = (out.watches.accounts.len() + out.watches.tags.len()) as u32;
        let patience = match self.source() {
            // The block after an outage is large, and a busy server is slow to begin sending it.
            _ if self.failures > 0 => LONGEST_BLOCK,
            // It leaves once waiting has cost as much as a move would, but not twice in a row.
            Some(it) if now >= self.settled_until => {
                SILENCE.min(LATE_SLICE + replicas.delay_to(it) + NAMING_A_WATCH * watches)
            }
            _ => SILENCE,
        };
        let bytes_came = self.open.and_then(|open| open.bytes_came);
        let progress = bytes_came.map_or(self.last_level, |at| at.max(self.last_level));
        if now > progress + patience && self.open.take().is_some() {
            self.failures += 1;
        }
        if self.failures > 0 {
            self.settled_until = now + LONGEST_PROBATION;
            self.away.fail(now, &AWAY);
        }
        // Another zone's replica costs every receipt more than a slow probe now and then shows.
        let only_rests =
            |it| replicas.is_well(it) && replicas.is_in_zone(it) && !replicas.is_in_zone(best);
        if self.source().is_none_or(|it| it == best || only_rests(it)) {
            self.last_even = now;
        }
        // A move names every watch again, so one that only evens the spread waits in proportion.
        let moving = MOVING_A_WATCH * watches;
        // All of a replica's gateways see one slow probe, and their moves would slow the next replica.
        // So while its slices come, many watches wait to see whether it is well after its probation.
        let is_patient =
            now < self.last_even + 2 * (2 * moving).min(PROBATION) && now < progress + LATE_SLICE;
        let should_return = |it: usize| {
            !replicas.is_in_zone(it)
                && replicas.is_in_zone(best)
                && !self.away.is_resting(now)
                && replicas.is_worth_moving(now, it, best)
        };
        let may_stay = |it: usize| {
            it == best
                || (is_patient && replicas.serves(it) && !replicas.is_usable(it))
                || now < self.last_outage + 2 * PROBE_PERIOD
                || (now < self.last_even + moving && replicas.is_usable(it))
                || (now < self.settled_until && replicas.is_usable(it) && !should_return(it))
                || (self.has_moved && replicas.serves(it))
        };
        if self.source().is_some_and(may_stay) || now < self.open_at {
            return;
        }
        let others = usable.iter().copied().filter(|it| *it != best);
        let mut in_turn = [best].into_iter().chain(others);
        let replica = in_turn.nth(self.failures % usable.len()).unwrap_or(best);
        let stream = out.new_stream();
        let opening = out.watches.open(
            now,
            Opening {
                from_height: height.map(|height| height + 1),
                release: tally_protocol::RELEASE.into(),
                run: self.run,
                ..Opening::default()
            },
        );
        out.outputs.push_back(Output::Watch {
            stream,
            replica,
            opening,
        });
        self.has_moved |= bytes_came.is_some();
        (self.last_level, self.last_even) = (now, now);
        self.open = Some(Open {
            stream,
            replica,
            bytes_came: None,
        });
    }
}
