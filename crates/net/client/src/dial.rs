//! How to reach one server, and what it must prove to be.

use std::{io, sync::Arc};

use anyhow::{Result, ensure};
use http::uri::Authority;
use rustls::{ClientConfig, client::Resumption, crypto::CryptoProvider, pki_types::ServerName};
use tally_protocol::SealingKey;
use tokio_rustls::TlsConnector;

use crate::{
    Gateways, Learned, Trust,
    learned::Storage,
    machine::Known,
    sockets::{PacketSize, PacketSizes, Sockets, Stream, System},
    traffic::TrafficCounter,
    trust::{ciphers, provider},
    wire::{Socket, Wire},
};

/// The name in every gateway's certificate.
pub const GATEWAY_NAME: &str = "gateway.tally.internal";
/// How a handshake fails if its hello names a spare or the background, and the gateway has no room for it.
pub(crate) const NO_ROOM: io::ErrorKind = io::ErrorKind::QuotaExceeded;

#[derive(Clone)]
pub struct Dialer {
    pub(crate) address: Arc<str>,
    pub(crate) sockets: Arc<dyn Sockets>,
    pub(crate) trust: Trust,
    pub(crate) traffic: Arc<TrafficCounter>,
    pub(crate) packets: PacketSizes,
    name: Arc<ServerName<'static>>,
    tls: Arc<ClientConfig>,
}

impl Gateways {
    /// For another driver of a phone's machine, such as a load generator's: what the machine starts from,
    /// and each gateway with its key for datagrams.
    pub fn for_driver(&self, learned: Learned) -> (Known, Vec<(Dialer, Option<SealingKey>)>) {
        let storage = Storage::new(learned, self.clone());
        let servers = self.list.iter().enumerate();
        let servers = servers.map(|(server, (dialer, _))| (dialer.clone(), storage.key(server)));
        (storage.known(), servers.collect())
    }
}

impl Dialer {
    pub const NO_ROOM: io::ErrorKind = NO_ROOM;

    /// The server at `address` must show a certificate for `name`. `tls` names the protocol, and
    /// checks certificates with `trust`.
    pub fn new(address: &str, name: &str, tls: Arc<ClientConfig>, trust: &Trust) -> Result<Self> {
        let has_port = (address.parse()).is_ok_and(|it: Authority| it.port_u16().is_some());
        ensure!(has_port, "{address:?} is not a host:port address");
        Ok(Self {
            address: address.into(),
            sockets: Arc::new(System),
            name: ServerName::try_from(name)?.to_owned().into(),
            tls,
            packets: PacketSizes::SERVER,
            traffic: Arc::default(),
            trust: trust.clone(),
        })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    #[must_use]
    pub fn over(self, sockets: Arc<dyn Sockets>) -> Self {
        Self { sockets, ..self }
    }

    /// No time-out should cover this, since it has its own.
    pub(crate) async fn resolve(&self) -> io::Result<()> {
        self.sockets.resolve(&self.address).await
    }

    pub async fn connect(&self, packets: PacketSize) -> io::Result<Box<dyn Stream>> {
        self.sockets.connect_with(&self.address, packets).await
    }

    /// Returns as soon as the client's last flight is written, so that a call can follow it. The
    /// hello carries these further ALPN `names`.
    pub async fn secure(
        &self,
        stream: Box<dyn Stream>,
        filler: &'static [u8],
        names: Vec<Vec<u8>>,
    ) -> io::Result<Wire> {
        self.traffic.count_handshake();
        let own = self.tls.alpn_protocols.iter().cloned();
        let names = own.chain(self.trust.hello_names()).chain(names).collect();
        let connector = TlsConnector::from(self.tls.clone());
        let handshake = connector
            .with_alpn(names)
            .connect(ServerName::clone(&self.name), Socket::new(stream));
        Ok(Wire::new(handshake.await.map_err(explain)?, filler).while_trusted_by(&self.trust))
    }
}

fn explain(error: io::Error) -> io::Error {
    use rustls::{AlertDescription::*, Error::AlertReceived};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(AlertReceived(NoApplicationProtocol)) => {
            io::Error::other("the server runs an older version of Tally, and must be upgraded")
        }
        Some(AlertReceived(AccessDenied)) => io::Error::new(NO_ROOM, error),
        _ => error,
    }
}

/// For anyone who calls the gateways.
pub(crate) fn public_tls(trust: &Trust, protocol: &[u8]) -> Result<Arc<ClientConfig>> {
    // A hybrid key exchange would triple the handshake's bytes, to guard what is itself sealed
    // with X25519.
    let provider = CryptoProvider {
        kx_groups: vec![provider::kx_group::X25519],
        ..ciphers()
    };
    let mut tls = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(trust.clone()))
        .with_no_client_auth();
    tls.alpn_protocols = vec![protocol.to_vec()];
    // Without early data, resuming saves no round trip.
    tls.resumption = Resumption::disabled();
    Ok(Arc::new(tls))
}
