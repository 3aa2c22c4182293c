//! How a member or an heir comes by the keys that read an account.
//!
//! Each transaction that sets a policy or rotates leaves a key box in the ledger: the view key, locked so
//! that each key of the new policy can open it. The kit, which never changes, finds and unwraps the
//! boxes. A guardian is shown only its slots, and hands their secrets on to the heir. So neither whoever
//! keeps the kit nor a guardian can read the account alone.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{CheckedRecord, Policy, Power, RuledRecord, SealingSecret, SignerKey};
use tally_protocol::{AccountId, Intent, NetworkId, PublicKey, SealingKey, encode, hpke};
use zeroize::Zeroizing;

use super::{
    DocumentError,
    text::{Form, as_text},
};
use crate::{
    Generation, Key, Keys, Origin, Seed, ViewKey,
    keys::{Identity, Secret, derive, sealing_key_of},
};

const FORM: Form = Form {
    name: "kit",
    prefix: "tallykit1",
};
const SEALED_BOX: &[u8] = b"tally1 sealed key box\n";
const SEALED_VIEW_KEY: &[u8] = b"tally1 sealed view key\n";
const SEALED_SLOT: &[u8] = b"tally1 sealed slot\n";
/// Ends an annex that holds a box, after the box and its length.
const BOX_MARK: &[u8; 8] = b"key box\n";
/// What one key takes in a policy, at least.
const KEY_BYTES: usize = 1 + size_of::<PublicKey>();

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
#[debug("Kit(of {account})")]
pub struct Kit {
    pub network: NetworkId,
    pub account: AccountId,
    secret: Secret,
}

/// One that the kit has unwrapped. Any member could have written it, until it is opened.
pub struct KeyBox {
    intent: Intent,
    kit: Kit,
    pub(super) contents: Contents,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Contents {
    members: Vec<Slot>,
    pub guardians: Vec<Slot>,
    sealed_view_key: Vec<u8>,
}

/// A box's secret, sealed to one signing key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Slot {
    key: PublicKey,
    /// The rotation that brought that key in, which its phrase needs to derive it.
    rotation: Option<Key>,
    sealed: Vec<u8>,
}

/// `secret` must be that of a single box. `None` if the key is not sound.
fn seal(
    secret: &Secret,
    to: &SealingKey,
    info: &[u8],
    account: &AccountId,
    plain: &[u8],
) -> Option<Vec<u8>> {
    let ephemeral = Zeroizing::new(derive(secret, "ephemeral", &[info, &to.0].concat()));
    let sealed = SealingSecret::new(&ephemeral).seal_once(to, info, &account.0, plain);
    Some(sealed.ok()?.0)
}

/// The sealed record in an annex, and the box after it.
pub(crate) fn split_annex(annex: &[u8]) -> (&[u8], Option<&[u8]>) {
    let split = || {
        let (rest, length) = annex.strip_suffix(BOX_MARK)?.split_last_chunk()?;
        let start = rest
            .len()
            .checked_sub(u32::from_le_bytes(*length) as usize)?;
        Some(rest.split_at(start))
    };
    split().map_or((annex, None), |(record, it)| (record, Some(it)))
}

impl Slot {
    /// `None` if `key` is not sound.
    pub fn new(key: PublicKey, account: &AccountId, secret: &Secret) -> Option<Self> {
        Some(Self {
            key,
            rotation: None,
            sealed: seal(secret, &sealing_key_of(&key)?, SEALED_SLOT, account, secret)?,
        })
    }

    pub fn open(
        &self,
        (seed, origin): (&Seed, Origin),
        account: &AccountId,
    ) -> Option<(Identity, Zeroizing<Secret>)> {
        let identity = Some(seed.identity(origin, self.rotation.as_ref()));
        let identity = identity.filter(|it| it.signing_key().public() == self.key)?;
        let opened = (identity.sealing_secret()).open(SEALED_SLOT, &account.0, &self.sealed);
        let secret = Zeroizing::new(opened.ok()?.0);
        Some((identity, Zeroizing::new(secret[..].try_into().ok()?)))
    }
}

impl Kit {
    pub(crate) fn new(keys: &Keys, network: NetworkId) -> Self {
        Self {
            network,
            account: keys.account(),
            secret: derive(&keys.record_secret(0), "kit", &[]),
        }
    }

    /// What follows the sealed record, in the annex of a transaction that leaves `policy` and `generation`.
    pub(crate) fn pack(
        &self,
        (keys, generation): (&Keys, Generation),
        policy: &Policy,
        secret: &Secret,
    ) -> Vec<u8> {
        let slot = |key: &SignerKey| match key {
            SignerKey::Ed25519(key) => Some(Slot {
                rotation: keys.rotation_to(key).cloned(),
                ..Slot::new(*key, &self.account, secret)?
            }),
            SignerKey::P256(_) => None,
        };
        let slots = |of_guardians| {
            let roles = policy.roles.iter();
            let roles = roles.filter(|it| (it.power == Power::Recover) == of_guardians);
            roles.flat_map(|it| &it.keys).filter_map(slot).collect()
        };
        let seal_to = |opener, info, plain: &[u8]| {
            let to = SealingKey::from_secret(opener);
            seal(secret, &to, info, &self.account, plain).expect("the key was just made")
        };
        let view_key = keys.view_key(generation).to_text();
        let contents = Contents {
            members: slots(false),
            guardians: slots(true),
            sealed_view_key: seal_to(secret, SEALED_VIEW_KEY, view_key.as_bytes()),
        };
        let sealed = seal_to(&self.secret, SEALED_BOX, &encode(&contents));
        [&sealed[..], &(sealed.len() as u32).to_le_bytes(), BOX_MARK].concat()
    }

    /// The box in one of the account's transactions, if it has one.
    pub fn box_in(&self, intent: &Intent) -> Option<KeyBox> {
        let record = RuledRecord::split(intent.record())?;
        let sealed = split_annex(record.annex).1?;
        let opened = SealingSecret::new(&self.secret).open(SEALED_BOX, &self.account.0, sealed);
        let contents: Contents = borsh::from_slice(&opened.ok()?.0).ok()?;
        // A request for a recovery carries the slots of false boxes too, so none may outgrow a true one.
        // The kernel's part has the policy, with the key of each slot.
        let slots = || contents.members.iter().chain(&contents.guardians);
        let could_be_true = slots().count() * KEY_BYTES <= record.checked.len()
            && slots().all(|it| it.sealed.len() == size_of::<Secret>() + hpke::OVERHEAD_BYTES);
        could_be_true.then(|| KeyBox {
            contents,
            intent: intent.clone(),
            kit: self.clone(),
        })
    }

    pub fn check_network(&self, network: &NetworkId) -> Result<(), DocumentError> {
        (self.network == *network)
            .then_some(())
            .ok_or(DocumentError::Foreign(FORM.name))
    }
}

impl KeyBox {
    /// The keys of a device that acts for the account with that key of `seed`, if it has a slot.
    pub fn join(&self, network: &NetworkId, seed: &Seed, origin: Origin) -> Option<Keys> {
        self.open(network, &self.contents.members, (seed, origin))
    }

    /// Whether it names a key that a rotation by the member with `seed` brought in.
    pub fn follows_a_rotation_by(&self, seed: &Seed) -> bool {
        let (account, slots) = (self.intent.account(), self.contents.members.iter());
        let mut rotated = slots.filter(|it| it.rotation.is_some());
        rotated.any(|it| it.open((seed, Origin::Member), &account).is_some())
    }

    pub(super) fn open(
        &self,
        network: &NetworkId,
        slots: &[Slot],
        seed: (&Seed, Origin),
    ) -> Option<Keys> {
        let account = self.intent.account();
        let mut opened = slots.iter().filter_map(|it| it.open(seed, &account));
        opened.find_map(|(identity, secret)| {
            Some(self.unlock(network, &secret)?.acting_as(&identity))
        })
    }

    /// A box counts only in a transaction that set a policy, which the kernel lets no lesser role make.
    fn unlock(&self, network: &NetworkId, secret: &Secret) -> Option<Keys> {
        let (account, sealed) = (self.intent.account(), &self.contents.sealed_view_key);
        let opened = SealingSecret::new(secret).open(SEALED_VIEW_KEY, &account.0, sealed);
        let text = Zeroizing::new(opened.ok()?.0);
        let view_key: ViewKey = str::from_utf8(&text).ok()?.parse().ok()?;
        let keys = view_key.keys(network).ok()?;
        let sealing = SealingSecret::new(&keys.sealing_secret(keys.newest()));
        let policy = CheckedRecord::open(&sealing, &self.intent)?.policy?;
        // With another first secret or tag, a device would see no key as paid, or no income.
        (Kit::new(&keys, *network) == self.kit && keys.tag() == policy.tag).then_some(keys)
    }
}

as_text!(Kit, FORM);
