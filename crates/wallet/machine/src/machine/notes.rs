//! The notes that the account could consume.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tally_protocol::{AccountId, LIFETIME_BLOCKS};

use super::HeldNote;

#[derive(Clone)]
pub(super) struct Entry {
    pub held: Arc<HeldNote>,
    /// Worth a transaction of its own. Any other safe note only rides along in a payment.
    pub due: bool,
    /// Proved spent at this height. By whom is known once the account is read up to there.
    pub spent_at: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// Nobody else can consume it while a transaction built now lives.
    Safe,
    /// Sender and recipient may race for it.
    Contested,
    /// Sent by this account, and reclaimable from this height on.
    Locked(u64),
    Spent,
}

impl Entry {
    pub fn is_incoming(&self, account: &AccountId) -> bool {
        self.held.note.recipient == *account
    }

    pub fn standing(&self, account: &AccountId, height: u64) -> Standing {
        match self.held.note.reclaim {
            _ if self.spent_at.is_some() => Standing::Spent,
            None => Standing::Safe,
            Some(reclaim) if !self.is_incoming(account) && reclaim.height > height => {
                Standing::Locked(reclaim.height)
            }
            Some(reclaim) if reclaim.height >= height.saturating_add(LIFETIME_BLOCKS) => {
                Standing::Safe
            }
            Some(_) => Standing::Contested,
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Notes {
    pub by_position: BTreeMap<u64, Entry>,
    /// Consumed by another device before this one read that far in the mailbox.
    pub consumed_ahead: BTreeSet<u64>,
}

impl Notes {
    pub fn insert(&mut self, held: Arc<HeldNote>, due: bool) {
        let entry = Entry {
            held,
            due,
            spent_at: None,
        };
        self.by_position.insert(entry.held.position, entry);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.by_position.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.by_position.values_mut()
    }

    /// What the account would gain by claiming them all.
    pub fn claimable(&self, account: &AccountId) -> u64 {
        self.iter()
            .filter(|entry| entry.is_incoming(account) && entry.spent_at.is_none())
            .fold(0, |sum, entry| sum.saturating_add(entry.held.note.amount))
    }

    /// An emptied map keeps its last node, which is larger than a whole idle wallet.
    pub fn shrink(&mut self) {
        if self.by_position.is_empty() {
            self.by_position = BTreeMap::new();
        }
        if self.consumed_ahead.is_empty() {
            self.consumed_ahead = BTreeSet::new();
        }
    }
}
