//! The way from `propose` into Raft, in call order. The caller bounds what it has under way.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use openraft::errors::{ClientWriteError, Fatal};
use openraft::raft::{WriteOption, WriteResult};
use tokio::sync::{mpsc, oneshot};

use crate::node::Node;
use crate::raft::{Payload, Types, convert};
use crate::{MAX_PAYLOAD_BYTES, Position};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// Nothing was appended.
    #[error("this replica does not lead that term")]
    NotLeader,
    #[error("a payload is longer than {MAX_PAYLOAD_BYTES} bytes")]
    TooLarge,
    /// Only a [`Proposal`] ends this way.
    #[error("this replica stopped leading, and the entries may still commit")]
    Unknown,
}

/// Resolves to the last entry's position once a majority holds it. Dropping it withdraws nothing.
/// It stays pending for as long as its leader is cut off.
pub type Proposal = BoxFuture<'static, Result<Position, ProposeError>>;

type Outcomes = BoxStream<'static, Result<WriteResult<Types>, Fatal<Types>>>;
type Proposed = (u64, Vec<Bytes>, oneshot::Sender<Outcomes>);

pub type Proposals = mpsc::UnboundedSender<Proposed>;

pub async fn submit(
    node: Arc<Node>,
    mut queued: mpsc::UnboundedReceiver<Proposed>,
) -> anyhow::Result<()> {
    while let Some((term, payloads, submitted)) = queued.recv().await {
        let (raft, payloads) = (node.raft()?, payloads.into_iter().map(Payload::Loaded));
        let in_term = WriteOption::expect_leader(convert::term_id(term));
        _ = submitted.send(raft.client_write_many(payloads, in_term).await?);
    }
    Ok(())
}

pub fn propose(node: &Node, term: u64, payloads: Vec<Bytes>) -> Result<Proposal, ProposeError> {
    if payloads.iter().any(|it| it.len() > MAX_PAYLOAD_BYTES) {
        return Err(ProposeError::TooLarge);
    }
    let leading = node.status.borrow().leading;
    if !leading || node.led_term() != Some(term) {
        return Err(ProposeError::NotLeader);
    }
    let (submitted, outcomes) = oneshot::channel();
    let queued = node.proposals.send((term, payloads, submitted));
    queued.map_err(|_| ProposeError::NotLeader)?;
    Ok(last_outcome(outcomes).boxed())
}

async fn last_outcome(outcomes: oneshot::Receiver<Outcomes>) -> Result<Position, ProposeError> {
    let mut outcomes = outcomes.await.map_err(|_| ProposeError::Unknown)?;
    let mut last = None;
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Ok(Ok(written)) => last = Some(convert::position(written.log_id)),
            Ok(Err(ClientWriteError::ForwardToLeader(_))) if last.is_none() => {
                return Err(ProposeError::NotLeader);
            }
            _ => return Err(ProposeError::Unknown),
        }
    }
    last.ok_or(ProposeError::Unknown)
}
