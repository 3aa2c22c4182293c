//! Reservations, by which the ledger keeps a nonce for a payment that waits for its proof.
//!
//! Gateways make and end them with [`Orders`], which go through the log and into no block.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, Credential, DecodeError, Hash, Intent, IntentId, Namespace, NetworkId, Signature,
    SigningKey,
};

/// Names a gateway's process. It is drawn at random at each start, and is never 0.
pub type Run = u64;

/// The first half of a commitment, as in an account row.
pub type HalfCommitment = [u8; 16];

/// In one entry, which is then about half a megabyte.
pub const MAX_ORDERS: usize = 4096;
pub const MAX_RESERVATIONS_OF_ACCOUNT: usize = 64;
/// A grant cuts a later `until` down to this far from its block's clock.
pub const MAX_RESERVATION_MS: u64 = 3_600_000;
/// How long a [`Order::Contest`] keeps an account from new reservations.
pub const CONTEST_MS: u64 = 300_000;

/// Any order may be repeated, late, or from a gateway that has died.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    Reserve(Reserve),
    /// Ends a reservation whose job can never commit, and those that build on it. It counts only
    /// from the keeper, and only for that very grant.
    Release {
        account: AccountId,
        nonce: u64,
        granted_at: u64,
    },
    /// Makes the sender the keeper of another run's reservations, an account at a time, until it
    /// has taken `most` or more.
    Adopt {
        from: Run,
        most: u32,
    },
    /// A key of the account has signed a rival that its reservations hold back. Those stand, but it
    /// is granted no more for [`CONTEST_MS`]. So no stolen key keeps the owner out with an endless chain.
    Contest {
        account: AccountId,
    },
}

/// Asks for a nonce. Its job must be on a majority of the replicas' disks, with the same `order_by`.
/// Times are on the chain clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reserve {
    pub account: AccountId,
    pub nonce: u64,
    pub intent: IntentId,
    pub old: HalfCommitment,
    pub new: HalfCommitment,
    /// The intent's deadline, or the end of its caller's patience. A repeat can only raise it.
    pub until: u64,
    /// No later block grants it, since the replicas may have dropped its job.
    pub order_by: u64,
    /// Its place in the pool's queue.
    pub asked_at: u64,
    /// The gateway's height when the job came. A rulebook of a later block may refuse the job.
    pub checked_at: u64,
    /// Only gateways read it, to tell whose cancel a rival is.
    pub keys: OrderKeys,
}

/// A Bloom filter of the keys of some orders. They are hashed under a secret of their account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderKeys(pub u64);

impl OrderKeys {
    pub const NONE: Self = Self(0);
    /// Of a wallet that does not tell, as none up to 0.6.0 does. No other sets the top bit.
    pub const UNTOLD: Self = Self(u64::MAX);
    const BITS_OF_KEY: u32 = 4;

    pub fn with(self, hashed_key: [u8; 32]) -> Self {
        let add = |bits: u64, byte: u8| match bits.count_ones() < Self::BITS_OF_KEY {
            true => bits | 1 << (byte % 63),
            false => bits,
        };
        Self(self.0 | hashed_key.into_iter().fold(0, add))
    }

    /// True of two with a key in common. Two different keys seem so twice in a million, and dozens mostly do.
    pub fn may_share_one(self, other: Self) -> bool {
        (self.0 & other.0).count_ones() >= Self::BITS_OF_KEY
    }
}

impl Reserve {
    pub fn half(commitment: &Hash) -> HalfCommitment {
        *commitment.0.first_chunk().expect("16 is below 32")
    }
}

/// One that stands. The fields are those of its [`Reserve`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub nonce: u64,
    pub intent: IntentId,
    pub old: HalfCommitment,
    pub new: HalfCommitment,
    /// The first block whose clock is past this ends it.
    pub until: u64,
    pub asked_at: u64,
    pub keys: OrderKeys,
    /// The height of the block that granted it.
    pub granted_at: u64,
    /// The gateway that must see its job through.
    pub keeper: Run,
}

impl Reservation {
    /// Whether a transaction for this nonce may take it, with a proof that refers to block `reference`.
    pub fn admits(&self, intent: &Intent, reference: u64) -> bool {
        intent.id() == self.intent || intent.may_pass_reservation() && reference >= self.granted_at
    }
}

impl Intent {
    /// Whether it can take a nonce that was reserved for another intent before it was proved.
    pub fn may_pass_reservation(&self) -> bool {
        self.moves_nothing() || self.is_veto()
    }
}

/// All that the ledger has reserved of one account.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountReservations {
    pub account: AccountId,
    /// By rising nonce. The first builds on the account's state, and each other on the one before.
    pub chain: Vec<Reservation>,
    /// The account is granted no new one until the chain clock has passed this, or 0.
    pub contested_until: u64,
}

/// A gateway's signed list of orders, which is a log entry. Cloning is cheap.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Orders {
    pub gateway: Credential,
    pub run: Run,
    pub orders: Arc<[Order]>,
    pub signature: Signature,
}

impl Orders {
    pub fn sign(
        network: &NetworkId,
        (key, gateway): (&SigningKey, Credential),
        run: Run,
        orders: &[Order],
    ) -> Result<Self, DecodeError> {
        let orders = Self {
            signature: key.sign(&digest(network, run, orders)),
            orders: orders.into(),
            gateway,
            run,
        };
        orders.within_limit()
    }

    pub(crate) fn within_limit(self) -> Result<Self, DecodeError> {
        DecodeError::check_limit("the number of orders", self.orders.len(), MAX_ORDERS)?;
        Ok(self)
    }

    /// Says nothing of the credential.
    pub fn is_signed(&self, network: &NetworkId) -> bool {
        let digest = digest(network, self.run, &self.orders);
        self.gateway.key.signed(&digest, &self.signature)
    }

    /// How many of them are a [`Order::Reserve`], each of which takes credit.
    pub fn promises(&self) -> usize {
        let is_reserve = |it: &&Order| matches!(it, Order::Reserve(_));
        self.orders.iter().filter(is_reserve).count()
    }
}

fn digest(network: &NetworkId, run: Run, orders: &[Order]) -> Hash {
    Namespace::Orders.hash(&(network, run, orders))
}
