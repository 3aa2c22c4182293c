//! Tells a ledger that is away from a pool that is busy. In both, the gateways answer pings and hold
//! the wallet's calls. So a wallet whose callers have long heard nothing asks for the newest block.

use std::{collections::HashMap, mem, time::Duration};

use tally_api::{Answer, Call};
use tally_client::Link;
use tally_protocol::Outcome;
use tally_runtime::{AbortOnDropHandle, Instant, sleep};
use tally_timing::{RETRY_PAUSE, SLOWEST_ANSWER, SLOWEST_BYTES_PER_SECOND, SLOWEST_ROUND_TRIP};

use super::{OpenWallet, driver::Driver};
use crate::{CallId, Error, Time};

/// A short read, with a new session before it.
const ROUND_TRIPS_A_READ: u32 = 3;
/// That on the slowest link. It also outlasts one gateway that is cut off, and holds the read
/// until it refuses.
const LONGEST_READ: Duration = SLOWEST_ROUND_TRIP
    .saturating_mul(ROUND_TRIPS_A_READ)
    .saturating_add(SLOWEST_ANSWER);
/// However short the caller's, so that it outlasts the failure of one server.
pub(super) const SHORTEST_PATIENCE: Duration = SLOWEST_ANSWER.saturating_add(LONGEST_READ);
/// For which a full batch, of about a megabyte, may keep that read off the slowest link.
const LONGEST_TRANSFER: Duration = Duration::from_secs((1 << 20) / SLOWEST_BYTES_PER_SECOND);

/// Why the callers' patience has run out, although some gateway answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Blockage {
    LedgerIsAway,
    /// Sessions open and fall silent, one after another.
    BlackHole,
    /// A read needs a session, and none opens.
    NoSession,
}

#[derive(Default)]
pub(super) struct Pulse {
    /// Since when callers have waited with no word from the ledger.
    quiet_since: Option<Time>,
    /// Since when the ledger has owed one. A reclaim that waits for its moment asks nothing.
    owed_since: Option<Time>,
    /// The question for the newest block, which ends when this is dropped, and when it was asked.
    probe: Option<(AbortOnDropHandle<()>, Time)>,
    /// The calls that are owed an answer, each with whether sending it may fill the link.
    calls: HashMap<CallId, bool>,
    /// Those whose answer may be too long for a datagram, and since when each has had no session.
    long_reads: HashMap<CallId, Option<Time>>,
    /// How often the ledger has answered the wallet, in whole or in part.
    answers: u64,
    /// The client's count for the replies that are coming in, at the last look.
    bytes_arriving: u64,
    /// Since when callers have got no further. Neither a header nor a reply that starts again counts.
    stuck_since: Option<Time>,
    /// The most of a reply that has come since the last whole one.
    most_arrived: u64,
}

impl Pulse {
    pub fn sent(&mut self, id: CallId, call: &Call) {
        let bytes = match call {
            Call::Notes { wait_ms: 1.., .. } => return,
            Call::Prove { intent, .. }
            | Call::Submit { intent, .. }
            | Call::Outcome { intent, .. } => intent.len(),
            Call::Nullifiers(asked) => size_of_val(&asked[..]),
            Call::NotePaths(asked) => size_of_val(&asked[..]),
            _ => 0,
        };
        if matches!(
            call,
            Call::Notes { .. }
                | Call::Transactions { .. }
                | Call::NotePaths(_)
                | Call::Nullifiers(_)
                | Call::Genesis
        ) {
            self.long_reads.entry(id).or_default();
        }
        let is_large = bytes as u64 > SLOWEST_BYTES_PER_SECOND;
        self.calls.insert(id, is_large);
    }

    /// A gateway needs no ledger to say that a transaction waits.
    pub fn heard(&mut self, answer: &Answer) {
        use Outcome::{Accepted, Pending};
        if !matches!(answer, Answer::Outcome(Accepted { .. } | Pending { .. })) {
            self.answers += 1;
            self.reset();
            if !matches!(answer, Answer::Header(_)) {
                (self.stuck_since, self.most_arrived) = (None, 0);
            }
        }
    }

    /// Whether more of a long reply has come. Only the ledger has one to give, and all other answers
    /// wait behind it.
    fn note_arriving(&mut self, bytes: u64) -> bool {
        let has_grown = mem::replace(&mut self.bytes_arriving, bytes) != bytes && bytes > 0;
        if has_grown {
            self.answers += 1;
            self.reset();
        }
        if bytes > self.most_arrived {
            (self.stuck_since, self.most_arrived) = (None, bytes);
        }
        has_grown
    }

    fn reset(&mut self) {
        (self.quiet_since, self.owed_since, self.probe) = (None, None, None);
    }

    /// For how long the oldest of the long reads has had no session.
    fn without_session_for(&mut self, now: Time, has_session: bool) -> Option<Duration> {
        let ages = self.long_reads.values_mut().filter_map(|since| {
            *since = since.or(Some(now)).filter(|_| !has_session);
            Some(now - (*since)?)
        });
        ages.max()
    }

    /// Whether a black hole of this `age` has swallowed the wallet's calls for all of `patience`.
    fn is_swallowed(&mut self, now: Time, patience: Duration, age: Option<Duration>) -> bool {
        let patience = patience.max(SHORTEST_PATIENCE);
        now - *self.stuck_since.get_or_insert(now) >= patience && age >= Some(patience)
    }

    /// Whether the ledger has owed a word for all of `patience`. `ask` starts the probe.
    fn has_stopped(
        &mut self,
        now: Time,
        patience: Duration,
        ask: impl FnOnce() -> AbortOnDropHandle<()>,
    ) -> bool {
        if !self.calls.is_empty() {
            self.owed_since.get_or_insert(now);
        }
        let ask_after = patience.max(SHORTEST_PATIENCE) - LONGEST_READ;
        if now - *self.quiet_since.get_or_insert(now) < ask_after {
            return false;
        }
        let (_, asked_at) = self.probe.get_or_insert_with(|| (ask(), now));
        let transfer = LONGEST_TRANSFER * u32::from(self.calls.values().any(|is_large| *is_large));
        let owed_for = now - *self.owed_since.get_or_insert(now);
        let has_stopped = now - *asked_at >= LONGEST_READ + transfer && owed_for >= patience;
        if has_stopped {
            self.reset();
        }
        has_stopped
    }
}

impl Driver {
    pub(super) fn blockage(&mut self, now: Time) -> Option<Blockage> {
        let is_away = self.ledger_is_away(now);
        if self.waiters.is_empty() {
            self.outputs.pulse.stuck_since = None;
            return None;
        }
        let links = self.handles.client.links().iter();
        let age = links.filter_map(Link::black_hole_age).min();
        self.waiters.stall.is_in_a_black_hole = age.is_some();
        let pulse = &mut self.outputs.pulse;
        let unconnected = pulse.without_session_for(
            now,
            age.is_some()
                || self
                    .handles
                    .client
                    .links()
                    .iter()
                    .any(|it| it.is_up() || it.is_overdue()),
        );
        if pulse.is_swallowed(now, self.patience, age) {
            Some(Blockage::BlackHole)
        } else if is_away {
            Some(Blockage::LedgerIsAway)
        } else {
            pulse
                .is_swallowed(now, self.patience, unconnected)
                .then_some(Blockage::NoSession)
        }
    }

    /// Whether callers have waited out their patience with no word from the ledger.
    fn ledger_is_away(&mut self, now: Time) -> bool {
        let pulse = &mut self.outputs.pulse;
        pulse.calls.retain(|call, _| self.wallet.awaits(*call));
        pulse.long_reads.retain(|call, _| self.wallet.awaits(*call));
        if pulse.note_arriving(self.handles.client.bytes_arriving()) {
            self.waiters.stall.end();
        }
        let probe = pulse.probe.as_ref();
        if self.waiters.is_empty() || probe.is_some_and(|it| it.0.is_finished()) {
            pulse.reset();
            return false;
        }
        pulse.has_stopped(now, self.patience, || {
            let client = self.handles.client.clone();
            let ask = async move {
                while client.call(Call::TIP.at_least(0)).await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            };
            AbortOnDropHandle::new(self.handles.runtime.spawn(ask))
        })
    }
}

/// A time in which the ledger has answered nothing.
#[derive(Default)]
struct Lull {
    since: Time,
    /// [`Pulse::answers`] when it began.
    answers: u64,
    /// An open session has fallen silent in it, as when a proxy holds back a long reply and the pongs
    /// behind it. In an outage no session opens, or its pings are answered.
    may_hide_a_reply: bool,
}

impl Lull {
    fn has_lasted(&mut self, time: Duration, now: Time, answers: u64, is_overdue: bool) -> bool {
        if answers != self.answers {
            (self.since, self.answers, self.may_hide_a_reply) = (now, answers, false);
        }
        self.may_hide_a_reply |= is_overdue;
        now - self.since >= time.max(SHORTEST_PATIENCE * u32::from(self.may_hide_a_reply))
    }
}

impl OpenWallet {
    /// Returns once the ledger has answered nothing for `time` more than a read takes on this link,
    /// and no long call or reply can be on its way.
    pub async fn until_quiet_for(&self, time: Duration) -> Result<(), Error> {
        let (mut lull, start) = (Lull::default(), Instant::now());
        loop {
            sleep(RETRY_PAUSE / 8).await;
            let answers = self.with(|it| Ok(it.outputs.pulse.answers)).await?;
            let client = self.client();
            let time = time + ROUND_TRIPS_A_READ * client.round_trip();
            let is_overdue = client.links().iter().any(Link::is_overdue);
            if (client.links().iter()).any(|it| it.is_up() && it.is_sending()) {
                lull.since = start.elapsed();
            }
            if lull.has_lasted(time, start.elapsed(), answers, is_overdue) {
                return Ok(());
            }
        }
    }
}

#[test]
fn a_lull_outlasts_a_reply_that_comes_in_bursts() {
    let at = Duration::from_secs;
    // Each burst is what the slowest link carries in 8 s.
    let ends_at = |bursts: u64, is_overdue: fn(u64) -> bool| {
        let (mut lull, answers) = (Lull::default(), |now: u64| bursts.min(now / 8));
        (0..100).find(|&now| lull.has_lasted(at(3), at(now), answers(now), is_overdue(now)))
    };
    assert_eq!(ends_at(2, |now| now < 16 && now % 8 > 0), Some(19));
    assert_eq!(ends_at(0, |_| false), Some(3), "in an outage");
    assert_eq!(ends_at(0, |_| true), Some(13), "if nothing ever comes");
}

#[cfg(test)]
fn no_probe() -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(std::future::pending()))
}

#[tokio::test]
async fn patience_runs_from_the_first_question_that_has_no_answer() {
    let at = Duration::from_secs;
    let gives_up_at = |call_at| {
        let mut pulse = Pulse::default();
        (0..100).find(|&now| {
            if Some(now) == call_at {
                pulse.sent(CallId::default(), &Call::TIP);
            }
            pulse.has_stopped(at(now), at(30), no_probe)
        })
    };
    // With no call before it, the first question is the probe, at 19 s.
    let ends = [Some(0), Some(10), Some(27), None].map(gives_up_at);
    assert_eq!(ends, [30, 40, 49, 49].map(Some));
}

#[tokio::test]
async fn a_read_that_may_be_long_is_waited_for_only_while_its_reply_comes_in() {
    let at = Duration::from_secs;
    let gives_up_at = |last_bytes_at: u64| {
        let mut pulse = Pulse::default();
        pulse.sent(CallId::default(), &Call::NotePaths(vec![7]));
        (0..1000).find(|&now| {
            pulse.note_arriving(SLOWEST_BYTES_PER_SECOND * now.min(last_bytes_at));
            pulse.has_stopped(at(now), at(30), no_probe)
        })
    };
    assert_eq!([0, 200].map(gives_up_at), [30, 230].map(Some));
}

#[test]
fn a_black_hole_ends_the_wait_though_short_probes_are_answered() {
    let at = Duration::from_secs;
    let gives_up_at = |hole_from: u64, grows_until: u64| {
        let mut pulse = Pulse::default();
        (0..1000).find(|&now: &u64| {
            pulse.reset();
            // Afterwards the reply begins again on each new session.
            pulse.note_arriving(if now <= grows_until {
                100 * now
            } else {
                now % 2
            });
            pulse.is_swallowed(at(now), at(30), now.checked_sub(hole_from).map(at))
        })
    };
    assert_eq!(gives_up_at(0, 0), Some(31));
    assert_eq!(gives_up_at(100, 0), Some(130));
    assert_eq!(gives_up_at(0, 200), Some(230));
    assert_eq!(gives_up_at(1000, 0), None);
}

#[test]
fn a_long_read_with_no_session_ends_the_wait_though_short_probes_are_answered() {
    let at = Duration::from_secs;
    let gives_up_at = |call: Call, session_from: u64| {
        let mut pulse = Pulse::default();
        (0..1000).find(|&now| {
            pulse.sent(CallId::default(), &call);
            pulse.reset();
            let age = pulse.without_session_for(at(now), now >= session_from);
            pulse.is_swallowed(at(now), at(30), age)
        })
    };
    assert_eq!(gives_up_at(Call::NotePaths(vec![7]), 1000), Some(30));
    assert_eq!(gives_up_at(Call::NotePaths(vec![7]), 29), None);
    assert_eq!(gives_up_at(Call::TIP, 1000), None);
}
