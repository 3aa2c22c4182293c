//! Asks what became of a payment while a full gateway keeps it waiting.
//!
//! A refusal speaks for one copy. Another, at a gateway that fell silent or repeated by the network,
//! may commit during the pause. See `journal/late-outcomes.md`.

use std::time::Duration;

use tally_api::{Call, Refusal};
use tally_protocol::Outcome;
use tally_timing::{HICCUP, SLOWEST_ANSWER};

use super::{
    calls::{Lane, Question},
    chain::Serial,
    work::{Step, Work},
};

/// With the answer's own time, a commit is known within 5 s.
const ASK_EVERY: Duration = HICCUP.saturating_mul(35);
/// They outlast a gateway's longest pause. With no such bound, the questions would grow with the crowd
/// that waits, and become the overload.
pub(super) const ASKS: u8 = 3;

impl Work {
    /// There is new reason to think that a copy of the attempt is at large.
    pub fn renew_doubt(&mut self, serial: Serial) {
        if let Some(attempt) = self.chain.get_mut(serial) {
            attempt.asks_left = ASKS;
        }
    }
}

impl Step<'_> {
    /// A full gateway has refused `asked`.
    pub fn shed(&mut self, serial: Serial, asked: Question, hint: Duration) {
        // The client has had the time to leave a copy elsewhere.
        if (asked.sent_at).is_some_and(|at| at + SLOWEST_ANSWER <= self.now) {
            self.work.renew_doubt(serial);
        }
        // A call that waits for the outcome is itself the question, and is soon repeated.
        if asked.wait().is_zero() && !self.is_asking(Lane::Doubt(serial)) {
            self.ask_after(serial, &asked);
        }
        self.work.calls.retry(self.now, asked, hint);
        self.fetch_ancestors_receipts();
    }

    /// Every attempt before one that has committed has too, so none need wait to be sent again.
    pub fn fetch_ancestors_receipts(&mut self) {
        let (attempts, calls) = (self.work.chain.attempts.iter(), &self.work.calls);
        let is_paused = |it: &Question| {
            it.sent_at.is_none() && matches!(it.call, Call::Prove { .. } | Call::Submit { .. })
        };
        let paused: Vec<_> = (attempts.rev().skip_while(|it| it.receipt.is_none()))
            .filter(|it| calls.on(Lane::Attempt(it.serial)).is_some_and(is_paused))
            .map(|it| (it.serial, it.signed.intent.bytes().clone()))
            .collect();
        for (serial, intent) in paused {
            self.ask(Lane::Attempt(serial), Call::Outcome { intent, wait_ms: 0 });
        }
    }

    /// Asks a while after `last` was sent. Nobody waits for a claim, and a payout's intents are large.
    pub fn ask_after(&mut self, serial: Serial, last: &Question) {
        let is_first = self.work.chain.place_of(serial) == Some(0);
        let Some(attempt) = self.work.chain.get_mut(serial) else {
            return;
        };
        let is_worth_it = attempt.keys.len() == 1 || (is_first && !attempt.keys.is_empty());
        if is_worth_it && attempt.asks_left > 0 {
            attempt.asks_left -= 1;
            let intent = attempt.signed.intent.bytes().clone();
            let call = Call::Outcome { intent, wait_ms: 0 };
            let mut question = self.question(Lane::Doubt(serial), call);
            question.ask_at = last.sent_at.unwrap_or(self.now) + ASK_EVERY;
            self.work.calls.put(question);
        }
    }

    /// Only a final answer ends the pause.
    pub fn doubt_answer(
        &mut self,
        serial: Serial,
        question: &Question,
        outcome: Outcome,
    ) -> Result<(), Refusal> {
        match outcome {
            Outcome::Committed(_) | Outcome::Never { .. } => {
                return self.outcome(serial, question, outcome);
            }
            Outcome::Accepted { tip, .. } => {
                self.check_tip(question, *tip)?;
                self.work.renew_doubt(serial);
            }
            Outcome::Pending { tip } => drop(self.check_tip(question, *tip)?),
        }
        self.ask_after(serial, question);
        Ok(())
    }
}
