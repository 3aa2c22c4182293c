//! A node's folder: its settings, the network's genesis, its own secrets and its data.

use std::{
    fs::{File, TryLockError},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::hmac;
use serde::de::DeserializeOwned;
use tally_protocol::{
    Credential, FundedAccount, Genesis, SealingKey, SigningKey, hpke::SealingSecret,
};
use tokio::net::TcpListener;
use tonic::transport::Channel;
use zeroize::Zeroizing;

use crate::{NodeConfig, Peer, ProverConfig, Role, Secret, SecretName, Tls, files, funded};

const CONFIG: &str = "node.toml";
const GENESIS: &str = "genesis.json";
const CREDENTIAL: &str = "credential.json";
const AUTHORITY_CERTIFICATE: &str = "ca.pem";
const CERTIFICATE: &str = "cert.pem";
const SECRETS: &str = "secrets";
const TLS_KEY: &str = "tls.key";
const DATA: &str = "data";
/// Beside the data, so that moving that away does not drop the lock. The data folder is locked too,
/// since two copies of a node's folder may lead to one volume.
const LOCK: &str = "lock";
/// In the data folder while `tally backup restore` fills it.
const UNFINISHED_RESTORE: &str = "restoring";

#[derive(Clone, Debug)]
pub struct NodeFolder {
    pub config: NodeConfig,
    pub tls: Tls,
    genesis: Genesis,
    path: PathBuf,
    _lock: Option<Arc<[File; 2]>>,
}

impl NodeFolder {
    /// A replica's object store, unless its settings name another.
    pub const DEFAULT_STORE: &str = "object-store";

    /// Opens the folder to run its node. Replicas and scalers keep data, so theirs is locked to
    /// this process until the last clone is dropped. Any number of provers may share one folder.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let folder = Self::open_to_restore(path)?;
        ensure!(
            !folder.unfinished_restore().exists(),
            "a restore of {} did not finish: run `tally backup restore` again, or empty it",
            folder.data_dir().display()
        );
        Ok(folder)
    }

    /// The same, but its data may be what a restore left unfinished.
    pub fn open_to_restore(path: impl AsRef<Path>) -> Result<Self> {
        let mut folder = Self::inspect(path)?;
        if matches!(folder.config.role, Role::Replica | Role::Scaler) {
            let (path, data) = (&folder.path, folder.data_dir());
            let own = lock(path, File::create(path.join(LOCK)))?;
            files::create_private_dir(&data)?;
            folder._lock = Some(Arc::new([own, lock(&data, File::open(&data))?]));
        }
        Ok(folder)
    }

    /// Reads the folder without taking its lock.
    pub fn inspect(path: impl AsRef<Path>) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let config = read_config(&path)?;
        let tls = Tls::from_pem(
            &files::read_text(&path.join(AUTHORITY_CERTIFICATE))?,
            &files::read_text(&path.join(CERTIFICATE))?,
            &Zeroizing::new(files::read_text(&path.join(SECRETS).join(TLS_KEY))?),
        )
        .with_context(|| format!("cannot load the TLS identity in {}", path.display()))?;
        ensure!(
            tls.peer() == config.peer(),
            "{CONFIG} in {} is for {}, but the certificate there is for {}",
            path.display(),
            config.peer(),
            tls.peer()
        );
        Ok(Self {
            config,
            tls,
            genesis: files::read_json(&path.join(GENESIS))?,
            path,
            _lock: None,
        })
    }

    /// Writes a new folder, to which the caller then adds the role's secrets.
    pub fn create(path: &Path, config: NodeConfig, tls: Tls, genesis: Genesis) -> Result<Self> {
        files::create_private_dir(&path.join(SECRETS))?;
        files::write_public(&path.join(AUTHORITY_CERTIFICATE), tls.authority_pem())?;
        files::write_json(&path.join(GENESIS), &genesis)?;
        files::write_public(&path.join(CERTIFICATE), tls.certificate_pem())?;
        files::write_secret(&path.join(SECRETS).join(TLS_KEY), tls.key_pem())?;
        let folder = Self {
            config,
            tls,
            genesis,
            path: std::path::absolute(path)?,
            _lock: None,
        };
        folder.save_config()?;
        Ok(folder)
    }

    pub fn save_config(&self) -> Result<()> {
        files::write_public(&self.path.join(CONFIG), toml::to_string(&self.config)?)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn peer(&self) -> Peer {
        self.config.peer()
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The accounts of block 0, sorted by id. Replicas and the operator hold the list.
    pub fn funded_accounts(&self) -> Result<Vec<FundedAccount>> {
        funded::read(&self.path.join(funded::FILE_NAME), &self.genesis)
    }

    /// A replica's attestation key, or the key with which a gateway folds or a prover proves.
    pub fn signing_key(&self) -> Result<SigningKey> {
        let key = self.secret(SecretName::Signing)?.signing_key();
        let expected = if self.config.role == Role::Replica {
            let replicas = &self.genesis.parameters().replicas;
            replicas.get(self.config.index as usize).copied()
        } else {
            Some(self.credential()?.key)
        };
        ensure!(
            expected == Some(key.public()),
            "the signing key in {} is not that of {} in this network",
            self.path.display(),
            self.peer()
        );
        Ok(key)
    }

    /// The authority's certification of a gateway's or prover's signing key.
    pub fn credential(&self) -> Result<Credential> {
        let path = self.path.join(CREDENTIAL);
        let credential: Credential = files::read_json(&path)?;
        let genuine = credential.is_issued_by(&self.genesis);
        ensure!(
            genuine,
            "{} was not issued by this network's authority",
            path.display()
        );
        Ok(credential)
    }

    pub fn save_credential(&self, credential: &Credential) -> Result<()> {
        files::write_json(&self.path.join(CREDENTIAL), credential)
    }

    /// The X25519 secret with which a prover opens witnesses.
    pub fn pool_secret(&self) -> Result<Secret> {
        let secret = self.secret(SecretName::Pool)?;
        let matches = SealingKey::from_secret(&secret) == self.genesis.parameters().pool;
        ensure!(
            matches,
            "the pool key in {} is not this network's",
            self.path.display()
        );
        Ok(secret)
    }

    /// What opens a gateway's datagrams. It derives from the signing key, so the two are replaced
    /// together.
    pub fn datagram_secret(&self) -> Result<SealingSecret> {
        let signing = hmac::Key::new(hmac::HMAC_SHA256, &*self.secret(SecretName::Signing)?);
        let secret = hmac::sign(&signing, b"tally datagram key");
        Ok(SealingSecret::new(secret.as_ref().try_into()?))
    }

    /// The key that all dispatchers share, so that each honours the others' tickets.
    pub fn ticket_key(&self) -> Result<Secret> {
        self.secret(SecretName::Ticket)
    }

    pub fn secret(&self, name: SecretName) -> Result<Secret> {
        Secret::read(&self.secret_path(name.file_name()))
    }

    pub fn save_secret(&self, name: SecretName, secret: &Secret) -> Result<()> {
        secret.write(&self.secret_path(name.file_name()))
    }

    pub fn secret_path(&self, file_name: &str) -> PathBuf {
        self.path.join(SECRETS).join(file_name)
    }

    /// Everything that the node writes. Deleting it gives an empty node with the same identity.
    pub fn data_dir(&self) -> PathBuf {
        self.path.join(DATA)
    }

    pub fn unfinished_restore(&self) -> PathBuf {
        self.data_dir().join(UNFINISHED_RESTORE)
    }

    pub fn listen_address(&self) -> Result<SocketAddr> {
        self.config
            .listen
            .with_context(|| format!("{CONFIG} has no `listen` address"))
    }

    /// Listens on the node's gRPC port.
    pub fn bind(&self) -> Result<TcpListener> {
        crate::bind(self.listen_address()?)
    }

    /// A new link to each replica, by index.
    pub fn replica_channels(&self) -> Result<Vec<Channel>> {
        self.tls.channels(Role::Replica, &self.config.replicas)
    }

    pub fn prover(&self) -> Result<ProverConfig> {
        self.config
            .prover
            .with_context(|| format!("{CONFIG} has no [prover] table"))
    }

    /// The role's own `[settings]` table, which is empty if absent.
    pub fn settings<T: DeserializeOwned>(&self) -> Result<T> {
        let settings = self.config.settings.clone().try_into();
        settings.with_context(|| format!("bad [settings] in {}", self.path.join(CONFIG).display()))
    }
}

fn read_config(folder: &Path) -> Result<NodeConfig> {
    let path = folder.join(CONFIG);
    let text = files::read_text(&path).with_context(|| {
        format!(
            "{} is not a node folder from `tally init`",
            folder.display()
        )
    })?;
    let config: NodeConfig =
        toml::from_str(&text).with_context(|| format!("{} is not valid", path.display()))?;
    files::check_version(&path, config.version, NodeConfig::VERSION)?;
    Ok(config)
}

fn lock(folder: &Path, opened: std::io::Result<File>) -> Result<File> {
    let cannot = || format!("cannot lock {}", folder.display());
    let file = opened.with_context(cannot)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            bail!("{} is in use by another process", folder.display())
        }
        Err(TryLockError::Error(error)) => Err(error).with_context(cannot),
    }
}
