//! Blocking calls to the object store, each with a time limit.

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, OnceLock, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};
use parking_lot::Mutex;
use tally_files::{damaged, is_damage, unless_damaged};
use tally_node::NodeFolder;
use tally_protocol::NetworkId;
use tally_timing::{SLOWEST_ANSWER, SLOWEST_BYTES_PER_SECOND};
use tokio::{
    runtime::{Builder, Runtime},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    PIECE_BYTES, Settings,
    alarm::Trouble,
    marks::read_mark,
    reader::Cached,
    settings::{Keys, Kind, Place},
};

/// A store that takes longer over a piece could not keep up with the peak either.
pub const CALL_TIMEOUT: Duration = SLOWEST_ANSWER.saturating_mul(5);
/// A download may take so long while its bytes keep coming.
const SLOWEST_PIECE: Duration = Duration::from_secs(PIECE_BYTES / SLOWEST_BYTES_PER_SECOND);
/// A list comes in many pages.
const LIST_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(12);
/// On the replica's own disk, the store rests this many times as long as each write took.
const REST_PER_WRITE: u32 = 3;
/// On the replica's own disk, the store leaves this much room to the log.
const SPARE_DISK_BYTES: u64 = 1 << 30;
/// Of an object that does not read back.
const WRITES: usize = 2;

/// What is directly in a folder, by the last part of each name.
#[derive(Default)]
pub struct Listing {
    /// With their sizes.
    pub objects: HashMap<String, u64>,
    pub folders: Vec<String>,
}

pub struct Store {
    place: Place,
    /// The data folder of a running replica that uses it.
    pub(crate) beside: OnceLock<PathBuf>,
    /// If the notary is in this store, the folder that has no claim until that has been founded.
    pub(crate) founding: OnceLock<String>,
    pub(crate) mark: Mutex<Option<String>>,
    /// Its own, so that a store that hangs holds none of the replica's threads. Always `Some`.
    runtime: Option<Runtime>,
    closed: CancellationToken,
    pub(crate) trouble: Mutex<Trouble>,
    pub(crate) cached: Cached,
    /// Objects whose name and size must not pass for their contents.
    doubted: Mutex<HashSet<String>>,
}

impl Drop for Store {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Store {
    /// `None` for a replica that has no store, and has never had one. It calls nobody.
    pub fn of(folder: &NodeFolder, settings: &Settings) -> Result<Option<Arc<Self>>> {
        let mark = read_mark(&folder.data_dir())?;
        if mark.is_none() && !settings.is_on(folder.path())? {
            return Ok(None);
        }
        Self::at(folder, settings, mark).map(Some)
    }

    pub(crate) fn at(
        folder: &NodeFolder,
        settings: &Settings,
        mark: Option<String>,
    ) -> Result<Arc<Self>> {
        let mut place = settings.place(folder.path(), None)?;
        place.root = place.root.join(folder.genesis().network().to_string());
        Self::new(place, mark)
    }

    /// For a reader that has no replica's folder. `keys` is the text of a file of keys.
    pub fn in_bucket(settings: &Settings, keys: &str, network: NetworkId) -> Result<Arc<Self>> {
        let mut place = settings.place("".as_ref(), Some(Keys::parse(keys)?))?;
        place.root = place.root.join(network.to_string());
        Self::new(place, None)
    }

    /// The objects directly in this folder, which belong to no replica.
    pub fn in_folder(folder: &std::path::Path) -> Result<Arc<Self>> {
        Self::new(Place::in_folder(fs::canonicalize(folder)?), None)
    }

    fn new(place: Place, mark: Option<String>) -> Result<Arc<Self>> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("store-client")
            .enable_all()
            .build()?;
        Ok(Arc::new(Self {
            place,
            beside: OnceLock::new(),
            founding: OnceLock::new(),
            mark: Mutex::new(mark),
            runtime: Some(runtime),
            closed: CancellationToken::new(),
            trouble: Mutex::default(),
            cached: Cached::default(),
            doubted: Mutex::default(),
        }))
    }

    pub fn name(&self) -> &str {
        &self.place.name
    }

    /// Ends every call, now and from now on.
    pub fn close(&self) {
        self.closed.cancel();
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.closed.is_cancelled()
    }

    /// Ends early if the store is closed.
    pub(crate) fn pause(&self, length: Duration) {
        _ = self.call(length, std::future::pending::<Result<()>>());
    }

    /// The free bytes on the store's file system, if a running replica's log is on the same one.
    pub(crate) fn room_on_shared_disk(&self) -> io::Result<Option<u64>> {
        let (Kind::Folder(folder), Some(data)) = (self.place.kind.clone(), self.beside.get())
        else {
            return Ok(None);
        };
        let data = data.clone();
        self.call(
            CALL_TIMEOUT,
            async move { Ok(folder.room_beside(data).await?) },
        )
    }

    /// Writes an object, and reads it back. One that does not read back is doubted, and not deleted:
    /// it may be the reading that fails, and the object may be the only copy.
    pub(crate) fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let room = self.room_on_shared_disk()?;
        ensure!(
            room.is_none_or(|room| room >= SPARE_DISK_BYTES),
            "it shares the replica's disk, which is nearly full"
        );
        self.doubt(name);
        for _ in 0..WRITES {
            let (payload, began) = (bytes.clone().into(), Instant::now());
            self.call_on(name, async |client, path| client.put(&path, payload).await)?;
            if room.is_some() {
                let share = bytes.len() as f64 / PIECE_BYTES as f64;
                self.pause((began.elapsed() * REST_PER_WRITE).mul_f64(share));
            }
            if (self.get_sound(name, |it| (it == bytes).then_some(()))?).is_some() {
                self.trust(name);
                return Ok(());
            }
        }
        bail!("{name} did not read back as it was written")
    }

    /// Writes an object unless its name is taken.
    pub(crate) fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (kind, path) = (self.place.kind.clone(), self.path(name));
        self.call(CALL_TIMEOUT, async move {
            let client = match kind {
                Kind::Folder(folder) => return folder.create(&path, bytes).await,
                Kind::Bucket(client) => client,
            };
            let mode = PutMode::Create.into();
            Ok(match client.put_opts(&path, bytes.into(), mode).await {
                // The client says so for S3's 409 too, which means that nothing was written.
                Err(refusal @ object_store::Error::AlreadyExists { .. }) => {
                    found(client.head(&path).await)?.map(drop).ok_or(refusal)
                }
                written => written.map(drop),
            }?)
        })
    }

    pub(crate) fn doubt(&self, name: &str) {
        self.doubted.lock().insert(name.to_owned());
    }

    pub(crate) fn trust(&self, name: &str) {
        self.doubted.lock().remove(name);
    }

    pub(crate) fn doubts(&self, name: &str) -> bool {
        self.doubted.lock().contains(name)
    }

    /// What `decode` makes of an object. `None` if two reads in a row find it missing, unreadable or
    /// refused by `decode`.
    pub fn get_sound<T>(
        &self,
        name: &str,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> io::Result<Option<T>> {
        unless_damaged(|| {
            let bytes = match self.place.kind.clone() {
                Kind::Bucket(client) => {
                    self.call(SLOWEST_PIECE, download(client, self.path(name)))?
                }
                Kind::Folder(_) => self.call_on(name, async |client, path| {
                    found(async { client.get(&path).await?.bytes().await }.await)
                })?,
            };
            bytes.and_then(&decode).ok_or_else(|| damaged(name))
        })
    }

    /// As much of `range` as there is, which is nothing if there is no such object.
    pub(crate) fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let start = range.start;
        self.call_on(name, async move |client, path| {
            match found(client.get_range(&path, range).await) {
                // A range that starts past the end has no error of its own.
                Err(_) if client.head(&path).await?.size <= start => Ok(Bytes::new()),
                got => got.map(Option::unwrap_or_default),
            }
        })
    }

    pub(crate) fn has(&self, name: &str) -> io::Result<bool> {
        let head = self.call_on(name, async |client, path| found(client.head(&path).await))?;
        Ok(head.is_some())
    }

    pub fn delete(&self, name: &str) -> io::Result<()> {
        self.call_on(name, async |client, path| found(client.delete(&path).await))?;
        self.trust(name);
        Ok(())
    }

    pub(crate) fn list(&self, folder: &str) -> io::Result<Listing> {
        self.list_after(folder, None)
    }

    /// A bucket begins `after` that name, in a folder that must have only objects.
    pub(crate) fn list_after(&self, folder: &str, after: Option<&str>) -> io::Result<Listing> {
        let (kind, path) = (self.place.kind.clone(), self.path(folder));
        let after = after.map(|name| path.clone().join(name));
        let listing = self.call(LIST_TIMEOUT, async move {
            let (objects, folders): (Vec<_>, _) = match (kind, after) {
                (Kind::Folder(folder), _) => return Ok(folder.list(path.as_ref()).await?),
                (Kind::Bucket(client), Some(after)) => {
                    let listed = client.list_with_offset(Some(&path), &after);
                    (listed.try_collect().await?, Vec::new())
                }
                (Kind::Bucket(client), None) => {
                    let listed = client.list_with_delimiter(Some(&path)).await?;
                    (listed.objects, listed.common_prefixes)
                }
            };
            let name = |path: &Path| path.filename().map(str::to_owned);
            let objects = objects.iter();
            Ok(Listing {
                objects: (objects.filter_map(|it| Some((name(&it.location)?, it.size)))).collect(),
                folders: folders.iter().filter_map(name).collect(),
            })
        });
        // No object is lost with it.
        listing.map_err(|error| io::Error::other(error.to_string()))
    }

    fn path(&self, name: &str) -> Path {
        name.split('/').fold(self.place.root.clone(), Path::join)
    }

    fn call_on<T: Send + 'static, F>(
        &self,
        name: &str,
        call: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F + Send + 'static,
    ) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send,
    {
        let (kind, path) = (self.place.kind.clone(), self.path(name));
        self.call(CALL_TIMEOUT, async move {
            let client = match kind {
                Kind::Bucket(client) => client,
                Kind::Folder(folder) => folder.client().await?,
            };
            Ok(call(client, path).await?)
        })
    }

    /// Of its errors, only a folder's unreadable sector counts as damage.
    fn call<T: Send + 'static>(
        &self,
        limit: Duration,
        call: impl Future<Output = Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (done, result) = mpsc::sync_channel(1);
        let runtime = self.runtime.as_ref().expect("it is taken only in drop");
        runtime.spawn(self.closed.clone().run_until_cancelled_owned(async move {
            _ = done.send(timeout(limit, call).await);
        }));
        match result.recv() {
            Ok(Ok(result)) => result.map_err(|error| {
                let cause = error.root_cause().downcast_ref::<io::Error>();
                let cause = cause.filter(|it| it.kind() != io::ErrorKind::NotFound);
                match self.place.kind {
                    Kind::Folder(_) if cause.is_some_and(is_damage) => damaged(with_causes(&error)),
                    _ => io::Error::other(with_causes(&error)),
                }
            }),
            Ok(Err(_)) => Err(io::Error::other(format!("no answer in {limit:?}"))),
            Err(_) => Err(io::Error::other("the replica is stopping")),
        }
    }
}

/// It fails once no byte has come for [`CALL_TIMEOUT`].
async fn download(client: Arc<dyn ObjectStore>, path: Path) -> Result<Option<Bytes>> {
    let silence = |_| anyhow!("no answer in {CALL_TIMEOUT:?}");
    let Some(object) = found(
        timeout(CALL_TIMEOUT, client.get(&path))
            .await
            .map_err(silence)?,
    )?
    else {
        return Ok(None);
    };
    let (mut parts, mut bytes) = (object.into_stream(), Vec::new());
    while let Some(part) = timeout(CALL_TIMEOUT, parts.try_next())
        .await
        .map_err(silence)??
    {
        bytes.extend_from_slice(&part);
    }
    Ok(Some(bytes.into()))
}

/// The client's own message stops short of the cause, such as a refused connection or certificate.
fn with_causes(error: &anyhow::Error) -> String {
    (error.chain()).fold(String::new(), |text, cause| match cause.to_string() {
        cause if text.is_empty() => cause,
        cause if text.contains(&cause) => text,
        cause => format!("{text}: {cause}"),
    })
}

fn found<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        other => other.map(Some),
    }
}
