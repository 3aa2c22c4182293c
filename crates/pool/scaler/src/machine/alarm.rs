//! What needs an operator. An alarm is read off the present state, so it ends with its cause, and a
//! failure that a retry mends raises none.

use std::time::Duration;

use super::Time;
use super::node::{Node, Stage};

/// Two quick orders have come to nothing by then, or one that hung. The rest of a minute is for
/// noticing that a node is missing, and for the next list.
const LONGEST_UNSEEN: Duration = Duration::from_secs(40);
/// A cloud may take minutes to delete a machine.
const LONGEST_STOP: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Alarm {
    #[display("the spikes in node.toml cannot be read, so the earlier ones stand: {cause}")]
    BadSettings { cause: String },
    #[display("the provider gives no list of its nodes: {cause}")]
    NoListing { cause: String },
    #[display("the provider has not made {nodes} of the nodes that were ordered: {cause}")]
    NotStarted { nodes: usize, cause: String },
    #[display(
        "new nodes do not join: {nodes} in a row reached no dispatcher in time, so check their image, their folder and join_time_s"
    )]
    NotJoining { nodes: usize },
    #[display("the provider still has {nodes} of the nodes that were stopped: {cause}")]
    NotStopped { nodes: usize, cause: String },
}

impl Alarm {
    pub(super) fn of_starts<'a>(nodes: impl Iterator<Item = &'a Node>) -> Option<Self> {
        let ordered = nodes.filter(|it| matches!(it.stage, Stage::Ordering | Stage::Joining));
        let stuck = ordered.filter(|it| it.unseen_for >= LONGEST_UNSEEN);
        let (nodes, cause) = summarize(
            stuck,
            "the start command succeeds, but the list leaves them out",
        )?;
        Some(Self::NotStarted { nodes, cause })
    }

    pub(super) fn of_stops<'a>(now: Time, nodes: impl Iterator<Item = &'a Node>) -> Option<Self> {
        let stuck =
            nodes.filter(|it| it.stage == Stage::Stopping && it.since + LONGEST_STOP <= now);
        let (nodes, cause) = summarize(
            stuck,
            "the stop command succeeds, but they stay in the list",
        )?;
        Some(Self::NotStopped { nodes, cause })
    }
}

/// Their number, and an error that one of them met.
fn summarize<'a>(
    nodes: impl Iterator<Item = &'a Node>,
    otherwise: &str,
) -> Option<(usize, String)> {
    let errors: Vec<_> = nodes.map(|it| it.error.as_deref()).collect();
    let cause = errors.iter().find_map(|it| *it).unwrap_or(otherwise);
    (!errors.is_empty()).then(|| (errors.len(), cause.to_owned()))
}
