//! The dispatcher's side of its links to gateways.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use tally_api::MAX_SEALED_WITNESS_BYTES;
use tally_pool_link::account_digest;
use tally_pool_link::needs::LineNeed;
use tally_pool_link::wire::{self, from_gateway::Message, to_gateway};
use tally_protocol::{DecodeError, Intent};
use tally_timing::{PROOF, READING_LIFE};

use super::callers::bad_witness;
use super::{Applicant, Call, Class, Dispatcher, Job, JobKey, LinkId, Output, Request, Time};

/// A ping that is older, or was longer on its way, says nothing about what its gateway wants now.
const PING_LIFE: Duration = READING_LIFE;
/// Two clocks may drift apart by this much from one ping to the next.
const DRIFT_US: i64 = 1000;
/// A small change in the figures is reported at most this often.
const REPORT_GAP: Duration = PROOF.checked_div(50).unwrap();

#[derive(Default)]
pub(super) struct Gateway {
    /// By its own number for each.
    jobs: HashMap<u64, JobKey>,
    /// The last ping, and when it was sent by our clock. Only a main lane has one.
    ping: Option<(Time, wire::Ping)>,
    /// The least that our clock has been ahead of a ping's.
    clock_offset_us: Option<i64>,
}

impl Dispatcher {
    pub fn handle_gateway_joined(&mut self, link: LinkId) {
        self.gateways.insert(link, Gateway::default());
        for address in self.others.clone().into_values() {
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
            Some(Message::Release(job)) if let Some(&key) = gateway.jobs.get(&job) => {
                self.handle_release(now, key)
            }
            Some(Message::Check(job)) if let Some(&key) = gateway.jobs.get(&job) => {
                self.handle_check_wanted(now, key, call(job))
            }
            Some(Message::Withdraw(job)) if let Some(&key) = gateway.jobs.get(&job) => {
                self.handle_withdrawal(now, key, call(job))
            }
            Some(Message::Lift(lift)) if let Some(&key) = gateway.jobs.get(&lift.job) => {
                self.handle_lift(now, key, Duration::from_micros(lift.waited_us))
            }
            Some(Message::Promise(promise)) if let Some(&key) = gateway.jobs.get(&promise.job) => {
                let time_left = Duration::from_millis(promise.time_left_ms);
                self.extend_deadline(key, now.saturating_add(time_left));
                let needed_in = promise.needed_in_us.map_or(Time::MAX, Time::from_micros);
                self.handle_promise_by(now, key, now.saturating_add(needed_in))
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
                self.handle_recall(now, limit as usize, |call| call.link == link);
            }
            Some(Message::Recall(wire::Recall { limit: None })) => {
                let mut jobs = gateway.jobs_in_order();
                jobs.sort_by_cached_key(|(_, key)| self.jobs.get(key).map(|it| it.asked));
                for (_, key) in jobs {
                    self.handle_recall_of(now, key);
                }
            }
            Some(
                Message::Release(_)
                | Message::Check(_)
                | Message::Withdraw(_)
                | Message::Lift(_)
                | Message::Promise(_),
            )
            | None => {}
        }
    }

    pub(super) fn gateway_lost(&mut self, now: Time, link: LinkId) {
        let gateway = self.gateways.remove(&link).unwrap_or_default();
        for (job, key) in gateway.jobs_in_order() {
            let due = self.jobs.get(&key).and_then(|it| it.due);
            self.handle_withdrawal(now, key, Call { link, job });
            if let Some(due) = due.filter(|_| !self.jobs.contains_key(&key)) {
                self.line.keep_room(key, due);
            }
        }
    }

    /// The other dispatchers' lines, each by the gateway that has last told of it.
    pub(super) fn other_lines(&self, now: Time) -> Vec<LineNeed> {
        let pings = self.gateways.values().filter_map(|it| it.ping.as_ref());
        let mut pings = Vec::from_iter(pings.filter(|(sent, _)| now <= *sent + PING_LIFE));
        pings.sort_by_key(|(sent, _)| *sent);
        let others = pings.into_iter().flat_map(|(_, ping)| &ping.others);
        let line = |it: &wire::Demand| {
            let (dispatcher, slots, need) = (it.dispatcher, it.slots, it.need?);
            let line = LineNeed {
                dispatcher,
                slots,
                need,
            };
            (dispatcher != self.index).then_some((dispatcher, line))
        };
        let mut lines = BTreeMap::new();
        lines.extend(others.filter_map(line));
        lines.into_values().collect()
    }

    /// The pings that still say what their gateways want.
    pub(super) fn fresh_pings(&self, now: Time) -> impl Iterator<Item = &wire::Ping> {
        let pings = self.gateways.values().filter_map(|it| it.ping.as_ref());
        pings.filter_map(move |(sent, ping)| (now <= *sent + PING_LIFE).then_some(ping))
    }

    pub(super) fn note_call(&mut self, call: Call, key: JobKey) {
        if let Some(gateway) = self.gateways.get_mut(&call.link) {
            gateway.jobs.insert(call.job, key);
        }
    }

    pub(super) fn forget_call(&mut self, call: Call) {
        if let Some(gateway) = self.gateways.get_mut(&call.link) {
            gateway.jobs.remove(&call.job);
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
            Err(error) => return self.refuse(caller, &bad_witness(&error.to_string())),
        };
        let mut applicant = Applicant {
            account: account_digest(&intent.account()),
            nonce: intent.nonce(),
            class: Class::of(&intent),
        };
        if prove.is_void && !self.cancels_a_live_payment(now, applicant) {
            applicant.class = Class::Void;
        }
        let own_proof = Duration::from_millis(prove.own_proof_ms.into());
        let request = Request {
            job: Job::new(&intent, witness, prove.anchor_height),
            caller,
            applicant,
            held: prove.held,
            check: prove.check,
            time_left: Duration::from_millis(prove.time_left_ms),
            waited: Duration::from_micros(prove.waited_us),
            moved: prove.moved,
            own_proof: Some(own_proof).filter(|time| !time.is_zero()),
            ticket: prove.ticket,
        };
        self.handle_request(now, request);
    }

    /// The jobs that another dispatcher might start sooner. Without a prover, that is all of them.
    fn backlog(&self) -> u64 {
        match self.slots() {
            0 => self.jobs.len() as u64,
            _ => self.queue.counts().total(),
        }
    }

    fn own_demand(&self, now: Time) -> u64 {
        self.fresh_pings(now).map(|it| u64::from(it.share)).sum()
    }

    fn status(&self, now: Time) -> wire::Status {
        wire::Status {
            round: None,
            height: self.height(),
            slots: self.slots(),
            free_slots: self.free_slots(),
            queued: self.backlog(),
            wait_us: self.queueing_time(now, Class::Payment, now).as_micros() as u64,
            demand: self.own_demand(now),
            prover_delay_us: self.echoes.usual().as_micros() as u64,
            need: Some(self.line.need()),
        }
    }

    /// Gateways route by these figures, so they hear at once when slots run out or come free.
    pub(super) fn report_changes(&mut self, now: Time) {
        let (since, last) = self.last_status;
        let was = [last.slots.into(), last.free_slots.into(), last.queued];
        let is = [
            self.slots().into(),
            self.free_slots().into(),
            self.backlog(),
        ];
        let is_zero = |count: u64| count == 0;
        if was != is && (now >= since + REPORT_GAP || was.map(is_zero) != is.map(is_zero)) {
            let status = self.status(now);
            self.last_status = (now, status);
            for (link, _) in self.gateways.iter().filter(|(_, it)| it.ping.is_some()) {
                let message = to_gateway::Message::Status(status);
                self.outputs.push(Output::ToGateway(*link, message.into()));
            }
        }
    }
}

impl Gateway {
    fn jobs_in_order(&self) -> Vec<(u64, JobKey)> {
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
