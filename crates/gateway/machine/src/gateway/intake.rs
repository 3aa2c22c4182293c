//! A call that the [`Gate`] has let in, until its account's row has come.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use tally_api::Call;
use tally_timing::PROOF;

use super::Gateway;
use crate::{
    Caller, Client, Decoded, Gate, Kind,
    gate::Report,
    limits::{WAITING_BYTES, WATCH_LINGER},
};

pub(super) struct Arrival<C> {
    pub client: Client,
    pub call: Decoded,
    pub caller: C,
}

pub(super) struct Intake<C> {
    pub gate: Arc<Gate>,
    /// Calls that wait for their accounts' rows, and their memory.
    rowless: VecDeque<Arrival<C>>,
    rowless_bytes: usize,
    /// The calls of this tick.
    taken: usize,
}

impl<C> Intake<C> {
    pub fn new() -> Self {
        Self {
            gate: Arc::default(),
            rowless: VecDeque::new(),
            rowless_bytes: 0,
            taken: 0,
        }
    }
}

impl<C: Caller> Gateway<C> {
    /// Ask it about each call first, and hand over only those that it lets in.
    pub fn gate(&self) -> Arc<Gate> {
        self.intake.gate.clone()
    }

    /// For a simulation in which each call stands for so many.
    pub fn set_scale(&mut self, scale: usize) {
        self.intake.gate.set_scale(scale);
        self.jobs.scale = scale;
    }

    /// Cheaper than one at a time: their accounts are fetched from memory side by side.
    pub fn handle_calls(&mut self, now: Instant, calls: Vec<(Client, Decoded, C)>) {
        if let Some(chain) = &self.chain {
            let slots = (calls.iter()).filter_map(|(_, call, _)| Some(call.intent.as_ref()?.slot));
            for (account, _) in slots.clone() {
                std::hint::black_box(chain.accounts.get(&account));
            }
            self.jobs.expect(slots);
        }
        for (client, call, caller) in calls {
            self.handle_call(now, client, call, caller);
        }
    }

    pub fn handle_call(&mut self, now: Instant, client: Client, call: Decoded, caller: C) {
        self.out.now = now;
        self.intake.taken += 1;
        match call.request.call {
            Call::Prove { .. } => self.fitness.payment_came(now, true),
            Call::Submit { .. } => self.fitness.payment_came(now, false),
            _ => {}
        }
        let arrival = Arrival {
            client,
            call,
            caller,
        };
        match self.watch_account(&arrival.call) {
            true => {
                self.intake.rowless_bytes += arrival.call.memory();
                self.intake.rowless.push_back(arrival);
            }
            false => self.serve(arrival),
        }
    }

    /// Returns whether the call is to wait for its account's row, which tells a late copy from a new payment.
    /// In an overload most questions are about payments that were refused, so those start no watch.
    fn watch_account(&mut self, call: &Decoded) -> bool {
        let (now, Some(intent)) = (self.out.now, &call.intent) else {
            return false;
        };
        (call.is_transaction() || self.intake.gate.is_open())
            && (self.out.watches.accounts).try_keep(now, intent.slot.0, WATCH_LINGER)
            && self.awaits_row(call)
            && self.fitness.unfit().is_none()
            && self.intake.rowless_bytes < WAITING_BYTES
    }

    fn awaits_row(&self, call: &Decoded) -> bool {
        !self.out.watches.are_late(self.out.now)
            && (self.chain.as_ref().zip(call.intent.as_ref()))
                .is_some_and(|(chain, intent)| chain.accounts.get(&intent.slot.0).is_none())
    }

    /// Rows come in the order of their calls.
    pub(super) fn sort_waiting_calls(&mut self) {
        while (self.intake.rowless.front()).is_some_and(|it| !self.awaits_row(&it.call))
            && let Some(arrival) = self.intake.rowless.pop_front()
        {
            self.intake.rowless_bytes -= arrival.call.memory();
            self.serve(arrival);
        }
    }

    pub(super) fn tick_gate(&mut self, now: Instant) {
        let report = Report {
            calls: std::mem::take(&mut self.intake.taken),
            is_slow: self.shared_delay(now) > PROOF,
            is_outage: self.out.reads.is_outage(),
        };
        self.intake.gate.tick(now, report);
        self.measure_room(now);
        let is_open = self.intake.gate.is_open();
        self.out.reads.set_calls_wait(!is_open);
        if !is_open {
            self.out.backlog.prolong(now);
        }
    }

    pub(super) fn measure_room(&mut self, now: Instant) {
        let (gate, jobs) = (&self.intake.gate, &mut self.jobs);
        jobs.admission.sheds_payments = gate.sheds(now, &[Kind::Payments]);
        let room = self
            .chain
            .as_ref()
            .and_then(|it| jobs.room(now, it, self.offers.stuck_since()));
        jobs.admission.is_open = gate.set_room(now, room);
    }

    pub(super) fn is_full(&self, now: Instant) -> bool {
        !self.jobs.admission.is_open || self.intake.gate.sheds_jobs(now)
    }
}
