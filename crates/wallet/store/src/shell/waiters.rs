//! The callers who wait for an answer, and for how long they do.

mod claims;
mod stall;

use std::{
    collections::{HashMap, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use tally_api::{Cause, Refusal};
use tally_timing::{RETRY_PAUSE, SLOWEST_ANSWER};
use tokio::sync::oneshot;

pub(super) use self::claims::Consumer;
use self::{claims::Claim, stall::Stall};
use super::OpenWallet;
use super::pulse::Blockage;
use crate::{Commit, Done, Error, Key, Settled, Time};

pub(super) type Answer<T> = oneshot::Sender<Result<T, Error>>;

pub(super) struct Caller {
    pub answer: Answer<Commit>,
    /// See [`Terms`](super::Terms).
    pub ends_at_expiry: bool,
}

/// Those who wait for one order.
#[derive(Default)]
struct Callers {
    /// When the last of them came.
    began: Time,
    until: Time,
    /// `until` has been put off for the pool's queue.
    has_allowance: bool,
    answers: Vec<Caller>,
}

#[derive(Default)]
pub(super) struct Waiters {
    orders: HashMap<Key, Callers>,
    /// No order's callers are to stop waiting before this.
    next_overdue: Time,
    /// The orders that have expired, each with the time by which a prompt void would have ended it.
    expiries: VecDeque<(Time, Key)>,
    syncs: Vec<Answer<()>>,
    /// They came while a sync was under way, which may have read too early for them.
    next_syncs: Vec<Answer<()>>,
    /// One of those needs the very newest blocks too.
    pub next_sync_is_current: bool,
    claims: Vec<Claim>,
    /// Since when somebody has been waiting.
    since: Option<Time>,
    /// From when to when every call has gone wrong, and how the last one did.
    trouble: Option<(Range<Time>, Refusal)>,
    pub stall: Stall,
    /// Since when the signer has owed an answer, and the newest message that it was given.
    pub signer: Option<(Time, tally_protocol::Hash)>,
    /// The operator's control that has refused the account since its last transaction.
    pub control: Option<Refusal>,
    /// Why the wallet has stopped for good.
    pub stopped: Option<Error>,
    /// These are dropped then.
    until_stopped: Vec<oneshot::Sender<()>>,
}

impl OpenWallet {
    /// Waits until the wallet can answer no more calls, and gives the cause. After a write that
    /// failed, opening it again resumes its orders.
    pub async fn stopped(&self) -> Error {
        loop {
            let (sender, dropped) = oneshot::channel();
            let waiting = self.with(|driver| {
                driver.waiters.until_stopped.push(sender);
                Ok(())
            });
            if let Err(cause) = waiting.await {
                return cause;
            }
            _ = dropped.await;
        }
    }
}

impl Waiters {
    pub fn wait_for(&mut self, now: Time, key: Key, until: Time, caller: Caller) {
        let callers = self.orders.entry(key).or_default();
        (callers.began, callers.until) = (now, until.max(callers.until));
        callers.has_allowance = false;
        callers.answers.push(caller);
        self.next_overdue = until.min(self.next_overdue);
    }

    /// The network answers again, and the order's callers wait for its void `until` then.
    pub fn expired(&mut self, now: Time, key: &Key, until: Time) {
        self.progress();
        self.stall.end();
        if let Some(callers) = self.orders.get_mut(key) {
            callers.until = callers.until.max(until);
            self.expiries.push_back((now + SLOWEST_ANSWER, key.clone()));
        }
    }

    pub fn has_caller(&self, key: &Key) -> bool {
        let mut answers = self.orders.get(key).into_iter().flat_map(|it| &it.answers);
        answers.any(|it| !it.answer.is_closed())
    }

    /// A sync that began again for each caller would never end, and nothing would be built.
    pub fn wait_for_sync(&mut self, answer: Answer<()>) {
        self.next_syncs.push(answer);
    }

    /// Whether a sync is to begin now. With `at_once`, it does not wait for the one under way.
    pub fn begin_sync(&mut self, at_once: bool) -> bool {
        let begins = !self.next_syncs.is_empty() && (at_once || self.syncs.is_empty());
        if begins {
            self.syncs.append(&mut self.next_syncs);
        }
        begins
    }

    /// Whether others wait for the next.
    pub fn end_sync(&mut self) -> bool {
        self.syncs.drain(..).for_each(|it| _ = it.send(Ok(())));
        !self.next_syncs.is_empty()
    }

    /// An order whose key was used with other details has had its `Failed` already.
    pub fn end_orders(
        &mut self,
        settled: &Settled,
        outcome: impl Fn(&Done) -> Result<Commit, Error>,
    ) {
        self.progress();
        self.stall.end();
        self.control = None;
        for done in &settled.orders {
            if self.orders.contains_key(&done.key) {
                self.end(&done.key, outcome(done));
            }
        }
    }

    /// Only the first of several callers made the payment.
    pub fn end(&mut self, key: &Key, mut outcome: Result<Commit, Error>) {
        let mut answers = self.orders.remove(key).unwrap_or_default().answers;
        let Some(last) = answers.pop() else { return };
        for Caller { answer, .. } in answers {
            _ = answer.send(outcome.clone());
            outcome = outcome.map(Commit::repeated);
        }
        _ = last.answer.send(outcome);
    }

    pub fn quoted(&mut self, now: Time, wait: Duration) {
        self.progress();
        self.stall.queued(now, wait);
        for claim in &mut self.claims {
            claim.quoted = claim.quoted.max(wait);
        }
    }

    pub fn setback(&mut self, now: Time, refusal: Refusal) {
        if matches!(refusal.cause(), Cause::Frozen | Cause::NoPermit) {
            self.control = Some(refusal.clone());
        }
        let since = self.trouble.take().map(|(span, _)| span.start);
        self.trouble = Some((since.unwrap_or(now)..now, refusal));
    }

    pub fn progress(&mut self) {
        self.trouble = None;
    }

    /// A long read, such as a restore, may outlast the patience on a link that drops now and then.
    pub fn had_reply(&mut self) {
        if self.orders.is_empty() {
            let is_over = |cause: Cause| cause.is_temporary() && !cause.is_control();
            self.trouble.take_if(|(_, it)| is_over(it.cause()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
            && self.syncs.is_empty()
            && self.next_syncs.is_empty()
            && self.claims.is_empty()
    }

    /// Callers stop waiting once calls have gone wrong for that long, or the network's `silence`
    /// has lasted that long, or the `ledger_is_away`. The wallet goes on trying.
    pub fn lose_patience(
        &mut self,
        now: Time,
        patience: Duration,
        silence: Option<Duration>,
        blockage: Option<Blockage>,
    ) {
        self.end_expired(now);
        if self.is_empty() {
            (self.since, self.trouble) = (None, None);
            return;
        }
        self.end_overdue(now);
        // A gateway repeats the ledger's word for a while, so only a later refusal is sure to be new.
        let is_stopped = |(span, refusal): &mut (Range<Time>, Refusal)| {
            refusal.cause().is_control() && span.end - span.start >= RETRY_PAUSE
        };
        if let Some((_, why)) = self.trouble.take_if(is_stopped) {
            let syncs = (mem::take(&mut self.syncs), mem::take(&mut self.next_syncs));
            self.fail(|key| match key {
                Some(key) => Error::Unknown(key, why.to_string()),
                None => Error::Stopped(why.to_string()),
            });
            (self.syncs, self.next_syncs) = syncs;
            return;
        }
        let waited = now - *self.since.get_or_insert(now);
        let why = match (&self.trouble, silence) {
            _ if blockage == Some(Blockage::BlackHole) => stall::BLACK_HOLE.to_owned(),
            (Some((span, refusal)), _) if span.end - span.start >= patience => refusal.to_string(),
            (_, Some(silence)) if silence.min(waited) >= patience => {
                "every gateway is silent".to_owned()
            }
            (_, None) if blockage == Some(Blockage::LedgerIsAway) => {
                "the gateways get no answer from the ledger".to_owned()
            }
            _ if blockage == Some(Blockage::NoSession) => {
                "no connection to a gateway can be made, as behind a firewall that drops TCP"
                    .to_owned()
            }
            _ => return self.end_stalled(now, patience),
        };
        (self.since, self.trouble) = (None, None);
        self.fail(|key| match key {
            Some(key) => Error::Unknown(key, why.clone()),
            None => Error::Unreachable(why.clone()),
        });
    }

    fn end_expired(&mut self, now: Time) {
        while let Some((at, key)) = self.expiries.pop_front_if(|(at, _)| *at <= now) {
            // Later callers may be waiting for a new try.
            let callers = self.orders.get_mut(&key);
            let Some(callers) = callers.filter(|it| it.began + SLOWEST_ANSWER <= at) else {
                continue;
            };
            for caller in callers.answers.extract_if(.., |it| it.ends_at_expiry) {
                _ = caller.answer.send(Err(Error::TryExpired(key.clone())));
            }
            if callers.answers.is_empty() {
                self.orders.remove(&key);
            }
        }
    }

    fn end_stalled(&mut self, now: Time, patience: Duration) {
        let is_late = |began| self.stall.outlasts(now, began, patience);
        if !is_late(Time::ZERO) {
            return;
        }
        let late = self.orders.iter().filter(|(_, it)| is_late(it.began));
        for key in late.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            let why = self
                .stall
                .cause("the network has not proved its transaction yet");
            self.end(&key, Err(Error::Unknown(key.clone(), why)));
        }
        self.end_stalled_claims(now, patience);
    }

    /// An order that has given up needs a transaction before it can be called failed.
    fn end_overdue(&mut self, now: Time) {
        if now < self.next_overdue {
            return;
        }
        for callers in self.orders.values_mut().filter(|it| it.until <= now) {
            if !mem::replace(&mut callers.has_allowance, true) {
                callers.until = callers.until.saturating_add(self.stall.allowance());
            }
        }
        let overdue = self.orders.iter().filter(|(_, it)| it.until <= now);
        for key in overdue.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            let why = "this device sends it no more, and it can be called failed once the network has proved the transaction that voids its key";
            self.end(&key, Err(Error::Unknown(key.clone(), why.to_owned())));
        }
        let times = self.orders.values().map(|it| it.until);
        self.next_overdue = times.min().unwrap_or(Time::MAX);
    }

    pub fn fail(&mut self, error: impl Fn(Option<Key>) -> Error) {
        if self.stopped.is_some() {
            self.until_stopped.clear();
        }
        for (key, Callers { answers, .. }) in self.orders.drain() {
            let error = error(Some(key));
            for Caller { answer, .. } in answers {
                _ = answer.send(Err(error.clone()));
            }
        }
        for answer in self.syncs.drain(..).chain(self.next_syncs.drain(..)) {
            _ = answer.send(Err(error(None)));
        }
        for claim in self.claims.drain(..) {
            _ = claim.answer.send(Err(error(None)));
        }
    }
}

#[test]
fn a_void_that_waits_for_its_proof_gets_twice_the_quote_on_top() {
    let at = Duration::from_secs;
    let stops_at = |quote| {
        let (mut waiters, (answer, mut answered)) = (Waiters::default(), oneshot::channel());
        let caller = Caller {
            answer,
            ends_at_expiry: false,
        };
        waiters.wait_for(at(0), Key::from(1), at(14), caller);
        (0..1000).find(|&now| {
            waiters.quoted(at(now), at(quote));
            waiters.end_overdue(at(now));
            answered.try_recv().is_ok()
        })
    };
    assert_eq!([0, 20].map(stops_at), [14, 54].map(Some));
}
