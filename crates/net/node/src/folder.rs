//! A node's folder: its settings, the network's genesis, its own secrets and its data.

use std::{
    collections::BTreeMap,
    fs::{File, TryLockError},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::hmac;
use serde::de::DeserializeOwned;
use tally_files::is_there;
use tally_protocol::{
    Credential, FundedAccount, Genesis, Keyring, MAX_REPLICAS, SealingKey, SignedCharter,
    SigningKey, hpke::SealingSecret,
};
use tokio::net::TcpListener;
use tonic::transport::Channel;
use zeroize::Zeroizing;

use crate::{
    Certificate, NodeConfig, Peer, ProverConfig, Role, Secret, SecretName, Tls, files, funded,
    status::StoreKeysDigest,
};

const CONFIG: &str = "node.toml";
const GENESIS: &str = "genesis.json";
const CHARTER: &str = "charter.json";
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
    keyring: Keyring,
    path: PathBuf,
    _lock: Option<Arc<[File; 2]>>,
}

impl NodeFolder {
    /// A replica's object store, unless its settings name another.
    pub const DEFAULT_STORE: &str = "object-store";

    /// Opens the folder to run its node. Replicas, mirrors and scalers keep data, so theirs is locked to
    /// this process until the last clone is dropped. Any number of provers may share one folder.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let folder = Self::open_to_restore(path)?;
        ensure!(
            !is_there(&folder.unfinished_restore())?,
            "a restore of {} did not finish: run `tally backup restore` again, or empty it",
            folder.data_dir().display()
        );
        Ok(folder)
    }

    /// The same, but its data may be what a restore left unfinished.
    pub fn open_to_restore(path: impl AsRef<Path>) -> Result<Self> {
        let mut folder = Self::inspect(path)?;
        if matches!(
            folder.config.role,
            Role::Replica | Role::Mirror | Role::Scaler
        ) {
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
        let authority = files::read_text(&path.join(AUTHORITY_CERTIFICATE))?;
        let tls = read_certificate(&path)
            .and_then(|certificate| Tls::new(&authority, certificate))
            .with_context(|| format!("cannot load the TLS identity in {}", path.display()))?;
        ensure!(
            tls.peer() == config.peer(),
            "{CONFIG} in {} is for {}, but the certificate there is for {}",
            path.display(),
            config.peer(),
            tls.peer()
        );
        let folder = Self {
            config,
            tls,
            keyring: Keyring::new(files::read_json(&path.join(GENESIS))?),
            path,
            _lock: None,
        };
        folder.tls.trust().follow(&folder.keyring);
        folder.read_charter()?;
        Ok(folder)
    }

    /// Writes a new folder, to which the caller then adds the role's secrets.
    pub fn create(path: &Path, config: NodeConfig, tls: Tls, keyring: Keyring) -> Result<Self> {
        Self::write_identity(path, &tls, &keyring)?;
        files::write_json(&path.join(GENESIS), keyring.genesis())?;
        tls.trust().follow(&keyring);
        let folder = Self {
            config,
            tls,
            keyring,
            path: std::path::absolute(path)?,
            _lock: None,
        };
        folder.save_config()?;
        Ok(folder)
    }

    /// Writes the files that a renewal changes. `path` need hold nothing else.
    pub fn write_identity(path: &Path, tls: &Tls, keyring: &Keyring) -> Result<()> {
        let certificate = tls.certificate();
        files::create_private_dir(&path.join(SECRETS))?;
        Self::write_charter(path, keyring)?;
        files::write_public(&path.join(AUTHORITY_CERTIFICATE), tls.authority_pem())?;
        files::write_secret(&path.join(SECRETS).join(TLS_KEY), &certificate.key_pem)?;
        files::write_public(&path.join(CERTIFICATE), &certificate.pem)
    }

    /// Writes one secret of the folder at `path`, which need hold nothing else.
    pub fn write_secret(path: &Path, file_name: &str, secret: &Secret) -> Result<()> {
        files::create_private_dir(&path.join(SECRETS))?;
        secret.write(&path.join(SECRETS).join(file_name))
    }

    pub fn write_credential(path: &Path, credential: &Credential) -> Result<()> {
        files::write_json(&path.join(CREDENTIAL), credential)
    }

    pub fn reload_certificate(&self) -> Result<()> {
        if files::read_text(&self.path.join(CERTIFICATE))? != self.tls.certificate().pem {
            let certificate = read_certificate(&self.path)?;
            ensure!(!self.has_moved()?, "it is for the replica's new address");
            self.tls.renew(certificate)?;
            tracing::info!("took up a new certificate");
        }
        Ok(())
    }

    /// Whether a move has given this replica and its folder another address since it was opened. With
    /// the new certificate, the old process could go on leading where nobody dials it.
    fn has_moved(&self) -> Result<bool> {
        if self.config.role != Role::Replica {
            return Ok(false);
        }
        self.read_charter()?;
        let (index, charter) = (self.peer().index, self.keyring.keys());
        let listed = charter.member(index).map(|it| &it.address);
        let is_there = |config: &NodeConfig| config.replicas.get(index as usize) == listed;
        Ok(!is_there(&self.config) && read_config(&self.path).is_ok_and(|it| is_there(&it)))
    }

    pub(crate) fn read_charter(&self) -> Result<()> {
        if let Some(charter) = stored_charter(&self.path)? {
            let taken = self.keyring.adopt(&charter);
            taken.with_context(|| self.path.join(CHARTER).display().to_string())?;
        }
        Ok(())
    }

    /// Keeps the newest charter, so that the next start finds replicas that have moved.
    pub fn save_charter(&self) -> Result<()> {
        Self::write_charter(&self.path, &self.keyring)
    }

    pub fn write_charter(folder: &Path, keyring: &Keyring) -> Result<()> {
        let stored = stored_charter(folder)?.map_or(0, |it| it.serial);
        match keyring.charter().filter(|it| it.serial > stored) {
            Some(charter) => files::write_json(&folder.join(CHARTER), &charter),
            None => Ok(()),
        }
    }

    /// A clone that does not keep the folder's lock.
    pub(crate) fn unlocked(&self) -> Self {
        Self {
            _lock: None,
            ..self.clone()
        }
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
        &self.keyring
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// The accounts of block 0, sorted by id. Replicas and the operator hold the list.
    pub fn funded_accounts(&self) -> Result<Vec<FundedAccount>> {
        funded::read(&self.path.join(funded::FILE_NAME), &self.keyring)
    }

    /// A replica's attestation key, or the key with which a gateway folds or a prover proves.
    pub fn signing_key(&self) -> Result<SigningKey> {
        let key = self.secret(SecretName::Signing)?.signing_key();
        // A replica's may be one that the charter has dropped, or that a later one will bring.
        let is_replica = self.config.role == Role::Replica;
        ensure!(
            is_replica || self.credential()?.key == key.public(),
            "the signing key in {} is not that of {} in this network",
            self.path.display(),
            self.peer()
        );
        Ok(key)
    }

    /// A replica's key from before a replacement that may not have been ordered.
    pub fn former_key_path(&self) -> PathBuf {
        self.secret_path("signing-before.key")
    }

    /// The authority's certification of a gateway's or prover's signing key.
    pub fn credential(&self) -> Result<Credential> {
        let path = self.path.join(CREDENTIAL);
        let credential: Credential = files::read_json(&path)?;
        let genuine = credential.is_issued_by(&self.keyring);
        ensure!(
            genuine,
            "{} was not issued by this network's authority",
            path.display()
        );
        Ok(credential)
    }

    /// The X25519 secrets with which a prover opens witnesses, oldest first. It keeps them all, for
    /// wallets that have not yet heard of the newest.
    pub fn pool_secrets(&self) -> Result<Vec<Secret>> {
        let first = self.secret(SecretName::Pool)?;
        ensure!(
            SealingKey::from_secret(&first) == self.keyring.first_pool_key(),
            "the pool key in {} is not this network's",
            self.path.display()
        );
        let mut secrets = vec![first];
        while let path = self.secret_path(&Self::pool_key_name(secrets.len()))
            && is_there(&path)?
        {
            secrets.push(Secret::read(&path)?);
        }
        Ok(secrets)
    }

    pub fn pool_key_name(number: usize) -> String {
        match number {
            0 => SecretName::Pool.file_name().to_owned(),
            _ => format!("pool-{number}.key"),
        }
    }

    /// What opens a gateway's datagrams. It derives from the signing key, so the two are replaced
    /// together.
    pub fn datagram_secret(&self) -> Result<SealingSecret> {
        Ok(Self::datagram_secret_of(&self.secret(SecretName::Signing)?))
    }

    /// What all the gateways behind one load balancer use instead, if this is one of them.
    pub fn balancer_secret(&self) -> Result<Option<SealingSecret>> {
        let path = self.secret_path(SecretName::Balancer.file_name());
        let secret = is_there(&path)?.then(|| Secret::read(&path)).transpose()?;
        Ok(secret.map(|it| SealingSecret::new(&it)))
    }

    pub fn datagram_secret_of(signing: &Secret) -> SealingSecret {
        let signing = hmac::Key::new(hmac::HMAC_SHA256, &**signing);
        let secret = hmac::sign(&signing, b"tally datagram key");
        SealingSecret::new(secret.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// The keys to a replica's object store.
    pub fn store_keys_path(&self) -> PathBuf {
        self.secret_path("store.toml")
    }

    /// `None` if the folder lacks those keys or its signing key.
    pub fn store_keys_digest(&self) -> Option<StoreKeysDigest> {
        let text = Zeroizing::new(files::read_text(&self.store_keys_path()).ok()?);
        // Comments, spacing and order make no difference.
        let keys: BTreeMap<String, String> = toml::from_str(&text).ok()?;
        let signing = self.secret(SecretName::Signing).ok()?;
        let message = Zeroizing::new(borsh::to_vec(&("tally store keys", keys)).ok()?);
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &*signing), &message);
        Some(StoreKeysDigest {
            under: signing.signing_key().public(),
            digest: u32::from_le_bytes(*tag.as_ref().first_chunk()?),
        })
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

    /// An address for every index that a replica can have, empty where only a charter can give one.
    pub fn replica_places(&self) -> Vec<String> {
        let mut addresses = self.config.replicas.clone();
        addresses.resize(MAX_REPLICAS, String::new());
        addresses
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

fn read_certificate(folder: &Path) -> Result<Certificate> {
    let key = Zeroizing::new(files::read_text(&folder.join(SECRETS).join(TLS_KEY))?);
    Certificate::from_pem(&files::read_text(&folder.join(CERTIFICATE))?, &key)
}

fn stored_charter(folder: &Path) -> Result<Option<SignedCharter>> {
    let path = folder.join(CHARTER);
    (is_there(&path)?.then(|| files::read_json(&path))).transpose()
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
