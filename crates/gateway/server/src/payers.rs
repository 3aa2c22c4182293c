//! The accounts that have sent a transaction lately, as a set that all doors use with no lock.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tally_protocol::AccountId;

/// Many times the payers that one gateway sees within a payment's deadline.
const PLACES: usize = 1 << 22;

/// An account takes the place of an earlier one. A mistake only changes who is refused first.
pub(crate) struct Payers(Box<[AtomicU32]>);

impl Default for Payers {
    fn default() -> Self {
        Self((0..PLACES).map(|_| AtomicU32::new(0)).collect())
    }
}

impl Payers {
    pub fn insert(&self, account: &AccountId) {
        let (place, mark) = self.find(account);
        place.store(mark, Relaxed);
    }

    pub fn contains(&self, account: &AccountId) -> bool {
        let (place, mark) = self.find(account);
        place.load(Relaxed) == mark
    }

    /// An id is a hash.
    fn find(&self, account: &AccountId) -> (&AtomicU32, u32) {
        let id = u64::from_le_bytes(*account.0.first_chunk().expect("8 is below 32"));
        (&self.0[id as usize % PLACES], (id >> 32) as u32)
    }
}
