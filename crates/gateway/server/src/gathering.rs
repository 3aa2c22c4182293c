//! Turns a queue into batches, of which only so many are under way. So the slower they are dealt
//! with, the larger they grow, and the less each transaction costs.

use std::{sync::Arc, time::Duration};

use tally_protocol::{Batch, MAX_BATCH_BYTES};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, sleep_until},
};

/// Every payment waits half of this on average, and a longer one makes each signature cheaper.
const GATHER: Duration = Duration::from_millis(2);
/// Verifying gains little from more.
const MOST_PER_BATCH: usize = 1024;

pub(crate) struct Queued<T> {
    pub item: T,
    pub intent_bytes: usize,
    /// Its batch waits for company until [`GATHER`] after this.
    pub since: Instant,
}

/// Each message is a group `G`, which is split only if it does not fit.
pub(crate) struct Gatherer<G: IntoIterator> {
    queue: mpsc::UnboundedReceiver<G>,
    gathered: Vec<G::Item>,
    turns: Arc<Semaphore>,
}

impl<T, G: IntoIterator<Item = Queued<T>>> Gatherer<G> {
    pub fn new(queue: mpsc::UnboundedReceiver<G>, most_under_way: usize) -> Self {
        Self {
            queue,
            gathered: Vec::new(),
            turns: Arc::new(Semaphore::new(most_under_way)),
        }
    }

    /// The batch is under way until its turn is dropped.
    pub async fn next(&mut self) -> Option<(Vec<Queued<T>>, OwnedSemaphorePermit)> {
        let (queue, gathered) = (&mut self.queue, &mut self.gathered);
        while gathered.is_empty() {
            gathered.extend(queue.recv().await?);
        }
        let due = gathered[0].since + GATHER;
        if gathered.len() + queue.len() < MOST_PER_BATCH && Instant::now() < due {
            sleep_until(due).await;
        }
        let turn = self.turns.clone().acquire_owned().await.ok()?;
        while gathered.len() < MOST_PER_BATCH
            && let Ok(group) = queue.try_recv()
        {
            gathered.extend(group);
        }
        let rest = gathered.split_off(fitting_one_batch(gathered).min(MOST_PER_BATCH));
        Some((std::mem::replace(gathered, rest), turn))
    }
}

/// At least one: an intent too large for any batch fails to decode.
fn fitting_one_batch<T>(gathered: &[Queued<T>]) -> usize {
    let mut bytes = Batch::FIXED_BYTES;
    let fits = |queued: &&Queued<T>| {
        bytes += queued.intent_bytes + Batch::BYTES_PER_INTENT;
        bytes <= MAX_BATCH_BYTES
    };
    gathered.iter().take_while(fits).count().max(1)
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// The batches of one arrival each millisecond, when four may be under way for `each_takes`.
    async fn batches(count: usize, bytes: usize, each_takes: Duration) -> Vec<Vec<usize>> {
        let (sender, queue) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            for item in 0..count {
                _ = sender.send([Queued {
                    item,
                    intent_bytes: bytes,
                    since: Instant::now(),
                }]);
                sleep(Duration::from_millis(1)).await;
            }
        });
        let (mut gatherer, mut batches) = (Gatherer::new(queue, 4), Vec::<Vec<_>>::new());
        while let Some((batch, turn)) = gatherer.next().await {
            batches.push(batch.iter().map(|queued| queued.item).collect());
            tokio::spawn(async move {
                sleep(each_takes).await;
                drop(turn);
            });
        }
        assert!(batches.concat().into_iter().eq(0..count));
        batches
    }

    #[tokio::test(start_paused = true)]
    async fn batches_grow_as_they_get_slower() {
        let quick = batches(2_000, 450, Duration::ZERO).await;
        assert!((500..=1_000).contains(&quick.len()), "{}", quick.len());
        let slow = batches(2_000, 450, Duration::from_millis(500)).await;
        assert!(slow.len() <= 20, "{}", slow.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_cut_at_the_limits_of_a_batch() {
        let largest = |batches: Vec<Vec<_>>| batches.iter().map(Vec::len).max();
        let stalled = Duration::from_secs(15);
        assert_eq!(largest(batches(5_000, 450, stalled).await), Some(1_024));
        let third = MAX_BATCH_BYTES / 3;
        assert_eq!(largest(batches(50, third, stalled).await), Some(2));
    }
}
