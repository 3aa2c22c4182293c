//! The accounts of one run, derived from its seed.

use tally_cluster::Funded;
use tally_kernel::AccountState;
use tally_protocol::{AccountId, EMPTY_COMMITMENT, FundedAccount, Namespace, NetworkId, PublicKey};

const OPENING_BALANCE: u64 = 1_000_000;

#[derive(Clone, Copy)]
pub(crate) struct SeededAccounts {
    pub seed: u64,
    pub count: u64,
    /// If not, their ids end in the seed, which tells this run's transactions from others in a shared
    /// chain.
    pub funded: bool,
}

impl SeededAccounts {
    /// With `idle` more, which never pay.
    pub fn in_genesis(self, idle: u64) -> Funded {
        Funded::new(self.count + idle, OPENING_BALANCE, move |index| {
            self.owner(index)
        })
    }

    pub fn first_state(&self, network: &NetworkId, index: u64) -> FundedAccount {
        let mut row = AccountState::genesis_row(network, self.owner(index), OPENING_BALANCE);
        if !self.funded {
            row.account.0[24..].copy_from_slice(&self.seed.to_le_bytes());
            row.commitment = EMPTY_COMMITMENT;
        }
        row
    }

    pub fn holds(&self, account: &AccountId) -> bool {
        self.funded || account.0.ends_with(&self.seed.to_le_bytes())
    }

    /// No kernel runs, so an owner key only has to be distinct.
    fn owner(&self, index: u64) -> PublicKey {
        PublicKey(Namespace::WalletKey.hash(&(self.seed, index)).0)
    }
}
