//! `node.toml`: what a node is, where it listens and whom it dials.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{Peer, Role};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub version: u32,
    pub role: Role,
    pub index: u32,
    /// Nodes in one zone are near each other, and may fail together. Empty if the network has none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// The gRPC port of a replica, gateway or dispatcher.
    pub listen: Option<SocketAddr>,
    /// Serves `/metrics` and `/status`: over plain HTTP on loopback, else over mutual TLS.
    pub metrics: Option<SocketAddr>,
    /// The `host:port` at which this node dials each replica, by index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replicas: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dispatchers: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<String>,
    /// The zone of each address above that has one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub zones: BTreeMap<String, String>,
    pub prover: Option<ProverConfig>,
    /// Settings that only this role understands: see [`NodeFolder::settings`](crate::NodeFolder).
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub settings: toml::Table,
}

impl NodeConfig {
    pub const VERSION: u32 = 1;

    pub fn new(peer: Peer) -> Self {
        Self {
            version: Self::VERSION,
            role: peer.role,
            index: peer.index,
            zone: String::new(),
            listen: None,
            metrics: None,
            replicas: Vec::new(),
            dispatchers: Vec::new(),
            gateways: Vec::new(),
            zones: BTreeMap::new(),
            prover: None,
            settings: toml::Table::new(),
        }
    }

    pub fn peer(&self) -> Peer {
        Peer::new(self.role, self.index)
    }

    /// In words, the settings that say where a replica's store and notary are.
    pub fn store_places(&self) -> String {
        let store = self.settings.get("store");
        let describe = |key| Some(format!("{key} = {}", store?.get(key)?));
        let set = ["location", "notary", "endpoint"]
            .into_iter()
            .filter_map(describe);
        match Vec::from_iter(set).join(", ") {
            none if none.is_empty() => "the default store".to_owned(),
            some => some,
        }
    }

    /// The zone of the node that this one dials at `address`. Empty if it has none.
    pub fn zone_of(&self, address: &str) -> &str {
        self.zones.get(address).map_or("", String::as_str)
    }

    /// What a gateway tells phones. It is empty if the network has no zones.
    pub fn directory(&self) -> Vec<tally_api::pb::Gateway> {
        let gateway = |address: &String| tally_api::pb::Gateway {
            address: address.clone(),
            zone: self.zone_of(address).to_owned(),
        };
        let is_told = |address: &&String| !self.zones.is_empty() && !address.is_empty();
        let gateways = self.gateways.iter().filter(is_told);
        gateways.map(gateway).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProverConfig {
    /// Proofs made at once.
    pub slots: u32,
    pub mode: ProveMode,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProveMode {
    /// Does the work that genesis fixes.
    #[default]
    Burn,
    /// Holds the slot on a timer. Only a network whose genesis allows it accepts such proofs.
    Hold,
}
