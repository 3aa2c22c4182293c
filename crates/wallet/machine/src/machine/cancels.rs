//! Which attempts carry a cancel's void, so that a later run knows one for its own.
//!
//! Any other void may be older than a new try. A run that made another void instead would end the
//! tries that were begun after the cancel.

use std::{collections::BTreeSet, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Intent, IntentId, OrderKeys};

use super::{Change, Core, Limit, chain::Attempt, orders::Orders, work::Step};
use crate::{Key, keys::derive};

/// An attempt that was built after the last cancel of each of these keys, and voids them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentCancel {
    pub attempt: IntentId,
    pub nonce: u64,
    pub keys: Vec<Key>,
}

#[derive(Clone, Default)]
pub(super) struct Cancels {
    pub sent: Vec<SentCancel>,
    is_unsaved: bool,
}

impl Core {
    /// Those that the attempt carries out, or else cancels. A change of keys names none, since it may end any payment.
    pub fn order_keys(&self, attempt: &Attempt, orders: &Orders) -> Option<OrderKeys> {
        let secret = self.keys.record_secret(self.progress.generation);
        let add =
            |all: OrderKeys, key: &Key| all.with(derive(&secret, "order", key.as_str().as_bytes()));
        match attempt.is_cancel {
            Some(true) if !attempt.keys.is_empty() => None,
            Some(true) => {
                // One key finds a list's transaction, and dozens would match any other payment too.
                let mut lists = BTreeSet::new();
                let cancelled = orders.doomed().filter(|it| it.is_called_off());
                let named = cancelled.filter(|it| {
                    it.limit != Limit::Withdrawn || it.list.is_none_or(|list| lists.insert(list))
                });
                Some(named.map(|it| &it.order.key).fold(OrderKeys::NONE, add))
            }
            _ => Some(attempt.keys.iter().fold(OrderKeys::NONE, add)),
        }
    }

    /// `key` is cancelled anew, so no void that is built already will do.
    pub fn forget_cancels_of(&mut self, key: &Key) {
        let Some(Cancels { sent, is_unsaved }) = self.cancels() else {
            return;
        };
        for it in sent {
            *is_unsaved |= it.keys.extract_if(.., |it| it == key).count() > 0;
        }
    }

    /// The keys whose cancel this committed transaction answers. Its rivals can commit no more.
    pub fn take_cancels(&mut self, intent: &Intent) -> Vec<Key> {
        let Some(Cancels { sent, is_unsaved }) = self.cancels() else {
            return Vec::new();
        };
        let ended = sent.extract_if(.., |it| it.nonce <= intent.nonce());
        let ended = ended.inspect(|_| *is_unsaved = true);
        ended
            .filter(|it| it.attempt == intent.id())
            .flat_map(|it| it.keys)
            .collect()
    }

    pub fn unsaved_cancels(&mut self) -> Option<Change> {
        let cancels = self.cancels()?;
        mem::take(&mut cancels.is_unsaved).then(|| Change::Cancels(cancels.sent.clone()))
    }

    fn cancels(&mut self) -> Option<&mut Cancels> {
        Some(&mut self.watched.as_mut()?.cancels)
    }
}

impl Step<'_> {
    /// The attempt `intent`, which was just built, has these `voids`.
    pub fn note_cancels(&mut self, intent: &Intent, voids: &[Key]) {
        let is_cancelled = |key: &&Key| {
            self.work
                .orders
                .get(key)
                .is_some_and(|it| it.awaits_own_void)
        };
        let keys = Vec::from_iter(voids.iter().filter(is_cancelled).cloned());
        if !keys.is_empty() {
            let cancels = &mut self.core.watched.get_or_insert_default().cancels;
            let (attempt, nonce) = (intent.id(), intent.nonce());
            cancels.sent.push(SentCancel {
                attempt,
                nonce,
                keys,
            });
            cancels.is_unsaved = true;
        }
    }
}
