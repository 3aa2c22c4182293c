//! Waiting for a node to get somewhere, by asking again.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// Repeats `attempt` after each `pause` until it succeeds or `limit` has passed, and gives its last
/// result.
pub async fn retry<T, E, F: Future<Output = Result<T, E>>>(
    limit: Duration,
    pause: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T, E> {
    let deadline = Instant::now() + limit;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(pause).await,
            result => return result,
        }
    }
}
