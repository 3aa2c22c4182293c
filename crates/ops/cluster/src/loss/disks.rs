//! Asks the replicas about their disks.

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use tally_api::{
    charter_bytes,
    pb::{Disk, GetBlocksRequest, GetDiskRequest, HeldBlocks, Loss, restore_client::RestoreClient},
};
use tally_node::{NodeFolder, Peer};
use tally_recovery::{Contents, Holdings, Phase, Report, Reports, disputed_heights, named_by};
use tally_timing::{HICCUP, RESTART, SLOWEST_ANSWER};
use tokio::time::timeout;
use tonic::{Code, Status, transport::Channel};

use super::START_TIMEOUT;
use crate::retry;

/// Outlasts a search of blocks that have moved to a slow store.
const CALL_TIMEOUT: std::time::Duration = RESTART.saturating_mul(6);

pub fn restore_client(folder: &NodeFolder, replica: u32) -> Result<RestoreClient<Channel>> {
    let address = folder.config.replicas.get(replica as usize);
    let channel = (folder.tls).channel(Peer::replica(replica), address.map_or("", String::as_str));
    // A full block's list of transactions is over the usual limit.
    Ok(RestoreClient::new(channel?).max_decoding_message_size(usize::MAX))
}

pub async fn ask_members(folder: &NodeFolder) -> Reports {
    let disks = describe_members(folder).await.into_iter();
    Reports(
        disks
            .map(|(index, disk)| (index, disk.as_ref().map(Into::into)))
            .collect(),
    )
}

/// Asks each member once.
pub async fn describe_members(folder: &NodeFolder) -> Vec<(u32, Option<Disk>)> {
    let ask = async |replica| {
        let (mut client, charter) = (
            restore_client(folder, replica).ok()?,
            charter_bytes(folder.keyring()),
        );
        let disk = timeout(SLOWEST_ANSWER, client.get_disk(GetDiskRequest { charter })).await;
        Some(disk.ok()?.ok()?.into_inner())
    };
    loop {
        let charter = folder.keyring().keys();
        let members = || charter.replicas.iter().map(|it| it.index);
        let answers = join_all(members().map(ask)).await;
        // A handshake may have brought a newer list.
        if charter.serial == folder.keyring().charter_serial() {
            return members().zip(answers).collect();
        }
    }
}

/// Allows each member a little time to start, and to finish what an earlier resume began.
pub async fn ask_every_member(folder: &NodeFolder) -> Result<Reports> {
    let ask = async || {
        let disks = ask_members(folder).await;
        if let Some(replica) = disks.silent().next() {
            return Err(silence_of(replica));
        }
        ensure!(
            !disks.are_changing_chain(),
            "the replicas are still starting after an earlier resume: run this again"
        );
        Ok(disks)
    };
    retry(RESTART, HICCUP, ask).await
}

pub async fn announce(folder: &NodeFolder, loss: &Loss) -> Result<()> {
    let announce = async |mut it: RestoreClient<_>| it.announce(loss.clone()).await;
    let told = named_by(loss.members).map(|it| call(folder, it, &announce));
    try_join_all(told).await.map(drop)
}

/// Has the members close their logs, until a later loss than `loss` is announced. Until then one may
/// take a payment, or go on under a newer term, after it has been compared.
pub async fn stop(folder: &NodeFolder, loss: Loss) -> Result<Reports> {
    let loss = Loss {
        is_undecided: true,
        ..loss
    };
    announce(folder, &loss).await?;
    let ask = async || {
        let disks = ask_members(folder).await;
        if disks.any(|it| it.resume_ms().unwrap_or(it.chain) > loss.time_ms) {
            return Ok(None);
        }
        ensure!(
            disks.all(|it| it.phase == Phase::Stopped { at: loss.time_ms }),
            "not every replica has stopped for the resume: start them all, and run this again"
        );
        Ok(Some(disks))
    };
    (retry(START_TIMEOUT, HICCUP, ask).await?)
        .context("another resume has taken over from this one")
}

/// Makes a call that is safe to repeat, until the replica answers or refuses it.
pub async fn call<T>(
    folder: &NodeFolder,
    replica: u32,
    call: impl AsyncFn(RestoreClient<Channel>) -> tonic::Result<tonic::Response<T>>,
) -> Result<T> {
    let attempt = async || match timeout(CALL_TIMEOUT, call(restore_client(folder, replica)?)).await
    {
        Ok(Ok(answer)) => Ok(Ok(answer.into_inner())),
        Ok(Err(status)) if status.code() == Code::FailedPrecondition => Ok(Err(status)),
        Ok(Err(status)) if status.code() == Code::Unimplemented => Ok(Err(Status::unimplemented(
            "it runs an older program, so restart it with this one first",
        ))),
        _ => Err(silence_of(replica)),
    };
    let answer = retry(RESTART, HICCUP, attempt).await?;
    answer.map_err(|refusal| anyhow!("replica-{replica} refuses: {}", refusal.message()))
}

fn silence_of(replica: u32) -> anyhow::Error {
    anyhow!(
        "replica-{replica} does not answer: start every replica, with an empty disk if need be, and run this again"
    )
}

/// Of each disk that has history.
pub async fn holdings(folder: &NodeFolder, disks: &Reports) -> Result<Vec<Holdings>> {
    let used = || {
        disks
            .answers()
            .filter(|(_, disk)| disk.contents != Contents::Nothing)
    };
    let replicas: Vec<_> = used().map(|(replica, _)| replica).collect();
    let blocks_at = async |heights: Vec<u64>| {
        let request = GetBlocksRequest {
            heights,
            ..GetBlocksRequest::default()
        };
        get_blocks(folder, &replicas, request).await
    };
    let ends = blocks_at(Vec::new()).await?;
    let marks = ends.iter().flat_map(|it| [&it.newest, &it.last_paid]);
    let found = blocks_at(marks.flatten().map(|it| it.height).collect()).await?;
    // A held replica goes on making empty blocks, so its ends are those that were asked about.
    let blocks = (ends.into_iter().zip(found)).map(|(ends, it)| HeldBlocks {
        found: it.found,
        unread: it.unread,
        ..ends
    });
    let holdings = |((replica, disk), blocks): ((_, &Report), HeldBlocks)| Holdings {
        replica,
        chain: disk.chain,
        blocks,
    };
    let mut holdings: Vec<_> = used().zip(blocks).map(holdings).collect();
    let request = GetBlocksRequest {
        listed: disputed_heights(&holdings),
        ..GetBlocksRequest::default()
    };
    if !request.listed.is_empty() {
        let answers = get_blocks(folder, &replicas, request).await?;
        for (held, answer) in holdings.iter_mut().zip(answers) {
            held.blocks.listed = answer.listed;
        }
    }
    Ok(holdings)
}

async fn get_blocks(
    folder: &NodeFolder,
    replicas: &[u32],
    request: GetBlocksRequest,
) -> Result<Vec<HeldBlocks>> {
    let ask = async |mut it: RestoreClient<_>| it.get_blocks(request.clone()).await;
    let held = try_join_all(replicas.iter().map(|it| call(folder, *it, &ask))).await;
    held.context("cannot compare the disks")
}

/// The newest chain that a replica's peers are on with disks of their own, and whether they run it.
/// A disk from before a loss answers too, but never catches up.
pub async fn running_chain(replica: &NodeFolder) -> Result<Option<(u64, bool)>> {
    let disks = ask_members(replica).await;
    let kept = (disks.answers().map(|(_, disk)| disk))
        .filter(|it| it.contents != Contents::Nothing && it.is_kept && it.resume_ms().is_none());
    Ok(kept.map(|it| (it.chain, it.phase == Phase::Running)).max())
}
