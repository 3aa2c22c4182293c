//! Which replica is slow, why, and whether the lead should move.
//!
//! Each replica measures its own delays and hears the others'. One is slow only if a majority does
//! far better at the same thing, for a while. So nobody is slow when everybody is.
//!
//! The lead goes to a well follower that has been clearly better for long enough. While the ledger is
//! calm, a nearer majority or cores to spare make it better, and a slow leader hands over at once. While it
//! is busy a hand-over is dear, so only a fault counts, and it must last. See `journal/where-the-lead-sits.md`.

use std::{collections::BTreeMap, ops::Index, time::Duration};

use tally_consensus::ReplicaSet;
use tally_health::{Evidence, Margin, Policy, Rest};
use tally_timing::{
    Distance, HICCUP, READING_LIFE, RESTART, RETRY_PAUSE, SLOWEST_ANSWER, STALL, ZONE_ROUND_TRIP,
};

/// How often [`Slowness::handle_look`] expects to be called. A later call shows a pause.
pub const LOOK_EVERY: Duration = HICCUP.checked_div(4).unwrap();
/// A replica that has handed over rests: it is not chosen again. If it is the leader's own work that
/// makes it slow, the doubling rests soon keep the lead where it is.
const POLICY: Policy = Policy {
    slow_after: HICCUP.saturating_mul(4),
    first_rest: RETRY_PAUSE.saturating_mul(15),
    longest_rest: RETRY_PAUSE.saturating_mul(15 * 32),
};
/// A hand-over holds up about one block, which is worth it for a majority that is this much nearer.
const CLEAR_GAIN: Margin = Margin {
    eighths: 9,
    slack: ZONE_ROUND_TRIP,
};
/// By then a region that has returned has taken back its gateways' load. A fault of several hiccups'
/// length needs that many times less.
const LASTING: Policy = Policy {
    slow_after: RESTART,
    ..POLICY
};
/// The ledger is busy while most replicas need longer after a close: a sixth of a block's interval.
const BUSY: Duration = HICCUP.checked_div(5).unwrap();
/// That time is averaged over two seconds.
const JUDGED_BLOCKS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Delay {
    /// The age of the oldest write that its log has not synced.
    #[display("its disk is late")]
    Disk,
    /// How late its timers run.
    #[display("its process is kept waiting")]
    Paused,
    /// Its round trip to the nearest majority.
    #[display("its links to the other replicas are slow")]
    Link,
    /// For how long it has lacked a block that another has signed.
    #[display("its blocks are late")]
    Behind,
    /// Its round trip to a majority with several full packets, which a path may drop while small ones pass.
    #[display("large packets do not get through its links")]
    LargePackets,
}

impl Delay {
    /// Causes come before their effects.
    pub const ALL: [Self; 5] = [
        Self::Disk,
        Self::Paused,
        Self::Link,
        Self::LargePackets,
        Self::Behind,
    ];

    /// A leader's pauses and links are in every payment's way. A majority can do without its disk.
    fn tolerated(self) -> Duration {
        match self {
            Self::Paused => 3 * ZONE_ROUND_TRIP,
            Self::Link => 5 * ZONE_ROUND_TRIP,
            Self::Disk | Self::Behind => 3 * HICCUP,
            Self::LargePackets => STALL / 2,
        }
    }

    fn is_far_worse(self, one: &PeerReport, other: &PeerReport) -> bool {
        one.delays[self] > other.delays[self]
            && Margin::twice_plus(self.tolerated())
                .is_exceeded(one.excess(self), [other.excess(self)])
    }
}

/// One for each [`Delay`], in the order of their declaration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delays(pub [Duration; 5]);

impl Index<Delay> for Delays {
    type Output = Duration;

    fn index(&self, delay: Delay) -> &Duration {
        &self.0[delay as usize]
    }
}

/// What a replica says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerReport {
    pub delays: Delays,
    /// The part of [`Delay::Link`] that its links take at their best.
    pub distance: Duration,
    /// Its recent mean time from a block's close to its verdicts.
    pub judging: Option<Duration>,
    pub is_serving: bool,
    pub is_resting: bool,
}

impl PeerReport {
    fn excess(&self, delay: Delay) -> Duration {
        let distance = self.distance * u32::from(delay == Delay::Link);
        self.delays[delay].saturating_sub(distance)
    }

    /// What a shortage of cores would add at a peak, which is four times the load. All judge the same
    /// blocks, so it shows against the `usual` time long before it matters.
    fn starvation(&self, usual: Option<Duration>) -> Duration {
        let beyond = |(own, usual): (Duration, Duration)| 4 * own.saturating_sub(usual * 3 / 2);
        self.judging.zip(usual).map(beyond).unwrap_or_default()
    }

    /// Both at best and at present, so that neither a leader's load nor a limping link moves the lead.
    fn is_better_placed_than(&self, other: &Self, usual: Option<Duration>) -> bool {
        let ways: [fn(&Self) -> Duration; 2] = [|it| it.distance, |it| it.delays[Delay::Link]];
        ways.iter().all(|way| {
            let cost = |it: &Self| way(it) + it.starvation(usual);
            CLEAR_GAIN.is_exceeded(cost(other), [cost(self)])
        })
    }

    /// The lowest is the best successor. Delays pass, so they count for less than its place does.
    fn rank(&self, usual: Option<Duration>) -> Duration {
        let delays: Duration = Delay::ALL.into_iter().map(|it| self.excess(it)).sum();
        self.distance + self.starvation(usual) + delays / 8
    }
}

#[derive(Debug)]
pub struct Slowness {
    me: u32,
    majority: usize,
    replicas: BTreeMap<u32, Replica>,
    looked_at: Option<Duration>,
    led_at: Option<Duration>,
    judging: Option<Duration>,
    can_shed: bool,
    /// The present one, or the last.
    rest: Option<Rest<Duration>>,
}

#[derive(Debug, Default)]
struct Replica {
    report: Option<(Duration, PeerReport)>,
    /// When the question that it has yet to answer was sent.
    asked_at: Option<Duration>,
    round_trip: Option<Duration>,
    /// The same two for the large question.
    large_asked_at: Option<Duration>,
    large_round_trip: Duration,
    distance: Distance,
    /// What it did worse at in the last look.
    worse_at: Option<Delay>,
    evidence: Evidence,
    /// The last look showed it slow.
    is_shown_slow: bool,
    verdict: Option<Delay>,
    /// That it would lead better than this replica does.
    gain: Evidence,
}

impl Replica {
    fn is_well(&self, report: &PeerReport) -> bool {
        self.worse_at.or(self.verdict).is_none() && report.is_serving
    }

    fn answers(&self, now: Duration) -> bool {
        (self.asked_at).is_none_or(|at| now < at + self.distance.round_trip() + HICCUP)
    }
}

impl Slowness {
    pub fn new(me: u32, replicas: u32) -> Self {
        Self {
            me,
            majority: replicas as usize / 2 + 1,
            replicas: (0..replicas).map(|it| (it, Replica::default())).collect(),
            looked_at: None,
            led_at: None,
            judging: None,
            can_shed: false,
            rest: None,
        }
    }

    pub fn handle_members(&mut self, members: ReplicaSet) {
        let known = members | ReplicaSet::only(self.me);
        self.majority = members.majority();
        self.replicas.retain(|index, _| known.contains(*index));
        known.iter().for_each(|index| _ = self.replica(index));
    }

    /// A peer is asked one question at a time. One that fails counts as unanswered.
    pub fn handle_asked(&mut self, now: Duration, peer: u32) {
        self.replica(peer).asked_at.get_or_insert(now);
    }

    pub fn handle_answer(&mut self, now: Duration, peer: u32, report: PeerReport) {
        let peer = self.replica(peer);
        peer.round_trip = peer.asked_at.take().map(|asked_at| now - asked_at);
        peer.round_trip.inspect(|&it| peer.distance.observe(it));
        peer.report = Some((now, report));
        // What has held up small packets too says nothing of large ones.
        if peer.round_trip > Some(STALL / 4) {
            peer.large_asked_at = peer.large_asked_at.and(Some(now));
            peer.large_round_trip = Duration::ZERO;
        }
    }

    /// As [`Self::handle_asked`], for a question and an answer that each fill several packets.
    pub fn handle_large_asked(&mut self, now: Duration, peer: u32) {
        self.replica(peer).large_asked_at.get_or_insert(now);
    }

    pub fn handle_large_answer(&mut self, now: Duration, peer: u32) {
        let peer = self.replica(peer);
        peer.large_round_trip = now - peer.large_asked_at.take().unwrap_or(now);
    }

    /// Takes this replica's own measures, and judges every replica anew.
    pub fn handle_look(&mut self, now: Duration, disk: Duration, behind: Duration, serves: bool) {
        // One long pause is one hiccup. It is the election's business if it goes on.
        let passed = (now - self.looked_at.replace(now).unwrap_or(now)).min(HICCUP);
        let late = passed.saturating_sub(LOOK_EVERY);
        let paused = (3 * self.own_report().delays[Delay::Paused] + late) / 4;
        let (round_trip, distance) = self.of_majority(|peer| {
            let known = peer.round_trip.max(peer.asked_at.map(|at| now - at));
            (known.unwrap_or(SLOWEST_ANSWER), peer.distance.round_trip())
        });
        let large = self.of_majority(|peer| {
            (peer.large_round_trip).max(now - peer.large_asked_at.unwrap_or(now))
        });
        let own = PeerReport {
            delays: Delays([disk, paused, round_trip, behind, large]),
            distance,
            judging: self.judging,
            is_serving: serves,
            is_resting: self.rest.is_some_and(|rest| now < rest.until),
        };
        self.replica(self.me).report = Some((now, own));

        let reports: BTreeMap<_, _> = self.reports(now).collect();
        for (index, replica) in &mut self.replicas {
            replica.worse_at = reports.get(index).and_then(|one| {
                Delay::ALL.into_iter().find(|delay| {
                    let is_better = |it: &&PeerReport| delay.is_far_worse(one, it);
                    reports.values().filter(is_better).count() >= self.majority
                })
            });
            let is_worse = replica.worse_at.is_some();
            replica.is_shown_slow = replica.evidence.observe(&POLICY, is_worse, passed);
            if replica.is_shown_slow || replica.evidence.is_clear() {
                replica.verdict = replica.worse_at.filter(|_| replica.is_shown_slow);
            }
        }
    }

    pub fn own_report(&self) -> PeerReport {
        let report = self.replicas[&self.me].report;
        report.map(|(_, report)| report).unwrap_or_default()
    }

    /// By how much this replica's links or blocks are later than they should be.
    pub fn lateness(&self) -> Duration {
        let own = self.own_report();
        let behind = own.delays[Delay::Behind].saturating_sub(Delay::Behind.tolerated());
        own.excess(Delay::Link).max(behind)
    }

    /// Each slow replica, with the cause and its size.
    pub fn slow(&self) -> impl Iterator<Item = (u32, Delay, Duration)> {
        self.replicas.iter().filter_map(|(index, replica)| {
            let (delay, (_, report)) = replica.verdict.zip(replica.report)?;
            Some((*index, delay, report.delays[delay]))
        })
    }

    /// While this replica can still send less, its own load may be what makes it slow. Its successor
    /// would inherit that load, with a log's on top.
    pub fn handle_load(&mut self, can_shed: bool) {
        self.can_shed = can_shed;
    }

    /// This replica applied a block so long after it learnt of the close.
    pub fn handle_judged(&mut self, took: Duration) {
        let mean = self.judging.unwrap_or_default() * (JUDGED_BLOCKS - 1);
        self.judging = Some((mean + took.min(2 * HICCUP)) / JUDGED_BLOCKS);
    }

    /// For the leader, after each look: the follower to hand over to, if it should.
    pub fn poll_successor(&mut self, now: Duration) -> Option<u32> {
        // Only an unbroken time as leader counts, or the lead would go back to one that has just failed.
        let passed = (self.led_at.replace(now).map(|at| now - at)).filter(|it| *it < READING_LIFE);
        let (own, reports) = (self.own_report(), BTreeMap::from_iter(self.reports(now)));
        let mut judging = Vec::from_iter(reports.values().filter_map(|it| it.judging));
        judging.sort_unstable();
        let usual = (judging.len() >= self.majority).then(|| judging[(judging.len() - 1) / 2]);
        let is_calm = usual <= Some(BUSY);
        let me = &self.replicas[&self.me];
        let is_own = |it: &Delay| !self.can_shed || matches!(it, Delay::Disk | Delay::Paused);
        let fault = me.worse_at.filter(|it| me.is_shown_slow && is_own(it));
        let is_urgent = fault.is_some_and(|it| own.delays[it] > STALL / 2);

        let due = self.replicas.iter_mut().filter_map(|(index, replica)| {
            let is_fit = |it: &&PeerReport| replica.is_well(it) && (is_urgent || !it.is_resting);
            let report = reports.get(index).filter(is_fit);
            let cured = fault.filter(|delay| report.is_some_and(|it| delay.is_far_worse(&own, it)));
            let is_better = cured.is_some()
                || (is_calm && replica.answers(now))
                    && report.is_some_and(|it| it.is_better_placed_than(&own, usual));
            let weight = cured.map_or(1.0, |it| own.excess(it).div_duration_f32(HICCUP).max(1.0));
            let has_lasted = match passed {
                Some(passed) => (replica.gain).observe(&LASTING, is_better, passed.mul_f32(weight)),
                None => {
                    replica.gain = Evidence::default();
                    false
                }
            };
            let is_due = has_lasted || (cured.is_some() && (is_calm || is_urgent));
            is_due.then_some((report?.rank(usual), *index))
        });
        let (_, successor) = due.min()?;
        if fault.is_some() || !own.starvation(usual).is_zero() {
            self.rest = Some(Rest::after(self.rest, now, &POLICY));
        }
        // A hand-over that fails is then not repeated at once.
        self.led_at = None;
        Some(successor)
    }

    fn reports(&self, now: Duration) -> impl Iterator<Item = (u32, PeerReport)> {
        self.replicas.iter().filter_map(move |(index, replica)| {
            let (_, report) = replica
                .report
                .filter(|(at, _)| now < *at + 2 * READING_LIFE)?;
            Some((*index, report))
        })
    }

    /// The measure of the peer that completes the best majority.
    fn of_majority<T: Ord>(&self, measure: impl Fn(&Replica) -> T) -> T {
        let peers = self.replicas.iter().filter(|(index, _)| **index != self.me);
        let mut all = Vec::from_iter(peers.map(|(_, peer)| measure(peer)));
        all.sort_unstable();
        all.swap_remove(self.majority - 2)
    }

    fn replica(&mut self, index: u32) -> &mut Replica {
        self.replicas.entry(index).or_default()
    }
}
