//! Streams a chain from the network through an auditor.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tally_client::CheckedReader;
use tally_node::progress::{Job, Unit};
use tally_protocol::{Block, FundedAccount, Header, Intent, Keyring};
use tokio::sync::mpsc;

use crate::{Auditor, Report};

/// Blocks being fetched at once. At the highest rate each is about 50 MB.
const BLOCKS_AHEAD: usize = 8;

/// Blocks 1 to `last` in order, each with its block proof and its body checked.
pub fn read_chain(reader: Arc<CheckedReader>, last: u64) -> impl Stream<Item = Result<Block>> {
    let fetch = move |height| {
        let reader = reader.clone();
        // A task of its own, since decoding a block hashes all of it.
        let block = tokio::spawn(async move { reader.block(height).await });
        async move {
            block
                .await?
                .with_context(|| format!("could not read block {height}"))
        }
    };
    stream::iter(1..=last).map(fetch).buffered(BLOCKS_AHEAD)
}

/// Audits blocks 0 to `last`, and shows `visit` each committed transaction in order.
/// Violations are in the report. An error means that the audit could not be completed.
pub async fn audit(
    reader: Arc<CheckedReader>,
    funded: Vec<FundedAccount>,
    last: u64,
    visit: impl FnMut(&Header, &Intent),
) -> Result<Report> {
    audit_with(reader, |keyring| Auditor::new(keyring, funded), last, visit).await
}

pub(crate) async fn audit_with(
    reader: Arc<CheckedReader>,
    at_genesis: impl FnOnce(Keyring) -> Result<Auditor> + Send + 'static,
    last: u64,
    mut visit: impl FnMut(&Header, &Intent),
) -> Result<Report> {
    let keyring = reader.headers().keyring().clone();
    let (sender, mut receiver) = mpsc::channel(1);
    let checking = tokio::task::spawn_blocking(move || {
        let mut auditor = at_genesis(keyring)?;
        let job = Job::begin("auditing", Unit::Blocks, last);
        while let Some(block) = receiver.blocking_recv() {
            auditor.check(&block)?;
            job.add(1);
        }
        Ok(auditor.report().clone())
    });
    let mut blocks = std::pin::pin!(read_chain(reader, last));
    while let Some(block) = blocks.try_next().await? {
        block
            .transactions()
            .for_each(|intent| visit(&block.signed.header, intent));
        if sender.send(block).await.is_err() {
            break;
        }
    }
    drop(sender);
    checking.await?
}
