//! Decides when to ping a server, when it is late and when it is dead. Late is cheap, since a call
//! is then only copied elsewhere. Dead loses whatever has been sent, so it takes far longer.

use std::time::Duration;

use tally_health::{Margin, Silence};
use tally_timing::{HICCUP, PHONE_ROUND_TRIP, READING_LIFE, RoundTrip, SLOWEST_ROUND_TRIP};

use crate::machine::{Heard, Patience};

/// What a proxy or a radio may pass on in one piece: two TLS records.
const BURST_BYTES: usize = 32 << 10;
/// A call of up to one packet takes no longer than a ping.
const PACKET_BYTES: usize = 1500;
/// A link is taken to move, in this time, at least the most that lately came between two checks.
const BURST_TIME: Duration = Duration::from_secs(1);
/// A busy link measures its round trip this often.
const MEASURE_EVERY: Duration = READING_LIFE.saturating_mul(2);
/// How long after its round trip a payer still waits for an answer that is due at once. It can be
/// this short because the copy goes only to a gateway that has answered meanwhile.
pub(in crate::machine) const HEDGE: Margin = Margin {
    eighths: 10,
    slack: Duration::from_millis(25),
};

/// The least of that for a steady phone, or an eighth of its round trip if that is more.
const STEADY_SLACK: Duration = Duration::from_millis(30);
/// A busy server is not late until it has been silent for clearly longer than it lately was and
/// came back from. Otherwise an overload would have its calls copied, and grow.
const STUTTER: Margin = Margin {
    eighths: 14,
    slack: Duration::ZERO,
};
/// A stutter fades by this part at each check, which halves it in about 20 s of work.
const STUTTER_FADE: u32 = 1024;
/// A late connection that holds nothing but long waits costs one handshake to replace.
const REPLACE_AFTER: Duration = HICCUP.saturating_mul(4);
/// A server that has answered this many pings since the last call is waiting itself.
const PONGS_OF_A_LONG_WAIT: u32 = 4;

/// How long a steady phone waits for an answer that is due at once. A far one hurries, so that this and
/// its copy's round trip take about two of the round trips that most phones beat.
pub(in crate::machine) fn steady_limit(round_trip: Duration) -> Duration {
    let in_time = (2 * PHONE_ROUND_TRIP).saturating_sub(round_trip);
    (HEDGE.limit(round_trip).min(in_time)).max(round_trip + STEADY_SLACK.max(round_trip / 8))
}

/// Who waits for what the server owes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::machine) enum Urgency {
    /// A phone's payment, or a call by datagram.
    Payer,
    Usual,
    /// A phone with nothing but long waits, whose user is watching.
    Listener,
    /// The same while nobody watches. Its radio may take seconds to wake.
    Background,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::machine) enum Verdict {
    /// The server owes nothing.
    Idle,
    Waiting,
    Late,
    Dead,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Ping {
    None,
    Wanted,
    Sent(Duration),
}

/// Checks that would find nothing, and are counted afterwards instead of being made.
#[derive(Debug, Clone, Copy)]
pub(in crate::machine) struct Nap {
    start: Duration,
    period: Duration,
    checks: u32,
}

impl Nap {
    fn periods_until(&self, now: Duration) -> u32 {
        (now - self.start).div_duration_f64(self.period) as u32
    }

    /// When the next real check is due, if nothing cuts the nap short.
    pub fn end(&self) -> Duration {
        self.start + self.period * (self.checks + 1)
    }

    /// The same, if it is cut short `now`.
    pub fn end_early(&self, now: Duration) -> Duration {
        (self.start + self.period * (self.periods_until(now) + 1)).min(self.end())
    }

    /// A process that overslept may not have read its answer yet, so that time counts against the nap.
    fn skipped(&self, now: Duration) -> u32 {
        let periods = self.periods_until(now);
        let overslept = periods.saturating_sub(self.checks + 1);
        periods.min(self.checks).saturating_sub(overslept)
    }
}

pub(in crate::machine) struct Liveness {
    pub patience: Patience,
    pub is_late: bool,
    /// The handshake is done, or a datagram acknowledged. Until then an answer is due at once.
    pub is_greeted: bool,
    /// All its calls are datagrams in a long wait.
    pub probes_rarely: bool,
    /// It carries a steady phone's call.
    pub is_steady: bool,
    /// A listener's late session is kept until a new one has opened, since it may only be in a queue.
    pub awaits_successor: bool,
    /// Its gateway may hold a first answer back for this long.
    pub answer_delay: Duration,
    last_heard: Heard,
    /// What has come since a read last ended with a whole frame.
    unfinished_bytes: u64,
    silence: Silence,
    /// The longest recent silence that ended.
    stutter: Duration,
    /// How long the silence was when an answer became due at once.
    asked_at: Option<Duration>,
    /// Something has been written since the server was last heard.
    has_written: bool,
    /// Of the calls written since the last whole message came.
    largest_call: usize,
    bytes_this_check: u64,
    /// The most that came in one check period, fading.
    most_bytes_in_a_check: u64,
    ping: Ping,
    pongs_since_call: u32,
    measured_at: Option<Duration>,
    nap: Option<Nap>,
}

impl Liveness {
    pub fn new(patience: Patience) -> Self {
        Self {
            patience,
            is_late: false,
            is_greeted: false,
            probes_rarely: false,
            is_steady: false,
            awaits_successor: false,
            answer_delay: Duration::ZERO,
            last_heard: Heard::Message,
            unfinished_bytes: 0,
            silence: Silence::default(),
            stutter: Duration::ZERO,
            asked_at: None,
            has_written: false,
            largest_call: 0,
            bytes_this_check: 0,
            most_bytes_in_a_check: 0,
            ping: Ping::None,
            pongs_since_call: 0,
            measured_at: None,
            nap: None,
        }
    }

    /// Any sign of life.
    pub fn stir(&mut self, now: Duration) {
        self.end_nap(now);
        self.stutter = (self.stutter.max(self.silence.length())).min(self.patience.longest_excuse);
        self.silence.end();
        (self.asked_at, self.is_late, self.has_written) = (None, false, false);
    }

    pub fn wrote_call(&mut self, bytes: usize) {
        self.pongs_since_call = 0;
        (self.has_written, self.largest_call) = (true, self.largest_call.max(bytes));
    }

    pub fn read(&mut self, bytes: u64, last: Heard) {
        self.bytes_this_check += bytes;
        self.last_heard = last;
        self.unfinished_bytes = match last {
            Heard::PartOfAMessage => self.unfinished_bytes + bytes,
            Heard::Message | Heard::Filler => 0,
        };
        if last == Heard::Message {
            self.largest_call = 0;
        }
    }

    /// Pongs, refusals and what TLS says for itself fit in a packet, and do not count.
    pub fn bytes_arriving(&self) -> u64 {
        self.unfinished_bytes.saturating_sub(PACKET_BYTES as u64)
    }

    pub fn is_sending(&self) -> bool {
        self.last_heard == Heard::Filler
    }

    /// A message is on its way, in either direction.
    pub fn is_in_transfer(&self) -> bool {
        self.last_heard != Heard::Message
    }

    /// It has not kept the client waiting long enough to be pinged.
    pub fn is_prompt(&self) -> bool {
        self.silence.length() < self.patience.quiet
    }

    pub fn expects_a_sign(&self) -> bool {
        self.has_written || self.ping != Ping::None || self.is_in_transfer()
    }

    pub fn want_ping(&mut self, now: Duration) {
        if self.ping == Ping::None {
            self.ping = Ping::Wanted;
        }
        self.ask(now);
    }

    /// Something has been sent whose answer is due at once.
    pub fn ask(&mut self, now: Duration) {
        self.end_nap(now);
        let next_check = self.silence.length() + self.patience.check_period;
        self.asked_at.get_or_insert(next_check);
    }

    pub fn wants_ping(&self) -> bool {
        self.ping == Ping::Wanted
    }

    /// Whether to write a ping now.
    pub fn take_ping(&mut self, now: Duration) -> bool {
        let wanted = self.wants_ping();
        if wanted {
            self.ping = Ping::Sent(now);
        }
        wanted
    }

    /// Returns the round trip.
    pub fn handle_pong(&mut self, now: Duration) -> Option<Duration> {
        let Ping::Sent(sent) = self.ping else {
            return None;
        };
        (self.ping, self.measured_at) = (Ping::None, Some(now));
        self.pongs_since_call = self.pongs_since_call.saturating_add(1);
        Some(now - sent)
    }

    pub fn open(&mut self, now: Duration) {
        (self.is_greeted, self.measured_at) = (true, Some(now));
    }

    /// Skips the checks that come before the next ping or verdict can, and within `longest`. It
    /// lasts until the server is heard or asked, and must be ended if `urgency` changes.
    pub fn begin_nap(
        &mut self,
        now: Duration,
        longest: Duration,
        urgency: Urgency,
        round_trip: RoundTrip,
    ) -> Option<Nap> {
        let (silence, period) = (self.silence.length(), self.patience.check_period);
        let has_session = self.measured_at.is_some();
        let next_event = match self.asked_at {
            // Until it is greeted, the round trip is a guess that another link may correct.
            _ if !self.is_greeted || self.is_late || self.is_in_transfer() => return None,
            Some(at) if !has_session || self.ping != Ping::None => {
                at + self.limits(urgency, round_trip).0
            }
            None if !has_session || !silence.is_zero() => self.quiet(),
            _ => return None,
        };
        let time = (next_event.saturating_sub(silence)).min(longest.min(self.patience.quiet));
        let checks = (time.as_nanos().saturating_sub(1) / period.as_nanos()) as u32;
        self.nap = (checks > 0).then_some(Nap {
            start: now,
            period,
            checks,
        });
        self.nap
    }

    pub fn is_napping(&self) -> bool {
        self.nap.is_some()
    }

    pub fn end_nap(&mut self, now: Duration) {
        for _ in 0..self.nap.take().map_or(0, |it| it.skipped(now)) {
            self.count_period(self.patience.check_period);
        }
    }

    fn quiet(&self) -> Duration {
        match self.pongs_since_call {
            ..PONGS_OF_A_LONG_WAIT if !self.probes_rarely => self.patience.quiet,
            _ => self.patience.quiet_in_a_long_wait,
        }
    }

    /// The time to the next check. A steady phone's first answer is missed at its very time.
    pub fn period(&self, round_trip: RoundTrip) -> Duration {
        if self.is_late && self.silence.length() >= self.patience.quiet_in_a_long_wait {
            return self.patience.check_period_in_a_silence;
        }
        let due = self.limits(Urgency::Payer, round_trip).0;
        let left = due
            .checked_sub(self.silence.length())
            .filter(|it| !it.is_zero());
        let left = left.filter(|_| self.is_steady && !self.is_greeted);
        left.unwrap_or(Duration::MAX)
            .min(self.patience.check_period)
    }

    /// Returns the silence.
    fn count_period(&mut self, period: Duration) -> Duration {
        self.stutter -= self.stutter / STUTTER_FADE;
        self.silence.check(period)
    }

    /// How long an answer may take, and how long after that the server is dead.
    fn limits(&self, urgency: Urgency, round_trip: RoundTrip) -> (Duration, Duration) {
        let replace_after = match self.awaits_successor {
            true => self.patience.dead_after,
            false => REPLACE_AFTER,
        };
        match urgency {
            Urgency::Payer => {
                let limit = match self.is_steady {
                    true => steady_limit(round_trip.smoothed()),
                    false => HEDGE.limit(round_trip.smoothed()),
                };
                (limit + self.answer_delay, self.patience.dead_after)
            }
            Urgency::Usual => (round_trip.late_after(), self.patience.dead_after),
            Urgency::Listener => (round_trip.late_after(), replace_after),
            Urgency::Background => (round_trip.late_after() + SLOWEST_ROUND_TRIP, replace_after),
        }
    }

    /// Call it once a check period, or as a nap says, until it says `Idle`. `owed` is `None` if
    /// nothing is.
    pub fn check(
        &mut self,
        now: Duration,
        owed: Option<Urgency>,
        round_trip: RoundTrip,
    ) -> Verdict {
        if self.bytes_this_check > 0 {
            let faded = self.most_bytes_in_a_check * 7 / 8;
            self.most_bytes_in_a_check = faded.max(std::mem::take(&mut self.bytes_this_check));
        }
        let Some(urgency) = owed else {
            (self.silence, self.asked_at, self.is_late) = (Silence::default(), None, false);
            return Verdict::Idle;
        };
        let silence = self.count_period(self.period(round_trip));
        let is_stale = |measured_at| silence.is_zero() && now - measured_at > MEASURE_EVERY;
        if !self.is_greeted {
            self.asked_at = Some(Duration::ZERO);
        } else if silence >= self.quiet() || self.measured_at.is_some_and(is_stale) {
            match self.measured_at {
                Some(_) => self.want_ping(now),
                // A call by datagram sends its own probes.
                None => self.ask(now),
            }
        }
        let (answer_time, dead_after) = self.limits(urgency, round_trip);
        let due = (self.asked_at).map(|asked_at| asked_at + answer_time + self.burst_time());
        let excused = match urgency {
            Urgency::Usual => STUTTER
                .limit(self.stutter)
                .min(self.patience.longest_excuse),
            _ => Duration::ZERO,
        };
        let overdue_by = due.and_then(|due| silence.checked_sub(due.max(excused)));
        self.is_late = overdue_by.is_some();
        match overdue_by {
            Some(time) if time >= dead_after.max(answer_time / 2) => Verdict::Dead,
            Some(_) => Verdict::Late,
            None => Verdict::Waiting,
        }
    }

    /// How long the next piece of a large message may take.
    fn burst_time(&self) -> Duration {
        let bytes = match self.last_heard {
            Heard::PartOfAMessage => BURST_BYTES,
            Heard::Message | Heard::Filler if self.largest_call <= PACKET_BYTES => 0,
            Heard::Message | Heard::Filler => self.largest_call.min(BURST_BYTES),
        };
        let measured = self.most_bytes_in_a_check as f64 / BURST_TIME.as_secs_f64();
        let rate = measured.max(self.patience.slowest_bytes_per_second as f64);
        Duration::from_secs_f64(bytes as f64 / rate)
    }
}

#[cfg(test)]
mod tests {
    use tally_timing::{STALL, ZONE_ROUND_TRIP};

    use super::*;

    const ROUND_TRIP: RoundTrip = RoundTrip::guess(Duration::from_millis(70));
    const START: Duration = Duration::ZERO;

    fn phone(has_session: bool) -> Liveness {
        let mut liveness = Liveness::new(Patience::PHONE);
        liveness.is_greeted = true;
        if has_session {
            liveness.open(START);
        }
        liveness
    }

    /// When it pings a server that is last `heard` then, when that is late, and how many checks it
    /// took.
    fn watch_silence(
        mut liveness: Liveness,
        urgency: Urgency,
        heard: Duration,
        longest_nap: Duration,
    ) -> ((Vec<Duration>, Duration), u32) {
        let (mut now, mut pings, mut checks) = (START, Vec::new(), 0);
        loop {
            let nap = liveness.begin_nap(now, longest_nap, urgency, ROUND_TRIP);
            let mut next = nap.map_or(now + Patience::PHONE.check_period, |it| it.end());
            if (now..next).contains(&heard) {
                liveness.handle_pong(heard);
                liveness.stir(heard);
                next = nap.map_or(next, |it| it.end_early(heard));
            }
            now = next;
            liveness.end_nap(now);
            checks += 1;
            if liveness.check(now, Some(urgency), ROUND_TRIP) == Verdict::Late {
                return ((pings, now), checks);
            }
            pings.extend(liveness.take_ping(now).then_some(now));
        }
    }

    #[test]
    fn naps_save_most_checks_and_move_no_ping_or_verdict() {
        use Urgency::*;
        for urgency in [Payer, Usual, Listener, Background] {
            for has_session in [false, true] {
                for heard in (1..400).step_by(7).map(Duration::from_millis) {
                    let watch = |nap| watch_silence(phone(has_session), urgency, heard, nap);
                    let (awake, napping) = (watch(Duration::ZERO), watch(STALL));
                    assert_eq!(awake.0, napping.0, "{urgency:?}, heard after {heard:?}");
                    assert!(2 * napping.1 <= awake.1, "{napping:?} and {awake:?}");
                }
            }
        }
    }

    #[test]
    fn a_phone_checks_a_long_silence_seldom_and_gives_up_on_it_as_soon() {
        let (mut liveness, mut now, mut checks) = (Liveness::new(Patience::PHONE), START, 0);
        loop {
            (now, checks) = (now + liveness.period(ROUND_TRIP), checks + 1);
            if liveness.check(now, Some(Urgency::Payer), ROUND_TRIP) == Verdict::Dead {
                break;
            }
        }
        // 40 in the first second, and five in each of the others.
        assert_eq!((checks, now.as_millis()), (81, 9200));
    }

    #[test]
    fn a_phone_that_oversleeps_does_not_blame_the_server() {
        let mut liveness = phone(true);
        liveness.want_ping(START);
        let nap = liveness.begin_nap(START, STALL, Urgency::Payer, ROUND_TRIP);
        assert!(nap.is_some());
        liveness.end_nap(STALL);
        let verdict = liveness.check(STALL, Some(Urgency::Payer), ROUND_TRIP);
        assert_eq!(verdict, Verdict::Waiting);
    }

    #[test]
    fn a_server_that_stutters_is_late_once_and_one_that_stops_within_a_second() {
        let (now, mut liveness) = (START, Liveness::new(Patience::BACK_END));
        let round_trip = RoundTrip::guess(ZONE_ROUND_TRIP);
        liveness.open(now);
        let mut is_late_after = |ms| {
            liveness.stir(now);
            let checks =
                (0..=ms / 25).map(|_| liveness.check(now, Some(Urgency::Usual), round_trip));
            checks.last() == Some(Verdict::Late)
        };
        let late = [125, 350, 350, 500, 700, 900, 1000].map(&mut is_late_after);
        assert_eq!(late, [false, true, false, false, false, false, true]);
    }
}
