//! Moving a replica that the others wait for, so that the ledger can order nothing until it runs.
//!
//! The charter goes to the replicas first, and to the ledger later. The moved replica counts for
//! nothing until it has polled the others, and its calls bring them the charter, so the old process
//! and the new never both vote. The charter has the very next serial, so it undoes no other change.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tally_node::{Peer, Role, disks::Disks};
use tally_protocol::{Charter, Directive, SignedCharter};

use crate::{Operator, directives::ORDER_TIMEOUT, loss::ask_members};

impl Operator {
    /// Returns whether it has signed the move and told the replicas.
    pub(super) async fn move_early(&self, node: Peer, moved: &Self) -> Result<bool> {
        let Some(serial) = self.serial_of_those_waiting_for(node).await? else {
            return Ok(false);
        };
        self.check_upgraded(&[node]).await?;
        let disks = ask_members(self.folder()).await;
        // A charter would keep a new network from beginning.
        if !disks.have_run() {
            return Ok(false);
        }
        check_all_take_charters(&disks, node)?;
        self.learn_from_gateways().await?;
        let known = self.genesis().keys();
        let is_moved = match self.taken_hold(node)? {
            Some(member) => member == moved.member(node, member.key)?,
            None => false,
        };
        // The log may hold the charter of a higher serial.
        if is_moved || self.latest_serial()? != serial {
            return Ok(false);
        }
        self.check_has_newest_authority()?;
        let mut next = Charter {
            serial: serial + 1,
            ..Charter::clone(&known)
        };
        self.enter_move(&mut next, node, moved)?;
        next.check_follows(&known)?;
        let signed = self.sign(Directive::Charter(next.into()))?.to_charter();
        let signed = signed.context("it is a charter")?;
        let all = [self.early_moves()?, vec![signed.clone()]].concat();
        self.key_record(|record| record.early_moves = all)?;
        self.genesis().adopt(&signed)?;
        self.folder().save_charter()?;
        ask_members(self.folder()).await;
        Ok(true)
    }

    /// The serial of the replicas' charter, if none serves and some wait for `node`. A majority must
    /// answer, or the rest could be serving, and this folder must know of no lost charter.
    async fn serial_of_those_waiting_for(&self, node: Peer) -> Result<Option<u32>> {
        let (mut others, known) = (self.reports().await, self.genesis().keys());
        others.retain(|it| it.node.role == Role::Replica && known.member(it.node.index).is_some());
        let serves = others.iter().any(|it| it.status.ready);
        others.retain(|it| it.node != node && it.has_answered());
        let waits = (others.iter()).any(|it| it.status.waiting_for.contains(&node.index));
        let own = self.early_moves()?.last().map(|it| it.serial);
        let serial = others.iter().map(|it| it.status.charter).chain(own).max();
        let is_stuck = waits && !serves && others.len() >= self.genesis().majority();
        Ok(serial.filter(|it| is_stuck && *it >= known.serial))
    }

    /// One that a killed command did not save has been shown to nobody.
    fn early_moves(&self) -> Result<Vec<SignedCharter>> {
        let mut signed = self.read_key_record()?.early_moves;
        signed.retain(|it| it.serial <= self.genesis().charter_serial());
        Ok(signed)
    }

    /// If another charter has taken the serial of one, that move must begin again.
    pub(crate) async fn order_early_moves(&self) -> Result<()> {
        let signed = self.early_moves()?;
        let Some(last) = signed.last() else {
            return Ok(());
        };
        let is_beaten = Mutex::new(false);
        let needed = async || {
            let in_force = self.charter_in(&self.read_rules(&[]).await?)?;
            *is_beaten.lock() = in_force.serial <= last.serial && in_force != last.charter;
            let next = signed
                .iter()
                .position(|it| it.serial == in_force.serial + 1);
            let next = next.filter(|at| *at == 0 || signed[at - 1].charter == in_force);
            Ok(next.map(|at| signed[at].to_directive().directive))
        };
        self.order("move", ORDER_TIMEOUT, needed).await?;
        self.key_record(|record| {
            record.early_moves.clear();
            record.shutting_out.take_if(|_| is_beaten.into_inner());
        })
    }
}

/// One that lacked the charter could make a second majority with the old process. Release 71001ba
/// names no chain, and takes a charter from no caller.
fn check_all_take_charters(disks: &Disks, moved: Peer) -> Result<()> {
    for (replica, disk) in disks.0.iter().filter(|(it, _)| **it != moved.index) {
        ensure!(
            disk.is_some_and(|it| it.chain.is_some()),
            "replica-{replica} is silent or runs an older program: start it with this one first"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tally_api::pb::Disk;

    use super::*;

    #[test]
    fn an_early_move_needs_every_other_replica_on_this_release() {
        let old = Some(Disk::default());
        let new = old.map(|it| Disk {
            chain: Some(0),
            ..it
        });
        let may_move = |all: &[Option<Disk>]| {
            let disks = Disks((0..).zip(all.iter().copied()).collect());
            check_all_take_charters(&disks, Peer::replica(2)).is_ok()
        };
        assert!(may_move(&[new, new, None]) && may_move(&[new, new, old]));
        assert!(!may_move(&[new, old, None]) && !may_move(&[old, old, None]));
        assert!(!may_move(&[new, new, None, new, None]));
    }
}
