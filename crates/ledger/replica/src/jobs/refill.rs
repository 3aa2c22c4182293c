//! Fetches the reserved jobs that this replica lacks, since it was away, slow or emptied. So a job that was
//! on a bare majority of disks is soon on all, and disks can be lost one after another.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use prost::Message;
use tally_api::pb::{JobIds, job_store_client::JobStoreClient};
use tally_node::metrics;
use tally_protocol::IntentId;
use tally_timing::{READING_LIFE, RESTART};
use tokio::time::{sleep, timeout};

use super::{JobStore, Jobs};
use crate::links::Links;

/// They are about one answer's worth.
const IDS_PER_CALL: usize = 1024;

pub async fn run(jobs: Jobs, links: Links) -> Result<()> {
    let gauge = metrics::gauge(
        "jobs_lacking",
        "Reserved jobs that are not on this replica's disk, or -1 until it can tell",
    );
    gauge.set(-1);
    let (mut was_serving, mut answered) = (false, BTreeSet::new());
    for turn in 0_usize.. {
        sleep(READING_LIFE / 2).await;
        let is_serving = jobs.driver.serving_tip().is_ok();
        let Ok(lacking) = jobs.with_store(0, JobStore::lacking).await else {
            continue;
        };
        // A job counts only at the second look, and an old tip shows none.
        let can_tell = std::mem::replace(&mut was_serving, is_serving) && is_serving;
        gauge.set(if can_tell { lacking.len() as i64 } else { -1 });
        let peers = Vec::from_iter(links.peers().iter());
        if let Some(peer) = turn.checked_rem(peers.len()).map(|it| peers[it]) {
            match fetch(&jobs, &links, peer, &lacking).await {
                Ok(()) => answered.extend(can_tell.then_some(peer)),
                Err(error) => tracing::debug!(peer, "no jobs: {error:#}"),
            }
        }
        // What no peer has is not waited for.
        if can_tell && (lacking.is_empty() || peers.iter().all(|it| answered.contains(it))) {
            _ = jobs.driver.refilled.set(());
        }
    }
    Ok(())
}

async fn fetch(jobs: &Jobs, links: &Links, peer: u32, mut ids: &[IntentId]) -> Result<()> {
    while !ids.is_empty() {
        let asked = &ids[..ids.len().min(IDS_PER_CALL)];
        let request = JobIds {
            ids: bytemuck::cast_slice(asked).to_vec().into(),
        };
        let mut client = tally_node::client!(JobStoreClient, links.to(peer)?);
        let found = (timeout(RESTART, client.get_jobs(request)).await??).into_inner();
        let (answered, bytes) = (found.answered as usize, found.encoded_len());
        ensure!(
            (1..=asked.len()).contains(&answered),
            "it answered other ids"
        );
        ids = &ids[answered..];
        (jobs.with_store(bytes, |store, tip| store.refill(tip, found.jobs))).await??;
    }
    Ok(())
}
