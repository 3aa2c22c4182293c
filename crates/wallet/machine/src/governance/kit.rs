//! An account's view key, locked so that each key of its policy can open it.
//!
//! A member joins with it. A guardian is shown only the slots, and hands their secret on to the heir.
//! So neither whoever keeps the kit nor a guardian can read the account alone.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{CryptoRng, RngExt};
use tally_kernel::{Policy, Power, SealingSecret, SignerKey};
use tally_protocol::{AccountId, NetworkId, PublicKey, SealingKey, hpke};
use zeroize::Zeroizing;

use super::{
    DocumentError,
    text::{Form, as_text},
};
use crate::{
    Generation, Key, Keys, Seed, ViewKey,
    keys::{Identity, Secret, sealing_key_of},
};

const FORM: Form = Form {
    name: "kit",
    prefix: "tallykit1",
};
const SEALED_KIT: &[u8] = b"tally1 sealed kit\n";
const SEALED_SLOT: &[u8] = b"tally1 sealed slot\n";

/// It is good until the account's next rotation.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Kit {
    pub network: NetworkId,
    pub account: AccountId,
    pub(super) members: Vec<Slot>,
    pub(super) guardians: Vec<Slot>,
    sealed_view_key: Vec<u8>,
}

/// The kit's secret, sealed to one signing key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Slot {
    key: PublicKey,
    /// The rotation that brought that key in, which its phrase needs to derive it.
    rotation: Option<Key>,
    sealed: Vec<u8>,
}

impl Slot {
    /// `None` if `key` is not sound.
    pub fn new(key: PublicKey, account: &AccountId, secret: &Secret) -> Option<Self> {
        let (sealed, _) =
            hpke::seal(&sealing_key_of(&key)?, SEALED_SLOT, &account.0, secret).ok()?;
        Some(Self {
            key,
            rotation: None,
            sealed,
        })
    }

    pub fn open(&self, seed: &Seed, account: &AccountId) -> Option<(Identity, Zeroizing<Secret>)> {
        let identity = seed.identity(&self.key, self.rotation.as_ref())?;
        let opened = (identity.sealing_secret()).open(SEALED_SLOT, &account.0, &self.sealed);
        let secret = Zeroizing::new(opened.ok()?.0);
        Some((identity, Zeroizing::new(secret[..].try_into().ok()?)))
    }
}

impl Kit {
    pub fn new(
        keys: &Keys,
        current: Generation,
        policy: &Policy,
        rng: &mut impl CryptoRng,
        network: NetworkId,
    ) -> Self {
        let (account, secret) = (keys.account(), Zeroizing::new(rng.random::<Secret>()));
        let slot = |key: &SignerKey| match key {
            SignerKey::Ed25519(key) => Some(Slot {
                rotation: keys.rotation_to(key).cloned(),
                ..Slot::new(*key, &account, &secret)?
            }),
            SignerKey::P256(_) => None,
        };
        let slots = |of_guardians| {
            let roles = policy.roles.iter();
            let roles = roles.filter(|it| (it.power == Power::Recover) == of_guardians);
            roles.flat_map(|it| &it.keys).filter_map(slot).collect()
        };
        let (to, view_key) = (
            SealingKey::from_secret(&secret),
            keys.view_key(current).to_text(),
        );
        let sealed = hpke::seal(&to, SEALED_KIT, &account.0, view_key.as_bytes());
        Self {
            network,
            account,
            members: slots(false),
            guardians: slots(true),
            sealed_view_key: sealed.expect("the key was just made").0,
        }
    }

    /// The keys of a device that acts for the account with the key of `seed`.
    pub fn join(&self, network: &NetworkId, seed: &Seed) -> Result<Keys, DocumentError> {
        self.check_network(network)?;
        let opened = self
            .members
            .iter()
            .find_map(|it| it.open(seed, &self.account));
        let (identity, secret) = opened.ok_or(DocumentError::NoMember)?;
        self.unlock(&secret, &identity)
            .ok_or(DocumentError::Damaged(FORM.name))
    }

    pub(super) fn check_network(&self, network: &NetworkId) -> Result<(), DocumentError> {
        (self.network == *network)
            .then_some(())
            .ok_or(DocumentError::Foreign(FORM.name))
    }

    pub(super) fn unlock(&self, secret: &Secret, identity: &Identity) -> Option<Keys> {
        let opened =
            SealingSecret::new(secret).open(SEALED_KIT, &self.account.0, &self.sealed_view_key);
        let text = Zeroizing::new(opened.ok()?.0);
        let view_key: ViewKey = str::from_utf8(&text).ok()?.parse().ok()?;
        let keys = view_key.keys(&self.network).ok()?;
        (keys.account() == self.account).then(|| keys.acting_as(identity))
    }
}

as_text!(Kit, FORM);
