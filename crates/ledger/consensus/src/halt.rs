//! Stops every task of a replica, on request or at the first failure.

use std::sync::{Arc, OnceLock};

use tokio_util::sync::CancellationToken;

#[derive(Clone, Default)]
pub struct Halt {
    token: CancellationToken,
    /// The first failure is the cause. Later ones are its echoes.
    cause: Arc<OnceLock<String>>,
}

impl Halt {
    pub fn stop(&self) {
        self.token.cancel();
    }

    pub fn fail(&self, cause: impl std::fmt::Display) {
        if !self.token.is_cancelled() {
            let cause = self.cause.get_or_init(|| format!("{cause:#}"));
            tracing::error!(cause, "the replicated log has stopped");
            self.token.cancel();
        }
    }

    pub fn is_halted(&self) -> bool {
        self.token.is_cancelled()
    }

    /// Waits for the halt, and gives the failure behind it, if any.
    pub async fn halted(&self) -> Option<&str> {
        self.token.cancelled().await;
        self.cause.get().map(String::as_str)
    }

    /// Runs `work` unless, or until, the replica halts.
    pub async fn unless_halted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.token.run_until_cancelled(work).await
    }
}
