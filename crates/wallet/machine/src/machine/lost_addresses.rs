//! Tries the addresses of rotations that the chain may have lost on the notes that no key opens.
//!
//! That takes a core about 0.2 s for each note and epoch, and anyone can send unreadable notes. So it is
//! rationed, and the caller comes back with the notes that were left: see [`Wallet::has_searched`].

use std::{collections::BTreeSet, time::Duration};

use tally_api::LedgerNote;
use tally_kernel::{Note, SealingSecret};

use super::{Change, Core, Wallet, mailbox::open, work::Step};
use crate::{OrderError, Seed, Time};

/// A wallet makes one fruitless search in this time, after a first few.
const SEARCH_EVERY: Duration = Duration::from_secs(10);
const SEARCHES_AT_ONCE: u32 = 64;

#[derive(Clone, Default)]
pub(super) struct Searches {
    /// Each fruitless search moves this on.
    paid_until: Time,
    /// The positions of their notes.
    fruitless: BTreeSet<u64>,
    /// The positions of the notes that the ration left while the seed was lent.
    await_the_seed: BTreeSet<u64>,
}

impl Searches {
    pub fn start_again(&mut self) {
        self.fruitless.clear();
    }
}

impl Core {
    /// 0 if no rotation can have been lost, or the device can derive none.
    fn epochs_to_search(&self) -> u32 {
        match self.progress.restored_ms {
            0 => 0,
            _ => self.keys.epochs_to_search(self.progress.epoch()),
        }
    }
}

impl Wallet {
    /// Whether all was tried on the unreadable note at `position`. If not, give it to
    /// [`take_missed`](Self::take_missed) again later.
    pub fn has_searched(&self, position: u64) -> bool {
        let searches = self.work.as_ref().map(|it| &it.mailbox.searches);
        self.core.epochs_to_search() == 0
            || searches.is_some_and(|it| it.fruitless.contains(&position))
    }

    /// The positions of the unreadable notes for which there was no time while the seed was lent. Some
    /// addresses are found only with the seed, so give each note to [`try_seed_on`](Self::try_seed_on).
    pub fn notes_that_await_the_seed(&self) -> Vec<u64> {
        let left = self
            .work
            .iter()
            .flat_map(|it| &it.mailbox.searches.await_the_seed);
        left.copied().filter(|at| !self.has_searched(*at)).collect()
    }

    /// Keeps the keys of those addresses that open one of `notes`, and says whether there was one. It is
    /// not rationed. Then give the notes to [`take_missed`](Self::take_missed).
    pub fn try_seed_on(&mut self, seed: &Seed, notes: Vec<LedgerNote>) -> Result<bool, OrderError> {
        self.lend_seed(seed)?;
        let (account, epoch) = (self.account(), self.core.progress.epoch());
        let opens = move |secret: &SealingSecret| {
            notes.iter().any(|it| open(secret, &account, it).is_some())
        };
        Ok(self.core.keys.find_addresses_of_the_seed(epoch, opens))
    }
}

impl Step<'_> {
    /// Fills in those of `notes` that are sealed to a lost address. It tries the places in `order`, a few
    /// at first, since one key often opens many.
    pub fn search_lost_addresses(
        &mut self,
        (listed, positions): (&[LedgerNote], &[u64]),
        notes: &mut Vec<Option<Note>>,
        order: impl Iterator<Item = usize> + Clone,
    ) {
        let (epochs, account) = (self.core.epochs_to_search(), self.core.keys.account());
        let mut size = epochs.min(1);
        while size > 0 {
            let searches = &self.work.mailbox.searches;
            let paid_until = searches.paid_until.max(self.now);
            let owed = (paid_until - self.now)
                .div_duration_f32(SEARCH_EVERY)
                .ceil() as u32;
            let allowed = SEARCHES_AT_ONCE.saturating_sub(owed).div_ceil(epochs);
            let is_left =
                |at: &usize| notes[*at].is_none() && !searches.fruitless.contains(&positions[*at]);
            let mut places = Vec::from_iter(
                order
                    .clone()
                    .filter(is_left)
                    .take(size.min(allowed) as usize),
            );
            if places.is_empty() {
                break;
            }
            let unread = Vec::from_iter(places.iter().map(|at| listed[*at].clone()));
            let opens = move |secret: &SealingSecret| {
                unread.iter().any(|it| open(secret, &account, it).is_some())
            };
            if self
                .core
                .keys
                .find_lost_addresses(self.core.progress.epoch(), opens)
            {
                self.save(Change::Keys(self.core.keys.without_seed()));
                *notes = self.unseal_with_known_keys(listed);
            }
            places.retain(|at| notes[*at].is_none());
            let searches = &mut self.work.mailbox.searches;
            searches.paid_until = paid_until + SEARCH_EVERY * epochs * places.len() as u32;
            searches
                .fruitless
                .extend(places.iter().map(|at| positions[*at]));
            size = size.saturating_mul(4);
        }
        if epochs > 0 && self.core.keys.are_lent() {
            let unread = order
                .filter(|at| notes[*at].is_none())
                .map(|at| positions[at]);
            self.work.mailbox.searches.await_the_seed.extend(unread);
        }
        // A note of nothing is read and not kept, and no other key would make more of it.
        let empty = (0..notes.len())
            .filter(|at| epochs > 0 && notes[*at].as_ref().is_some_and(|it| it.amount == 0));
        self.work
            .mailbox
            .searches
            .fruitless
            .extend(empty.map(|at| positions[at]));
    }
}
