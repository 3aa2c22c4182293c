//! A phone that ignores retry signals.
//!
//! The wallet is not shown a refusal that tells it to wait. The phone keeps the ticket, which is
//! the best that it can do for itself, and at its own interval sends the payment again and asks
//! for its status. The wallet rebuilds the payment only when it is told that it is too old.

use bytes::Bytes;
use tally_api::{Call, Refusal, Request};
use tally_protocol::Intent;
use tally_wallet::CallId;

use super::{
    device::Device,
    network::Purpose,
    shard::{Shard, Task},
};
use crate::workload::ms;

#[derive(Default)]
pub(super) struct Pestering {
    latest: Option<(CallId, Intent, Request)>,
    ticket: Bytes,
}

impl Pestering {
    /// The account has moved on, and its ticket is void.
    pub fn forget(&mut self) {
        *self = Self::default();
    }

    fn present_ticket(&self, request: &mut Request) {
        if let Call::Prove { ticket, .. } = &mut request.call
            && !self.ticket.is_empty()
        {
            ticket.clone_from(&self.ticket);
        }
    }
}

impl Device {
    /// Whether to keep a refusal of `call` from the wallet.
    pub fn ignores(&mut self, call: CallId, refusal: &Refusal) -> bool {
        let Some(pestering) = &mut self.pestering else {
            return false;
        };
        let Some((_, _, request)) = pestering.latest.as_ref().filter(|latest| latest.0 == call)
        else {
            return false;
        };
        if !refusal.ticket.is_empty() {
            pestering.ticket = refusal.ticket.clone();
        }
        let proves_sooner = matches!(request.call, Call::Prove { own_proof_ms: own @ 1.., .. } if own < refusal.expected_wait_ms);
        let says_wait = refusal.retry_after_ms > 0 && !refusal.cause().is_local_to_server();
        says_wait && !proves_sooner
    }
}

impl Shard<'_> {
    /// The wallet is about to submit its latest transaction.
    pub fn start_pestering(
        &mut self,
        device: &mut Device,
        call: CallId,
        intent: &Intent,
        request: &mut Request,
    ) {
        if !device.traits.impatient || intent.is_claim() {
            return;
        }
        if device.pestering.is_none() {
            self.schedule(
                self.now
                    .saturating_add(self.world.workload.impatient.every_ms),
                Task::Pester(device.id),
            );
        }
        let pestering = device.pestering.get_or_insert_default();
        pestering.present_ticket(request);
        pestering.latest = Some((call, intent.clone(), request.clone()));
    }

    pub fn pester(&mut self, device: &mut Device) {
        let workload = &self.world.workload;
        let Some(pestering) = device
            .pestering
            .as_ref()
            .filter(|_| !device.open.is_empty())
        else {
            device.pestering = None;
            return;
        };
        self.schedule(
            self.now.saturating_add(workload.impatient.every_ms),
            Task::Pester(device.id),
        );
        let Some((call, intent, mut request)) = pestering.latest.clone() else {
            return;
        };
        if !device.wallet.awaits(call) {
            return;
        }
        pestering.present_ticket(&mut request);
        request.min_height = device.seen_height;
        let status = Call::Outcome {
            intent: intent.bytes().clone(),
        }
        .at_least(device.seen_height);
        let purpose = Purpose::Status(device.line(call));
        self.transmit(device, purpose, Some(intent.id()), status);
        let given_up = |&payment| {
            self.world
                .row(payment)
                .tap
                .is_some_and(|tap| tap + ms(workload.give_up_s.0) <= self.now)
        };
        if self.evidence.built[device.built].pays.iter().any(given_up) {
            device.wallet.handle_lost(device.time(self.now), call);
            self.drive(device);
        } else {
            self.submit(device, call, &intent, request);
        }
    }
}
