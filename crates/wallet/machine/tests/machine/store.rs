//! The least that a wallet's file must do with its changes. A restart loads nothing else.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tally_wallet_machine::{
    Change, HeldNote, Key, Keys, OpenOrder, Progress, Saved, SentCancel, Succession,
};

#[derive(Clone)]
pub struct Store {
    keys: Keys,
    progress: Progress,
    succession: Succession,
    /// With their order of arrival.
    orders: BTreeMap<Key, (u64, OpenOrder)>,
    cancels: Vec<SentCancel>,
    undated: Vec<Arc<HeldNote>>,
    changes: u64,
    notes: BTreeMap<u64, Arc<HeldNote>>,
    consumed: BTreeSet<u64>,
    /// The holds whose change it has.
    changed: BTreeSet<u64>,
    /// Those that have been consumed too.
    pub history: BTreeMap<u64, Arc<HeldNote>>,
    pub paid: BTreeSet<Key>,
    pub voided: BTreeSet<Key>,
    /// Paid in blocks that the chain has lost.
    pub lost: BTreeSet<Key>,
    /// The size of each save of evidence, as text.
    pub evidence_sizes: Vec<usize>,
}

impl Store {
    pub fn new(saved: Saved) -> Self {
        let mut store = Self {
            keys: saved.keys,
            progress: saved.progress,
            succession: saved.succession,
            orders: BTreeMap::new(),
            cancels: saved.cancels,
            undated: saved.undated,
            changes: 0,
            notes: saved
                .notes
                .into_iter()
                .map(|it| (it.position, it))
                .collect(),
            consumed: saved.consumed_ahead.into_iter().collect(),
            changed: BTreeSet::new(),
            history: BTreeMap::new(),
            paid: BTreeSet::new(),
            voided: BTreeSet::new(),
            lost: BTreeSet::new(),
            evidence_sizes: Vec::new(),
        };
        saved
            .orders
            .into_iter()
            .for_each(|it| store.apply(Change::Ordered(it)));
        store
    }

    pub fn apply(&mut self, change: Change) {
        self.changes += 1;
        if let Change::Note(held) = &change {
            self.history.insert(held.position, held.clone());
            self.changed.extend(held.note.change_of());
        }
        match change {
            Change::Keys(keys) => self.keys = keys,
            Change::Progress(progress) => self.progress = progress,
            Change::Succession(succession) => self.succession = succession,
            Change::Ordered(open) => {
                let place = self
                    .orders
                    .get(&open.order.key)
                    .map_or(self.changes, |it| it.0);
                self.orders.insert(open.order.key.clone(), (place, open));
            }
            Change::Failed(order, _) => _ = self.orders.remove(&order.key),
            Change::Undated(notes) => self.undated = notes,
            Change::Cancels(sent) => self.cancels = sent,
            Change::Settled(settled) => {
                for done in &settled.orders {
                    self.orders.remove(&done.key);
                    assert!(
                        self.paid.insert(done.key.clone()),
                        "{} was paid twice",
                        done.key
                    );
                }
                self.voided.extend(settled.voided.iter().cloned());
                for position in &settled.consumed {
                    self.notes.remove(position);
                    self.consumed.insert(*position);
                }
            }
            Change::Note(held)
                if held.note.amount == 0 || self.consumed.contains(&held.position) => {}
            Change::Note(held) if self.changed.contains(&held.position) => {}
            Change::HoldExpired(_) => {}
            Change::Evidence(..) => self.evidence_sizes.push(format!("{change:?}").len()),
            Change::Note(held) => _ = self.notes.insert(held.position, held),
            Change::NoteLost(position) => _ = self.notes.remove(&position),
            Change::StartOver => {
                self.lost.append(&mut self.paid);
                (self.notes, self.consumed, self.changed) = Default::default();
            }
            Change::Reread => self.lost.retain(|key| !self.paid.contains(key)),
        }
    }

    pub fn saved(&self) -> Saved {
        let mut orders: Vec<_> = self.orders.values().cloned().collect();
        orders.sort_by_key(|(place, _)| *place);
        Saved {
            keys: self.keys.clone(),
            progress: self.progress.clone(),
            succession: self.succession.clone(),
            orders: orders.into_iter().map(|(_, open)| open).collect(),
            cancels: self.cancels.clone(),
            undated: self.undated.clone(),
            notes: self.notes.values().cloned().collect(),
            consumed_ahead: self
                .consumed
                .range(self.progress.cursor..)
                .copied()
                .collect(),
        }
    }
}
