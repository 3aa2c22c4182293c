//! The summaries of attested blocks that gateways and dispatchers follow.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use prost::Message;
use tally_api::{
    AccountRow, Cause, Refusal,
    pb::{BlockSummary, FollowRequest},
};
use tally_ledger::View;
use tally_protocol::{Entry, LIFETIME_BLOCKS, PublicKey, Requirements, encode};
use tokio::sync::watch;
use tonic::Status;

use crate::machine::{AppliedBlock, AttestedBlock};

/// Summaries kept for a subscriber that lags or comes back.
const KEPT_BLOCKS: usize = 2 * LIFETIME_BLOCKS as usize;
const KEPT_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Feed(watch::Sender<Recent>);

#[derive(Default)]
struct Recent {
    /// Consecutive, oldest first.
    summaries: VecDeque<BlockSummary>,
    bytes: usize,
    /// The newest summary's height, and every key revoked up to it.
    newest: u64,
    revoked: Bytes,
    requirements: Bytes,
    gateways: Vec<u32>,
    /// Rises to end every stream.
    generation: u64,
}

impl Recent {
    fn push(&mut self, height: u64, summary: BlockSummary) {
        while self.summaries.len() >= KEPT_BLOCKS || self.bytes > KEPT_BYTES {
            self.bytes -= self.summaries.pop_front().map_or(0, |it| it.encoded_len());
        }
        self.bytes += summary.encoded_len();
        self.summaries.push_back(summary);
        self.newest = height;
    }

    fn oldest(&self) -> u64 {
        self.newest + 1 - self.summaries.len() as u64
    }

    fn get(&self, height: u64) -> Option<&BlockSummary> {
        let at = height.checked_sub(self.oldest())?;
        self.summaries.get(at as usize)
    }
}

/// All of a block's summary but its header, which has no proof yet.
pub fn summarize(block: &AppliedBlock) -> BlockSummary {
    let accepted = block.applied.transactions.leaves();
    // A large block's summary is megabytes, and fresh memory costs more than filling it.
    let mut changes = Vec::with_capacity(accepted.len() * size_of::<AccountRow>());
    let intents = block.closed.entries.iter().flat_map(Entry::intents);
    let mut notes = Vec::with_capacity(intents.map(|it| it.output_bytes().len()).sum());
    let mut rejected = Vec::new();
    let intents = block.closed.entries.iter().flat_map(Entry::read_intents);
    for (intent, verdict) in intents.zip(block.applied.verdicts.iter().flatten()) {
        if let Err(rejection) = verdict {
            rejected.push((intent.id(), *rejection));
            continue;
        }
        let (account, commitment) = (intent.account(), intent.new_commitment());
        let row = AccountRow::new(&account, intent.nonce(), &commitment);
        changes.extend_from_slice(bytemuck::bytes_of(&row));
        notes.extend_from_slice(intent.output_bytes());
    }
    let (requirements, gateways) = match block.has_amendment() {
        true => of_register(&block.view),
        false => Default::default(),
    };
    BlockSummary {
        accepted: Bytes::copy_from_slice(bytemuck::cast_slice(accepted)),
        rejected: encode(&rejected).into(),
        revoked: pack(block.revoked()),
        requirements,
        gateways,
        changes: changes.into(),
        notes: notes.into(),
        ..BlockSummary::default()
    }
}

/// Its requirements, and its gateways.
fn of_register(view: &View) -> (Bytes, Vec<u32>) {
    let requirements = encode(&Requirements::of(view.register()));
    (
        requirements.into(),
        Vec::from_iter(view.register().gateways()),
    )
}

fn pack(keys: impl Iterator<Item = PublicKey>) -> Bytes {
    keys.flat_map(|key| key.0).collect()
}

impl Feed {
    pub fn send(&self, attested: &AttestedBlock) {
        let (summary, view) = (attested.summary.clone(), &attested.block.view);
        self.0.send_modify(|recent| {
            if recent.summaries.is_empty() || !summary.revoked.is_empty() {
                recent.revoked = pack(view.revoked().copied());
            }
            if recent.summaries.is_empty() || !summary.requirements.is_empty() {
                (recent.requirements, recent.gateways) = of_register(view);
            }
            recent.push(view.height(), summary);
        });
    }

    /// Passes on a replica's summary of block `height`. The first must be the first of its stream.
    pub fn relay(&self, height: u64, summary: BlockSummary) {
        self.0.send_modify(|recent| {
            if !summary.revoked.is_empty() {
                let lists = [&recent.revoked, &summary.revoked].into_iter();
                let keys = BTreeSet::from_iter(lists.flat_map(|it| it.as_chunks().0));
                recent.revoked = pack(keys.into_iter().copied().map(PublicKey));
            }
            if !summary.requirements.is_empty() {
                recent.requirements = Bytes::copy_from_slice(&summary.requirements);
                recent.gateways.clone_from(&summary.gateways);
            }
            recent.push(height, summary);
        });
    }

    /// As of the newest block.
    pub fn leader(&self) -> Option<u32> {
        self.0.borrow().summaries.back()?.leader
    }

    /// Sends subscribers to another replica.
    pub fn end_streams(&self) {
        self.0.send_modify(|recent| recent.generation += 1);
    }

    /// Ends every stream and forgets every block, since the next will not follow the last.
    pub fn interrupt(&self) {
        self.0.send_modify(|recent| {
            *recent = Recent {
                generation: recent.generation + 1,
                ..Recent::default()
            };
        });
    }

    /// A replica that has just started may serve before it has attested a block of its own.
    pub async fn wait_for_a_block(&self) {
        _ = (self.0.subscribe().wait_for(|it| !it.summaries.is_empty())).await;
    }

    pub fn subscribe(
        &self,
        wanted: FollowRequest,
    ) -> Result<BoxStream<'static, Result<BlockSummary, Status>>, Refusal> {
        let (feed, recent) = (self.0.subscribe(), self.0.borrow());
        let at_hand = wanted.from_height.filter(|it| recent.get(*it).is_some());
        let (height, generation) = (at_hand.unwrap_or(recent.newest), recent.generation);
        let none = || Refusal::new(Cause::Behind, "this replica has attested no block yet");
        let first = BlockSummary {
            revoked: recent.revoked.clone(),
            requirements: recent.requirements.clone(),
            gateways: recent.gateways.clone(),
            ..recent.get(height).ok_or_else(none)?.clone()
        };
        let next = move |(mut feed, height): (watch::Receiver<Recent>, u64)| async move {
            let summary = next_summary(&mut feed, generation, height).await?;
            Ok::<_, Status>(Some((summary, (feed, height + 1))))
        };
        let later = stream::try_unfold((feed, height + 1), next);
        let all = stream::iter([Ok(first)]).chain(later);
        Ok(all.map(move |it| it.map(|it| trim(it, &wanted))).boxed())
    }
}

async fn next_summary(
    feed: &mut watch::Receiver<Recent>,
    generation: u64,
    height: u64,
) -> Result<BlockSummary, Refusal> {
    let recent = feed.wait_for(|it| it.generation != generation || it.newest >= height);
    let recent = recent.await.ok().filter(|it| it.generation == generation);
    let stopped = || Refusal::new(Cause::Unavailable, "this replica has stopped serving");
    let summary = recent.ok_or_else(stopped)?.get(height).cloned();
    summary.ok_or_else(|| Refusal::new(Cause::Overloaded, "the subscriber fell behind"))
}

fn trim(mut summary: BlockSummary, wanted: &FollowRequest) -> BlockSummary {
    if wanted.headers_only {
        summary.accepted.clear();
        // An empty list, which is not the same as no bytes.
        summary.rejected = Bytes::from_static(&[0; 4]);
    }
    if !wanted.changes {
        summary.changes.clear();
    }
    if !wanted.notes {
        summary.notes.clear();
    }
    summary
}
