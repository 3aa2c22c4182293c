//! What another copy of the operator's folder has changed, and this one lacks the secrets or the
//! records for. A command that went on would undo that change, or miss a key.

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tally_node::{NodeFolder, Peer, Role, Secret, SecretName};
use tally_protocol::{ListedGateway, PublicKey, SealingKey};

use crate::{
    Issued, NodeReport, Operator,
    notes::{is_replaced_ticket, noted_keys},
};

const LACKS_POOL_KEY: &str = "this folder lacks a key of the pool that another copy has made: copy \
    secrets/pool-*.key into it from that copy, or from a prover. If they are lost, stop every \
    prover and run `tally credential replace pool`";
const IF_REVOKED: &str = "Revoking the key, with --issued-elsewhere, stops every prover that has it \
    for good: unless it is stolen, issue and start another prover first";

impl Operator {
    /// Learns the newest charter and revocations, and returns every node's status. Any node may be
    /// down, as for an expired certificate.
    pub async fn catch_up(&self) -> Result<Vec<NodeReport>> {
        // A replica's handshake brings the charter even if it then refuses this folder.
        let (reports, chain) = tokio::join!(self.reports(), self.read_chain());
        if let Ok(chain) = chain {
            self.note_date_lag(&chain.tip)?;
            self.record_revoked(chain.revoked)?;
        }
        if (reports.iter()).any(|it| it.status.charter > self.keyring().charter_serial()) {
            (self.rules(&[]).await).context("a node holds a charter that this folder lacks")?;
        }
        self.folder().save_charter()?;
        Ok(reports)
    }

    /// Also lists the nodes as the newest charter has them.
    pub async fn catch_up_with_nodes(&mut self) -> Result<()> {
        self.catch_up().await?;
        self.go_on_as(Self::open(self.folder().path())?);
        Ok(())
    }

    /// A certificate from an earlier authority is refused, now or at the replacement's end.
    pub(crate) fn check_has_newest_authority(&self) -> Result<()> {
        let (charter, own) = (self.keyring().keys(), self.own_authority()?);
        let has_it = match charter.tls_authorities.first() {
            Some(newest) => *newest == own,
            // The first is in force, even after a replacement whose block was lost.
            None => self.read_key_record()?.authority_serial == 0,
        };
        ensure!(
            has_it,
            "this folder lacks the newest TLS authority: use the copy that made it, or that has \
             resumed the network since. If `tally credential replace tls-authority` was cut off, \
             run it again"
        );
        Ok(())
    }

    fn pool_keys(&self) -> Result<Vec<SealingKey>> {
        let secrets = self.folder().pool_secrets()?;
        Ok((secrets.iter().map(|it| SealingKey::from_secret(it))).collect())
    }

    pub(crate) fn check_has_pool_key(&self) -> Result<()> {
        let in_force = self.keyring().keys().pool;
        ensure!(self.pool_keys()?.contains(&in_force), LACKS_POOL_KEY);
        Ok(())
    }

    /// Called once a new key is made. If the one in force is not here, it has been given up as lost.
    pub(crate) fn note_lost_pool_key(&self) -> Result<()> {
        let (in_force, own) = (self.keyring().keys().pool, self.pool_keys()?);
        self.key_record(|it| it.lost_pool_key = Some(in_force).filter(|key| !own.contains(key)))
    }

    /// The pool's keys are filed by number, so this folder's next would take the place of one that it
    /// lacks. With no prover left, that is how a lost key is replaced.
    pub fn check_has_provers_keys(&self, reports: &[NodeReport]) -> Result<()> {
        let own = Vec::from_iter(self.pool_keys()?.iter().map(SealingKey::to_string));
        let is_lost = self.read_key_record()?.lost_pool_key == Some(self.keyring().keys().pool);
        for NodeReport { status, .. } in reports {
            let newest = status.details["pool_key"].as_str();
            ensure!(
                newest.is_none_or(|key| own.iter().any(|it| it == key)),
                LACKS_POOL_KEY
            );
            // A prover serves only if it has the key in force.
            if newest.is_some() && !is_lost || status.details["provers_serving"].as_u64() > Some(0)
            {
                self.check_has_pool_key()?;
            }
        }
        Ok(())
    }

    /// Fails if anything shows that a prover has a key which the register lacks. Call it once the
    /// revocations have been read.
    pub async fn check_knows_keys_of(&self, node: Peer) -> Result<()> {
        let (issued, revoked) = (self.issued()?, self.recorded_as_revoked()?);
        let name = node.to_string();
        let own = Vec::from_iter(issued.iter().filter(|it| it.goes_by(&name)));
        let Some(newest) = own.last().filter(|_| node.role == Role::Prover) else {
            return Ok(());
        };
        let status = self.status(node).await.unwrap_or_default();
        let shown = (status.details["signing_key"].as_str()).and_then(|it| it.parse().ok());
        let charter = self.keyring().keys();
        let is_unknown =
            |key: &PublicKey| !revoked.contains(key) && issued.iter().all(|it| it.key != *key);
        if let Some(key) = noted_keys(&charter, own[0].key).find(is_unknown) {
            bail!(
                "another copy of this folder has given {node} the key {key}, which still holds: use that \
                 copy. {IF_REVOKED}"
            );
        }
        if let Some(key) = shown.filter(is_unknown) {
            bail!(
                "{node} says that it has the key {key}, which this folder did not issue and which is \
                 not revoked: use the copy that issued it. If {node} is stolen, that key may be \
                 another prover's. {IF_REVOKED}"
            );
        }
        // 71001ba noted no new key.
        let key = newest.key;
        ensure!(
            self.layout().place(node).is_err()
                || !revoked.contains(&key)
                || self.is_revoking(&key)?
                || self.key_record(|it| it.revoked_here.contains(&key))?
                // Nor did it note which of its revocations were unconfirmed.
                || (self.read_chain().await).is_ok_and(|it| !it.revoked.contains(&key)),
            "another copy of this folder has revoked the key of {node}, and may have given it another, \
             which still holds: use that copy. If it has not, or release 71001ba was cut off in that \
             revocation here, drop {node} with `tally credential revoke {key}`. Until then, `renew` \
             takes the other nodes by name"
        );
        Ok(())
    }

    /// The operator copies these nodes' folders over the running ones, so none may hold a key that has
    /// been replaced. Call it once the charter and the revocations have been read.
    pub(crate) async fn check_keys_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        let charter = self.keyring().keys();
        for &node in nodes {
            let name = match node.role {
                Role::Replica => SecretName::Signing,
                Role::Dispatcher => SecretName::Ticket,
                _ => continue,
            };
            let path = self.folder_of(node).join("secrets").join(name.file_name());
            if !path.try_exists()? {
                continue;
            }
            let secret = Secret::read(&path)?;
            let is_replaced = match node.role {
                Role::Replica => (charter.member(node.index)).is_some_and(|it| {
                    charter.key_number(&secret.signing_key().public()) != Some(it.key)
                }),
                _ => is_replaced_ticket(&charter, &secret),
            };
            ensure!(
                !is_replaced,
                "{} is not the key in force, and would take its place on {node}. If a replacement \
                 was cut off, repeat it. Otherwise use the copy of this folder that made the new \
                 key, or delete that file",
                path.display()
            );
        }
        let provers = nodes.iter().map(|it| self.check_knows_keys_of(*it));
        try_join_all(provers).await.map(drop)
    }

    /// The same for their certificates, where a command writes no new ones.
    pub(crate) fn check_certificates_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        self.check_has_newest_authority()?;
        let charter = self.keyring().keys();
        for node in nodes {
            let is_retired = |it: NodeFolder| {
                charter.has_retired(&node.to_string(), it.tls.certificate().serial)
            };
            ensure!(
                !NodeFolder::inspect(self.folder_of(*node)).is_ok_and(is_retired),
                "the certificate in the folder of {node} here is retired: run `tally credential \
                 renew {node}` first"
            );
        }
        Ok(())
    }

    pub fn check_has_ticket_key(&self) -> Result<()> {
        let own = self.folder().secret(SecretName::Ticket)?;
        ensure!(
            !is_replaced_ticket(&self.keyring().keys(), &own),
            "this folder lacks the newest ticket key: use the copy that made it, or run `tally \
             credential replace ticket`"
        );
        Ok(())
    }

    /// A command for every node would leave out the replicas and gateways that another copy has added.
    /// The latter have no names here, so they are left out by their addresses.
    pub fn check_lists_every_node(&self) -> Result<()> {
        let (charter, issued) = (self.keyring().keys(), self.issued()?);
        let members = charter.replicas.iter().map(|it| Peer::replica(it.index));
        let replicas = members.filter(|it| self.layout().place(*it).is_err());
        let gateways = (charter.added_gateways.iter()).filter(|it| is_unknown(it, &issued));
        let mut unlisted =
            (replicas.map(|it| it.to_string())).chain(gateways.map(|it| it.address.clone()));
        match unlisted.find(|it| !self.leaves_out(it)) {
            Some(node) => bail!(
                "another copy of this folder has added {node}, which would get no certificate from \
                 this one: use that copy. If it is lost, give --without {node}"
            ),
            None => Ok(()),
        }
    }

    /// How many gateways the charter lists or has listed that the register lacks.
    pub(crate) fn gateways_issued_elsewhere(&self) -> Result<usize> {
        let (charter, issued) = (self.keyring().keys(), self.issued()?);
        let listed = (charter.added_gateways.iter()).chain(&charter.former_gateways);
        Ok(listed.filter(|it| is_unknown(it, &issued)).count())
    }
}

fn is_unknown(gateway: &ListedGateway, issued: &[Issued]) -> bool {
    let key = gateway.datagram_key;
    key.is_some() && issued.iter().all(|it| it.datagram_key != key)
}
