//! Reads a ruled account's record.
//!
//! The kernel wrote its first part. The annex, which names the orders, is the word of whichever key made
//! the transaction, and that may be a stolen one. So it counts only if it agrees with the rest.

use std::collections::HashSet;

use tally_kernel::{CheckedRecord, RuledRecord, SealingSecret};
use tally_protocol::{Hash, Intent, Supply};

use super::{Envelope, Record, extension::MARK};
use crate::{Action, Capture, Generation, Governance, Key, Keys, governance::split_annex};

impl Envelope {
    pub(super) fn open_ruled(
        keys: &Keys,
        generation: Generation,
        intent: &Intent,
    ) -> Option<(Self, Record)> {
        let (annex, _) = split_annex(RuledRecord::split(intent.record())?.annex);
        let secret = SealingSecret::new(&keys.sealing_secret(generation));
        let checked = CheckedRecord::open(&secret, intent)?;
        let nonce = annex.first_chunk().copied().unwrap_or_default();
        let envelope = Self::new(keys, generation, nonce);
        let told = envelope.decrypt(annex);
        let told = told.and_then(|it| Record::read(&it, intent, Some(&checked)).ok());
        let told = told.filter(|it| envelope.is_truthful(keys, it, &checked, intent));
        let mut record = told.unwrap_or_else(|| unexplained(&checked, intent));
        // No order may pass for one that a reader makes up.
        for (place, (key, action)) in record.orders.iter_mut().enumerate() {
            if key.is_made_up() && *action != Action::Rotate {
                *key = Key::made_up(&format!("order-{place}"), intent);
            }
        }
        (record.balance, record.consumed) = (checked.balance, checked.consumed.clone());
        if checked.fee > 0 {
            record
                .orders
                .push((Key::made_up("fee", intent), Action::Fee(checked.fee)));
        }
        record.checked = Some(checked.into());
        Some((envelope, record))
    }

    fn is_truthful(
        &self,
        keys: &Keys,
        annex: &Record,
        checked: &CheckedRecord,
        intent: &Intent,
    ) -> bool {
        let notes = self.notes(keys, annex);
        let made = intent.outputs().map(|it| it.commitment).take(notes.len());
        let orders = || annex.orders.iter().filter(|it| it.1 != Action::Rotate);
        let cost: u128 = orders().map(|(_, action)| u128::from(action.cost())).sum();
        let mints = orders()
            .filter(|it| matches!(it.1, Action::Mint(_)))
            .count();
        let mut seen = HashSet::new();
        let is_borne_out = |action: &Action| match action {
            Action::Govern(Governance::Veto) => checked.counters.recovery.is_none(),
            Action::Govern(Governance::StartRecovery) => checked.role.is_none(),
            _ => true,
        };
        let captures = orders().filter_map(|(_, action)| action.capture());
        made.eq(notes.iter().map(|(_, note, _)| note.commitment()))
            && notes.iter().map(|(place, ..)| *place).eq(0..notes.len())
            && captures
                .map(|it| (it.position, it.amount))
                .eq(checked.taken.iter().copied())
            && cost == checked.sent.into()
            && mints == usize::from(matches!(intent.supply(), Supply::Mint(_)))
            && orders().all(|(_, action)| is_borne_out(action))
            && orders().all(|(key, _)| seen.insert(key))
    }
}

/// Enough for the books to add up.
fn unexplained(checked: &CheckedRecord, intent: &Intent) -> Record {
    let mut record = Record::default();
    if let Supply::Mint(amount) = intent.supply() {
        record
            .orders
            .push((Key::made_up("mint", intent), Action::Mint(amount)));
    }
    for &(position, amount) in &checked.taken {
        let capture = Capture {
            hold: Hash::ZERO,
            position,
            amount,
        };
        record.orders.push((
            Key::made_up(&format!("hold-{position}"), intent),
            Action::Capture(capture),
        ));
    }
    if checked.sent > 0 {
        record.orders.push((
            Key::made_up("sent", intent),
            Action::Unexplained(checked.sent),
        ));
    }
    record
}

impl Key {
    fn made_up(what: &str, intent: &Intent) -> Self {
        Self::new(&format!("{MARK}{what}-{}", intent.nonce())).expect("it is short and plain")
    }

    /// It names something that a transaction did and nobody ordered, and means nothing to a user.
    pub fn is_made_up(&self) -> bool {
        self.as_str().starts_with(MARK)
    }
}
