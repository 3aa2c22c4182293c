//! The network's certificate authority and the identities that it issues.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tally_client::trust::{NAME_SUFFIX, holder_of, serial_name};
use tally_protocol::PublicKey;
use zeroize::Zeroizing;

use crate::{Certificate, Peer, Tls};

const KEY_SUFFIX: &str = ".key.tally.internal";

/// What a certificate says beside its node's name.
#[derive(Clone, Default)]
pub struct Terms {
    /// Tally's own clients check the role's name. This is for those that check the host they dialled.
    pub host: Option<String>,
    /// The certificate is refused once this key is revoked: see [`Tls::refuse_key`].
    pub signing_key: Option<PublicKey>,
    /// The charter that it is issued under. A later one can retire it.
    pub serial: u32,
    /// `None` is for ever. It holds from 1975 on, so a slow clock never refuses it.
    pub life: Option<Duration>,
}

pub struct CertificateAuthority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self> {
        let mut params = CertificateParams::default();
        // Two authorities are trusted while one replaces the other, and their names must differ.
        let name = format!("Tally network authority {:08x}", rand::random::<u32>());
        params.distinguished_name.push(DnType::CommonName, name);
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

    /// A certificate as a charter lists it.
    pub fn der_of(certificate_pem: &str) -> Result<Vec<u8>> {
        Ok(CertificateDer::from_pem_slice(certificate_pem.as_bytes())?.to_vec())
    }

    pub fn key_pem(&self) -> Zeroizing<String> {
        Zeroizing::new(self.issuer.key().serialize_pem())
    }

    /// Makes a key and a certificate for `peer`.
    pub fn issue(&self, peer: Peer, terms: &Terms) -> Result<Tls> {
        let mut names = vec![peer.server_name(), peer.role.server_name()];
        names.extend(terms.signing_key.map(key_name));
        names.extend((terms.serial > 0).then(|| serial_name(terms.serial)));
        if let Some(host) = &terms.host {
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
        if let Some(life) = terms.life {
            params.not_after = (SystemTime::now() + life).into();
        }
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        let certificate = Certificate::from_pem(&certificate.pem(), &key.serialize_pem())?;
        Tls::new(&self.certificate_pem, certificate)
    }
}

/// P-256, which every gRPC library takes. rcgen's default of P-384 doubles a handshake's cost.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

pub(crate) fn peer_named_in(certificate: &CertificateDer<'_>) -> Option<Peer> {
    holder_of(certificate)?.0.parse().ok()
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
