//! Spreads one read over threads, since each of its blocks waits for several answers of the store.

use std::{panic::resume_unwind, thread};

use tally_files::with_remote_reads;
use tokio::sync::Semaphore;

/// With three answers of 50 ms for each block, the largest read then takes under 3 s.
const MOST_PARTS: usize = 64;
const SMALLEST_PART: usize = 4;
/// For all reads together. One that finds none free does its own work.
static HELPERS: Semaphore = Semaphore::const_new(4 * MOST_PARTS);

/// What `work` makes of consecutive parts of `items`, in order. It may wait for the store.
pub fn side_by_side<I: Sync, T: Send>(items: &[I], work: impl Fn(&[I]) -> T + Sync) -> Vec<T> {
    let wanted = (items.len() / SMALLEST_PART).clamp(1, MOST_PARTS);
    let permits = Vec::from_iter((1..wanted).map_while(|_| HELPERS.try_acquire().ok()));
    let mut parts = items.chunks(items.len().div_ceil(permits.len() + 1).max(1));
    let work = |part| with_remote_reads(|| work(part));
    thread::scope(|scope| {
        let own = parts.next();
        let helpers = Vec::from_iter(parts.map(|part| scope.spawn(move || work(part))));
        let helped =
            (helpers.into_iter()).map(|it| it.join().unwrap_or_else(|it| resume_unwind(it)));
        own.map(work).into_iter().chain(helped).collect()
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn every_item_is_done_once_in_order_and_a_large_read_waits_for_many_at_once() {
        for length in [0, 1, 7, 8, 100, 1000] {
            let items = Vec::from_iter(0..length);
            assert_eq!(side_by_side(&items, <[u32]>::to_vec).concat(), items);
        }
        let all_wait = Barrier::new(MOST_PARTS);
        let lengths = side_by_side(&[(); 1024], |part| {
            assert_eq!(part.len(), 16);
            all_wait.wait();
        });
        assert_eq!(lengths.len(), MOST_PARTS);
    }
}
