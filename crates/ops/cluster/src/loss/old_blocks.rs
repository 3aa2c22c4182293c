//! Old blocks that no disk has, as when the only survivor had yet to fetch them.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tally_api::pb::{GiveUpRequest, Heights};
use tally_node::NodeFolder;
use tally_recovery::{Holdings, holes};

use super::disks;

/// Fails if there are any, unless they are `waived`.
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
         --give-up-old-blocks, which loses the unclaimed payments in them, and may lose earlier ones",
        names.join(", ")
    );
    Ok(holes)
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
