//! A pool with slots to spare, whose kernel accepts one witness.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tally_pool_link::{
    COMMIT_MARGIN, Cause, Command, Event, Job, JobId, Maker, Outlook, Refusal, Start,
};
use tally_protocol::Reference;
use tally_timing::PROOF;

use super::{GOOD_WITNESS, MS, World};

#[derive(Default)]
pub struct Pool {
    pub(super) jobs: BTreeMap<JobId, Job>,
    /// How long a job queues.
    pub wait: Duration,
    /// What it says of that, if it is wrong.
    pub quote: Option<Duration>,
    /// What it says of the longest wait of a payment, and of a claim.
    pub longest_waits: [Duration; 2],
    /// So many of a payment's ancestors join the line with it, and are quoted again.
    pub taken_along: u64,
    pub is_unreachable: bool,
    /// Otherwise the gateway reaches at most one dispatcher of several.
    pub is_all_in_reach: bool,
    pub is_full: bool,
    /// A dispatcher answers, and has no prover.
    pub is_empty: bool,
    /// A bad witness waits for its check for ever.
    pub never_checks_junk: bool,
    /// Checks wait until [`World::resume_checks`].
    pub paused_checks: Option<Vec<JobId>>,
    /// Jobs with this nonce get no slot.
    pub starved_nonce: Option<u64>,
    /// It drops a job whose time runs out while it queues.
    pub keeps_time: bool,
    /// How long each job occupies the link to the pool.
    pub link_time: Duration,
    /// What the way to the provers and back takes with no queue.
    pub round_trip: Duration,
    link_free: Option<Instant>,
    /// The worst place in the queue that any job has claimed.
    pub least_waited: Option<Duration>,
    /// So many of the next proofs are forged.
    pub forgeries: usize,
    pub jobs_sent: usize,
    /// The nonces of the claims that were lifted, with how long their payments had waited.
    pub lifted: Vec<(u64, Duration)>,
    pub promised: usize,
    /// The time that the last promised job had left.
    pub promised_for: Duration,
    /// By nonce, how soon the last promise of it needed its proof.
    pub due_in: BTreeMap<u64, Duration>,
    pub proofs: usize,
    pub bad_proofs: usize,
}

impl World {
    pub(super) fn command(&mut self, command: Command) {
        match command {
            _ if self.pool.is_unreachable => {}
            Command::Prove(job) if self.pool.is_full => self.refuse(job.id, Cause::Full),
            Command::Prove(job) => {
                self.pool.least_waited =
                    self.pool.least_waited.into_iter().chain([job.waited]).min();
                let (id, start) = (job.id, job.start);
                self.pool.jobs_sent += 1;
                self.pool.jobs.insert(id, job);
                if start == Start::Held || self.pool.jobs[&id].sealed_witness != GOOD_WITNESS {
                    self.check(id);
                }
                if start == Start::Now {
                    self.queue(id);
                }
            }
            Command::Release(id) => self.queue(id),
            Command::Check(id) => self.check(id),
            Command::Lift { job, waited } => {
                let nonce = self.pool.jobs.get(&job).map(|it| it.intent.nonce());
                self.pool.lifted.extend(nonce.map(|it| (it, waited)));
            }
            Command::Promise {
                job,
                time_left,
                needed_in,
            } => {
                let known = self.pool.jobs.get(&job).map(|it| it.intent.nonce());
                let due_in = time_left.min(needed_in.unwrap_or(time_left));
                self.pool.due_in.extend(known.map(|nonce| (nonce, due_in)));
                self.pool.promised += usize::from(self.pool.jobs.contains_key(&job));
                self.pool.promised_for = time_left;
            }
            Command::Withdraw(id) => _ = self.pool.jobs.remove(&id),
            Command::BadProof(_) => self.pool.bad_proofs += 1,
            Command::Tip { .. } => {}
        }
    }

    pub(super) fn outlook(&mut self) {
        let is_up = !self.pool.is_unreachable;
        self.tell(Event::Outlook(Outlook {
            wait: (is_up && !self.pool.is_empty).then_some(self.pool.wait),
            slots: 8,
            backlog: self.pool.wait,
            height: is_up.then(|| self.ledger.height()),
            reaches_most: is_up && self.pool.is_all_in_reach,
            delay: self.pool.round_trip
                + (self.pool.link_free).map_or(Duration::ZERO, |at| at - self.now),
        }));
    }

    fn tell(&mut self, event: Event) {
        self.after(MS, move |it| it.gateway.handle_pool(it.now, vec![event]));
    }

    pub fn resume_checks(&mut self) {
        for job in self.pool.paused_checks.take().unwrap_or_default() {
            self.check(job);
        }
    }

    /// As after a change of the rules.
    pub fn refuse_every_witness(&mut self) {
        for job in Vec::from_iter(self.pool.jobs.keys().copied()) {
            self.refuse(job, Cause::BadWitness);
        }
    }

    fn check(&mut self, job: JobId) {
        if let Some(paused) = &mut self.pool.paused_checks {
            return paused.push(job);
        }
        match self.pool.jobs.get(&job) {
            Some(known) if known.sealed_witness == GOOD_WITNESS => {
                self.tell(Event::Checked { job })
            }
            Some(_) if !self.pool.never_checks_junk => self.refuse(job, Cause::BadWitness),
            _ => {}
        }
    }

    fn refuse(&mut self, job: JobId, cause: Cause) {
        self.pool.jobs.remove(&job);
        let refusal = Refusal {
            cause,
            message: "the pool refused it".into(),
            retry_after: Duration::ZERO,
            expected_wait: Duration::ZERO,
            ticket: Default::default(),
        };
        self.tell(Event::Refused { job, refusal });
    }

    fn take_along(&mut self, payment: JobId) {
        let Some(top) = self.pool.jobs.get(&payment).map(|it| it.intent.clone()) else {
            return;
        };
        let nonces = top.nonce().saturating_sub(self.pool.taken_along)..top.nonce();
        let is_below = |it: &&Job| {
            !top.is_claim()
                && it.intent.account() == top.account()
                && nonces.contains(&it.intent.nonce())
        };
        for job in Vec::from_iter(self.pool.jobs.values().filter(is_below).map(|it| it.id)) {
            self.tell(Event::Queued {
                job,
                wait: self.pool.wait,
                longest_wait: self.pool.longest_waits[0],
            });
        }
    }

    fn queue(&mut self, job: JobId) {
        self.take_along(job);
        let wait = self.pool.wait;
        if !wait.is_zero() {
            let is_claim = (self.pool.jobs.get(&job)).is_some_and(|it| it.intent.is_claim());
            self.tell(Event::Queued {
                job,
                wait: self.pool.quote.unwrap_or(wait) + PROOF,
                longest_wait: self.pool.longest_waits[usize::from(is_claim)],
            });
            self.check(job);
        }
        let free =
            self.pool.link_free.map_or(self.now, |at| at.max(self.now)) + self.pool.link_time;
        self.pool.link_free = Some(free);
        let latest = |it: &Job| it.time_left.saturating_sub(PROOF + COMMIT_MARGIN);
        match self.pool.jobs.get(&job).map(latest) {
            Some(latest) if self.pool.keeps_time && latest < wait => {
                self.after(latest, move |it| it.refuse(job, Cause::OutOfTime))
            }
            _ => self.start_after(wait + (free - self.now), job),
        }
    }

    fn start_after(&mut self, wait: Duration, job: JobId) {
        self.after(wait, move |it| {
            let Some(intent) = it.pool.jobs.get(&job).map(|job| job.intent.clone()) else {
                return;
            };
            if it.pool.starved_nonce == Some(intent.nonce())
                || it.pool.is_empty
                || it.pool.is_unreachable
            {
                return it.start_after(PROOF, job);
            }
            let mut reference = Reference::of(it.ledger.tip());
            let proof = it.proof(&intent, reference);
            if it.pool.forgeries > 0 {
                it.pool.forgeries -= 1;
                reference = Reference::of(&it.ledger.signed(reference.height - 1).header);
            }
            it.pool.proofs += 1;
            it.after(PROOF + it.pool.round_trip, move |it| {
                if it.pool.jobs.remove(&job).is_some() {
                    it.tell(Event::Proved {
                        job,
                        reference,
                        proof,
                        maker: Maker::default(),
                    });
                }
            });
        });
    }
}
