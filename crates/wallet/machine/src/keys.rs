//! Every key of a wallet, derived from its recovery phrase.

mod later;
mod member;
mod view;

use bip39::{Language, Mnemonic};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::{CryptoRng, RngExt};
use tally_kernel::Address;
use tally_protocol::{AccountId, Namespace, NetworkId, PublicKey, SealingKey, SigningKey, Tag};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

pub(crate) use self::later::Epoch;
pub use self::member::Origin;
pub(crate) use self::member::{Identity, sealing_key_of};
pub use self::view::{ViewKey, ViewKeyError};
use self::{later::Later, view::ViewedGeneration};

/// Names one set of an account's keys among those that a device holds. Each rotation adds one.
pub type Generation = u8;

pub(crate) type Secret = [u8; 32];

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    #[error("a recovery phrase has 12, 15, 18, 21 or 24 words, and this has {0}")]
    WordCount(usize),
    #[error("word {0} of the recovery phrase is not in the BIP-39 English list")]
    UnknownWord(usize),
    #[error("the recovery phrase is mistyped or out of order: its checksum does not match")]
    Mistyped,
}

/// Makes a BIP-39 phrase of 24 words.
pub fn new_phrase(rng: &mut impl CryptoRng) -> Zeroizing<String> {
    let entropy = Zeroizing::new(rng.random::<Secret>());
    let phrase = Mnemonic::from_entropy(&*entropy).expect("32 bytes make 24 words");
    Zeroizing::new(phrase.to_string())
}

/// The root of all generations' keys. A device never stores it, so a thief cannot follow a rotation.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct Seed {
    secret: Secret,
    is_from_short_phrase: bool,
}

impl Seed {
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self {
            secret: bytes,
            is_from_short_phrase: false,
        }
    }

    /// Its phrase had under 24 words, so it may have been only part of a longer one.
    pub fn is_from_short_phrase(&self) -> bool {
        self.is_from_short_phrase
    }

    /// The first half of the phrase's BIP-39 seed. Case, spacing and numbering do not matter.
    pub fn from_phrase(phrase: &str) -> Result<Self, PhraseError> {
        let phrase = Zeroizing::new(phrase.to_lowercase());
        let phrase = Zeroizing::new(phrase.replace(|it: char| !it.is_alphabetic(), " "));
        let words = Mnemonic::parse_in(Language::English, &*phrase).map_err(|why| match why {
            bip39::Error::BadWordCount(count) => PhraseError::WordCount(count),
            bip39::Error::UnknownWord(index) => PhraseError::UnknownWord(index + 1),
            _ => PhraseError::Mistyped,
        })?;
        let seed = Zeroizing::new(words.to_seed(""));
        Ok(Self {
            secret: *seed.first_chunk().expect("a seed is 64 bytes"),
            is_from_short_phrase: words.word_count() < 24,
        })
    }

    /// What genesis names for the issuer or a funded account. It is the same on every network.
    pub fn first_owner(&self) -> PublicKey {
        owner_key(&numbered(&self.secret, 0)).public()
    }
}

/// What one device holds: its account's keys up to some generation. The earlier ones can no longer
/// sign, but they read old records, and notes that were sent to old addresses.
#[derive(
    Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop, derive_more::Debug,
)]
#[debug("Keys(of {account})")]
pub struct Keys {
    #[zeroize(skip)]
    network: [u8; 4],
    #[zeroize(skip)]
    account: AccountId,
    #[zeroize(skip)]
    first_owner: PublicKey,
    /// The secret of generation 0. Keys that come from a view key have that of a member's phrase, or zeros.
    first: Secret,
    /// Most accounts never rotate. It wipes itself.
    #[zeroize(skip)]
    #[borsh(serialize_with = "Later::write", deserialize_with = "Later::read")]
    later: Option<Box<Later>>,
}

impl Keys {
    /// The keys of generation 0.
    pub fn new(seed: &Seed, network: &NetworkId) -> Self {
        Self::owned_by(seed.first_owner(), seed, network)
    }

    fn owned_by(first_owner: PublicKey, seed: &Seed, network: &NetworkId) -> Self {
        Self {
            network: network.prefix(),
            account: AccountId::derive(network, &first_owner),
            first_owner,
            first: numbered(&seed.secret, 0),
            later: None,
        }
    }

    pub fn account(&self) -> AccountId {
        self.account
    }

    /// Whether both were set up for one account by one key of a phrase, whatever they have learnt since.
    pub fn began_as(&self, other: &Self) -> bool {
        (self.network, self.account, self.first) == (other.network, other.account, other.first)
    }

    pub fn first_owner(&self) -> PublicKey {
        self.first_owner
    }

    pub(crate) fn can_sign(&self) -> bool {
        self.first != Secret::default()
    }

    /// The first address. Like every later one, it stays good for ever.
    pub fn address(&self) -> Address {
        self.address_of(0)
    }

    pub fn address_of(&self, generation: Generation) -> Address {
        let secret = self.sealing_secret(generation);
        Address {
            network: self.network,
            account: self.account,
            sealing_key: SealingKey::from_secret(&secret),
            tag: self.tag(),
        }
    }

    /// The one that an unfinished rotation leads to.
    pub(crate) fn address_after(&self, rotation: &crate::Key) -> Option<Address> {
        Some(Address {
            sealing_key: SealingKey::from_secret(&sealing_secret(self.prepared(rotation)?)),
            ..self.address()
        })
    }

    /// One mailbox serves all generations.
    pub(crate) fn tag(&self) -> Tag {
        match self.viewed() {
            None => Tag(leading(derive(&self.first, "tag", &self.account.0))),
            Some(viewed) => viewed.tag,
        }
    }

    /// The first owner, or one that an earlier release rotated to.
    pub(crate) fn owner_of(&self, generation: Generation) -> PublicKey {
        match self.held(generation) {
            _ if generation == 0 => self.first_owner,
            Held::Whole(secret) => owner_key(secret).public(),
            Held::Viewed(viewed) => viewed.owner,
        }
    }

    pub(crate) fn sealing_secret(&self, generation: Generation) -> Zeroizing<Secret> {
        match self.held(generation) {
            Held::Whole(secret) => sealing_secret(secret),
            Held::Viewed(viewed) => Zeroizing::new(viewed.sealing),
        }
    }

    pub(crate) fn record_secret(&self, generation: Generation) -> Zeroizing<Secret> {
        match self.held(generation) {
            Held::Whole(secret) => self.record_secret_of(secret),
            Held::Viewed(viewed) => Zeroizing::new(viewed.record),
        }
    }

    /// Bound to the account, so that no two networks share one.
    pub(crate) fn record_secret_of(&self, generation: &Secret) -> Zeroizing<Secret> {
        Zeroizing::new(derive(generation, "record", &self.account.0))
    }

    /// How many generations come before those in `later`.
    fn original_generations(&self) -> usize {
        self.viewed().map_or(1, |it| it.generations.len())
    }

    fn held(&self, generation: Generation) -> Held<'_> {
        let generation = usize::from(generation);
        match (
            generation.checked_sub(self.original_generations()),
            self.viewed(),
        ) {
            (Some(index), _) => Held::Whole(&self.later().generations[index]),
            (None, None) => Held::Whole(&self.first),
            (None, Some(viewed)) => Held::Viewed(&viewed.generations[generation]),
        }
    }
}

/// What a device has of one generation.
enum Held<'a> {
    Whole(&'a Secret),
    Viewed(&'a ViewedGeneration),
}

fn numbered(seed: &Secret, number: u8) -> Secret {
    derive(seed, "generation", &[number])
}

fn sealing_secret(generation: &Secret) -> Zeroizing<Secret> {
    Zeroizing::new(derive(generation, "sealing", &[]))
}

fn owner_key(generation: &Secret) -> SigningKey {
    SigningKey::from_seed(&Zeroizing::new(derive(generation, "owner", &[])))
}

pub(crate) fn derive(secret: &Secret, purpose: &str, context: &[u8]) -> Secret {
    Namespace::WalletKey.hash(&(secret, purpose, context)).0
}

pub(crate) fn leading<const N: usize>(secret: Secret) -> [u8; N] {
    *secret.first_chunk().expect("no caller asks for over 32")
}
