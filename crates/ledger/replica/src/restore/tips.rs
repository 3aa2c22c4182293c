//! While the replica serves: gives the notary tips, and compares its history with the notary's.
//!
//! No payment waits for any of it. The leader's tips have a task to themselves, so that a slow store's
//! other calls leave no gap between them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Error, Result};
use tally_consensus::Consensus;
use tally_node::metrics::{self, Gauge};
use tally_recovery::{Problem, RETIRED, Tip, Visit};
use tally_timing::RESTART;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::Restore;
use crate::{driver::Driver, duty::Duty};

/// So much can be rolled back unnoticed, beside the time that a write takes.
pub const LEADER_WRITES_EVERY: Duration = Duration::from_secs(1);
/// Every replica then adds its tip too, in case the leader alone is cut off from the notary.
pub const VISIT_EVERY: Duration = Duration::from_secs(10);
/// A block that has waited this long for the notary is an alarm.
const LONGEST_GAP: Duration = LEADER_WRITES_EVERY.saturating_mul(5);
/// A visit makes some twenty calls.
pub const LONGEST_VISIT: Duration = VISIT_EVERY.saturating_mul(3);
/// In a move of the notary, the replicas restart in turn, and use the retired place until they do.
const LONGEST_MOVE: Duration = RESTART.saturating_mul(30);

pub struct Health {
    tips: Duty,
    visits: Duty,
    /// When it is an alarm that the notary is retired.
    retired_until: Option<Instant>,
    /// The last visit missed a tip that a peer had written.
    is_unshared: bool,
    pub unretired: Option<String>,
}

impl Health {
    pub fn new() -> Self {
        Self {
            tips: Duty::within(LONGEST_GAP),
            visits: Duty::within(LONGEST_VISIT),
            retired_until: None,
            is_unshared: false,
            unretired: None,
        }
    }

    pub fn problem(&self, now: Instant) -> Option<Problem> {
        let is_left_behind = self.retired_until.is_some_and(|it| now >= it);
        let failure = self.visits.fault(now).or_else(|| self.tips.fault(now));
        (failure.or_else(|| is_left_behind.then(|| RETIRED.to_owned())))
            .map(Problem::NotNotarized)
            .or_else(|| self.is_unshared.then_some(Problem::Unshared))
            .or_else(|| self.unretired.clone().map(Problem::Unretired))
    }
}

pub struct Writer<'a> {
    restore: &'a Arc<Restore>,
    driver: &'a Driver,
    log: &'a Consensus,
    /// Those that the machine has followed the ledger to.
    tips: watch::Receiver<Arc<crate::Tip>>,
    gauge: Gauge,
}

impl<'a> Writer<'a> {
    pub fn new(
        restore: &'a Arc<Restore>,
        driver: &'a Driver,
        log: &'a Consensus,
        tips: watch::Receiver<Arc<crate::Tip>>,
    ) -> Self {
        let help = "The last block that this replica has notarized";
        let gauge = metrics::gauge("notary_height", help);
        Self {
            restore,
            driver,
            log,
            tips,
            gauge,
        }
    }

    /// It never ends.
    pub async fn run(self) -> Result<()> {
        tokio::join!(self.keep_writing(), self.keep_visiting());
        Ok(())
    }

    async fn keep_writing(&self) {
        let (mut tips, health) = (self.tips.clone(), &self.restore.health);
        let mut last = None::<(Instant, Tip)>;
        loop {
            _ = timeout(LEADER_WRITES_EVERY, tips.changed()).await;
            // Nobody else writes to a notary that is this replica's own.
            let writes = self.log.status().borrow().leading
                || self.restore.notary.0.is_own
                || self.restore.shown.borrow().writes_apart;
            let Some(tip) = self.newest().filter(|_| writes) else {
                health.lock().tips.end(Ok(()));
                last = None;
                continue;
            };
            let is_recent = |(at, last): (Instant, Tip)| {
                at.elapsed() < LEADER_WRITES_EVERY && last.position.0 == tip.position.0
            };
            if last.is_some_and(is_recent) {
                continue;
            }
            health
                .lock()
                .tips
                .begin(last.map_or_else(Instant::now, |it| it.0));
            let written = self.write_after(last.map(|it| it.1)).await;
            last = written.as_ref().ok().copied().flatten();
            let has_failed = written.is_err();
            health.lock().tips.end(written.map(drop));
            if has_failed {
                sleep(LEADER_WRITES_EVERY).await;
            }
        }
    }

    async fn write_after(&self, last: Option<Tip>) -> Result<Option<(Instant, Tip)>> {
        let is_known =
            (self.restore).ask_notary(move |it| last.map_or(Ok(false), |last| it.has_tip(&last)));
        if !is_known.await.map_err(Error::msg)? && self.compare().await?.is_none() {
            return Ok(None);
        }
        self.write().await
    }

    async fn keep_visiting(&self) {
        let (mut tips, health) = (self.tips.clone(), &self.restore.health);
        loop {
            // Also while no block comes: the leader may have stopped for what it has read there.
            if !self.restore.shown.borrow().may_serve {
                health.lock().visits.end(Ok(()));
                _ = timeout(LEADER_WRITES_EVERY, tips.changed()).await;
                continue;
            }
            health.lock().visits.begin(Instant::now());
            let visited = self.visit().await;
            let is_done = matches!(visited, Ok(true));
            health.lock().visits.end(visited.map(drop));
            sleep(if is_done {
                VISIT_EVERY
            } else {
                LEADER_WRITES_EVERY
            })
            .await;
        }
    }

    /// `false` if the replica has fallen behind or stopped serving meanwhile.
    async fn visit(&self) -> Result<bool> {
        let restore = self.restore;
        let owed = restore.tell(|it| it.notarized_by_peers()).await?;
        let Some(Visit {
            head, is_retired, ..
        }) = self.compare().await?
        else {
            return Ok(false);
        };
        let Some((_, own)) = self.write().await? else {
            return Ok(false);
        };
        // No step of a move takes a replica to a retired place.
        let has_moved = restore.tell(|it| !it.former_notaries().is_empty()).await?;
        let patience = if has_moved {
            Duration::ZERO
        } else {
            LONGEST_MOVE
        };
        let found = head.tip.filter(|it| it.chain == own.chain);
        {
            let mut health = restore.health.lock();
            health.is_unshared = found.map_or(0, |it| it.height) < owed && !restore.notary.0.is_own;
            let due = Instant::now() + patience;
            health.retired_until = is_retired.then(|| health.retired_until.unwrap_or(due));
        }
        restore.retire_the_former(false).await?;
        let pruned = restore.ask_notary(move |it| it.prune(&own)).await;
        pruned.map(|()| true).map_err(Error::msg)
    }

    /// `None` unless the notary's tip is of this replica's history. Tips of another history would
    /// push out those that show the rollback.
    async fn compare(&self) -> Result<Option<Visit>> {
        let (restore, chain) = (self.restore, self.restore.chain().0);
        let visit = restore.ask_notary(move |notary| {
            if notary.0.is_own {
                notary.adopt(chain)?;
            }
            notary.visit(chain)
        });
        let visit = visit.await.map_err(Error::msg)?;
        restore.tell(move |it| it.handle_visit(visit.head)).await?;
        let is_own = match visit.head.tip {
            Some(tip) => restore.finds(tip.into()).await?,
            None => true,
        };
        Ok(is_own.then_some(visit))
    }

    /// Returns the tip and when it was the newest, unless the replica no longer serves.
    async fn write(&self) -> Result<Option<(Instant, Tip)>> {
        let (at, Some(tip)) = (Instant::now(), self.newest()) else {
            return Ok(None);
        };
        let written = self.restore.ask_notary(move |it| it.add_tip(&tip)).await;
        written.map_err(Error::msg)?;
        self.restore.tell(move |it| it.handle_written(tip)).await?;
        self.gauge.set(tip.height as i64);
        Ok(Some((at, tip)))
    }

    /// Unless the replica does not serve, or its last block is of an earlier term.
    fn newest(&self) -> Option<Tip> {
        self.driver.serving_tip().ok()?;
        let (served, term) = (self.tips.borrow().clone(), self.log.status().borrow().term);
        let (header, close) = (
            &served.header,
            served.position.filter(|it| it.term == term)?,
        );
        Some(Tip {
            chain: self.restore.chain().0,
            height: header.height,
            hash: header.hash().0,
            clock_ms: header.clock_ms,
            position: (close.term, close.index),
            term: self.restore.shown.borrow().report.terms.get(close.term),
        })
    }
}
