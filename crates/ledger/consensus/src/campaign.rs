//! When to stand for election.
//!
//! Raft's random time-outs split the vote often enough to stall commits for over a second. Here
//! the followers of a silent leader take turns instead, in an order that each can work out alone.
//! Safety does not depend on it: a turn only starts a pre-vote.

use std::sync::Arc;
use std::time::Duration;

use tally_timing::{HICCUP, ZONE_ROUND_TRIP};
use tokio::time::{Instant, sleep, sleep_until};

use crate::config::{HEARTBEAT, LEASE, MAX_REPLICAS};
use crate::log::Vote;
use crate::node::Node;
use crate::{Consensus, ReplicaIndex, ReplicaSet};

/// Time for a pre-vote, a sync and a vote request within one region.
pub const TURN: Duration = ZONE_ROUND_TRIP.saturating_mul(4);
/// The other followers may have heard the leader a little later, and still hold its lease.
const LEASE_MARGIN: Duration = ZONE_ROUND_TRIP;
/// Waits stretch up to this factor, so that a slow disk or network can still finish an election.
const MAX_STRETCH: u32 = 5;
/// A new leader whose machine keeps up has settled by then.
const SETTLING: Duration = HICCUP.saturating_mul(2);

struct Turns {
    me: ReplicaIndex,
    voters: ReplicaSet,
    vote: Vote,
    /// The last sign of a leader, or of an election under way.
    quiet_since: Instant,
    /// Terms begun since a leader was last heard.
    elections: u32,
    /// Turns taken in this silence, and when the next is due.
    retry: Option<(u32, Instant)>,
    goes_last: bool,
    /// How much longer the round trip to the farthest voter is than one within a region.
    beyond_region: Duration,
    /// How much longer than a hiccup a write takes. The voters' disks are taken to be like this one.
    slow_write: Duration,
}

impl Turns {
    fn new(me: ReplicaIndex, now: Instant, vote: Vote) -> Self {
        Self {
            me,
            voters: ReplicaSet::default(),
            vote,
            quiet_since: now,
            elections: 0,
            retry: None,
            goes_last: false,
            beyond_region: Duration::ZERO,
            slow_write: Duration::ZERO,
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
            self.retry = Some((taken, now + self.turn() * MAX_REPLICAS * taken));
        }
        now >= due_at
    }

    fn due_at(&self) -> Instant {
        self.retry.map_or(self.first_turn(), |(_, due_at)| due_at)
    }

    /// A pre-vote takes a round trip and the vote request half of one. The next replica may also
    /// have last heard the leader that much earlier.
    fn turn(&self) -> Duration {
        TURN + 2 * self.beyond_region
    }

    fn first_turn(&self) -> Instant {
        let rank = rank(self.me, self.voters, self.vote);
        let rank = rank + u32::from(self.goes_last) * self.voters.len() as u32;
        let wait = LEASE + LEASE_MARGIN + self.beyond_region + self.turn() * rank;
        // An earlier turn shows only once its candidate has saved its vote. An election that is under
        // way also waits for the voters' writes, the winner's, and this replica's of the result.
        let writes = 2 * rank + 4 * u32::from(self.elections > 0);
        self.quiet_since + wait * self.elections.clamp(1, MAX_STRETCH) + self.slow_write * writes
    }
}

/// A replica's place in the order of turns, which starts after the silent leader or, if the term
/// had none, moves on with the term.
pub fn rank(replica: ReplicaIndex, voters: ReplicaSet, vote: Vote) -> u32 {
    let last = vote
        .leader()
        .unwrap_or((vote.term % u64::from(MAX_REPLICAS)) as u32);
    let order =
        (voters.iter().filter(|it| *it > last)).chain(voters.iter().filter(|it| *it <= last));
    order.take_while(|it| *it != replica).count() as u32
}

pub async fn take_turns(node: Arc<Node>) -> anyhow::Result<()> {
    let vote = node.log.state.get().vote;
    let mut turns = Turns::new(node.config.index, Instant::now(), vote);
    let mut by_raft_in = None;
    loop {
        // A change of vote is noticed within a heartbeat, and only puts the turn off.
        sleep_until(turns.due_at().min(Instant::now() + HEARTBEAT)).await;
        let (may_campaign, vote, leader_heard_at) = {
            let member = node.member.lock();
            (turns.goes_last, turns.voters) = (member.is_reluctant(), node.voters());
            let vote = node.current_vote(&member);
            (member.may_campaign, vote, member.leader_heard_at)
        };
        turns.beyond_region = node.farthest(turns.voters).saturating_sub(ZONE_ROUND_TRIP);
        turns.slow_write = node.log.write_time().saturating_sub(HICCUP);
        if by_raft_in.take_if(|term| *term != vote.term).is_some() {
            node.raft()?.runtime_config().elect(false);
        }
        if turns.handle_tick(Instant::now(), vote, leader_heard_at) && may_campaign {
            let raft = node.raft()?;
            // A leader whose successor never stood ignores the trigger, and heeds only Raft's timer.
            if node.led_term() == Some(vote.term) {
                by_raft_in = Some(vote.term);
                raft.runtime_config().elect(true);
            }
            raft.trigger().elect(true).await?;
        }
    }
}

/// The longest log wins an election, however much of it the machine has yet to apply. Nothing is
/// proposed until it has, so such a winner passes the lead to a replica that is ready.
pub async fn yield_while_behind(node: Arc<Node>) -> anyhow::Result<()> {
    let unsettled_term = || {
        let member = node.member.lock();
        let is_over = |term| [member.settled_term, member.passed_term].contains(&Some(term));
        (node.led_term()).filter(|term| member.is_reluctant() && !is_over(*term))
    };
    let consensus = Consensus(node.clone());
    loop {
        let term = unsettled_term();
        sleep(SETTLING).await;
        if term.is_some()
            && term == unsettled_term()
            && let Some((successor, report)) = consensus.successor().await
            && !report.is_reluctant
            && term == unsettled_term()
        {
            tracing::warn!(successor, "handing over the lead, to catch up first");
            consensus.pass_lead(successor).await;
        }
    }
}
