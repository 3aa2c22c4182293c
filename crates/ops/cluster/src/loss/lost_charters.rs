//! Charters of lost blocks that only the notary and the gateways still hold. Gateways take no other under the same
//! serial, so the operator must go on from theirs.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use tally_client::{Client, Link};
use tally_node::{ClientFile, Peer};
use tally_protocol::{Change, Member, Retired, SignedCharter};
use tally_timing::{HICCUP, SLOWEST_ANSWER};

use crate::{Operator, retry};

impl Operator {
    /// Takes up the newest charter that a gateway's handshake shows. Call it once the replicas have
    /// shown theirs.
    pub(super) async fn learn_from_gateways(&self) -> Result<()> {
        let Some(shown) = self.later_charter_of_gateways().await? else {
            return Ok(());
        };
        self.take_up(&shown, "a gateway")
    }

    /// The same for the notary's newest. A resume that `is_forced` goes on without one whose secrets
    /// are lost.
    pub(super) async fn learn_from_notary(&self, is_forced: bool) -> Result<()> {
        let remembered = self.remembered(is_forced).await?;
        let newest = remembered.newest_charter();
        match newest.filter(|it| it.serial > self.keyring().charter_serial()) {
            Some(charter) => (self.take_up(charter, "the notary"))
                .or_else(|why| is_forced.then_some(()).ok_or(why)),
            None => Ok(()),
        }
    }

    /// Orders the next charter, which ends again what lost ones had ended. It fails if some of that
    /// needs new keys.
    pub(crate) async fn redo_lost_charters(&self) -> Result<()> {
        let (remembered, genesis) = (self.remembered(true).await?, self.genesis());
        let register = self.snapshot().await?.register;
        self.amend_charter(|next| {
            remembered.redo(genesis, &register, next);
            Ok(())
        })
        .await?;
        self.amend_register("change", |_| Ok(Vec::new())).await?;
        let mut register = self.snapshot().await?.register;
        // The replica that has answered may be a block behind.
        if let Some(charter) = self.keyring().charter() {
            register.change(genesis, &Change::Charter(charter), 0);
        }
        let undone = remembered.undone(genesis, &register);
        let names = Vec::from_iter(BTreeSet::from_iter(undone.iter().map(ToString::to_string)));
        ensure!(
            names.is_empty(),
            "wallets are told, but keys that lost blocks had replaced are valid again. Run `tally \
             credential replace` for {}, and then run this again",
            names.join(", ")
        );
        Ok(())
    }

    fn take_up(&self, shown: &SignedCharter, holder: &str) -> Result<()> {
        let known = self.keyring().keys();
        ensure!(
            shown.tls_authorities.is_empty()
                || shown.tls_authorities.contains(&self.own_authority()?),
            "{holder} holds charter {}, which replaced this folder's TLS authority: use the \
             operator's folder that made it",
            shown.serial
        );
        let own_change = self.being_shut_out_by(shown)?;
        // A replica that lacks its new keys would stop on hearing of that charter.
        let can_run = |member: &Member| {
            let node = Peer::replica(member.index);
            let is_new = |it: &Retired| it.node == node.to_string() && !known.retired.contains(it);
            known.replicas.contains(member) && !shown.retired.iter().any(is_new)
                || self.has_folder_for(shown, node)
                || own_change == Some(node) && self.folder_with_key(shown, node).is_some()
        };
        ensure!(
            shown.replicas.iter().all(can_run),
            "{holder} holds charter {}, which changed the replicas, and neither they nor this \
             folder know it: use the operator's folder that made it, and the replicas' folders \
             beside that. If those are lost, rebuild the other nodes from this one first",
            shown.serial
        );
        self.keyring().adopt(shown)?;
        self.folder().save_charter()
    }

    /// Only a resume takes a gateway's charter, since its block is lost.
    pub(crate) async fn check_no_gateway_is_ahead(&self) -> Result<()> {
        if self.has_unfinished_resume()? {
            return self.learn_from_gateways().await;
        }
        match self.later_charter_of_gateways().await? {
            None => Ok(()),
            Some(shown) => bail!(
                "a gateway holds charter {}, which the ledger lacks. If its block was lost, \
                 run `tally backup resume --force`",
                shown.serial
            ),
        }
    }

    async fn later_charter_of_gateways(&self) -> Result<Option<SignedCharter>> {
        let (known, keyring) = (self.keyring().keys(), self.keyring().afresh());
        if let Some(charter) = self.keyring().charter() {
            keyring.adopt(&charter)?;
        }
        let file = ClientFile {
            keyring,
            ..self.client_file()
        };
        let Ok(client) = Client::to_network(&file) else {
            return Ok(None);
        };
        let has_tried = |link: &Link| link.is_up() || link.failure().is_some();
        let tried = async || {
            ensure!(client.links().iter().all(has_tried));
            Ok(())
        };
        _ = retry(SLOWEST_ANSWER, HICCUP / 10, tried).await;

        Ok(file.keyring.charter().filter(|it| it.serial > known.serial))
    }
}
