//! Between openraft's types and ours.

use anyhow::{Context, ensure};
use openraft::entry::RaftEntry;
use openraft::impls::EmptyNode;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use openraft::type_config::alias::{CommittedLeaderIdOf, EntryOf, LogIdOf, VoteOf};
use openraft::{EntryPayload, LogId, Membership};

use super::{Payload, Types};
use crate::log::{Entry, Vote, next_index};
use crate::members::Members;
use crate::wire::{self, append_reply::Kind};
use crate::{Position, ReplicaIndex};

pub fn log_id(position: Position) -> LogIdOf<Types> {
    LogId::new(term_id(position.term), position.index)
}

pub fn term_id(term: u64) -> CommittedLeaderIdOf<Types> {
    CommittedLeaderIdOf::<Types>::new(term)
}

pub fn position(log_id: LogIdOf<Types>) -> Position {
    Position {
        term: log_id.leader_id.term,
        index: log_id.index,
    }
}

pub fn raft_vote(vote: Vote) -> VoteOf<Types> {
    VoteOf::<Types> {
        committed: vote.won,
        ..VoteOf::<Types>::new(vote.term, vote.replica)
    }
}

pub fn vote(vote: VoteOf<Types>) -> Vote {
    Vote {
        term: vote.leader_id.term,
        replica: vote.leader_id.voted_for,
        won: vote.committed,
    }
}

pub fn membership(members: Members) -> Membership<ReplicaIndex, EmptyNode> {
    Membership::new_with_defaults(
        vec![members.voters().iter().collect()],
        members.all().iter(),
    )
}

pub fn raft_entry(
    position: Position,
    payload: Option<Payload>,
    members: Option<Members>,
) -> EntryOf<Types> {
    let payload = match members {
        Some(members) => EntryPayload::Membership(membership(members)),
        None => payload.map_or(EntryPayload::Blank, EntryPayload::Normal),
    };
    RaftEntry::new(log_id(position), payload)
}

pub fn loaded_entry(entry: Entry) -> EntryOf<Types> {
    raft_entry(
        entry.position,
        entry.payload.map(Payload::Loaded),
        entry.members,
    )
}

pub fn entry(entry: EntryOf<Types>) -> anyhow::Result<Entry> {
    let (payload, members) = match entry.payload {
        EntryPayload::Blank => (None, None),
        EntryPayload::Normal(it) => (Some(it.into_bytes().context("no payload loaded")?), None),
        EntryPayload::Membership(it) => {
            ensure!(
                it.get_joint_config().len() == 1,
                "voters change one at a time"
            );
            (
                None,
                Some(Members::new(
                    it.voter_ids().collect(),
                    it.non_write_voter_ids().collect(),
                )),
            )
        }
    };
    Ok(Entry {
        position: position(entry.log_id),
        payload,
        members,
    })
}

pub fn entry_to_wire(entry: Entry) -> wire::Entry {
    wire::Entry {
        position: Some(entry.position),
        payload: entry.payload,
        members: entry.members,
    }
}

/// Checks that the entries follow `previous` and each other, which the log relies on.
pub fn entries_from_wire(
    mut previous: Option<Position>,
    entries: Vec<wire::Entry>,
) -> anyhow::Result<Vec<Entry>> {
    let check = |entry: wire::Entry| {
        let position = entry.position.context("an entry has no position")?;
        let follows = position.index == next_index(previous) && Some(position) > previous;
        ensure!(follows, "{position} is out of order");
        previous = Some(position);
        let is_sound = |it: Members| {
            it.voters().is_valid()
                && it == Members::new(it.voters(), it.learners())
                && entry.payload.is_none()
        };
        ensure!(
            entry.members.is_none_or(is_sound),
            "{position} names no members"
        );
        Ok(Entry {
            position,
            payload: entry.payload,
            members: entry.members,
        })
    };
    entries.into_iter().map(check).collect()
}

pub fn append_to_wire(request: AppendEntriesRequest<Types>) -> anyhow::Result<wire::AppendRequest> {
    let entries = request
        .entries
        .into_iter()
        .map(|raft| entry(raft).map(entry_to_wire));
    Ok(wire::AppendRequest {
        names: Vec::new(),
        leader: Some(vote(request.vote)),
        previous: request.prev_log_id.map(position),
        entries: entries.collect::<Result<_, _>>()?,
        committed: request.leader_commit.map(position),
    })
}

pub fn append_from_wire(
    request: wire::AppendRequest,
) -> anyhow::Result<AppendEntriesRequest<Types>> {
    let leader = request
        .leader
        .filter(|leader| leader.won)
        .context("an append has no leader")?;
    let entries = entries_from_wire(request.previous, request.entries)?;
    let last = entries
        .last()
        .map(|entry| entry.position)
        .or(request.previous);
    ensure!(
        last.is_none_or(|last| last.term <= leader.term),
        "an entry is newer than its leader"
    );
    Ok(AppendEntriesRequest {
        vote: raft_vote(leader),
        prev_log_id: request.previous.map(log_id),
        entries: entries.into_iter().map(loaded_entry).collect(),
        leader_commit: request.committed.map(log_id),
    })
}

pub fn append_reply_to_wire(result: AppendResult<Types>) -> wire::AppendReply {
    let kind = match result {
        Ok(last) => Kind::Accepted(wire::Accepted {
            last: last.map(position),
        }),
        Err(AppendError::HigherVote(higher)) => Kind::HigherVote(vote(higher)),
        Err(AppendError::Conflict { log_id, hint }) => Kind::Conflict(wire::Conflict {
            previous: Some(position(log_id)),
            sampled: hint.is_some(),
            samples: hint
                .into_iter()
                .flat_map(|hint| hint.log_ids)
                .map(position)
                .collect(),
        }),
    };
    wire::AppendReply { kind: Some(kind) }
}

pub fn append_reply_from_wire(
    reply: wire::AppendReply,
    me: ReplicaIndex,
) -> anyhow::Result<AppendResult<Types>> {
    Ok(match reply.kind.context("an empty reply")? {
        Kind::Accepted(accepted) => Ok(accepted.last.map(log_id)),
        Kind::HigherVote(higher) => Err(AppendError::HigherVote(raft_vote(higher.disowned_by(me)))),
        Kind::Conflict(conflict) => {
            let hint = ConflictHint::new(conflict.samples.into_iter().map(log_id).collect());
            Err(AppendError::Conflict {
                log_id: log_id(conflict.previous.context("a conflict has no position")?),
                hint: conflict.sampled.then_some(hint),
            })
        }
    })
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn any_append_that_is_read_has_no_gap_and_is_written_back_the_same() {
        let at = |index| Some(Position { term: 2, index });
        let entry = |index| wire::Entry {
            position: at(index),
            payload: Some("entry".into()),
            members: None,
        };
        let sample = wire::AppendRequest {
            names: Vec::new(),
            leader: Some(Vote {
                won: true,
                ..Vote::for_nobody(2)
            }),
            previous: at(4),
            entries: (5..8).map(entry).collect(),
            committed: at(3),
        };
        tally_fuzz::fuzz(&[sample.encode_to_vec()], |bytes| {
            let Ok(sent) = wire::AppendRequest::decode(bytes) else {
                return false;
            };
            let Ok(read) = append_from_wire(sent.clone()) else {
                return false;
            };
            let ids = read.entries.iter().map(|entry| entry.log_id);
            let ids = read.prev_log_id.into_iter().chain(ids).map(position);
            assert!(ids.is_sorted_by(|a, b| a.index + 1 == b.index && a.term <= b.term));
            assert_eq!(append_to_wire(read).unwrap(), sent);
            true
        });
    }
}
