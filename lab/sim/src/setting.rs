//! What stays fixed through one run.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tally_client::Patience;
use tally_kernel::{AccountState, SealingSecret};
use tally_proof::{Prover, Verifier};
use tally_protocol::testing::TestNetwork;
use tally_protocol::{
    FundedAccount, Genesis, Grant, HeaderChecker, Keyring, Parameters, SealingKey, SigningKey,
};
use tally_wallet_machine::{Keys, Seed};

use crate::door::datagram_secret;

/// Time since the run began.
pub type Time = Duration;

/// Unless a scene asks for more.
pub const GATEWAYS: usize = 2;
pub const DISPATCHERS: usize = 2;
/// Account 0 is the issuer, the next ones are funded, and the rest must be paid to open.
pub const ACCOUNTS: usize = 6;
pub const ISSUER: usize = 0;
pub const FUNDED: std::ops::Range<usize> = 1..4;
pub const OPENING_BALANCE: u64 = 1_000_000;

pub struct Setting {
    pub network: TestNetwork,
    pub funded: Vec<FundedAccount>,
    pub seeds: Vec<Seed>,
    pub keys: Vec<Keys>,
    pub headers: HeaderChecker,
    pub verifier: Verifier,
    pub pool_secret: SealingSecret,
    pub gateways: usize,
    pub dispatchers: usize,
    /// Each role's nodes go round the zones. With one, gateways know of none.
    pub zones: usize,
    /// Each gateway's, where some phones run the real client.
    pub datagram_keys: Vec<SealingKey>,
    /// Those clients' timing.
    pub patience: Patience,
    /// As those of 0.6.0, they mark no void, and never hear that the pool is full.
    pub has_old_wallets: bool,
    pub provers: usize,
    /// What a dispatcher may hold. The small size is a few jobs.
    pub queue_bytes: usize,
    pub resident_eras: usize,
    /// The most notes in a page of a mailbox.
    pub page_size: u32,
}

impl Setting {
    /// A `crowd` of further accounts is funded too, and so are `owners` that use no wallet.
    pub fn draw(rng: &mut impl Rng, crowd: usize, owners: &[SigningKey]) -> Result<Self> {
        let seeds = draw_seeds(rng, crowd);
        let (replicas, era_size) = (pick(rng, &[3, 3, 5]), pick(rng, &[5, 30, 1 << 24]));
        Ok(Self {
            provers: pick(rng, &[2, 3, 4]),
            queue_bytes: pick(rng, &[24 << 10, 2 << 30]),
            resident_eras: pick(rng, &[0, 1, 2]),
            page_size: pick(rng, &[1, 3, 1024]),
            ..Self::new(seeds, owners, replicas, era_size)?
        })
    }

    /// With no limit made small to reach a rare case.
    pub fn plain(rng: &mut impl Rng, crowd: usize, replicas: usize) -> Result<Self> {
        Self::new(draw_seeds(rng, crowd), &[], replicas.try_into()?, 1 << 24)
    }

    fn new(seeds: Vec<Seed>, owners: &[SigningKey], replicas: u8, era_size: u64) -> Result<Self> {
        let adjust = |parameters: &mut Parameters| {
            (parameters.issuer, parameters.era_size) = (seeds[ISSUER].first_owner(), era_size);
        };
        let id = TestNetwork::new(replicas, adjust, |_| tally_protocol::Funding::NONE)
            .genesis
            .network();
        let row = |owner| AccountState::genesis_row(&id, owner, OPENING_BALANCE);
        let funded: Vec<_> = seeds[FUNDED]
            .iter()
            .chain(&seeds[ACCOUNTS..])
            .map(Seed::first_owner)
            .chain(owners.iter().map(SigningKey::public))
            .map(row)
            .collect();
        let funding = tally_ledger::funding(funded.clone(), OPENING_BALANCE)?;
        let network = TestNetwork::new(replicas, adjust, |_| funding);
        Ok(Self {
            funded,
            keys: seeds.iter().map(|seed| Keys::new(seed, &id)).collect(),
            headers: HeaderChecker::new(network.keyring()),
            verifier: Verifier::new(network.genesis.clone()),
            pool_secret: SealingSecret::new(&TestNetwork::POOL_SECRET),
            network,
            seeds,
            gateways: GATEWAYS,
            dispatchers: DISPATCHERS,
            zones: 1,
            patience: Patience::PHONE,
            has_old_wallets: false,
            datagram_keys: Vec::new(),
            provers: 2,
            queue_bytes: 2 << 30,
            resident_eras: 2,
            page_size: 1024,
        })
    }

    /// Its gateways take datagrams too.
    pub fn for_real_clients(self) -> Self {
        let keys = (0..self.gateways).map(|it| datagram_secret(it).public());
        Self {
            datagram_keys: keys.collect(),
            ..self
        }
    }

    pub fn keyring(&self) -> &Keyring {
        self.headers.keyring()
    }

    pub fn genesis(&self) -> &Genesis {
        &self.network.genesis
    }

    pub fn replicas(&self) -> usize {
        self.keyring().replica_count()
    }

    /// Whether the nodes of these numbers are known to share a zone.
    pub fn are_near(&self, one: usize, other: usize) -> bool {
        self.zones > 1 && one % self.zones == other % self.zones
    }

    pub fn prover(&self, grant: Grant, key: SigningKey) -> Prover {
        let credential = self.network.certify(grant, &key);
        Prover::new(self.genesis(), key, credential)
    }
}

fn draw_seeds(rng: &mut impl Rng, crowd: usize) -> Vec<Seed> {
    Vec::from_iter((0..ACCOUNTS + crowd).map(|_| Seed::from_bytes(rng.random())))
}

pub fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    choices[rng.random_range(0..choices.len())]
}

pub fn millis(rng: &mut impl Rng, range: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range))
}
