//! The headers of attested blocks and the register's news, which dispatchers follow.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use tally_api::{
    Cause, Refusal,
    pb::{BlockSummary, FollowRequest},
};
use tally_ledger::View;
use tally_protocol::LIFETIME_BLOCKS;
use tally_watch::{Block, RegisterNews};
use tokio::sync::watch;
use tonic::Status;

use super::{contents::whole_register, whole};

/// Headers kept for a subscriber that lags or comes back.
const KEPT_BLOCKS: usize = 2 * LIFETIME_BLOCKS as usize;

#[derive(Default)]
pub struct Feed(watch::Sender<Recent>);

#[derive(Default)]
struct Recent {
    /// Consecutive, oldest first.
    blocks: VecDeque<Kept>,
    /// The newest one's height, and the register after it.
    newest: u64,
    register: RegisterNews,
    /// Rises to end every stream.
    generation: u64,
}

#[derive(Clone)]
struct Kept {
    summary: BlockSummary,
    /// Only for the `whole` feed, and for as long as the slicer keeps it.
    whole: Weak<Block>,
}

impl Recent {
    fn get(&self, height: u64) -> Option<&Kept> {
        let age = usize::try_from(self.newest.checked_sub(height)?).ok()?;
        self.blocks.iter().nth_back(age)
    }
}

fn with_register(summary: BlockSummary, register: RegisterNews) -> BlockSummary {
    BlockSummary {
        revoked: register.revoked,
        requirements: register.requirements,
        gateways: register.gateways,
        ..summary
    }
}

impl Feed {
    /// `view` is the state after `block`.
    pub fn send(&self, block: &Arc<Block>, view: &View) {
        let news = &block.contents.register;
        let summary = BlockSummary {
            header: block.header.clone(),
            leader: block.leader,
            // An empty list, which is not the same as no bytes.
            rejected: Bytes::from_static(&[0; 4]),
            ..BlockSummary::default()
        };
        self.0.send_modify(|recent| {
            if recent.blocks.is_empty() || !news.revoked.is_empty() || !news.requirements.is_empty()
            {
                recent.register = whole_register(view);
            }
            if recent.blocks.len() == KEPT_BLOCKS {
                recent.blocks.pop_front();
            }
            recent.blocks.push_back(Kept {
                summary: with_register(summary, news.clone()),
                whole: Arc::downgrade(block),
            });
            recent.newest = block.height;
        });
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
        _ = (self.0.subscribe().wait_for(|it| !it.blocks.is_empty())).await;
    }

    pub fn subscribe(
        &self,
        wanted: FollowRequest,
    ) -> Result<BoxStream<'static, Result<BlockSummary, Status>>, Refusal> {
        let (feed, recent) = (self.0.subscribe(), self.0.borrow());
        let is_whole = |it: &Kept| wanted.headers_only || it.whole.strong_count() > 0;
        let at_hand = (wanted.from_height).filter(|it| recent.get(*it).is_some_and(is_whole));
        let (height, generation) = (at_hand.unwrap_or(recent.newest), recent.generation);
        let none = || Refusal::new(Cause::Behind, "this replica has attested no block yet");
        let mut first = recent.get(height).ok_or_else(none)?.clone();
        first.summary = with_register(first.summary, recent.register.clone());
        let next = move |(mut feed, height): (watch::Receiver<Recent>, u64)| async move {
            let kept = next_block(&mut feed, generation, height).await?;
            Ok::<_, Refusal>(Some((kept, (feed, height + 1))))
        };
        let all = stream::iter([Ok(first)]).chain(stream::try_unfold((feed, height + 1), next));
        let summary = move |kept: Result<Kept, Refusal>| {
            let Kept { summary, whole } = kept?;
            Ok(whole::fill_in(summary, &whole, &wanted).ok_or_else(fell_behind)?)
        };
        Ok(all.map(summary).boxed())
    }
}

async fn next_block(
    feed: &mut watch::Receiver<Recent>,
    generation: u64,
    height: u64,
) -> Result<Kept, Refusal> {
    let recent = feed.wait_for(|it| it.generation != generation || it.newest >= height);
    let recent = recent.await.ok().filter(|it| it.generation == generation);
    let stopped = || Refusal::new(Cause::Unavailable, "this replica has stopped serving");
    let kept = recent.ok_or_else(stopped)?.get(height).cloned();
    kept.ok_or_else(fell_behind)
}

pub(super) fn fell_behind() -> Refusal {
    Refusal::new(Cause::Overloaded, "the subscriber fell behind")
}
