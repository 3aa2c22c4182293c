//! What a network starts from. Whoever holds this can check every answer of that network.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Charter, CharterError, DecodeError, FIRST_VERSION, Hash, Header, ListTree,
    Namespace, NetworkId, PublicKey, SealingKey, Signature, SignedCharter, VERSION, entries_hash,
    era_leaf,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The rules of block 0. An upgrade leaves it as it is.
    pub version: u8,
    /// When the network was made: block 0's time, in ms since 1970.
    pub time_ms: u64,
    /// Certifies and revokes the keys that prove and fold.
    pub authority: PublicKey,
    /// The first owner key of the account that mints and redeems.
    pub issuer: PublicKey,
    /// Witnesses are sealed to this key.
    pub pool: SealingKey,
    /// Each replica's attestation key, by index.
    pub replicas: Vec<PublicKey>,
    /// The shortest time between blocks under the rules of `version`.
    pub block_interval_ms: u32,
    /// Note positions in an era.
    pub era_size: u64,
    /// SHA-256 rounds in one proof.
    pub work_rounds: u64,
    /// Whether a proof that held its slot on a timer counts. Only for load tests.
    pub allow_timer_proofs: bool,
}

impl Parameters {
    pub const DEFAULT_BLOCK_INTERVAL_MS: u32 = 125;
    pub const DEFAULT_ERA_SIZE: u64 = 1 << 24;

    pub fn network(&self) -> NetworkId {
        NetworkId(Namespace::Network.hash(self).0)
    }
}

/// The accounts that exist at block 0, each with nonce 0 and the same balance.
///
/// They are apart from the parameters because an account's id depends on the network's.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Funding {
    pub accounts: u64,
    pub opening_balance: u64,
    pub account_root: Hash,
}

impl Funding {
    pub const NONE: Self = Self {
        accounts: 0,
        opening_balance: 0,
        account_root: Hash::ZERO,
    };
}

/// What a drill has in place of the keys in the parameters. They are no part of the network's id, so a
/// drill can go on from the real chain, while no holder of the real genesis takes what it signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrillKeys {
    pub authority: PublicKey,
    pub pool: SealingKey,
}

/// One row of the list that `Funding::account_root` covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct FundedAccount {
    pub account: AccountId,
    pub commitment: Hash,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis has protocol version {0}, and this program knows version {VERSION}")]
    UnknownVersion(u8),
    #[error("a network has 3 or 5 replicas, each with its own key")]
    Replicas,
    #[error("the {0} key is not a sound Ed25519 key: anyone or nobody could sign under it")]
    UnsoundKey(&'static str),
    #[error("{0} must be above 0")]
    Zero(&'static str),
    #[error("the funded accounts together hold more than 2^64 - 1")]
    SupplyOverflow,
    #[error("this client.json is a drill's: give the real network's")]
    DrillOfADrill,
}

/// The root of trust. It never changes: later keys come in [charters](Charter).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "GenesisFile")]
pub struct Genesis {
    parameters: Parameters,
    funding: Funding,
    #[serde(skip_serializing_if = "Option::is_none")]
    drill: Option<DrillKeys>,
    #[serde(skip)]
    network: NetworkId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GenesisFile {
    parameters: Parameters,
    funding: Funding,
    drill: Option<DrillKeys>,
}

impl TryFrom<GenesisFile> for Genesis {
    type Error = GenesisError;

    fn try_from(file: GenesisFile) -> Result<Self, GenesisError> {
        let genesis = Self::new(file.parameters, file.funding)?;
        match file.drill {
            Some(keys) => genesis.for_drill(keys),
            None => Ok(genesis),
        }
    }
}

impl Genesis {
    pub fn new(parameters: Parameters, funding: Funding) -> Result<Self, GenesisError> {
        if DecodeError::check_version(parameters.version).is_err() {
            return Err(GenesisError::UnknownVersion(parameters.version));
        }
        let keys = &parameters.replicas;
        if !matches!(keys.len(), 3 | 5) || (1..keys.len()).any(|i| keys[..i].contains(&keys[i])) {
            return Err(GenesisError::Replicas);
        }
        let named = [
            ("authority", &parameters.authority),
            ("issuer", &parameters.issuer),
        ];
        let replicas = keys.iter().map(|key| ("replica", key));
        let unsound = named
            .into_iter()
            .chain(replicas)
            .find(|(_, key)| !key.is_sound());
        // A version 1 network was made without this check, and must still open.
        if parameters.version != FIRST_VERSION
            && let Some((name, _)) = unsound
        {
            return Err(GenesisError::UnsoundKey(name));
        }
        if parameters.block_interval_ms == 0 {
            return Err(GenesisError::Zero("block_interval_ms"));
        }
        if parameters.era_size == 0 {
            return Err(GenesisError::Zero("era_size"));
        }
        funding
            .accounts
            .checked_mul(funding.opening_balance)
            .ok_or(GenesisError::SupplyOverflow)?;
        Ok(Self {
            network: parameters.network(),
            drill: None,
            parameters,
            funding,
        })
    }

    /// The same network, with `keys` in charge from its next block on.
    pub fn for_drill(&self, keys: DrillKeys) -> Result<Self, GenesisError> {
        if self.drill.is_some() {
            return Err(GenesisError::DrillOfADrill);
        }
        if !keys.authority.is_sound() {
            return Err(GenesisError::UnsoundKey("drill's"));
        }
        Ok(Self {
            drill: Some(keys),
            ..self.clone()
        })
    }

    /// The key that signs new directives and credentials.
    pub fn authority(&self) -> PublicKey {
        self.drill
            .map_or(self.parameters.authority, |it| it.authority)
    }

    /// The oldest of the pool's keys whose secret this network holds.
    pub fn first_pool_key(&self) -> SealingKey {
        self.drill.map_or(self.parameters.pool, |it| it.pool)
    }

    /// A drill also takes the real authority's word, since its restored blocks rest on that.
    pub(crate) fn authority_signed(&self, digest: &Hash, signature: &Signature) -> bool {
        let drills = self.drill.map(|it| it.authority);
        let mut keys = drills.into_iter().chain([self.parameters.authority]);
        keys.any(|key| key.signed(digest, signature))
    }

    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    pub fn funding(&self) -> &Funding {
        &self.funding
    }

    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// Charter 0.
    pub fn first_charter(&self) -> Charter {
        Charter::first(&self.parameters)
    }

    /// Whether the authority signed `signed`, and it may follow charter 0.
    pub fn check_charter(&self, signed: &SignedCharter) -> Result<(), CharterError> {
        if !signed.to_directive().is_issued_by(self) {
            return Err(CharterError("this network's authority did not sign it"));
        }
        signed.check_follows(&self.first_charter())
    }

    /// The account that mints and redeems under `charter`.
    pub fn issuer_under(&self, charter: &Charter) -> AccountId {
        AccountId::derive(&self.network, &charter.issuer)
    }

    /// The time between blocks when the pool keeps up. An upgrade from version 1 halves it.
    pub fn shortest_interval(&self) -> Duration {
        Duration::from_millis(self.intervals_ms().0.into())
    }

    /// How far the time between blocks stretches while the pool is behind.
    pub fn longest_interval(&self) -> Duration {
        Duration::from_millis(self.intervals_ms().1.into())
    }

    pub(crate) fn intervals_ms(&self) -> (u32, u32) {
        let shortest = match self.parameters.version {
            FIRST_VERSION => self.parameters.block_interval_ms.div_ceil(2),
            _ => self.parameters.block_interval_ms,
        };
        (shortest, shortest.saturating_mul(8))
    }

    /// The length of a version 1 block, in which reclaim times are still counted.
    pub fn reclaim_block(&self) -> Duration {
        Duration::from_millis(self.clock_of_blocks(1))
    }

    /// The time on the chain clock that so many version 1 blocks take.
    pub fn clock_of_blocks(&self, blocks: u64) -> u64 {
        let each = u64::from(self.parameters.block_interval_ms);
        match self.parameters.version {
            FIRST_VERSION => blocks.saturating_mul(each),
            _ => blocks.saturating_mul(2 * each),
        }
    }

    /// The chain clock at a block of any version.
    pub fn clock_at(&self, header: &Header) -> u64 {
        match header.version {
            FIRST_VERSION => self.clock_of_blocks(header.height),
            _ => header.clock_ms,
        }
    }

    pub fn era_of(&self, position: u64) -> u32 {
        (position / self.parameters.era_size)
            .try_into()
            .unwrap_or(u32::MAX)
    }

    /// How many nullifier trees a header covers, given the position that the next note will take.
    pub fn era_count(&self, next_position: u64) -> u64 {
        u64::from(self.era_of(next_position)) + 1
    }

    /// Block 0. It is the only header that needs no attestations.
    pub fn header(&self) -> Header {
        Header {
            version: self.parameters.version,
            network: self.network,
            parent: Namespace::Genesis.hash(&(&self.parameters, &self.funding)),
            height: 0,
            time_ms: self.parameters.time_ms,
            first_position: 0,
            note_count: 0,
            transaction_count: 0,
            supply: self.funding.accounts * self.funding.opening_balance,
            account_root: self.funding.account_root,
            nullifier_root: ListTree::new(vec![era_leaf(&Hash::ZERO)]).root(),
            note_root: Hash::ZERO,
            transaction_root: Hash::ZERO,
            chain_root: Hash::ZERO,
            entries_hash: entries_hash(&self.network, []),
            clock_ms: 0,
            interval_ms: match self.parameters.version {
                FIRST_VERSION => 0,
                _ => self.parameters.block_interval_ms,
            },
            restored_ms: 0,
        }
    }
}
