//! The keys of a benchmark's wallets, which all come from one secret.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tally_cluster::{Funded, Operator};
use tally_node::Secret;
use tally_protocol::{Namespace, PublicKey, SigningKey};
use tally_wallet_machine::{Keys, Seed};

use crate::workload::WalletId;

/// More than the longest run can take from one wallet, and a billion of them fit in the supply.
const OPENING_BALANCE: u64 = 18_000_000_000;
/// Enough to notice an earlier run that used one wallet in a hundred.
const WALLETS_SAMPLED: usize = 1000;
const KEY_FILE: &str = "bench.key";

#[derive(Clone)]
pub struct Accounts {
    secret: Secret,
    /// The funded account that is wallet 0.
    first: u64,
    /// No earlier note is for any of the wallets.
    pub(crate) first_note: u64,
}

impl Accounts {
    pub fn generate() -> Self {
        Self {
            secret: Secret::generate(),
            first: 0,
            first_note: 0,
        }
    }

    /// For a network's genesis.
    pub fn funded(&self, count: u64) -> Funded {
        self.funded_with_idle(count, 0)
    }

    /// The idle accounts have no owner, which spares working out their keys.
    pub fn funded_with_idle(&self, count: u64, idle: u64) -> Funded {
        let accounts = self.clone();
        Funded::new(count + idle, OPENING_BALANCE, move |account| {
            let bytes = accounts.derive("bench wallet", account);
            if account < count {
                Seed::from_bytes(bytes).first_owner()
            } else {
                PublicKey(bytes)
            }
        })
    }

    /// Leaves the secret with the operator's, for `tally bench --cluster`.
    pub fn save(&self, operator: &Operator) -> Result<()> {
        self.secret.write(&path(operator))
    }

    pub(crate) fn load(operator: &Operator, first: u64) -> Result<Self> {
        let secret = Secret::read(&path(operator))
            .context("this network funds no wallets for a benchmark: make it with `tally init --bench-wallets N`")?;
        Ok(Self {
            secret,
            first,
            first_note: 0,
        })
    }

    /// Refuses wallets that an earlier run has used. It asks only about the first few.
    pub(crate) async fn ensure_unused(
        &self,
        operator: &Operator,
        wallets: impl Iterator<Item = WalletId>,
    ) -> Result<()> {
        let (reader, network) = (operator.reader()?, operator.genesis().network());
        let check = async |wallet| {
            let account = Keys::new(&self.seed(wallet), &network).account();
            let (_, leaf) = reader.account(account).await?;
            ensure!(
                leaf.is_none_or(|leaf| leaf.nonce == 0),
                "an earlier run has used wallet {wallet}: pass over its accounts with --skip-wallets"
            );
            Ok(())
        };
        try_join_all(wallets.take(WALLETS_SAMPLED).map(check))
            .await
            .map(drop)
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
