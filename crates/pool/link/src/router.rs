//! Sees each job to its end, at whichever dispatchers that takes.
//!
//! Feed it with the `handle_*` methods, call [`Router::handle_tick`] every [`TICK`](crate::TICK),
//! and drain [`Router::poll_output`] after either.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tally_protocol::Hash;
use tally_timing::{PROOF, RETRY_PAUSE};

use crate::claims::ClaimPace;
use crate::health::{CLOGGED_AFTER, Dispatchers, Fault};
use crate::needs::{self, Needs, PromisedNeed};
use crate::recalls::Recalls;
use crate::voids::Voids;
use crate::wire::{self, from_gateway::Message as Sent, to_gateway::Message as Heard};
use crate::{
    Cause, Command, Event, Job, JobId, Maker, Outlook, Reference, Refusal, Start, Time, route,
};

/// A job of more bytes would hold up those behind it for a noticeable time.
const LARGE_JOB_BYTES: usize = 32 << 10;
/// A job that queues away from its account's dispatcher may be proved twice, so it must gain this much.
const WORTH_LEAVING_HOME: Duration = PROOF.saturating_mul(3);
const MAX_PADDING_BYTES: usize = 1 << 20;

/// Each dispatcher is reached over two connections, which open and close together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkKind {
    Main,
    /// For large jobs and for a backlog that moves, so that neither delays new payments or pings.
    Bulk,
}

#[derive(Debug)]
pub enum Output {
    Event(Event),
    Send {
        dispatcher: u32,
        lane: LinkKind,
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
    at: Option<(u32, LinkKind)>,
    wants_check: bool,
    /// When it was lifted, and how long its payment had waited by then.
    lifted: Option<(Time, Duration)>,
    is_promised: bool,
    /// Its deadline in a dispatcher's promised queue, which a job that is built on it may have brought forward.
    needed_by: Option<Time>,
    was_sent: bool,
    was_queued: bool,
}

#[derive(Default)]
pub struct Router {
    dispatchers: Dispatchers,
    jobs: BTreeMap<JobId, Tracked>,
    /// Jobs that wait for any dispatcher to be in use.
    unplaced: BTreeSet<JobId>,
    claims: ClaimPace,
    voids: Voids,
    recalls: Recalls,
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
                for void in self.voids.handle_job(&job) {
                    self.lift(now, void, job.waited);
                }
                let tracked = Tracked {
                    wants_check: job.start == Start::Held,
                    job,
                    since: now,
                    at: None,
                    lifted: None,
                    is_promised: false,
                    needed_by: None,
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
            Command::Lift { job, waited } => self.lift(now, job, waited),
            Command::Promise {
                job,
                time_left,
                needed_in,
            } => {
                (self.jobs.entry(job)).and_modify(|it| it.bring_forward(now, needed_in));
                self.promise(now, job, time_left)
            }
            Command::Withdraw(id) => {
                self.amend(id, Sent::Withdraw(id), |_| {});
                self.forget(id);
            }
            Command::BadProof(Maker { dispatcher, prover }) => {
                self.send(dispatcher, LinkKind::Main, Sent::BadProof(prover));
            }
            Command::Tip { height } => self.dispatchers.handle_tip(now, height),
        }
    }

    /// Both lanes are open. A dispatcher is near if it is in the gateway's zone.
    pub fn handle_connected(&mut self, now: Time, dispatcher: u32, is_near: bool) {
        self.dispatchers.handle_connected(now, dispatcher, is_near);
    }

    pub fn handle_lost(&mut self, now: Time, dispatcher: u32) {
        self.dispatchers.handle_lost(now, dispatcher);
        for id in self.jobs_at(dispatcher) {
            self.place(now, id);
        }
    }

    pub fn handle_message(&mut self, now: Time, dispatcher: u32, message: wire::ToGateway) {
        match message.message {
            Some(Heard::Queued(queued)) => {
                if let Some(tracked) = self.jobs.get_mut(&queued.job) {
                    tracked.was_queued = true;
                    tracked.bring_forward(now, queued.needed_in_us.map(Duration::from_micros));
                    self.tell(Event::Queued {
                        job: queued.job,
                        wait: Duration::from_micros(queued.wait_us),
                        longest_wait: Duration::from_micros(queued.longest_wait_us),
                    });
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
                // One that was silent may yet be first, for a job that has moved.
                if !self.is_at(proved.job, dispatcher) {
                    self.amend(proved.job, Sent::Withdraw(proved.job), |_| {});
                }
                self.claims.count_proof();
                self.end(proved.job, event);
            }
            Some(Heard::Refused(refused)) if self.is_at(refused.job, dispatcher) => {
                let job = refused.job;
                let refusal = refused.into();
                self.end(job, Event::Refused { job, refusal });
            }
            // It crossed the job's withdrawal, and the sender is still to pay for it.
            Some(Heard::Refused(refused))
                if refused.cause() == wire::refused::Cause::BadWitness
                    && !self.jobs.contains_key(&refused.job) =>
            {
                let (job, refusal) = (refused.job, refused.into());
                self.tell(Event::Refused { job, refusal });
            }
            Some(Heard::Returned(job)) if self.is_at(job, dispatcher) => {
                self.place_at(now, job, self.taker_for(job, dispatcher))
            }
            Some(Heard::Status(status)) => {
                self.dispatchers.handle_status(now, dispatcher, status);
                (self.recalls).handle_status(dispatcher);
                self.place_the_waiting(now);
                self.recall(now);
            }
            Some(Heard::Dispatcher(address)) => self.outputs.push_back(Output::Dial(address)),
            Some(Heard::Refused(_) | Heard::Returned(_)) | None => {}
        }
    }

    pub fn handle_tick(&mut self, now: Time) {
        for (dispatcher, fault) in self.dispatchers.judge(now, !self.jobs.is_empty()) {
            if fault == Fault::Slow {
                self.outputs.push_back(Output::Reset { dispatcher });
                self.handle_lost(now, dispatcher);
            }
            for id in self.jobs_at(dispatcher) {
                self.amend(id, Sent::Withdraw(id), |_| {});
                self.place(now, id);
            }
        }
        self.place_the_waiting(now);
        self.drop_the_overdue(now);
        self.ping(now);
        self.claims.tick(self.dispatchers.share_of(|it| it.slots));
        self.recalls.tick(now, self.dispatchers.longest_delay());
        self.tell(Event::Outlook(self.outlook()));
    }

    pub fn outlook(&self) -> Outlook {
        let serving = self.dispatchers.in_use().filter(|(_, it)| it.slots > 0);
        let heights = self
            .dispatchers
            .connected()
            .filter_map(|(_, it)| it.status?.height);
        let slots: u64 = serving.clone().map(|(_, it)| u64::from(it.slots)).sum();
        let queued: u64 = serving.clone().map(|(_, it)| it.queued).sum();
        Outlook {
            wait: (serving.map(|(_, it)| it.wait_us).max()).map(Duration::from_micros),
            backlog: PROOF.mul_f64(queued.min(u32::MAX.into()) as f64 / slots.max(1) as f64),
            slots,
            height: heights.max(),
            reaches_most: self.dispatchers.most_answer(),
            // A pool that works off an outage is as busy as it can be, whatever the door lets in.
            delay: self.dispatchers.longest_delay()
                * u32::from(!self.dispatchers.busy_period.is_from_an_outage()),
        }
    }

    /// Whether nothing waits on this lane, and its loss need not be found soon.
    pub fn is_idle(&self, dispatcher: u32, lane: LinkKind) -> bool {
        self.dispatchers.jobs_at(dispatcher) == 0
            && (lane == LinkKind::Bulk || self.dispatchers.is_in_reserve(dispatcher))
    }

    fn is_at(&self, id: JobId, dispatcher: u32) -> bool {
        (self.jobs.get(&id)).is_some_and(|it| it.is_at(dispatcher))
    }

    fn jobs_at(&self, dispatcher: u32) -> Vec<JobId> {
        let there = self.jobs.iter().filter(|(_, it)| it.is_at(dispatcher));
        self.oldest_first(there.map(|(id, _)| *id))
    }

    /// A backlog takes a while to move, and its first jobs start meanwhile.
    fn oldest_first(&self, ids: impl IntoIterator<Item = JobId>) -> Vec<JobId> {
        let mut ids = Vec::from_iter(ids);
        ids.sort_by_cached_key(|id| {
            let Tracked { job, since, .. } = &self.jobs[id];
            (since.saturating_sub(job.waited), Reverse(job.waited))
        });
        ids
    }

    /// One in the gateway's zone while that has room, then any with a free slot. When jobs must
    /// wait it is the account's own, so that its copies and rivals meet whichever gateway has them.
    fn choose(&self, account: u64) -> Option<u32> {
        let weigh = |(at, it)| (at, self.dispatchers.weight(at, it));
        if let Some(near) = route::choose(account, self.dispatchers.near_with_room().map(weigh)) {
            return Some(near);
        }
        let in_use = self.dispatchers.in_use();
        let home = self.home(account)?;
        let with_room = in_use.filter(|(_, it)| it.free_slots > 0);
        let best = with_room.max_by_key(|(at, it)| (*at == home, it.free_slots));
        Some(best.map_or_else(|| self.queue_for(home), |(at, _)| at))
    }

    fn home(&self, account: u64) -> Option<u32> {
        let weigh = |(at, it)| (at, self.dispatchers.weight(at, it));
        let in_use = self.dispatchers.in_use();
        route::choose(account, in_use.clone().map(weigh))
            .or_else(|| route::choose(account, in_use.map(|(at, _)| (at, 1))))
    }

    /// An outage leaves equal queues, which machines work off at unequal rates.
    fn queue_for(&self, home: u32) -> u32 {
        let serving = self.dispatchers.in_use().filter(|(_, it)| it.slots > 0);
        let serving = serving.filter(|_| self.dispatchers.busy_period.is_from_an_outage());
        let wait = |&(at, it): &(u32, &wire::Status)| {
            Duration::from_micros(it.wait_us) + WORTH_LEAVING_HOME * u32::from(at != home)
        };
        let is_home_serving = serving.clone().any(|(at, _)| at == home);
        let best = serving.min_by_key(wait).filter(|_| is_home_serving);
        best.map_or(home, |(at, _)| at)
    }

    /// A short queue's promised jobs go to those with the most to spare.
    fn taker_for(&self, id: JobId, from: u32) -> Option<u32> {
        let tracked = self.jobs.get(&id).filter(|it| it.is_promised)?;
        let lines = self.dispatchers.in_use().filter_map(|(dispatcher, it)| {
            Some(PromisedNeed {
                dispatcher,
                slots: it.slots,
                need: it.need?,
            })
        });
        (lines.clone()).find(|it| it.dispatcher == from && it.need > needs::SHORT)?;
        let account = route::account_digest(&tracked.job.intent.account());
        route::choose(
            account,
            Needs::of(lines).weights().filter(|it| it.0 != from),
        )
    }

    fn place(&mut self, now: Time, id: JobId) {
        self.place_at(now, id, None);
    }

    fn place_at(&mut self, now: Time, id: JobId, chosen: Option<u32>) {
        let Some(account) = self.jobs.get(&id).map(|it| it.job.intent.account()) else {
            return;
        };
        let Some(dispatcher) = chosen.or_else(|| self.choose(route::account_digest(&account)))
        else {
            self.set_place(id, None);
            self.unplaced.insert(id);
            return;
        };
        if let Some(refusal) = self.refusal(now, id, dispatcher) {
            return self.end(id, Event::Refused { job: id, refusal });
        }
        let tracked = self.jobs.get_mut(&id).expect("it was just found");
        let (prove, lifted, is_promised) = (
            tracked.request(now, &self.voids),
            tracked.lifted,
            tracked.is_promised,
        );
        let bytes = prove.sealed.as_ref().map_or(0, wire::Sealed::bytes);
        let is_backlog = tracked.was_queued || now >= tracked.since + CLOGGED_AFTER;
        let lane = match bytes > LARGE_JOB_BYTES || is_backlog {
            true => LinkKind::Bulk,
            false => LinkKind::Main,
        };
        tracked.was_sent = true;
        self.set_place(id, Some((dispatcher, lane)));
        if lane == LinkKind::Main {
            self.dispatchers.count_sent(dispatcher, bytes);
            self.bytes_this_round += if prove.moved { 0 } else { bytes };
        }
        if let Some(status) = self
            .dispatchers
            .status_mut(dispatcher)
            .filter(|_| !prove.held)
        {
            status.free_slots = status.free_slots.saturating_sub(1);
        }
        let time_left = Duration::from_millis(prove.time_left_ms);
        self.send(dispatcher, lane, Sent::Prove(prove));
        if is_promised {
            self.promise(now, id, time_left);
        }
        if let Some((since, waited)) = lifted {
            self.lift(now, id, waited + (now - since));
        }
    }

    fn set_place(&mut self, id: JobId, at: Option<(u32, LinkKind)>) {
        if let Some(tracked) = self.jobs.get_mut(&id) {
            let before = std::mem::replace(&mut tracked.at, at);
            (self.dispatchers).count_move(before.map(|it| it.0), at.map(|it| it.0));
        }
    }

    fn promise(&mut self, now: Time, job: JobId, time_left: Duration) {
        let needed_by = self.jobs.get(&job).and_then(|it| it.needed_by);
        let message = Sent::Promise(wire::Promise {
            job,
            time_left_ms: time_left.as_millis() as u64,
            needed_in_us: needed_by.map(|it| it.saturating_sub(now).as_micros() as u64),
        });
        self.amend(job, message, |it| {
            it.is_promised = true;
            it.job.time_left = it.job.time_left.max(now - it.since + time_left);
        });
    }

    fn lift(&mut self, now: Time, job: JobId, waited: Duration) {
        let waited_us = waited.as_micros() as u64;
        let message = Sent::Lift(wire::Lift { job, waited_us });
        self.amend(job, message, |it| it.lifted = Some((now, waited)));
    }

    /// A job that has waited already may have been promised, so only new ones are turned away.
    fn refusal(&mut self, now: Time, id: JobId, dispatcher: u32) -> Option<Refusal> {
        let Tracked { job, .. } =
            (self.jobs.get(&id)).filter(|it| !it.was_sent && it.job.waited < CLOGGED_AFTER)?;
        if self.dispatchers.is_clogged(now, dispatcher) {
            return Some(Refusal {
                cause: Cause::Full,
                message: "the pool's dispatchers are not keeping up".to_owned(),
                retry_after: RETRY_PAUSE / 2,
                expected_wait: RETRY_PAUSE,
                ticket: job.ticket.clone(),
            });
        }
        let status = self.dispatchers.status_mut(dispatcher)?;
        let is_full = status.slots > 0 && status.free_slots == 0;
        is_full.then(|| self.claims.refusal(now, job))?
    }

    fn place_the_waiting(&mut self, now: Time) {
        if self.dispatchers.in_use().next().is_some() {
            let waiting = std::mem::take(&mut self.unplaced);
            for id in self.oldest_first(waiting) {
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

    fn recall(&mut self, now: Time) {
        for (dispatcher, recall) in self.recalls.due(now, &self.dispatchers) {
            for lane in [LinkKind::Main, LinkKind::Bulk] {
                self.send(dispatcher, lane, Sent::Recall(recall));
            }
        }
    }

    fn ping(&mut self, now: Time) {
        let sent = std::mem::take(&mut self.bytes_this_round);
        self.bytes_a_round = (7 * self.bytes_a_round + sent) / 8;
        let count = self.dispatchers.in_use().count();
        let in_reserve =
            (self.dispatchers.in_use()).filter(|it| self.dispatchers.is_in_reserve(it.0));
        let trial_bytes = self.bytes_a_round / (count - in_reserve.count() + 1);
        for (dispatcher, mut ping) in self.dispatchers.pings(now) {
            if self.dispatchers.is_on_trial(now, dispatcher) {
                ping.padding = vec![0; trial_bytes.min(MAX_PADDING_BYTES)].into();
            }
            self.send(dispatcher, LinkKind::Main, Sent::Ping(ping));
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
        if self.forget(id).is_some() {
            self.tell(event);
        }
    }

    fn forget(&mut self, id: JobId) -> Option<Tracked> {
        self.unplaced.remove(&id);
        self.set_place(id, None);
        (self.jobs.remove(&id)).inspect(|it| self.voids.remove(&it.job))
    }

    fn tell(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    fn send(&mut self, dispatcher: u32, lane: LinkKind, message: Sent) {
        self.outputs.push_back(Output::Send {
            dispatcher,
            lane,
            message: message.into(),
        });
    }
}

impl Tracked {
    fn is_at(&self, dispatcher: u32) -> bool {
        self.at.is_some_and(|(at, _)| at == dispatcher)
    }

    fn bring_forward(&mut self, now: Time, needed_in: Option<Duration>) {
        let needed_by = needed_in.map(|it| now + it);
        self.needed_by = needed_by.into_iter().chain(self.needed_by).min();
    }

    fn request(&self, now: Time, voids: &Voids) -> wire::Prove {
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
            is_void: voids.contains(job),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::refused::Cause::{BadWitness, Full};

    #[test]
    fn of_a_withdrawn_jobs_refusals_only_a_bad_witness_is_passed_on() {
        for (cause, is_passed_on) in [(BadWitness, true), (Full, false)] {
            let mut router = Router::default();
            router.handle_command(Time::ZERO, Command::Withdraw(7));
            let message = Some(Heard::Refused(wire::Refused {
                job: 7,
                cause: cause.into(),
                ..Default::default()
            }));
            router.handle_message(Time::ZERO, 0, wire::ToGateway { message });
            let told = router.poll_output();
            let is_told = matches!(told, Some(Output::Event(Event::Refused { job: 7, .. })));
            assert_eq!(is_told, is_passed_on);
        }
    }
}
