//! A node's TLS identity, which can be renewed while it is in use.

use std::{collections::HashSet, sync::Arc};

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use rustls::{
    CipherSuite, ClientConfig, ServerConfig, SignatureScheme,
    client::ResolvesClientCert,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tally_client::{Trust, trust::holder_of};
use tally_protocol::{PublicKey, encode};
use tally_timing::unix_time;
use zeroize::Zeroizing;

use crate::Peer;

pub(crate) const DAY: i64 = 24 * 3600;

/// A node's certificate and key, and whom it trusts. Clones share them.
#[derive(Clone, derive_more::Debug)]
#[debug("Tls({})", self.peer())]
pub struct Tls(Arc<Identity>);

struct Identity {
    authority_pem: String,
    trust: Trust,
    certificate: RwLock<Arc<Certificate>>,
    refused_keys: RwLock<HashSet<PublicKey>>,
}

pub struct Certificate {
    pub peer: Peer,
    /// The charter that it was issued under.
    pub serial: u32,
    /// In seconds since 1970.
    expires: i64,
    pub pem: String,
    pub key_pem: Zeroizing<String>,
    key: Arc<CertifiedKey>,
}

impl Certificate {
    pub fn from_pem(pem: &str, key_pem: &str) -> Result<Self> {
        let der = CertificateDer::from_pem_slice(pem.as_bytes())
            .context("the node's certificate is not valid PEM")?;
        let (node, serial) = holder_of(&der).context("the certificate names no Tally node")?;
        let (_, parsed) = x509_parser::parse_x509_certificate(&der)?;
        let expires = parsed.validity().not_after.timestamp();
        // The parser's error can quote the file, so it is dropped.
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes())
            .ok()
            .context("the node's TLS key is not valid PEM")?;
        let key = CertifiedKey::from_der(vec![der], key, &provider())
            .context("the TLS key does not match the certificate")?;
        Ok(Self {
            peer: node
                .parse()
                .context("the certificate names no Tally node")?,
            serial,
            expires,
            pem: pem.to_owned(),
            key_pem: Zeroizing::new(key_pem.to_owned()),
            key: key.into(),
        })
    }

    /// Below 0 once it has expired.
    pub fn seconds_left(&self) -> i64 {
        self.expires - unix_time().as_secs() as i64
    }

    /// Whether it is time to renew it, with a holiday to spare.
    pub fn is_due(&self) -> bool {
        self.seconds_left() < 30 * DAY
    }
}

impl Tls {
    pub fn new(authority_pem: &str, certificate: impl Into<Arc<Certificate>>) -> Result<Self> {
        Ok(Self(Arc::new(Identity {
            authority_pem: authority_pem.to_owned(),
            trust: Trust::of_node(authority_pem)?,
            certificate: RwLock::new(certificate.into()),
            refused_keys: RwLock::default(),
        })))
    }

    pub fn peer(&self) -> Peer {
        self.0.certificate.read().peer
    }

    /// The authority that it began with. A charter may have named others since.
    pub fn authority_pem(&self) -> &str {
        &self.0.authority_pem
    }

    pub fn trust(&self) -> &Trust {
        &self.0.trust
    }

    pub fn certificate(&self) -> Arc<Certificate> {
        self.0.certificate.read().clone()
    }

    /// Every later handshake shows `certificate`. Open connections stay.
    pub fn renew(&self, certificate: Certificate) -> Result<()> {
        let (peer, other) = (self.peer(), certificate.peer);
        ensure!(other == peer, "the certificate is for {other}, not {peer}");
        *self.0.certificate.write() = certificate.into();
        Ok(())
    }

    /// Makes every server with this identity drop and refuse the node that signs with `key`, so that
    /// revoking a key in the ledger also ends what its holder's certificate allows.
    pub fn refuse_key(&self, key: PublicKey) {
        self.0.refused_keys.write().insert(key);
    }

    pub(crate) fn refuses(&self, key: &PublicKey) -> bool {
        self.0.refused_keys.read().contains(key)
    }

    pub(crate) fn server_config(&self, mutual: bool, protocols: &[&[u8]]) -> Result<ServerConfig> {
        let builder = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?;
        let builder = if mutual {
            builder.with_client_cert_verifier(Arc::new(self.trust().clone()))
        } else {
            builder.with_no_client_auth()
        };
        let mut config = builder.with_cert_resolver(Arc::new(self.clone()));
        config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        // Tally's clients do not resume, and a resumed session would skip the check of a certificate.
        config.send_tls13_tickets = 0;
        config.ignore_client_order = true;
        Ok(config)
    }

    /// For speaking something other than gRPC as this node.
    pub fn client_config(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self.trust().clone()))
            .with_client_cert_resolver(Arc::new(self.clone())))
    }
}

impl ResolvesServerCert for Tls {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let mut key = self.certificate().key.clone();
        let names: Vec<_> = hello.alpn().into_iter().flatten().collect();
        if let Some(charter) = self.trust().news_for(&names) {
            Arc::make_mut(&mut key).cert.push(encode(&charter).into());
        }
        Some(key)
    }
}

impl ResolvesClientCert for Tls {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.certificate().key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

fn provider() -> Arc<CryptoProvider> {
    // Datagrams and notes are sealed with the same. It is the quickest, and has the hash that processors know.
    let mut provider = aws_lc_rs::default_provider();
    (provider.cipher_suites).sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}
