//! Bounds the orders that are under way at once.

use anyhow::Result;
use tally_wallet::as_one_call;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Runs `give` once there is room for so many orders. Their give-up time runs during that wait.
pub async fn in_places<T>(
    places: &Semaphore,
    orders: usize,
    give: impl Future<Output = T>,
) -> Result<(SemaphorePermit<'_>, T)> {
    as_one_call(async { Ok((places.acquire_many(orders.try_into()?).await?, give.await)) }).await
}
