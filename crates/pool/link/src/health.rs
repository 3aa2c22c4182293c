//! Which dispatchers a gateway uses.
//!
//! Every dispatcher is pinged in the same round, behind the jobs on its link, so a ping shows both
//! delay and a lack of throughput. It is late only beside another dispatcher's ping of that round:
//! when all are slow, or the gateway itself stood still, nobody is left.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tally_protocol::LIFETIME_BLOCKS;
use tally_timing::{READING_LIFE, RETRY_PAUSE, STALL, ZONE_ROUND_TRIP};

use crate::Time;
use crate::wire::Status;

/// Rounds that a verdict looks back on.
const ROUNDS: usize = 16;
/// How often to call [`Router::handle_tick`](crate::Router::handle_tick). It is no round number, so
/// that pings meet every phase of a machine that stalls on a timer.
pub const TICK: Duration = STALL.checked_div(2 * ROUNDS as u32).unwrap();
/// One hiccup makes two or three rounds late, and must not be enough.
const LATE_TO_LEAVE: usize = 6;
const LATE_TO_FAIL_TRIAL: usize = 2;
/// A round is late if it takes this much over twice the best.
const TOLERANCE: Duration = ZONE_ROUND_TRIP.saturating_mul(3);
/// A dispatcher that is this many blocks behind another is late, however fast it answers.
const LAGGING_BLOCKS: u64 = LIFETIME_BLOCKS / 6;
/// Behind the gateway by more, its proofs would too often expire, so it gets no job at all.
const STALE_BLOCKS: u64 = LIFETIME_BLOCKS / 2;
/// A dispatcher has its share of the provers and the jobs this long after it is taken into use.
const WARM_UP: Duration = READING_LIFE;
/// The time out of use doubles from this for a dispatcher that is soon left again.
const SHORTEST_REST: Duration = RETRY_PAUSE;
const LONGEST_REST: Duration = RETRY_PAUSE.saturating_mul(32);

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    InUse {
        since: Time,
    },
    Resting {
        until: Time,
    },
    /// Its pings carry as many bytes as its jobs would.
    OnTrial,
}

#[derive(Clone, Copy)]
struct Round {
    number: u64,
    sent: Time,
    took: Option<Duration>,
}

impl Round {
    fn is_late(&self, now: Time, best: Duration) -> bool {
        self.took.unwrap_or(now - self.sent) > 2 * best + TOLERANCE
    }
}

pub(crate) struct Dispatcher {
    /// Its last word on the present connection.
    pub status: Option<Status>,
    is_connected: bool,
    standing: Standing,
    rest: Duration,
    /// The others' round trip when it was left, and until when it is held to that. They are slower
    /// with its load on top of their own, which must not make it look well.
    standard: Option<(Duration, Time)>,
    rounds: VecDeque<Round>,
}

impl Dispatcher {
    pub fn is_on_trial(&self) -> bool {
        self.standing == Standing::OnTrial
    }

    fn height(&self) -> Option<u64> {
        self.status?.height
    }

    fn can_prove(&self, tip: u64) -> bool {
        self.height()
            .is_some_and(|height| tip.saturating_sub(height) <= STALE_BLOCKS)
    }

    fn is_in_use(&self, tip: u64) -> bool {
        matches!(self.standing, Standing::InUse { .. }) && self.can_prove(tip)
    }

    /// An idle dispatcher answers sooner than a loaded one, so only a loaded one is a standard.
    fn took_under_load(&self, number: u64) -> Option<Duration> {
        let round = self.round(number)?;
        let is_loaded =
            matches!(self.standing, Standing::InUse { since } if since + WARM_UP <= round.sent);
        round.took.filter(|_| is_loaded)
    }

    fn round(&self, number: u64) -> Option<&Round> {
        let first = self.rounds.front()?.number;
        self.rounds.get(number.checked_sub(first)? as usize)
    }

    /// Whether it would be left again if the others were as fast as they were then.
    fn is_below_standard(&self, now: Time) -> bool {
        let Some((best, _)) = self.standard.filter(|(_, until)| now < *until) else {
            return false;
        };
        let late = self.rounds.iter().filter(|round| round.is_late(now, best));
        late.count() >= LATE_TO_LEAVE
    }

    fn leave(&mut self, now: Time, best: Option<Duration>) {
        self.standard = best.map(|best| (best, now + LONGEST_REST));
        if let Standing::InUse { since } = self.standing {
            self.rest = match now - since < LONGEST_REST {
                true => (self.rest * 2).clamp(SHORTEST_REST, LONGEST_REST),
                false => SHORTEST_REST,
            };
        }
        self.standing = Standing::Resting {
            until: now + self.rest,
        };
    }
}

#[derive(Default)]
pub(crate) struct Health {
    dispatchers: BTreeMap<u32, Dispatcher>,
    /// The newest block that the gateway knows.
    pub tip: u64,
    round: u64,
}

impl Health {
    pub fn connected(&self) -> impl Iterator<Item = (u32, &Dispatcher)> {
        let all = self.dispatchers.iter();
        all.filter(|(_, it)| it.is_connected)
            .map(|(i, it)| (*i, it))
    }

    pub fn in_use(&self) -> impl Iterator<Item = (u32, &Status)> + Clone {
        let all = self.dispatchers.iter();
        all.filter(|(_, it)| it.is_in_use(self.tip))
            .filter_map(|(index, it)| Some((*index, it.status.as_ref()?)))
    }

    pub fn is_in_use(&self, index: u32) -> bool {
        (self.dispatchers.get(&index)).is_some_and(|it| it.is_in_use(self.tip))
    }

    pub fn status_mut(&mut self, index: u32) -> Option<&mut Status> {
        self.dispatchers.get_mut(&index)?.status.as_mut()
    }

    pub fn handle_connected(&mut self, now: Time, index: u32) {
        let new = || Dispatcher {
            status: None,
            is_connected: true,
            standing: Standing::InUse { since: now },
            rest: Duration::ZERO,
            standard: None,
            rounds: VecDeque::new(),
        };
        self.dispatchers
            .entry(index)
            .or_insert_with(new)
            .is_connected = true;
    }

    pub fn handle_lost(&mut self, now: Time, index: u32) {
        if let Some(it) = self.dispatchers.get_mut(&index) {
            (it.status, it.is_connected) = (None, false);
            it.rounds.clear();
            if !matches!(it.standing, Standing::Resting { .. }) {
                it.standing = Standing::Resting { until: now };
            }
        }
        self.keep_one_in_use(now);
    }

    pub fn handle_status(&mut self, now: Time, index: u32, status: Status) {
        let Some(it) = self
            .dispatchers
            .get_mut(&index)
            .filter(|it| it.is_connected)
        else {
            return;
        };
        it.status = Some(status);
        let mut rounds = it.rounds.iter_mut().rev();
        if let Some(round) = status.round.and_then(|n| rounds.find(|it| it.number == n)) {
            // A job crosses the link to a prover as well.
            round.took = Some(now - round.sent + Duration::from_micros(status.prover_delay_us));
        }
        self.keep_one_in_use(now);
    }

    /// Returns the dispatchers that have just gone out of use.
    pub fn judge(&mut self, now: Time) -> Vec<u32> {
        let mut left = Vec::new();
        let indexes: Vec<_> = self.connected().map(|(index, _)| index).collect();
        for index in indexes {
            let late = self.late_rounds(now, index);
            let rounds = self.peers(index).flat_map(|it| &it.rounds);
            let best = rounds.filter_map(|round| round.took).min();
            let it = self.dispatchers.get_mut(&index).expect("it is connected");
            let is_stale = it.height().is_some() && !it.can_prove(self.tip);
            let is_sound =
                late < LATE_TO_FAIL_TRIAL && it.can_prove(self.tip) && !it.is_below_standard(now);
            let is_proven = is_sound && it.rounds.len() == ROUNDS;
            match it.standing {
                Standing::InUse { .. } if is_stale || late >= LATE_TO_LEAVE => {
                    it.leave(now, best);
                    left.push(index);
                }
                Standing::Resting { until } if until <= now && is_sound => {
                    it.standing = Standing::OnTrial;
                    it.rounds.clear();
                }
                Standing::OnTrial if is_proven => it.standing = Standing::InUse { since: now },
                Standing::OnTrial if !is_sound => {
                    it.standing = Standing::Resting {
                        until: now + it.rest.max(SHORTEST_REST),
                    };
                }
                _ => {}
            }
        }
        self.keep_one_in_use(now);
        left
    }

    /// Notes that every connected dispatcher is pinged now, and returns the round's number.
    pub fn start_round(&mut self, now: Time) -> u64 {
        self.round += 1;
        for it in self.dispatchers.values_mut().filter(|it| it.is_connected) {
            if it.rounds.len() == ROUNDS {
                it.rounds.pop_front();
            }
            it.rounds.push_back(Round {
                number: self.round,
                sent: now,
                took: None,
            });
        }
        self.round
    }

    fn peers(&self, index: u32) -> impl Iterator<Item = &Dispatcher> + Clone {
        let others = self
            .dispatchers
            .iter()
            .filter(move |(other, _)| **other != index);
        others.map(|(_, it)| it).filter(|it| it.is_in_use(self.tip))
    }

    fn late_rounds(&self, now: Time, index: u32) -> usize {
        let (own, peers) = (&self.dispatchers[&index], self.peers(index));
        let newest = peers.clone().filter_map(Dispatcher::height).max();
        if (own.height().zip(newest)).is_some_and(|(own, newest)| own + LAGGING_BLOCKS < newest) {
            return ROUNDS;
        }
        let is_late = |round: &&Round| {
            let times = peers
                .clone()
                .filter_map(|it| it.took_under_load(round.number));
            times.min().is_some_and(|best| round.is_late(now, best))
        };
        own.rounds.iter().filter(is_late).count()
    }

    /// A slow dispatcher is better than none.
    fn keep_one_in_use(&mut self, now: Time) {
        if self.in_use().next().is_some() {
            return;
        }
        let able = self
            .dispatchers
            .values_mut()
            .filter(|it| it.can_prove(self.tip));
        if let Some(it) = able.min_by_key(|it| (!it.is_on_trial(), it.rest)) {
            it.standing = Standing::InUse { since: now };
        }
    }
}
