//! A network's gateways, as a phone is given them.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tally_api::frames::SESSION_PROTOCOL;
use tally_protocol::SealingKey;

use crate::{Dialer, GATEWAY_NAME, dial::public_tls};

/// Clones share it, so any number of clients cost one reading of the certificate.
#[derive(Clone)]
pub struct Gateways(pub(crate) Arc<[(Dialer, Option<SealingKey>)]>);

impl Gateways {
    /// `keys[i]` is the datagram key of `addresses[i]`. One that is missing or wrong costs a
    /// handshake, after which the client knows it.
    pub fn new(authority_pem: &str, addresses: &[String], keys: &[SealingKey]) -> Result<Self> {
        ensure!(!addresses.is_empty(), "no server is listed");
        let tls = public_tls(authority_pem, SESSION_PROTOCOL)?;
        let gateway = |(index, address): (usize, &String)| {
            let dialer = Dialer::new(address, GATEWAY_NAME, tls.clone())?;
            Ok((dialer, keys.get(index).copied()))
        };
        let gateways = addresses.iter().enumerate().map(gateway);
        gateways.collect::<Result<_>>().map(Self)
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(dialer, _)| &*dialer.address)
    }
}
