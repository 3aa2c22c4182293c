//! Starts again from a peer's state, when the ledger was lost and the log no longer reaches back
//! to genesis.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tally_node::{NodeFolder, NodeStatus, status};
use tokio::time::sleep;

use crate::{links::Links, storage};

/// Longer than a replica goes on serving once it has lost its majority.
const ASK_EVERY: Duration = tally_timing::STALL;

/// Sets the log aside, which leaves this replica with an empty disk as far as consensus goes.
///
/// Only a minority may forget. So it first waits until the others are seen making blocks without
/// it: replicas that all met the same damage must wait for an operator, not start a new chain.
pub async fn forget_log(folder: &NodeFolder) -> Result<()> {
    let links = Links::new(folder);
    let peers = links.peers();
    let alarm = "the ledger's checkpoint was damaged: this replica rebuilds from its peers as soon \
                 as they make blocks without it";
    tracing::error!("{alarm}");
    let waiting = NodeStatus {
        state: "damaged".to_owned(),
        waiting_for: peers.iter().collect(),
        alarm: Some(alarm.to_owned()),
        ..NodeStatus::default()
    };
    status::publish(move || waiting.clone());

    let serving_tip = async |peer| links.progress(peer).await?.serving_tip;
    let ask_all = || join_all(peers.iter().map(serving_tip));
    let mut earlier = ask_all().await;
    loop {
        sleep(ASK_EVERY).await;
        let later = ask_all().await;
        let advanced = |(before, after): (&Option<u64>, _)| before.is_some() && before < after;
        if earlier.iter().zip(&later).any(advanced) {
            return storage::set_log_aside(&folder.data_dir());
        }
        earlier = later;
    }
}
