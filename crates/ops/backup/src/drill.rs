//! `tally drill`: restores a backup on this machine, with no secret of the network that made it.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use tally_cluster::LocalCluster;
use tally_history::{Settings, Store};
use tally_node::{ClientFile, NodeFolder, Role, files, funded};
use tally_protocol::NetworkId;

use crate::{
    fetch::{in_parallel, scratch_folder},
    restore::restore,
    save::megabytes,
    set_store::BucketArgs,
    source::{BackupSource, ago},
};

#[derive(clap::Args)]
pub struct Args {
    /// A new folder for the drill's network.
    #[arg(long)]
    dir: PathBuf,
    /// The real network's client.json.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// A folder of saved backups, the replicas' store, or s3://BUCKET/PREFIX. It is only read.
    #[arg(long, value_name = "LOCATION")]
    store: String,
    #[command(flatten)]
    bucket: BucketArgs,
    /// The backup's number [default: the newest]
    #[arg(long)]
    backup: Option<u64>,
    /// Which chain's backup, if the store has several.
    #[arg(long)]
    chain: Option<u64>,
    /// The list of accounts that genesis funds, if it is not beside client.json.
    #[arg(long, value_name = "FILE")]
    funded: Option<PathBuf>,
}

impl Args {
    fn source(&self, network: NetworkId) -> Result<BackupSource> {
        if !self.store.contains("://") {
            return BackupSource::open(Path::new(&self.store), Some(network));
        }
        let usual = Settings::default();
        let settings = Settings {
            location: Some(self.store.clone()),
            endpoint: self.bucket.endpoint.clone(),
            region: self.bucket.region.clone().unwrap_or(usual.region),
            ..usual
        };
        let keys = self.bucket.keys.as_ref().context("a bucket needs --keys")?;
        let store = Store::in_bucket(&settings, &files::read_text(keys)?, network)?;
        Ok(BackupSource::in_store(store))
    }
}

pub async fn run(args: Args) -> Result<()> {
    let (began, dir) = (Instant::now(), args.dir.display());
    ensure!(
        !fs::read_dir(&args.dir).is_ok_and(|mut it| it.next().is_some()),
        "{dir} is not empty: a drill needs a new folder"
    );
    let genesis = ClientFile::read(&args.network)?.keyring.genesis().clone();
    let funded = funded::find(args.funded.as_deref(), &args.network, &genesis)?;
    let funded = funded::read(&funded, &genesis)?;
    let source = args.source(genesis.network())?;
    files::create_private_dir(&args.dir)?;
    let mut found = source.choose(args.chain, None, args.backup, &args.dir)?;
    // The store's replicas keep a backup only for minutes.
    found.kept_pieces = Some(scratch_folder()?);
    let register = in_parallel(|| found.register(&genesis, &funded))
        .with_context(|| format!("cannot restore backup {found}"))?;
    // The drill's keys are made to follow this very backup.
    found.is_pinned = true;

    let program = std::env::current_exe()?;
    let drill = LocalCluster::create_drill(&program, &args.dir, &genesis, &funded, &register)?;
    for replica in drill.nodes_of(Role::Replica) {
        let folder = NodeFolder::open_to_restore(drill.folder_path(replica))?;
        in_parallel(|| restore(&mut found, &folder, true, false, false))?;
    }
    println!(
        "Restored backup {found} in {:.0?}: {}, saved {}.",
        began.elapsed(),
        megabytes(found.manifest.bytes()),
        ago(found.manifest.saved_ms),
    );

    drop(found);
    drill.start_drill(&register).await?;
    println!("The drill served {:.0?} after it began.", began.elapsed());
    drill.stop_all().await?;
    // `tally up` runs its own provers from that folder.
    for prover in drill.nodes_of(Role::Prover) {
        drill.operator().clone().forget(prover)?;
    }
    println!("It is stopped. To try it out, run `tally up --dir {dir}`.");
    Ok(())
}
