//! The gateway's own copy of every account's nonce and commitment, from a snapshot and the feed.

use std::hint::black_box;

use foldhash::HashMap;
use tally_api::AccountRow;
use tally_protocol::{AccountId, EMPTY_COMMITMENT, Hash};

/// One table of millions would stop the gateway for a tenth of a second whenever it grew.
const TABLES: usize = 256;
/// Rows that are looked up side by side before they are changed.
const FETCHED: usize = 64;

/// The half of an account's id that the feed carries.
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
    pub const UNOPENED: Self = Self::new(0, &EMPTY_COMMITMENT.0);

    const fn new(nonce: u64, commitment: &[u8]) -> Self {
        Self {
            nonce,
            commitment: *commitment.first_chunk().expect("a row has 16 bytes of it"),
        }
    }

    pub fn has(&self, commitment: &Hash) -> bool {
        commitment.0.starts_with(&self.commitment)
    }
}

/// Nonces only rise, so rows from any source merge by taking the highest. A row is exact if it was
/// true at some block from `since` on, because the feed has brought every change after that.
pub(crate) struct Accounts {
    tables: Vec<HashMap<AccountKey, State>>,
    since: u64,
    /// No row is from a later block.
    newest: u64,
    is_whole: bool,
}

impl Accounts {
    /// The feed brings every change after block `since`.
    pub fn new(since: u64) -> Self {
        Self {
            tables: vec![HashMap::default(); TABLES],
            since,
            newest: since,
            is_whole: false,
        }
    }

    pub fn len(&self) -> usize {
        self.tables.iter().map(HashMap::len).sum()
    }

    pub fn newest(&self) -> u64 {
        self.newest
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub fn set_whole(&mut self) {
        self.is_whole = true;
    }

    /// `None` if only a replica can tell.
    pub fn get(&self, account: &AccountKey) -> Option<State> {
        let state = self.tables[usize::from(account[0])].get(account).copied();
        state.or(self.is_whole.then_some(State::UNOPENED))
    }

    /// Takes rows that were true at block `height`. False if that is too old to build on.
    #[must_use]
    pub fn merge(&mut self, height: u64, rows: &[AccountRow]) -> bool {
        if height < self.since {
            return false;
        }
        self.newest = self.newest.max(height);
        for (index, row) in rows.iter().enumerate() {
            if index.is_multiple_of(FETCHED) {
                for row in rows[index..].iter().take(FETCHED) {
                    black_box(self.get(&row.account));
                }
            }
            let state = State::new(row.nonce(), &row.commitment);
            let table = &mut self.tables[usize::from(row.account[0])];
            let known = table.entry(row.account).or_insert(state);
            if known.nonce < state.nonce {
                *known = state;
            }
        }
        true
    }
}
