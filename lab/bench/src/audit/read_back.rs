//! Reads the whole chain from every replica, and feeds it to the audit.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream};
use tally_audit::Auditor;
use tally_client::{CheckedReader, Client, ReadError};
use tally_cluster::Operator;
use tally_protocol::Block;
use tokio::task::block_in_place;

use super::{Audit, Findings};
use crate::{history::History, plan::Plan, record::Record, workload::Workload};

/// How long a replica may take over one answer. It may be restarting, or fetching old blocks.
const ANSWER_WITHIN: Duration = Duration::from_secs(180);
const RETRY: Duration = Duration::from_millis(100);
const BLOCKS_AHEAD: usize = 16;

struct Replica {
    index: usize,
    reader: CheckedReader,
    /// It has failed to answer once, so it is not waited for again.
    given_up: AtomicBool,
}

impl Replica {
    async fn read<T, F>(&self, call: impl Fn() -> F) -> Option<T>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let deadline = Instant::now() + ANSWER_WITHIN;
        while !self.given_up.load(Relaxed) {
            match call().await {
                Ok(answer) => return Some(answer),
                Err(ReadError::Refused(_)) if Instant::now() < deadline => {
                    tokio::time::sleep(RETRY).await
                }
                Err(error) => {
                    eprintln!("audit: replica-{}: {error}", self.index);
                    self.given_up
                        .fetch_or(matches!(error, ReadError::Refused(_)), Relaxed);
                    break;
                }
            }
        }
        None
    }
}

pub async fn read_back(
    operator: &Operator,
    history: &History,
    workload: &Workload,
    plan: &Plan,
    record: &Record,
) -> Result<Findings> {
    let (began, operator) = (Instant::now(), operator.folder());
    let (keyring, mut funded) = (operator.keyring(), operator.funded_accounts()?);
    funded.sort_unstable_by_key(|row| row.account);
    let connect = |(index, link)| {
        let reader = CheckedReader::new(Client::over(vec![link])?, keyring.clone());
        Ok(Arc::new(Replica {
            index,
            reader,
            given_up: false.into(),
        }))
    };
    let replicas: Vec<_> = operator
        .tls
        .replica_links(&operator.config.replicas)?
        .into_iter()
        .enumerate()
        .filter(|(index, _)| keyring.keys().member(*index as u32).is_some())
        .map(connect)
        .collect::<Result<_>>()?;
    let tips = join_all(
        replicas
            .iter()
            .map(|replica| replica.read(|| replica.reader.tip())),
    )
    .await;
    let last = tips
        .iter()
        .flatten()
        .map(|tip| tip.height)
        .max()
        .context("the audit could not be made: no replica tells its tip")?;

    let fetch = |height: u64| {
        let copy = move |replica: Arc<Replica>| async move {
            replica.read(|| replica.reader.block(height)).await
        };
        // Tasks of their own, because checking a block hashes all of it.
        join_all(
            replicas
                .iter()
                .map(|replica| tokio::spawn(copy(replica.clone()))),
        )
    };
    let first = history.headers.len() as u64 + 1;
    let mut heights = stream::iter(first..=last).map(fetch).buffered(BLOCKS_AHEAD);
    let (mut audit, replay) = block_in_place(|| {
        let replay = || match &history.checkpoint_dir {
            Some(dir) => Auditor::from_checkpoint(keyring.clone(), &funded, dir),
            None => Auditor::new(keyring.clone(), funded.clone()),
        };
        rayon::join(
            || Audit::new(workload, plan, record, keyring, &funded),
            replay,
        )
    });
    let mut replay = replay?;
    history
        .headers
        .iter()
        .for_each(|header| audit.add_header(header, 0));
    while let Some(copies) = heights.next().await {
        let copies: Vec<Option<Block>> = copies.into_iter().collect::<Result<_, _>>()?;
        let height = replay.report().height + 1;
        let block = block_in_place(|| {
            let first = copies.iter().flatten().next();
            first.map(|first| rayon::join(|| audit.add_copies(&copies), || replay.check(first)).1)
        });
        block.with_context(|| {
            format!("the audit could not be made: no replica serves block {height}")
        })??;
    }

    let (mut findings, report) = (audit.finish(), replay.report());
    for finding in &report.findings {
        eprintln!("audit: {finding}");
    }
    findings.violations.include(&report.violations);
    let (blocks, seconds) = (last + 1 - first, began.elapsed().as_secs_f64());
    eprintln!("audited {blocks} blocks in {seconds:.1} s");
    Ok(findings)
}
