//! What every benchmark needs before it starts: somewhere to write, and threads for its load.

use std::{fs, path::Path, thread};

use anyhow::{Context, Result};
use tempfile::TempDir;
use tokio::{runtime::Builder, sync::oneshot};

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
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (done, result) = oneshot::channel();
    let run = move || _ = done.send(runtime.block_on(work()));
    thread::Builder::new().name(name).spawn(run)?;
    Ok(result)
}
