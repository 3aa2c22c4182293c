//! The keys of a benchmark's wallets, which all come from one secret.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tally_cluster::{Funded, Operator};
use tally_node::Secret;
use tally_protocol::{Namespace, SigningKey};
use tally_wallet::Seed;

use crate::workload::WalletId;

/// More than the longest run can take from one wallet, and a billion of them fit in the supply.
const OPENING_BALANCE: u64 = 18_000_000_000;
const KEY_FILE: &str = "bench.key";

#[derive(Clone)]
pub struct Accounts {
    secret: Secret,
    /// The funded account that is wallet 0.
    first: u64,
}

impl Accounts {
    pub fn generate() -> Self {
        Self {
            secret: Secret::generate(),
            first: 0,
        }
    }

    /// For a network's genesis.
    pub fn funded(&self, count: u64) -> Funded {
        let accounts = self.clone();
        Funded::new(count, OPENING_BALANCE, move |account| {
            Seed::from_bytes(accounts.derive("bench wallet", account)).first_owner()
        })
    }

    /// Leaves the secret with the operator's, for `tally bench --cluster`.
    pub fn save(&self, operator: &Operator) -> Result<()> {
        self.secret.write(&path(operator))
    }

    pub(crate) fn load(operator: &Operator, first: u64) -> Result<Self> {
        let secret = Secret::read(&path(operator))
            .context("this network funds no wallets for a benchmark: make it with `tally init --bench-wallets N`")?;
        Ok(Self { secret, first })
    }

    pub(crate) fn seed(&self, wallet: WalletId) -> Seed {
        Seed::from_bytes(self.derive("bench wallet", self.first + u64::from(wallet)))
    }

    pub(crate) fn device_key(&self, wallet: WalletId) -> SigningKey {
        SigningKey::from_seed(&self.derive("bench device", self.first + u64::from(wallet)))
    }

    fn derive(&self, purpose: &str, account: u64) -> [u8; 32] {
        Namespace::WalletKey
            .hash(&(*self.secret, purpose, account))
            .0
    }
}

fn path(operator: &Operator) -> PathBuf {
    operator.folder().secret_path(KEY_FILE)
}
