//! A store that is a folder. Its mount may hang, so it is touched only on the store's own threads.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use object_store::{ObjectStore, PutMode, local::LocalFileSystem, path, prefix::PrefixStore};
use tally_files::naming;
use tokio::{
    sync::{Mutex, OnceCell},
    task::spawn_blocking,
};

use crate::store::Listing;

pub struct Folder {
    path: PathBuf,
    client: OnceCell<Arc<dyn ObjectStore>>,
    /// When its file systems last answered. It is locked while they are being asked.
    answered: Arc<Mutex<Instant>>,
}

impl Folder {
    /// It need not exist.
    pub fn at(path: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            path,
            client: OnceCell::new(),
            answered: Arc::new(Instant::now().into()),
        })
    }

    /// Waits until each file system on the way to the folder has answered, from the root down. A
    /// thread that waits for that can be killed. One that looks a name up in a hung mount, behind
    /// another process, cannot, and would keep a stopped replica from ending.
    async fn reach(&self) -> io::Result<()> {
        let (asked, folder) = (Instant::now(), self.path.clone());
        let mut answered = self.answered.clone().lock_owned().await;
        if *answered <= asked {
            let ask = move || {
                let way: Vec<_> = folder.ancestors().collect();
                way.into_iter()
                    .rev()
                    .for_each(|it| _ = rustix::fs::statvfs(it));
                *answered = Instant::now();
            };
            spawn_blocking(ask).await?;
        }
        Ok(())
    }

    pub async fn client(&self) -> anyhow::Result<Arc<dyn ObjectStore>> {
        self.reach().await?;
        let folder = self.path.clone();
        let connect = async || spawn_blocking(move || client_of(&folder)).await?;
        Ok(self.client.get_or_try_init(connect).await?.clone())
    }

    /// Writes an object unless its name is taken. The client does that by a hard link, which SMB shares
    /// and mounted buckets refuse. There it is written in place, and until then reads as damaged.
    pub async fn create(&self, name: &path::Path, bytes: Bytes) -> anyhow::Result<()> {
        let (client, mode) = (self.client().await?, PutMode::Create.into());
        let error = match client.put_opts(name, bytes.clone().into(), mode).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => return Ok(()),
            Err(error) => anyhow::Error::from(error),
        };
        match error.root_cause().downcast_ref().map(io::Error::kind) {
            Some(io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported) => {
                let path = self.path.join(name.as_ref());
                let write = move || create_in_place(&path, &bytes).map_err(|it| naming(&path, it));
                Ok(spawn_blocking(write).await??)
            }
            _ => Err(error),
        }
    }

    /// The client's own listing leaves out an entry that it cannot read, and says nothing.
    pub async fn list(&self, below: &str) -> io::Result<Listing> {
        self.reach().await?;
        let folder = self.path.join(below);
        spawn_blocking(move || list(&folder).map_err(|error| naming(&folder, error))).await?
    }

    /// The free bytes of its file system, if `data` is on the same one.
    pub async fn room_beside(&self, data: PathBuf) -> io::Result<Option<u64>> {
        self.reach().await?;
        let folder = self.path.clone();
        let measure = move || {
            let device = |path| fs::metadata(path).ok().map(|it| it.dev());
            let is_shared = device(&data).is_some_and(|data| device(&folder) == Some(data));
            let disk = is_shared.then(|| rustix::fs::statvfs(&folder));
            Ok(disk.transpose()?.map(|disk| disk.f_bavail * disk.f_frsize))
        };
        spawn_blocking(measure).await?
    }
}

fn client_of(folder: &Path) -> anyhow::Result<Arc<dyn ObjectStore>> {
    // An object's name cannot hold all that a path can, such as `..`.
    let above = folder.ancestors().skip(1).find(|it| it.is_dir());
    let above = above.unwrap_or(folder);
    let below = folder.strip_prefix(above)?.to_str();
    let below = path::Path::parse(below.ok_or(io::Error::other("its path is not UTF-8"))?)?;
    let client = LocalFileSystem::new_with_prefix(above)?.with_fsync(true);
    Ok(Arc::new(PrefixStore::new(client, below)))
}

fn create_in_place(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().unwrap_or(path);
    fs::create_dir_all(folder)?;
    let mut file = match fs::File::create_new(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(()),
        file => file?,
    };
    io::Write::write_all(&mut file, bytes)?;
    file.sync_all()?;
    tally_files::sync_folder(folder)
}

fn list(folder: &Path) -> io::Result<Listing> {
    let mut listing = Listing::default();
    for entry in found(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        // The client writes an object as `NAME#N` at first.
        let name = entry.file_name().into_string().ok();
        let Some(name) = name.filter(|name| !name.contains('#')) else {
            continue;
        };
        match found(fs::metadata(entry.path()))? {
            Some(it) if it.is_dir() => listing.folders.push(name),
            Some(it) => _ = listing.objects.insert(name, it.len()),
            None => {}
        }
    }
    Ok(listing)
}

fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

    use object_store::ObjectStoreExt;

    use super::*;
    use crate::{Settings, settings::Kind};

    #[tokio::test]
    async fn a_replicas_folder_may_have_any_path() {
        let dir = tempfile::tempdir().unwrap();
        for name in [&b"a/../b"[..], b"50% off #1/?", b"tab\there", b"\xff"] {
            let node = dir.path().join(OsStr::from_bytes(name));
            fs::create_dir_all(dir.path().join("a")).unwrap();
            fs::create_dir_all(&node).unwrap();
            let place = Settings::default().place(&node, None).unwrap();
            let Kind::Folder(folder) = place.kind else {
                panic!("the default store is a folder");
            };
            let client = folder.client().await.unwrap();
            client.put(&place.root.join("x"), "y".into()).await.unwrap();
            assert_eq!(fs::read(node.join("object-store/x")).unwrap(), b"y");
            assert_eq!(folder.list("").await.unwrap().objects.len(), 1);
        }
    }

    #[tokio::test]
    async fn an_entry_that_cannot_be_read_fails_the_listing() {
        let dir = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("circle", dir.path().join("circle")).unwrap();
        assert!(Folder::at(dir.path().into()).list("").await.is_err());
    }
}
