//! The nonce, commitment and reservations of each watched account, exact at the tip.

use foldhash::HashMap;
use tally_api::AccountRow;
use tally_protocol::{AccountId, AccountReservations, Hash, Reservation};

use crate::placed::{Placed, Slot};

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
pub(crate) struct Accounts {
    rows: HashMap<AccountKey, State>,
    /// Only of those that have a reservation or are contested.
    reserved: HashMap<AccountKey, AccountReservations>,
}

impl Accounts {
    /// `None` means unknown. An account that is not open has nonce 0.
    pub fn get(&self, account: &AccountKey) -> Option<State> {
        self.rows.get(account).copied()
    }

    /// `row` holds at the tip, and the account's watch is in force from there on.
    pub fn start(&mut self, row: &AccountRow) {
        self.rows.insert(row.account, State::of(row));
        self.reserved.remove(&row.account);
    }

    /// `rows` are the new tip's, in order. They start no account, since its watch may have ended.
    pub fn apply(&mut self, rows: &[AccountRow]) {
        for row in rows {
            if let Some(state) = self.rows.get_mut(&row.account) {
                *state = State::of(row);
            }
        }
    }

    pub fn end(&mut self, account: &AccountKey) {
        self.rows.remove(account);
        self.reserved.remove(account);
    }

    /// `new` holds at the tip. Returns the reservations that it replaces.
    pub fn set_reservations(&mut self, new: AccountReservations) -> Vec<Reservation> {
        let key = key_of(&new.account);
        let has_any = !new.chain.is_empty() || new.contested_until != 0;
        let old = match has_any && self.rows.contains_key(&key) {
            true => self.reserved.insert(key, new),
            false => self.reserved.remove(&key),
        };
        old.map(|it| it.chain).unwrap_or_default()
    }

    /// By rising nonce. There are none while the account has no row.
    pub fn reservations(&self, account: &AccountKey) -> &[Reservation] {
        self.reserved.get(account).map_or(&[], |it| &it.chain)
    }

    pub fn reservation(&self, (account, nonce): &Slot) -> Option<&Reservation> {
        let chain = self.reservations(account);
        chain.get(usize::try_from(nonce.checked_sub(chain.first()?.nonce)?).ok()?)
    }

    /// The reservation of this very intent.
    pub fn reserves(&self, intent: &Placed) -> Option<&Reservation> {
        (self.reservation(&intent.slot)).filter(|it| it.intent == intent.id())
    }

    pub fn reserved_id(&self, account: &AccountKey) -> Option<AccountId> {
        Some(self.reserved.get(account)?.account)
    }

    /// The ledger then grants it no reservation.
    pub fn is_contested(&self, account: &AccountKey) -> bool {
        (self.reserved.get(account)).is_some_and(|it| it.contested_until != 0)
    }
}
