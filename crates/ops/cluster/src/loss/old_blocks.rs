//! Old blocks that no disk has, as when the only survivor had yet to fetch them.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tally_api::pb::{GiveUpRequest, Heights};
use tally_node::NodeFolder;
use tally_recovery::{Holdings, Phase, holes};
use tally_timing::HICCUP;

use super::{START_TIMEOUT, disks};
use crate::retry;

/// With those that were given up before. It fails if there are new ones, unless they are `waived`.
pub fn lost(disks: &[Holdings], waived: bool) -> Result<Vec<Range<u64>>> {
    let holes = holes(disks);
    let names = Vec::from_iter(
        holes
            .iter()
            .map(|it| format!("{} to {}", it.start, it.end - 1)),
    );
    ensure!(
        holes.is_empty() || waived,
        "no disk has blocks {}, so nothing was done. Restore any backup that has them on one replica, \
         and run this again: `tally backup check` lists those in a store or a folder. Otherwise add \
         --give-up-old-blocks, which loses the unclaimed payments in them, and may lose earlier ones. \
         An account that has paid or claimed in them then works only from its present wallet file",
        names.join(", ")
    );
    let earlier = disks.iter().flat_map(|it| &it.blocks.given_up);
    Ok(earlier.map(|it| it.start..it.end).chain(holes).collect())
}

/// Only the replay of the logs shows which of their blocks have lost their proofs.
pub async fn lost_once_running(folder: &NodeFolder) -> Result<Vec<Range<u64>>> {
    let ask = async || {
        let disks = disks::ask_every_member(folder).await?;
        ensure!(
            disks.all(|it| it.phase == Phase::Running),
            "a replica has yet to catch up: run this again"
        );
        Ok(holes(&disks::holdings(folder, &disks).await?))
    };
    retry(START_TIMEOUT, HICCUP, ask).await
}

pub async fn give_up(folder: &NodeFolder, blocks: &[Range<u64>]) -> Result<()> {
    let heights = |it: &Range<u64>| Heights {
        start: it.start,
        end: it.end,
    };
    let request = GiveUpRequest {
        blocks: blocks.iter().map(heights).collect(),
    };
    let tell = async |replica| {
        disks::call(folder, replica, async |mut it| {
            it.give_up(request.clone()).await
        })
        .await
    };
    let members = folder.keyring().keys();
    let members = members.replicas.iter().filter(|_| !blocks.is_empty());
    try_join_all(members.map(|it| tell(it.index)))
        .await
        .map(drop)
}
