//! Renewing certificates, and replacing keys. New files go into the nodes' folders beside the
//! operator's, which need hold nothing else. A running node takes up what is copied over its own.

use std::{collections::BTreeSet, io, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tally_node::{NodeFolder, Peer, Role, Secret, SecretName};
use tally_protocol::{
    AccountId, Change, Charter, Grant, PublicKey, Register, RegisteredKey, SealingKey,
};

use crate::{
    NodeReport, Operator, accounts_in, layout::has_left, node_folders::registered,
    tls_authority::move_durably,
};

const POOL: &str = "pool";

/// Whether a listed node has the key that is being replaced.
#[derive(PartialEq)]
pub(crate) enum Holding {
    Yes,
    /// Its silence does not suggest it.
    Perhaps,
    No,
}

impl Operator {
    /// A year, and a month in which to renew it.
    pub const CERTIFICATE_DAYS: u32 = 397;

    pub fn folder_of(&self, node: Peer) -> PathBuf {
        self.network_dir().join(node.to_string())
    }

    /// The listed nodes, and unrevoked provers that run under a scaler, as with `tally up`.
    pub fn key_holders(&self) -> Result<Vec<Peer>> {
        let register = self.known_register()?;
        let valid = register
            .keys()
            .iter()
            .filter(|it| !register.is_revoked(&it.key));
        let nodes = valid.filter_map(|line| line.name.parse::<Peer>().ok());
        let unlisted =
            nodes.filter(|it| it.role == Role::Prover && self.layout().place(*it).is_err());
        Ok(self
            .layout()
            .nodes()
            .chain(BTreeSet::from_iter(unlisted))
            .collect())
    }

    fn check_holds_keys(&self, node: Peer) -> Result<()> {
        ensure!(
            self.key_holders()?.contains(&node),
            "the network has no {node}"
        );
        Ok(())
    }

    pub(crate) fn holders_of(&self, role: Role) -> Result<Vec<Peer>> {
        let holders = self.key_holders()?.into_iter();
        Ok(holders.filter(|it| it.role == role).collect())
    }

    /// Gives each of `nodes` a new TLS key, and a certificate that lasts for `life`.
    pub async fn renew(&self, nodes: &[Peer], life: Duration) -> Result<()> {
        self.catch_up().await?;
        self.check_keys_in_folders(nodes).await?;
        self.write_certificates(nodes, life)
    }

    pub(crate) fn write_certificates(&self, nodes: &[Peer], life: Duration) -> Result<()> {
        let (register, holders) = (self.known_register()?, self.key_holders()?);
        for &node in nodes {
            ensure!(holders.contains(&node), "the network has no {node}");
            let tls = self.certificate_for(node, self.present_key(&register, node)?, life)?;
            self.update_config(node)?;
            NodeFolder::write_identity(&self.folder_of(node), &tls, self.keyring())?;
        }
        Ok(())
    }

    /// Release 0.4.0 could give two provers one name, so the folder here says which is meant.
    fn present_key(&self, register: &Register, node: Peer) -> Result<Option<PublicKey>> {
        let (name, here) = (node.to_string(), self.key_in_folder(node)?);
        let keys = register.keys_of(&name).map(|it| it.key);
        Ok(keys.max_by_key(|it| {
            (
                !register.is_revoked(it),
                !register.is_replaced(it),
                Some(*it) == here,
            )
        }))
    }

    /// For a network whose folders are all at hand.
    pub fn renew_expiring(&self) -> Result<()> {
        let is_due = |node: &Peer| {
            let folder = NodeFolder::inspect(self.folder_of(*node));
            folder.is_ok_and(|it| it.tls.certificate().is_due())
        };
        let due: Vec<_> = self.key_holders()?.into_iter().filter(is_due).collect();
        self.write_certificates(&due, Self::usual_life())
    }

    /// Shuts out every certificate that `node` has had, and gives it a new one.
    pub(crate) fn recertify(&self, charter: &mut Charter, node: Peer) -> Result<()> {
        charter.retire(node.to_string());
        match node.role {
            // Their folders are wherever `issue monitor` put them.
            Role::Monitor => Ok(()),
            _ => self.write_certificates(&[node], Self::usual_life()),
        }
    }

    /// For a dispatcher, the scaler or the monitors, which have no other key of their own.
    pub async fn replace_certificate(&self, node: Peer) -> Result<()> {
        if node.role != Role::Monitor {
            self.layout().place(node)?;
        }
        self.prepare_to_amend().await?;
        self.check_keys_in_folders(&[node]).await?;
        (self.amend_charter_to_retire(|charter| self.recertify(charter, node))).await
    }

    /// Takes a dispatcher or a scaler out for good. It has no key to revoke, so its certificates are retired.
    pub async fn dismiss_keyless(&self, node: Peer) -> Result<()> {
        self.open_register().await?;
        let name = node.to_string();
        let draft = |register: &Register| {
            ensure!(
                register.nodes().contains_key(&name),
                "the network has no {node}"
            );
            let is_another = |it: &String| {
                !register.is_dismissed(it)
                    && it
                        .parse()
                        .is_ok_and(|it: Peer| it.role == node.role && it != node)
            };
            ensure!(
                node.role != Role::Dispatcher || register.nodes().keys().any(is_another),
                "{node} is the only dispatcher: issue and start another first"
            );
            Ok(vec![Change::Dismiss(name.clone())])
        };
        self.amend_register("revocation", draft).await?;
        self.prepare_to_amend().await?;
        self.amend_charter_to_retire(|charter| {
            charter.retire(name.clone());
            Ok(())
        })
        .await?;
        let without_it = Self::open(self.folder().path())?;
        without_it.update_all_contacts().map(drop)
    }

    pub async fn replace_ticket_key(&mut self) -> Result<()> {
        self.open_register().await?;
        self.catch_up_with_nodes().await?;
        self.check_certificates_in_folders(&self.holders_of(Role::Dispatcher)?)?;
        let secret = Secret::generate();
        let change = |_: &Register| Ok(vec![Change::TicketKey(secret.signing_key().public())]);
        // First, since only the register tells which key is in force. A repeat makes another.
        self.amend_register("change", change).await?;
        self.share_secret(Role::Dispatcher, SecretName::Ticket.file_name(), &secret)
    }

    fn share_secret(&self, role: Role, name: &str, secret: &Secret) -> Result<()> {
        secret.write(&self.folder().secret_path(name))?;
        let holders = self.holders_of(role)?.into_iter();
        let mut folders = holders.map(|it| self.folder_of(it));
        folders.try_for_each(|folder| NodeFolder::write_secret(&folder, name, secret))
    }

    /// Gives the provers a new pool key beside their old ones. Wallets are not told yet.
    pub async fn prepare_pool_key(&self) -> Result<()> {
        self.check_has_provers_keys(&self.catch_up().await?)?;
        let provers = self.holders_of(Role::Prover)?;
        self.check_own_keys_in_folders(&provers)?;
        self.check_certificates_in_folders(&provers)?;
        self.update_all_contacts()?;
        let mut secrets = self.folder().pool_secrets()?;
        secrets.push(Secret::generate());
        self.key_record(|it| it.half_made.insert(POOL.to_owned()))?;
        // An earlier try may have been cut off, and a prover reads no key after a gap.
        for (number, secret) in secrets.iter().enumerate().skip(1) {
            self.share_secret(Role::Prover, &NodeFolder::pool_key_name(number), secret)?;
        }
        self.note_lost_pool_key()?;
        self.key_record(|it| _ = it.half_made.remove(POOL))
    }

    /// The provers' folders may lack the new key, and no status shows that of an unlisted prover.
    pub(crate) fn check_is_made(&self, what: &str) -> Result<()> {
        ensure!(
            !self.read_key_record()?.half_made.contains(what),
            "a replacement of {what} was cut off: run it again without --finish first"
        );
        Ok(())
    }

    /// Has wallets seal their witnesses to the newest pool key.
    pub async fn finish_pool_key(&self) -> Result<()> {
        self.check_is_made(POOL)?;
        let secrets = self.folder().pool_secrets()?;
        let key = SealingKey::from_secret(secrets.last().context("there is a first key")?);
        ensure!(
            secrets.len() > 1,
            "no new pool key has been made: leave out --finish first"
        );
        self.prepare_to_amend().await?;
        self.check_has_provers_keys(&self.catch_up().await?)?;
        let has_it = |it: &NodeReport| it.status.details["pool_key"] == key.to_string();
        let holds = |it: Peer| match it.role {
            Role::Prover => Holding::Yes,
            _ => Holding::No,
        };
        self.check_taken_up(holds, has_it).await?;
        self.amend_charter(|charter| {
            charter.pool = key;
            Ok(())
        })
        .await
    }

    /// Gives a prover's folder, which any number of provers may share, a new signing key and TLS key.
    /// The old ones still hold.
    pub async fn prepare_prover_key(&self, node: Peer) -> Result<()> {
        self.open_register().await?;
        self.check_holds_keys(node)?;
        self.catch_up().await?;
        self.check_has_newest_authority()?;
        self.check_pool_keys_in_folders(&[node])?;
        let (key, name, folder) = (
            self.certify(Grant::Prover)?,
            node.to_string(),
            self.folder_of(node),
        );
        self.key_record(|it| it.half_made.insert(name.clone()))?;
        let draft = |register: &Register| {
            ensure!(!has_left(register, &name), "{node} is revoked");
            Ok(vec![Change::Register(RegisteredKey {
                replaces: self.present_key(register, node)?,
                ..registered(name.clone(), &key)
            })])
        };
        self.amend_register("change", draft).await?;
        NodeFolder::write_secret(&folder, SecretName::Signing.file_name(), &key.secret)?;
        NodeFolder::write_credential(&folder, &key.credential)?;
        self.write_certificates(&[node], Self::usual_life())?;
        self.key_record(|it| _ = it.half_made.remove(&name))
    }

    /// Revokes the keys that the prover's folder had before.
    pub async fn finish_prover_key(&self, node: Peer) -> Result<()> {
        self.check_is_made(&node.to_string())?;
        self.open_register().await?;
        // Its provers may be unlisted, and run on a key that another copy has replaced since.
        self.check_own_keys_in_folders(&[node])?;
        let (register, name) = (self.known_register()?, node.to_string());
        let keys = register.keys_of(&name).map(|it| it.key);
        let old = Vec::from_iter(keys.filter(|it| register.is_replaced(it)));
        ensure!(
            !old.is_empty(),
            "{node} has no new key: leave out --finish first"
        );
        let is_old = |report: &NodeReport| {
            (old.iter()).any(|key| report.status.details["signing_key"] == key.to_string())
        };
        let holds = |it: Peer| match it.role {
            _ if it == node => Holding::Yes,
            // It may run from this one's folder.
            Role::Prover => Holding::Perhaps,
            _ => Holding::No,
        };
        self.check_taken_up(holds, |it| !is_old(it)).await?;
        let revocations = |_: &Register| Ok(old.iter().copied().map(Change::Revoke).collect());
        self.amend_register("revocation", revocations)
            .await
            .map(drop)
    }

    /// Makes the account whose first owner key is `owner` the only one that mints and redeems. With
    /// none, it makes a key and keeps it as `issuer.key`. Returns the former issuers that can still
    /// spend, since a try that was cut off has named none.
    pub async fn replace_issuer(&self, owner: Option<PublicKey>) -> Result<Vec<AccountId>> {
        self.prepare_to_amend().await?;
        let path = self.folder().secret_path(SecretName::Issuer.file_name());
        let next = path.with_extension("key.new");
        let issuer = match owner {
            Some(owner) => owner,
            None => {
                // A charter may already name the key of a try that was cut off.
                if !next.try_exists()? {
                    Secret::generate().write(&next)?;
                }
                tally_wallet_machine::Seed::from_bytes(*Secret::read(&next)?).first_owner()
            }
        };
        self.amend_charter(|charter| {
            // The old account may hold money, which only its own key can move.
            let kept = path.with_file_name(format!("issuer-before-{}.key", charter.serial));
            if path.exists() {
                Secret::read(&path)?.write(&kept)?;
            }
            let old = AccountId::derive(&self.genesis().network(), &charter.issuer);
            self.key_record(|record| record.issuers.insert(old))?;
            charter.issuer = issuer;
            Ok(())
        })
        .await?;
        match owner {
            None => move_durably(&next, &path),
            Some(_) if next.try_exists()? => {
                let serial = self.keyring().charter_serial();
                move_durably(
                    &next,
                    &path.with_file_name(format!("issuer-unfinished-{serial}.key")),
                )
            }
            Some(_) => Ok(()),
        }?;
        let rules = self.rules(&[]).await?;
        let harmless: Vec<_> =
            (accounts_in(&rules.frozen).chain([self.keyring().issuer_account()])).collect();
        let former = self.key_record(|record| record.issuers.clone())?;
        Ok(former
            .into_iter()
            .filter(|it| !harmless.contains(it))
            .collect())
    }

    /// Waits a little for every listed node that `holds` the key to be on its new files. One that does
    /// not answer may run on its old keys, even if its port refuses.
    pub(crate) async fn check_taken_up(
        &self,
        holds: impl Fn(Peer) -> Holding,
        has: impl Fn(&NodeReport) -> bool,
    ) -> Result<()> {
        let check = async |node: Peer| {
            let is_behind = match self.status(node).await {
                Ok(status) => !has(&NodeReport::new(node, Ok(status))),
                // It runs, and one side does not trust the other's certificate.
                Err(error) if is_tls_failure(&error) => true,
                Err(_) if holds(node) == Holding::Perhaps => false,
                Err(error) => bail!(
                    "{node} does not answer on its status port ({error:#}), and may run on its old \
                     keys. If it is stopped, or is to be shut out, give --without {node}"
                ),
            };
            ensure!(
                !is_behind,
                "{node} still runs on its old keys: copy {} over its folder first. If it is \
                 stolen, give --without {node}",
                self.folder_of(node).display()
            );
            Ok(())
        };
        let check_all = async || {
            let holders = self.layout().nodes().filter(|it| !self.leaves_out(it));
            let holders = holders.filter(|it| holds(*it) != Holding::No);
            join_all(holders.map(check)).await.into_iter().collect()
        };
        self.keep_trying(3 * tally_node::reload::PERIOD, check_all)
            .await
    }
}

fn is_tls_failure(error: &anyhow::Error) -> bool {
    let mut causes = error
        .chain()
        .filter_map(|it| it.downcast_ref::<io::Error>());
    causes.any(|it| it.kind() == io::ErrorKind::InvalidData)
}
