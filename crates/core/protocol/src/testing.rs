//! A network whose keys everyone knows, for tests and simulations.

use crate::{
    AccountId, Attestation, Credential, Funding, Genesis, Grant, Hash, Header, IntentFields,
    LIFETIME_BLOCKS, Parameters, SealingKey, SignedHeader, SigningKey, Supply, VERSION,
};

pub struct TestNetwork {
    pub genesis: Genesis,
    pub authority: SigningKey,
    pub issuer: SigningKey,
    pub replicas: Vec<SigningKey>,
}

impl Default for TestNetwork {
    fn default() -> Self {
        Self::new(3, |_| {}, |_| Funding::NONE)
    }
}

impl TestNetwork {
    /// The X25519 secret behind the pool's key.
    pub const POOL_SECRET: [u8; 32] = [3; 32];

    pub fn new(
        replica_count: u8,
        adjust: impl FnOnce(&mut Parameters),
        fund: impl FnOnce(&Parameters) -> Funding,
    ) -> Self {
        let (authority, issuer) = (key(1), key(2));
        let replicas: Vec<_> = (0..replica_count).map(|index| key(10 + index)).collect();
        let mut parameters = Parameters {
            version: VERSION,
            time_ms: 1_800_000_000_000,
            authority: authority.public(),
            issuer: issuer.public(),
            pool: SealingKey::from_secret(&Self::POOL_SECRET),
            replicas: replicas.iter().map(SigningKey::public).collect(),
            block_interval_ms: Parameters::DEFAULT_BLOCK_INTERVAL_MS,
            era_size: Parameters::DEFAULT_ERA_SIZE,
            work_rounds: 100,
            allow_timer_proofs: true,
        };
        adjust(&mut parameters);
        let funding = fund(&parameters);
        let genesis = Genesis::new(parameters, funding).expect("the test's genesis is valid");
        Self {
            genesis,
            authority,
            issuer,
            replicas,
        }
    }

    pub fn certify(&self, grant: Grant, key: &SigningKey) -> Credential {
        Credential::issue(
            &self.genesis.network(),
            &self.authority,
            grant,
            key.public(),
        )
    }

    /// Has the lowest majority of the replicas attest the header.
    pub fn sign(&self, header: Header) -> SignedHeader {
        let hash = header.hash();
        let majority = self.replicas.iter().zip(0..).take(self.genesis.majority());
        let attestations = majority
            .map(|(key, index)| Attestation::new(index, key, &hash))
            .collect();
        SignedHeader {
            header,
            attestations,
        }
    }
}

pub fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

/// An account's first transaction, with no notes and the longest lifetime.
pub fn opening_fields(account: AccountId, reference: &Header) -> IntentFields {
    IntentFields {
        account,
        nonce: 1,
        old_commitment: crate::EMPTY_COMMITMENT,
        new_commitment: Hash([1; 32]),
        reference_height: reference.height,
        reference_hash: reference.hash(),
        expiry: reference.height + LIFETIME_BLOCKS,
        supply: Supply::Unchanged,
        nullifiers: Vec::new(),
        outputs: Vec::new(),
        record: Vec::new(),
    }
}
