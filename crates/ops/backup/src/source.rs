//! The backups in one place, and which of them a restore takes.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use tally_history::{Backup, Manifest, Settings, Store};
use tally_node::{NodeFolder, files};
use tally_protocol::NetworkId;
use tally_timing::unix_time;
use tempfile::TempDir;

use crate::{first_format, order};

pub struct BackupSource {
    /// `None` in a folder that holds only the first format.
    pub store: Option<Arc<Store>>,
    /// A folder of saved backups, which is locked to this process. `None` for a replica's store.
    saved: Option<(PathBuf, File)>,
    network: Option<NetworkId>,
}

/// Each chain's backups, by height.
type Chains = BTreeMap<u64, Vec<Backup>>;

/// One backup, ready to be read.
pub struct OpenBackup {
    pub store: Arc<Store>,
    pub manifest: Manifest,
    /// `None` in the first format, which only numbers them.
    pub backup: Option<Backup>,
    /// By its name, until reading it has shown a later one.
    pub chain: u64,
    number: u64,
    /// It was asked for by its number, so no later one will do.
    pub is_pinned: bool,
    /// Holds each piece that has been read, so that it outlasts the backup's deletion.
    pub kept_pieces: Option<TempDir>,
}

impl OpenBackup {
    pub fn new(store: Arc<Store>, backup: Backup, manifest: Manifest) -> Self {
        Self {
            store,
            manifest,
            backup: Some(backup),
            chain: backup.chain,
            number: backup.height,
            is_pinned: false,
            kept_pieces: None,
        }
    }

    pub fn on_chain(self, chain: u64) -> Self {
        Self { chain, ..self }
    }

    pub fn read(store: Arc<Store>, backup: Backup) -> Result<Self> {
        let Some(manifest) = backup.read(&store)? else {
            store.check_mark()?;
            bail!("{} is damaged or gone", backup.name());
        };
        Ok(Self::new(store, backup, manifest))
    }
}

impl BackupSource {
    pub fn of_replica(folder: &NodeFolder) -> Result<Self> {
        let store = Store::of(folder, &Settings::of(folder)?)?.context(
            "this node has no object store: name a folder of saved backups with --store",
        )?;
        Ok(Self::in_store(store))
    }

    pub fn in_store(store: Arc<Store>) -> Self {
        Self {
            store: Some(store),
            saved: None,
            network: None,
        }
    }

    pub fn create(dir: &Path, network: NetworkId) -> Result<Self> {
        files::create_private_dir(dir)?;
        drop(Self::open(dir, Some(network))?);
        files::create_private_dir(&dir.join(network.to_string()))?;
        Self::open(dir, Some(network))
    }

    pub fn open(dir: &Path, network: Option<NetworkId>) -> Result<Self> {
        let name = dir.display();
        let lock = File::open(dir).with_context(|| format!("{name} holds no backups"))?;
        ensure!(
            lock.try_lock().is_ok(),
            "another command is using the backups in {name}"
        );
        let mut networks = Vec::new();
        for entry in fs::read_dir(dir)? {
            networks.extend(entry?.file_name().to_string_lossy().parse::<NetworkId>());
        }
        let own = networks
            .iter()
            .find(|it| network.is_none_or(|own| own == **it));
        ensure!(
            own.is_some() || networks.is_empty(),
            "{name} holds the backups of another network"
        );
        let store = own.map(|it| Store::in_folder(&dir.join(it.to_string())));
        Ok(Self {
            store: store.transpose()?,
            saved: Some((dir.to_owned(), lock)),
            network,
        })
    }

    /// Every saved backup. Of those that replicas make each minute, each one's last on each chain.
    /// Each is chosen only when it is asked for, since a running replica's last for minutes.
    pub fn worth_checking(&self) -> Result<impl Iterator<Item = Result<OpenBackup>>> {
        let (mut backups, numbers) = (self.backups()?, self.numbers()?);
        ensure!(
            !backups.is_empty() || !numbers.is_empty(),
            "{self} holds no backups of this network"
        );
        let maker = |it: &Backup| (it.chain, it.replica);
        if self.saved.is_none() {
            let newest = backups.iter().map(|it| (maker(it), *it));
            backups = newest.collect::<BTreeMap<_, _>>().into_values().collect();
        }
        let current = move |backup: Backup| {
            let mut listed = self.backups()?.into_iter();
            let current = match self.saved {
                None => listed
                    .rfind(|it| maker(it) == maker(&backup))
                    .or(Some(backup)),
                // The folder may be the store of running replicas too.
                Some(_) => listed.find(|it| *it == backup),
            };
            current.map(|it| self.read(it)).transpose()
        };
        let first = numbers.into_iter().map(|it| self.read_first(it));
        Ok(first.chain(
            backups
                .into_iter()
                .filter_map(move |it| current(it).transpose()),
        ))
    }

    /// The newest on `chain`, or the one with this number. Of several chains it picks only the
    /// `running` one. `spare` is for [`OpenBackup::end`].
    pub fn choose(
        &self,
        chain: Option<u64>,
        running: Option<u64>,
        number: Option<u64>,
        spare: &Path,
    ) -> Result<OpenBackup> {
        let (all, numbers) = (self.chains(spare)?, self.numbers()?);
        let chain = chain.or(running.filter(|_| all.len() > 1));
        let mut fitting = all.clone();
        fitting.retain(|own, backups| {
            backups.retain(|it| number.is_none_or(|n| n == it.height));
            chain.is_none_or(|chain| chain == *own) && !backups.is_empty()
        });
        ensure!(
            fitting.len() <= 1,
            "{self} holds backups of several chains, and no running replica says which is this \
             network's. Each `tally backup resume` starts one. Choose with \
             --chain:\n{}",
            self.describe_chains(&all)
        );
        let (chain, fitting) = fitting.pop_first().unwrap_or_default();
        let first = numbers.iter().rfind(|it| number.is_none_or(|n| n == **it));
        match (fitting.split_last(), first) {
            (Some((backup, lower)), _) => Ok(OpenBackup {
                is_pinned: number.is_some(),
                ..self
                    .read(*backup)?
                    .on_chain(chain)
                    .or_later(lower, spare, number.is_some())?
            }),
            (None, Some(first)) if all.is_empty() || number.is_some() => self.read_first(*first),
            _ if all.is_empty() && numbers.is_empty() => {
                bail!("{self} holds no backups of this network")
            }
            _ => bail!(
                "{self} holds no such backup. It has:\n{}",
                (numbers.iter().map(|number| format!("  backup {number}\n")))
                    .chain([self.describe_chains(&all)])
                    .collect::<String>()
            ),
        }
    }

    fn chains(&self, spare: &Path) -> Result<Chains> {
        let mut chains = Chains::new();
        let Some(store) = &self.store else {
            return Ok(chains);
        };
        for backup in self.backups()? {
            let found = order::open(store, backup)?;
            let chain = found.map_or(Ok(backup.chain), |it| it.true_chain(spare))?;
            chains.entry(chain).or_default().push(backup);
        }
        (chains.values_mut()).for_each(|it| it.sort_by_key(|it| (it.height, it.replica)));
        Ok(chains)
    }

    fn describe_chains(&self, all: &Chains) -> String {
        let describe = |(&chain, backups): (&u64, &Vec<Backup>)| {
            let newest = backups[backups.len() - 1];
            let began = match chain {
                0 => "never resumed".to_owned(),
                time_ms => format!("resumed {}", ago(time_ms)),
            };
            let last = ago(self.read(newest).map_or(0, |it| it.manifest.saved_ms));
            let heights: Vec<_> = backups.iter().map(|it| it.height).collect();
            format!("  --chain {chain}: {began}, last saved {last}, with backups {heights:?}")
        };
        all.iter().map(describe).collect::<Vec<_>>().join("\n")
    }

    fn backups(&self) -> Result<Vec<Backup>> {
        let all = self.store.as_deref().map_or(Ok(Vec::new()), Backup::all);
        all.with_context(|| format!("cannot read {self}"))
    }

    fn numbers(&self) -> Result<Vec<u64>> {
        (self.saved.as_ref()).map_or(Ok(Vec::new()), |(dir, _)| first_format::numbers(dir))
    }

    fn read(&self, backup: Backup) -> Result<OpenBackup> {
        let store = self.store.clone().context("there is no such backup")?;
        OpenBackup::read(store, backup)
    }

    fn read_first(&self, number: u64) -> Result<OpenBackup> {
        let (dir, _) = self.saved.as_ref().context("there is no such backup")?;
        let (network, manifest) = first_format::read(dir, number)?;
        ensure!(
            self.network.is_none_or(|own| own == network),
            "the backup is of another network"
        );
        Ok(OpenBackup {
            store: Store::in_folder(dir)?,
            manifest,
            backup: None,
            chain: 0,
            number,
            is_pinned: true,
            kept_pieces: None,
        })
    }
}

impl fmt::Display for BackupSource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.saved, &self.store) {
            (Some((dir, _)), _) => dir.display().fmt(f),
            (None, store) => f.write_str(store.as_deref().map_or("", Store::name)),
        }
    }
}

impl fmt::Display for OpenBackup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.number)?;
        match self.backup {
            Some(Backup { replica, .. }) => {
                write!(f, " of chain {} by replica-{replica}", self.chain)
            }
            None => Ok(()),
        }
    }
}

pub fn ago(time_ms: u64) -> String {
    match unix_time().as_secs().saturating_sub(time_ms / 1000) {
        _ if time_ms == 0 => "at an unknown time".to_owned(),
        seconds @ ..120 => format!("{seconds} s ago"),
        seconds @ ..7200 => format!("{} minutes ago", seconds / 60),
        seconds @ ..172_800 => format!("{} hours ago", seconds / 3600),
        seconds => format!("{} days ago", seconds / 86_400),
    }
}
