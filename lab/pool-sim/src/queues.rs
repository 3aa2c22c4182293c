//! What stands between requests and slots: our dispatcher, or a plain queue to compare it with.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tally_dispatch::machine::{
    ByClass, Cause, Class, Counters, Dispatcher, Figures, LinkId, Output, Request, Task, Time,
    key_of, testing,
};
use tally_pool_link::Refusal;
use tally_pool_link::wire::{answer, to_gateway, to_prover};

use crate::wallets::Attempt;

/// A plain queue drops a job that has less than this left: a proof, and two blocks to commit it.
const LEAST_TIME_LEFT: Duration = Duration::from_millis(700);
const PASSED: answer::Result = answer::Result::Proof(Bytes::new());

pub enum Outcome {
    Prove(LinkId, Attempt),
    Check(LinkId, Attempt),
    /// With its expected wait and its longest.
    Queued(Attempt, [Duration; 2]),
    Checked(Attempt),
    Proved(Attempt),
    Refused(Attempt, Refusal),
    Drained(LinkId),
}

pub trait Queue {
    fn request(&mut self, now: Time, request: Request, repeat: bool);
    fn prover_joined(&mut self, now: Time, prover: LinkId, slots: u32);
    fn prover_draining(&mut self, now: Time, prover: LinkId);
    fn prover_lost(&mut self, now: Time, prover: LinkId);
    fn answer(&mut self, now: Time, prover: LinkId, attempt: Attempt, task: Task);
    fn tick(&mut self, now: Time);
    fn drain(&mut self, now: Time, into: &mut Vec<Outcome>);
    fn figures(&self, now: Time) -> Figures;
    fn weight(&self) -> u32;
    fn free_slots(&self) -> u32;
    fn withdraw(&mut self, now: Time, attempt: Attempt);
    fn lift(&mut self, _now: Time, _claim: Attempt) {}
    fn promise(&mut self, _now: Time, _attempt: Attempt) {}
    fn block_interval(&mut self, _interval: Duration) {}
}

impl Queue for Dispatcher {
    /// It has to tell a repeat by itself.
    fn request(&mut self, now: Time, request: Request, _repeat: bool) {
        self.handle_request(now, request);
    }

    fn promise(&mut self, now: Time, attempt: Attempt) {
        self.handle_promise(now, attempt.key());
    }

    fn lift(&mut self, now: Time, claim: Attempt) {
        self.handle_lift(now, claim.key(), Duration::ZERO);
    }

    fn prover_joined(&mut self, now: Time, prover: LinkId, slots: u32) {
        self.handle_prover_message(now, prover, testing::hello(prover, slots));
        self.handle_prover_message(now, prover, testing::offer(slots));
    }

    fn prover_draining(&mut self, now: Time, prover: LinkId) {
        self.handle_prover_message(now, prover, testing::offer(0));
    }

    fn prover_lost(&mut self, now: Time, prover: LinkId) {
        self.handle_closed(now, prover);
    }

    fn answer(&mut self, now: Time, prover: LinkId, attempt: Attempt, task: Task) {
        self.handle_prover_message(now, prover, testing::answer(attempt.key(), task, PASSED));
    }

    fn tick(&mut self, now: Time) {
        self.handle_tick(now);
    }

    fn drain(&mut self, now: Time, into: &mut Vec<Outcome>) {
        use to_gateway::Message::{Checked, Proved, Queued, Refused};
        let outcome = |output| match output {
            Output::ToProver(prover, message) => match message.message? {
                to_prover::Message::Task(it) => {
                    let attempt = Attempt::of_key(key_of(&it.job));
                    Some([Outcome::Prove, Outcome::Check][usize::from(it.check)](
                        prover, attempt,
                    ))
                }
                _ => None,
            },
            Output::ToGateway(link, message) => match message.message? {
                Queued(it) => Some(Outcome::Queued(
                    Attempt::of_call(link, it.job),
                    [it.wait_us, it.longest_wait_us].map(Duration::from_micros),
                )),
                Checked(job) => Some(Outcome::Checked(Attempt::of_call(link, job))),
                Proved(it) => Some(Outcome::Proved(Attempt::of_call(link, it.job))),
                Refused(it) => Some(Outcome::Refused(Attempt::of_call(link, it.job), it.into())),
                _ => None,
            },
            Output::Close(prover, _) => Some(Outcome::Drained(prover)),
            Output::FetchPath { .. } | Output::Measured(_) => None,
        };
        into.extend(Dispatcher::drain(self, now).filter_map(outcome));
    }

    fn figures(&self, now: Time) -> Figures {
        Dispatcher::figures(self, now)
    }

    fn weight(&self) -> u32 {
        self.slots()
    }

    fn free_slots(&self) -> u32 {
        Dispatcher::free_slots(self)
    }

    fn withdraw(&mut self, now: Time, attempt: Attempt) {
        self.handle_withdrawal(now, attempt.key(), attempt.call());
    }

    fn block_interval(&mut self, interval: Duration) {
        self.handle_block_interval(interval);
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    /// Whatever the class. A full queue refuses the newcomer.
    FirstCome,
    /// Payments before claims. A full queue drops its oldest.
    NewestFirst,
}

#[derive(Clone, Copy)]
struct Waiting {
    attempt: Attempt,
    start_by: Time,
}

struct Prover {
    slots: u32,
    running: Vec<Waiting>,
    draining: bool,
}

/// A bounded queue that drops expired jobs. It quotes no wait, checks nothing and gives no tickets.
pub struct PlainQueue {
    order: Order,
    /// The most work that waits in a class.
    limit: Duration,
    proof_time: Duration,
    /// Oldest first. In first-come order, claims wait among the payments.
    waiting: ByClass<VecDeque<Waiting>>,
    provers: BTreeMap<LinkId, Prover>,
    free_slots: VecDeque<LinkId>,
    slots: u32,
    counters: Counters,
    outputs: Vec<Outcome>,
}

impl PlainQueue {
    pub fn new(order: Order, limit: Duration, proof_time: Duration) -> Self {
        let (waiting, provers, free_slots, counters, outputs) = Default::default();
        Self {
            order,
            limit,
            proof_time,
            waiting,
            provers,
            free_slots,
            slots: 0,
            counters,
            outputs,
        }
    }

    /// It quotes no wait, so any phone that can prove for itself does so once it is refused.
    fn refuse(&mut self, caller: Attempt, cause: Cause) {
        self.counters.refusals += 1;
        let refusal = Refusal {
            expected_wait: Duration::MAX,
            ..cause.refusal(Duration::ZERO).into()
        };
        self.outputs.push(Outcome::Refused(caller, refusal));
    }

    fn fill_slots(&mut self, now: Time) {
        while let Some(&prover) = self.free_slots.front() {
            let ByClass {
                payments, claims, ..
            } = &mut self.waiting;
            let next = match self.order {
                Order::FirstCome => payments.pop_front(),
                Order::NewestFirst => payments.pop_back().or_else(|| claims.pop_back()),
            };
            let Some(job) = next else { return };
            if job.start_by < now {
                self.refuse(job.attempt, Cause::OutOfTime);
                continue;
            }
            self.free_slots.pop_front();
            self.provers
                .entry(prover)
                .and_modify(|prover| prover.running.push(job));
            self.outputs.push(Outcome::Prove(prover, job.attempt));
        }
    }

    fn dismiss_if_drained(&mut self, prover: LinkId) {
        if self
            .provers
            .get(&prover)
            .is_some_and(|p| p.draining && p.running.is_empty())
        {
            self.provers.remove(&prover);
            self.outputs.push(Outcome::Drained(prover));
        }
    }

    fn retire(&mut self, id: LinkId) {
        if let Some(prover) = self.provers.get_mut(&id).filter(|prover| !prover.draining) {
            prover.draining = true;
            self.slots -= prover.slots;
            self.free_slots.retain(|free| *free != id);
        }
    }
}

impl Queue for PlainQueue {
    fn request(&mut self, now: Time, request: Request, repeat: bool) {
        self.counters.offered[request.applicant.class] += u64::from(!repeat);
        let start_by = now + request.time_left.saturating_sub(LEAST_TIME_LEFT);
        let room = (self.limit.div_duration_f64(self.proof_time) * f64::from(self.slots)) as usize;
        let waiting = match self.order {
            Order::FirstCome => &mut self.waiting.payments,
            Order::NewestFirst => &mut self.waiting[request.applicant.class],
        };
        waiting.push_back(Waiting {
            attempt: Attempt::of_key(request.job.key),
            start_by,
        });
        let dropped = match self.order {
            _ if waiting.len() <= room.max(1) => None,
            Order::FirstCome => waiting.pop_back(),
            Order::NewestFirst => waiting.pop_front(),
        };
        dropped
            .into_iter()
            .for_each(|job| self.refuse(job.attempt, Cause::Full));
        self.fill_slots(now);
    }

    fn prover_joined(&mut self, now: Time, prover: LinkId, slots: u32) {
        self.provers.insert(
            prover,
            Prover {
                slots,
                running: Vec::new(),
                draining: false,
            },
        );
        self.slots += slots;
        self.free_slots
            .extend(std::iter::repeat_n(prover, slots as usize));
        self.fill_slots(now);
    }

    fn prover_draining(&mut self, _now: Time, prover: LinkId) {
        self.retire(prover);
        self.dismiss_if_drained(prover);
    }

    fn prover_lost(&mut self, now: Time, prover: LinkId) {
        self.retire(prover);
        for job in self
            .provers
            .remove(&prover)
            .into_iter()
            .flat_map(|prover| prover.running)
        {
            self.waiting.payments.push_front(job);
        }
        self.fill_slots(now);
    }

    fn answer(&mut self, now: Time, id: LinkId, attempt: Attempt, _task: Task) {
        let Some(prover) = self.provers.get_mut(&id) else {
            return;
        };
        prover.running.retain(|job| job.attempt != attempt);
        self.outputs.push(Outcome::Proved(attempt));
        if prover.draining {
            self.dismiss_if_drained(id);
        } else {
            self.free_slots.push_back(id);
            self.fill_slots(now);
        }
    }

    fn tick(&mut self, now: Time) {
        for class in Class::ALL {
            while let Some(job) = self.waiting[class].pop_front_if(|job| job.start_by < now) {
                self.refuse(job.attempt, Cause::OutOfTime);
            }
        }
    }

    fn drain(&mut self, _now: Time, into: &mut Vec<Outcome>) {
        into.append(&mut self.outputs);
    }

    fn figures(&self, _now: Time) -> Figures {
        Figures {
            counters: self.counters,
            provers_serving: self
                .provers
                .values()
                .filter(|prover| !prover.draining)
                .count() as u32,
            slots_serving: self.slots,
            slots_busy: self.slots - self.free_slots.len() as u32,
            queued: ByClass::from_fn(|class| self.waiting[class].len() as u64),
            proof_time: self.proof_time,
            ..Figures::default()
        }
    }

    fn weight(&self) -> u32 {
        self.slots
    }

    fn free_slots(&self) -> u32 {
        self.free_slots.len() as u32
    }

    fn withdraw(&mut self, _now: Time, _attempt: Attempt) {}
}
