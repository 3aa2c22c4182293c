//! A network whose keys everyone knows, for tests and simulations.

use crate::{
    AccountId, Attestation, Credential, FIRST_VERSION, Funding, Genesis, Grant, Hash, Header,
    Intent, IntentFields, Keyring, NetworkId, Parameters, Reference, SealingKey, SignedHeader,
    SigningKey, Supply, Transaction, VERSION, encode,
};

pub struct TestNetwork {
    pub genesis: Genesis,
    keyring: Keyring,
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
            keyring: Keyring::new(genesis.clone()),
            genesis,
            authority,
            issuer,
            replicas,
        }
    }

    /// A network as version 1 made it.
    pub fn version_1() -> Self {
        let adjust = |parameters: &mut Parameters| {
            (parameters.version, parameters.block_interval_ms) = (FIRST_VERSION, 250);
        };
        Self::new(3, adjust, |_| Funding::NONE)
    }

    /// Every call gives a clone of the same one.
    pub fn keyring(&self) -> Keyring {
        self.keyring.clone()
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
        let majority = self
            .replicas
            .iter()
            .zip(0..)
            .take(self.replicas.len() / 2 + 1);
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

/// An account's first intent, with no notes and no deadline.
pub fn opening_fields(account: AccountId) -> IntentFields {
    IntentFields {
        account,
        nonce: 1,
        old_commitment: crate::EMPTY_COMMITMENT,
        new_commitment: Hash([1; 32]),
        deadline: u64::MAX,
        supply: Supply::Unchanged,
        nullifiers: Vec::new(),
        outputs: Vec::new(),
        record: Vec::new(),
    }
}

pub fn transaction(intent: Intent, reference: &Header) -> Transaction {
    Transaction {
        intent,
        reference: Reference::of(reference),
    }
}

/// What a version 1 wallet would have made of `fields`.
pub fn version_1_transaction(
    network: &NetworkId,
    fields: &IntentFields,
    reference: &Header,
    lifetime: u8,
) -> Transaction {
    let window = encode(&(Reference::of(reference), lifetime));
    let intent = fields.encode_as(network, FIRST_VERSION, &window);
    transaction(intent.expect("the test's intent is valid"), reference)
}
