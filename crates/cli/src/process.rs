//! The process's runtime, signals and limits.

use anyhow::Result;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

pub fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(work);
    // Dropping the runtime would wait for blocking tasks, such as a read of standard input.
    runtime.shutdown_background();
    result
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
