//! Sees each job to its end, at whichever dispatchers that takes.
//!
//! Feed it with the `handle_*` methods, call [`Router::handle_tick`] every [`TICK`](crate::TICK),
//! and drain [`Router::poll_output`] after either.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tally_protocol::Hash;

use crate::health::Health;
use crate::wire::{self, WHOLE_SHARE, from_gateway::Message as Sent, to_gateway::Message as Heard};
use crate::{
    Cause, Command, Event, Job, JobId, Maker, Outlook, Reference, Refusal, Start, Time, route,
};

/// A job of more bytes would hold up those behind it for a noticeable time.
const LARGE_JOB_BYTES: usize = 32 << 10;
const MAX_PADDING_BYTES: usize = 1 << 20;

/// Each dispatcher is reached over two connections, which open and close together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Main,
    /// For large jobs and for a backlog that moves, so that neither delays new payments or pings.
    Bulk,
}

#[derive(Debug)]
pub enum Output {
    Event(Event),
    Send {
        dispatcher: u32,
        lane: Lane,
        message: wire::FromGateway,
    },
    /// Close both connections, with whatever they hold, and dial again. The router already counts
    /// them as lost.
    Reset {
        dispatcher: u32,
    },
    /// A dispatcher that may be new.
    Dial(wire::Address),
}

struct Tracked {
    job: Job,
    since: Time,
    at: Option<(u32, Lane)>,
    wants_check: bool,
    was_sent: bool,
    was_queued: bool,
}

#[derive(Default)]
pub struct Router {
    health: Health,
    jobs: BTreeMap<JobId, Tracked>,
    /// Jobs that wait for any dispatcher to be in use.
    unplaced: BTreeSet<JobId>,
    bytes_this_round: usize,
    /// On the main lanes, smoothed.
    bytes_a_round: usize,
    outputs: VecDeque<Output>,
}

impl Router {
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        match command {
            Command::Prove(job) => {
                let id = job.id;
                let tracked = Tracked {
                    wants_check: job.start == Start::Held,
                    job,
                    since: now,
                    at: None,
                    was_sent: false,
                    was_queued: false,
                };
                self.jobs.insert(id, tracked);
                self.place(now, id);
            }
            Command::Release(id) => {
                self.amend(id, Sent::Release(id), |it| it.job.start = Start::Now)
            }
            Command::Check(id) => self.amend(id, Sent::Check(id), |it| it.wants_check = true),
            Command::Withdraw(id) => {
                self.amend(id, Sent::Withdraw(id), |_| {});
                self.jobs.remove(&id);
                self.unplaced.remove(&id);
            }
            Command::BadProof(Maker { dispatcher, prover }) => {
                self.send(dispatcher, Lane::Main, Sent::BadProof(prover));
            }
            Command::Tip { height } => self.health.tip = height,
        }
    }

    /// Both lanes are open.
    pub fn handle_connected(&mut self, now: Time, dispatcher: u32) {
        self.health.handle_connected(now, dispatcher);
    }

    pub fn handle_lost(&mut self, now: Time, dispatcher: u32) {
        self.health.handle_lost(now, dispatcher);
        let there = |it: &Tracked| it.at.is_some_and(|(at, _)| at == dispatcher);
        let jobs = self.jobs.iter().filter(|(_, it)| there(it));
        for id in jobs.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.place(now, id);
        }
    }

    pub fn handle_message(&mut self, now: Time, dispatcher: u32, message: wire::ToGateway) {
        match message.message {
            Some(Heard::Queued(wire::Queued { job, wait_us })) => {
                if let Some(tracked) = self.jobs.get_mut(&job) {
                    tracked.was_queued = true;
                    let wait = Duration::from_micros(wait_us);
                    self.tell(Event::Queued { job, wait });
                }
            }
            Some(Heard::Checked(job)) => {
                if let Some(tracked) = self.jobs.get_mut(&job) {
                    tracked.wants_check = false;
                    self.tell(Event::Checked { job });
                }
            }
            Some(Heard::Proved(proved)) => {
                // The gateway finds out that a proof does not fit a hash of the wrong length.
                let hash = Hash(proved.reference_hash[..].try_into().unwrap_or_default());
                let event = Event::Proved {
                    job: proved.job,
                    reference: Reference {
                        height: proved.reference_height,
                        hash,
                    },
                    proof: proved.proof,
                    maker: Maker {
                        dispatcher,
                        prover: proved.prover,
                    },
                };
                self.end(proved.job, event);
            }
            Some(Heard::Refused(refused)) => {
                let job = refused.job;
                let refusal = refused.into();
                self.end(job, Event::Refused { job, refusal });
            }
            Some(Heard::Returned(job)) => self.place(now, job),
            Some(Heard::Status(status)) => {
                self.health.handle_status(now, dispatcher, status);
                self.place_the_waiting(now);
                self.recall();
            }
            Some(Heard::Dispatcher(address)) => self.outputs.push_back(Output::Dial(address)),
            None => {}
        }
    }

    pub fn handle_tick(&mut self, now: Time) {
        for dispatcher in self.health.judge(now) {
            self.outputs.push_back(Output::Reset { dispatcher });
            self.handle_lost(now, dispatcher);
        }
        self.place_the_waiting(now);
        self.drop_the_overdue(now);
        self.ping(now);
        self.tell(Event::Outlook(self.outlook()));
    }

    pub fn outlook(&self) -> Outlook {
        let serving = self.health.in_use().filter(|(_, it)| it.slots > 0);
        let heights = self
            .health
            .connected()
            .filter_map(|(_, it)| it.status?.height);
        Outlook {
            wait: (serving.clone().map(|(_, it)| it.wait_us).max()).map(Duration::from_micros),
            slots: serving.map(|(_, it)| u64::from(it.slots)).sum(),
            height: heights.max(),
        }
    }

    /// The account's own dispatcher, where its copies and rivals meet, unless that has no free slot
    /// and another has.
    fn choose(&self, account: u64) -> Option<u32> {
        let in_use = self.health.in_use();
        let home = route::choose(account, in_use.clone().map(|(at, it)| (at, it.slots)))
            .or_else(|| route::choose(account, in_use.clone().map(|(at, _)| (at, 1))))?;
        let with_room = in_use.filter(|(_, it)| it.free_slots > 0);
        let best = with_room.max_by_key(|(at, it)| (*at == home, it.free_slots));
        Some(best.map_or(home, |(at, _)| at))
    }

    fn place(&mut self, now: Time, id: JobId) {
        let Some(account) = self.jobs.get(&id).map(|it| it.job.intent.account()) else {
            return;
        };
        let chosen = self.choose(route::account_digest(&account));
        let tracked = self.jobs.get_mut(&id).expect("it was just found");
        let Some(dispatcher) = chosen else {
            tracked.at = None;
            self.unplaced.insert(id);
            return;
        };
        let prove = tracked.request(now);
        let bytes = prove.sealed.as_ref().map_or(0, wire::Sealed::bytes);
        let lane = match bytes > LARGE_JOB_BYTES || tracked.was_queued {
            true => Lane::Bulk,
            false => Lane::Main,
        };
        (tracked.at, tracked.was_sent) = (Some((dispatcher, lane)), true);
        if lane == Lane::Main && !prove.moved {
            self.bytes_this_round += bytes;
        }
        if let Some(status) = self.health.status_mut(dispatcher).filter(|_| !prove.held) {
            status.free_slots = status.free_slots.saturating_sub(1);
        }
        self.send(dispatcher, lane, Sent::Prove(prove));
    }

    fn place_the_waiting(&mut self, now: Time) {
        if self.health.in_use().next().is_some() {
            for id in std::mem::take(&mut self.unplaced) {
                self.place(now, id);
            }
        }
    }

    fn drop_the_overdue(&mut self, now: Time) {
        let is_overdue = |id: &JobId| now - self.jobs[id].since >= self.jobs[id].job.time_left;
        let overdue: Vec<_> = self.unplaced.extract_if(.., is_overdue).collect();
        for job in overdue {
            let refusal = wire::Refused {
                cause: wire::refused::Cause::OutOfTime.into(),
                message: "no dispatcher could be reached in time".to_owned(),
                ..Default::default()
            };
            let refusal = refusal.into();
            self.end(job, Event::Refused { job, refusal });
        }
    }

    /// Takes jobs back from a queue while slots stand idle elsewhere, or while it has no prover.
    fn recall(&mut self) {
        let in_use = self.health.in_use();
        let free: u32 = in_use.clone().map(|(_, it)| it.free_slots).sum();
        let any_slots = in_use.clone().any(|(_, it)| it.slots > 0);
        let queues = in_use.filter(|(_, it)| it.queued > 0);
        let queues: Vec<_> = queues.map(|(at, it)| (at, *it)).collect();
        for (dispatcher, status) in queues {
            let limit = match status.slots {
                0 if any_slots => None,
                _ if free == 0 => continue,
                _ => Some(free),
            };

            // One recall for each report of a queue.
            self.health
                .status_mut(dispatcher)
                .into_iter()
                .for_each(|it| it.queued = 0);
            for lane in [Lane::Main, Lane::Bulk] {
                self.send(dispatcher, lane, Sent::Recall(wire::Recall { limit }));
            }
        }
    }

    fn ping(&mut self, now: Time) {
        let sent = std::mem::take(&mut self.bytes_this_round);
        self.bytes_a_round = (7 * self.bytes_a_round + sent) / 8;
        let round = self.health.start_round(now);
        let in_use = self.health.in_use();
        let count = in_use.clone().count();
        let trial_bytes = (self.bytes_a_round / (count + 1)).min(MAX_PADDING_BYTES);
        for (dispatcher, it) in self.health.connected() {
            let others = in_use.clone().filter(|(other, _)| *other != dispatcher);
            let others = others.map(|(dispatcher, it)| wire::Demand {
                dispatcher,
                demand: it.demand,
            });
            let ping = wire::Ping {
                round,
                sent_us: now.as_micros() as u64,
                share: match self.health.is_in_use(dispatcher) {
                    true => WHOLE_SHARE / count as u32,
                    false => 0,
                },
                others: others.collect(),
                padding: vec![0; if it.is_on_trial() { trial_bytes } else { 0 }].into(),
            };
            self.outputs.push_back(Output::Send {
                dispatcher,
                lane: Lane::Main,
                message: Sent::Ping(ping).into(),
            });
        }
    }

    /// Changes a job here, in case it moves, and where it is now.
    fn amend(&mut self, id: JobId, message: Sent, change: impl FnOnce(&mut Tracked)) {
        if let Some(tracked) = self.jobs.get_mut(&id) {
            change(tracked);
            if let Some((dispatcher, lane)) = tracked.at {
                self.send(dispatcher, lane, message);
            }
        }
    }

    fn end(&mut self, id: JobId, event: Event) {
        if self.jobs.remove(&id).is_some() {
            self.unplaced.remove(&id);
            self.tell(event);
        }
    }

    fn tell(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    fn send(&mut self, dispatcher: u32, lane: Lane, message: Sent) {
        self.outputs.push_back(Output::Send {
            dispatcher,
            lane,
            message: message.into(),
        });
    }
}

impl Tracked {
    fn request(&self, now: Time) -> wire::Prove {
        let (job, here) = (&self.job, now - self.since);
        // A phone that was told to wait may have gone, so it is not told to prove after all.
        let own_proof = job.own_proof.filter(|_| !self.was_queued);
        wire::Prove {
            job: job.id,
            sealed: Some(wire::Sealed {
                intent: job.intent.bytes().clone(),
                witness: job.sealed_witness.clone(),
            }),
            anchor_height: job.anchor_height,
            held: job.start == Start::Held,
            check: self.wants_check,
            time_left_ms: (job.time_left.saturating_sub(here).as_millis().try_into())
                .unwrap_or(u64::MAX),
            waited_us: (job.waited + here).as_micros() as u64,
            own_proof_ms: own_proof.map_or(0, |it| it.as_millis().try_into().unwrap_or(0)),
            ticket: job.ticket.clone(),
            moved: self.was_sent,
        }
    }
}

impl From<wire::Refused> for Refusal {
    fn from(refused: wire::Refused) -> Self {
        Self {
            cause: match refused.cause() {
                wire::refused::Cause::Full => Cause::Full,
                wire::refused::Cause::OutOfTime => Cause::OutOfTime,
                wire::refused::Cause::BadWitness => Cause::BadWitness,
            },
            message: refused.message,
            retry_after: Duration::from_micros(refused.retry_after_us),
            expected_wait: Duration::from_micros(refused.expected_wait_us),
            ticket: refused.ticket,
        }
    }
}
