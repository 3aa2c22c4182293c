//! The keys that rotations bring in.
//!
//! A rotation's owner key comes from the seed and the order's key, and not from its generation. So
//! a device that once prepared a rotation has nothing with which to sign after another.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::SealingSecret;
use tally_protocol::{PublicKey, SigningKey};
use zeroize::{Zeroize, ZeroizeOnDrop};

use super::{Generation, Keys, Secret, Seed, derive, owner_key};
use crate::Key;

#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop)]
pub(super) struct Later {
    /// From generation 1 on.
    pub generations: Vec<Secret>,
    owners: Vec<Owner>,
    /// The sealing key of a generation that the next rotation skips, since a lost one may have had it.
    spare: Option<Secret>,
    /// What every rotation's owner key comes from, while the seed is lent. It is never stored.
    lent: Option<Secret>,
}

static NONE: Later = Later {
    generations: Vec::new(),
    owners: Vec::new(),
    spare: None,
    lent: None,
};

/// The owner key of a rotation that this device has prepared or followed.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
struct Owner {
    #[zeroize(skip)]
    rotation: Key,
    #[zeroize(skip)]
    public: PublicKey,
    secret: Secret,
}

impl Later {
    fn boxed(self) -> Option<Box<Self>> {
        (self != NONE).then(|| Box::new(self))
    }

    /// Only the generations are always there, so that an earlier release's keys read as they are.
    pub fn write(later: &Option<Box<Self>>, out: &mut impl Write) -> io::Result<()> {
        let later = later.as_deref().unwrap_or(&NONE);
        later.generations.serialize(out)?;
        match later.owners.is_empty() && later.spare.is_none() {
            true => Ok(()),
            false => (&later.owners, &later.spare).serialize(out),
        }
    }

    pub fn read(input: &mut impl Read) -> io::Result<Option<Box<Self>>> {
        let (mut later, mut first) = (NONE.clone(), [0]);
        later.generations = Vec::deserialize_reader(input)?;
        if input.read(&mut first)? > 0 {
            (later.owners, later.spare) = <_>::deserialize_reader(&mut first.chain(input))?;
        }
        Ok(later.boxed())
    }
}

impl Keys {
    pub(super) fn later(&self) -> &Later {
        self.later.as_deref().unwrap_or(&NONE)
    }

    fn with_later(&self, generations: Vec<Secret>, lent: Option<Secret>) -> Self {
        let (mut keys, owners) = (self.clone(), self.later().owners.clone());
        let later = Later {
            generations,
            owners,
            spare: self.later().spare,
            lent,
        };
        keys.later = later.boxed();
        keys
    }

    /// These keys with those of all rotations to come, if `seed` is this account's.
    pub(crate) fn with_all_generations(&self, seed: &Seed) -> Option<Self> {
        (seed.generation(0) == self.first).then(|| {
            let all = (1..=Generation::MAX).map(|n| seed.generation(n));
            self.with_later(all.collect(), Some(derive(&seed.secret, "rotations", &[])))
        })
    }

    /// What a device may keep.
    pub(crate) fn through(&self, generation: Generation) -> Self {
        self.with_later(self.later().generations[..generation.into()].into(), None)
    }

    pub(crate) fn newest(&self) -> Generation {
        self.later().generations.len() as Generation
    }

    pub(crate) fn are_lent(&self) -> bool {
        self.later().lent.is_some()
    }

    /// Whether these keys are enough for the order under `rotation` to reach generation `to`.
    pub(crate) fn can_rotate(&self, to: Generation, rotation: &Key) -> bool {
        self.newest() >= to && (self.are_lent() || self.owner_after(rotation).is_some())
    }

    /// The owner key that the order under `rotation` brings in, if it has been learned.
    pub(crate) fn owner_after(&self, rotation: &Key) -> Option<PublicKey> {
        let mut owners = self.later().owners.iter();
        Some(owners.find(|it| it.rotation == *rotation)?.public)
    }

    /// Keeps that key for good, if the seed is lent.
    pub(crate) fn learn(&mut self, rotation: &Key) {
        if self.owner_after(rotation).is_none()
            && let Some(later) = &mut self.later
            && let Some(root) = &later.lent
        {
            let secret = derive(root, "rotation", rotation.as_str().as_bytes());
            later.owners.push(Owner {
                rotation: rotation.clone(),
                public: owner_key(&secret).public(),
                secret,
            });
        }
    }

    /// Keeps for good what opens the notes to that generation's address, if the seed is lent.
    pub(crate) fn keep_spare(&mut self, generation: Generation) {
        let secret = self.are_lent().then(|| self.sealing_secret(generation));
        if let Some((later, secret)) = self.later.as_mut().zip(secret) {
            later.spare = Some(*secret);
        }
    }

    pub(crate) fn spare(&self) -> Option<SealingSecret> {
        self.later().spare.as_ref().map(SealingSecret::new)
    }

    /// Signs for a state of that generation and owner.
    pub(crate) fn signer(&self, generation: Generation, owner: &PublicKey) -> SigningKey {
        let rotated = self.later().owners.iter().find(|it| it.public == *owner);
        rotated.map_or_else(|| self.owner(generation), |it| owner_key(&it.secret))
    }
}
