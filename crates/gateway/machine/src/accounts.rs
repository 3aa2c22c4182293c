//! The gateway's own copy of every account's nonce and commitment, from a snapshot and the feed.

use std::hint::black_box;

use foldhash::HashMap;
use rayon::prelude::*;
use tally_api::AccountRow;
use tally_protocol::{AccountId, EMPTY_COMMITMENT, Hash};

use crate::limits::ROWS_ON_ONE_CORE;

/// One table of millions would stop the gateway for a tenth of a second whenever it grew. With 200
/// million accounts, each of these has 50,000.
const TABLES: usize = 1 << 12;
/// Rows that are looked up side by side before they are changed.
const FETCHED: usize = 64;
/// Each core reads all of a block's rows to find its own, so more would gain little.
const MOST_CORES: usize = 8;

/// The half of an account's id that the feed carries.
pub(crate) type AccountKey = [u8; 16];

pub(crate) fn key_of(account: &AccountId) -> AccountKey {
    *account.0.first_chunk().expect("16 is below 32")
}

/// A page of the snapshot fills one or two tables, so they do not all grow at once.
fn table_of(account: &AccountKey) -> usize {
    usize::from(u16::from_be_bytes([account[0], account[1]])) / ((1 << 16) / TABLES)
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
    /// The snapshot has brought every account below this. `None` once it has brought all.
    unloaded_from: Option<AccountKey>,
}

impl Accounts {
    /// The feed brings every change after block `since`.
    pub fn new(since: u64) -> Self {
        Self {
            tables: vec![HashMap::default(); TABLES],
            since,
            newest: since,
            unloaded_from: Some([0; 16]),
        }
    }

    pub fn len(&self) -> usize {
        self.tables.iter().map(HashMap::len).sum()
    }

    pub fn newest(&self) -> u64 {
        self.newest
    }

    pub fn is_whole(&self) -> bool {
        self.unloaded_from.is_none()
    }

    pub fn unloaded_from(&self) -> Option<AccountKey> {
        self.unloaded_from
    }

    pub fn set_whole(&mut self) {
        self.unloaded_from = None;
    }

    /// `None` if only a replica can tell.
    pub fn get(&self, account: &AccountKey) -> Option<State> {
        let state = self.tables[table_of(account)].get(account).copied();
        let is_loaded = self.unloaded_from.is_none_or(|from| *account < from);
        state.or(is_loaded.then_some(State::UNOPENED))
    }

    /// As [`Self::merge`], for the next page of a snapshot that began at or below
    /// [`Self::unloaded_from`].
    #[must_use]
    pub fn load(&mut self, height: u64, rows: &[AccountRow]) -> bool {
        let is_taken = rows.is_sorted_by_key(|row| row.account) && self.merge(height, rows);
        if let (true, Some(from), Some(last)) = (is_taken, &mut self.unloaded_from, rows.last()) {
            *from = last.account.max(*from);
        }
        is_taken
    }

    /// Takes rows that were true at block `height`. False if that is too old to build on.
    #[must_use]
    pub fn merge(&mut self, height: u64, rows: &[AccountRow]) -> bool {
        if height < self.since {
            return false;
        }
        self.newest = self.newest.max(height);
        if rows.len() < ROWS_ON_ONE_CORE {
            merge_into(&mut self.tables, 0, rows.iter());
            return true;
        }
        let each = TABLES.div_ceil(rayon::current_num_threads().min(MOST_CORES));
        (self.tables.par_chunks_mut(each).enumerate()).for_each(|(part, tables)| {
            let rows = (rows.iter()).filter(|row| table_of(&row.account) / each == part);
            merge_into(tables, part * each, rows);
        });
        true
    }
}

/// `tables` begin with the one numbered `first`.
fn merge_into<'a>(
    tables: &mut [HashMap<AccountKey, State>],
    first: usize,
    rows: impl Iterator<Item = &'a AccountRow>,
) {
    let table_of = |row: &AccountRow| table_of(&row.account) - first;
    for rows in rows.collect::<Vec<_>>().chunks(FETCHED) {
        for row in rows {
            black_box(tables[table_of(row)].get(&row.account).copied());
        }
        for row in rows {
            let state = State::new(row.nonce(), &row.commitment);
            let known = tables[table_of(row)].entry(row.account).or_insert(state);
            if known.nonce < state.nonce {
                *known = state;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::Namespace;

    use super::*;

    #[test]
    fn a_missing_row_means_unopened_only_where_the_snapshot_has_loaded() {
        let row = |byte| AccountRow::new(&AccountId([byte; 32]), 1, &Hash([1; 32]));
        let mut accounts = Accounts::new(5);
        assert!(!accounts.load(4, &[row(9)]) && !accounts.load(5, &[row(9), row(8)]));
        assert_eq!(accounts.get(&[3; 16]), None);
        assert!(accounts.load(5, &[row(2), row(4)]));
        // A replica of release 0.4.0 begins again at the start.
        assert!(accounts.load(6, &[row(2)]));
        assert_eq!(accounts.unloaded_from(), Some([4; 16]));
        assert_eq!(accounts.get(&[3; 16]), Some(State::UNOPENED));
        assert_eq!(accounts.get(&[5; 16]), None);
        accounts.set_whole();
        assert_eq!(accounts.get(&[5; 16]), Some(State::UNOPENED));
    }

    #[test]
    fn a_block_that_is_shared_among_cores_leaves_each_account_at_its_highest_nonce() {
        let id = |index: usize| AccountId(Namespace::AccountId.hash(&(index as u32)).0);
        let row = |nonce| move |index| AccountRow::new(&id(index), nonce, &Hash([nonce as u8; 32]));
        let rows = [2, 3, 1].map(|nonce| (0..ROWS_ON_ONE_CORE).map(row(nonce)));
        let mut accounts = Accounts::new(0);
        assert!(accounts.merge(1, &Vec::from_iter(rows.into_iter().flatten())));
        assert_eq!(accounts.len(), ROWS_ON_ONE_CORE);
        let highest = Some(State::new(3, &[3; 32]));
        assert!((0..ROWS_ON_ONE_CORE).all(|index| accounts.get(&key_of(&id(index))) == highest));
    }
}
