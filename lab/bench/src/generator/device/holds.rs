//! Payments that are made as holds or mandates. Their payee captures each as soon as it finds it.

use std::time::Duration;

use tally_kernel::{Address, Note};
use tally_wallet_machine::{
    Action, Authorisation, Capture, Change, HeldNote, Key, Order, Period, Schedule, hold_id,
};

use super::{Device, Shard, payment_of};
use crate::plan::{HELD, Method, PaymentId};

/// The action of a payment that is not pushed.
pub(super) fn authorisation(method: Method, to: Address, memo: String) -> Option<Action> {
    let schedule = match method {
        Method::Push => return None,
        Method::Hold => Schedule::Firm(Period::Months(1)),
        Method::Mandate => Schedule::Mandate(Period::Months(1), method.periods()),
    };
    Some(Action::Hold(Authorisation {
        to,
        amount: HELD.into(),
        memo,
        schedule,
    }))
}

impl Shard<'_> {
    pub(super) fn remember_hold(&mut self, saved: &Change) {
        if let Change::Note(held) = saved
            && held.note.hold().is_some()
            && let Some(id) = payment_of(&held.note)
        {
            self.claims.holds_by_position.insert(held.position, id);
        }
    }

    /// The payment that the note is, or is the change of.
    pub(super) fn payment_behind(&self, note: &Note) -> Option<PaymentId> {
        payment_of(note).or_else(|| {
            self.claims
                .holds_by_position
                .get(&note.change_of()?)
                .copied()
        })
    }

    /// Does nothing unless `held` is a hold.
    pub fn capture(&mut self, device: &mut Device, held: &HeldNote) {
        let Some((hold, id)) = hold_id(&held.note).zip(payment_of(&held.note)) else {
            return;
        };
        let (position, amount) = (held.position, self.world.plan.payment(id).amount.into());
        let order = Order {
            key: Key::new(&format!("capture-{id:x}")).expect("it is a fit key"),
            action: Action::Capture(Capture {
                hold,
                position,
                amount,
            }),
            give_up_at: self.time(device) + Duration::from_hours(1),
        };
        device
            .wallet
            .order(self.headers.keyring(), order)
            .expect("the key is new, or has this order");
    }
}
