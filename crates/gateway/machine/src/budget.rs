//! How fast each client may spend something that it gets for nothing.

use std::time::{Duration, Instant};

use foldhash::HashMap;

use crate::{Client, limits::BUDGET_BURST};

/// A cost is the time that a client takes to earn it back. Only debtors take memory.
#[derive(Default)]
pub(crate) struct Budget {
    paid_off: HashMap<Client, Instant>,
}

impl Budget {
    pub fn is_spent(&self, now: Instant, client: Client) -> bool {
        (self.paid_off.get(&client)).is_some_and(|at| *at > now + BUDGET_BURST)
    }

    /// A debt is capped, so that one burst is not punished for minutes.
    pub fn spend(&mut self, now: Instant, client: Client, cost: Duration) {
        let paid_off = self.paid_off.entry(client).or_insert(now);
        *paid_off = (now.max(*paid_off) + cost).min(now + 2 * BUDGET_BURST);
    }

    pub fn forget_paid(&mut self, now: Instant) {
        self.paid_off.retain(|_, at| *at > now);
    }
}
