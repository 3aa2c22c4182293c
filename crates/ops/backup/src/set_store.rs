//! Gives every replica's folder one object store, so that a replica made from it later has it too.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tally_cluster::Operator;
use tally_history::{AMAZON, KEYS, Settings};
use tally_node::{NodeFolder, Role, files};

/// Takes `--notary` back.
const IN_STORE: &str = "in-store";

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder, as `tally init` made it.
    #[arg(long)]
    dir: PathBuf,
    /// s3://BUCKET/PREFIX, or the full path of a folder on the replicas' machines.
    location: String,
    /// Where the notary is, in the same form. It must be outside every machine's snapshots.
    /// `in-store` puts it in the store [default: as it is set now, which is `in-store` at first]
    #[arg(long, value_name = "LOCATION")]
    notary: Option<String>,
    #[command(flatten)]
    bucket: BucketArgs,
}

#[derive(clap::Args)]
pub struct BucketArgs {
    /// A file that sets access_key_id and secret_access_key.
    #[arg(long, value_name = "FILE")]
    pub keys: Option<PathBuf>,
    /// The bucket's region [default: us-east-1]
    #[arg(long)]
    pub region: Option<String>,
    /// The URL of an S3 server other than Amazon's. `set-store` keeps it until you give `amazon`.
    #[arg(long, value_name = "URL")]
    pub endpoint: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let operator = Operator::open(&args.dir)?;
    let values = [
        ("location", Some(args.location)),
        ("notary", args.notary),
        ("region", args.bucket.region),
        ("endpoint", args.bucket.endpoint),
    ];
    let keys = args
        .bucket
        .keys
        .as_deref()
        .map(files::read_text)
        .transpose()?;
    let (mut folders, mut elsewhere) = (Vec::new(), Vec::new());
    for place in operator.layout().of(Role::Replica) {
        let path = operator.folder_of(place.node);
        // Another copy of the operator's folder may have added it. A renewal writes no settings.
        if !path.join("node.toml").try_exists()? {
            elsewhere.push(place.node);
            continue;
        }
        let mut folder = NodeFolder::inspect(path)?;
        let table = folder.config.settings.entry("store");
        let table = table.or_insert(toml::Table::new().into()).as_table_mut();
        let table = table.context("`store` in node.toml is not a table")?;
        for (key, value) in &values {
            match (*key, value.as_deref()) {
                (_, None) => {}
                ("notary", Some(IN_STORE)) | ("endpoint", Some(AMAZON)) => _ = table.remove(*key),
                (_, Some(value)) => _ = table.insert(key.to_string(), value.into()),
            }
        }
        Settings::of(&folder)?.check(folder.path(), keys.as_deref())?;
        folders.push(folder);
    }
    let first = folders.first();
    let settings = Settings::of(first.context("no replica's folder is beside the operator's")?)?;
    // Only now, so that a refusal changes nothing.
    for folder in folders {
        if let Some(keys) = &keys {
            files::write_secret(&folder.path().join(KEYS), keys)?;
        }
        folder.save_config()?;
    }
    println!(
        "Every replica's folder here now names that store. For a replica that has run: stop it, copy \
         what its old store holds to the new one, copy node.toml and {KEYS} to its machine, and \
         start it."
    );
    for node in elsewhere {
        println!("The folder of {node} is not here: run this also in the copy that has it.");
    }
    match settings.notary {
        Some(place) => println!("The notary is at {place}."),
        None => println!("The notary has no place of its own."),
    }
    if let Some(endpoint) = settings.endpoint {
        println!("Buckets are reached at {endpoint}.");
    }
    Ok(())
}
