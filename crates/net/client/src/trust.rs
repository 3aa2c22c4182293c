//! Whose certificates hold: those of the newest charter's TLS authorities, unless it has retired them.
//!
//! A client names the charter that it knows in its TLS hello. A server that has a newer one sends it
//! after its certificate, so a client that has slept through a change of authority still connects.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
#[cfg(not(target_family = "wasm"))]
pub(crate) use rustls::crypto::aws_lc_rs as provider;
#[cfg(target_family = "wasm")]
pub(crate) use rustls::crypto::ring as provider;
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::{
        WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};
use tally_protocol::{Keyring, SignedCharter, decode};

/// `.internal` is reserved for private use, so no public host can share these names.
pub const NAME_SUFFIX: &str = ".tally.internal";
const SERIAL_SUFFIX: &str = ".charter.tally.internal";
const HELLO_PREFIX: &str = "tally-charter/";

#[cfg_attr(
    target_family = "wasm",
    expect(deprecated, reason = "wallets use no hybrid exchange")
)]
pub(crate) fn ciphers() -> rustls::crypto::CryptoProvider {
    provider::default_provider()
}

/// Clones share it.
#[derive(Clone, derive_more::Debug)]
#[debug("Trust(charter {})", self.serial())]
pub struct Trust(Arc<Shared>);

struct Shared {
    keyring: OnceLock<Keyring>,
    /// The charter that they were made from, and the verifiers.
    verifiers: Mutex<(u32, Arc<Verifiers>)>,
    /// A phone's clock may be years out, so it goes by the charter's date.
    has_clock: bool,
    /// The highest serial that a server has claimed since it was last asked for.
    heard_of: AtomicU32,
}

struct Verifiers {
    server: Arc<WebPkiServerVerifier>,
    client: Arc<dyn ClientCertVerifier>,
}

impl Verifiers {
    fn new<'a>(authorities: impl IntoIterator<Item = &'a [u8]>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for authority in authorities {
            let added = roots.add(authority.into());
            added.context("the authority's certificate is not valid")?;
        }
        let (roots, provider) = (Arc::new(roots), Arc::new(ciphers()));
        Ok(Self {
            server: WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
                .build()?,
            client: WebPkiClientVerifier::builder_with_provider(roots, provider).build()?,
        })
    }
}

impl Trust {
    pub fn of_node(authority_pem: &str) -> Result<Self> {
        Self::new(authority_pem, true)
    }

    pub fn of_wallet(authority_pem: &str) -> Result<Self> {
        Self::new(authority_pem, false)
    }

    fn new(authority_pem: &str, has_clock: bool) -> Result<Self> {
        let authority = CertificateDer::from_pem_slice(authority_pem.as_bytes())
            .context("the authority's certificate is not valid PEM")?;
        Ok(Self(Arc::new(Shared {
            keyring: OnceLock::new(),
            verifiers: Mutex::new((0, Verifiers::new([&authority[..]])?.into())),
            has_clock,
            heard_of: 0.into(),
        })))
    }

    /// Without this it trusts its first authority for good.
    pub fn follow(&self, keyring: &Keyring) {
        _ = self.0.keyring.set(keyring.clone());
    }

    pub fn keyring(&self) -> Option<&Keyring> {
        self.0.keyring.get()
    }

    pub(crate) fn serial(&self) -> u32 {
        self.keyring().map_or(0, Keyring::charter_serial)
    }

    pub(crate) fn hear_of(&self, serial: u32) {
        if serial > self.serial() && self.keyring().is_some() {
            self.0.heard_of.fetch_max(serial, Relaxed);
        }
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.0.heard_of.load(Relaxed) > self.serial()
    }

    /// A claim that was not made good costs one call, and is then forgotten.
    pub(crate) fn forget_claims(&self) {
        self.0.heard_of.store(0, Relaxed);
    }

    /// ALPN names for the hello.
    pub(crate) fn hello_names(&self) -> impl Iterator<Item = Vec<u8>> {
        let known = |it: &Keyring| format!("{HELLO_PREFIX}{}", it.charter_serial()).into();
        self.keyring().map(known).into_iter()
    }

    /// The charter that a hello with these ALPN names asks for, if this side has one.
    pub fn news_for(&self, names: &[&[u8]]) -> Option<SignedCharter> {
        let serial = |name: &[u8]| {
            let name = str::from_utf8(name).ok()?;
            name.strip_prefix(HELLO_PREFIX)?.parse::<u32>().ok()
        };
        let known = names.iter().copied().find_map(serial)?;
        let charter = self.keyring()?.charter();
        charter.filter(|it| it.serial > known)
    }

    /// Returns a check for an open connection, which fails once a charter has ended the trust in
    /// the other side's `certificate`.
    pub fn watch(&self, certificate: &CertificateDer<'_>) -> impl FnMut() -> bool + use<> {
        let (trust, certificate) = (self.clone(), certificate.clone().into_owned());
        // The handshake may have been checked against an earlier charter than the present one.
        let mut checked = 0;
        move || {
            let serial = trust.serial();
            // Every node's certificate serves for either side.
            if serial == checked
                || (trust.verify_client_cert(&certificate, &[], UnixTime::now())).is_ok()
            {
                checked = serial;
            }
            serial == checked
        }
    }

    fn verifiers(&self) -> Arc<Verifiers> {
        let mut cached = self.0.verifiers.lock();
        if let Some(charter) = self.keyring().map(Keyring::keys)
            && charter.serial != cached.0
            && !charter.tls_authorities.is_empty()
            && let Ok(new) = Verifiers::new(charter.tls_authorities.iter().map(Vec::as_slice))
        {
            *cached = (charter.serial, new.into());
        }
        cached.1.clone()
    }

    fn date(&self, now: UnixTime) -> UnixTime {
        let date = match self.keyring().filter(|_| !self.0.has_clock) {
            Some(it) => UnixTime::since_unix_epoch(Duration::from_millis(it.keys().time_ms)),
            None => now,
        };
        date.max(UnixTime::since_unix_epoch(CERTIFICATES_BEGIN))
    }

    fn check_not_retired(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let charter = self.keyring().map(Keyring::keys);
        match (charter, holder_of(certificate)) {
            (Some(charter), Some((node, serial))) if charter.has_retired(&node, serial) => {
                Err(CertificateError::Revoked.into())
            }
            _ => Ok(()),
        }
    }
}

/// 1 January 1975, from when every certificate holds. A machine with a flat battery starts before.
const CERTIFICATES_BEGIN: Duration = Duration::from_secs(157_766_400);

/// The DNS name by which a certificate says that it was issued under this charter.
pub fn serial_name(serial: u32) -> String {
    format!("n{serial}{SERIAL_SUFFIX}")
}

/// The node that a certificate is for, such as `replica-2`, and the charter that it was issued under.
pub fn holder_of(certificate: &CertificateDer<'_>) -> Option<(String, u32)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let mut names = certificate.valid_dns_names();
    let node = names.next()?.strip_suffix(NAME_SUFFIX)?;
    let serial = |name: &str| name.strip_suffix(SERIAL_SUFFIX)?.get(1..)?.parse().ok();
    Some((node.to_owned(), names.find_map(serial).unwrap_or(0)))
}

/// The two verifiers check a handshake's signature alike.
macro_rules! check_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            (self.verifiers().server).verify_tls12_signature(message, certificate, signed)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            (self.verifiers().server).verify_tls13_signature(message, certificate, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.verifiers().server.supported_verify_schemes()
        }
    };
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        after_it: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Some((keyring, bytes)) = self.keyring().zip(after_it.first())
            && let Ok(charter) = decode("charter", bytes)
        {
            // A false one changes nothing.
            _ = keyring.adopt(&charter);
        }
        self.check_not_retired(certificate)?;
        (self.verifiers().server).verify_server_cert(certificate, &[], name, ocsp, self.date(now))
    }

    check_signatures!();
}

impl ClientCertVerifier for Trust {
    /// A node has only one certificate to choose from.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_not_retired(certificate)?;
        (self.verifiers().client).verify_client_cert(certificate, &[], self.date(now))
    }

    check_signatures!();
}
