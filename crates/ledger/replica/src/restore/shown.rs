//! Judges the last block that another node [shows](tally_node::last_block).
//!
//! A loss is declared only on the word of two attested headers that cannot be of one chain, so
//! neither a slow replica nor a slow caller can cause one.

use std::sync::Arc;

use anyhow::Result;
use tally_api::{Cause, Refusal};
use tally_protocol::{CheckedHeader, FIRST_VERSION, Header};
use tally_timing::{HICCUP, SLOWEST_ANSWER};
use tokio::{task::spawn_blocking, time::timeout};

use super::Restore;
use crate::{driver::Driver, machine::Replica};

impl Restore {
    /// Holds the replica if its chain has lost that block. One that it has yet to reach is judged
    /// as it goes on.
    pub(super) async fn hear_of(self: &Arc<Self>, seen: CheckedHeader) -> Result<()> {
        {
            let place = |it: &CheckedHeader| (it.restored_ms == self.chain().0, it.height);
            let seen_at = Some(place(&seen));
            let mut highest = self.highest_shown.lock();
            if highest.as_ref().map(place) < seen_at {
                *highest = Some(seen.clone());
            }
        }
        let Some(driver) = self.driver.get() else {
            return Ok(());
        };
        let tip = driver.tip.borrow().header.clone();
        self.compare_with_shown(&tip)?;
        // Until then it may be the one that has the lost blocks, and a resume should prefer it.
        if !driver.ask(Replica::is_caught_up) {
            return Ok(());
        }
        let restore = self.clone();
        let judge = move || match is_replaced(&seen, &tip, |it| restore.blocks.header(it)) {
            true => restore.lose(&seen),
            false => Ok(()),
        };
        spawn_blocking(judge).await?
    }

    /// For a gateway or a dispatcher, which forgets `seen` once it is sent a block.
    pub async fn hear_follower(self: &Arc<Self>, seen: CheckedHeader) -> Result<(), Refusal> {
        let failed = |error| Refusal::new(Cause::Unavailable, format!("{error:#}"));
        self.hear_of(seen.clone()).await.map_err(failed)?;
        let starting = || Refusal::new(Cause::Behind, "this replica is starting");
        let driver = self.driver.get().ok_or_else(starting)?;
        if seen.restored_ms > self.chain().0 {
            *self.of_later_chain.lock() = Some(seen.clone());
            self.compare_with_later_chain(driver)
                .await
                .map_err(failed)?;
        }
        let tip = driver.serving_tip()?.header.clone();
        if seen.restored_ms > self.chain().0 {
            // A replica serves before its first new block, which alone shows the outage.
            reach(driver, tip.height + 1).await?;
            let tip = driver.serving_tip()?.header.clone();
            return self.judge_outage(seen, tip).await.map_err(failed);
        }
        if seen.restored_ms == tip.restored_ms && seen.height > tip.height {
            reach(driver, seen.height).await?;
            self.hear_of(seen).await.map_err(failed)?;
        }
        Ok(())
    }

    pub(super) fn compare_with_shown(&self, tip: &Header) -> Result<()> {
        let shown = self.highest_shown.lock().clone();
        if let Some((shown, driver)) = shown.as_ref().zip(self.driver.get())
            && shown.restored_ms == self.chain().0
            && shown.height > tip.height
        {
            driver.tell(|machine, now| machine.handle_shown(now, shown.height));
        }
        (shown.filter(|it| is_overtaken(it, tip))).map_or(Ok(()), |it| self.lose(&it))
    }

    /// Only a block from after that chain's resume shows whether this one was rolled back. A replica
    /// that has just started serves nobody until it has a new one.
    pub(super) async fn compare_with_later_chain(self: &Arc<Self>, driver: &Driver) -> Result<()> {
        let seen = self.of_later_chain.lock().clone();
        let Some(seen) = seen.filter(|_| !self.disk().is_held) else {
            return Ok(());
        };
        let tip = driver.tip.borrow().header.clone();
        if tip.time_ms >= resumed_ms(&seen) && driver.ask(Replica::is_caught_up) {
            self.judge_outage(seen.clone(), tip).await?;
            self.of_later_chain.lock().take_if(|it| **it == *seen);
        } else if tip.time_ms < resumed_ms(&seen) && tip.version > FIRST_VERSION {
            driver.tell(|machine, now| machine.handle_shown(now, tip.height + 1));
        }
        Ok(())
    }

    async fn judge_outage(self: &Arc<Self>, seen: CheckedHeader, tip: CheckedHeader) -> Result<()> {
        let restore = self.clone();
        let usual_ms = (self.folder.genesis().longest_interval() + HICCUP).as_millis() as u64;
        let judge =
            move || match was_down_for(&seen, &tip, usual_ms, |it| restore.blocks.header(it)) {
                true => restore.lose(&seen),
                false => Ok(()),
            };
        spawn_blocking(judge).await?
    }

    fn lose(&self, seen: &Header) -> Result<()> {
        self.take_verdict(seen.restored_ms.saturating_add(1))
    }
}

async fn reach(driver: &Driver, height: u64) -> Result<(), Refusal> {
    let reached = driver.wait_until(|it| it.height() >= height);
    let behind = |_| Refusal::new(Cause::Behind, format!("this replica lacks block {height}"));
    timeout(SLOWEST_ANSWER, reached).await.map_err(behind)
}

/// Whether `tip` is lower than `seen`, and yet no earlier. After a rollback the chain clock counts
/// the time that has passed, so the first new block shows that.
fn is_overtaken(seen: &Header, tip: &Header) -> bool {
    seen.restored_ms == tip.restored_ms
        && tip.version > FIRST_VERSION
        && seen.height > tip.height
        && seen.clock_ms <= tip.clock_ms
}

/// Whether the chain of `tip`, whose headers `own` gives, has another block in the place of `seen`.
fn is_replaced(seen: &Header, tip: &Header, own: impl Fn(u64) -> Option<Header>) -> bool {
    seen.restored_ms == tip.restored_ms
        && seen.height <= tip.height
        && own(seen.height).is_some_and(|it| it != *seen)
}

/// When the chain of `seen` began. The operator's machine dated that, and may have been ahead.
fn resumed_ms(seen: &Header) -> u64 {
    seen.restored_ms.min(seen.time_ms)
}

/// Whether the chain of `tip` stood still from the resume that began the chain of `seen` until that
/// block. So it does if it was rolled back to before the resume, whereas it runs beside a drill.
/// A gap of `usual_ms` between two blocks shows nothing: any chain has one around a short span.
fn was_down_for(
    seen: &Header,
    tip: &Header,
    usual_ms: u64,
    own: impl Fn(u64) -> Option<Header>,
) -> bool {
    // The first block after the resume. Those that are missing here are the oldest.
    let (mut low, mut high) = (1, tip.height);
    while low < high {
        let middle = low.midpoint(high);
        match own(middle).is_some_and(|it| it.time_ms >= resumed_ms(seen)) {
            true => high = middle,
            false => low = middle + 1,
        }
    }
    own(low - 1).zip(own(low)).is_some_and(|(before, after)| {
        before.time_ms < resumed_ms(seen)
            && after.time_ms > seen.time_ms
            && after.time_ms - before.time_ms > usual_ms
    })
}

#[cfg(test)]
mod tests {
    use tally_protocol::{VERSION, testing::TestNetwork};

    use super::*;

    fn block(height: u64, time_ms: u64, restored_ms: u64) -> Header {
        Header {
            version: VERSION,
            height,
            time_ms,
            clock_ms: time_ms,
            restored_ms,
            ..TestNetwork::default().genesis.header()
        }
    }

    /// A block every 10 ms, with an outage from 100 to 500.
    fn own(height: u64) -> Option<Header> {
        let outage_ms = if height > 10 { 390 } else { 0 };
        Some(block(height, 10 * height + outage_ms, 0))
    }

    #[test]
    fn only_a_block_that_the_chain_can_never_have_is_lost() {
        let is_lost = |seen: &Header, height| {
            let tip = own(height).unwrap();
            is_overtaken(seen, &tip) || is_replaced(seen, &tip, own)
        };
        for (seen, tip) in (0..30).flat_map(|seen| (0..30).map(move |tip| (seen, tip))) {
            assert!(!is_lost(&own(seen).unwrap(), tip));
            assert!(!is_lost(&block(seen, 200, 7), tip), "it is another chain's");
            assert_eq!(is_lost(&block(20, 200, 0), tip), tip > 10);
        }
        assert!(!is_replaced(&block(20, 200, 0), &own(29).unwrap(), |_| {
            None
        }));
    }

    #[test]
    fn headers_without_a_clock_show_nothing_until_they_are_at_one_height() {
        let first = |height| Header {
            version: FIRST_VERSION,
            ..block(height, 0, 0)
        };
        assert!(!is_overtaken(&first(20), &first(11)));
    }

    #[test]
    fn a_later_chain_is_a_drills_if_this_one_ran_beside_it() {
        let tip = own(29).unwrap();
        let is_lost = |resumed_ms, ms| was_down_for(&block(5, ms, resumed_ms), &tip, 10, own);
        assert!(is_lost(200, 400));
        assert!(!is_lost(50, 400) && !is_lost(200, 520) && !is_lost(550, 600));
        assert!(!is_lost(900, 950) && !is_lost(900, 50));
        let newest = |height| own(height).filter(|_| height > 15);
        assert!(!was_down_for(&block(5, 400, 200), &tip, 10, newest));
    }

    #[test]
    fn a_wrong_date_or_a_short_drill_neither_feigns_an_outage_nor_hides_one() {
        let tip = own(29).unwrap();
        let is_lost = |resumed_ms, ms| was_down_for(&block(5, ms, resumed_ms), &tip, 10, own);
        assert!(!is_lost(555, 55) && !is_lost(555, 525) && !is_lost(552, 557));
        assert!(is_lost(555, 200) && is_lost(900, 200) && is_lost(200, 201));
    }
}
