//! Bad proofs and witnesses. A burst is let in before its first verdict, so a client that runs out of
//! its allowance also loses the jobs that it has under way unchecked, and pays for those that were
//! judged before the withdrawal arrived.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use tally_api::{Cause, Refusal};

use super::{Ending, JobId, Jobs};
use crate::{
    Caller, Client,
    chain::ChainView,
    limits::{BUDGET_BURST, JUNK_COST, JUNK_PAUSE},
    outbox::Outbox,
    rate_limit::RateLimit,
};

/// A purge looks at every job, so with this pause it takes under a tenth of the time.
const PURGE_PAUSE_PER_JOB: Duration = Duration::from_nanos(200);

/// How long after a purge its jobs' verdicts are still charged.
const LATE_VERDICTS: Duration = BUDGET_BURST;

/// Pays for every connection's bad jobs.
const CONNECTIONS: Client = Client::Connection(u64::MAX - 2);

#[derive(Default)]
pub(super) struct Junk {
    pub budget: RateLimit,
    /// Those that a bad job has taken past their allowance since the last purge.
    offenders: HashSet<Client>,
    next_purge: Option<Instant>,
    /// Who sent each job that was purged lately, and when it was purged.
    purged: HashMap<JobId, (Client, Instant)>,
}

impl Junk {
    /// An address may be forged, so all datagrams share one allowance besides.
    ///
    /// Connections cost little too, so they share another. Past that, one has no allowance of its own,
    /// and one that sends no bad job notices nothing.
    pub fn found(&mut self, now: Instant, client: Client) {
        if matches!(client, Client::Connection(_)) {
            if self.budget.is_spent(now, CONNECTIONS) && !self.budget.is_spent(now, client) {
                self.budget.spend(now, client, BUDGET_BURST + JUNK_PAUSE);
            }
            self.budget.spend(now, CONNECTIONS, JUNK_COST);
        }
        let shared = Some(client.holder()).filter(|it| *it != client);
        for payer in shared.into_iter().chain([client]) {
            match payer {
                // Nobody else can run up its debt.
                Client::Connection(_) => self.budget.spend_in_full(now, payer, JUNK_COST),
                Client::Datagram(_) => self.budget.spend(now, payer, JUNK_COST),
            }
            if self.budget.is_spent(now, payer) {
                self.offenders.insert(payer);
            }
        }
    }

    /// A job that has left the table was bad.
    pub fn found_late(&mut self, now: Instant, id: JobId) {
        if let Some((client, _)) = self.purged.remove(&id) {
            self.found(now, client);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.budget.forget_paid(now);
        self.purged.retain(|_, (_, at)| now < *at + LATE_VERDICTS);
        self.purged.shrink_to(2 * self.purged.len());
    }

    pub fn refusal(&self, now: Instant, client: Client) -> Option<Refusal> {
        let is_spent = |payer| self.budget.is_spent(now, payer);
        (is_spent(client) || is_spent(client.holder())).then(|| too_much_junk(client))
    }
}

fn too_much_junk(client: Client) -> Refusal {
    let (cause, why) = match client {
        Client::Connection(_) => (
            Cause::RateLimited,
            "too many of this connection's proofs or witnesses were bad",
        ),
        Client::Datagram(_) => (
            Cause::Overloaded,
            "too many datagrams' proofs or witnesses were bad: use a session",
        ),
    };
    Refusal::new(cause, why)
}

impl<C: Caller> Jobs<C> {
    pub(super) fn purge_junk(&mut self, chain: &ChainView, out: &mut Outbox<C>) {
        if self.junk.offenders.is_empty() || self.junk.next_purge > Some(out.now) {
            return;
        }
        let offenders = std::mem::take(&mut self.junk.offenders);
        let offends = |it: Client| offenders.contains(&it) || offenders.contains(&it.holder());
        let ids = self.table.ids();
        self.junk.next_purge = Some(out.now + PURGE_PAUSE_PER_JOB * ids.len() as u32);
        for id in ids {
            let job = &self.table[id];
            if job.is_owners() || job.is_promised() || !offends(job.client) {
                continue;
            }
            // Whoever else has sent the same job answers for it from now on.
            let senders = job.waiters.iter().filter(|it| it.is_sender());
            match senders.map(|it| it.asker.client).find(|it| !offends(*it)) {
                Some(other) => self.table.pass_to(id, other),
                None => {
                    self.junk.purged.insert(id, (job.client, out.now));
                    self.give_up(chain, out, id, Ending::Refuse(too_much_junk(job.client)));
                }
            }
        }
    }
}
