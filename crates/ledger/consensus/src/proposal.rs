//! The way from `propose` into Raft: in call order, and bounded by bytes.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::FutureExt;
use openraft::errors::ClientWriteError;
use openraft::impls::OneshotResponder;
use openraft::raft::ClientWriteResult;
use openraft::type_config::alias::{OneshotReceiverOf, WriteResponderOf};
use tokio::sync::mpsc;

use crate::log::ENTRY_OVERHEAD_BYTES;
use crate::node::Node;
use crate::raft::{Payload, Types, convert};
use crate::{MAX_PAYLOAD_BYTES, Position};

/// A payload this short, such as a seal, may use a reserve beyond the backlog limit, so that a
/// flood of large ones cannot shut it out.
const SMALL_PAYLOAD_BYTES: usize = 256;
const SMALL_PAYLOAD_RESERVE_BYTES: u64 = 2 * MAX_PAYLOAD_BYTES as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The entry was not appended.
    #[error("this replica does not lead that term")]
    NotLeader,
    /// The entry was not appended. Try again shortly.
    #[error("the log's backlog is full")]
    Busy,
    #[error("the payload is longer than {MAX_PAYLOAD_BYTES} bytes")]
    TooLarge,
    /// Only a [`Proposal`] ends this way.
    #[error("this replica stopped leading, and the entry may still commit")]
    Unknown,
}

/// Resolves once a majority holds the entry. Dropping it withdraws nothing. It stays pending for
/// as long as its leader is cut off.
pub struct Proposal(OneshotReceiverOf<Types, ClientWriteResult<Types>>);

impl Future for Proposal {
    type Output = Result<Position, ProposeError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(cx).map(|answer| match answer {
            Ok(Ok(written)) => Ok(convert::position(written.log_id)),
            Ok(Err(ClientWriteError::ForwardToLeader(_))) => Err(ProposeError::NotLeader),
            Ok(Err(_)) | Err(_) => Err(ProposeError::Unknown),
        })
    }
}

/// Counts a payload's bytes until it is dropped.
pub struct Reservation {
    bytes: u64,
    total: Arc<AtomicU64>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

type Proposed = (u64, Payload, WriteResponderOf<Types>);

pub struct Proposals {
    queue: mpsc::UnboundedSender<Proposed>,
    /// Bytes on their way to the log.
    reserved: Arc<AtomicU64>,
}

pub struct Queued(mpsc::UnboundedReceiver<Proposed>);

impl Proposals {
    pub fn new() -> (Self, Queued) {
        let (queue, queued) = mpsc::unbounded_channel();
        (
            Self {
                queue,
                reserved: Arc::default(),
            },
            Queued(queued),
        )
    }
}

impl Queued {
    pub async fn submit(mut self, node: Arc<Node>) -> anyhow::Result<()> {
        while let Some((term, payload, responder)) = self.0.recv().await {
            let raft = node.raft()?;
            raft.write(payload)
                .with_leader(convert::term_id(term))
                .responder(responder)
                .await?;
        }
        Ok(())
    }
}

pub fn backlog_bytes(node: &Node) -> u64 {
    node.proposals.reserved.load(Relaxed) + node.log.state.get().undelivered_bytes()
}

pub fn propose(node: &Node, term: u64, payload: Bytes) -> Result<Proposal, ProposeError> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Err(ProposeError::TooLarge);
    }
    let leading = node.status.borrow().leading;
    if !leading || node.led_term() != Some(term) {
        return Err(ProposeError::NotLeader);
    }
    let reserve = if payload.len() <= SMALL_PAYLOAD_BYTES {
        SMALL_PAYLOAD_RESERVE_BYTES
    } else {
        0
    };
    if backlog_bytes(node) >= node.config.max_backlog_bytes.saturating_add(reserve) {
        return Err(ProposeError::Busy);
    }
    let Proposals { queue, reserved } = &node.proposals;
    let bytes = ENTRY_OVERHEAD_BYTES + payload.len() as u64;
    reserved.fetch_add(bytes, Relaxed);
    let payload = Payload::Proposed(
        payload,
        Reservation {
            bytes,
            total: reserved.clone(),
        },
    );
    let (responder, answer) = OneshotResponder::new_pair();
    queue
        .send((term, payload, responder))
        .map_err(|_| ProposeError::NotLeader)?;
    Ok(Proposal(answer))
}
