//! `client.json`: everything public that a wallet needs to reach and check a network.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tally_protocol::{CharterError, Genesis, Keyring, SealingKey, SignedCharter};

use crate::files;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct ClientFile {
    pub version: u32,
    pub keyring: Keyring,
    /// The certificate that every gateway's certificate is signed by.
    pub authority_pem: String,
    /// Each gateway's `host:port`.
    pub gateways: Vec<String>,
    /// The key that each gateway's datagrams are sealed to, in the same order. A wallet learns one
    /// that is missing or out of date over TLS.
    pub gateway_keys: Vec<SealingKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    version: u32,
    genesis: Genesis,
    authority_pem: String,
    gateways: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    gateway_keys: Vec<SealingKey>,
    /// Left out while genesis's replicas keep their keys, as older wallets refuse a file that has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    charter: Option<SignedCharter>,
}

impl From<ClientFile> for Written {
    fn from(file: ClientFile) -> Self {
        Self {
            charter: file.keyring.charter().filter(|it| !it.keeps_first_keys()),
            version: file.version,
            genesis: file.keyring.genesis().clone(),
            authority_pem: file.authority_pem,
            gateways: file.gateways,
            gateway_keys: file.gateway_keys,
        }
    }
}

impl TryFrom<Written> for ClientFile {
    type Error = CharterError;

    fn try_from(file: Written) -> Result<Self, CharterError> {
        let keyring = Keyring::new(file.genesis);
        if let Some(charter) = &file.charter {
            keyring.adopt(charter)?;
        }
        Ok(Self {
            version: file.version,
            keyring,
            authority_pem: file.authority_pem,
            gateways: file.gateways,
            gateway_keys: file.gateway_keys,
        })
    }
}

impl ClientFile {
    pub const VERSION: u32 = 1;
    pub const FILE_NAME: &str = "client.json";

    /// `path` is the file, or a folder that holds it.
    pub fn read(path: &Path) -> Result<Self> {
        let path = if path.is_dir() {
            path.join(Self::FILE_NAME)
        } else {
            path.to_owned()
        };
        let file: Self = files::read_json(&path)?;
        files::check_version(&path, file.version, Self::VERSION)?;
        ensure!(
            !file.gateways.is_empty(),
            "{} lists no gateway",
            path.display()
        );
        Ok(file)
    }

    /// The file's text, as an app carries it.
    pub fn from_json(text: &str) -> Result<Self> {
        let file: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|why| anyhow!("client.json is not valid: {why}"))?;
        ensure!(
            file.version == Self::VERSION,
            "client.json has version {}, which this library does not read",
            file.version
        );
        Ok(file)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        files::write_json(path, self)
    }
}
