//! Reading checked blocks in order from a cursor, and stopping if the network loses any.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, stream};
use tally_client::{CheckedReader, ReadError};
use tally_node::ClientFile;
use tally_protocol::{Block, Header};
use tally_timing::RETRY_PAUSE;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

const BLOCKS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub enum Until {
    /// The block that was the newest at the start. A read that keeps failing ends it too.
    Present,
    Stopped,
}

pub struct Following {
    ledger: Ledger,
    /// The newest block at the start.
    first: Header,
    /// What to do after a loss of blocks.
    advice: &'static str,
}

#[derive(Clone)]
struct Ledger {
    reader: Arc<CheckedReader>,
    until: Until,
}

/// A restored chain has other blocks at the same heights.
pub fn cursor_of(header: &Header) -> String {
    format!("{}-{:.16}", header.height, header.hash().to_string())
}

impl Following {
    pub async fn new(file: &ClientFile, until: Until, advice: &'static str) -> Result<Self> {
        let reader = Arc::new(CheckedReader::to_network(file)?);
        let ledger = Ledger { reader, until };
        Ok(Self {
            first: ledger.tip().await?,
            ledger,
            advice,
        })
    }

    pub fn first(&self) -> &Header {
        &self.first
    }

    /// The block that `after` names, if that is surely one of this chain.
    pub async fn resume(&self, after: &str) -> Result<Header> {
        let (reader, advice) = (&self.ledger.reader, self.advice);
        let height = after.split_once('-').map_or(after, |(height, _)| height);
        let is_bare = height == after;
        let height: u64 = height.parse().ok().with_context(|| {
            format!(
                "--after takes a line's cursor, such as 5120-9f2c41d07be35a18, and not {after:?}"
            )
        })?;
        // A first answer may be stale, so the chain ends only where it is seen to grow.
        let mut end = self.first.height;
        while end < height {
            sleep(RETRY_PAUSE).await;
            let later = self.ledger.tip().await?.height;
            ensure!(
                later == end || later >= height,
                "the chain ends at block {later}: that height is mistyped, or was lost when the network was restored. {advice}"
            );
            end = later;
        }
        let block = Header::clone(&*self.ledger.read(|| reader.header(height)).await?);
        match is_bare {
            true => ensure!(
                block.restored_ms == 0,
                "the network was restored from a backup, so that height may be a lost block's: give the line's cursor. {advice}"
            ),
            false => ensure!(
                cursor_of(&block) == after,
                "the chain has no such block: that cursor is mistyped, or was lost when the network was restored. {advice}"
            ),
        }
        Ok(block)
    }

    /// Waits for a height above `done`, unless no more is to be read.
    pub async fn tip_after(&self, done: &Header) -> Result<Option<u64>> {
        if self.ledger.until == Until::Present {
            return Ok(Some(self.first.height).filter(|last| *last > done.height));
        }
        loop {
            let tip = self.ledger.tip().await?;
            self.check_unrestored(&tip)?;
            if tip.height > done.height {
                return Ok(Some(tip.height));
            }
            sleep(self.ledger.reader.headers().genesis().shortest_interval() / 2).await;
        }
    }

    /// What `digest` makes of each block after `done`, up to `last`. It runs on many at once.
    pub fn blocks<T: Send + 'static>(
        &self,
        done: &Header,
        last: u64,
        digest: fn(&Block) -> Result<T>,
    ) -> impl Stream<Item = Result<(Header, T)>> + use<'_, T> {
        let fetch = move |height| {
            let ledger = self.ledger.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let block = ledger.read(|| ledger.reader.block(height)).await;
                let block = block.with_context(|| format!("cannot read block {height}"))?;
                anyhow::Ok((block.signed.header.clone(), digest(&block)?))
            }))
        };
        let mut parent = done.hash();
        let fetched = stream::iter(done.height + 1..=last).map(fetch);
        fetched.buffered(BLOCKS_AT_ONCE).map(move |fetched| {
            let (header, digested) = fetched??;
            self.check_unrestored(&header)?;
            ensure!(
                header.parent == parent,
                "block {} does not follow the one before, so blocks were lost. {}",
                header.height,
                self.advice
            );
            parent = header.hash();
            Ok((header, digested))
        })
    }

    /// A restored chain answers the other reads only once it is as long as the lost one was.
    pub async fn while_unrestored(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let until_restored = async {
            loop {
                sleep(RETRY_PAUSE).await;
                if let Ok(tip) = self.ledger.reader.any_tip().await {
                    self.check_unrestored(&tip)?;
                }
            }
        };
        tokio::select! {
            ended = work => ended,
            restored = until_restored => restored,
        }
    }

    fn check_unrestored(&self, header: &Header) -> Result<()> {
        ensure!(
            header.restored_ms <= self.first.restored_ms,
            "the network was restored from a backup. {}",
            self.advice
        );
        Ok(())
    }
}

impl Ledger {
    async fn tip(&self) -> Result<Header> {
        Ok(Header::clone(&*self.read(|| self.reader.tip()).await?))
    }

    async fn read<T, F>(&self, read: impl Fn() -> F) -> Result<T, ReadError>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        loop {
            match read().await {
                Err(why) if self.until == Until::Stopped => {
                    eprintln!("trying again: {}", why.to_string().escape_debug());
                }
                result => return result,
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
