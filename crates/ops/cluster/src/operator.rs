//! The operator's folder: the authority's keys, and the list of the network's nodes.

use std::{fmt::Display, mem, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use tally_client::CheckedReader;
use tally_node::{
    CertificateAuthority, CertifiedKey, ClientFile, NodeFolder, NodeStatus, Peer, Reloaded, Role,
    Scraper, Secret, SecretName, Terms, Tls, files,
};
use tally_protocol::{
    Credential, Directive, Genesis, Grant, Keyring, PublicKey, SignedDirective, SigningKey,
};
use zeroize::Zeroizing;

use crate::{
    Layout, NodeReport, Place, layout::has_left, tls_authority::take_up_ordered_authority,
};

pub(crate) const CA_KEY: &str = "ca.key";
const NODES: &str = "nodes.json";

#[derive(Clone)]
pub struct Operator {
    folder: NodeFolder,
    layout: Layout,
    scraper: Scraper,
    left_out: Vec<String>,
    _trust: Reloaded<()>,
}

impl Operator {
    pub const FOLDER: &str = "operator";

    /// `dir` is the operator's folder, or the network's folder that holds it.
    pub fn open(dir: &Path) -> Result<Self> {
        let nested = dir.join(Self::FOLDER);
        let path = if nested.is_dir() { &nested } else { dir };
        take_up_ordered_authority(path)?;
        let folder = NodeFolder::inspect(path)?;
        let mut layout: Layout = files::read_json(&folder.path().join(NODES))?;
        (layout.check()).with_context(|| format!("{NODES} in {} is damaged", path.display()))?;
        layout.follow(&folder.keyring().keys());
        let mut operator = Self::create(folder, layout.clone())?;
        // A key that this folder has yet to import keeps its node, and so does a revocation that it has yet to order.
        let register = operator.cached_register()?;
        let registers = [operator.with_imports(register.clone())?, register];
        let is_gone = |node: Peer| registers.iter().all(|it| has_left(it, &node.to_string()));
        layout.0.retain(|it| !is_gone(it.node));
        operator.set_layout(layout);
        Ok(operator)
    }

    pub(crate) fn create(folder: NodeFolder, layout: Layout) -> Result<Self> {
        let mut operator = Self {
            scraper: Scraper::new(&folder.tls)?,
            _trust: folder.keep_trust_current()?,
            folder,
            layout: Layout::default(),
            left_out: Vec::new(),
        };
        operator.set_layout(layout);
        Ok(operator)
    }

    /// For this command alone.
    pub(crate) fn set_layout(&mut self, layout: Layout) {
        self.folder.config.replicas = layout.addresses(Role::Replica);
        self.folder.config.dispatchers = layout.addresses(Role::Dispatcher);
        self.folder.config.gateways = layout.addresses(Role::Gateway);
        self.layout = layout;
    }

    /// Takes these nodes for silent, and waits for none of them. The checks on an order believe each
    /// node's status, so a thief could otherwise put off its own replacement, or a freeze.
    pub fn without(self, left_out: Vec<String>) -> Self {
        Self { left_out, ..self }
    }

    pub(crate) fn leaves_out(&self, name: impl Display) -> bool {
        self.left_out.contains(&name.to_string())
    }

    /// Takes up the folder as `newer` has it.
    pub(crate) fn go_on_as(&mut self, newer: Self) {
        *self = newer.without(mem::take(&mut self.left_out));
    }

    pub(crate) fn save(&self) -> Result<()> {
        self.folder.save_config()?;
        files::write_json(&self.folder.path().join(NODES), &self.layout)
    }

    /// Changes the stored list of nodes. The caller holds the lock.
    pub(crate) fn save_layout(&self, change: impl FnOnce(&mut Layout)) -> Result<()> {
        let path = self.folder.path().join(NODES);
        let before: Layout = files::read_json(&path)?;
        let mut layout = before.clone();
        change(&mut layout);
        if layout != before {
            files::write_json(&path, &layout)?;
        }
        Ok(())
    }

    /// The same, and goes on with the new list.
    pub(crate) fn change_layout(
        &mut self,
        change: impl FnOnce(&mut Layout) -> Result<()>,
    ) -> Result<()> {
        let _lock = self.lock()?;
        let mut layout = Self::open(self.folder().path())?.layout().clone();
        change(&mut layout)?;
        self.set_layout(layout);
        self.save()
    }

    /// Stops watching a prover whose folder a scaler runs. Its keys still hold.
    pub fn forget(&mut self, node: Peer) -> Result<()> {
        self.change_layout(|layout| {
            layout.0.retain(|place| place.node != node);
            Ok(())
        })?;
        if self.seems_unstarted()? {
            self.write_opening()?;
        }
        Ok(())
    }

    /// Its TLS identity, and the real address of every replica, dispatcher and gateway.
    pub fn folder(&self) -> &NodeFolder {
        &self.folder
    }

    pub fn keyring(&self) -> &Keyring {
        self.folder.keyring()
    }

    pub fn genesis(&self) -> &Genesis {
        self.folder.genesis()
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn client_file(&self) -> ClientFile {
        // Wallets learn a key that is not listed.
        let register = self.known_register().unwrap_or_default();
        let key_of = |node: Peer| register.keys_of(&node.to_string()).last()?.datagram_key;
        let gateways = || self.layout.of(Role::Gateway);
        ClientFile {
            version: ClientFile::VERSION,
            keyring: self.keyring().clone(),
            authority_pem: self.folder.tls.authority_pem().to_owned(),
            gateways: gateways().filter_map(Place::address).collect(),
            gateway_keys: gateways().map_while(|place| key_of(place.node)).collect(),
        }
    }

    pub fn authority(&self) -> Result<SigningKey> {
        let key = self.folder.secret(SecretName::Authority)?.signing_key();
        let genuine = key.public() == self.genesis().authority();
        ensure!(
            genuine,
            "the authority key in {} is not this network's",
            self.folder.path().display()
        );
        Ok(key)
    }

    /// Makes and certifies a new key. It proves or folds only once it is registered too.
    pub fn certify(&self, grant: Grant) -> Result<CertifiedKey> {
        self.certify_secret(grant, Secret::generate())
    }

    pub(crate) fn certify_secret(&self, grant: Grant, secret: Secret) -> Result<CertifiedKey> {
        let (network, key) = (self.genesis().network(), secret.signing_key().public());
        let credential = Credential::issue(&network, &self.authority()?, grant, key);
        Ok(CertifiedKey { secret, credential })
    }

    pub fn sign(&self, directive: Directive) -> Result<SignedDirective> {
        Ok(directive.sign(&self.genesis().network(), &self.authority()?))
    }

    /// Makes a new TLS identity.
    pub fn identity(&self, peer: Peer) -> Result<Tls> {
        self.certificate_for(peer, None, Self::usual_life())
    }

    pub(crate) fn usual_life() -> Duration {
        Duration::from_hours(24) * Self::CERTIFICATE_DAYS
    }

    /// Only a server's expires: nothing would warn of another's.
    pub(crate) fn certificate_for(
        &self,
        peer: Peer,
        signing_key: Option<PublicKey>,
        life: Duration,
    ) -> Result<Tls> {
        self.check_has_newest_authority()?;
        let key = Zeroizing::new(files::read_text(&self.folder.secret_path(CA_KEY))?);
        let ca = CertificateAuthority::from_pem(self.folder.tls.authority_pem(), &key)?;
        let host = self.layout.place(peer).ok().map(|place| place.host.clone());
        let terms = Terms {
            life: host.is_some().then_some(life + self.date_lag()?),
            host,
            signing_key,
            serial: self.latest_serial()?,
        };
        ca.issue(peer, &terms)
    }

    pub(crate) fn read_file<T: DeserializeOwned + Default>(&self, name: &str) -> Result<T> {
        let path = self.folder.path().join(name);
        match path.try_exists()? {
            true => files::read_json(&path),
            false => Ok(T::default()),
        }
    }

    /// Changes one of the folder's records, under its lock.
    pub(crate) fn amend_file<T, R>(&self, name: &str, change: impl FnOnce(&mut T) -> R) -> Result<R>
    where
        T: Serialize + DeserializeOwned + Default + Clone + PartialEq,
    {
        let _lock = self.lock()?;
        let before: T = self.read_file(name)?;
        let mut record = before.clone();
        let result = change(&mut record);
        if record != before {
            files::write_json(&self.folder.path().join(name), &record)?;
        }
        Ok(result)
    }

    pub async fn status(&self, node: Peer) -> Result<NodeStatus> {
        ensure!(!self.leaves_out(node), "{node} is left out");
        let place = self.layout.place(node)?;
        let (address, plain) = (place.metrics_address(), place.is_loopback());
        let status = self.scraper.status(node, &address, plain).await?;
        // On loopback no certificate shows who answers.
        ensure!(
            (status.network).is_none_or(|it| it == self.genesis().network()),
            "a node of another network answers at {address}"
        );
        Ok(status)
    }

    /// The node's metrics, in the OpenMetrics text format.
    pub async fn metrics(&self, node: Peer) -> Result<String> {
        let place = self.layout.place(node)?;
        let (address, plain) = (place.metrics_address(), place.is_loopback());
        self.scraper.get(node, &address, plain, "/metrics").await
    }

    /// Every node's status, asked for at once.
    pub async fn reports(&self) -> Vec<NodeReport> {
        let ask = async |node| NodeReport::new(node, self.status(node).await);
        futures::future::join_all(self.layout.nodes().map(ask)).await
    }

    /// Reads the chain through the gateways, as a wallet would. Call it inside a Tokio runtime.
    pub fn reader(&self) -> Result<CheckedReader> {
        CheckedReader::to_network(&self.client_file())
    }

    /// The folder that holds the operator's.
    pub fn network_dir(&self) -> &Path {
        self.folder.path().parent().unwrap_or(self.folder.path())
    }
}
