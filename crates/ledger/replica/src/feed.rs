//! The summaries of attested blocks that gateways follow.

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tally_api::{Cause, Refusal, pb::BlockSummary};
use tally_ledger::View;
use tally_protocol::{Entry, PublicKey, SignedHeader, encode};
use tokio::sync::broadcast;
use tokio_stream::wrappers::BroadcastStream;
use tonic::Status;

use crate::apply::AppliedBlock;

/// A subscriber that is further behind than this is dropped.
const MAX_UNREAD_BLOCKS: usize = 32;

pub struct Feed(Mutex<Subscribers>);

struct Subscribers {
    sender: broadcast::Sender<BlockSummary>,
    newest: Option<(BlockSummary, View)>,
}

impl Subscribers {
    fn new() -> Self {
        Self {
            sender: broadcast::Sender::new(MAX_UNREAD_BLOCKS),
            newest: None,
        }
    }
}

/// All of a block's summary but its header, which has no proof yet.
pub fn summarize(block: &AppliedBlock) -> BlockSummary {
    let intents = block.entries.iter().flat_map(Entry::intents);
    let judged = intents.zip(block.applied.verdicts.iter().flatten());
    let rejected = judged.filter_map(|(intent, verdict)| Some((intent.id(), verdict.err()?)));
    BlockSummary {
        accepted: Bytes::copy_from_slice(bytemuck::cast_slice(block.applied.transactions.leaves())),
        rejected: encode(&rejected.collect::<Vec<_>>()).into(),
        revoked: pack(block.revoked()),
        ..BlockSummary::default()
    }
}

fn pack(keys: impl Iterator<Item = PublicKey>) -> Bytes {
    keys.flat_map(|key| key.0).collect()
}

impl Feed {
    pub fn new() -> Self {
        Self(Mutex::new(Subscribers::new()))
    }

    pub fn send(
        &self,
        body: BlockSummary,
        header: &SignedHeader,
        view: &View,
        leader: Option<u32>,
    ) {
        let summary = BlockSummary {
            header: encode(header).into(),
            leader,
            ..body
        };
        let mut subscribers = self.0.lock();
        _ = subscribers.sender.send(summary.clone());
        subscribers.newest = Some((summary, view.clone()));
    }

    /// Ends every stream, since the next block will not follow the last one sent.
    pub fn interrupt(&self) {
        *self.0.lock() = Subscribers::new();
    }

    pub fn subscribe(&self) -> Result<BoxStream<'static, Result<BlockSummary, Status>>, Refusal> {
        let (newest, later) = {
            let subscribers = self.0.lock();
            (subscribers.newest.clone(), subscribers.sender.subscribe())
        };
        let (mut first, view) = newest
            .ok_or_else(|| Refusal::new(Cause::Behind, "this replica has attested no block yet"))?;
        first.revoked = pack(view.revoked().copied());
        let fell_behind = |_| Refusal::new(Cause::Overloaded, "the subscriber fell behind").into();
        let later = BroadcastStream::new(later).map(move |summary| summary.map_err(fell_behind));
        Ok(futures::stream::iter([Ok(first)]).chain(later).boxed())
    }
}
