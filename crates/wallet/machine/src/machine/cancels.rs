//! Which attempts carry a cancel's void, so that a later run knows one for its own.
//!
//! Any other void may be older than a new try. A run that made another void instead would end the
//! tries that were begun after the cancel.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Intent, IntentId};

use super::{Change, Core, work::Step};
use crate::Key;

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
