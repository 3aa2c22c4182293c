//! Writes a node's folder: whom it dials, and its keys.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use tally_node::{CertifiedKey, NodeConfig, NodeFolder, Peer, Role, SecretName, files, funded};
use tally_protocol::{Grant, RegisteredKey};

use crate::{Operator, Route};

/// What the signing key of such a node may do.
pub(crate) fn grant_of(role: Role) -> Option<Grant> {
    match role {
        Role::Gateway => Some(Grant::Gateway),
        Role::Prover => Some(Grant::Prover),
        Role::Mirror => Some(Grant::Mirror),
        _ => None,
    }
}

pub(crate) fn registered(
    name: String,
    CertifiedKey { secret, credential }: &CertifiedKey,
) -> RegisteredKey {
    let is_gateway = credential.grant == Grant::Gateway;
    RegisteredKey {
        name,
        grant: credential.grant,
        key: credential.key,
        replaces: None,
        datagram_key: is_gateway.then(|| NodeFolder::datagram_secret_of(secret).public()),
        address: None,
    }
}

impl Operator {
    /// Where `node` listens and whom it dials.
    pub(crate) fn node_config(&self, node: Peer, route: &mut Option<Route>) -> Result<NodeConfig> {
        let place = self.layout().place(node)?;
        let mut zones = BTreeMap::new();
        let mut dial = |role, needed: bool| -> Result<Vec<String>> {
            let targets = self.layout().of(role).filter(|_| needed);
            let addresses = targets.filter_map(|target| Some((target, target.address()?)));
            addresses
                .map(|(target, address)| {
                    let address = match route {
                        Some(route) if target.node != node => route(node, target.node, &address)?,
                        _ => address,
                    };
                    if !target.zone.is_empty() {
                        zones.insert(address.clone(), target.zone.clone());
                    }
                    Ok(address)
                })
                .collect::<Result<_>>()
                .map(|all| self.layout().spaced(role, all))
        };
        let role = node.role;
        Ok(NodeConfig {
            listen: place.port.map(|port| place.listen_on(port)),
            metrics: Some(place.listen_on(place.metrics_port)),
            replicas: dial(
                Role::Replica,
                matches!(
                    role,
                    Role::Replica | Role::Mirror | Role::Gateway | Role::Dispatcher
                ),
            )?,
            dispatchers: dial(
                Role::Dispatcher,
                !matches!(role, Role::Replica | Role::Mirror),
            )?,
            gateways: match role {
                // It calls them as a wallet does.
                Role::Prover => self.layout().addresses(Role::Gateway),
                _ => dial(Role::Gateway, role == Role::Gateway)?,
            },
            zone: place.zone.clone(),
            zones,
            ..NodeConfig::new(node)
        })
    }

    /// Writes the folder of a new network's node. A replica's attestation key is the caller's to add.
    pub(crate) fn issue_folder(&self, path: &Path, config: NodeConfig) -> Result<NodeFolder> {
        ensure!(!path.exists(), "{} already exists", path.display());
        let peer = config.peer();
        let key = grant_of(peer.role).map(|it| self.certify(it)).transpose()?;
        if let Some(key) = &key {
            self.keep_for_import(vec![registered(peer.to_string(), key)])?;
        }
        self.write_folder(path, config, key.as_ref())
    }

    pub(crate) fn write_folder(
        &self,
        path: &Path,
        config: NodeConfig,
        key: Option<&CertifiedKey>,
    ) -> Result<NodeFolder> {
        let peer = config.peer();
        let tls =
            self.certificate_for(peer, key.map(|it| it.credential.key), Self::usual_life())?;
        let node = NodeFolder::create(path, config, tls, self.keyring().clone())?;
        if let Some(key) = key {
            node.save_secret(SecretName::Signing, &key.secret)?;
            NodeFolder::write_credential(path, &key.credential)?;
        }
        let share = |name| node.save_secret(name, &self.folder().secret(name)?);
        match peer.role {
            Role::Replica => {
                self.share_funded_accounts(path)?;
                let store = node.config.settings.get("store");
                if store.is_none_or(|it| it.get("location").is_none()) {
                    files::create_private_dir(&path.join(NodeFolder::DEFAULT_STORE))?;
                }
            }
            Role::Mirror => self.share_funded_accounts(path)?,
            Role::Dispatcher => share(SecretName::Ticket)?,
            Role::Prover => {
                for (number, secret) in self.folder().pool_secrets()?.iter().enumerate() {
                    secret.write(&node.secret_path(&NodeFolder::pool_key_name(number)))?;
                }
            }
            Role::Gateway | Role::Scaler | Role::Operator | Role::Monitor | Role::Officer => {}
        }
        Ok(node)
    }

    /// The list can be gigabytes and never changes, so it is linked where that is possible.
    fn share_funded_accounts(&self, node: &Path) -> Result<()> {
        let (from, to) = (
            self.folder().path().join(funded::FILE_NAME),
            node.join(funded::FILE_NAME),
        );
        // Copying onto an earlier link would empty the original.
        _ = fs::remove_file(&to);
        fs::hard_link(&from, &to)
            .or_else(|_| fs::copy(&from, &to).map(drop))
            .with_context(|| format!("cannot copy {}", from.display()))
    }
}
