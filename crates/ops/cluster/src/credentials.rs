//! Issuing credentials. The register gives each its name, so no two copies of the folder give one twice.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tally_node::{CertifiedKey, NodeConfig, NodeFolder, Peer, ProverConfig, Role, Secret, files};
use tally_pool_link::wire::MAX_DISPATCHERS;
use tally_protocol::{AccountId, Change, Grant, PublicKey, Register};

use crate::{
    Operator, Place,
    directives::READ_TIMEOUT,
    node_folders::{grant_of, registered},
    tls_authority::move_durably,
};

const ISSUING: &str = "issuing-node.json";
const ISSUING_KEY: &str = "issuing.key";

/// A node whose issue has not ended. The same command goes on with it.
#[derive(Serialize, Deserialize)]
struct Issuing {
    host: String,
    out: Option<PathBuf>,
    place: Place,
}

/// The first index after every `kind-N` that there has been.
fn next_index(register: &Register, kind: &str) -> u32 {
    let names = (register.keys().iter().map(|it| &it.name)).chain(register.nodes().keys());
    let index = |name: &String| {
        name.strip_prefix(kind)?
            .strip_prefix('-')?
            .parse::<u32>()
            .ok()
    };
    names.filter_map(index).max().map_or(0, |last| last + 1)
}

/// Nothing takes a name back from the register, so this comes first.
fn check_can_create(out: &Path) -> Result<()> {
    ensure!(
        out.symlink_metadata().is_err(),
        "{} already exists",
        out.display()
    );
    let trial = files::folder_of(out).join(format!(".trial-{}", rand::random::<u64>()));
    (fs::create_dir_all(&trial).and_then(|()| fs::remove_dir(&trial)))
        .with_context(|| format!("cannot create {}", out.display()))
}

impl Operator {
    /// Registers what `draft` decides. Until the network's first start, this folder keeps it instead.
    async fn enter(&self, draft: impl Fn(&Register) -> Result<Vec<Change>>) -> Result<()> {
        let is_unstarted = self.read_snapshot().await.is_err() && self.seems_unstarted()?;
        if !is_unstarted {
            (self
                .keep_trying(READ_TIMEOUT, async || self.read_served().await)
                .await)
                .context("nothing was issued, since only the ledger can register it")?;
            self.open_register().await?;
            return self.amend_register("issue", draft).await.map(drop);
        }
        let changes = draft(&self.known_register()?)?;
        let lock = self.lock()?;
        self.save_layout(|layout| layout.follow_changes(&changes))?;
        drop(lock);
        let keys = changes.into_iter().filter_map(|change| match change {
            Change::Register(key) => Some(key),
            _ => None,
        });
        self.keep_for_import(keys.collect())?;
        Self::open(self.folder().path())?.write_opening()
    }

    fn name_of(&self, key: &PublicKey) -> Result<String> {
        let register = self.known_register()?;
        let line = register.keys().iter().find(|it| it.key == *key);
        Ok(line.context("the key is not registered")?.name.clone())
    }

    /// Makes and registers keys that belong to no server, named `kind-N`.
    async fn issue_named(&self, kind: &str, grants: &[Grant]) -> Result<Vec<CertifiedKey>> {
        let keys: Vec<_> = grants
            .iter()
            .map(|it| self.certify(*it))
            .collect::<Result<_>>()?;
        let draft = |register: &Register| {
            let named = (next_index(register, kind)..).zip(&keys);
            let register =
                |(index, key)| Change::Register(registered(format!("{kind}-{index}"), key));
            Ok(named.map(register).collect())
        };
        self.enter(draft).await?;
        Ok(keys)
    }

    /// Keys with which a tool, such as the benchmark, proves or folds.
    pub async fn issue_keys(&self, grants: &[Grant]) -> Result<Vec<CertifiedKey>> {
        self.issue_named("tool", grants).await
    }

    /// Writes to `out` a key with which one account's device proves for itself.
    pub async fn issue_device(&self, account: AccountId, out: &Path) -> Result<String> {
        check_can_create(out)?;
        let key = self
            .issue_named("device", &[Grant::Device(account)])
            .await?
            .remove(0);
        key.write(out)?;
        self.name_of(&key.credential.key)
    }

    /// Writes a folder that can give permits and freeze accounts, and do nothing else.
    pub async fn issue_officer(&self, out: &Path) -> Result<Peer> {
        check_can_create(out)?;
        self.open_register().await?;
        self.check_has_newest_authority()?;
        let key = self
            .issue_named(Role::Officer.name(), &[Grant::Officer])
            .await?
            .remove(0);
        let officer = self.name_of(&key.credential.key)?.parse()?;
        self.write_whole_folder(out, officer, Some(&key))?;
        Ok(officer)
    }

    /// Writes a folder that can read every node's status and metrics, and do nothing else.
    pub fn issue_monitor(&self, out: &Path) -> Result<()> {
        check_can_create(out)?;
        self.write_whole_folder(out, Peer::new(Role::Monitor, 0), None)
    }

    /// It gets its name once it is whole, so a command that was cut off can be repeated.
    fn write_whole_folder(&self, out: &Path, peer: Peer, key: Option<&CertifiedKey>) -> Result<()> {
        // Nothing can be renamed to a path that ends in `/.`.
        let out = PathBuf::from_iter(out.components());
        let draft = out.with_file_name(format!(".{peer}.half-made"));
        let folder = self.write_folder(&draft, NodeConfig::new(peer), key)?;
        Self::create(folder, self.layout().clone())?.save()?;
        move_durably(&draft, &out)
    }

    /// Adds a gateway, a mirror, a dispatcher or a prover on `host` to the network, and writes its folder to
    /// `out`, or else beside the operator's. Until [`Self::finish_issue`], a repeat adds no other.
    pub async fn issue_node(
        &mut self,
        role: Role,
        host: &str,
        first_port: u16,
        prover: Option<ProverConfig>,
        out: Option<&Path>,
    ) -> Result<NodeFolder> {
        ensure!(
            matches!(
                role,
                Role::Gateway | Role::Prover | Role::Dispatcher | Role::Mirror
            ),
            "a {role} is not added this way"
        );
        if role == Role::Mirror && !self.seems_unstarted()? {
            // Gateways learn of it from the register alone.
            self.open_register().await?;
        }
        if role == Role::Prover {
            self.check_has_pool_key()?;
        }
        self.check_has_newest_authority()?;
        let out = out.map(std::path::absolute).transpose()?;
        let (secret, begun) = self.begin_issue(role, host, &out)?;
        let key = (grant_of(role).map(|grant| self.certify_secret(grant, secret))).transpose()?;
        let path_for = |node| out.clone().unwrap_or_else(|| self.folder_of(node));
        let draft = |register: &Register| {
            let is_listed = |place: &Place| register.nodes().values().any(|it| *it == place.into());
            let has_landed = match &key {
                Some(key) => register.is_registered(&key.credential.key),
                None => begun.as_ref().is_some_and(is_listed),
            };
            if has_landed {
                return Ok(Vec::new());
            }
            let node = self.next_node(role, register)?;
            check_can_create(&path_for(node))?;
            let mut layout = Self::open(self.folder().path())?.layout().clone();
            layout.add(node, host, first_port)?;
            let place = layout.place(node)?.clone();
            let line = key.as_ref().map(|key| registered(node.to_string(), key));
            let line = line.map(|it| tally_protocol::RegisteredKey {
                address: place.address(),
                ..it
            });
            let changes = line
                .map(Change::Register)
                .into_iter()
                .chain([Change::Node((&place).into())]);
            let (host, out) = (host.to_owned(), out.clone());
            files::write_json(
                &self.folder().path().join(ISSUING),
                &Issuing { host, out, place },
            )?;
            Ok(changes.collect())
        };
        self.enter(draft).await?;

        let node = match &key {
            Some(key) => self.name_of(&key.credential.key)?.parse()?,
            None => {
                files::read_json::<Issuing>(&self.folder().path().join(ISSUING))?
                    .place
                    .node
            }
        };
        let path = path_for(node);
        self.change_layout(|_| Ok(()))?;
        let config = NodeConfig {
            prover,
            ..self.node_config(node, &mut None)?
        };
        self.write_folder(&path, config, key.as_ref())
    }

    /// The new node's secret, and its place if the same command was cut off after choosing one.
    fn begin_issue(
        &self,
        role: Role,
        host: &str,
        out: &Option<PathBuf>,
    ) -> Result<(Secret, Option<Place>)> {
        let path = self.folder().secret_path(ISSUING_KEY);
        if let Some(begun) = self.read_file::<Option<Issuing>>(ISSUING)? {
            let secret = Secret::read(&path)?;
            if (begun.place.node.role, &*begun.host, &begun.out) == (role, host, out)
                && !self
                    .known_register()?
                    .is_revoked(&secret.signing_key().public())
            {
                return Ok((secret, Some(begun.place)));
            }
            self.finish_issue()?;
        }
        let secret = Secret::generate();
        secret.write(&path)?;
        Ok((secret, None))
    }

    /// Comes after all else that a command does for its new node.
    pub fn finish_issue(&self) -> Result<()> {
        fs::remove_file(self.folder().path().join(ISSUING))?;
        Ok(fs::remove_file(self.folder().secret_path(ISSUING_KEY))?)
    }

    fn next_node(&self, role: Role, register: &Register) -> Result<Peer> {
        let mut index = next_index(register, role.name());
        if role == Role::Gateway {
            let registered = register
                .keys()
                .iter()
                .filter(|it| it.name.parse().is_ok_and(|it: Peer| it.role == role));
            index =
                index.max((registered.count() + self.unimported_gateways(register).len()) as u32);
        }
        ensure!(
            role != Role::Dispatcher || index < MAX_DISPATCHERS,
            "a network has at most {MAX_DISPATCHERS} dispatchers"
        );
        Ok(Peer::new(role, index))
    }
}
