//! The rejoin gate. Raft assumes that a replica never forgets, but one restored from a backup has,
//! and cannot tell. So every start counts as a possible rollback, and the replica gets its vote
//! back only once it holds whatever it may have promised.
//!
//! [`Gate`] is the rule, with no I/O. [`shell`] carries out its actions.

pub mod ballot;
pub mod copy;
pub mod shell;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tally_timing::HICCUP;
use tokio::time::Instant;

use crate::config::{CALL_TIMEOUT, LEADER_SILENCE, MAX_REPLICAS};
use crate::members::Roster;
use crate::wire::{Report, Role};
use crate::{Phase, Position, ReplicaIndex, ReplicaSet};

/// How often a round asks again.
const POLL_INTERVAL: Duration = HICCUP;
/// A round that is not complete by then is given up, along with its ageing answers.
const ROUND_PATIENCE: Duration = CALL_TIMEOUT.saturating_mul(2);
/// Of five replicas, this many that are not silent can vouch for a leader in one round.
const VOUCHING_PEERS: usize = 3;

/// Numbers the rounds of one process, so that an answer counts only for the round that asked.
pub type RoundId = u64;

/// This replica's own log, as it stands.
#[derive(Clone, Debug, Default)]
pub struct Own {
    /// With all that the answers so far have taught it.
    pub roster: Roster,
    pub term: u64,
    /// Includes entries that are not flushed yet.
    pub last: Option<Position>,
    pub flushed: Option<Position>,
    pub leader_heard_at: Option<Instant>,
}

/// Each must be finished before the next is begun.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Send a poll, without waiting for the answer.
    Poll { round: RoundId, peer: ReplicaIndex },
    /// Stop Raft.
    Silence,
    /// Persist the term, never again vote at or below it, and start Raft without a vote.
    Hold { term: u64 },
    /// Copy the log that `source` reported, then call [`Gate::handle_copy_ended`].
    Copy {
        source: ReplicaIndex,
        report: Report,
    },
    /// Let Raft vote and campaign.
    Open,
}

struct Round {
    id: RoundId,
    started_at: Instant,
    asked_at: Option<Instant>,
    answers: BTreeMap<ReplicaIndex, Report>,
    /// In round two, the answers of round one.
    first: Option<BTreeMap<ReplicaIndex, Report>>,
}

/// What the last complete poll found.
#[derive(Clone, Copy)]
struct Bounds {
    term: u64,
    floor: Option<Position>,
}

#[derive(Default)]
pub struct Gate {
    me: ReplicaIndex,
    /// Asked too, since the members that an old disk names may be gone, and these know better.
    configured: ReplicaSet,
    /// As of the last tick.
    roster: Roster,
    phase: Phase,
    round: Option<Round>,
    rounds_started: RoundId,
    bounds: Option<Bounds>,
    /// No poll is complete unless some log reaches this.
    least_floor: Option<Position>,
    /// Each peer's latest answer, less those that a copy has been tried from.
    sources: BTreeMap<ReplicaIndex, Report>,
    copying_from: Option<ReplicaIndex>,
    /// When a poll last found a leader, which has not yet had time to call.
    leader_reported_at: Option<Instant>,
    actions: VecDeque<Action>,
}

impl Gate {
    pub fn new(me: ReplicaIndex, configured: ReplicaSet) -> Self {
        Self {
            me,
            configured,
            roster: Roster::guess(configured),
            ..Self::default()
        }
    }

    /// The peers that have not answered, or whose log this replica needs.
    pub fn waiting_for(&self) -> Vec<ReplicaIndex> {
        let floor = self.bounds.and_then(|bounds| bounds.floor);
        let awaited = |peer: &ReplicaIndex| match (&self.round, self.phase) {
            (_, Phase::Open) => false,
            (_, Phase::Copying) => self.copying_from == Some(*peer),
            (Some(round), _) => self.unheard(round).contains(*peer),
            (None, _) => self
                .sources
                .get(peer)
                .is_some_and(|report| report.last >= floor),
        };
        (0..MAX_REPLICAS).filter(awaited).collect()
    }

    /// For an entry that is known to have been committed, whatever the peers say.
    pub fn with_floor(self, least_floor: Option<Position>) -> Self {
        Self {
            least_floor,
            ..self
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Call this often, and after every other `handle_`, once all actions are done.
    pub fn handle_tick(&mut self, now: Instant, own: &Own) {
        // Answers from before a change was known say nothing of who else has to be asked.
        let known = |roster: &Roster| (roster.first, roster.committed.len());
        let has_learned = known(&self.roster) != known(&own.roster);
        self.roster.clone_from(&own.roster);
        let is_old = |round: &Round| has_learned || now >= round.started_at + ROUND_PATIENCE;
        if self.round.as_ref().is_some_and(is_old) {
            self.abandon_round();
        }
        match (self.phase, self.bounds) {
            (Phase::Silent, None) if self.round.is_none() => self.start_round(now, None),
            (Phase::Held, Some(bounds)) => self.advance_held(now, own, bounds.floor),
            _ => {}
        }
        self.advance_round(now, own);
    }

    pub fn handle_report(&mut self, round: RoundId, peer: ReplicaIndex, report: Report) {
        let Some(round) = self.round.as_mut().filter(|current| current.id == round) else {
            return;
        };
        let first = round.first.as_ref().and_then(|first| first.get(&peer));
        if first.is_some_and(|first| first.nonce != report.nonce) {
            // It restarted between the rounds, and may have forgotten what it did between them.
            return self.abandon_round();
        }
        round.answers.insert(peer, report.clone());
        self.sources.insert(peer, report);
    }

    /// The configuration can be as old as the disk. If the log names a replica that is gone, only the
    /// `present` ones can tell that its answer is no longer needed. This excuses nobody by itself.
    pub fn handle_present_members(&mut self, present: ReplicaSet) {
        if !(self.roster.to_poll() - present).is_empty() {
            self.configured = self.configured | present;
        }
    }

    /// Whether the copy finished or was aborted, the log shows how far it got.
    pub fn handle_copy_ended(&mut self) {
        self.copying_from = None;
        self.hold_again();
    }

    fn advance_held(&mut self, now: Instant, own: &Own, floor: Option<Position>) {
        let leader_seen_at = own.leader_heard_at.max(self.leader_reported_at);
        if own.flushed >= floor {
            self.round = None;
            self.phase = Phase::Open;
            self.actions.push_back(Action::Open);
        } else if leader_seen_at.is_some_and(|seen_at| now < seen_at + LEADER_SILENCE) {
            self.round = None;
        } else if self.round.is_none() && own.last < floor {
            match self.take_source(own, floor) {
                Some((source, report)) => {
                    self.phase = Phase::Copying;
                    self.copying_from = Some(source);
                    self.actions
                        .extend([Action::Silence, Action::Copy { source, report }]);
                }
                // Whoever set the floor may have lost it since.
                None => self.start_round(now, None),
            }
        }
    }

    fn take_source(
        &mut self,
        own: &Own,
        floor: Option<Position>,
    ) -> Option<(ReplicaIndex, Report)> {
        // A log never holds an entry from a term above its owner's.
        let usable = |last: Position| Some(last) >= floor && last.term <= own.term;
        let sources = self
            .sources
            .iter()
            .filter(|(_, report)| report.last.is_some_and(usable));
        let source = *sources.max_by_key(|(_, report)| report.last)?.0;
        self.sources.remove_entry(&source)
    }

    fn advance_round(&mut self, now: Instant, own: &Own) {
        let Some(mut round) = self.round.take() else {
            return;
        };
        let needed = self.needed(&round);
        let ends = needed.iter().filter_map(|it| round.answers.get(&it)?.last);
        let complete =
            self.unheard(&round).is_empty() && ends.max().max(own.last) >= self.least_floor;
        let asked_before = |first: &BTreeMap<_, _>| needed.iter().all(|it| first.contains_key(&it));
        if complete && round.first.as_ref().is_some_and(asked_before) {
            let floor = needed.iter().filter_map(|it| round.answers[&it].last).max();
            self.conclude(now, own, &round, floor);
        } else if let Some(leader) = self.vouched_leader(&round) {
            self.conclude(now, own, &round, leader.last);
        } else if complete {
            // A peer can answer and only then acknowledge an entry that our forgotten
            // acknowledgement commits. A second round, begun after the first, sees that entry.
            if self.phase != Phase::Silent {
                self.phase = Phase::Silent;
                self.actions.push_back(Action::Silence);
            }
            self.start_round(now, Some(round.answers));
            self.advance_round(now, own);
        } else {
            if round
                .asked_at
                .is_none_or(|asked_at| now >= asked_at + POLL_INTERVAL)
            {
                round.asked_at = Some(now);
                let poll = |peer| Action::Poll {
                    round: round.id,
                    peer,
                };
                let asked = needed | self.configured.without(self.me);
                self.actions.extend(asked.iter().map(poll));
            }
            self.round = Some(round);
        }
    }

    /// The peers that must answer.
    fn needed(&self, round: &Round) -> ReplicaSet {
        (self.roster.to_poll() | self.pending_voters(round)).without(self.me)
    }

    fn pending_voters(&self, round: &Round) -> ReplicaSet {
        let reports = round
            .answers
            .values()
            .chain(round.first.iter().flat_map(BTreeMap::values));
        let rosters = reports
            .filter_map(|it| it.roster.as_ref())
            .chain([&self.roster]);
        rosters.fold(ReplicaSet::default(), |all, it| {
            all | self.roster.pending_voters(it)
        })
    }

    /// A log begins only with members on which they all agree.
    fn unheard(&self, round: &Round) -> ReplicaSet {
        let disputes = |theirs: &Roster| self.roster.is_guess && theirs.first != self.roster.first;
        let counts = |report: &Report| !report.roster.as_ref().is_some_and(disputes);
        let needed = self.needed(round).iter();
        needed
            .filter(|it| !round.answers.get(it).is_some_and(counts))
            .collect()
    }

    /// The shortcut that keeps one dead replica of five from shutting restarted ones out. It is
    /// safe only because elections among five recheck their voters: see [`ballot`].
    fn vouched_leader(&self, round: &Round) -> Option<Report> {
        let voters = self.roster.settled().voters();
        let running = || {
            let answers = voters.iter().filter_map(|it| round.answers.get(&it));
            answers.filter(|it| it.role() != Role::Silent)
        };
        let is_steady =
            voters.len() == MAX_REPLICAS as usize && self.pending_voters(round).is_empty();
        if self.bounds.is_some() || !is_steady || running().count() < VOUCHING_PEERS {
            return None;
        }
        let term = running().map(|report| report.term).max()?;
        running()
            .find(|report| report.role() == Role::Leader && report.term == term)
            .filter(|leader| leader.last >= self.least_floor)
            .cloned()
    }

    fn conclude(&mut self, now: Instant, own: &Own, round: &Round, floor: Option<Position>) {
        let needed = self.needed(round);
        let reports = || needed.iter().filter_map(|it| round.answers.get(&it));
        let term = reports().map(|report| report.term).fold(own.term, u64::max);
        let led = reports().any(|r| r.role() == Role::Leader && r.term == term);
        self.leader_reported_at = led.then_some(now);
        self.bounds = Some(Bounds { term, floor });
        self.hold_again();
    }

    /// An incomplete poll changes nothing.
    fn abandon_round(&mut self) {
        self.round = None;
        if self.phase == Phase::Silent {
            self.hold_again();
        }
    }

    fn hold_again(&mut self) {
        if let Some(Bounds { term, .. }) = self.bounds {
            self.phase = Phase::Held;
            self.actions.push_back(Action::Hold { term });
        }
    }

    fn start_round(&mut self, now: Instant, first: Option<BTreeMap<ReplicaIndex, Report>>) {
        self.rounds_started += 1;
        let (id, answers) = (self.rounds_started, BTreeMap::new());
        self.round = Some(Round {
            id,
            started_at: now,
            asked_at: None,
            answers,
            first,
        });
    }
}
