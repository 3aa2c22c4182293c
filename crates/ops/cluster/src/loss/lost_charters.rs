//! Charters of lost blocks that only the gateways still hold. They take no other under the same
//! serial, so the operator must go on from theirs.

use anyhow::{Result, ensure};
use tally_client::{Client, Link};
use tally_node::{ClientFile, Peer};
use tally_protocol::{Member, Retired};
use tally_timing::{HICCUP, SLOWEST_ANSWER};

use crate::{Operator, retry};

impl Operator {
    /// Takes up the newest charter that a gateway's handshake shows. Call it once the replicas have
    /// shown theirs.
    pub(crate) async fn learn_from_gateways(&self) -> Result<()> {
        let (known, genesis) = (self.genesis().keys(), self.genesis().afresh());
        if let Some(charter) = self.genesis().charter() {
            genesis.adopt(&charter)?;
        }
        let file = ClientFile {
            genesis,
            ..self.client_file()
        };
        let Ok(client) = Client::to_unconfirmed_charters(&file) else {
            return Ok(());
        };
        let has_tried = |link: &Link| link.is_up() || link.failure().is_some();
        let tried = async || {
            ensure!(client.links().iter().all(has_tried));
            Ok(())
        };
        _ = retry(SLOWEST_ANSWER, HICCUP / 10, tried).await;

        let Some(shown) = file.genesis.charter().filter(|it| it.serial > known.serial) else {
            return Ok(());
        };
        let own_change = self.being_shut_out_by(&shown)?;
        // A replica that lacks its new keys would stop on hearing of that charter.
        let can_run = |member: &Member| {
            let node = Peer::replica(member.index);
            let is_new = |it: &Retired| it.node == node.to_string() && !known.retired.contains(it);
            known.replicas.contains(member) && !shown.retired.iter().any(is_new)
                || self.has_folder_for(&shown, node)
                || own_change == Some(node) && self.folder_with_key(&shown, node).is_some()
        };
        ensure!(
            shown.replicas.iter().all(can_run),
            "a gateway holds charter {}, which changed the replicas, and neither they nor this \
             folder know it: use the operator's folder that made it, and the replicas' folders \
             beside that. If those are lost, rebuild the other nodes from this one first",
            shown.serial
        );
        self.genesis().adopt(&shown)?;
        self.folder().save_charter()
    }
}
