//! When notes are claimed, reclaimed and respent.
//!
//! The schedule says only when a phone's owner looks for a note. The note itself, and all that it
//! takes to claim it, reach the wallet through the product.

use foldhash::{HashMap, HashSet};
use tally_kernel::Note;
use tally_protocol::Hash;
use tally_wallet_machine::HeldNote;

use super::{
    device::{Device, DeviceId, payment_of},
    shard::{Shard, Task},
};
use crate::{
    draws::Presence,
    plan::{Method, PaymentId},
    workload::{FIRST_PHONE, Ms, WalletId},
};

#[derive(Default)]
pub(super) struct Claims {
    /// Notes that their payee dealt with before the claim fell due.
    ahead: HashSet<PaymentId>,
    /// Due, and not found yet: notes to servers, and notes that a respend waits for.
    awaited: HashMap<PaymentId, Hash>,
    /// Due, and neither consumed nor lost yet.
    begun: HashSet<PaymentId>,
    /// Found earlier, and in no attempt yet. Each one's respend must follow its claim.
    unclaimed: HashSet<PaymentId>,
    watchers: Vec<WalletId>,
    /// Change names only its hold's position.
    pub holds_by_position: HashMap<u64, PaymentId>,
}

impl Shard<'_> {
    pub fn start_watching(&mut self, servers: impl Iterator<Item = WalletId>) {
        let paid: HashSet<_> = (self.world.own_payments())
            .map(|(_, payment)| payment.payee)
            .filter(|&payee| payee < FIRST_PHONE)
            .collect();
        for server in servers.filter(|server| paid.contains(server)) {
            self.claims.watchers.push(server);
            self.with_device(DeviceId::Own(server), |shard, device| {
                device.wallet.set_watching(true);
                shard.set_alarm(device, 0);
            });
        }
        // A server does not hear when other parts' notes fall due, so it then watches to the end.
        if self.world.part.of == 1 {
            self.schedule(self.world.workload.schedule_end(), Task::StopWatching);
        }
    }

    /// From now on, servers claim only the notes that fell due in time.
    pub fn stop_watching(&mut self) {
        for server in std::mem::take(&mut self.claims.watchers) {
            self.with_device(DeviceId::Own(server), |shard, device| {
                device.wallet.set_watching(false);
                for (&payment, &note) in &shard.claims.awaited {
                    if shard.world.plan.payment(payment).payee == server {
                        device.wallet.claim_note(note);
                    }
                }
                shard.drive(device);
            });
        }
    }

    /// The payer has just got its receipt.
    pub fn set_claim_due(&mut self, id: PaymentId, note: Hash) {
        let (world, payment) = (self.world, self.world.plan.payment(id));
        let in_time = |after: Option<Ms>| {
            after?
                .checked_add(self.now)
                .filter(|&at| at <= world.workload.schedule_end())
        };
        let (claim, reclaim) = (in_time(payment.claim_after), in_time(payment.reclaim_after));
        world.row(id).claim_due = claim;
        if let Some(due) = claim.filter(|_| world.part.holds(payment.payee)) {
            _ = world.inboxes[world.placement.of(payment.payee).0 as usize]
                .send((Some(due), Task::Claim(id, note.into())));
        }
        if let Some(due) = reclaim {
            self.schedule(due, Task::Reclaim(id, note.into()));
        }
    }

    pub fn claim(&mut self, id: PaymentId, note: Hash, due: Ms) {
        let payment = self.world.plan.payment(id);
        let (ahead, is_server) = (self.claims.ahead.remove(&id), payment.payee < FIRST_PHONE);
        let is_watching = is_server && !self.claims.watchers.is_empty();
        if is_server && !ahead {
            self.claims.awaited.insert(id, note);
        }
        if is_watching {
            return;
        }
        self.with_device(DeviceId::Own(payment.payee), |shard, device| {
            if !ahead {
                shard.world.row(id).claim_dropped |= device.offline_until.is_some();
                shard.claims.begun.insert(id);
                shard.bring_to_front(device);
                device.wallet.claim_note(note);
                let found = || {
                    device
                        .wallet
                        .notes()
                        .find(|held| held.commitment == note)
                        .cloned()
                };
                if payment.method != Method::Push
                    && let Some(held) = found()
                {
                    shard.capture(device, &held);
                }
            }
            if let Some(respend) = payment.respend {
                shard.world.row(respend).tap = Some(due);
                // The payment rides with a note that has yet to be found, and else follows its claim.
                let mut built = device
                    .attempts
                    .iter()
                    .map(|it| &shard.evidence.built[it.built]);
                if ahead || built.any(|built| built.consumes.contains(&id)) {
                    shard.order(device, respend);
                } else if device.wallet.notes().any(|held| held.commitment == note) {
                    shard.claims.unclaimed.insert(id);
                } else {
                    shard.claims.awaited.insert(id, note);
                }
            }
            shard.drive(device);
        });
    }

    /// The device has just built a transaction.
    pub fn respend_after_claims(&mut self, device: &mut Device) {
        let built = self.evidence.built.last().into_iter();
        let notes = built.flat_map(|built| &built.consumes);
        let respends: Vec<_> = notes
            .filter(|&id| self.claims.unclaimed.remove(id))
            .filter_map(|&id| self.world.plan.payment(id).respend)
            .collect();
        respends.into_iter().for_each(|it| self.order(device, it));
    }

    pub fn reclaim(&mut self, id: PaymentId, note: Hash) {
        self.with_device(
            DeviceId::Own(self.world.plan.payment(id).payer),
            |shard, device| {
                // It is refused only if the wallet has already seen the payee win.
                _ = device.wallet.reclaim(note);
                shard.drive(device);
            },
        );
    }

    pub fn note_found(&mut self, device: &mut Device, held: &HeldNote) {
        let Some(id) = payment_of(&held.note) else {
            return;
        };
        let to_this_device = device.id == DeviceId::Own(self.world.plan.payment(id).payee);
        let listens = device.owner < FIRST_PHONE || device.traits.presence == Presence::Listening;
        if to_this_device && listens {
            self.world.row(id).noticed.get_or_insert(self.now);
        }
        let awaited = self.claims.awaited.remove(&id).is_some();
        if awaited || !self.claims.watchers.is_empty() {
            self.capture(device, held);
        }
        match self.world.plan.payment(id).respend {
            Some(respend) if awaited => self.order(device, respend),
            _ if !awaited && device.owner < FIRST_PHONE && !self.claims.watchers.is_empty() => {
                self.claims.ahead.insert(id);
            }
            _ => {}
        }
    }

    /// The wallet has consumed the note, or lost it to the other party.
    pub fn note_ended(&mut self, device: &Device, note: &Note, consumed: bool) {
        let Some(id) = payment_of(note) else { return };
        if consumed {
            self.world.row(id).claim_receipt.get_or_insert(self.now);
        }
        let by_payee = device.owner == self.world.plan.payment(id).payee;
        if by_payee && !self.claims.begun.remove(&id) && device.owner >= FIRST_PHONE {
            self.claims.ahead.insert(id);
        }
    }
}
