//! Threads for work that must stay off the async runtime.

use std::thread;

use anyhow::{Context, Result};
use tokio::sync::oneshot;

/// Runs one long-lived stage on a thread of its own.
pub async fn stage(name: &str, work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let (done, result) = oneshot::channel();
    let thread = thread::Builder::new().name(name.to_owned());
    thread.spawn(move || _ = done.send(work()))?;
    result.await.with_context(|| format!("{name} panicked"))?
}
