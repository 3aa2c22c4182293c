//! Secrets are the one thing that the register cannot pass between copies of the operator's folder.
//! A copy that lacks the newest of one refuses what needs it, and hands out no older one.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tally_node::{NodeFolder, Peer, Role, Secret, SecretName};
use tally_protocol::{PublicKey, Register, SealingKey};

use crate::{NodeReport, Operator};

const LACKS_POOL_KEY: &str = "this folder lacks a key of the pool that another copy has made: copy \
    secrets/pool-*.key into it from that copy, or from a prover. If they are lost, stop every \
    prover and run `tally credential replace pool`";

fn is_replaced_ticket(register: &Register, secret: &Secret) -> bool {
    register
        .ticket_key()
        .is_some_and(|it| it != secret.signing_key().public())
}

impl Operator {
    /// Learns the newest charter and register, and returns every node's status. Any node may be
    /// down, as for an expired certificate.
    pub async fn catch_up(&self) -> Result<Vec<NodeReport>> {
        // A replica's handshake brings the charter even if it then refuses this folder.
        let (reports, mut chain, snapshot) =
            tokio::join!(self.reports(), self.read_chain(), self.read_snapshot());
        let serves = |it: &NodeReport| it.node.role == Role::Replica && it.status.ready;
        // On a busy machine, a ledger that serves can miss one read.
        if (chain.is_err() || snapshot.is_err()) && reports.iter().any(serves) {
            (chain, _) = tokio::join!(self.chain(), self.snapshot());
        }
        if let Ok(chain) = chain {
            self.note_date_lag(&chain.tip)?;
        }
        if (reports.iter()).any(|it| it.status.charter > self.keyring().charter_serial()) {
            (self.rules(&[]).await).context("a node holds a charter that this folder lacks")?;
        }
        self.folder().save_charter()?;
        Ok(reports)
    }

    /// Also lists the nodes as the register and the charter have them.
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

    /// The operator copies these nodes' folders over the running ones, so none may hold a key or a store
    /// that has been replaced. Call it once the charter and the register have been read.
    pub(crate) async fn check_keys_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        self.check_own_keys_in_folders(nodes)?;
        self.check_pool_keys_in_folders(nodes)?;
        self.check_stores_in_folders(nodes).await?;
        self.check_zone_keys_in_folders(nodes).await
    }

    fn secret_in_folder(&self, node: Peer, name: &str) -> Result<Option<(PathBuf, Secret)>> {
        let path = self.folder_of(node).join("secrets").join(name);
        let secret = path
            .try_exists()?
            .then(|| Secret::read(&path))
            .transpose()?;
        Ok(secret.map(|it| (path, it)))
    }

    /// The key with which the node's folder here signs.
    pub(crate) fn key_in_folder(&self, node: Peer) -> Result<Option<PublicKey>> {
        let held = self.secret_in_folder(node, SecretName::Signing.file_name())?;
        Ok(held.map(|(_, it)| it.signing_key().public()))
    }

    /// They are filed by number, so one that a copy made and never finished has the name of another's.
    pub(crate) fn check_pool_keys_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        for &node in nodes.iter().filter(|it| it.role == Role::Prover) {
            let mut held = vec![self.keyring().first_pool_key()];
            while let Some((_, secret)) =
                self.secret_in_folder(node, &NodeFolder::pool_key_name(held.len()))?
            {
                held.push(SealingKey::from_secret(&secret));
            }
            ensure!(
                held.len() == 1 || held.contains(&self.keyring().keys().pool),
                "none of {}/secrets/pool-*.key is the pool's key in force, and one could take its \
                 place on {node}. Use the copy of this folder that made that key, or delete those files",
                self.folder_of(node).display()
            );
        }
        Ok(())
    }

    /// Only the running gateways know a zone's key.
    async fn check_zone_keys_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        let gateways = || self.layout().of(Role::Gateway);
        let mut held = Vec::new();
        for place in gateways().filter(|it| nodes.contains(&it.node)) {
            let secret = self.secret_in_folder(place.node, SecretName::Balancer.file_name())?;
            held.extend(secret.map(|(path, it)| (place, path, SealingKey::from_secret(&it))));
        }
        if held.is_empty() {
            return Ok(());
        }
        let statuses = join_all(gateways().map(|it| self.status(it.node))).await;
        for (place, path, key) in held {
            let zone = gateways()
                .zip(&statuses)
                .filter(|it| it.0.zone == place.zone);
            let mut shown = zone.filter_map(|it| it.1.as_ref().ok()?.zone_key);
            ensure!(
                shown.all(|it| it == key),
                "{} is not the key that its zone's gateways have, and would take its place on {}. If \
                 it is the newer one, give it to them first. Otherwise delete that file",
                path.display(),
                place.node
            );
        }
        Ok(())
    }

    /// Those that a node has only one of.
    pub(crate) fn check_own_keys_in_folders(&self, nodes: &[Peer]) -> Result<()> {
        let register = self.known_register()?;
        let charter = self.keyring().keys();
        for &node in nodes {
            let name = match node.role {
                Role::Replica | Role::Prover => SecretName::Signing,
                Role::Dispatcher => SecretName::Ticket,
                _ => continue,
            };
            let Some((path, secret)) = self.secret_in_folder(node, name.file_name())? else {
                continue;
            };
            let is_replaced = match node.role {
                Role::Replica => (charter.member(node.index)).is_some_and(|it| {
                    charter.key_number(&secret.signing_key().public()) != Some(it.key)
                }),
                Role::Prover => register.is_replaced(&secret.signing_key().public()),
                _ => is_replaced_ticket(&register, &secret),
            };
            ensure!(
                !is_replaced,
                "{} is not the key in force, and would take its place on {node}. If a replacement \
                 was cut off, repeat it. Otherwise use the copy of this folder that made the new \
                 key, or delete that file",
                path.display()
            );
        }
        Ok(())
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

    /// A command for every node would leave out a gateway whose copy of the folder is not imported yet.
    pub fn check_lists_every_node(&self) -> Result<()> {
        for gateway in self.unimported_gateways(&self.known_register()?) {
            let address = &gateway.address;
            ensure!(
                self.leaves_out(address)
                    || self.keyring().keys().former_gateways.contains(&gateway),
                "another copy of this folder has added {address}, which this would leave out: run \
                 `tally upgrade` in that copy. If it is lost, give --without {address}"
            );
        }
        Ok(())
    }

    pub fn check_has_ticket_key(&self) -> Result<()> {
        let own = self.folder().secret(SecretName::Ticket)?;
        ensure!(
            !is_replaced_ticket(&self.known_register()?, &own),
            "this folder lacks the newest ticket key: use the copy that made it, or run `tally \
             credential replace ticket`"
        );
        Ok(())
    }
}
