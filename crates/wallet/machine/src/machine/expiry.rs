//! An order's two answers after its give-up time, and when its void goes out.
//!
//! `Expired` takes one read of the account. `Failed` takes a void, which the pool must prove. After an
//! outage or in an overload every wallet owes one at the same moment. So each waits for a random time,
//! and then until the pool has room, unless the next transaction takes it along or somebody needs it.

use std::time::Duration;

use rand::{CryptoRng, RngExt};
use tally_api::MAX_DEFER;
use tally_timing::SLOWEST_ANSWER;

use super::{
    Event, Limit, Wallet,
    calls::Topic,
    chain::{Attempt, Goal, Serial},
    orders::Stage,
    work::Step,
};
use crate::{Failure, Key, Time};

/// Voids are spread over so many times the wait that made them pile up.
const SPREAD_FACTOR: u32 = 4;
/// Less is only the drift between two readings.
const LEAST_JUMP: Duration = Duration::from_secs(1);

/// When a void gets a transaction of its own. A payment or a claim takes it along before then.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum VoidTime {
    AtOnce,
    /// At the moment in [`Spread`].
    Spread,
    /// Its order has given up, and no block has shown yet that the attempts have expired.
    AfterExpiry,
}

#[derive(Clone, Default)]
pub(super) struct Spread {
    /// When the first order gave up that is not yet known to have expired.
    pub gave_up_at: Option<Time>,
    /// A moment is to be drawn from this long a time.
    window: Option<Duration>,
    void_at: Option<Time>,
    /// When a gateway last spoke of the pool, and the pause that it gave, if that was full.
    full_pool: Option<(Time, Duration)>,
}

impl Spread {
    pub fn hear_of_pool(&mut self, now: Time, pause: Option<Duration>) {
        self.full_pool = pause.map(|it| (now, it.clamp(SLOWEST_ANSWER, MAX_DEFER)));
    }
}

impl Wallet {
    /// The device's clock has jumped ahead by so much, which may be a correction of its date. An order
    /// with a deadline on the chain clock is left to that, and does not give up any sooner.
    pub fn pass_over_jump(&mut self, by: Duration) {
        let Some(work) = self.work.as_mut().filter(|_| by >= LEAST_JUMP) else {
            return;
        };
        let dated = work.orders.all().filter_map(|it| match it.limit {
            Limit::Deadline(deadline_ms @ 1..) => Some((it.order.key.clone(), deadline_ms)),
            _ => None,
        });
        for (key, deadline_ms) in Vec::from_iter(dated) {
            work.orders.update(&key, |it| {
                it.order.give_up_at = it.order.give_up_at.saturating_add(by);
                it.latest_ms = deadline_ms;
            });
            work.orders.unsaved.push(key);
        }
    }

    /// The time until which it puts off the voids of expired orders.
    pub fn voids_wait_until(&self) -> Option<Time> {
        self.work.as_ref()?.spread.void_at
    }
}

impl Step<'_> {
    /// No attempt that holds one of these orders can commit.
    pub fn expire(&mut self, keys: Vec<Key>) {
        if keys.is_empty() {
            return;
        }
        let spread = &mut self.work.spread;
        let waited = self
            .now
            .saturating_sub(spread.gave_up_at.unwrap_or(self.now));
        let window = waited
            .saturating_sub(SLOWEST_ANSWER)
            .saturating_mul(SPREAD_FACTOR);
        spread.window = Some(window.min(MAX_DEFER));
        for key in keys {
            self.work.orders.update(&key, |it| {
                it.void_time = VoidTime::Spread;
                // A later run's clock may find that it has time left.
                if !it.was_stopped() {
                    it.limit = Limit::Deadline(0);
                }
            });
            self.work.orders.unsaved.push(key.clone());
            self.tell(Event::Expired { key });
        }
        self.save_orders();
    }

    pub fn release_voids(&mut self, rng: &mut impl CryptoRng) {
        let (orders, spread) = (&self.work.orders, &mut self.work.spread);
        if orders.to_void_at(VoidTime::AfterExpiry).next().is_none() {
            spread.gave_up_at = None;
        }
        let window = spread.window.take().unwrap_or_default();
        if orders.to_void_at(VoidTime::Spread).next().is_none() {
            spread.void_at = None;
            return;
        }
        let full_pool = self.work.spread.full_pool;
        let full_pool = full_pool.filter(|_| self.own_proof_time().is_none());
        let told = self.work.deferral.until().filter(|at| *at > self.now);
        let spread = &mut self.work.spread;
        if let Some((heard_at, pause)) = full_pool
            && spread.void_at.is_none_or(|at| at <= heard_at)
        {
            spread.void_at = Some(heard_at + rng.random_range(pause / 2..=pause));
        }
        let draw = || told.unwrap_or_else(|| self.now + rng.random_range(Duration::ZERO..=window));
        let void_at = *spread.void_at.get_or_insert_with(draw);
        if !self.has_reached(void_at) {
            return;
        }
        if full_pool.is_some() {
            // The answer says whether the pool has room by now.
            if !self.is_asking(Topic::Account) {
                self.work.account.read_by(self.now);
            }
            return;
        }
        self.work.spread.void_at = None;
        let due = self.work.orders.to_void_at(VoidTime::Spread);
        for key in Vec::from_iter(due.map(|it| it.order.key.clone())) {
            (self.work.orders).update(&key, |it| it.void_time = VoidTime::AtOnce);
        }
    }

    /// Whether a cancel or a new try waits for the void of `key`, which then waits as a payment does.
    pub fn is_void_awaited(&self, key: &Key) -> bool {
        let is_cancelled = (self.work.orders.get(key))
            .is_some_and(|it| it.awaits_own_void || it.stage == Stage::Doomed(Failure::Cancelled));
        is_cancelled || self.core.owes_void_to_a_try(key)
    }

    /// The pool has no room for the attempt. If that is a void, it leaves the chain, where it would hold
    /// up the claims. Says whether it has.
    pub fn put_off_void(&mut self, serial: Serial, pause: Duration) -> bool {
        let void = self.work.chain.get(serial).filter(|it| it.is_void);
        let Some(void) = void.filter(|_| self.own_proof_time().is_none()) else {
            return false;
        };
        let keys = void.voids.iter().filter(|it| !self.is_void_awaited(it));
        for key in Vec::from_iter(keys.cloned()) {
            (self.work.orders).update(&key, |it| it.void_time = it.void_time.max(VoidTime::Spread));
        }
        self.work.spread.hear_of_pool(self.now, Some(pause));
        self.abandon(serial, Duration::ZERO);
        true
    }

    /// The pool serves voids last. One that has to wait is replaced by the payment behind it, and is
    /// built again once somebody waits for it.
    pub fn overtake_waiting_voids(&mut self) {
        let (attempts, orders) = (&self.work.chain.attempts, &self.work.orders);
        let is_held_up = |it: &Attempt| {
            let call = self.work.calls.on(Topic::Attempt(it.serial));
            it.is_queued() || call.is_some_and(|it| it.failures > 0)
        };
        let holds_up_a_caller = |it: &&Attempt| {
            (it.is_void || it.goal.is_claim())
                && it.voids.iter().any(|key| self.is_void_awaited(key))
                && is_held_up(it)
        };
        if let Some(attempt) = attempts.iter().find(holds_up_a_caller) {
            return self.drop_attempts(attempt.serial);
        }
        let waits = |it: &Attempt| it.goal == Goal::Race && is_held_up(it);
        let Some(place) = attempts.iter().position(waits) else {
            return;
        };
        let (serial, before) = (attempts[place].serial, attempts[place].signed.witness.old);
        let behind = attempts.range(place..).flat_map(|it| &it.keys).next();
        let next = behind
            .and_then(|key| orders.get(key))
            .or(orders.waiting().next());
        if next.is_some_and(|it| self.can_afford(before, it)) {
            self.drop_attempts(serial);
        }
    }
}
