//! How to reach one server, and what it must prove to be.

use std::{io, sync::Arc};

use anyhow::{Context, Result, ensure};
use rustls::{
    ClientConfig, RootCertStore,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use tally_api::datagram;
use tokio_rustls::TlsConnector;
use tonic::codegen::http::uri::Authority;

use crate::{
    sockets::{Sockets, Stream, System},
    wire::{Socket, Wire},
};

/// The name in every gateway's certificate.
pub const GATEWAY_NAME: &str = "gateway.tally.internal";

#[derive(Clone)]
pub struct Dialer {
    pub(crate) address: Arc<str>,
    pub(crate) sockets: Arc<dyn Sockets>,
    name: ServerName<'static>,
    tls: Arc<ClientConfig>,
}

impl Dialer {
    /// The server at `address` must show a certificate for `name`. `tls` names the protocol.
    pub fn new(address: &str, name: &str, tls: Arc<ClientConfig>) -> Result<Self> {
        let has_port = (address.parse()).is_ok_and(|it: Authority| it.port_u16().is_some());
        ensure!(has_port, "{address:?} is not a host:port address");
        Ok(Self {
            address: address.into(),
            sockets: Arc::new(System),
            name: ServerName::try_from(name)?.to_owned(),
            tls,
        })
    }

    pub(crate) async fn connect(&self) -> io::Result<Box<dyn Stream>> {
        self.sockets.connect(&self.address).await
    }

    /// Returns as soon as the client's last flight is written, so that a call can follow it. The
    /// hello carries `head_start`, which is a sealed request or empty.
    pub(crate) async fn secure(
        &self,
        stream: Box<dyn Stream>,
        filler: &'static [u8],
        head_start: &[u8],
    ) -> io::Result<Wire> {
        let mut names = self.tls.alpn_protocols.clone();
        names.extend(datagram::to_hello(head_start));
        let connector = TlsConnector::from(self.tls.clone());
        let handshake = connector
            .with_alpn(names)
            .connect(self.name.clone(), Socket::new(stream));
        Ok(Wire::new(handshake.await.map_err(explain)?, filler))
    }
}

fn explain(error: io::Error) -> io::Error {
    use rustls::{AlertDescription::NoApplicationProtocol, Error::AlertReceived};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(AlertReceived(NoApplicationProtocol)) => {
            io::Error::other("the server runs an older version of Tally, and must be upgraded")
        }
        _ => error,
    }
}

/// For anyone who calls the gateways of the network whose authority is `authority_pem`.
pub(crate) fn public_tls(authority_pem: &str, protocol: &[u8]) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    let certificate = CertificateDer::from_pem_slice(authority_pem.as_bytes())
        .context("the authority's certificate is not valid PEM")?;
    let added = roots.add(certificate);
    added.context("the authority's certificate is not valid")?;
    // A hybrid key exchange would triple the handshake's bytes, to guard what is itself sealed
    // with X25519.
    let provider = CryptoProvider {
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    };
    let mut tls = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.alpn_protocols = vec![protocol.to_vec()];
    // Without early data, resuming saves no round trip.
    tls.resumption = Resumption::disabled();
    Ok(Arc::new(tls))
}
