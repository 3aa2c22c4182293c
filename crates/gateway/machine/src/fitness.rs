//! Whether wallets would do better at another gateway.
//!
//! A gateway sends them away only on evidence that the fault is its own. When all are slow, or the
//! ledger is down, it keeps them and they wait.

use std::time::{Duration, Instant};

use smart_default::SmartDefault;
use tally_api::{Cause, Refusal};
use tally_health::Health;
use tally_pool_link::Outlook;
use tally_timing::STALL;

use crate::limits::{
    BLOCKS_AHEAD, GATEWAY_MARGIN, GATEWAY_POLICY, LONGEST_BLOCK, LONGEST_COMMIT, LONGEST_PROBATION,
    PROVERS_COME_WITHIN, SENDING_AWAY_STEP, SILENCE, TICK,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("this gateway has had no block yet")]
    Starting,
    #[error("this gateway is stopping")]
    Draining,
    #[error("this gateway's key is revoked")]
    Revoked,
    #[error("this gateway is cut off from the ledger")]
    CutOff,
    #[error("this gateway cannot get transactions stored, and others can")]
    NotStoring,
    #[error("this gateway or its link is much slower than another")]
    Slow,
}

impl Unfit {
    pub(crate) fn affects_reads(self) -> bool {
        matches!(self, Self::Draining | Self::CutOff | Self::Slow)
    }

    pub(crate) fn refusal(self) -> Refusal {
        Refusal::new(Cause::Unavailable, self)
    }
}

/// Why payments are not completing, whoever is at fault. The first that applies is named.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("no blocks are coming")]
    NoBlocks,
    #[error("the leader is storing no transactions")]
    NotStored,
    #[error("no prover can be reached")]
    NoProvers,
    #[error("transactions are waiting, and none commits")]
    NoReceipts,
}

impl Trouble {
    /// No transaction can commit through this gateway, whoever proves it.
    pub fn is_the_ledgers(self) -> bool {
        matches!(self, Self::NoBlocks | Self::NotStored)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PoolReach {
    Reached,
    /// No gateway reaches a prover, so jobs wait where they are.
    LostByAll,
    LostHere,
}

/// What the other parts of the gateway see.
pub(crate) struct Signs {
    /// The tip's height, and when the next block is overdue.
    pub tip: Option<(u64, Instant)>,
    pub tip_came: Option<Instant>,
    pub is_revoked: bool,
    pub any_replica_serves: bool,
    pub reaches_most_replicas: bool,
    /// Between two blocks, unless there is an outage.
    pub longest_gap: Duration,
    pub delay: Duration,
    pub stuck_since: Option<Instant>,
    pub log_answers: bool,
    pub fruitless_since: Option<Instant>,
}

#[derive(SmartDefault)]
pub(crate) struct Fitness {
    #[default(Some(Unfit::Starting))]
    unfit: Option<Unfit>,
    unfit_since: Option<Instant>,
    is_draining: bool,
    health: Health<Instant>,
    /// The best other gateway's delay, and when it was heard.
    others: Option<(Duration, Instant)>,
    pool: Outlook,
    /// Since when no prover, and no dispatcher, has been within reach.
    no_provers_since: Option<Instant>,
    no_pool_since: Option<Instant>,
    /// When it went from reaching most dispatchers to reaching fewer, if it still does.
    lost_most_at: Option<Instant>,
    /// The leader's last word on whether another gateway reaches a prover, and when that came.
    others_reach_pool: Option<(bool, Instant)>,
    /// Since when another gateway has reached a prover, and this one none.
    proverless_alone_since: Option<Instant>,
    /// The tip's height, and since when the pool has known a later block.
    behind_pool: Option<(u64, Instant)>,
    /// The chain's, as last heard.
    height: Option<u64>,
    /// The first and the latest of a run of blocks while no replica served it, with most out of reach.
    left_behind: Option<[Instant; 2]>,
    /// Since when payments have come that this gateway could not take or have proved.
    failing_since: Option<Instant>,
    /// The first and the latest block with others' transactions while this gateway stored none.
    passed_over: Option<[Instant; 2]>,
}

impl Fitness {
    pub fn unfit(&self) -> Option<Unfit> {
        self.unfit
    }

    /// Why to send away a caller with this random `draw`. Those with the lowest go first.
    pub fn sends_away(&self, now: Instant, draw: u8) -> Option<Unfit> {
        let steps = (now - self.unfit_since.unwrap_or(now)).div_duration_f32(SENDING_AWAY_STEP);
        let last_to_go = u8::MAX >> 3u32.saturating_sub(steps as u32);
        self.unfit
            .filter(|it| *it != Unfit::Slow || draw <= last_to_go)
    }

    /// Otherwise the leader has other gateways adopt its reservations.
    pub fn can_finish_jobs(&self, now: Instant) -> bool {
        self.has_pool(now) && matches!(self.unfit, None | Some(Unfit::Slow))
    }

    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    /// Most dispatchers answer. If none of them has a later block, then nobody has, and no caller
    /// would do better at another gateway.
    pub fn reaches_most_dispatchers(&self) -> bool {
        self.pool.reaches_most
    }

    /// `None` means that no other gateway takes wallets, so this one must. Only fresh word shows that
    /// the others are spared, so this is where a rest begins.
    pub fn hear_of_others(&mut self, now: Instant, best: Option<Duration>, own: Duration) {
        let last = std::mem::replace(&mut self.others, best.map(|best| (best, now)));
        if best.is_none() {
            return self.health.recall(now);
        }
        let span = last.map_or(Duration::ZERO, |(_, heard)| (now - heard).min(3 * TICK));
        let is_worse = GATEWAY_MARGIN.is_exceeded(own, best);
        self.health.observe(now, &GATEWAY_POLICY, is_worse, span);
    }

    pub fn pool_is(&mut self, now: Instant, outlook: Outlook) {
        let since = |since: Option<Instant>| since.unwrap_or(now);
        self.no_provers_since = (outlook.wait.is_none()).then(|| since(self.no_provers_since));
        self.no_pool_since = (outlook.height.is_none()).then(|| since(self.no_pool_since));
        let lost_most_at = self.lost_most_at.or(self.pool.reaches_most.then_some(now));
        self.lost_most_at = lost_most_at.filter(|_| !outlook.reaches_most);
        self.pool = outlook;
    }

    /// `None` means that there is no other gateway.
    pub fn hear_of_pool(&mut self, now: Instant, others_reach_it: Option<bool>) {
        self.others_reach_pool = others_reach_it.map(|it| (it, now));
    }

    fn others_reach_pool(&self, now: Instant) -> Option<bool> {
        let fresh = self.others_reach_pool.filter(|it| now < it.1 + STALL);
        fresh.map(|(they_do, _)| they_do)
    }

    /// A pool with no prover at all is no gateway's fault.
    pub fn compare_pools(&mut self, now: Instant) {
        let is_alone = self.others_reach_pool(now) == Some(true) && self.no_provers_since.is_some();
        self.proverless_alone_since = is_alone.then(|| self.proverless_alone_since.unwrap_or(now));
    }

    pub fn pool_reach(&self, now: Instant) -> PoolReach {
        let is_passed_over =
            (self.proverless_alone_since).is_some_and(|it| now + TICK >= it + SILENCE);
        match self.has_pool(now) {
            true => PoolReach::Reached,
            false if self.others_reach_pool(now).is_some() && !is_passed_over => {
                PoolReach::LostByAll
            }
            false => PoolReach::LostHere,
        }
    }

    /// A start or a failover is over before this turns false.
    fn has_pool(&self, now: Instant) -> bool {
        self.no_pool_since.is_none_or(|since| now < since + SILENCE)
            && (self.proverless_alone_since).is_none_or(|since| now < since + PROVERS_COME_WITHIN)
    }

    pub fn payment_came(&mut self, now: Instant, needs_pool: bool) {
        if self.unfit.is_some() || (needs_pool && self.no_provers_since.is_some()) {
            self.failing_since.get_or_insert(now);
        }
    }

    /// How long payments have been waiting or turned away with none completing.
    pub fn stuck_for(&self, now: Instant, signs: &Signs) -> Duration {
        let since = self.failing_since.into_iter().chain(signs.fruitless_since);
        since.min().map_or(Duration::ZERO, |since| now - since)
    }

    pub fn pool_slots(&self) -> u64 {
        self.pool.slots
    }

    pub fn pool_wait(&self) -> Duration {
        self.pool.wait.unwrap_or(Duration::MAX)
    }

    pub fn block_came(&mut self, now: Instant, has_others: bool, stuck_since: Option<Instant>) {
        self.forget_if_stored(stuck_since);
        if has_others && stuck_since.is_some() {
            self.passed_over.get_or_insert([now; 2])[1] = now;
        }
    }

    fn forget_if_stored(&mut self, stuck_since: Option<Instant>) {
        (self.passed_over).take_if(|[first, _]| stuck_since.is_none_or(|since| since > *first));
    }

    /// Blocks that go on while it reaches no replica show that the fault is its own. They may come
    /// from a mirror. Before its first block it goes by the dispatchers'.
    fn is_left_behind(&mut self, now: Instant, signs: &Signs) -> bool {
        let has_replicas = signs.any_replica_serves || signs.reaches_most_replicas;
        let height = signs.tip.map(|(height, _)| height).or(self.pool.height);
        // A block may also come just after an outage begins, or just before a probe shows its end.
        (self.left_behind).take_if(|[_, last]| has_replicas || now > *last + signs.longest_gap);
        if std::mem::replace(&mut self.height, height) < height && !has_replicas {
            self.left_behind.get_or_insert([now; 2])[1] = now;
        }
        (self.left_behind).is_some_and(|[first, last]| last > first + signs.longest_gap)
    }

    /// Returns the reason if the gateway has just become unfit, or has a new reason.
    pub fn judge(&mut self, now: Instant, signs: &Signs) -> Option<Unfit> {
        let others = (self.others).filter(|(_, heard)| now < *heard + LONGEST_PROBATION);
        let is_worse = GATEWAY_MARGIN.is_exceeded(signs.delay, others.map(|(best, _)| best));
        if is_worse && self.health.is_resting(now) {
            self.health.fail(now, &GATEWAY_POLICY);
        }
        self.forget_if_stored(signs.stuck_since);
        // Nobody stores anything between the last block before an outage and the first after it.
        (self.passed_over).take_if(|_| signs.tip.is_some_and(|(_, overdue)| now > overdue));
        let is_cut_off = signs.tip.is_some_and(|(height, overdue)| {
            // A zone that is cut off keeps its own dispatchers, and loses the rest with the blocks.
            let lost_most_then = (self.lost_most_at.zip(signs.tip_came))
                .is_some_and(|(lost, came)| lost.max(came) - lost.min(came) < 2 * STALL);
            let is_alone = self.pool.height.is_none() || lost_most_then;
            let reaches_nobody = !signs.any_replica_serves && is_alone;
            let behind = self.behind_pool.filter(|(then, _)| *then == height);
            self.behind_pool =
                behind.or((self.pool.height > Some(height)).then_some((height, now)));
            // The blocks after an outage are overdue and large, and the pool gets only their headers.
            let has_had_time = self.behind_pool.is_some_and(|(_, since)| {
                let is_after_outage = since > overdue && signs.any_replica_serves;
                now >= since + SILENCE && (!is_after_outage || now >= since + LONGEST_BLOCK)
            });
            let pool_is_ahead = has_had_time && self.pool.height > Some(height + BLOCKS_AHEAD / 2);
            now > overdue && (reaches_nobody || pool_is_ahead)
        });
        // A log that works off a backlog stores each gateway's part in turn.
        let patience = if signs.log_answers {
            LONGEST_COMMIT
        } else {
            SILENCE
        };
        let is_passed_over = self.passed_over.is_some_and(|[first, last]| {
            last >= first + patience || self.unfit == Some(Unfit::NotStoring)
        });
        let reasons = [
            (self.is_draining, Unfit::Draining),
            (self.is_left_behind(now, signs), Unfit::CutOff),
            (signs.tip.is_none(), Unfit::Starting),
            (is_cut_off, Unfit::CutOff),
            (self.health.is_resting(now), Unfit::Slow),
            (signs.is_revoked, Unfit::Revoked),
            (is_passed_over, Unfit::NotStoring),
        ];
        let unfit = reasons
            .into_iter()
            .find_map(|(applies, why)| applies.then_some(why));
        if unfit.is_none() && self.no_provers_since.is_none() {
            self.failing_since = None;
        }
        let before = std::mem::replace(&mut self.unfit, unfit);
        if unfit != before {
            self.unfit_since = unfit.map(|_| now);
        }
        unfit.filter(|_| unfit != before)
    }

    pub fn trouble(&self, now: Instant, signs: &Signs) -> Option<(Trouble, Duration)> {
        let causes = [
            (
                Trouble::NoBlocks,
                signs.tip.map(|(_, overdue)| overdue),
                Duration::ZERO,
            ),
            (Trouble::NotStored, signs.stuck_since, STALL),
            (Trouble::NoProvers, self.no_provers_since, STALL),
            (Trouble::NoReceipts, signs.fruitless_since, 2 * STALL),
        ];
        causes.into_iter().find_map(|(trouble, since, grace)| {
            let lasted = now.duration_since(since?);
            (lasted > grace).then_some((trouble, lasted))
        })
    }
}
