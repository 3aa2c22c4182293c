//! Issuing credentials on a running network, and the register of those issued.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tally_node::{NodeConfig, NodeFolder, Peer, ProverConfig, Role, files};
use tally_pool_link::wire::MAX_DISPATCHERS;
use tally_protocol::{AccountId, Credential, Grant, PublicKey, SealingKey};

use crate::{Layout, Operator, Place, tls_authority::move_durably};

const ISSUING: &str = "issuing.json";
const REGISTER: &str = "issued.json";
/// Ends the name of a line whose key has been replaced.
pub(crate) const OLD: &str = ".old";

/// One line of the operator's register, which is how a stolen machine's key is found again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Issued {
    /// A node such as `prover-3`, or `device-N`.
    pub name: String,
    pub grant: Grant,
    pub key: PublicKey,
    /// A gateway's, for `client.json`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub datagram_key: Option<SealingKey>,
    /// A gateway's, if it came after genesis or has been revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
}

impl Issued {
    /// A node's name covers the keys that it had before, too.
    pub fn goes_by(&self, name: &str) -> bool {
        self.name == name || self.name.strip_suffix(OLD) == Some(name)
    }
}

/// A node whose issue has not ended. The same command goes on with it.
#[derive(Serialize, Deserialize)]
struct Issuing {
    node: Peer,
    host: String,
    out: Option<PathBuf>,
    has_folder: bool,
}

impl Operator {
    pub fn issued(&self) -> Result<Vec<Issued>> {
        self.read_file(REGISTER)
    }

    /// The caller holds the lock.
    pub(crate) fn amend_register(&self, change: impl FnOnce(&mut Vec<Issued>)) -> Result<()> {
        let mut issued = self.issued()?;
        change(&mut issued);
        files::write_json(&self.folder().path().join(REGISTER), &issued)
    }

    /// The new line takes the name from any line that had it.
    pub(crate) fn register(
        &self,
        name: String,
        credential: &Credential,
        datagram_key: Option<SealingKey>,
    ) -> Result<()> {
        let line = Issued {
            name,
            grant: credential.grant,
            key: credential.key,
            datagram_key,
            address: None,
        };
        self.amend_register(|issued| {
            let replaced = issued.iter_mut().filter(|it| it.name == line.name);
            replaced.for_each(|it| it.name += OLD);
            issued.push(line)
        })
    }

    /// Has the next charter list `node`, if it is a gateway. The caller holds the lock.
    fn register_address(&self, node: Peer) -> Result<()> {
        let Some(address) = self.layout().place(node).ok().and_then(Place::address) else {
            return Ok(());
        };
        self.amend_register(|issued| {
            let lines = issued.iter_mut().filter(|it| it.name == node.to_string());
            lines.for_each(|line| line.address = Some(address.clone()));
        })
    }

    /// Writes to `out` a key with which one account's device proves for itself.
    pub fn issue_device(&self, account: AccountId, out: &Path) -> Result<String> {
        let _lock = self.lock()?;
        ensure!(!out.exists(), "{} already exists", out.display());
        let devices = self
            .issued()?
            .into_iter()
            .filter(|line| matches!(line.grant, Grant::Device(_)));
        let name = format!("device-{}", devices.count());
        let key = self.certify(Grant::Device(account))?;
        self.register(name.clone(), &key.credential, None)?;
        key.write(out)?;
        Ok(name)
    }

    /// Adds a gateway, a dispatcher or a prover on `host` to the network, and writes its folder to
    /// `out`, or else beside the operator's. Until [`Self::finish_issue`], a repeat adds no other.
    pub fn issue_node(
        &mut self,
        role: Role,
        host: &str,
        first_port: u16,
        prover: Option<ProverConfig>,
        out: Option<&Path>,
    ) -> Result<NodeFolder> {
        ensure!(
            matches!(role, Role::Gateway | Role::Prover | Role::Dispatcher),
            "a {role} is not added this way"
        );
        if role == Role::Prover {
            self.check_has_pool_key()?;
        }
        let _lock = self.lock()?;
        let mut layout = Self::open(self.folder().path())?.layout().clone();
        let out = out.map(std::path::absolute).transpose()?;
        let begun = self.read_file::<Option<Issuing>>(ISSUING)?;
        let begun = begun.filter(|it| it.node.role == role && it.host == host && it.out == out);
        let (issued, revoked) = (self.issued()?, self.recorded_as_revoked()?);
        let is_revoked = |node: Peer| {
            (issued.iter()).any(|it| it.name == node.to_string() && revoked.contains(&it.key))
        };
        let begun = begun.filter(|it| !is_revoked(it.node));
        let node = match &begun {
            Some(begun) => begun.node,
            None => self.next_node(role, &layout)?,
        };
        let path = out.clone().unwrap_or_else(|| self.folder_of(node));
        ensure!(
            begun.is_some() || !path.exists(),
            "{} already exists",
            path.display()
        );
        layout.0.retain(|place| place.node != node);
        layout.add(node, host, first_port)?;
        let grown = Self::create(self.folder().clone(), layout)?;
        let config = NodeConfig {
            prover,
            ..grown.node_config(node, &mut None)?
        };
        let record = self.folder().path().join(ISSUING);
        let note = |has_folder| {
            let (host, out) = (host.to_owned(), out.clone());
            files::write_json(
                &record,
                &Issuing {
                    node,
                    host,
                    out,
                    has_folder,
                },
            )
        };
        if begun.is_some_and(|it| it.has_folder) && path.exists() {
            let mut folder = NodeFolder::inspect(&path)?;
            folder.config = config;
            folder.save_config()?;
        } else {
            note(false)?;
            grown.write_folder(&path, config)?;
            note(true)?;
        }
        grown.register_address(node)?;
        grown.save()?;
        self.go_on_as(grown);
        NodeFolder::inspect(path)
    }

    /// Comes after all else that a command does for its new node.
    pub fn finish_issue(&self) -> Result<()> {
        Ok(fs::remove_file(self.folder().path().join(ISSUING))?)
    }

    /// Indexes are never used twice, so that a name in the register means one node.
    fn next_node(&self, role: Role, layout: &Layout) -> Result<Peer> {
        let issued = self.issued()?;
        let named = issued.iter().filter_map(|it| it.name.parse::<Peer>().ok());
        let earlier = named.filter(|it| it.role == role);
        let index = match role {
            // It has no key to register, and is never taken out of the layout.
            Role::Dispatcher => layout.of(role).count(),
            Role::Gateway => {
                let count = earlier.clone().count() + self.gateways_issued_elsewhere()?;
                (earlier.map(|it| it.index as usize + 1)).fold(count, usize::max)
            }
            _ => earlier.count(),
        };
        ensure!(
            role != Role::Dispatcher || index < MAX_DISPATCHERS as usize,
            "a network has at most {MAX_DISPATCHERS} dispatchers"
        );
        Ok(Peer::new(role, index as u32))
    }

    /// Writes a folder that can read every node's status and metrics, and do nothing else.
    pub fn issue_monitor(&self, out: &Path) -> Result<()> {
        ensure!(!out.exists(), "{} already exists", out.display());
        // It gets its name once it is whole, so a command that was cut off can be repeated.
        let name = out.file_name().unwrap_or_default().display();
        let draft = out.with_file_name(format!(".{name}.half-made"));
        let folder = self.write_folder(&draft, NodeConfig::new(Peer::new(Role::Monitor, 0)))?;
        Self::create(folder, self.layout().clone())?.save()?;
        move_durably(&draft, out)
    }

    /// Drops a node from the list.
    pub fn forget(&mut self, node: Peer) -> Result<()> {
        let lock = self.lock()?;
        self.register_address(node)?;
        drop(lock);
        self.change_layout(|layout| {
            layout.0.retain(|place| place.node != node);
            Ok(())
        })
    }

    pub(crate) fn change_layout(
        &mut self,
        change: impl FnOnce(&mut Layout) -> Result<()>,
    ) -> Result<()> {
        let _lock = self.lock()?;
        let mut layout = Self::open(self.folder().path())?.layout().clone();
        change(&mut layout)?;
        self.go_on_as(Self::create(self.folder().clone(), layout)?);
        self.save()
    }
}
