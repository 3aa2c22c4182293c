//! The `[settings.store]` table of a replica's `node.toml`, and the client that it describes.

use std::{fs, io, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use object_store::{
    ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, Checksum},
    client::{DnsFuture, DnsResolver},
    path::Path,
};
use rand::seq::SliceRandom;
use serde::Deserialize;
use smart_default::SmartDefault;
use tally_files::SEGMENT_BYTES;
use tally_node::{NodeFolder, files, names};
use tally_timing::SLOWEST_ANSWER;

use crate::{folder::Folder, marks::read_mark, skew::Signer};

const DATA: &str = "data";
const NO_STORE: &str = "none";
/// Stands for no `endpoint`.
pub const AMAZON: &str = "amazon";
pub const KEYS: &str = "secrets/store.toml";
/// The disk's use moves by a segment at a time, so the limit is cut into at least this many.
const SEGMENTS_IN_LIMIT: u64 = 16;
const MIN_SEGMENT_BYTES: u64 = 4096;

#[derive(Clone, Debug, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A folder, from the replica's own, `s3://BUCKET/PREFIX` or `none`.
    pub location: Option<String>,
    /// Where the notary is, if not at `location`. A bucket is reached in the same way.
    pub notary: Option<String>,
    /// For an S3 server other than Amazon's.
    pub endpoint: Option<String>,
    /// The `endpoint` that release 0.5.0 last had, or `amazon`. Only data that it last used needs this.
    pub former_endpoint: Option<String>,
    #[default("us-east-1")]
    pub region: String,
    /// How much of the newest blocks stays on the replica's disk.
    /// The default is two days of an ordinary week.
    #[default(200 << 30)]
    pub local_bytes: u64,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    access_key_id: String,
    secret_access_key: String,
}

impl Keys {
    pub(crate) fn parse(text: &str) -> Result<Self> {
        // The parser's own message would quote the secret.
        toml::from_str(text).map_err(|_| {
            anyhow!("{KEYS} must set access_key_id and secret_access_key, each in quotes")
        })
    }
}

impl Settings {
    pub fn of(folder: &NodeFolder) -> Result<Self> {
        #[derive(Deserialize)]
        struct Table {
            #[serde(default)]
            store: Settings,
        }
        Ok(folder.settings::<Table>()?.store)
    }

    /// Unless it is in each replica's folder.
    pub fn shared_location(&self) -> Option<&str> {
        (self.location.as_deref()).filter(|it| it.starts_with("s3://") || it.starts_with('/'))
    }

    pub fn segment_bytes(&self) -> u32 {
        (self.local_bytes / SEGMENTS_IN_LIMIT).clamp(MIN_SEGMENT_BYTES, SEGMENT_BYTES.into()) as u32
    }

    /// `tally init` makes the default folder. A network that is older has none until its operator
    /// makes one, since its replicas' folders may be on disks that were never meant to hold blocks.
    pub(crate) fn is_on(&self, node: &std::path::Path) -> io::Result<bool> {
        if let Some(location) = &self.location {
            return Ok(location != NO_STORE);
        }
        // By its name alone, since it may be a mount point that hangs.
        let names = fs::read_dir(node)?.map(|entry| Ok(entry?.file_name()));
        let names: Vec<_> = names.collect::<io::Result<_>>()?;
        Ok(names.iter().any(|name| name == NodeFolder::DEFAULT_STORE))
    }

    /// Whether a replica could start with these settings, and with `keys` or else its own.
    pub fn check(&self, node: &std::path::Path, keys: Option<&str>) -> Result<()> {
        let keys = keys.map(Keys::parse).transpose()?;
        if self.is_on(node)? || read_mark(&node.join(DATA))?.is_some() {
            self.place(node, keys.clone())?;
        }
        if let Some(notary) = &self.notary {
            ensure!(notary != NO_STORE, "a network cannot do without a notary");
            self.at(notary).place(node, keys)?;
        }
        Ok(())
    }

    pub(crate) fn at(&self, location: &str) -> Self {
        Self {
            location: Some(location.to_owned()),
            ..self.clone()
        }
    }

    /// It calls nobody, and touches no folder that is a store.
    pub(crate) fn place(&self, node: &std::path::Path, keys: Option<Keys>) -> Result<Place> {
        let location = self
            .location
            .as_deref()
            .unwrap_or(NodeFolder::DEFAULT_STORE);
        ensure!(
            location != NO_STORE,
            "this replica's old blocks may be only in its store, so it cannot do without one"
        );
        let Some(address) = location.strip_prefix("s3://") else {
            ensure!(
                !location.contains("://") && !location.is_empty(),
                "the store's location is {location:?}, and must be a folder or s3://BUCKET/PREFIX"
            );
            let folder = node.join(location);
            ensure!(
                !folder.starts_with(node.join(DATA)),
                "the store's folder cannot be inside the data folder"
            );
            return Ok(Place::in_folder(folder));
        };
        let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
        ensure!(!bucket.is_empty(), "{location} names no bucket");
        let keys = keys.map_or_else(|| Keys::parse(&files::read_text(&node.join(KEYS))?), Ok)?;
        // Each call of the store has a limit of its own.
        let options = ClientOptions::new().with_timeout_disabled();
        // With both keys given, the client looks for credentials nowhere else.
        let mut builder = AmazonS3Builder::new()
            .with_client_options(options.with_dns_resolver(Arc::new(Names)))
            .with_http_connector(Signer {
                access_key_id: keys.access_key_id.clone(),
                secret_access_key: keys.secret_access_key.clone(),
                region: self.region.clone(),
            })
            .with_bucket_name(bucket)
            .with_region(&self.region)
            // Some providers have no bulk delete, and a bucket with Object Lock demands a checksum.
            .with_disable_bulk_delete(true)
            .with_checksum_algorithm(Checksum::SHA256)
            // Retries end before the call's own limit, which would hide why they failed.
            .with_retry(RetryConfig {
                max_retries: 3,
                retry_timeout: SLOWEST_ANSWER,
                ..RetryConfig::default()
            })
            .with_access_key_id(keys.access_key_id)
            .with_secret_access_key(keys.secret_access_key);
        if let Some(endpoint) = &self.endpoint {
            let is_plain = endpoint.starts_with("http://");
            ensure!(
                is_plain || endpoint.starts_with("https://"),
                "the store's endpoint must start with https:// or http://"
            );
            builder = builder.with_endpoint(endpoint).with_allow_http(is_plain);
        }
        let client = builder.build().context("cannot use the store's settings")?;
        Ok(Place {
            kind: Kind::Bucket(Arc::new(client)),
            root: Path::parse(prefix)?,
            name: location.to_owned(),
        })
    }
}

#[derive(Debug)]
struct Names;

impl DnsResolver for Names {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut found = names::of_host(&host).await?;
            // S3 asks its clients to spread their connections over its addresses.
            found.shuffle(&mut rand::rng());
            Ok(found.iter().map(|it| it.ip()).collect())
        })
    }
}

pub struct Place {
    pub kind: Kind,
    /// The path that all objects are under.
    pub root: Path,
    /// For messages.
    pub name: String,
}

#[derive(Clone)]
pub enum Kind {
    Bucket(Arc<dyn ObjectStore>),
    Folder(Arc<Folder>),
}

impl Place {
    pub fn in_folder(folder: PathBuf) -> Self {
        Self {
            name: folder.display().to_string(),
            kind: Kind::Folder(Folder::at(folder)),
            root: Path::default(),
        }
    }
}
