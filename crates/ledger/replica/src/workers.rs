//! Threads for work that must stay off the async runtime.

use std::{io, num::NonZero, thread};

use anyhow::{Context, Result};
use tokio::sync::oneshot;

/// A fixed set of threads behind a queue. They end once it is dropped and the queue is empty.
#[derive(Clone)]
pub struct Workers(crossbeam_channel::Sender<Box<dyn FnOnce() + Send>>);

impl Workers {
    pub fn new(name: &str, most_threads: usize) -> io::Result<Self> {
        let (queue, jobs) = crossbeam_channel::unbounded::<Box<dyn FnOnce() + Send>>();
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        for _ in 0..most_threads.min(cores) {
            let jobs = jobs.clone();
            let thread = thread::Builder::new().name(name.to_owned());
            thread.spawn(move || jobs.into_iter().for_each(|job| job()))?;
        }
        Ok(Self(queue))
    }

    /// Jobs that no thread has taken yet. Each caller bounds what it adds.
    pub fn queued(&self) -> usize {
        self.0.len()
    }

    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        _ = self.0.send(Box::new(job));
    }

    pub fn compute<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, result) = oneshot::channel();
        self.spawn(move || _ = done.send(job()));
        result
    }
}

/// Runs one long-lived stage on a thread of its own.
pub async fn stage(name: &str, work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let (done, result) = oneshot::channel();
    let thread = thread::Builder::new().name(name.to_owned());
    thread.spawn(move || _ = done.send(work()))?;
    result.await.with_context(|| format!("{name} panicked"))?
}
