//! A phone that ignores retry signals.
//!
//! The wallet is not shown a refusal that tells it to wait. The phone keeps the ticket, which is
//! the best that it can do for itself, and at its own interval sends each unresolved payment again
//! and asks for its status. The wallet's own calls go on beside those.

use tally_api::{Answer, Call, Refusal, Request, Response};
use tally_protocol::{Intent, Outcome};
use tally_wallet_machine::CallId;

use super::{
    device::Device,
    network::CallPurpose,
    shard::{Shard, Task},
};
use crate::workload::ms;

/// An attempt that the phone keeps sending.
#[derive(Clone)]
pub(super) struct Pestered {
    request: Request,
    /// The wallet's call, if its refusal was kept from the wallet. The next copy stands in for it.
    unanswered: Option<CallId>,
}

impl Device {
    /// Whether to keep a refusal of `call`, which is about this attempt, from the wallet.
    pub fn ignores(&mut self, call: CallId, attempt: usize, refusal: &Refusal) -> bool {
        let attempt = self.attempts.iter_mut().find(|it| it.built == attempt);
        let Some(pestered) = attempt.and_then(|attempt| attempt.pestered.as_mut()) else {
            return false;
        };
        let mut proves_sooner = false;
        if let Call::Prove {
            ticket,
            own_proof_ms,
            ..
        } = &mut pestered.request.call
        {
            proves_sooner = (1..refusal.expected_wait_ms).contains(own_proof_ms);
            if !refusal.ticket.is_empty() {
                ticket.clone_from(&refusal.ticket);
            }
        }
        let says_wait = refusal.retry_after_ms > 0 && !refusal.cause().is_local_to_server();
        pestered.unanswered = (says_wait && !proves_sooner).then_some(call);
        pestered.unanswered.is_some()
    }
}

/// Whether the answer to an extra call is one that the wallet should hear.
pub(super) fn is_final(reply: &Result<Response, Refusal>) -> bool {
    reply.as_ref().is_ok_and(|response| {
        matches!(
            response.answer,
            Answer::Outcome(Outcome::Committed(_) | Outcome::Never { .. })
        )
    })
}

impl Shard<'_> {
    /// The wallet is about to submit an attempt.
    pub fn start_pestering(&mut self, device: &mut Device, intent: &Intent, request: &Request) {
        if !device.traits.impatient || intent.outputs().len() == 0 {
            return;
        }
        if !std::mem::replace(&mut device.is_pestering, true) {
            let next = (self.now).saturating_add(self.world.workload.impatient.every_ms);
            self.schedule(next, Task::Pester(device.id));
        }
        if let Some(attempt) = device.attempt_mut(intent.id()) {
            attempt.pestered = Some(Box::new(Pestered {
                request: request.clone(),
                unanswered: None,
            }));
        }
    }

    pub fn pester(&mut self, device: &mut Device) {
        let workload = &self.world.workload;
        device.is_pestering = !device.open.is_empty();
        if !device.is_pestering {
            return;
        }
        let next = self.now.saturating_add(workload.impatient.every_ms);
        self.schedule(next, Task::Pester(device.id));
        let due = device.attempts.iter_mut().filter_map(|attempt| {
            let pestered = attempt.pestered.as_mut()?;
            let copy = pestered.clone();
            pestered.unanswered = None;
            Some((attempt.built, attempt.call, attempt.intent.clone(), copy))
        });
        for (built, last_call, intent, pestered) in due.collect::<Vec<_>>() {
            let Pestered {
                mut request,
                unanswered,
            } = *pestered;
            let give_up_at = |&payment| {
                self.world
                    .row(payment)
                    .tap
                    .map(|tap| tap + ms(workload.give_up_s.0))
            };
            let pays = self.evidence.built[built].pays.iter();
            let patience = pays
                .filter_map(give_up_at)
                .min()
                .unwrap_or(0)
                .saturating_sub(self.now);
            let status = Call::Outcome {
                intent: intent.bytes().clone(),
                wait_ms: 0,
            };
            let extra = CallPurpose::Extra(device.asked(last_call));
            self.transmit(
                device,
                extra,
                Some(intent.id()),
                status.at_least(device.seen_height),
            );
            let stands_in = unanswered.filter(|&call| device.wallet.awaits(call));
            if patience > 0 {
                request.min_height = device.seen_height;
                if let Call::Prove { patience_ms, .. } = &mut request.call {
                    *patience_ms = patience;
                }
                let purpose =
                    stands_in.map_or(extra, |call| CallPurpose::Wallet(device.asked(call)));
                self.submit(device, purpose, &intent, request);
            } else if let Some(call) = stands_in {
                device.wallet.handle_lost(self.time(device), call);
                self.drive(device);
            }
        }
    }
}
