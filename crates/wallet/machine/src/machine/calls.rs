//! The questions that await an answer, and when to ask them again.

use std::time::Duration;

use rand::{CryptoRng, RngExt};
use tally_api::{Call, MAX_ITEMS};
use tally_timing::{
    HICCUP, PHONE_ROUND_TRIP, RETRY_PAUSE, SLOWEST_ANSWER, SLOWEST_BYTES_PER_SECOND,
    SLOWEST_ROUND_TRIP, backoff,
};

use super::{CallId, chain::Serial};
use crate::Time;

/// A connection that is made anew takes three round trips, and the call one.
const ROUND_TRIPS: u32 = 4;
/// More than a note or a nullifier takes in an answer, with its paths.
const ITEM_BYTES: usize = 2048;
const FIRST_PAUSE: Duration = HICCUP.checked_div(2).unwrap();
/// A subscription that cannot be made wakes the radio ever less often, down to this.
const LONGEST_IDLE_PAUSE: Duration = RETRY_PAUSE.saturating_mul(30);
/// A subscription's longest pause grows by `RETRY_PAUSE` with so many failures in a row.
const FAILURES_A_STEP: u32 = 16;
/// A question that has not failed by now is waiting at the server, perhaps for another of them.
const HELD_AFTER: Duration = PHONE_ROUND_TRIP.saturating_mul(2);
/// A server's hint is not taken beyond this.
const LONGEST_HINT: Duration = RETRY_PAUSE.saturating_mul(60);

/// Each topic has one question out at a time, and none waits for another's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Topic {
    Account,
    /// A page of the mailbox as it is now.
    Page,
    /// The page that the next note makes.
    Subscription,
    /// A later page, from this position.
    Ahead(u64),
    Nullifiers,
    Paths,
    /// The blocks of notes that were claimed from receipts.
    Dates,
    Tip,
    Rulebook,
    /// The tip, however low it is: servers say that they are behind, and may have lost blocks.
    Probe,
    /// Whether the chain still holds the block at this height.
    Check(u64),
    Attempt(Serial),
    /// The outcome of a claim that an order has replaced.
    Overtaken,
    /// Shows a gateway an intent that lost its nonce before it was signed.
    Loss,
    /// A reference block for the device's proof.
    Reference(Serial),
}

#[derive(Clone)]
pub(super) struct Question {
    pub id: CallId,
    pub topic: Topic,
    pub call: Call,
    /// No answer from a lower height is taken.
    pub min_height: u64,
    pub failures: u32,
    pub ask_at: Time,
    /// When it was first sent since its last failure. No answer to that is any older.
    pub sent_at: Option<Time>,
    /// It has failed, and `ask_at` does not yet include its random pause.
    pub needs_pause: bool,
    /// That pause is at most so much shorter, since a hint has covered it.
    pub paused: Duration,
    /// It has failed repeatedly, and nothing has been answered since.
    pub waits_its_turn: bool,
}

impl Question {
    /// A hint of more than the usual length counts as part of the pause, of which half is always left
    /// to chance. With both in full, the wallet would sleep through the gap between two outages.
    pub fn count_as_pause(&mut self, hint: Duration) {
        self.paused = hint.saturating_sub(2 * HICCUP).min(RETRY_PAUSE / 2);
    }

    /// At least the bytes that the call and its answer take, if they are many.
    fn bytes(&self) -> usize {
        match &self.call {
            Call::Prove {
                intent,
                sealed_witness,
                ..
            } => intent.len() + sealed_witness.len(),
            Call::Submit { intent, .. } | Call::Outcome { intent, .. } => intent.len(),
            Call::Nullifiers(asked) => asked.len() * ITEM_BYTES,
            Call::NotePaths(asked) => asked.len() * ITEM_BYTES,
            Call::Notes { .. } | Call::Transactions { .. } => MAX_ITEMS * ITEM_BYTES,
            _ => 0,
        }
    }

    /// How long it lets the server hold it.
    pub fn wait(&self) -> Duration {
        match self.call {
            Call::Notes { wait_ms, .. } | Call::Outcome { wait_ms, .. } => {
                Duration::from_millis(wait_ms.into())
            }
            _ => Duration::ZERO,
        }
    }

    fn waiting_attempt(&self) -> Option<Serial> {
        match self.topic {
            Topic::Attempt(serial) if self.waits_its_turn => Some(serial),
            _ => None,
        }
    }

    fn longest_pause(&self) -> Duration {
        match self.topic {
            Topic::Subscription => {
                (RETRY_PAUSE * (1 + self.failures / FAILURES_A_STEP)).min(LONGEST_IDLE_PAUSE)
            }
            _ => RETRY_PAUSE,
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Calls {
    open: Vec<Question>,
    /// Questions that keep failing take turns, so an outage costs the same however many are open.
    /// This many have had theirs since the last answer.
    turns: u32,
    next_turn_at: Time,
    /// The question whose turn it is, and when it counts as held by a server that works.
    turn: Option<(Topic, Time)>,
}

impl Calls {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn on(&self, topic: Topic) -> Option<&Question> {
        self.open.iter().find(|question| question.topic == topic)
    }

    pub fn get(&self, id: CallId) -> Option<&Question> {
        self.open.iter().find(|question| question.id == id)
    }

    /// Replaces whatever the topic held.
    pub fn put(&mut self, question: Question) {
        self.cancel(question.topic);
        self.open.push(question);
    }

    pub fn cancel(&mut self, topic: Topic) {
        self.open.retain(|question| question.topic != topic);
    }

    pub fn take(&mut self, id: CallId) -> Option<Question> {
        let index = self.open.iter().position(|question| question.id == id)?;
        Some(self.open.remove(index))
    }

    /// Asks again after the server's hint and a pause that grows with each failure.
    pub fn retry(&mut self, now: Time, mut question: Question, hint: Duration) {
        question.ask_at = now + hint.min(LONGEST_HINT);
        question.failures = question.failures.saturating_add(1);
        (question.sent_at, question.needs_pause) = (None, true);
        question.waits_its_turn = question.failures > 1;
        self.turn.take_if(|(topic, _)| *topic == question.topic);
        self.put(question);
    }

    /// Ends the pause after each read that failed. An attempt may be waiting for its turn.
    pub fn retry_now(&mut self) {
        self.answered();
        let is_paused =
            |it: &&mut Question| it.sent_at.is_none() && !matches!(it.topic, Topic::Attempt(_));
        for question in self.open.iter_mut().filter(is_paused) {
            (question.ask_at, question.failures) = (Time::ZERO, question.failures.min(1));
        }
    }

    /// The network works, so every question goes at its own time. If an attempt has got through on
    /// its turn, its descendants follow at once, and in their order.
    pub fn answered(&mut self) {
        if let Some((Topic::Attempt(_), _)) = self.turn.take() {
            self.open.sort_by_key(Question::waiting_attempt);
            let descendants = self
                .open
                .iter_mut()
                .filter(|it| it.waiting_attempt().is_some());
            descendants.for_each(|it| it.ask_at = Time::ZERO);
        }
        (self.turns, self.next_turn_at) = (0, Time::ZERO);
        self.open
            .iter_mut()
            .for_each(|it| it.waits_its_turn = false);
    }

    /// When each question is due. A gateway keeps no child without its parent, so only the first of
    /// the attempts takes turns.
    fn due_times(&self) -> impl Iterator<Item = Time> {
        let first = self.open.iter().filter_map(Question::waiting_attempt).min();
        let held_at = self.turn.map_or(Time::MAX, |(_, at)| at);
        self.open.iter().map(move |it| match it.waiting_attempt() {
            _ if !it.waits_its_turn => it.ask_at,
            attempt if attempt > first || self.turn.is_some() => held_at,
            _ => it.ask_at.max(self.next_turn_at),
        })
    }

    pub fn draw_pauses(&mut self, rng: &mut impl CryptoRng) {
        for question in self.open.iter_mut().filter(|it| it.needs_pause) {
            let longest = question.longest_pause() - std::mem::take(&mut question.paused);
            question.ask_at += pause(longest, question.failures, rng);
            question.needs_pause = false;
        }
    }

    /// The next question to send. It is due again when even the slowest link would have answered.
    pub fn next_to_send(&mut self, now: Time, rng: &mut impl CryptoRng) -> Option<&mut Question> {
        if self.turn.is_some_and(|(_, held_at)| held_at <= now) {
            self.answered();
        }
        let index = self.due_times().position(|at| at <= now)?;
        if std::mem::take(&mut self.open[index].waits_its_turn) {
            self.turn = Some((self.open[index].topic, now + HELD_AFTER));
            self.turns = self.turns.saturating_add(1);
            self.next_turn_at = now + pause(RETRY_PAUSE, self.turns, rng);
        }
        let is_attempt = |it: &&Question| matches!(it.topic, Topic::Attempt(_));
        let ahead = self.open[..index].iter().filter(is_attempt);
        let bytes: usize = ahead.chain([&self.open[index]]).map(Question::bytes).sum();
        let transfer = Duration::from_millis(1000 * bytes as u64 / SLOWEST_BYTES_PER_SECOND);
        let question = &mut self.open[index];
        question.ask_at =
            now + question.wait() + transfer + ROUND_TRIPS * SLOWEST_ROUND_TRIP + SLOWEST_ANSWER;
        Some(question)
    }

    pub fn next_due(&self) -> Option<Time> {
        self.due_times().min()
    }
}

pub(super) fn pause(longest: Duration, failures: u32, rng: &mut impl CryptoRng) -> Duration {
    backoff(FIRST_PAUSE, longest, failures, rng.random())
}

/// For a field of a call. It is at least 1, since 0 there means "none".
pub(super) fn millis(time: Duration) -> u32 {
    time.as_millis().clamp(1, u32::MAX.into()) as u32
}
