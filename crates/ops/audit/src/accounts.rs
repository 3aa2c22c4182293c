//! Every account's nonce and commitment, in 20 bytes and with none of the ledger's code.
//!
//! Both the id and the state are kept as hashes under a key that is drawn for each audit, so nobody
//! can aim at a collision. A broken chain then passes with a chance of 2^-64, and two of 200 million
//! accounts are taken for one with a chance of 2^-50.

use foldhash::HashMap;
use rayon::prelude::*;
use tally_protocol::{AccountId, EMPTY_COMMITMENT, FundedAccount, Hash};

/// An account's table, and its key there.
type Place = (u8, [u8; 12]);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct State([u8; 8]);

pub(crate) struct Accounts {
    key: [u8; 32],
    /// A table that grows needs its old memory and its new at once, so there are many.
    tables: Vec<HashMap<[u8; 12], State>>,
    pub unopened: State,
}

impl Accounts {
    pub fn of(funded: &[FundedAccount]) -> Self {
        let mut accounts = Self {
            key: rand::random(),
            tables: vec![HashMap::default(); 1 << u8::BITS],
            unopened: State([0; 8]),
        };
        accounts.unopened = accounts.state(0, &EMPTY_COMMITMENT);
        accounts.fund(funded);
        accounts
    }

    pub fn fund(&mut self, funded: &[FundedAccount]) {
        for rows in funded.chunks(1 << 16) {
            let hash =
                |row: &FundedAccount| (self.place(&row.account), self.state(0, &row.commitment));
            for ((table, key), state) in rows.par_iter().map(hash).collect::<Vec<_>>() {
                self.tables[usize::from(table)].insert(key, state);
            }
        }
    }

    pub fn count(&self) -> u64 {
        self.tables.iter().map(|it| it.len() as u64).sum()
    }

    pub fn state(&self, nonce: u64, commitment: &Hash) -> State {
        let mut both = [0; 40];
        both[..8].copy_from_slice(&nonce.to_le_bytes());
        both[8..].copy_from_slice(&commitment.0);
        State(
            blake3::keyed_hash(&self.key, &both)
                .as_bytes()
                .as_chunks()
                .0[0],
        )
    }

    /// Returns the state that the account had.
    pub fn replace(&mut self, account: &AccountId, new: State) -> State {
        let (table, key) = self.place(account);
        let old = self.tables[usize::from(table)].insert(key, new);
        old.unwrap_or(self.unopened)
    }

    fn place(&self, account: &AccountId) -> Place {
        let hash = *blake3::keyed_hash(&self.key, &account.0).as_bytes();
        (hash[31], hash.as_chunks().0[0])
    }
}
