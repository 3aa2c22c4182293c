//! Blocking calls to the object store, each with a time limit, and the store's alarm.

use std::{
    collections::HashMap,
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, OnceLock, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use tally_node::{NodeFolder, files};
use tally_timing::SLOWEST_ANSWER;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use crate::{Settings, segments::Windows};

/// In a data folder that has used a store. It names an object, by which it knows that store again.
pub const MARK: &str = "store-mark";
/// Every file is stored in pieces of this size.
pub const PIECE_BYTES: u64 = 8 << 20;
/// A store that takes longer over a piece could not keep up with the peak either.
const CALL_TIMEOUT: Duration = SLOWEST_ANSWER.saturating_mul(5);
/// A list comes in many pages.
const LIST_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(12);
/// How long a fault stays in the alarm, so that whatever watches it sees it.
const ALARM_LASTS: Duration = CALL_TIMEOUT.saturating_mul(2);
/// Work that has been waiting this long is an alarm too.
const BEHIND_AFTER: Duration = CALL_TIMEOUT.saturating_mul(30);

pub struct Store {
    client: Arc<dyn ObjectStore>,
    root: Path,
    name: String,
    mark_path: PathBuf,
    mark: OnceLock<String>,
    /// Its own, so that a store that hangs holds none of the replica's threads. Always `Some`.
    runtime: Option<Runtime>,
    closed: CancellationToken,
    trouble: Mutex<Trouble>,
    pub(crate) windows: Windows,
}

#[derive(Default)]
struct Trouble {
    failure: Option<(Instant, String)>,
    damage: Option<String>,
    busy_since: Option<Instant>,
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
        let (node, data) = (folder.path(), folder.data_dir());
        let (mark_path, mark) = (data.join(MARK), OnceLock::new());
        if mark_path.try_exists()? {
            _ = mark.set(files::read_text(&mark_path)?.trim().to_owned());
        } else if !settings.is_on(node) {
            return Ok(None);
        }
        let (client, root, name) = settings.client(node)?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("store-client")
            .enable_all()
            .build()?;
        Ok(Some(Arc::new(Self {
            client,
            root: root.join(folder.genesis().network().to_string()),
            name,
            mark_path,
            mark,
            runtime: Some(runtime),
            closed: CancellationToken::new(),
            trouble: Mutex::default(),
            windows: Windows::default(),
        })))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Ends every call, now and from now on.
    pub fn close(&self) {
        self.closed.cancel();
    }

    pub fn alarm(&self) -> Option<String> {
        let trouble = self.trouble.lock();
        let failure = trouble.failure.as_ref();
        let failure = failure.filter(|(at, _)| at.elapsed() < ALARM_LASTS);
        let is_behind = (trouble.busy_since).is_some_and(|since| since.elapsed() > BEHIND_AFTER);
        let behind = || format!("is over {BEHIND_AFTER:?} behind this replica");
        let what = (failure.map(|(_, why)| format!("has failed: {why}")))
            .or_else(|| is_behind.then(behind))
            .or_else(|| Some(format!("is damaged: {}", trouble.damage.as_ref()?)))?;
        Some(format!("the store {} {what}", self.name))
    }

    pub(crate) fn report_failure(&self, why: String) {
        let failure = &mut self.trouble.lock().failure;
        let is_news = (failure.as_ref()).is_none_or(|(at, _)| at.elapsed() >= ALARM_LASTS);
        if is_news && !self.closed.is_cancelled() {
            tracing::error!("the store {} has failed: {why}", self.name);
        }
        *failure = Some((Instant::now(), why));
    }

    /// It stays in the alarm until the replica restarts.
    pub(crate) fn report_damage(&self, what: String) {
        tracing::error!("the store {} is damaged: {what}", self.name);
        self.trouble.lock().damage = Some(what);
    }

    /// Whether the keeper has work that the store has yet to take.
    pub(crate) fn set_busy(&self, is_busy: bool) {
        let since = &mut self.trouble.lock().busy_since;
        *since = is_busy.then(|| since.unwrap_or_else(Instant::now));
    }

    /// Returns whether the store is still open.
    pub(crate) fn pause(&self, length: Duration) -> bool {
        _ = self.call(length, |_| {
            std::future::pending::<object_store::Result<()>>()
        });
        !self.closed.is_cancelled()
    }

    /// Makes sure that this is the store that the data folder has used. The first call marks both.
    pub(crate) fn recognize(&self) -> Result<()> {
        if self.mark.get().is_none() {
            let mark = format!("{:032x}", rand::random::<u128>());
            self.put(
                &format!("marks/{mark}"),
                Bytes::from_static(b"tally store v1\n"),
            )?;
            files::write_public(&self.mark_path, &mark)?;
            _ = self.mark.set(mark);
        }
        self.check_mark().map(drop)
    }

    /// An empty mount point or a wrong bucket must not pass for a store that has lost everything.
    pub(crate) fn check_mark(&self) -> Result<&str> {
        let mark = self.mark.get().context("nothing is stored yet")?;
        ensure!(
            self.size(&format!("marks/{mark}"))?.is_some(),
            "it is not the one that holds this replica's old blocks: mount that one, correct \
             [settings.store], or copy that one's objects here"
        );
        Ok(mark)
    }

    /// Writes an object, and reads it back.
    pub(crate) fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let (path, payload) = (self.path(name), bytes.clone().into());
        self.call(CALL_TIMEOUT, async move |client| {
            client.put(&path, payload).await
        })?;
        if self.get(name)? != Some(bytes) {
            _ = self.delete(name);
            bail!("{name} did not read back as it was written");
        }
        Ok(())
    }

    pub(crate) fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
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

    fn size(&self, name: &str) -> io::Result<Option<u64>> {
        let path = self.path(name);
        self.call(CALL_TIMEOUT, async move |client| {
            found(client.head(&path).await.map(|object| object.size))
        })
    }

    pub(crate) fn delete(&self, name: &str) -> io::Result<()> {
        let path = self.path(name);
        self.call(CALL_TIMEOUT, async move |client| {
            found(client.delete(&path).await).map(drop)
        })
    }

    /// The size of each object directly under `folder`, by the last part of its name.
    pub(crate) fn list(&self, folder: &str) -> io::Result<HashMap<String, u64>> {
        let path = self.path(folder);
        let listed = self.call(LIST_TIMEOUT, async move |client| {
            client.list_with_delimiter(Some(&path)).await
        })?;
        let sizes = listed.objects.into_iter();
        let sizes = sizes.filter_map(|it| Some((it.location.filename()?.to_owned(), it.size)));
        Ok(sizes.collect())
    }

    fn path(&self, name: &str) -> Path {
        name.split('/').fold(self.root.clone(), Path::join)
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
        let (call, closed) = (call(self.client.clone()), self.closed.clone());
        let (done, result) = mpsc::sync_channel(1);
        let runtime = self.runtime.as_ref().expect("it is taken only in drop");
        runtime.spawn(closed.run_until_cancelled_owned(async move {
            _ = done.send(tokio::time::timeout(limit, call).await);
        }));
        match result.recv() {
            Ok(Ok(result)) => result.map_err(|error| io::Error::other(error.to_string())),
            Ok(Err(_)) => Err(io::Error::other(format!("no answer in {limit:?}"))),
            Err(_) => Err(io::Error::other("the replica is stopping")),
        }
    }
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
