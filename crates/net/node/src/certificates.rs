//! The network's certificate authority and the identities that it issues.

use std::{collections::HashSet, fmt, sync::Arc};

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};
use tally_protocol::PublicKey;
use zeroize::Zeroizing;

use crate::{Peer, role::NAME_SUFFIX};

const KEY_SUFFIX: &str = ".key.tally.internal";

pub struct CertificateAuthority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self> {
        let mut params = CertificateParams::default();
        params
            .distinguished_name
            .push(DnType::CommonName, "Tally network authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = new_key()?;
        let certificate_pem = params.self_signed(&key)?.pem();
        Ok(Self {
            certificate_pem,
            issuer: Issuer::new(params, key),
        })
    }

    pub fn from_pem(certificate_pem: &str, key_pem: &str) -> Result<Self> {
        let key = KeyPair::from_pem(key_pem).context("the authority's TLS key is not valid")?;
        let issuer = Issuer::from_ca_cert_pem(certificate_pem, key)
            .context("the authority's certificate is not valid")?;
        Ok(Self {
            certificate_pem: certificate_pem.to_owned(),
            issuer,
        })
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn key_pem(&self) -> Zeroizing<String> {
        Zeroizing::new(self.issuer.key().serialize_pem())
    }

    /// Makes a key and a certificate for `peer`. Tally's own clients check the role's name; `hosts`
    /// are added for clients that check the host they dialled.
    /// The certificate is refused once `signing_key` is revoked: see [`Tls::refuse_key`].
    pub fn issue(
        &self,
        peer: Peer,
        hosts: &[String],
        signing_key: Option<PublicKey>,
    ) -> Result<Tls> {
        let mut names = vec![peer.server_name(), peer.role.server_name()];
        names.extend(signing_key.map(key_name));
        for host in hosts {
            let reserved = host.to_ascii_lowercase().ends_with(NAME_SUFFIX);
            ensure!(
                !reserved,
                "host {host} is in {NAME_SUFFIX}, which is reserved for roles"
            );
            names.push(host.clone());
        }
        let mut params = CertificateParams::new(names)?;
        params
            .distinguished_name
            .push(DnType::CommonName, peer.to_string());
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        Tls::from_pem(
            &self.certificate_pem,
            &certificate.pem(),
            &key.serialize_pem(),
        )
    }
}

/// A node's certificate and key, and the authority that it trusts. Cheap to clone.
#[derive(Clone)]
pub struct Tls(Arc<Identity>);

struct Identity {
    peer: Peer,
    authority_pem: String,
    certificate_pem: String,
    key_pem: Zeroizing<String>,
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
    refused_keys: RwLock<HashSet<PublicKey>>,
}

impl Tls {
    pub fn from_pem(authority_pem: &str, certificate_pem: &str, key_pem: &str) -> Result<Self> {
        let certificate = CertificateDer::from_pem_slice(certificate_pem.as_bytes())
            .context("the node's certificate is not valid PEM")?;
        Ok(Self(Arc::new(Identity {
            peer: peer_named_in(&certificate).context("the certificate names no Tally node")?,
            authority_pem: authority_pem.to_owned(),
            certificate_pem: certificate_pem.to_owned(),
            key_pem: Zeroizing::new(key_pem.to_owned()),
            roots: Arc::new(roots(authority_pem)?),
            certificate,
            refused_keys: RwLock::default(),
            // The parser's error can quote the file, so it is dropped.
            key: PrivateKeyDer::from_pem_slice(key_pem.as_bytes())
                .ok()
                .context("the node's TLS key is not valid PEM")?,
        })))
    }

    pub fn peer(&self) -> Peer {
        self.0.peer
    }

    pub fn authority_pem(&self) -> &str {
        &self.0.authority_pem
    }

    pub fn certificate_pem(&self) -> &str {
        &self.0.certificate_pem
    }

    pub fn key_pem(&self) -> &str {
        &self.0.key_pem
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
            let verifier =
                WebPkiClientVerifier::builder_with_provider(self.0.roots.clone(), provider());
            builder.with_client_cert_verifier(verifier.build()?)
        } else {
            builder.with_no_client_auth()
        };
        let mut config = builder
            .with_single_cert(vec![self.0.certificate.clone()], self.0.key.clone_key())
            .context("the TLS key does not match the certificate")?;
        config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        // Tally's clients do not resume, so a ticket would be wasted bytes.
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    /// For speaking something other than gRPC as this node.
    pub fn client_config(&self) -> Result<ClientConfig> {
        ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(self.0.roots.clone())
            .with_client_auth_cert(vec![self.0.certificate.clone()], self.0.key.clone_key())
            .context("the TLS key does not match the certificate")
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Tls({})", self.0.peer)
    }
}

/// P-256, which every gRPC library takes. rcgen's default of P-384 doubles a handshake's cost.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

pub(crate) fn roots(authority_pem: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    let certificate = CertificateDer::from_pem_slice(authority_pem.as_bytes())
        .context("the authority's certificate is not valid PEM")?;
    roots
        .add(certificate)
        .context("the authority's certificate is not valid")?;
    Ok(roots)
}

pub(crate) fn peer_named_in(certificate: &CertificateDer<'_>) -> Option<Peer> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let first_name = certificate.valid_dns_names().next()?;
    first_name.strip_suffix(NAME_SUFFIX)?.parse().ok()
}

/// In two labels, since one holds at most 63 characters.
fn key_name(key: PublicKey) -> String {
    let digits = key.to_string();
    format!("{}.{}{KEY_SUFFIX}", &digits[..32], &digits[32..])
}

pub(crate) fn key_named_in(certificate: &CertificateDer<'_>) -> Option<PublicKey> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let labels = certificate
        .valid_dns_names()
        .find_map(|name| name.strip_suffix(KEY_SUFFIX))?;
    labels.replace('.', "").parse().ok()
}
