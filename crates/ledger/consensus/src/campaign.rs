//! When to stand for election.
//!
//! Raft's random time-outs split the vote often enough to stall commits for over a second. Here
//! the followers of a silent leader take turns instead, in an order that each can work out alone.
//! Safety does not depend on it: a turn only starts a pre-vote.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::ReplicaIndex;
use crate::config::{LEASE, MAX_REPLICAS};
use crate::log::Vote;
use crate::node::Node;

/// Time for a pre-vote, a sync and a vote request between zones that are 10 ms apart.
const TURN: Duration = Duration::from_millis(40);
/// The other followers may have heard the leader a little later, and still hold its lease.
const LEASE_MARGIN: Duration = Duration::from_millis(10);
/// Waits stretch up to this factor, so that a slow disk or network can still finish an election.
const MAX_STRETCH: u32 = 5;
const TICK: Duration = Duration::from_millis(5);

struct Turns {
    me: ReplicaIndex,
    replicas: u32,
    vote: Vote,
    /// The last sign of a leader, or of an election under way.
    quiet_since: Instant,
    /// Terms begun since a leader was last heard.
    elections: u32,
    /// Turns taken in this silence, and when the next is due.
    retry: Option<(u32, Instant)>,
}

impl Turns {
    fn new(me: ReplicaIndex, replicas: u32, now: Instant, vote: Vote) -> Self {
        Self {
            me,
            replicas,
            vote,
            quiet_since: now,
            elections: 0,
            retry: None,
        }
    }

    /// Says whether to start a pre-vote now.
    fn handle_tick(&mut self, now: Instant, vote: Vote, leader_heard_at: Option<Instant>) -> bool {
        if vote != self.vote {
            self.elections = self
                .elections
                .saturating_add(u32::from(vote.term > self.vote.term));
            (self.vote, self.quiet_since, self.retry) = (vote, now, None);
        }
        let leading_at = (vote.leader() == Some(self.me)).then_some(now);
        if let Some(heard_at) = leading_at
            .or(leader_heard_at)
            .filter(|at| *at > self.quiet_since)
        {
            (self.quiet_since, self.elections, self.retry) = (heard_at, 0, None);
        }
        let (taken, due_at) = self.retry.unwrap_or((0, self.first_turn()));
        if now >= due_at {
            let taken = MAX_STRETCH.min(taken + 1);
            self.retry = Some((taken, now + TURN * MAX_REPLICAS * taken));
        }
        now >= due_at
    }

    /// The order starts after the silent leader or, if the term had none, moves on with the term.
    fn first_turn(&self) -> Instant {
        let replicas = u64::from(self.replicas);
        let last = self.vote.leader().map_or(self.vote.term, u64::from) % replicas;
        let rank = (u64::from(self.me) + replicas - last - 1) % replicas;
        let wait = LEASE + LEASE_MARGIN + TURN * rank as u32;
        self.quiet_since + wait * self.elections.clamp(1, MAX_STRETCH)
    }
}

pub async fn take_turns(node: Arc<Node>) -> anyhow::Result<()> {
    let vote = || node.log.state.get().vote;
    let mut turns = Turns::new(
        node.config.index,
        node.config.replicas,
        Instant::now(),
        vote(),
    );
    loop {
        sleep(TICK).await;
        let (may_campaign, leader_heard_at) = {
            let member = node.member.lock();
            (member.may_campaign, member.leader_heard_at)
        };
        if turns.handle_tick(Instant::now(), vote(), leader_heard_at) && may_campaign {
            node.raft()?.trigger().elect(true).await?;
        }
    }
}
