//! A network's gateways: those that a phone was given, as the newest charter has changed them.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rustls::ClientConfig;
use tally_api::frames::SESSION_PROTOCOL;
use tally_config::ClientFile;
use tally_protocol::{ListedGateway, SealingKey};

use crate::{
    Dialer, GATEWAY_NAME, Patience, Traffic, Trust, dial::public_tls, sockets::PacketSizes,
    traffic::TrafficCounter,
};

/// Clones share it, so any number of clients cost one reading of the certificate.
#[derive(Clone)]
pub struct Gateways {
    pub(crate) list: Arc<[(Dialer, Option<SealingKey>)]>,
    pub(crate) trust: Trust,
    tls: Arc<ClientConfig>,
    traffic: Arc<TrafficCounter>,
    pub(crate) patience_of_phones: Patience,
    /// The charter that `list` follows.
    pub(crate) serial: u32,
}

impl Gateways {
    /// Its clients bring the newest charter to `network.keyring`, and to every clone of that.
    pub fn of(network: &ClientFile) -> Result<Self> {
        let given = Self::new(
            &network.authority_pem,
            &network.gateways,
            &network.gateway_keys,
        )?;
        given.trust.follow(&network.keyring);
        Ok(given.amended())
    }

    /// `keys[i]` is the datagram key of `addresses[i]`. One that is missing or wrong costs a
    /// handshake, after which the client knows it.
    pub fn new(authority_pem: &str, addresses: &[String], keys: &[SealingKey]) -> Result<Self> {
        ensure!(!addresses.is_empty(), "no server is listed");
        let trust = Trust::of_wallet(authority_pem)?;
        let mut gateways = Self {
            list: Arc::default(),
            tls: public_tls(&trust, SESSION_PROTOCOL)?,
            trust,
            traffic: Arc::default(),
            patience_of_phones: Patience::PHONE,
            serial: 0,
        };
        let gateway = |(index, address): (usize, &String)| {
            Ok((gateways.dialer(address)?, keys.get(index).copied()))
        };
        let list = addresses.iter().enumerate().map(gateway);
        gateways.list = list.collect::<Result<_>>()?;
        Ok(gateways)
    }

    /// For a benchmark, whose phones may stand for those of another release.
    #[must_use]
    pub fn with_patience_of_phones(self, patience_of_phones: Patience) -> Self {
        Self {
            patience_of_phones,
            ..self
        }
    }

    /// What all their clients have sent since this was last asked.
    pub fn take_traffic(&self) -> Traffic {
        self.traffic.take()
    }

    /// With the changes that the newest charter lists. It shares `list` if there are none.
    pub(crate) fn amended(&self) -> Self {
        let charter = self.trust.keyring().map(|it| it.keys());
        let Some(charter) = charter.filter(|it| it.serial != self.serial) else {
            return self.clone();
        };
        let is_gone = |(dialer, key): &(Dialer, Option<SealingKey>)| {
            // An app may know a gateway by another address than the operator does.
            let is_it = |former: &ListedGateway| match (key, &former.datagram_key) {
                (Some(key), Some(former)) => key == former,
                _ => *former.address == *dialer.address,
            };
            charter.former_gateways.iter().any(is_it)
        };
        let mut list: Vec<_> = self
            .list
            .iter()
            .filter(|it| !is_gone(it))
            .cloned()
            .collect();
        let mut is_changed = list.len() != self.list.len();
        for added in &charter.added_gateways {
            let is_listed = list.iter().any(|(dialer, key)| {
                *dialer.address == *added.address || (key.is_some() && *key == added.datagram_key)
            });
            if !is_listed && let Ok(dialer) = self.dialer(&added.address) {
                list.push((dialer, added.datagram_key));
                is_changed = true;
            }
        }
        // A client needs a link, even if only to be refused on.
        let is_changed = is_changed && !list.is_empty();
        Self {
            list: if is_changed {
                list.into()
            } else {
                self.list.clone()
            },
            serial: charter.serial,
            ..self.clone()
        }
    }

    /// Whether a gateway that is no longer trusted held this datagram key.
    pub(crate) fn is_former(&self, key: &SealingKey) -> bool {
        let charter = self.trust.keyring().map(|it| it.keys());
        let had_it = |it: &ListedGateway| it.datagram_key == Some(*key);
        charter.is_some_and(|it| it.former_gateways.iter().any(had_it))
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = &str> {
        self.list.iter().map(|(dialer, _)| &*dialer.address)
    }

    fn dialer(&self, address: &str) -> Result<Dialer> {
        let mut dialer = Dialer::new(address, GATEWAY_NAME, self.tls.clone(), &self.trust)?;
        dialer.traffic = self.traffic.clone();
        dialer.packets = PacketSizes::BACK_END;
        Ok(dialer)
    }
}
