//! Which dispatchers a gateway uses.
//!
//! Every dispatcher that is not in reserve is pinged in the same round, behind the jobs on its link, so a ping shows both
//! delay and a lack of throughput. It is late only beside another dispatcher's ping of that round:
//! when all are slow, or the gateway itself stood still, nobody is left. The usual distance to another
//! zone does not count.

mod attention;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tally_health::{Health, Margin, Policy, Silence, State};
use tally_protocol::LIFETIME_BLOCKS;
use tally_timing::{Distance, HICCUP, READING_LIFE, RETRY_PAUSE, ZONE_ROUND_TRIP};

use crate::Time;
use crate::busy_period::BusyPeriod;
use crate::wire::{Status, WHOLE_SHARE};

/// Rounds that are remembered, and that a trial lasts.
const ROUNDS: usize = 16;
/// How often to call [`Router::handle_tick`](crate::Router::handle_tick). It is no round number, so
/// that pings meet every phase of a machine that stalls on a timer.
pub const TICK: Duration = READING_LIFE.checked_div(ROUNDS as u32).unwrap();
/// After this much silence its work goes elsewhere until it speaks, which costs a false alarm only
/// the proofs that were in progress.
const SILENT_AFTER: Duration = HICCUP.saturating_mul(3).checked_div(2).unwrap();
const MARGIN: Margin = Margin::twice_plus(ZONE_ROUND_TRIP.saturating_mul(3));
/// Dispatchers that work off a backlog, or are all short of cores or links, answer late by turns.
/// Leaving one would add its work to that of the rest, so it may then be this much later, or silent
/// for this much longer.
const BACKLOG_GRACE: Duration = TICK.saturating_mul(ROUNDS as u32 / 2);
/// A dispatcher that often answers later than this has no room for another's work.
const PROMPT: Duration = HICCUP.checked_div(2).unwrap();
/// This much extra delay halves a dispatcher's weight. The pings show a change only after about as long.
const HALVING_DELAY: Duration = BACKLOG_GRACE;
const HICCUP_ROUNDS: usize = HICCUP.as_micros().div_ceil(TICK.as_micros()) as usize;
/// One hiccup makes two or three rounds late, and must not be enough.
const IN_USE: Policy = Policy {
    slow_after: TICK.saturating_mul(6),
    first_rest: RETRY_PAUSE,
    longest_rest: RETRY_PAUSE.saturating_mul(32),
};
const OUT_OF_USE: Policy = Policy {
    slow_after: TICK.saturating_mul(3).checked_div(2).unwrap(),
    ..IN_USE
};
/// A round in time makes up for this part of a late one. A machine that stands still for most of the
/// time still answers two pings in five quickly.
const AMENDS: u32 = 3;
/// A dispatcher that is this many blocks behind another is late, however fast it answers.
const LAGGING_BLOCKS: u64 = LIFETIME_BLOCKS / 6;
/// Behind the gateway by more, its proofs would too often expire, so it gets no job at all.
pub const STALE_BLOCKS: u64 = LIFETIME_BLOCKS / 2;
/// A link is clogged if a ping has waited this long, and this much has been sent behind it.
pub(crate) const CLOGGED_AFTER: Duration = TICK.saturating_mul(ROUNDS as u32 / 2);
const CLOGGED_BYTES: u64 = 1 << 20;
/// A dispatcher has its share of the provers and the jobs this long after it is taken into use.
const WARM_UP: Duration = READING_LIFE;

/// Why a dispatcher has just gone out of use.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fault {
    Silent,
    Slow,
}

#[derive(Clone, Copy)]
struct Round {
    number: u64,
    sent: Time,
    bytes_before: u64,
    /// Beyond the dispatcher's distance.
    took: Option<Duration>,
}

pub(crate) struct Dispatcher {
    /// Its last word on the present connection.
    pub status: Option<Status>,
    /// It is in the gateway's zone.
    is_near: bool,
    distance: Distance,
    is_connected: bool,
    /// It is not pinged, and is taken to be as well as it was.
    is_in_reserve: bool,
    /// This gateway's jobs there.
    jobs: usize,
    /// On trial, its pings carry as many bytes as its jobs would.
    health: Health<Time>,
    /// Absent while its health keeps it out of use.
    used_since: Option<Time>,
    silence: Silence,
    is_silent: bool,
    /// The others' round trip when it was left, and until when it is held to that. They are slower
    /// with its load on top of their own, which must not make it look well.
    standard: Option<(Duration, Time)>,
    rounds: VecDeque<Round>,
    /// Of the last answer, though its round may be too old to be remembered.
    last_took: Duration,
    /// The last round that has counted for or against it.
    judged: u64,
    /// Of all jobs on its main lane.
    bytes_sent: u64,
    overloaded_until: Time,
    /// How much later than the quickest it answers, beyond a hiccup.
    extra_delay: Duration,
}

impl Dispatcher {
    /// Answers come in order.
    fn owes_answer(&self) -> bool {
        self.rounds.back().is_some_and(|it| it.took.is_none())
    }

    fn has_short_queue(&self) -> bool {
        self.status.is_some_and(|it| it.queued <= it.slots.into())
    }

    fn height(&self) -> Option<u64> {
        self.status?.height
    }

    fn can_prove(&self, tip: u64) -> bool {
        self.height()
            .is_some_and(|height| tip.saturating_sub(height) <= STALE_BLOCKS)
    }

    fn is_in_use(&self, tip: u64) -> bool {
        self.used_since.is_some() && !self.is_silent && self.can_prove(tip)
    }

    /// It is at work, and takes jobs in more slowly than they are sent.
    fn is_clogged(&self, now: Time) -> bool {
        let oldest = self.rounds.iter().find(|round| round.took.is_none());
        self.silence.length() < SILENT_AFTER
            && oldest.is_some_and(|round| {
                now >= round.sent + CLOGGED_AFTER
                    && self.bytes_sent - round.bytes_before > CLOGGED_BYTES
            })
    }

    /// An idle dispatcher answers sooner than a loaded one, so only a loaded one is a standard. Nor
    /// is one that is quick only because its jobs are being turned away.
    fn took_under_load(&self, number: u64) -> Option<Duration> {
        let first = self.rounds.front()?.number;
        let round = self.rounds.get(number.checked_sub(first)? as usize)?;
        let is_loaded = self.used_since.is_some_and(|it| it + WARM_UP <= round.sent);
        round
            .took
            .filter(|_| is_loaded && self.overloaded_until <= round.sent)
    }

    /// What it often takes. A hiccup's rounds do not show in it, and a lack of cores does, though
    /// some of the pings are then answered at once.
    fn often_takes(&self) -> Duration {
        let rounds = self.rounds.iter();
        let mut took = Vec::from_iter(rounds.filter_map(|it| self.took_under_load(it.number)));
        took.sort_unstable_by(|a, b| b.cmp(a));
        took.get(HICCUP_ROUNDS).copied().unwrap_or_default()
    }

    /// A hiccup makes only one round so slow.
    fn lacks_room(&self, now: Time) -> bool {
        let is_slow = |it: &&Round| self.took_under_load(it.number) > Some(PROMPT);
        now < self.overloaded_until
            || self.delay() > PROMPT
            || self.rounds.iter().filter(is_slow).count() > 1
    }

    /// By its last answer, or by the pings that have gone unanswered since.
    fn delay(&self) -> Duration {
        let unanswered = self.rounds.iter().rev().take_while(|it| it.took.is_none());
        let waited = TICK * (unanswered.count() as u32).saturating_sub(1);
        self.distance.excess(waited).max(self.last_took)
    }

    fn take_into_use(&mut self, now: Time) {
        self.health.recall(now);
        (self.used_since, self.is_silent, self.standard) = (Some(now), false, None);
    }

    /// Counts one round. Returns whether that takes it out of use.
    fn observe(&mut self, now: Time, is_late: bool, is_unable: bool) -> bool {
        let span = if is_late { TICK } else { TICK / AMENDS };
        let policy = self.used_since.map_or(&OUT_OF_USE, |_| &IN_USE);
        let is_left = match is_unable {
            true => self.health.fail(now, policy),
            false => self.health.observe(now, policy, is_late, span),
        };
        if is_left {
            self.used_since = None;
        } else if self.used_since.is_none() && self.health.state(now) == State::InUse {
            self.take_into_use(now);
        }
        is_left
    }
}

#[derive(Default)]
pub(crate) struct Dispatchers {
    all: BTreeMap<u32, Dispatcher>,
    /// The newest block that the gateway knows.
    tip: u64,
    round: u64,
    attention: attention::Attention,
    pub busy_period: BusyPeriod,
}

impl Dispatchers {
    pub fn connected(&self) -> impl Iterator<Item = (u32, &Dispatcher)> {
        let all = self.all.iter().map(|(index, it)| (*index, it));
        all.filter(|(_, it)| it.is_connected)
    }

    pub fn in_use(&self) -> impl Iterator<Item = (u32, &Status)> + Clone {
        self.in_use_where(|_| true)
    }

    fn in_use_where(
        &self,
        select: fn(&Dispatcher) -> bool,
    ) -> impl Iterator<Item = (u32, &Status)> + Clone {
        let all = self.all.iter();
        all.filter(move |(_, it)| select(it) && it.is_in_use(self.tip))
            .filter_map(|(index, it)| Some((*index, it.status.as_ref()?)))
    }

    pub fn is_on_trial(&self, now: Time, index: u32) -> bool {
        self.all[&index].health.state(now) == State::OnTrial
    }

    fn is_in_use(&self, index: u32) -> bool {
        (self.all.get(&index)).is_some_and(|it| it.is_in_use(self.tip))
    }

    /// This gateway's part of some slots. A dispatcher's are shared as the gateways' demands on it are.
    pub fn share_of(&self, slots: fn(&Status) -> u32) -> f64 {
        let own = f64::from(WHOLE_SHARE) / self.in_use().count() as f64;
        let share = |it: &Status| f64::from(slots(it)) * own / own.max(it.demand as f64);
        self.in_use().map(|(_, it)| share(it)).sum()
    }

    pub fn count_move(&mut self, from: Option<u32>, to: Option<u32>) {
        from.map(|index| self.all.entry(index).and_modify(|it| it.jobs -= 1));
        to.map(|index| self.all.entry(index).and_modify(|it| it.jobs += 1));
    }

    /// Of those that it has ever reached.
    pub fn most_answer(&self) -> bool {
        let answering = self.connected().filter(|(_, it)| !it.is_silent);
        2 * answering.count() > self.all.len()
    }

    pub fn jobs_at(&self, index: u32) -> usize {
        self.all.get(&index).map_or(0, |it| it.jobs)
    }

    pub fn count_sent(&mut self, index: u32, bytes: usize) {
        (self.all.entry(index)).and_modify(|it| it.bytes_sent += bytes as u64);
    }

    pub fn longest_delay(&self) -> Duration {
        self.delays().max().unwrap_or_default()
    }

    fn delays(&self) -> impl Iterator<Item = Duration> {
        self.watched().map(|(_, it)| it.delay())
    }

    /// How many of the accounts it should get: as many as it has slots, and fewer while it is later
    /// than another. Or a full link would fill further, beside one with room.
    pub fn weight(&self, index: u32, status: &Status) -> u32 {
        let halvings = self.all[&index].extra_delay.div_duration_f64(HALVING_DELAY);
        (f64::from(status.slots) / (1.0 + halvings)).ceil() as u32
    }

    pub fn is_clogged(&self, now: Time, index: u32) -> bool {
        self.all[&index].is_clogged(now)
    }

    pub fn status_mut(&mut self, index: u32) -> Option<&mut Status> {
        self.all.get_mut(&index)?.status.as_mut()
    }

    pub fn handle_connected(&mut self, now: Time, index: u32, is_near: bool) {
        let new = || Dispatcher {
            status: None,
            is_near,
            distance: Distance::default(),
            is_connected: true,
            is_in_reserve: false,
            jobs: 0,
            health: Health::with_trial(ROUNDS as u32),
            used_since: Some(now),
            silence: Silence::default(),
            is_silent: false,
            standard: None,
            rounds: VecDeque::new(),
            last_took: Duration::ZERO,
            judged: 0,
            bytes_sent: 0,
            overloaded_until: Time::ZERO,
            extra_delay: Duration::ZERO,
        };
        self.all.entry(index).or_insert_with(new).is_connected = true;
    }

    pub fn handle_lost(&mut self, now: Time, index: u32) {
        if let Some(it) = self.all.get_mut(&index) {
            (it.status, it.is_connected, it.used_since) = (None, false, None);
            it.health.suspend();
            it.rounds.clear();
            (it.last_took, it.is_in_reserve) = (Duration::ZERO, false);
        }
        self.keep_one_in_use(now);
    }

    pub fn handle_status(&mut self, now: Time, index: u32, status: Status) {
        let Some(it) = self.all.get_mut(&index).filter(|it| it.is_connected) else {
            return;
        };
        it.silence.end();
        (it.status, it.is_silent) = (Some(status), false);
        if let Some(number) = status.round.filter(|_| !it.is_in_reserve) {
            // A job crosses the link to a prover as well.
            let onward = Duration::from_micros(status.prover_delay_us);
            it.last_took = match it.rounds.iter_mut().rev().find(|it| it.number == number) {
                Some(round) => {
                    if !it.is_near {
                        it.distance.observe(now - round.sent);
                    }
                    *round
                        .took
                        .insert(it.distance.excess(now - round.sent) + onward)
                }
                None => {
                    let age = self.round.saturating_sub(number).try_into();
                    TICK * age.unwrap_or(u32::MAX) + onward
                }
            };
        }
        self.keep_one_in_use(now);
    }

    /// Returns the dispatchers that have just gone out of use.
    pub fn judge(&mut self, now: Time, has_jobs: bool) -> Vec<(u32, Fault)> {
        let least_delay = self.delays().min().unwrap_or_default();
        for it in self.all.values_mut() {
            it.extra_delay = it.delay().saturating_sub(least_delay + HICCUP);
            if !it.owes_answer() {
                it.silence.end();
            }
            it.silence.check(TICK);
            if it.is_clogged(now) {
                it.overloaded_until = now + RETRY_PAUSE;
            }
        }
        let has_room = |it: &Dispatcher| it.is_in_use(self.tip) && it.has_short_queue();
        let are_long = has_jobs && !self.all.values().any(has_room);
        let lacks_provers = has_jobs && self.in_use().all(|(_, it)| it.slots == 0);
        self.busy_period.observe(now, lacks_provers, are_long);
        let indexes: Vec<_> = self.connected().map(|(index, _)| index).collect();
        let judge = |index| Some((index, self.judge_one(now, index)?));
        let faults = Vec::from_iter(indexes.into_iter().filter_map(judge));
        if faults.iter().any(|(_, fault)| *fault == Fault::Slow) {
            self.busy_period.dispatcher_was_left();
        }
        self.keep_one_in_use(now);
        faults
    }

    fn judge_one(&mut self, now: Time, index: u32) -> Option<Fault> {
        while let Some((round, is_late)) = self.next_verdict(now, index) {
            let quickest = |it: &Dispatcher| it.rounds.iter().filter_map(|it| it.took).min();
            let usual = |it: &Dispatcher| Some(quickest(it)?.max(it.often_takes()));
            let best = self.peers(index).filter_map(usual).min();
            let it = self.all.get_mut(&index)?;
            it.judged = round;
            // One that is only starting has done nothing wrong.
            let is_starting = it.height().is_none() && it.used_since.is_some();
            if it.observe(now, is_late, !it.can_prove(self.tip) && !is_starting) {
                it.standard = best.map(|best| (best, now + IN_USE.longest_rest));
                return Some(Fault::Slow);
            }
        }
        let another_speaks = self.peers(index).any(|it| it.silence.length().is_zero());
        let usual = self.peers(index).map(Dispatcher::often_takes).min();
        let silent_after =
            SILENT_AFTER.max(MARGIN.limit(usual.unwrap_or_default())) + self.grace(now, index);
        let it = self.all.get_mut(&index)?;
        // Behind a long queue the moment that this saves is worth less than moving the queue costs.
        let is_silent =
            it.silence.length() >= silent_after && another_speaks && it.has_short_queue();
        (is_silent && it.is_in_use(self.tip)).then(|| {
            it.is_silent = true;
            Fault::Silent
        })
    }

    fn grace(&self, now: Time, index: u32) -> Duration {
        let none_has_room = self.busy_period.lasts() || self.others_are_slow(now, index);
        BACKLOG_GRACE * u32::from(none_has_room && self.is_in_use(index))
    }

    fn others_are_slow(&self, now: Time, index: u32) -> bool {
        self.peers(index).all(|it| it.lacks_room(now))
    }

    /// The oldest round that has not counted yet and whether it was late, once that is known.
    fn next_verdict(&self, now: Time, index: u32) -> Option<(u64, bool)> {
        let (own, peers) = (&self.all[&index], self.peers(index));
        let round = own.rounds.iter().find(|it| it.number > own.judged)?;
        let newest = peers.clone().filter_map(Dispatcher::height).max();
        // Headers queue on a full link too, and another that is full could not take its work.
        let is_needed = own.is_in_use(self.tip)
            && own.silence.length() < SILENT_AFTER
            && self.others_are_slow(now, index);
        let lags = (own.height().zip(newest))
            .is_some_and(|(own, it)| own + LAGGING_BLOCKS < it && !is_needed);
        let standard = own.standard.filter(|(_, until)| now < *until);
        let others =
            peers.filter_map(|it| Some(it.took_under_load(round.number)?.max(it.often_takes())));
        let others = others.chain(standard.map(|(best, _)| best));
        let took = round.took.unwrap_or(own.distance.excess(now - round.sent));
        let is_late =
            lags || MARGIN.is_exceeded(took.saturating_sub(self.grace(now, index)), others);
        (is_late || round.took.is_some()).then_some((round.number, is_late))
    }

    /// Notes that every connected dispatcher is pinged now, unless it is in reserve.
    fn start_round(&mut self, now: Time) -> u64 {
        self.round += 1;
        let connected = self.all.values_mut().filter(|it| it.is_connected);
        for it in connected.filter(|it| !it.is_in_reserve) {
            if it.rounds.len() == ROUNDS {
                it.rounds.pop_front();
            }
            it.rounds.push_back(Round {
                number: self.round,
                sent: now,
                bytes_before: it.bytes_sent,
                took: None,
            });
        }
        self.round
    }

    /// Those in use that are pinged.
    fn watched(&self) -> impl Iterator<Item = (u32, &Dispatcher)> + Clone {
        let all = self.all.iter().map(|(index, it)| (*index, it));
        all.filter(|(_, it)| it.is_in_use(self.tip) && !it.is_in_reserve)
    }

    fn peers(&self, index: u32) -> impl Iterator<Item = &Dispatcher> + Clone {
        let others = self.watched().filter(move |(other, _)| *other != index);
        others.map(|(_, it)| it)
    }

    /// A slow dispatcher is better than none.
    fn keep_one_in_use(&mut self, now: Time) {
        if self.in_use().next().is_some() {
            return;
        }
        let able = self.all.values_mut().filter(|it| it.can_prove(self.tip));
        let rest = |it: &Dispatcher| it.health.rest.map(|rest| rest.length);
        if let Some(it) = able.min_by_key(|it| {
            (
                it.is_silent,
                it.health.state(now) != State::OnTrial,
                rest(it),
            )
        }) {
            it.take_into_use(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first of two is left, if it is 15 blocks behind and each answers after so many rounds.
    fn is_left_for_lagging(rounds_late: [u64; 2]) -> bool {
        let mut both = Dispatchers::default();
        (0..2).for_each(|index| both.handle_connected(Time::ZERO, index, false));
        both.tip = 100;
        (0..100).any(|tick| {
            let now = TICK * tick;
            let round = both.start_round(now);
            for (index, late) in (0..).zip(rounds_late) {
                let status = Status {
                    round: round.checked_sub(late),
                    height: Some(if index == 0 && tick > 40 { 85 } else { 100 }),
                    slots: 100,
                    ..Status::default()
                };
                both.handle_status(now, index, status);
            }
            both.judge(now, true).contains(&(0, Fault::Slow))
        })
    }

    #[test]
    fn one_in_another_region_is_left_only_once_it_takes_longer_than_is_usual_for_it() {
        let mut both = Dispatchers::default();
        (0..2).for_each(|index| both.handle_connected(Time::ZERO, index, index == 0));
        let left_at = (0..200).find(|tick| {
            let now = TICK * *tick;
            let status = Status {
                round: Some(both.start_round(now)),
                height: Some(0),
                slots: 100,
                ..Status::default()
            };
            let far = Duration::from_millis(if *tick < 100 { 60 } else { 120 });
            both.handle_status(now, 0, status);
            both.handle_status(now + far, 1, status);
            both.judge(now + TICK, true).contains(&(1, Fault::Slow))
        });
        assert!(left_at.is_some_and(|tick| (100..110).contains(&tick)));
    }

    #[test]
    fn a_delay_shows_in_full_though_its_round_is_forgotten() {
        let mut one = Dispatchers::default();
        one.handle_connected(Time::ZERO, 0, false);
        (0..50).for_each(|tick| _ = one.start_round(TICK * tick));
        let status = Status {
            round: Some(2),
            height: Some(0),
            ..Status::default()
        };
        one.handle_status(TICK * 49, 0, status);
        assert_eq!(one.longest_delay(), TICK * 48);
    }

    #[test]
    fn one_whose_headers_wait_on_its_link_is_left_only_for_a_prompt_one() {
        assert!(is_left_for_lagging([0, 0]));
        assert!(!is_left_for_lagging([30, 6]));
    }
}
