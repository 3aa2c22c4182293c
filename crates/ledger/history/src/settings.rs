//! The `[settings.store]` table of a replica's `node.toml`, and the client that it describes.

use std::{fs, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use object_store::{
    ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, Checksum},
    local::LocalFileSystem,
    path::Path,
};
use serde::Deserialize;
use smart_default::SmartDefault;
use tally_files::SEGMENT_BYTES;
use tally_node::{NodeFolder, files};
use tally_timing::SLOWEST_ANSWER;

const NO_STORE: &str = "none";
pub const KEYS: &str = "secrets/store.toml";
/// The disk's use moves by a segment at a time, so the limit is cut into at least this many.
const SEGMENTS_IN_LIMIT: u64 = 16;
const MIN_SEGMENT_BYTES: u64 = 4096;

#[derive(Clone, Debug, Deserialize, SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A folder, from the replica's own, `s3://BUCKET/PREFIX` or `none`.
    pub location: Option<String>,
    /// For an S3 server other than Amazon's.
    pub endpoint: Option<String>,
    #[default("us-east-1")]
    pub region: String,
    /// How much of the newest blocks stays on the replica's disk.
    /// The default is two days of an ordinary week.
    #[default(200 << 30)]
    pub local_bytes: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Keys {
    access_key_id: String,
    secret_access_key: String,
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

    pub fn segment_bytes(&self) -> u32 {
        (self.local_bytes / SEGMENTS_IN_LIMIT).clamp(MIN_SEGMENT_BYTES, SEGMENT_BYTES.into()) as u32
    }

    /// `tally init` makes the default folder. A network that is older has none until its operator
    /// makes one, since its replicas' folders may be on disks that were never meant to hold blocks.
    pub(crate) fn is_on(&self, node: &std::path::Path) -> bool {
        match self.location.as_deref() {
            Some(location) => location != NO_STORE,
            None => fs::symlink_metadata(node.join(NodeFolder::DEFAULT_STORE)).is_ok(),
        }
    }

    /// It calls nobody.
    pub(crate) fn place(&self, node: &std::path::Path) -> Result<Place> {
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
                !folder.starts_with(node.join("data")),
                "the store's folder cannot be inside the data folder"
            );
            return folder_place(folder);
        };
        let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
        ensure!(!bucket.is_empty(), "{location} names no bucket");
        // The parser's own message would quote the secret.
        let keys: Keys = toml::from_str(&files::read_text(&node.join(KEYS))?).map_err(|_| {
            anyhow!("{KEYS} must set access_key_id and secret_access_key, each in quotes")
        })?;
        // With both keys given, the client looks for credentials nowhere else.
        let mut builder = AmazonS3Builder::new()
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
            client: Arc::new(client),
            root: Path::parse(prefix)?,
            name: location.to_owned(),
            folder: None,
        })
    }
}

pub struct Place {
    pub client: Arc<dyn ObjectStore>,
    /// The path that all objects are under.
    pub root: Path,
    /// For messages.
    pub name: String,
    /// Unless it is a bucket.
    pub folder: Option<PathBuf>,
}

pub fn folder_place(folder: PathBuf) -> Result<Place> {
    let name = folder.display().to_string();
    // An object's name cannot hold all that a path can, such as `..`. The folder itself need not exist.
    let above = folder.ancestors().skip(1).find(|it| it.is_dir());
    let above = above.unwrap_or(&folder);
    let place = || {
        let client = LocalFileSystem::new_with_prefix(above)?.with_fsync(true);
        let below = folder.strip_prefix(above)?.to_str();
        anyhow::Ok((client, Path::parse(below.context("it is not UTF-8")?)?))
    };
    let (client, root) = place().with_context(|| format!("cannot keep a store in {name}"))?;
    Ok(Place {
        client: Arc::new(client),
        root,
        name,
        folder: Some(folder),
    })
}

#[cfg(test)]
mod tests {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

    use object_store::ObjectStoreExt;

    use super::*;

    #[tokio::test]
    async fn a_replicas_folder_may_have_any_path() {
        let dir = tempfile::tempdir().unwrap();
        for name in [&b"a/../b"[..], b"50% off #1/?", b"tab\there", b"\xff"] {
            let node = dir.path().join(OsStr::from_bytes(name));
            fs::create_dir_all(dir.path().join("a")).unwrap();
            fs::create_dir_all(&node).unwrap();
            let Place { client, root, .. } = Settings::default().place(&node).unwrap();
            client
                .put(&root.clone().join("x"), "y".into())
                .await
                .unwrap();
            assert_eq!(fs::read(node.join("object-store/x")).unwrap(), b"y");
            let listed = client.list_with_delimiter(Some(&root)).await.unwrap();
            assert_eq!(listed.objects.len(), 1);
        }
    }
}
