//! The accounts that a new network funds in genesis.

use anyhow::{Result, ensure};
use rayon::prelude::*;
use tally_kernel::AccountState;
use tally_protocol::{FundedAccount, Funding, NetworkId, PublicKey};

/// `count` accounts, each with the same balance.
pub struct Funded {
    count: u64,
    opening_balance: u64,
    owner: Box<dyn Fn(u64) -> PublicKey + Send + Sync>,
}

impl Funded {
    /// `owner(i)` is the first owner key of account `i`. It is called from many threads.
    pub fn new(
        count: u64,
        opening_balance: u64,
        owner: impl Fn(u64) -> PublicKey + Send + Sync + 'static,
    ) -> Self {
        Self {
            count,
            opening_balance,
            owner: Box::new(owner),
        }
    }

    pub fn owners(owners: Vec<PublicKey>, opening_balance: u64) -> Self {
        Self::new(owners.len() as u64, opening_balance, move |i| {
            owners[i as usize]
        })
    }

    pub(crate) fn build(&self, network: &NetworkId) -> Result<(Funding, Vec<FundedAccount>)> {
        ensure!(
            self.opening_balance > 0,
            "a funded account needs a balance of at least 1"
        );
        let row = |i| AccountState::genesis_row(network, (self.owner)(i), self.opening_balance);
        let mut rows: Vec<FundedAccount> = (0..self.count).into_par_iter().map(row).collect();
        let funding = tally_ledger::funding(&mut rows, self.opening_balance)?;
        Ok((funding, rows))
    }
}
