//! What every benchmark needs before it starts: somewhere to write, and threads for its load.

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{runtime::Builder, sync::oneshot};

use crate::workload::Ms;

pub fn create_folder(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

/// A folder in `parent` for a cluster's data, which goes when it is dropped.
pub fn scratch_folder(parent: &Path) -> Result<TempDir> {
    create_folder(parent)?;
    Ok(TempDir::with_prefix_in("cluster-", parent)?)
}

/// Runs `work` on a thread and a runtime of its own, so that no other task delays it.
pub fn on_own_thread<T: Send + 'static>(
    name: String,
    work: impl AsyncFnOnce() -> T + Send + 'static,
) -> Result<oneshot::Receiver<T>> {
    on_paced_thread(name, 0, work)
}

/// The same, but once the thread has run out of work, it rests until `pace_ms` after it last woke.
/// Waking costs more than most of what it wakes for, and work that is done together shares the caches.
pub fn on_paced_thread<T: Send + 'static>(
    name: String,
    pace_ms: Ms,
    work: impl AsyncFnOnce() -> T + Send + 'static,
) -> Result<oneshot::Receiver<T>> {
    let pace = Duration::from_millis(pace_ms.into());
    let woke = Mutex::new(Instant::now());
    let rest = move || {
        let mut woke = woke.lock();
        thread::sleep(pace.saturating_sub(woke.elapsed()));
        *woke = Instant::now();
    };
    let runtime = (Builder::new_current_thread()
        .enable_all()
        .on_thread_park(rest))
    .build()?;
    let (done, result) = oneshot::channel();
    let run = move || _ = done.send(runtime.block_on(work()));
    thread::Builder::new().name(name).spawn(run)?;
    Ok(result)
}
