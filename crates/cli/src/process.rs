//! The process's runtime, signals and limits.

use anyhow::Result;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Runs `work` with so many `threads` for its tasks, unless `TOKIO_WORKER_THREADS` names a number.
pub fn block_on(threads: usize, work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
        runtime.worker_threads(threads);
    }
    let runtime = runtime.enable_all().build()?;
    let result = runtime.block_on(work);
    // Dropping the runtime would wait for blocking tasks, such as a read of standard input, and take
    // its timers from under the home thread's tasks.
    std::mem::forget(runtime);
    result
}

/// Ends the process without running the destructors of C libraries. Other threads are still at work,
/// and AWS-LC aborts if one of them needs the random generator that its destructor has freed.
/// Standard output is written line by line, so nothing is left in its buffer.
#[allow(unsafe_code)]
pub fn exit(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { nix::libc::_exit(code) }
}

/// A token that the first SIGINT or SIGTERM cancels. A second SIGINT ends the process.
pub fn shutdown_token() -> Result<CancellationToken> {
    const EXIT_INTERRUPTED: i32 = 130;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let token = CancellationToken::new();
    let cancel = token.clone();
    tokio::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        cancel.cancel();
        interrupt.recv().await;
        std::process::exit(EXIT_INTERRUPTED);
    });
    Ok(token)
}

/// The usual soft limit of 1,024 is far below a gateway's connections.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // Where this is refused, the accept loop reports running out.
    let _ = setrlimit(Resource::Nofile, limit);
}
