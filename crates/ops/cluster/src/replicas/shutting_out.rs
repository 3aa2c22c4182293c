//! Moving a replica, and replacing its keys. Either shuts out the process that runs as it.

use std::fs;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use tally_node::{NodeFolder, Peer};
use tally_protocol::{Charter, Member, PublicKey};

use super::sparing::Serving;
use crate::{Layout, Operator};

impl Operator {
    /// Shuts out the replica's old machine, and has everyone dial `host`. Returns whether it keeps
    /// its attestation key, which it does if its folder is at hand.
    pub async fn move_replica(&mut self, node: Peer, host: &str, first_port: u16) -> Result<bool> {
        let relocate = |layout: &mut Layout| {
            layout.0.retain(|place| place.node != node);
            layout.add(node, host, first_port)
        };
        let mut layout = self.layout().clone();
        relocate(&mut layout)?;
        // The order itself may need the replica at its old address, if it leads.
        let moved = Self::create(self.folder().clone(), layout)?;
        let ordered = self.order_move(node, &moved).await;
        let written = self.write_moved_folder(node, &moved);
        let keeps_key = self.with_the_way_out(node, ordered)?;
        written.context("the move has taken hold, but its folder is not ready: run this again")?;
        self.change_layout(relocate)?;
        self.finish_with_old_key(node).await?;
        Ok(keeps_key)
    }

    async fn order_move(&self, node: Peer, moved: &Self) -> Result<bool> {
        let folder = NodeFolder::inspect(self.folder_of(node));
        let kept_key = folder
            .and_then(|it| it.signing_key())
            .ok()
            .map(|it| it.public());
        let serving = self.check_can_spare(node, kept_key).await?;
        // The folder of an earlier try may run already, and must not be shut out.
        if let Some(member) = self.unconfirmed(node)?
            && member == moved.member(node, member.key)?
        {
            self.share_charter()?;
            self.write_client_file()?;
            return Ok(true);
        }
        self.check_old_blocks_stay(&[node]).await?;
        let keeps_key = Mutex::new(false);
        self.amend_charter_to_retire(|charter| {
            serving.check(charter)?;
            *keeps_key.lock() = self.enter_move(charter, node, moved)?;
            Ok(())
        })
        .await?;
        Ok(keeps_key.into_inner())
    }

    /// Returns whether the replica keeps its attestation key.
    fn enter_move(&self, charter: &mut Charter, node: Peer, moved: &Self) -> Result<bool> {
        let member = charter.member(node.index);
        let mut key = member.context("it has just been removed")?.key;
        self.key_record(|record| record.shutting_out = Some((node, charter.serial)))?;
        let is_kept = self.folder_with_key(charter, node).is_some();
        if !is_kept {
            moved.make_replica_folder(node)?;
            key = self.new_replica_key(charter, node)?;
        }
        set_member(charter, moved.member(node, key)?);
        charter.retire(node.to_string());
        Ok(is_kept)
    }

    /// If a move was cut off just past its order, this writes the folder, and fails to say so.
    pub(crate) fn finish_folder_of_cut_off_move(&self) -> Result<()> {
        if let Some((node, _)) = self.read_key_record()?.shutting_out
            && self.unconfirmed(node)?.is_none()
        {
            self.folder().save_charter()?;
            self.write_moved_folder(node, &Self::open(self.folder().path())?)?;
            if self.unconfirmed(node)?.is_some() {
                return self.with_the_way_out(node, Err(anyhow!("its move was cut off")));
            }
        }
        Ok(())
    }

    /// Does nothing unless the move has taken hold, since the replica may go on from this folder.
    fn write_moved_folder(&self, node: Peer, moved: &Self) -> Result<()> {
        let charter = self.keyring().keys();
        if let Some(member) = self.taken_hold(node)?
            && member == moved.member(node, member.key)?
            && let Some(folder) = self.folder_with_key(&charter, node)
        {
            moved.write_addresses(folder)?;
            if !self.has_folder_for(&charter, node) {
                moved.write_certificates(&[node], Self::usual_life())?;
            }
        }
        Ok(())
    }

    /// Gives a replica a new attestation key and a new TLS key, and ends the old ones at once.
    pub async fn replace_replica_keys(&self, node: Peer) -> Result<()> {
        let order = async {
            let serving = self.check_can_spare(node, None).await?;
            self.amend_charter_to_retire(|charter| {
                serving.check(charter)?;
                let member = charter
                    .member(node.index)
                    .context("it has just been removed")?
                    .clone();
                self.key_record(|record| record.shutting_out = Some((node, charter.serial)))?;
                let key = self.new_replica_key(charter, node)?;
                set_member(charter, Member { key, ..member });
                self.recertify(charter, node)
            })
            .await
        };
        self.with_the_way_out(node, order.await)?;
        self.finish_with_old_key(node).await
    }

    /// The replica as a change lists it that has taken hold, though no command has seen it end.
    fn taken_hold(&self, node: Peer) -> Result<Option<Member>> {
        let charter = self.keyring().keys();
        let holds = self.being_shut_out_by(&charter)? == Some(node);
        Ok(charter.member(node.index).cloned().filter(|_| holds))
    }

    /// The replica of this folder's unfinished change, if `charter` holds that.
    pub(crate) fn being_shut_out_by(&self, charter: &Charter) -> Result<Option<Peer>> {
        let holds = |(node, serial): &(Peer, u32)| {
            charter.has_retired(&node.to_string(), serial.saturating_sub(1))
        };
        let begun = self.key_record(|record| record.shutting_out)?;
        Ok(begun.filter(holds).map(|(node, _)| node))
    }

    /// As [`taken_hold`](Self::taken_hold), if the folder here can run.
    fn unconfirmed(&self, node: Peer) -> Result<Option<Member>> {
        let can_run = self.has_folder_for(&self.keyring().keys(), node);
        Ok(self.taken_hold(node)?.filter(|_| can_run))
    }

    /// A charter that shuts a replica out can take hold while another is down. Nothing confirms it
    /// then until the new folder runs.
    fn with_the_way_out<T>(&self, node: Peer, ordered: Result<T>) -> Result<T> {
        if ordered.is_ok() || self.unconfirmed(node)?.is_none() {
            return ordered;
        }
        ordered.context(format!(
            "the old {node} is shut out already: start {} on the host that it is meant for, and run this again",
            self.folder_of(node).display()
        ))
    }

    /// Only once a change holds is it known up to which block the old key proves headers.
    async fn finish_with_old_key(&self, node: Peer) -> Result<()> {
        if let Ok(folder) = NodeFolder::inspect(self.folder_of(node))
            && folder.former_key_path().try_exists()?
        {
            fs::remove_file(folder.former_key_path())?;
        }
        let mut ended = Charter::clone(&self.keyring().keys());
        ended.end_broken_sets(u64::MAX);
        if ended != *self.keyring().keys() {
            self.with_the_way_out(node, self.amend_charter(|_| Ok(())).await)?;
        }
        self.key_record(|record| record.shutting_out = None)
    }

    async fn check_can_spare(&self, node: Peer, kept_key: Option<PublicKey>) -> Result<Serving> {
        self.prepare_to_change_replicas().await?;
        self.check_has_newest_authority()?;
        let mut members = self.keyring().replicas().into_iter();
        ensure!(
            members.any(|it| Peer::replica(it.index) == node),
            "the network has no {node} among its replicas"
        );
        self.check_stores_in_folders(&[node]).await?;
        self.check_enough(&[node], &[node], kept_key).await
    }
}

fn set_member(charter: &mut Charter, member: Member) {
    let others = charter
        .replicas
        .iter()
        .filter(|it| it.index != member.index);
    let members = others.chain([&member]).cloned().collect();
    charter.set_replicas(members);
}
