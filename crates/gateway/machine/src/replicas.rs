//! Which replicas are quick and current, judged against each other by asking each for its height.

mod mirrors;

use std::time::{Duration, Instant};

use tally_api::{Answer, ReplyBody};
use tally_health::Health;
use tally_timing::{Distance, HICCUP, ZONE_ROUND_TRIP};

pub use self::mirrors::FIRST_MIRROR;
use self::mirrors::Mirrors;
use crate::limits::{LONGEST_SAMPLE, LOSS_MEMORY, PROBE_PERIOD, REPLICA_MARGIN, REPLICA_POLICY};

/// A payment's call, its proof, its batch and its block.
const PASSES: u32 = 4;

/// A gateway that adds less to a payment is far from counting as slow.
pub(crate) const CALM_DELAY: Duration = HICCUP.checked_div(4).unwrap();
/// Between probes while nothing waits and all is well. The tip then still counts as fresh.
const CALM_PERIOD: Duration = PROBE_PERIOD.saturating_mul(6);

/// What came of asking a replica for its newest header.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Probed {
    Tip {
        height: u64,
        restored_ms: u64,
    },
    /// It is up, but does not serve: it is catching up, or has lost its majority.
    Refused,
    Unreachable,
}

impl Probed {
    pub fn from_reply(reply: ReplyBody, link_is_up: bool) -> Self {
        match reply.into_response().map(|response| response.answer) {
            Ok(Answer::Header(signed)) => Self::Tip {
                height: signed.header.height,
                restored_ms: signed.header.restored_ms,
            },
            _ if link_is_up => Self::Refused,
            _ => Self::Unreachable,
        }
    }
}

struct Replica {
    /// When the next probe is due.
    due: Instant,
    sent: Instant,
    /// The highest height known when the open probe left.
    expected: Option<u64>,
    last: Probed,
    /// When the last answer's probe left.
    asked: Instant,
    delay: Duration,
    /// It stays zero in the gateway's own zone.
    distance: Distance,
    /// Blocks that it lacked at its last answer, summed while it keeps lacking some.
    lag: u64,
    /// At present it is current, and about as quick as the best.
    is_well: bool,
    health: Health<Instant>,
    last_sample: Duration,
    /// When a probe last took far longer than the one before, as when a packet is lost.
    last_spike: Option<Instant>,
}

impl Replica {
    fn new(now: Instant) -> Self {
        Self {
            due: now,
            sent: now,
            expected: None,
            last: Probed::Unreachable,
            asked: now,
            delay: Duration::ZERO,
            distance: Distance::default(),
            lag: 0,
            is_well: false,
            health: Health::default(),
            last_sample: LONGEST_SAMPLE,
            last_spike: None,
        }
    }

    /// It should have had block `expected`. Returns how much longer this probe took than the last.
    fn end_probe(&mut self, now: Instant, probed: Probed, expected: u64) -> Duration {
        let sample = now.duration_since(self.sent).min(LONGEST_SAMPLE);
        self.delay = match (self.last, probed) {
            (_, Probed::Unreachable) => LONGEST_SAMPLE,
            (Probed::Unreachable, _) => sample,
            _ => (self.delay * 3 + sample) / 4,
        };
        let rise = sample.saturating_sub(std::mem::replace(&mut self.last_sample, sample));
        self.lag = match probed {
            Probed::Tip { height, .. } if height < expected => {
                self.lag.saturating_add(expected - height)
            }
            _ => 0,
        };
        (self.last, self.asked) = (probed, self.sent);
        self.due = now.max(self.due + PROBE_PERIOD);
        rise
    }

    fn height(&self) -> Option<u64> {
        match self.last {
            Probed::Tip { height, .. } => Some(height),
            _ => None,
        }
    }

    fn delay_at(&self, now: Instant) -> Duration {
        let unanswered = self.expected.map(|_| now.duration_since(self.sent) / 2);
        self.delay.max(unanswered.unwrap_or_default())
    }

    fn slowness(&self, now: Instant) -> Duration {
        self.distance.excess(self.delay_at(now))
    }

    /// By the last probe alone, or by the open one once that has taken longer.
    fn latest_round_trip(&self, now: Instant) -> Duration {
        let unanswered = self.expected.map(|_| now.duration_since(self.sent));
        self.last_sample.max(unanswered.unwrap_or_default())
    }

    /// One block once is only a race with the others.
    fn is_current(&self) -> bool {
        self.height().is_some() && self.lag < 2
    }
}

#[derive(Default)]
pub(crate) struct Replicas {
    all: Vec<Replica>,
    mirrors: Mirrors,
    /// Those to use, best first. Empty only if none serves.
    usable: Vec<usize>,
    in_zone: Vec<usize>,
    /// Where reads go: the closest usable ones, but for a [spared](Self::spared) leader.
    nearest: Vec<usize>,
    /// A feed costs little and every receipt waits for it, so the leader is better than a far replica.
    for_feeds: Vec<usize>,
    /// By the last block.
    leader: Option<usize>,
    /// What spikes add to the mean round trip, while the links to all replicas have them.
    spikes: Duration,
    is_lossy: bool,
    /// How late this gateway's own timers run.
    lateness: Duration,
}

impl Replicas {
    pub fn new(now: Instant, count: usize, in_zone: Vec<usize>) -> Self {
        let mut replicas = Self {
            in_zone,
            ..Self::default()
        };
        replicas.grow(now, count);
        replicas
    }

    /// Makes room for added replicas. One that is removed stays, as unreachable.
    pub fn grow(&mut self, now: Instant, count: usize) {
        self.all
            .extend((self.all.len()..count).map(|_| Replica::new(now)));
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn usable(&self) -> &[usize] {
        &self.usable
    }

    pub fn nearest(&self) -> &[usize] {
        &self.nearest
    }

    /// Gateway `index`'s, by an even spread.
    pub fn best_feed(&self, index: usize) -> Option<usize> {
        Some(self.for_feeds[index.checked_rem(self.for_feeds.len())?])
    }

    pub fn is_in_zone(&self, replica: usize) -> bool {
        self.in_zone.contains(&replica)
    }

    pub fn mirrors(&self) -> &Mirrors {
        &self.mirrors
    }

    pub fn set_mirrors(&mut self, now: Instant, mirrors: &[usize]) {
        self.mirrors.set(now, mirrors);
        self.judge(now);
    }

    pub fn is_usable(&self, replica: usize) -> bool {
        self.usable.contains(&replica)
    }

    /// It may still be resting from a slow probe.
    pub fn is_well(&self, replica: usize) -> bool {
        self.all[replica].is_well
    }

    pub fn leader_is(&mut self, leader: Option<u32>) {
        self.leader = leader.map(|it| it as usize).or(self.leader);
    }

    /// Every payment waits for the leader's cores and link, so it is spared reads while neighbours serve
    /// that no majority needs. That holds through their slow spells, when their load would slow it too.
    fn spared(&self) -> Option<usize> {
        let leader = self.leader.filter(|it| *it < self.count())?;
        let distance = |it: usize| self.all[it].distance.round_trip();
        let is_as_near = |it: usize| match self.is_in_zone(leader) {
            true => self.is_in_zone(it),
            false => distance(it) <= distance(leader) + ZONE_ROUND_TRIP,
        };
        let serving = (0..self.count()).filter(|it| self.serves(*it));
        let (neighbours, rest): (Vec<_>, _) =
            serving.partition(|it| *it != leader && is_as_near(*it));
        (!neighbours.is_empty() && 2 * rest.len() > self.count()).then_some(leader)
    }

    /// It may be behind, or have no leader, but no probe to it is overdue.
    pub fn answers(&self, now: Instant, replica: usize) -> bool {
        let it = &self.all[replica];
        self.is_reachable(replica) && it.delay_at(now) <= REPLICA_MARGIN.limit(it.delay)
    }

    pub fn latest_round_trip(&self, now: Instant, replica: usize) -> Duration {
        self.all[replica].latest_round_trip(now)
    }

    /// A new stream waits a round trip for its first answer. That is worth it if it is short, or much
    /// shorter than the old one's. When the gateway's own link turns slow, neither holds.
    pub fn is_worth_moving(&self, now: Instant, from: usize, to: usize) -> bool {
        let [old, new] = [from, to].map(|it| self.latest_round_trip(now, it));
        new <= HICCUP || old > REPLICA_MARGIN.limit(new)
    }

    pub fn serves(&self, replica: usize) -> bool {
        self.all[replica].height().is_some()
    }

    pub fn is_reachable(&self, replica: usize) -> bool {
        self.all[replica].last != Probed::Unreachable
    }

    pub fn reachable(&self) -> usize {
        (0..self.count())
            .filter(|it| self.is_reachable(*it))
            .count()
    }

    /// After a restore, heights from before it say nothing.
    pub fn forget_heights(&mut self) {
        for replica in &mut self.all {
            replica.expected = replica.expected.map(|_| 0);
            if replica.height().is_some() {
                (replica.last, replica.lag) = (Probed::Refused, 0);
            }
        }
        self.usable.clear();
        self.nearest.clear();
        self.for_feeds.clear();
    }

    pub fn highest(&self) -> Option<u64> {
        self.all.iter().filter_map(Replica::height).max()
    }

    /// What this gateway and its link add to a payment: its least delay to a replica, and
    /// its own lateness and its link's losses each time that the payment passes through it.
    /// Losses count double, since they fall on a few payments and so make the slowest waits.
    pub fn own_delay(&self) -> Duration {
        let losses = 2 * self.spikes * u32::from(self.is_lossy);
        self.least_delay() + PASSES * (self.lateness + losses)
    }

    /// Beyond that replica's distance. Losing the near one leaves a gateway no worse than its wallets'
    /// way to another region would.
    pub fn least_delay(&self) -> Duration {
        let delays = self.all.iter().map(|it| it.distance.excess(it.delay));
        delays.min().unwrap_or_default()
    }

    /// About what distance alone adds to storing a batch that goes to `replica`: the way there, and
    /// from there to a majority, which is taken to be as far as the farthest is from here.
    pub fn distance_to_log(&self, replica: usize) -> Duration {
        let reachable = self.all.iter().filter(|it| it.last != Probed::Unreachable);
        let farthest = reachable.map(|it| it.distance.round_trip()).max();
        self.all[replica].distance.round_trip() + farthest.unwrap_or_default()
    }

    /// A round trip, as this gateway lives it.
    pub fn delay_to(&self, replica: usize) -> Duration {
        self.all[replica].delay + self.lateness
    }

    /// The latest time at which a current replica was no further than `height`.
    pub fn confirmed(&self, height: u64) -> Option<Instant> {
        let confirms = |it: &&Replica| it.is_current() && it.height() <= Some(height);
        self.all.iter().filter(confirms).map(|it| it.asked).max()
    }

    /// Since when every replica has been asked, and none that answered was past `height`.
    pub fn none_ahead(&self, now: Instant, height: u64) -> Option<Instant> {
        let since = |it: &Replica| match it.last {
            Probed::Unreachable => Some(now),
            _ => (it.height() <= Some(height)).then_some(it.asked),
        };
        self.all.iter().map(since).min()?
    }

    /// Call it every tick, with whether anything waits for a replica.
    pub fn set_busy(&mut self, now: Instant, is_busy: bool) {
        let may_be_lossy =
            |it: &Replica| it.last_spike.is_some_and(|at| now < at + 2 * LOSS_MEMORY);
        let is_calm =
            !is_busy && self.own_delay() < CALM_DELAY && !self.all.iter().any(may_be_lossy);
        let soon = now + Duration::from_millis(1);
        for it in self.all.iter_mut().chain(self.mirrors.all.values_mut()) {
            it.due = match is_calm && it.is_current() && !it.health.is_resting(now) {
                true => it.due.max(it.sent + CALM_PERIOD),
                false => it.due.min(soon.max(it.sent + PROBE_PERIOD)),
            };
        }
    }

    pub fn next_probe(&self) -> Option<Instant> {
        let idle = self
            .all
            .iter()
            .chain(self.mirrors.all.values())
            .filter(|it| it.expected.is_none());
        idle.map(|it| it.due).min()
    }

    /// A replica or mirror that is to be asked now.
    pub fn start_probe(&mut self, now: Instant, tip: u64) -> Option<usize> {
        let is_due = |it: &Replica| it.expected.is_none() && it.due <= now;
        let highest = tip.max(self.highest().unwrap_or(0));
        if let Some((server, mirror)) = self.mirrors.all.iter_mut().find(|it| is_due(it.1)) {
            // A mirror begins on a block only once a replica has finished it.
            (mirror.expected, mirror.sent) = (Some(highest.saturating_sub(1)), now);
            return Some(*server);
        }
        let index = self.all.iter().position(is_due)?;
        self.all[index].expected = Some(highest);
        self.all[index].sent = now;
        let (late, weight) = (
            (now - self.all[index].due).min(HICCUP),
            4 * self.count() as u32,
        );
        self.lateness = (self.lateness * (weight - 1) + late) / weight;
        Some(index)
    }

    pub fn end_probe(&mut self, now: Instant, index: usize, probed: Probed) {
        if index >= FIRST_MIRROR {
            if let Some(mirror) = self.mirrors.all.get_mut(&index)
                && let Some(expected) = mirror.expected.take()
            {
                mirror.end_probe(now, probed, expected);
            }
            return self.judge(now);
        }
        let weight = self.count() as u32 * LOSS_MEMORY.div_duration_f32(PROBE_PERIOD) as u32;
        let replica = &mut self.all[index];
        let Some(expected) = replica.expected.take() else {
            return;
        };
        let rise = replica.end_probe(now, probed, expected);
        if probed != Probed::Unreachable && !self.in_zone.contains(&index) {
            replica.distance.observe(replica.last_sample);
        }
        let is_spike = rise >= HICCUP && probed != Probed::Unreachable;
        replica.last_spike = replica.last_spike.max(is_spike.then_some(now));
        let spike = rise.min(2 * HICCUP) * u32::from(is_spike);
        self.spikes = (self.spikes * (weight - 1) + spike) / weight;
        self.judge(now);
    }

    /// A replica that is behind or much slower than the best is left until it has been well for a
    /// while, unless that leaves none.
    pub fn judge(&mut self, now: Instant) {
        let any_current = self.all.iter().any(Replica::is_current);
        let counts = |it: &Replica| it.is_current() || (!any_current && it.height().is_some());
        let delays = self.all.iter().filter(|it| counts(it));
        let best = delays.map(|it| it.slowness(now)).min().unwrap_or_default();
        self.usable.clear();
        for (index, replica) in self.all.iter_mut().enumerate() {
            replica.is_well =
                counts(replica) && replica.slowness(now) <= REPLICA_MARGIN.limit(best);
            if replica.is_well {
                self.usable.push(index);
            } else {
                replica.health.fail(now, &REPLICA_POLICY);
            }
        }
        let is_trusted = |index: &usize| !self.all[*index].health.is_resting(now);
        if self.usable.iter().any(is_trusted) {
            self.usable.retain(is_trusted);
        }
        let spared = self.spared().filter(|_| self.usable.len() > 1);
        self.usable.sort_by_key(|index| self.all[*index].delay);
        self.nearest = self.closest_but(spared);
        self.for_feeds = self.closest_but(None);
        if self.for_feeds.len() > 1 {
            self.for_feeds.retain(|it| Some(*it) != self.leader);
        }
        self.mirrors.judge(now);
        let mut reachable = self.all.iter().filter(|it| it.last != Probed::Unreachable);
        self.is_lossy = reachable.all(|it| it.last_spike.is_some_and(|at| now < at + LOSS_MEMORY));
    }

    /// The usable ones of this gateway's zone, or else the closest. In order of index.
    fn closest_but(&self, left_out: Option<usize>) -> Vec<usize> {
        let is_wanted = |it: &usize| self.is_usable(*it) && Some(*it) != left_out;
        let mut all = Vec::from_iter((0..self.count()).filter(is_wanted));
        if all.iter().any(|it| self.is_in_zone(*it)) {
            all.retain(|it| self.is_in_zone(*it));
        }
        let distance = |index: &usize| self.all[*index].distance.round_trip();
        let closest = all.iter().map(distance).min().unwrap_or_default();
        all.retain(|it| distance(it) <= closest + ZONE_ROUND_TRIP);
        all
    }
}
