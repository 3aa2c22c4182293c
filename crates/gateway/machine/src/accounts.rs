//! The nonce and commitment of each watched account, exact at the tip.

use foldhash::HashMap;
use tally_api::AccountRow;
use tally_protocol::{AccountId, Hash};

/// The half of an account's id that rows and watches carry.
pub(crate) type AccountKey = [u8; 16];

pub(crate) fn key_of(account: &AccountId) -> AccountKey {
    *account.0.first_chunk().expect("16 is below 32")
}

/// Matching 8 bytes of one account's commitment takes 2^64 hashes, and wins one wasted proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct State {
    pub nonce: u64,
    commitment: [u8; 8],
}

impl State {
    fn of(row: &AccountRow) -> Self {
        Self {
            nonce: row.nonce(),
            commitment: *row
                .commitment
                .first_chunk()
                .expect("a row has 16 bytes of it"),
        }
    }

    pub fn has(&self, commitment: &Hash) -> bool {
        commitment.0.starts_with(&self.commitment)
    }
}

/// An account is here from its first row until its watch ends, and every block between is complete for it.
#[derive(Default)]
pub(crate) struct Accounts(HashMap<AccountKey, State>);

impl Accounts {
    /// `None` means unknown. An account that is not open has nonce 0.
    pub fn get(&self, account: &AccountKey) -> Option<State> {
        self.0.get(account).copied()
    }

    /// `row` holds at the tip, and the account's watch is in force from there on.
    pub fn start(&mut self, row: &AccountRow) {
        self.0.insert(row.account, State::of(row));
    }

    /// `rows` are the new tip's, in order. They start no account, since its watch may have ended.
    pub fn apply(&mut self, rows: &[AccountRow]) {
        for row in rows {
            if let Some(state) = self.0.get_mut(&row.account) {
                *state = State::of(row);
            }
        }
    }

    pub fn end(&mut self, account: &AccountKey) {
        self.0.remove(account);
    }
}
