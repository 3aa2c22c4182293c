//! Which servers a client trusts, judged by the payments that they finish.
//!
//! Each wallet has its own random order of servers, so a lost server's wallets spread over all the
//! others. A server that fails calls which another then answers, or is clearly slower than the
//! best, is left for a rest. It then wins its wallets back a few at a time.
//!
//! Servers work off an outage's backlog unevenly, so no slowness counts against one until that is done.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use tally_health::{Health, Margin, Policy, Rest};
use tally_timing::{
    HICCUP, PROOF, READING_LIFE, REGION_ROUND_TRIP, RETRY_PAUSE, SLOWEST_ANSWER, STALL,
};

/// What the servers take over a calm payment: its proof, and the wait for its block.
pub(crate) const CALM_PAYMENT: Duration = PROOF.saturating_add(Duration::from_millis(125));
/// A payment that has been held this long is worth a second proof, if the delay is its server's own.
pub(crate) const OVERDUE: Duration = CALM_PAYMENT.saturating_mul(2);
/// A well gateway answers by this time whatever the delay, if only with "accepted".
pub(crate) const UNANSWERED: Duration = tally_api::ACCEPT_AFTER.saturating_add(HICCUP);
/// No delay of the other servers keeps a payment at one for longer.
pub(crate) const LONGEST_SHARED_WAIT: Duration = Duration::from_secs(5);
/// Payments that take longer at most servers show that the ledger or the pool is late.
const LATE_FOR_ALL: Duration = CALM_PAYMENT.saturating_add(CALM_PAYMENT.checked_div(2).unwrap());

/// How long a payment is held before it is worth a copy, where another server `takes` so long.
pub(crate) fn patience_beside(takes: Duration) -> Duration {
    LONGEST_SHARED_WAIT.min(2 * takes)
}

/// A verdict on speed needs this many payments, or half as many while wallets are coming back.
const WINDOW_PAYMENTS: usize = 16;
/// And this long, so that it spans whole blocks.
const WINDOW: Duration = Duration::from_millis(250);
/// Bounds a window's memory. Further payments add nothing to its median.
const MOST_PAYMENTS: usize = 4096;
/// Most of a payment's time is the same everywhere, so a small part more is clearly slower.
const SLOWER: Margin = Margin {
    eighths: 9,
    slack: HICCUP.checked_div(5).unwrap(),
};
/// For the age of the newest payment that a server has finished, against another's.
const BEHIND: Margin = Margin::twice_plus(Duration::ZERO);

/// For a client that carries many wallets, and so can try a server again at little cost.
pub(crate) const SHORT_RESTS: Policy = Policy {
    slow_after: WINDOW.saturating_mul(2),
    first_rest: RETRY_PAUSE.checked_div(2).unwrap(),
    longest_rest: RETRY_PAUSE.saturating_mul(8),
};
/// For a phone, which loses nothing by staying away and a hedge by each early return.
pub(crate) const LONG_RESTS: Policy = Policy {
    first_rest: Duration::from_secs(300),
    longest_rest: Duration::from_secs(3600),
    ..SHORT_RESTS
};
/// After its rest a server gets one in `2^DOUBLINGS` of its wallets, and twice as many each step.
const DOUBLINGS: u32 = 6;
const STEP: Duration = SHORT_RESTS.first_rest;

/// A server that has refused a call is the last choice for a retry for this long.
const REFUSAL_LIFE: Duration = tally_timing::RESTART.saturating_mul(6);

/// How long servers take to answer the calls that an outage has held up.
const BACKLOG_LASTS: Duration = Duration::from_secs(5);

/// Its times are since the Unix epoch, so that a phone can store its rests.
pub(crate) struct Ranking {
    policy: Policy,
    servers: Records,
    /// When the first payment since the last receipt was sent, and how many have been.
    unpaid: Option<(Duration, usize)>,
    backlog_until: Duration,
}

/// A phone meets few of its gateways, so a record is made when it is first written.
struct Records {
    met: Vec<Option<Box<Record>>>,
    blank: Record,
}

impl Records {
    fn len(&self) -> usize {
        self.met.len()
    }

    fn iter(&self) -> impl Iterator<Item = &Record> {
        (0..self.len()).map(|server| &self[server])
    }
}

impl Index<usize> for Records {
    type Output = Record;

    fn index(&self, server: usize) -> &Record {
        self.met[server].as_deref().unwrap_or(&self.blank)
    }
}

impl IndexMut<usize> for Records {
    fn index_mut(&mut self, server: usize) -> &mut Record {
        self.met[server].get_or_insert_default()
    }
}

#[derive(Default)]
struct Record {
    health: Health<Duration>,
    window_start: Option<Duration>,
    waits: Vec<Duration>,
    /// When the last window ended, and its median beyond the distance.
    usual: Option<(Duration, Duration)>,
    paid_at: Duration,
    /// What its distance from the log adds to a payment, by its own word.
    distance: Duration,
    /// When the newest payment that it has finished was sent.
    reached: Duration,
    /// When it last finished a payment or was seen to hold an overdue one, and what that had taken.
    latest: Option<(Duration, Duration)>,
    /// Since when it has held payments well older than those that another has finished.
    behind_since: Option<Duration>,
    refused_at: Option<Duration>,
    /// When it last shed a payment.
    full_at: Option<Duration>,
}

impl Record {
    /// A wallet whose draw is below this uses the server.
    fn share(&self, now: Duration) -> u64 {
        match self.health.rest.map(|rest| now.checked_sub(rest.until)) {
            None => u64::MAX,
            Some(None) => 0,
            Some(Some(back)) => {
                u64::MAX >> DOUBLINGS.saturating_sub(back.div_duration_f32(STEP) as u32)
            }
        }
    }

    fn is_trusted(&self, now: Duration) -> bool {
        self.share(now) == u64::MAX
    }

    fn leave(&mut self, now: Duration, policy: &Policy) {
        // Its other calls fail for a while yet, which says nothing new.
        if !self.health.is_resting(now) {
            self.health.fail(now, policy);
            let kept = (self.health.rest, self.refused_at);
            *self = Self::default();
            (self.health.rest, self.refused_at) = kept;
        }
    }
}

impl Ranking {
    /// It takes each server's last rest.
    pub fn new(now: Duration, policy: Policy, rests: Vec<Option<Rest<Duration>>>) -> Self {
        let record = |rest: Option<Rest<Duration>>| {
            // One that ends later was stored under a wrong clock.
            let rest = rest.filter(|it| it.until <= now + policy.longest_rest)?;
            let mut record = Box::<Record>::default();
            record.health.rest = Some(rest);
            Some(record)
        };
        Self {
            policy,
            servers: Records {
                met: rests.into_iter().map(record).collect(),
                blank: Record::default(),
            },
            unpaid: None,
            backlog_until: Duration::ZERO,
        }
    }

    pub fn handle_payment(&mut self, now: Duration) {
        self.unpaid.get_or_insert((now, 0)).1 += 1;
    }

    /// From any server, for any call.
    pub fn handle_receipt(&mut self, now: Duration) {
        if self.is_stalled(now) {
            self.backlog_until = now + BACKLOG_LASTS;
        }
        self.unpaid = None;
    }

    /// No server is excused more than the way to the leader and on to a majority can take.
    pub fn handle_distance(&mut self, server: usize, distance: Duration) {
        self.servers[server].distance = distance.min(2 * REGION_ROUND_TRIP);
    }

    /// No server finishes payments, or they have only just begun to again.
    pub fn is_in_outage(&self, now: Duration) -> bool {
        self.is_stalled(now) || now < self.backlog_until
    }

    /// One server's fault would be over by now, since its payments would have been copied.
    fn is_stalled(&self, now: Duration) -> bool {
        (self.unpaid).is_some_and(|(since, count)| count >= WINDOW_PAYMENTS && now >= since + STALL)
    }

    /// Whether to copy the reads that a live `server` holds.
    pub fn reads_should_leave(&self, now: Duration, server: usize) -> bool {
        self.is_resting(now, server) && !self.is_in_outage(now)
    }

    pub fn rests(&self) -> impl Iterator<Item = Option<Rest<Duration>>> {
        self.servers.iter().map(|it| it.health.rest)
    }

    pub fn is_resting(&self, now: Duration, server: usize) -> bool {
        self.servers[server].health.is_resting(now)
    }

    /// The order in which `wallet` tries the servers. Given each one's zone, it avoids those of
    /// failed servers, and goes round the zones.
    pub fn order(&self, now: Duration, wallet: u64, zones: Option<&[usize]>) -> Vec<usize> {
        let (wallet, count) = (mix(wallet), self.servers.len());
        let draw = |server: usize| {
            let place = mix(wallet ^ server as u64);
            (mix(place) > self.servers[server].share(now), place, server)
        };
        let mut order = Vec::from_iter((0..count).map(draw));
        order.sort_unstable();
        if let Some(zones) = zones {
            let mut taken = vec![0; count];
            (order.iter().filter(|it| it.0)).for_each(|it| taken[zones[it.2]] = count as u64);
            for (_, turn, server) in &mut order {
                taken[zones[*server]] += 1;
                *turn = taken[zones[*server]];
            }
            order.sort_by_key(|&(is_out, turn, _)| (is_out, turn));
        }
        order.into_iter().map(|it| it.2).collect()
    }

    /// A small payment got its receipt from `server`.
    pub fn paid(&mut self, now: Duration, server: usize, wait: Duration) {
        let record = &mut self.servers[server];
        (record.paid_at, record.reached) = (now, record.reached.max(now.saturating_sub(wait)));
        record.latest = Some((now, wait));
        if wait < OVERDUE {
            record.behind_since = None;
        }
        if !self.is_in_outage(now) {
            self.add(now, server, wait);
        }
    }

    /// `server` could not serve a call, and sent it on.
    pub fn refused(&mut self, now: Duration, server: usize) {
        self.servers[server].refused_at = Some(now);
    }

    pub fn handle_shed_payment(&mut self, now: Duration, server: usize) {
        self.servers[server].full_at = Some(now);
    }

    /// Every other server sheds payments. To send them more would only add to their refusals.
    fn others_are_full(&self, now: Duration, server: usize) -> bool {
        let is_full = |it: &Record| it.full_at.is_some_and(|at| now < at + READING_LIFE);
        let mut servers = self.servers.iter().enumerate();
        self.servers.len() > 1 && servers.all(|(index, it)| index == server || is_full(it))
    }

    pub fn refused_at(&self, now: Duration, server: usize) -> Option<Duration> {
        (self.servers[server].refused_at).filter(|&at| now < at + REFUSAL_LIFE)
    }

    /// `winner` answered a call that `server` had failed or kept waiting.
    pub fn lost(&mut self, now: Duration, server: usize, winner: usize) {
        if self.is_in_outage(now) {
            return;
        }
        let record = &mut self.servers[server];
        // One hiccup must not move a busy server's whole load.
        if record.usual.is_some() && now < record.paid_at + READING_LIFE {
            self.add(now, server, SLOWEST_ANSWER);
        } else {
            record.leave(now, &self.policy);
        }
        if !self.servers.iter().any(|it| it.share(now) > 0) {
            self.servers[winner].health.recall(now);
        }
    }

    /// Whether to copy a payment that `server` has `held` for longer than [`OVERDUE`], beyond the
    /// round trip. `shared_delay` is what gateways say that all of them add.
    pub fn is_worth_a_copy(
        &mut self,
        now: Duration,
        server: usize,
        held: Duration,
        shared_delay: Option<Duration>,
    ) -> bool {
        let lag = |record: &Record| now.saturating_sub(record.reached);
        let own = lag(&self.servers[server]).min(held);
        // Among many servers one is always quick by chance, and the copy would not go to that one.
        let elsewhere = (self.takes_elsewhere(now, server)).filter(|it| *it > LATE_FOR_ALL);
        let is_shared = elsewhere.is_some_and(|it| held < patience_beside(it));
        let is_behind = !(is_shared || self.is_in_outage(now))
            && BEHIND.is_exceeded(own, self.servers.iter().map(lag));
        let can_spare = self.can_spare(now, server);
        let record = &mut self.servers[server];
        record.latest = Some((now, held));
        record.behind_since = is_behind.then(|| record.behind_since.unwrap_or(now));
        // As a stall of the ledger ends, one server may finish its payments a block before another.
        if can_spare && record.behind_since.is_some_and(|it| now >= it + WINDOW) {
            record.leave(now, &self.policy);
        }
        let limit = shared_delay.map_or(UNANSWERED, |it| UNANSWERED.min(OVERDUE + it));
        (is_behind || held >= limit) && !is_shared && !self.others_are_full(now, server)
    }

    /// The median of what payments have lately taken at the other servers.
    fn takes_elsewhere(&self, now: Duration, server: usize) -> Option<Duration> {
        let others = self.servers.iter().enumerate().filter(|it| it.0 != server);
        let latest = others.filter_map(|it| it.1.latest.filter(|it| now < it.0 + READING_LIFE));
        let mut times = Vec::from_iter(latest.map(|it| it.1));
        let middle = times.len().checked_sub(1)? / 2;
        Some(*times.select_nth_unstable(middle).1)
    }

    /// Half of the servers always stay in use.
    fn can_spare(&self, now: Duration, server: usize) -> bool {
        let trusted = self.servers.iter().filter(|it| it.is_trusted(now)).count();
        2 * trusted.saturating_sub(1) >= self.servers.len() && !self.others_are_full(now, server)
    }

    fn add(&mut self, now: Duration, server: usize, wait: Duration) {
        let record = &mut self.servers[server];
        // A call that was sent before its rest ended says nothing new.
        if (record.health.rest).is_some_and(|rest| now < rest.until + wait) {
            return;
        }
        let start = *record.window_start.get_or_insert(now);
        if record.waits.len() < MOST_PAYMENTS {
            record.waits.push(wait.saturating_sub(record.distance));
        }
        let returning = !record.is_trusted(now);
        if record.waits.len() < WINDOW_PAYMENTS >> u8::from(returning) || now < start + WINDOW {
            return;
        }
        record.waits.sort_unstable();
        let [quick, median] = [4, 2].map(|part| record.waits[record.waits.len() / part]);
        record.waits.clear();
        (record.window_start, record.usual) = (None, Some((now, median)));

        // Only what the others met meanwhile counts, or a rise for all would look like this one's.
        let others = self.servers.iter().filter_map(|it| it.usual);
        let others = others.filter(|&(ended, _)| ended >= start).map(|it| it.1);
        // Even its quickest quarter must be slow. As a general delay ends, quick and slow payments
        // finish together, and a median falls on either side by chance.
        let distance = self.servers[server].distance;
        let is_worse = SLOWER.is_exceeded(quick + distance, others.map(|it| it + distance));
        let can_spare = self.can_spare(now, server);
        let record = &mut self.servers[server];
        let is_slow = (record.health.evidence).observe(&self.policy, is_worse, WINDOW);
        if (is_worse && returning) || (is_slow && can_spare) {
            record.leave(now, &self.policy);
        }
    }
}

/// SplitMix64's finalizer. A wallet's order must be the same in every process.
fn mix(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ (number >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ (number >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ (number >> 31)
}

#[cfg(test)]
mod tests;
