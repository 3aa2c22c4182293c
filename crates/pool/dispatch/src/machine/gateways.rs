//! The dispatcher's side of its links to gateways.

use std::time::Duration;

use foldhash::HashMap;
use tally_api::MAX_SEALED_WITNESS_BYTES;
use tally_pool_link::account_digest;
use tally_pool_link::wire::{self, from_gateway::Message, to_gateway};
use tally_protocol::{DecodeError, Intent};
use tally_timing::READING_LIFE;

use super::callers::bad_witness;
use super::reports::Told;
use super::{Applicant, Call, Class, Dispatcher, Job, JobKey, LinkId, Request, Time};

/// A ping that is older, or was longer on its way, says nothing about what its gateway wants now.
const PING_LIFE: Duration = READING_LIFE;
/// Two clocks may drift apart by this much from one ping to the next.
const DRIFT_US: i64 = 1000;

#[derive(Default)]
pub(super) struct Gateway {
    /// By its own number for each.
    jobs: HashMap<u64, JobKey>,
    /// The last ping, and when it was sent by our clock. Only a main lane has one.
    pub ping: Option<(Time, wire::Ping)>,
    pub told: Told,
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
            Some(Message::Ping(mut ping)) => {
                self.neighbours.translate(&mut ping);
                let (round, is_last) = (ping.round, ping.reserves & wire::bit(self.index) != 0);
                let before = gateway.ping.as_ref().map_or(0, |(_, it)| it.uses);
                let has_left_one = before & !(ping.uses | ping.reserves) != 0;
                gateway.note_ping(now, ping);
                if has_left_one {
                    self.call_provers(now);
                }
                if !is_last {
                    self.answer_ping(now, link, round);
                }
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
                self.promised.keep_room(key, due);
            }
        }
    }

    pub fn has_jobs_of(&self, link: LinkId) -> bool {
        (self.gateways.get(&link)).is_some_and(|it| !it.jobs.is_empty())
    }

    /// The pings that still say what their gateways want.
    pub(super) fn fresh_pings(&self, now: Time) -> impl Iterator<Item = &wire::Ping> + Clone {
        let (all, me) = (self.gateways.values(), self.index);
        all.filter_map(move |it| it.fresh_ping(now, me))
    }

    /// What all gateways ask of a dispatcher, if they think as those here that ping it do.
    pub(super) fn demand_seen(&self, now: Time, of: u32) -> Option<u64> {
        let (bit, pings) = (wire::bit(of), self.fresh_pings(now));
        let in_reserve = (self.gateways.values()).filter(|it| it.holds_in_reserve(self.index));
        let gateways = (pings.clone().count() + in_reserve.count()) as u64;
        let opinions = pings.filter(|it| it.reserves & bit == 0);
        let share = |ping: &wire::Ping| match ping.share {
            share if of == self.index => share,
            _ if ping.uses & bit == 0 => 0,
            // It uses that one, and not this.
            0 => wire::WHOLE_SHARE / (ping.uses | ping.reserves).count_ones(),
            share => share,
        };
        let shares: u64 = opinions.clone().map(|it| u64::from(share(it))).sum();
        (shares * gateways).checked_div(opinions.count() as u64)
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
}

impl Gateway {
    fn holds_in_reserve(&self, dispatcher: u32) -> bool {
        (self.ping.as_ref()).is_some_and(|(_, it)| it.reserves & wire::bit(dispatcher) != 0)
    }

    pub fn fresh_ping(&self, now: Time, dispatcher: u32) -> Option<&wire::Ping> {
        let (sent, ping) = self.ping.as_ref()?;
        (now <= *sent + PING_LIFE && !self.holds_in_reserve(dispatcher)).then_some(ping)
    }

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
