//! One load balancer for each zone. A phone cannot tell which gateway will get its datagram, so
//! those of a zone share the key that opens it.

use std::{collections::BTreeSet, path::PathBuf, str::FromStr};

use anyhow::{Context, Error, Result, ensure};
use tally_node::{ClientFile, Peer, Role, Secret, SecretName, files};
use tally_protocol::SealingKey;

use crate::{
    Operator,
    layout::{check_host, split_zone},
};

const FOLDER: &str = "balancers";

/// Written `HOST:PORT@ZONE`, or `HOST:PORT` in a network that has no zones.
#[derive(Clone, Debug)]
pub struct Balancer {
    pub address: String,
    pub zone: String,
}

impl FromStr for Balancer {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (address, zone) = split_zone(text)?;
        let has_port = |(_, port): &(&str, &str)| port.parse::<u16>().is_ok();
        let (host, _) = (address.rsplit_once(':').filter(has_port))
            .with_context(|| format!("{address:?} is not a host:port address"))?;
        check_host(host.trim_matches(['[', ']']))?;
        Ok(Self {
            address: address.to_owned(),
            zone: zone.to_owned(),
        })
    }
}

/// What [`Operator::share_keys_behind`] has written.
pub struct Balanced {
    /// It lists the balancers in place of the gateways.
    pub client_file: PathBuf,
    /// Each gateway, with the file that holds its new key.
    pub keys: Vec<(Peer, PathBuf)>,
}

impl Operator {
    /// Makes a new key for each balancer, and puts it into those of its gateways' folders that are
    /// beside the operator's.
    pub fn share_keys_behind(&self, balancers: &[Balancer]) -> Result<Balanced> {
        let gateways = || self.layout().of(Role::Gateway);
        let zones = BTreeSet::from_iter(gateways().map(|it| &it.zone));
        let named = BTreeSet::from_iter(balancers.iter().map(|it| &it.zone));
        ensure!(
            named == zones && named.len() == balancers.len(),
            "give one balancer for each of the gateways' zones, which are {zones:?}"
        );
        let folder = self.network_dir().join(FOLDER);
        files::create_private_dir(&folder)?;
        let (mut file, mut keys) = (self.client_file(), Vec::new());
        (file.gateways, file.gateway_keys) = Default::default();
        for Balancer { address, zone } in balancers {
            let (secret, spare) = (Secret::generate(), folder.join(zone));
            for gateway in gateways().filter(|it| it.zone == *zone).map(|it| it.node) {
                let secrets = match self.folder_of(gateway) {
                    own if own.exists() => own.join("secrets"),
                    _ => spare.clone(),
                };
                files::create_private_dir(&secrets)?;
                let path = secrets.join(SecretName::Balancer.file_name());
                secret.write(&path)?;
                keys.push((gateway, path));
            }
            file.gateways.push(address.clone());
            file.gateway_keys.push(SealingKey::from_secret(&secret));
        }
        let client_file = folder.join(ClientFile::FILE_NAME);
        file.write(&client_file)?;
        Ok(Balanced { client_file, keys })
    }
}
