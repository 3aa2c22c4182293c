//! 32-byte secrets, each in a file that only its owner can read.

use std::path::Path;

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use tally_protocol::{Credential, SigningKey};
use zeroize::Zeroizing;

use crate::files;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecretName {
    Signing,
    Pool,
    Ticket,
    Authority,
    Issuer,
    Balancer,
}

impl SecretName {
    pub fn file_name(self) -> &'static str {
        match self {
            SecretName::Signing => "signing.key",
            SecretName::Pool => "pool.key",
            SecretName::Ticket => "ticket.key",
            SecretName::Authority => "authority.key",
            SecretName::Issuer => "issuer.key",
            SecretName::Balancer => "balancer.key",
        }
    }
}

/// Wiped when dropped, and never shown by `Debug`.
#[derive(Clone, Serialize, Deserialize, derive_more::Debug, derive_more::Deref)]
#[serde(into = "String", try_from = "String")]
#[debug("Secret(..)")]
#[deref(forward)]
pub struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    pub fn generate() -> Self {
        Self(Zeroizing::new(rand::random()))
    }

    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_seed(self)
    }

    /// Reads a file of 64 hex digits.
    pub fn read(path: &Path) -> Result<Self> {
        Self::try_from(files::read_text(path)?).map_err(|why| anyhow!("{}: {why}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::write_secret(path, Zeroizing::new(hex::encode(**self)).as_bytes())
    }
}

impl From<Secret> for String {
    fn from(secret: Secret) -> String {
        hex::encode(*secret)
    }
}

impl TryFrom<String> for Secret {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let text = Zeroizing::new(text);
        let mut bytes = Zeroizing::new([0; 32]);
        hex::decode_to_slice(text.trim(), &mut *bytes).map_err(|_| "a key is 64 hex digits")?;
        Ok(Self(bytes))
    }
}

/// A signing key with its credential: what the operator gives a device that proves for itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedKey {
    pub secret: Secret,
    pub credential: Credential,
}

impl CertifiedKey {
    pub fn read(path: &Path) -> Result<Self> {
        files::read_json(path)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::write_secret(
            path,
            Zeroizing::new(serde_json::to_string_pretty(self)?).as_bytes(),
        )
    }
}
