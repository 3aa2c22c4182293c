//! How fast each client may spend something that it gets for nothing.

use std::time::{Duration, Instant};

use foldhash::HashMap;

use crate::{Client, limits::BUDGET_BURST};

/// A cost is the time that a client takes to earn it back. Only debtors take memory.
pub(crate) struct RateLimit {
    burst: Duration,
    paid_off: HashMap<Client, Instant>,
}

impl Default for RateLimit {
    fn default() -> Self {
        Self::new(BUDGET_BURST)
    }
}

impl RateLimit {
    /// A client may be `burst` in debt.
    pub fn new(burst: Duration) -> Self {
        let paid_off = HashMap::default();
        Self { burst, paid_off }
    }

    pub fn is_spent(&self, now: Instant, client: Client) -> bool {
        (self.paid_off.get(&client)).is_some_and(|at| *at > now + self.burst)
    }

    /// A debt is capped, so that one burst is not punished for minutes.
    pub fn spend(&mut self, now: Instant, client: Client, cost: Duration) {
        let paid_off = self.paid_off.entry(client).or_insert(now);
        *paid_off = (now.max(*paid_off) + cost).min(now + 2 * self.burst);
    }

    pub fn spend_in_full(&mut self, now: Instant, client: Client, cost: Duration) {
        let paid_off = self.paid_off.entry(client).or_insert(now);
        *paid_off = now.max(*paid_off) + cost;
    }

    pub fn forget_paid(&mut self, now: Instant) {
        self.paid_off.retain(|_, at| *at > now);
    }
}
