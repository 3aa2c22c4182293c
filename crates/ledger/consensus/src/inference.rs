//! Lets a follower work out that an entry is committed, half a round trip before its leader says so.
//!
//! Each replica tells the followers how far its log is durable, as it tells the leader. An entry
//! of the leader's own term is committed once a majority has stored it in that term, whoever counts.
//!
//! The rejoin gate must see every commit that a forgotten promise can still bring about. It finds
//! the leader's count by polling the leader, whose log holds all that it counts. A follower may
//! count a notice of an entry that has yet to reach it, so a poll voids every notice sent before it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};

use crate::config::CALL_TIMEOUT;
use crate::log::LogState;
use crate::node::Node;
use crate::wire::{Stored, reply, request};
use crate::{Phase, Position, ReplicaIndex, ReplicaSet};

/// Notices on their way to one peer. More are left out, which costs only the gain.
const MAX_UNANSWERED: usize = 8;

/// What the other replicas have said they stored.
pub struct Notices {
    /// A notice counts only with this, which its sender can learn only after the last poll.
    token: u64,
    stored: BTreeMap<ReplicaIndex, Position>,
    /// Checkpoints on their way in, which must not fall behind the machine meanwhile.
    pub installs: usize,
}

impl Notices {
    pub fn new(nonce: u64) -> Self {
        Self {
            token: nonce,
            stored: BTreeMap::new(),
            installs: 0,
        }
    }

    pub fn handle_poll(&mut self) {
        self.token = self.token.wrapping_add(1);
        self.stored.clear();
    }

    /// Returns the token for the next one.
    pub fn handle_notice(&mut self, notice: Stored) -> u64 {
        if let Some(last) = notice.last.filter(|_| notice.token == self.token) {
            let known = self.stored.entry(notice.replica).or_insert(last);
            *known = last.max(*known);
        }
        self.token
    }

    /// The last entry up to `own`, the mark of replica `me`, that a majority of `voters` has stored.
    fn committed(&self, voters: ReplicaSet, me: ReplicaIndex, own: Position) -> Option<Position> {
        let mark = |voter| {
            if voter == me {
                Some(own)
            } else {
                self.stored.get(&voter).copied()
            }
        };
        let in_term = voters
            .iter()
            .filter_map(mark)
            .filter(|it| it.term == own.term);
        let mut marks: Vec<_> = in_term.map(|it| own.min(it)).collect();
        marks.sort_unstable();
        marks.into_iter().nth_back(voters.majority() - 1)
    }
}

/// The end of the durable log, if the present leader wrote it. It is what this replica acknowledges.
fn own_mark(log: &LogState) -> Option<Position> {
    (log.flushed()).filter(|last| log.vote.won && last.term == log.vote.term)
}

pub fn infer(node: &Node) {
    let (member, notices) = (node.member.lock(), node.notices.lock());
    if member.phase != Phase::Open || notices.installs > 0 {
        return;
    }
    let (own, known, voters) = {
        let log = node.log.state.get();
        (
            own_mark(&log),
            log.inferred.max(log.committed),
            log.members().voters(),
        )
    };
    let committed = own.and_then(|own| notices.committed(voters, node.config.index, own));
    if committed > known {
        node.log.state.update(|log| log.inferred = committed);
    }
}

/// Sends a notice each time that more of the log is durable.
pub async fn announce(node: Arc<Node>) -> anyhow::Result<()> {
    let (mut announced, mut calls) = (None, FuturesUnordered::new());
    // By peer: its token, and its unanswered notices.
    let mut peers = BTreeMap::<ReplicaIndex, (u64, usize)>::new();
    loop {
        let news = |log: &LogState| {
            let last = own_mark(log).filter(|last| Some(*last) > announced)?;
            Some((last, log.vote.replica))
        };
        let (last, leader) = tokio::select! {
            biased;
            Some((peer, answer)) = calls.next() => {
                let (token, unanswered) = peers.entry(peer).or_default();
                *unanswered -= 1;
                if let Ok(reply::Kind::Stored(next)) = answer {
                    *token = next;
                }
                continue;
            }
            news = node.log.state.wait_for(news) => news,
        };
        announced = Some(last);
        if node.member.lock().phase != Phase::Open {
            continue;
        }
        infer(&node);
        for peer in node.other_voters().without(leader).iter() {
            let (token, unanswered) = peers.entry(peer).or_default();
            if *unanswered < MAX_UNANSWERED {
                *unanswered += 1;
                let notice = request::Kind::Stored(Stored {
                    replica: node.config.index,
                    last: Some(last),
                    token: *token,
                });
                let node = node.clone();
                calls.push(async move { (peer, node.call(peer, notice, CALL_TIMEOUT).await) });
            }
        }
    }
}
