//! `tally backup`.

use std::{
    num::NonZeroUsize,
    path::PathBuf,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use tally_cluster::Operator;
use tally_node::NodeFolder;
use tally_protocol::PublicKey;

use crate::{Saved, Store, check, continuous, manifest::Manifest, restore, save, warm_up};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add a backup of a stopped replica to a store. It copies only what the store lacks.
    Save {
        /// The replica's folder. Its secrets are not copied.
        #[arg(long)]
        dir: PathBuf,
        #[arg(long)]
        store: PathBuf,
        /// Copy from the running replica, so that the stop for the real backup is short.
        #[arg(long)]
        warm_up: bool,
        /// How many backups the store keeps, this one included.
        #[arg(long, default_value = "7")]
        keep: NonZeroUsize,
    },
    /// Read every backup in a store against its checksums.
    #[group(required = true, multiple = false)]
    Check {
        /// A folder of saved backups.
        #[arg(long)]
        store: Option<PathBuf>,
        /// A replica's folder: read the newest backups in its object store instead.
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// Fill a stopped replica's empty data folder from a backup of any replica.
    Restore {
        /// The replica's folder.
        #[arg(long)]
        dir: PathBuf,
        /// A folder of saved backups [default: the replica's object store]
        #[arg(long)]
        store: Option<PathBuf>,
        /// The backup's number, which in an object store is its height [default: the newest]
        #[arg(long)]
        backup: Option<u64>,
    },
    /// After most replicas lost their disks: record that blocks are lost, revoke every revoked key
    /// again, and let the replicas go on. Run it on the operator's machine.
    Resume {
        /// The network's folder, or the operator's.
        #[arg(long)]
        dir: PathBuf,
        /// A key that only another copy of the operator's folder knows to be revoked.
        #[arg(long, value_name = "KEY")]
        also_revoke: Vec<PublicKey>,
    },
}

pub async fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Save {
            dir,
            store,
            warm_up: true,
            ..
        } => {
            let saved = warm_up(&dir, &Store::create(&store)?)?;
            println!("Warmed up: {saved}. This is not a backup yet.");
        }
        Command::Save {
            dir, store, keep, ..
        } => {
            let (number, saved) = save(&dir, &Store::create(&store)?, keep)?;
            println!("Saved backup {number}: {saved}.");
            let data = NodeFolder::inspect(&dir)?.data_dir();
            if data.join(tally_history::MARK).exists() {
                println!("Older blocks are only in this replica's object store: keep that too.");
            }
        }
        Command::Check { dir: Some(dir), .. } => {
            for (backup, bytes) in continuous::check(&dir)? {
                let (height, replica, size) = (backup.height, backup.replica, megabytes(bytes));
                println!("Backup {height}, by replica-{replica}, is whole: {size}.");
            }
        }
        Command::Check { store, .. } => {
            let store = Store::open(&store.context("give --store or --dir")?)?;
            store.newest()?;
            let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
            for number in store.numbers()? {
                let started = Manifest::read(&store.manifest_path(number))?.started_unix_seconds;
                let (minutes, size) = (
                    now.saturating_sub(started) / 60,
                    megabytes(check(&store, number)?),
                );
                println!("Backup {number} is whole: {size}, saved {minutes} minutes ago.");
            }
        }
        Command::Restore { dir, store, backup } => {
            let (number, bytes) = match store.as_deref().map(Store::open).transpose()? {
                Some(store) => {
                    let number = backup.map_or_else(|| store.newest(), Ok)?;
                    (number, restore(&store, number, &dir)?)
                }
                None => continuous::restore(&dir, backup)?,
            };
            let size = megabytes(bytes);
            println!(
                "Restored backup {number}: {size}. The replica gets later blocks from the others. \
                 If most have lost their disks, they all wait for `tally backup resume`."
            );
        }
        Command::Resume { dir, also_revoke } => {
            let revoked = Operator::open(&dir)?
                .resume_after_loss(&also_revoke)
                .await?;
            println!(
                "The replicas serve again. Payments that their disks lack are lost, and the chain \
                 records that. Keys that stay revoked: {}.",
                revoked.len()
            );
        }
    }
    Ok(())
}

impl std::fmt::Display for Saved {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "{}, of which {} new",
            megabytes(self.bytes),
            megabytes(self.new_bytes)
        )
    }
}

fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}
