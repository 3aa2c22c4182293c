//! Keeps the stream of blocks, and the one of accounts, open to a mirror of this zone, or else to a
//! replica that is well and near.
//!
//! One replica is followed at a time, since a feed with notes is megabytes a second. Probes show
//! within two blocks that it has fallen behind, and the next one resumes where it stopped.

use std::time::Instant;

use tally_api::pb::{AccountsRequest, FollowRequest};
use tally_timing::RETRY_PAUSE;

use crate::{
    Caller, FIRST_MIRROR, Output, StreamId,
    chain::Chain,
    limits::{LONGEST_BLOCK, LONGEST_PROBATION, SILENCE, TICK},
    outbox::Outbox,
    replicas::Replicas,
};

#[derive(Clone, Copy)]
struct Open {
    stream: StreamId,
    replica: usize,
}

pub(crate) struct Feed {
    blocks: Option<Open>,
    has_notes: bool,
    /// When the stream last brought any bytes, or no replica had a later block.
    last_level: Instant,
    /// Part of the next block has come, on this stream or an earlier one.
    is_arriving: bool,
    /// That block has been begun anew at a better server. Its own bytes make any server look slow, so
    /// it is not begun a third time.
    has_moved: bool,
    accounts: Option<Open>,
    follow_at: Instant,
    load_at: Instant,
    /// Moves the choice on from a replica whose stream failed.
    failures: usize,
    /// After a failure it stays where it is until then.
    settled_until: Instant,
    /// This gateway's, which spreads the feeds.
    index: usize,
    leader: Option<usize>,
}

impl Feed {
    pub fn new(now: Instant, index: u32) -> Self {
        Self {
            settled_until: now,
            index: index as usize,
            leader: None,
            blocks: None,
            has_notes: false,
            last_level: now,
            is_arriving: false,
            has_moved: false,
            accounts: None,
            follow_at: now,
            load_at: now,
            failures: 0,
        }
    }

    pub fn forget(&mut self, now: Instant) {
        *self = Self::new(now, self.index as u32);
    }

    pub fn source(&self) -> Option<usize> {
        self.blocks.map(|open| open.replica)
    }

    pub fn is_loading(&self, stream: StreamId) -> bool {
        self.accounts.is_some_and(|open| open.stream == stream)
    }

    pub fn block_came(&mut self, now: Instant, leader: Option<u32>) {
        self.leader = leader.map(|it| it as usize).or(self.leader);
        (self.last_level, self.failures) = (now, 0);
        (self.is_arriving, self.has_moved) = (false, false);
    }

    pub fn bytes_came(&mut self, now: Instant, stream: StreamId) {
        if self.blocks.is_some_and(|open| open.stream == stream) {
            (self.last_level, self.is_arriving) = (now, true);
        }
    }

    pub fn stop_loading(&mut self) {
        self.accounts = None;
    }

    pub fn stream_ended(&mut self, now: Instant, stream: StreamId) {
        if self.blocks.take_if(|it| it.stream == stream).is_some() {
            self.failures += 1;
            self.follow_at = if self.failures > 1 { now + TICK } else { now };
        } else if self.accounts.take_if(|it| it.stream == stream).is_some() {
            self.load_at = now + RETRY_PAUSE / 2;
        }
    }

    pub fn steer<C: Caller>(
        &mut self,
        chain: Option<&Chain>,
        replicas: &Replicas,
        notes: bool,
        out: &mut Outbox<C>,
    ) {
        let (now, usable, height) = (out.now, replicas.usable(), chain.map(Chain::height));
        if usable.is_empty() || replicas.highest() <= height {
            self.last_level = now;
        }
        if usable.is_empty() {
            return;
        }
        // The block after an outage is large, and a busy server is slow to begin sending it.
        let patience = if self.failures > 0 {
            LONGEST_BLOCK
        } else {
            SILENCE
        };
        if now > self.last_level + patience && self.blocks.take().is_some() {
            self.failures += 1;
        }
        if self.failures > 0 {
            self.settled_until = now + LONGEST_PROBATION;
        }
        // The leader's link carries every body twice already.
        let mut choices = replicas.preferred().to_vec();
        if choices.len() > 1 {
            choices.retain(|it| Some(*it) != self.leader);
        }
        let best = choices[self.index % choices.len()];
        let may_stay = |it: &usize| {
            *it == best
                || (now < self.settled_until && replicas.is_usable(*it))
                || (self.has_moved && replicas.serves(*it))
        };
        let kept = self.source().filter(may_stay);
        if (kept.is_none() || notes != self.has_notes) && now >= self.follow_at {
            let servers = Vec::from_iter(
                (best >= FIRST_MIRROR)
                    .then_some(best)
                    .into_iter()
                    .chain(usable.iter().copied()),
            );
            let first = servers.iter().position(|it| *it == best).unwrap_or(0);
            let replica = kept.unwrap_or(servers[(first + self.failures) % servers.len()]);
            self.has_moved = self.is_arriving;
            let stream = out.new_stream();
            let request = FollowRequest {
                release: tally_protocol::RELEASE.into(),
                from_height: height.map(|height| height + 1),
                changes: true,
                notes,
                ..FollowRequest::default()
            };
            out.outputs.push_back(Output::Follow {
                stream,
                replica,
                request,
            });
            (self.blocks, self.has_notes) = (Some(Open { stream, replica }), notes);
            self.last_level = now;
        }
        // A snapshot goes on where it stopped, so it moves to a mirror as soon as there is one.
        let has_mirror = !replicas.mirrors().usable().is_empty();
        (self.accounts)
            .take_if(|it| !replicas.serves(it.replica) || has_mirror && it.replica < FIRST_MIRROR);
        if let Some(from) = chain.and_then(|chain| chain.accounts.unloaded_from())
            && self.accounts.is_none()
            && now >= self.load_at
        {
            let (stream, preferred) = (out.new_stream(), replicas.preferred());
            let replica = preferred[stream as usize % preferred.len()];
            let request = AccountsRequest {
                from: from.to_vec().into(),
            };
            (out.outputs).push_back(Output::LoadAccounts {
                stream,
                replica,
                request,
            });
            self.accounts = Some(Open { stream, replica });
        }
    }
}
