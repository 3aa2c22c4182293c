//! `tally backup`.

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tally_cluster::{Operator, Waived};
use tally_node::{NodeFolder, Role};
use tally_protocol::PublicKey;

use crate::save::megabytes;
use crate::{
    fetch::in_parallel,
    restore::restore,
    save::{save, warm_up},
    set_store,
    source::{BackupSource, ago},
    verify::{Coverage, Verdict},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add a backup of a stopped replica to a folder. It copies only what the folder lacks,
    /// and reads all of the backup back before it deletes an older one.
    Save {
        /// The replica's folder. Its secrets are not copied.
        #[arg(long)]
        dir: PathBuf,
        /// The folder of saved backups. It cannot be a bucket.
        #[arg(long)]
        store: PathBuf,
        /// Copy from the running replica, so that the stop for the real backup is short.
        #[arg(long)]
        warm_up: bool,
        /// How many backups the store keeps, this one included. It deletes none with later blocks.
        #[arg(long, default_value = "7")]
        keep: NonZeroUsize,
        /// Save it even if it is damaged or lacks blocks. It then replaces no other backup.
        #[arg(long, conflicts_with = "warm_up")]
        allow_damage: bool,
    },
    /// Read backups, and every block that they lead to, against their checksums. It writes
    /// nothing to the store.
    Check {
        /// A folder of saved backups.
        #[arg(long, conflicts_with = "dir", required_unless_present = "dir")]
        store: Option<PathBuf>,
        /// A replica's folder: read the newest backups in its object store instead.
        #[arg(long)]
        dir: Option<PathBuf>,
        /// Read each backup's blocks for only this long, spread over the chain.
        #[arg(long, value_name = "SECONDS")]
        sample: Option<u64>,
    },
    /// Fill a stopped replica's empty data folder from a backup of any replica.
    Restore {
        /// The replica's folder.
        #[arg(long)]
        dir: PathBuf,
        /// A folder of saved backups [default: the replica's object store]
        #[arg(long)]
        store: Option<PathBuf>,
        /// The backup's number, which is the last block that its archive had synced [default: the newest]
        #[arg(long)]
        backup: Option<u64>,
        /// Which chain's backup [default: the one that the other replicas are on]
        #[arg(long)]
        chain: Option<u64>,
        /// Restore it even if some of its blocks are damaged or gone.
        #[arg(long)]
        allow_damage: bool,
    },
    /// Give every replica's folder the same object store. Run it on the operator's machine.
    SetStore(set_store::Args),
    /// Have serving replicas fill an empty store or notary, in place of one that is lost for good.
    /// Make sure first that it is not merely unmounted. Run it on the operator's machine.
    AdoptStore {
        /// The network's folder, or the operator's.
        #[arg(long)]
        dir: PathBuf,
        /// The place that the notary has moved from is lost, or you have deleted its objects.
        #[arg(long)]
        former_is_gone: bool,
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
        /// Go on although the notary cannot be read, or shows no loss.
        #[arg(long, alias = "unnoticed")]
        force: bool,
        /// Lose the payments that only a backup in the replicas' stores holds.
        #[arg(long)]
        give_up_backups: bool,
        /// Go on without old blocks that no disk has, and lose the unclaimed payments that need them.
        #[arg(long)]
        give_up_old_blocks: bool,
    },
}

pub async fn run(args: Args) -> Result<()> {
    tally_node::progress::show_on_stderr();
    match args.command {
        Command::Save {
            dir,
            store,
            warm_up: is_warm_up,
            keep,
            allow_damage,
        } => {
            ensure!(
                !store.to_string_lossy().contains("://"),
                "--store takes a folder. Replicas save to a bucket by themselves: see `tally backup set-store`"
            );
            let folder = replica(&dir)?;
            let source = BackupSource::create(&store, folder.genesis().network())?;
            if is_warm_up {
                let saved = in_parallel(|| warm_up(&folder, &source))?;
                println!("Warmed up: {saved}. This is not a backup yet.");
                return Ok(());
            }
            let (number, saved) = in_parallel(|| save(&dir, &source, keep.get(), allow_damage))?;
            println!("Saved backup {number}: {saved}.");
        }
        Command::Check { store, dir, sample } => {
            let source = match store {
                Some(store) => BackupSource::open(&store, None)?,
                None => {
                    BackupSource::of_replica(&replica(&dir.context("give --store or --dir")?)?)?
                }
            };
            check(&source, sample.map(Duration::from_secs))?;
        }
        Command::Restore {
            dir,
            store,
            backup,
            chain,
            allow_damage,
        } => {
            let folder = NodeFolder::open_to_restore(replica(&dir)?.path())?;
            let source = match &store {
                Some(store) => BackupSource::open(store, Some(folder.genesis().network()))?,
                None => BackupSource::of_replica(&folder)?,
            };
            let peers = match chain {
                None => tally_cluster::running_chain(&folder).await?,
                Some(_) => None,
            };
            let running = peers.and_then(|(it, runs)| runs.then_some(it));
            let mut found = source.choose(chain, running, backup, &folder.data_dir())?;
            if let Some((theirs, runs)) = peers.filter(|_| found.backup.is_some()) {
                let chain = found.chain;
                ensure!(
                    chain == theirs || chain > theirs && !runs,
                    "backup {found} cannot join the running replicas, which are on chain {theirs}: \
                     start this one empty, or insist with --chain {chain}"
                );
            }
            let Verdict {
                coverage,
                log,
                is_cut,
                ..
            } = in_parallel(|| {
                let joins_running = peers == Some((found.chain, true));
                restore(
                    &mut found,
                    &folder,
                    store.is_some(),
                    allow_damage,
                    joins_running,
                )
            })?;
            let (size, saved) = (
                megabytes(found.manifest.bytes()),
                ago(found.manifest.saved_ms),
            );
            println!("Restored backup {found}: {size}, saved {saved}.");
            match coverage {
                Ok(Coverage { read, blocks }) => println!("Read {read} of its {blocks} blocks."),
                Err(lack) => {
                    println!("It needs a store or a replica that has what it lacks: {lack:#}.")
                }
            }
            if let Some(log) = log.filter(|_| is_cut) {
                println!("The blocks after {} are left out.", log.height);
            }
            println!(
                "The replica gets later blocks from the others. If most have lost their disks, \
                 they all wait for `tally backup resume`."
            );
        }
        Command::SetStore(args) => set_store::run(args)?,
        Command::AdoptStore {
            dir,
            former_is_gone,
        } => {
            Operator::open(&dir)?.adopt_store(former_is_gone).await?;
            println!("Every replica has adopted its store and the notary, and is filling them.");
        }
        Command::Resume {
            dir,
            also_revoke,
            force,
            give_up_backups,
            give_up_old_blocks,
        } => {
            let (operator, _turn) = Operator::open_in_turn(&dir)?;
            let waived = Waived {
                notary: force,
                backups: give_up_backups,
                old_blocks: give_up_old_blocks,
            };
            let resumed = operator.resume_after_loss(&also_revoke, waived).await?;
            for replica in resumed.replaced {
                println!(
                    "{replica} had a damaged disk or another history. It keeps that in \
                     data/replaced, and is rebuilt from the others."
                );
            }
            println!(
                "The replicas serve again. Payments that their disks lack are lost, and the chain \
                 records that. Keys that stay revoked: {}.",
                resumed.revoked.len()
            );
            operator.name_shut_out().await;
        }
    }
    Ok(())
}

fn replica(dir: &Path) -> Result<NodeFolder> {
    let folder = NodeFolder::inspect(dir)?;
    let is_replica = folder.config.role == Role::Replica;
    ensure!(is_replica, "only replicas hold the ledger");
    Ok(folder)
}

/// Goes on after a failure, to show which backups are still good.
fn check(source: &BackupSource, limit: Option<Duration>) -> Result<()> {
    let mut failures = Vec::new();
    for found in source.worth_checking()? {
        let checked = found.and_then(|mut found| {
            let checked = in_parallel(|| found.check(limit)?.coverage);
            let Coverage { read, blocks } = checked.with_context(|| format!("backup {found}"))?;
            let verdict = match read == blocks {
                true => format!("is whole: {blocks} blocks"),
                false => format!("has no damage in {read} of its {blocks} blocks"),
            };
            println!(
                "Backup {found} {verdict}, saved {}.",
                ago(found.manifest.saved_ms)
            );
            Ok(())
        });
        failures.extend(checked.err().map(|error| format!("{error:#}")));
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}
