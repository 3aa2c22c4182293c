//! Reads the whole chain from every replica, and feeds it to the audit.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::sync_channel,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, future::join_all, stream};
use rayon::prelude::*;
use tally_api::{BlockPage, Call, pb};
use tally_audit::Auditor;
use tally_client::{CheckedReader, Client, ReadError};
use tally_cluster::Operator;
use tally_protocol::{Block, HeaderChecker, JudgedEntry};
use tokio::{runtime::Handle, task::block_in_place};

use super::{Audit, Findings, held_back};
use crate::{history::History, plan::Plan, record::Record, workload::Workload};

/// How long a replica may take over one answer. It may be restarting, or fetching old blocks.
const ANSWER_WITHIN: Duration = Duration::from_secs(180);
const RETRY: Duration = Duration::from_millis(100);
const BLOCKS_AHEAD: usize = 16;

struct Replica {
    index: usize,
    reader: CheckedReader,
    headers: HeaderChecker,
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

    /// Whether it serves the very bytes of `block`, which has been checked. That costs far less than
    /// checking them again.
    async fn serves(&self, block: &Block) -> Result<bool, ReadError> {
        let (header, mut seen) = (&block.signed.header, 0);
        loop {
            let call = Call::Block {
                block: header.height,
                from_entry: seen as u32,
            };
            let page: BlockPage = self.reader.ask(call).await?;
            let is_same = |(theirs, ours): (&pb::BlockEntry, &JudgedEntry)| {
                theirs.entry == ours.entry.to_bytes() && theirs.accepted[..] == ours.committed[..]
            };
            let matches = page.entry_count as usize == block.entries.len()
                && seen + page.entries.len() <= block.entries.len()
                && page.entries.iter().zip(&block.entries[seen..]).all(is_same)
                && page.header.header == *header
                && self.headers.check(page.header).is_ok();
            seen += page.entries.len();
            if !matches || page.entries.is_empty() || seen == block.entries.len() {
                return Ok(matches && seen == block.entries.len());
            }
        }
    }
}

/// Each replica's copy of a block. They take turns to have theirs checked first.
async fn copies_of(replicas: Arc<[Replica]>, height: u64) -> Vec<Option<Block>> {
    let first = &replicas[height as usize % replicas.len()];
    let model = first.read(|| first.reader.block(height)).await;
    let copy = async |replica: &Replica| {
        if replica.index == first.index {
            return model.clone();
        }
        match &model {
            Some(block) if replica.read(|| replica.serves(block)).await? => model.clone(),
            _ => replica.read(|| replica.reader.block(height)).await,
        }
    };
    join_all(replicas.iter().map(copy)).await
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
    funded.par_sort_unstable_by_key(|row| row.account);
    let connect = |(index, link)| {
        let reader = CheckedReader::new(Client::over(vec![link])?, keyring.clone());
        Ok(Replica {
            index,
            reader,
            headers: HeaderChecker::new(keyring.clone()),
            given_up: false.into(),
        })
    };
    let replicas: Arc<[_]> = operator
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

    let first = history.headers.len() as u64 + 1;
    // Tasks of their own, because checking a block hashes all of it.
    let fetch = |height| tokio::spawn(copies_of(replicas.clone(), height));
    let mut heights = stream::iter(first..=last).map(fetch).buffered(BLOCKS_AHEAD);
    // The two checks each have a thread, and neither waits for the other at every block.
    let ((to_audit, for_audit), (to_replay, for_replay)) = (
        sync_channel::<Vec<_>>(BLOCKS_AHEAD),
        sync_channel::<Block>(BLOCKS_AHEAD),
    );
    let audit = || {
        let mut audit = Audit::new(workload, plan, record, keyring, &funded);
        (history.headers.iter()).for_each(|header| audit.add_header(header, 0));
        for_audit.into_iter().for_each(|it| audit.add_copies(&it));
        audit.finish()
    };
    let replay = || {
        let mut replay = match &history.checkpoint_dir {
            Some(dir) => Auditor::from_checkpoint(keyring.clone(), &funded, dir)?,
            None => Auditor::new(keyring.clone(), funded.clone())?,
        };
        let mut held_before = 0;
        for block in for_replay {
            replay.check(&block)?;
            if block.signed.header.time_ms < record.start_unix_ms {
                held_before = replay.report().held_back.rejections;
            }
        }
        anyhow::Ok((replay, held_before))
    };
    let feed = async move {
        for height in first..=last {
            let copies = heights
                .next()
                .await
                .expect("there is one for each height")?;
            let block = copies.iter().flatten().next().cloned();
            let block = block.with_context(|| {
                format!("the audit could not be made: no replica serves block {height}")
            })?;
            // One that has ended says why when it is joined.
            if to_replay.send(block).is_err() || to_audit.send(copies).is_err() {
                break;
            }
        }
        anyhow::Ok(())
    };
    let (mut findings, (replay, held_before)) = block_in_place(|| {
        thread::scope(|scope| {
            let (audit, replay) = (scope.spawn(audit), scope.spawn(replay));
            Handle::current().block_on(feed)?;
            let crashed = |_| anyhow!("the audit has crashed");
            anyhow::Ok((
                audit.join().map_err(crashed)?,
                replay.join().map_err(crashed)??,
            ))
        })
    })?;

    let report = replay.report();
    for finding in &report.findings {
        eprintln!("audit: {finding}");
    }
    findings.violations.include(&report.violations);
    let held = report.held_back.rejections - held_before;
    if let count @ 1.. = held_back::unexplained(held, workload, record) {
        eprintln!("audit: {count} sound transactions were rejected, and no wallet had a promise");
        findings.violations.replica_disagreements += count;
    }
    let (blocks, seconds) = (last + 1 - first, began.elapsed().as_secs_f64());
    eprintln!("audited {blocks} blocks in {seconds:.1} s");
    Ok(findings)
}
