//! Reads a ruled account's record.
//!
//! The kernel wrote its first part. The annex, which names the orders, is the word of whichever key made
//! the transaction, and that may be a stolen one. So it counts only if it agrees with the rest.

use std::collections::HashSet;

use tally_kernel::{
    Address, CheckedRecord, DAY_MS, Note, RuledRecord, SealingSecret, map_on_cores,
};
use tally_protocol::{ChainTime, Genesis, Hash, Intent, Supply};

use super::{Envelope, Record, extension::MARK};
use crate::{Action, Capture, Generation, Governance, Key, Keys, governance::split_annex};

/// No release has built a transaction more than an hour before its deadline, so a hold counts from no
/// earlier. This is a part of the format: a true annex that is taken for a lie lets its keys pay again.
const BUILT_BEFORE_MS: u64 = 2 * 3_600_000;
/// Nor has any counted a hold or a reclaim from this far past the deadline.
const COUNTED_PAST_MS: u64 = DAY_MS;
/// About 4 ms of sealing.
const NOTES_A_THREAD: usize = 64;

impl Envelope {
    pub(super) fn open_ruled(
        genesis: &Genesis,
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
        let told = told.filter(|it| {
            envelope.is_truthful(keys, it, &checked, intent)
                && it.dates_its_reclaims_truly(genesis, intent)
                && it.dates_its_holds_truly(intent)
        });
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
        let orders = || annex.orders.iter().filter(|it| it.1 != Action::Rotate);
        let cost: u128 = orders().map(|(_, action)| u128::from(action.cost())).sum();
        let supply_changes = orders()
            .filter(|it| matches!(it.1, Action::Mint(_) | Action::Redeem(_)))
            .count();
        let mut seen = HashSet::new();
        let is_borne_out = |action: &Action| match action {
            Action::Govern(Governance::Veto) => checked.counters.recovery.is_none(),
            Action::Govern(Governance::StartRecovery) => checked.role.is_none(),
            _ => true,
        };
        let captures = orders().filter_map(|(_, action)| action.capture());
        notes.iter().map(|(place, ..)| *place).eq(0..notes.len())
            && captures
                .map(|it| (it.position, it.amount))
                .eq(checked.taken.iter().copied())
            && cost == checked.sent.into()
            && supply_changes == usize::from(intent.supply() != Supply::Unchanged)
            && orders().all(|(_, action)| is_borne_out(action))
            && orders().all(|(key, _)| seen.insert(key))
            && are_delivered(&notes, intent)
    }
}

/// A commitment names only the payee's account, and not the key and the mailbox by which it finds the note.
fn are_delivered(notes: &[(usize, Note, Address)], intent: &Intent) -> bool {
    let sealed = map_on_cores(notes, NOTES_A_THREAD, |(_, note, to)| note.seal(to).ok());
    let made = intent.outputs().take(notes.len());
    made.map(|it| Some(it.to_owned())).eq(sealed)
}

impl Record {
    /// Each payee has the time that its order names, and the payer's turn does come.
    fn dates_its_reclaims_truly(&self, genesis: &Genesis, intent: &Intent) -> bool {
        let windows = (self.orders.iter()).filter_map(|(_, it)| it.payment()?.reclaim_after);
        windows.zip(&self.moments).all(|(blocks, moment)| {
            let window_ms = genesis.clock_of_blocks(blocks);
            let due_ms = intent.deadline().saturating_add(window_ms);
            let from_ms = moment.clock_ms(genesis);
            (window_ms == 0 || due_ms <= from_ms)
                && from_ms.saturating_sub(due_ms) <= COUNTED_PAST_MS
        })
    }

    /// Each hold counts from about the time of its transaction, on a date that the calendar has.
    fn dates_its_holds_truly(&self, intent: &Intent) -> bool {
        let deadline_ms = ChainTime::from(intent.deadline()).measured_ms();
        let about = deadline_ms.saturating_sub(BUILT_BEFORE_MS)..=deadline_ms + COUNTED_PAST_MS;
        let schedules = self.orders.iter().filter_map(|(_, action)| match action {
            Action::Hold(it) => Some(it.schedule),
            _ => None,
        });
        schedules.zip(&self.starts).all(|(schedule, start)| {
            about.contains(&start.clock_ms)
                && (schedule.holds(*start)).all(|it| it.expires_ms > start.clock_ms)
        })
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

    /// For the mint that a transaction's top-ups share. It fits in the room that one payment leaves.
    pub(crate) fn of_shared_mint(random: u64) -> Self {
        Self::new(&format!("{MARK}{random:x}")).expect("it is short and plain")
    }

    /// It names something that a transaction did and nobody ordered, and means nothing to a user.
    pub fn is_made_up(&self) -> bool {
        self.as_str().starts_with(MARK)
    }
}
