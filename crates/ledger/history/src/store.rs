//! Blocking calls to the object store, each with a time limit.

use std::{
    collections::HashMap,
    error::Error,
    fs, io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::{Arc, OnceLock, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{ListResult, ObjectStore, ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use tally_node::NodeFolder;
use tally_timing::SLOWEST_ANSWER;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use crate::{
    Settings,
    alarm::Trouble,
    marks::read_mark,
    reader::Cached,
    settings::{Place, folder_place},
};

/// Every file is stored in pieces of this size.
pub const PIECE_BYTES: u64 = 8 << 20;
/// A store that takes longer over a piece could not keep up with the peak either.
pub const CALL_TIMEOUT: Duration = SLOWEST_ANSWER.saturating_mul(5);
/// A list comes in many pages.
const LIST_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(12);
/// On the replica's own disk, the store rests this many times as long as each write took.
const REST_PER_WRITE: u32 = 3;
/// On the replica's own disk, the store leaves this much room to the log.
const SPARE_DISK_BYTES: u64 = 1 << 30;

pub struct Store {
    place: Place,
    /// The data folder of a running replica that uses it.
    pub(crate) beside: OnceLock<PathBuf>,
    pub(crate) mark: OnceLock<String>,
    /// Its own, so that a store that hangs holds none of the replica's threads. Always `Some`.
    runtime: Option<Runtime>,
    closed: CancellationToken,
    pub(crate) trouble: Mutex<Trouble>,
    pub(crate) cached: Cached,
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
        if mark.is_none() && !settings.is_on(folder.path()) {
            return Ok(None);
        }
        let mut place = settings.place(folder.path())?;
        place.root = place.root.join(folder.genesis().network().to_string());
        Self::new(place, mark).map(Some)
    }

    /// The objects directly in this folder, which belong to no replica.
    pub fn in_folder(folder: &std::path::Path) -> Result<Arc<Self>> {
        Self::new(folder_place(fs::canonicalize(folder)?)?, None)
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
            mark: mark.map_or_else(OnceLock::new, OnceLock::from),
            runtime: Some(runtime),
            closed: CancellationToken::new(),
            trouble: Mutex::default(),
            cached: Cached::default(),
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
        _ = self.call(length, |_| {
            std::future::pending::<object_store::Result<()>>()
        });
    }

    /// The store's folder, if a running replica's log is on the same file system.
    pub(crate) fn shared_disk(&self) -> Option<&PathBuf> {
        let device = |path| fs::metadata(path).ok().map(|it| it.dev());
        let data = device(self.beside.get()?)?;
        self.place
            .folder
            .as_ref()
            .filter(|it| device(it) == Some(data))
    }

    /// Writes an object, and reads it back.
    pub(crate) fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let (path, payload) = (self.path(name), bytes.clone().into());
        let (shared_disk, began) = (self.shared_disk(), Instant::now());
        if let Some(disk) = shared_disk.map(rustix::fs::statvfs).transpose()? {
            let has_room = disk.f_bavail * disk.f_frsize >= SPARE_DISK_BYTES;
            ensure!(
                has_room,
                "it shares the replica's disk, which is nearly full"
            );
        }
        self.call(CALL_TIMEOUT, async move |client| {
            client.put(&path, payload).await
        })?;
        if shared_disk.is_some() {
            let share = bytes.len() as f64 / PIECE_BYTES as f64;
            self.pause((began.elapsed() * REST_PER_WRITE).mul_f64(share));
        }
        if self.get(name)? != Some(bytes) {
            _ = self.delete(name);
            bail!("{name} did not read back as it was written");
        }
        Ok(())
    }

    pub fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        let path = self.path(name);
        self.call(CALL_TIMEOUT, async move |client| {
            found(async { client.get(&path).await?.bytes().await }.await)
        })
    }

    /// As much of `range` as there is, which is nothing if there is no such object.
    pub(crate) fn get_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let (path, start) = (self.path(name), range.start);
        self.call(CALL_TIMEOUT, async move |client| {
            match found(client.get_range(&path, range).await) {
                // A range that starts past the end has no error of its own.
                Err(_) if client.head(&path).await?.size <= start => Ok(Bytes::new()),
                got => got.map(Option::unwrap_or_default),
            }
        })
    }

    pub(crate) fn size(&self, name: &str) -> io::Result<Option<u64>> {
        let path = self.path(name);
        self.call(CALL_TIMEOUT, async move |client| {
            found(client.head(&path).await.map(|object| object.size))
        })
    }

    pub fn delete(&self, name: &str) -> io::Result<()> {
        let path = self.path(name);
        self.call(CALL_TIMEOUT, async move |client| {
            found(client.delete(&path).await).map(drop)
        })
    }

    /// The size of each object directly under `folder`, by the last part of its name.
    pub(crate) fn list(&self, folder: &str) -> io::Result<HashMap<String, u64>> {
        let sizes = self.listing(folder)?.objects.into_iter();
        let sizes = sizes.filter_map(|it| Some((it.location.filename()?.to_owned(), it.size)));
        Ok(sizes.collect())
    }

    /// The names of the folders directly under `folder`.
    pub(crate) fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        let folders = self.listing(folder)?.common_prefixes;
        Ok((folders.iter().flat_map(Path::filename).map(str::to_owned)).collect())
    }

    fn listing(&self, folder: &str) -> io::Result<ListResult> {
        let path = self.path(folder);
        self.call(LIST_TIMEOUT, async move |client| {
            client.list_with_delimiter(Some(&path)).await
        })
    }

    fn path(&self, name: &str) -> Path {
        name.split('/').fold(self.place.root.clone(), Path::join)
    }

    /// None of its errors counts as damage.
    fn call<T: Send + 'static, F>(
        &self,
        limit: Duration,
        call: impl FnOnce(Arc<dyn ObjectStore>) -> F,
    ) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let (call, closed) = (call(self.place.client.clone()), self.closed.clone());
        let (done, result) = mpsc::sync_channel(1);
        let runtime = self.runtime.as_ref().expect("it is taken only in drop");
        runtime.spawn(closed.run_until_cancelled_owned(async move {
            _ = done.send(tokio::time::timeout(limit, call).await);
        }));
        match result.recv() {
            Ok(Ok(result)) => result.map_err(|error| io::Error::other(with_causes(&error))),
            Ok(Err(_)) => Err(io::Error::other(format!("no answer in {limit:?}"))),
            Err(_) => Err(io::Error::other("the replica is stopping")),
        }
    }
}

/// The client's own message stops short of the cause, such as a refused connection or certificate.
fn with_causes(error: &(dyn Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    causes.fold(String::new(), |text, cause| match cause.to_string() {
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

/// The ranges of the pieces of a file of this length, each with its number.
pub fn pieces(bytes: u64) -> impl Iterator<Item = (u64, Range<u64>)> {
    let range = move |number| number * PIECE_BYTES..bytes.min((number + 1) * PIECE_BYTES);
    (0..bytes.div_ceil(PIECE_BYTES)).map(move |number| (number, range(number)))
}

pub fn read_piece(path: &std::path::Path, range: Range<u64>) -> Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    fs::File::open(path)
        .and_then(|file| file.read_exact_at(&mut bytes, range.start))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.into())
}
