//! Tells the replicas how old this node's newest block is, while no newer one comes.
//!
//! After every replica's machine has restarted, only a node that ran on can say how long they were down.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use tally_api::pb::{BlockAge, Vouched, outages_client::OutagesClient};
use tally_timing::{READING_LIFE, STALL};
use tokio::time::{sleep, timeout};

use crate::{NodeFolder, Peer};

/// A call that takes longer to arrive would make its block seem too young.
const CALL_EVERY: Duration = READING_LIFE.checked_div(2).unwrap();
/// Added with each block, so that a fast crystal does not add up.
const DRIFT_PER_BLOCK: Duration = Duration::from_millis(1);

/// Clones share it.
#[derive(Clone, Default)]
pub struct Voucher(Arc<Mutex<Seen>>);

/// Blocks, each as its chain clock and a moment on this machine.
#[derive(Default)]
struct Seen {
    /// When it came.
    first: Option<(u64, Instant)>,
    newest: Option<(u64, Instant)>,
    /// When it was closed, at the latest.
    timed: Option<(u64, Instant)>,
}

impl Seen {
    /// A stream may begin with blocks that were closed long ago. So a block's age is known only once the
    /// chain has been seen to move for a while, by its clock and by this machine's.
    fn handle_block(&mut self, now: Instant, clock_ms: u64) {
        let (first_ms, first_came) = *self.first.get_or_insert((clock_ms, now));
        if clock_ms <= self.newest.map_or(first_ms, |it| it.0) {
            return;
        }
        self.newest = Some((clock_ms, now));
        if now >= first_came + STALL && u128::from(clock_ms - first_ms) >= STALL.as_millis() {
            // A close may lie in a log through a whole outage. The clock of the block before it shows that.
            let by_clock = self.timed.and_then(|(last_ms, closed)| {
                closed.checked_add(Duration::from_millis(clock_ms - last_ms) + DRIFT_PER_BLOCK)
            });
            self.timed = Some((clock_ms, by_clock.map_or(now, |it| it.min(now))));
        }
    }

    /// `None` while blocks come.
    fn to_say(&self, now: Instant) -> Option<Vouched> {
        let block = self.timed.map(|(clock_ms, closed)| BlockAge {
            clock_ms,
            age_ms: (now - closed).as_millis() as u64,
        });
        let is_silent = self.newest.is_none_or(|(_, came)| now >= came + STALL);
        is_silent.then_some(Vouched { block })
    }
}

impl Voucher {
    pub fn note(&self, clock_ms: u64) {
        self.0.lock().handle_block(Instant::now(), clock_ms);
    }

    /// It never ends. It keeps no connection while blocks come.
    pub async fn run(self, folder: NodeFolder) {
        let call = async |(index, address): (u32, String)| {
            let mut link = None;
            loop {
                let next = sleep(CALL_EVERY);
                let is_member = (folder.keyring().replicas().iter()).any(|it| it.index == index);
                let said = self.0.lock().to_say(Instant::now()).filter(|_| is_member);
                let dial = || folder.tls.channel(Peer::replica(index), &address).ok();
                link = said.and_then(|_| link.or_else(dial));
                if let Some((said, link)) = said.zip(link.clone()) {
                    _ = timeout(READING_LIFE, OutagesClient::new(link).vouch(said)).await;
                }
                next.await;
            }
        };
        join_all((0..).zip(folder.replica_places()).map(call)).await;
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::ChainTime;

    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Its last block reads 9,000, and came at the moment returned.
    fn following() -> (Seen, Instant) {
        let (mut seen, start) = (Seen::default(), Instant::now());
        (0..=3)
            .for_each(|second| seen.handle_block(start + ms(1000 * second), 6000 + 1000 * second));
        (seen, start + ms(3000))
    }

    #[test]
    fn a_block_that_comes_late_is_as_old_as_its_clock_says_unless_that_has_leapt() {
        let closed = |clock_ms, came| {
            let (mut seen, start) = following();
            seen.handle_block(start + came, clock_ms);
            seen.timed.unwrap().1 - start
        };
        assert_eq!(closed(9125, ms(100)), ms(100));
        assert_eq!(closed(9125, ms(8000)), ms(126));
        let leapt = ChainTime::from(9125).after_a_leap();
        assert_eq!(closed(leapt.into(), ms(8000)), ms(8000));
    }

    #[test]
    fn it_speaks_only_in_a_silence_and_gives_no_age_for_blocks_that_it_was_only_shown() {
        let (mut seen, last) = following();
        assert_eq!(seen.to_say(last + ms(1500)), None);
        seen.handle_block(last + ms(1900), 9000);
        let block = Some(BlockAge {
            clock_ms: 9000,
            age_ms: 2500,
        });
        assert_eq!(seen.to_say(last + ms(2500)), Some(Vouched { block }));

        let mut started = Seen::default();
        started.handle_block(last, 1000);
        assert_eq!(started.to_say(last), Some(Vouched { block: None }));
        started.handle_block(last + ms(5), 9000);
        assert_eq!(
            started.to_say(last + ms(9000)),
            Some(Vouched { block: None })
        );
    }
}
