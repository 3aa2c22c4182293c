//! The dispatcher's side of its links to gateways.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use foldhash::HashMap;
use tally_api::MAX_SEALED_WITNESS_BYTES;
use tally_pool_link::account_digest;
use tally_pool_link::wire::{self, from_gateway::Message, refused, to_gateway};
use tally_protocol::{DecodeError, Intent};
use tally_timing::{PROOF, READING_LIFE, RETRY_PAUSE};

use super::job::{Call, JobKey, SharedJob};
use super::{Hub, LinkId, Output};
use crate::machine::{Applicant, Cause, Class, Job, Refusal, Request, Time};

/// A ping that is older, or was longer on its way, says nothing about what its gateway wants now.
const PING_LIFE: Duration = READING_LIFE;
/// Two clocks may drift apart by this much from one ping to the next.
const DRIFT_US: i64 = 1000;
/// A small change in the figures is reported at most this often.
const REPORT_GAP: Duration = PROOF.checked_div(50).unwrap();
const MAX_PARKED_BYTES: usize = 256 << 20;
/// No prover decides how large a reply is.
const MAX_FAULT_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Gateway {
    jobs: HashMap<u64, Whereabouts>,
    /// The last ping, and when it was sent by our clock. Only a main lane has one.
    ping: Option<(Time, wire::Ping)>,
    /// The least that our clock has been ahead of a ping's.
    clock_offset_us: Option<i64>,
}

#[derive(Clone, Copy)]
enum Whereabouts {
    Parked { anchor: u64 },
    Admitted(JobKey),
}

/// Jobs whose anchor cannot be bound yet: it is newer than the last header, or its path is being
/// fetched. They are kept by anchor, each with its time of arrival.
#[derive(Default)]
pub(super) struct Parked {
    jobs: BTreeMap<u64, BTreeMap<Call, (Time, Request<SharedJob>)>>,
    bytes: usize,
}

impl Parked {
    fn get_mut(&mut self, anchor: u64, call: Call) -> Option<&mut Request<SharedJob>> {
        Some(&mut self.jobs.get_mut(&anchor)?.get_mut(&call)?.1)
    }

    fn remove(&mut self, anchor: u64, call: Call) -> Option<(Time, Request<SharedJob>)> {
        let jobs = self.jobs.get_mut(&anchor)?;
        let (since, request) = jobs.remove(&call)?;
        if jobs.is_empty() {
            self.jobs.remove(&anchor);
        }
        self.bytes -= request.job.bytes();
        Some((since, request))
    }
}

impl Hub {
    pub fn handle_gateway_joined(&mut self, link: LinkId) {
        self.gateways.insert(link, Gateway::default());
        for address in self.other_dispatchers() {
            self.tell_gateway(link, to_gateway::Message::Dispatcher(address));
        }
    }

    pub fn handle_gateway_message(&mut self, now: Time, link: LinkId, message: wire::FromGateway) {
        let Some(gateway) = self.gateways.get_mut(&link) else {
            return;
        };
        let call = |job| Call { link, job };
        match message.message {
            Some(Message::Prove(prove)) => self.prove(now, call(prove.job), prove),
            Some(Message::Release(job)) => match gateway.jobs.get(&job) {
                Some(&Whereabouts::Admitted(key)) => self.machine.handle_release(now, key),
                Some(&Whereabouts::Parked { anchor }) => {
                    if let Some(request) = self.parked.get_mut(anchor, call(job)) {
                        (request.held, request.check) = (false, true);
                    }
                }
                None => {}
            },
            Some(Message::Check(job)) => match gateway.jobs.get(&job) {
                Some(&Whereabouts::Admitted(key)) => {
                    self.machine.handle_check_wanted(now, key, call(job))
                }
                Some(&Whereabouts::Parked { anchor }) => {
                    if let Some(request) = self.parked.get_mut(anchor, call(job)) {
                        request.check = true;
                    }
                }
                None => {}
            },
            Some(Message::Withdraw(job)) => {
                if let Some(whereabouts) = gateway.jobs.remove(&job) {
                    self.withdraw(now, call(job), whereabouts);
                }
            }
            Some(Message::BadProof(prover)) => self.examine_proofs_of(now, prover),
            Some(Message::Ping(ping)) => {
                let round = Some(ping.round);
                let before = gateway.ping.as_ref().map_or(0, |(_, it)| it.others.len());
                let has_left_one = ping.others.len() < before;
                gateway.note_ping(now, ping);
                if has_left_one {
                    self.call_provers(now);
                }
                let status = wire::Status {
                    round,
                    ..self.status(now)
                };
                self.tell_gateway(link, to_gateway::Message::Status(status));
            }
            Some(Message::Recall(wire::Recall { limit: Some(limit) })) => {
                self.machine
                    .handle_recall(now, limit as usize, |call| call.link == link);
            }
            Some(Message::Recall(wire::Recall { limit: None })) => {
                for (_, whereabouts) in gateway.jobs_in_order() {
                    if let Whereabouts::Admitted(key) = whereabouts {
                        self.machine.handle_recall_of(now, key);
                    }
                }
            }
            None => {}
        }
        self.carry_out(now);
    }

    pub(super) fn gateway_lost(&mut self, now: Time, link: LinkId) {
        let gateway = self.gateways.remove(&link).unwrap_or_default();
        for (job, whereabouts) in gateway.jobs_in_order() {
            self.withdraw(now, Call { link, job }, whereabouts);
        }
    }

    /// The pings that still say what their gateways want.
    pub(super) fn fresh_pings(&self, now: Time) -> impl Iterator<Item = &wire::Ping> {
        let pings = self.gateways.values().filter_map(|it| it.ping.as_ref());
        pings.filter_map(move |(sent, ping)| (now <= *sent + PING_LIFE).then_some(ping))
    }

    fn withdraw(&mut self, now: Time, call: Call, whereabouts: Whereabouts) {
        match whereabouts {
            Whereabouts::Admitted(key) => self.machine.handle_withdrawal(now, key, call),
            Whereabouts::Parked { anchor } => _ = self.parked.remove(anchor, call),
        }
    }

    fn prove(&mut self, now: Time, caller: Call, prove: wire::Prove) {
        let wire::Sealed { intent, witness } = prove.sealed.unwrap_or_default();
        let fits = DecodeError::check_limit(
            "the witness's size",
            witness.len(),
            MAX_SEALED_WITNESS_BYTES,
        );
        let intent = match fits.and_then(|()| Intent::decode(&self.genesis.network(), intent)) {
            Ok(intent) => intent,
            Err(error) => return self.refuse_witness(caller, &error.to_string()),
        };
        let applicant = Applicant {
            account: account_digest(&intent.account()),
            nonce: intent.nonce(),
            class: Class::of(&intent),
        };
        let own_proof = Duration::from_millis(prove.own_proof_ms.into());
        let request = Request {
            job: SharedJob::new(intent, witness, prove.anchor_height),
            caller,
            applicant,
            held: prove.held,
            check: prove.check,
            time_left: Duration::from_millis(prove.time_left_ms),
            waited: Duration::from_micros(prove.waited_us),
            moved: prove.moved,
            own_proof: Some(own_proof).filter(|time| !time.is_zero()),
            ticket: self.tickets.check(applicant, &prove.ticket),
        };
        if self.chain.bind(prove.anchor_height).is_some() {
            return self.admit(now, request);
        }
        if self.parked.bytes + request.job.bytes() > MAX_PARKED_BYTES {
            return self.refuse(caller, &Refusal::plain(Cause::Full, RETRY_PAUSE / 2));
        }
        let anchor = prove.anchor_height.unwrap_or(0);
        self.parked.bytes += request.job.bytes();
        self.parked
            .jobs
            .entry(anchor)
            .or_default()
            .insert(caller, (now, request));
        self.note(caller, Whereabouts::Parked { anchor });
        self.fetch_path(anchor);
    }

    fn admit(&mut self, now: Time, request: Request<SharedJob>) {
        self.note(request.caller, Whereabouts::Admitted(request.job.id()));
        self.machine.handle_request(now, request);
    }

    fn note(&mut self, call: Call, whereabouts: Whereabouts) {
        if let Some(gateway) = self.gateways.get_mut(&call.link) {
            gateway.jobs.insert(call.job, whereabouts);
        }
    }

    fn fetch_path(&mut self, block: u64) {
        if self.chain.start_fetch(block) {
            self.outputs.push_back(Output::FetchPath { block });
        }
    }

    /// Admits the parked jobs with these anchors that can be bound now, and drops the overdue.
    pub(super) fn unpark(&mut self, now: Time, anchors: impl RangeBounds<u64>) {
        let anchors: Vec<_> = self.parked.jobs.range(anchors).map(|(it, _)| *it).collect();
        for anchor in anchors {
            let jobs = self.parked.jobs[&anchor].iter();
            let due = jobs.filter_map(|(call, (since, request))| {
                let is_bound = self.chain.bind(request.job.0.anchor_height).is_some();
                (is_bound || now - *since >= request.time_left).then_some(*call)
            });
            for call in due.collect::<Vec<_>>() {
                let (since, mut request) = self.parked.remove(anchor, call).expect("it is parked");
                request.time_left = request.time_left.saturating_sub(now - since);
                request.waited += now - since;
                self.admit(now, request);
            }
            if self.parked.jobs.contains_key(&anchor) {
                self.fetch_path(anchor);
            }
        }
        self.carry_out(now);
    }

    fn status(&self, now: Time) -> wire::Status {
        wire::Status {
            round: None,
            height: self.height(),
            slots: self.machine.slots(),
            free_slots: self.machine.free_slots(),
            queued: self.machine.backlog(),
            wait_us: self
                .machine
                .queueing_time(now, Class::Payment, now)
                .as_micros() as u64,
            demand: self
                .fresh_pings(now)
                .map(|ping| u64::from(ping.share))
                .sum(),
            prover_delay_us: self.echoes.usual().as_micros() as u64,
        }
    }

    /// Gateways route by these figures, so they hear at once when slots run out or come free.
    pub(super) fn report_changes(&mut self, now: Time) {
        let (since, last) = self.last_status;
        let was = [last.slots.into(), last.free_slots.into(), last.queued];
        let is = [
            self.machine.slots().into(),
            self.machine.free_slots().into(),
            self.machine.backlog(),
        ];
        let is_zero = |count: u64| count == 0;
        if was != is && (now >= since + REPORT_GAP || was.map(is_zero) != is.map(is_zero)) {
            let status = self.status(now);
            self.last_status = (now, status);
            for (link, _) in self.gateways.iter().filter(|(_, it)| it.ping.is_some()) {
                let message = to_gateway::Message::Status(status);
                self.outputs
                    .push_back(Output::ToGateway(*link, message.into()));
            }
        }
    }

    pub(super) fn end_call(&mut self, call: Call, message: to_gateway::Message) {
        if let Some(gateway) = self.gateways.get_mut(&call.link) {
            gateway.jobs.remove(&call.job);
            self.tell_gateway(call.link, message);
        }
    }

    pub(super) fn refuse(&mut self, call: Call, refusal: &Refusal) {
        let (cause, message) = match refusal.cause {
            Cause::Full => (refused::Cause::Full, "the proving pool is full"),
            Cause::FasterOnDevice => (
                refused::Cause::Full,
                "this device can prove sooner than the pool",
            ),
            Cause::OutOfTime => (
                refused::Cause::OutOfTime,
                "its time ran out before the pool could prove it",
            ),
            Cause::GivenUp => (
                refused::Cause::BadWitness,
                "several provers failed on this witness",
            ),
        };
        let refused = wire::Refused {
            job: call.job,
            cause: cause.into(),
            message: message.to_owned(),
            retry_after_us: refusal.retry_after.as_micros() as u64,
            expected_wait_us: refusal.expected_wait.as_micros() as u64,
            ticket: refusal
                .ticket
                .map(|it| self.tickets.sign(&it))
                .unwrap_or_default(),
        };
        self.end_call(call, to_gateway::Message::Refused(refused));
    }

    pub(super) fn refuse_witness(&mut self, call: Call, fault: &str) {
        let refused = wire::Refused {
            job: call.job,
            cause: refused::Cause::BadWitness.into(),
            message: fault[..fault.floor_char_boundary(MAX_FAULT_BYTES)].to_owned(),
            ..Default::default()
        };
        self.end_call(call, to_gateway::Message::Refused(refused));
    }
}

impl Gateway {
    fn jobs_in_order(&self) -> Vec<(u64, Whereabouts)> {
        let mut jobs: Vec<_> = self.jobs.iter().map(|(job, it)| (*job, *it)).collect();
        jobs.sort_unstable_by_key(|(job, _)| *job);
        jobs
    }

    fn note_ping(&mut self, now: Time, mut ping: wire::Ping) {
        let offset = (now.as_micros() as i64).saturating_sub_unsigned(ping.sent_us);
        let least = (self.clock_offset_us).map_or(offset, |least| offset.min(least + DRIFT_US));
        self.clock_offset_us = Some(least);
        ping.padding.clear();
        let on_its_way = Duration::from_micros(offset.abs_diff(least));
        self.ping = Some((now.saturating_sub(on_its_way), ping));
    }
}
