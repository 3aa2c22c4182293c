//! The keys that rotations bring in.
//!
//! A rotation's owner key comes from the seed and the order's key, and its other keys from the seed
//! and a random label. So a device that once prepared a rotation holds nothing of the next one. There
//! are few enough labels to try them all, which is how the phrase finds them again.

use std::{
    io::{self, Read, Write},
    ops::Range,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{CryptoRng, RngExt};
use tally_kernel::{SealingSecret, SignerKey, map_on_cores};
use tally_protocol::{ChainTime, PublicKey, SigningKey};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::view::Viewed;
use super::{Generation, Held, Keys, Secret, Seed, derive, numbered, owner_key, sealing_secret};
use crate::Key;

/// A stolen label is drawn again one time in so many, and a search tries so many keys on a note.
const LABELS: Range<u16> = 0..4096;
/// How many numbered generations past the chain's a lost rotation may have reached.
const LOST_NUMBERS: Generation = 8;
/// About 2 ms of making keys.
const KEYS_A_THREAD: usize = 128;

/// A resume with no notary may leap to where a lost chain had been, and that chain may have leapt on.
const LOST_LEAPS: u32 = 2;

/// The stretch of a chain in which a rotation can commit. Each has labels of its own. A chain that was
/// never restored has one, and any other begins a new one with each leap of its clock.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Epoch(u32);

impl Epoch {
    pub fn at(restored_ms: u64, clock_ms: u64) -> Self {
        match restored_ms {
            0 => Self(0),
            _ => Self(1 + ChainTime::from(clock_ms).leaps()),
        }
    }

    fn root(self, seed: &Secret) -> Secret {
        derive(seed, "labels", &self.0.to_le_bytes())
    }
}

fn all_labelled(root: Secret) -> impl Iterator<Item = Secret> {
    LABELS.map(move |label| labelled(&root, label))
}

/// The secret of the owner key that the order under `rotation` brings in.
pub(super) fn rotated(seed: &Secret, rotation: &Key) -> Secret {
    let root = Zeroizing::new(derive(seed, "rotations", &[]));
    derive(&root, "rotation", rotation.as_str().as_bytes())
}

fn labelled(root: &Secret, label: u16) -> Secret {
    derive(root, "generation", &label.to_le_bytes())
}

#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop)]
pub(super) struct Later {
    /// The first generations, if the device has them from a view key.
    pub viewed: Option<Viewed>,
    /// Those after them, or after generation 0, in the order in which the device met them.
    pub generations: Vec<Secret>,
    owners: Vec<Owner>,
    /// The sealing secret of the next numbered generation, which a lost rotation may have had.
    spare: Option<Secret>,
    /// The generation that each unfinished rotation leads to.
    prepared: Vec<Prepared>,
    /// The sealing secrets of lost rotations' addresses that have been paid.
    lost: Vec<Secret>,
    /// The roots of the epochs from which no new rotation will draw.
    closed_roots: Vec<Secret>,
    /// The seed, while it is lent. It is never stored.
    lent: Option<Secret>,
    /// The key of a signer outside the wallet. Nor is this stored.
    #[zeroize(skip)]
    outside: Option<SignerKey>,
}

static NONE: Later = Later {
    viewed: None,
    generations: Vec::new(),
    owners: Vec::new(),
    spare: None,
    prepared: Vec::new(),
    lost: Vec::new(),
    closed_roots: Vec::new(),
    lent: None,
    outside: None,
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

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Zeroize)]
struct Prepared {
    #[zeroize(skip)]
    rotation: Key,
    #[zeroize(skip)]
    epoch: Epoch,
    generation: Secret,
}

impl Later {
    fn boxed(self) -> Option<Box<Self>> {
        (self != NONE).then(|| Box::new(self))
    }

    /// Each release's part follows the last one's, and empty parts at the end are left out.
    pub fn write(later: &Option<Box<Self>>, out: &mut impl Write) -> io::Result<()> {
        let it = later.as_deref().unwrap_or(&NONE);
        let has_third = it.viewed.is_some()
            || !(it.prepared.is_empty() && it.lost.is_empty() && it.closed_roots.is_empty());
        it.generations.serialize(out)?;
        if has_third || !it.owners.is_empty() || it.spare.is_some() {
            (&it.owners, &it.spare).serialize(out)?;
        }
        if has_third {
            (&it.prepared, &it.lost, &it.closed_roots).serialize(out)?;
        }
        if it.viewed.is_some() {
            it.viewed.serialize(out)?;
        }
        Ok(())
    }

    pub fn read(input: &mut impl Read) -> io::Result<Option<Box<Self>>> {
        let mut it = NONE.clone();
        it.generations = Vec::deserialize_reader(input)?;
        (it.owners, it.spare) = read_part(input)?;
        (it.prepared, it.lost, it.closed_roots) = read_part(input)?;
        it.viewed = read_part(input)?;
        Ok(it.boxed())
    }

    /// The generations that it could derive, and does not hold. The numbered ones are those of
    /// rotations by 0.4.0 and earlier.
    fn others(&self, last_number: Generation, roots: &[Secret]) -> impl Iterator<Item = Secret> {
        let numbered = self
            .lent
            .iter()
            .flat_map(move |seed| (1..=last_number).map(|n| numbered(seed, n)));
        numbered
            .chain(roots.iter().copied().flat_map(all_labelled))
            .filter(|it| !self.generations.contains(it))
    }

    /// Of the epochs in which a rotation may have been lost, as far as it can derive them.
    fn lost_roots(&self, now: Epoch) -> Zeroizing<Vec<Secret>> {
        Zeroizing::new(match &self.lent {
            Some(seed) => Vec::from_iter((0..=now.0 + LOST_LEAPS).map(|it| Epoch(it).root(seed))),
            None => self.closed_roots.clone(),
        })
    }
}

fn read_part<T: BorshDeserialize + Default>(input: &mut impl Read) -> io::Result<T> {
    let mut first = [0];
    match input.read(&mut first)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first.chain(input)),
    }
}

impl Keys {
    pub(super) fn later(&self) -> &Later {
        self.later.as_deref().unwrap_or(&NONE)
    }

    fn later_mut(&mut self) -> &mut Later {
        self.later.get_or_insert_with(|| NONE.clone().into())
    }

    /// Whether `seed` is the one that set this device up. If so, these keys can make and follow rotations.
    pub(crate) fn lend(&mut self, seed: &Seed) -> bool {
        let mut both = [seed.clone(), seed.as_member()].into_iter();
        let own = both.find(|it| numbered(&it.secret, 0) == self.first);
        own.map(|it| self.later_mut().lent = Some(it.secret))
            .is_some()
    }

    pub(crate) fn set_outside_key(&mut self, key: SignerKey) {
        self.later_mut().outside = Some(key);
    }

    pub(crate) fn outside_key(&self) -> Option<SignerKey> {
        self.later().outside
    }

    pub(crate) fn are_lent(&self) -> bool {
        self.later().lent.is_some()
    }

    /// What a device may store.
    pub(crate) fn without_seed(&self) -> Self {
        let (mut keys, mut later) = (self.clone(), self.later().clone());
        later.lent.zeroize();
        keys.later = later.boxed();
        keys
    }

    pub(crate) fn newest(&self) -> Generation {
        (self.original_generations() - 1 + self.later().generations.len()) as Generation
    }

    /// The generation that the order under `rotation` leads to.
    pub(crate) fn prepared(&self, rotation: &Key) -> Option<&Secret> {
        Some(&self.last_drawn(rotation)?.generation)
    }

    /// Holds that generation, as if its rotation had committed.
    pub(crate) fn take_up(&mut self, rotation: &Key) -> Generation {
        let generation = *self.prepared(rotation).expect("it was drawn");
        let held = &mut self.later_mut().generations;
        if !held.contains(&generation) {
            held.push(generation);
        }
        let later = held
            .iter()
            .rev()
            .take_while(|it| **it != generation)
            .count();
        self.newest() - later as Generation
    }

    /// The order by which this device's phrase brought in `key`.
    pub(crate) fn own_rotation_to(&self, key: &PublicKey) -> Option<&Key> {
        let mut owners = self.later().owners.iter();
        Some(&owners.find(|it| it.public == *key)?.rotation)
    }

    /// Lets a lost rotation lead to the same `generation` again, with no seed.
    pub(crate) fn prepare_again(&mut self, rotation: &Key, generation: Generation, epoch: Epoch) {
        if let Held::Whole(&generation) = self.held(generation) {
            let rotation = rotation.clone();
            self.later_mut().prepared.push(Prepared {
                rotation,
                epoch,
                generation,
            });
        }
    }

    fn last_drawn(&self, rotation: &Key) -> Option<&Prepared> {
        let mut prepared = self.later().prepared.iter();
        prepared.rfind(|it| it.rotation == *rotation)
    }

    pub(crate) fn can_rotate(&self, rotation: &Key) -> bool {
        self.newest() < Generation::MAX && (self.are_lent() || self.prepared(rotation).is_some())
    }

    /// Draws the keys of the order under `rotation`, unless it has some from `epoch`.
    pub(crate) fn prepare(&mut self, rotation: &Key, epoch: Epoch, rng: &mut impl CryptoRng) {
        self.learn(rotation);
        if self.last_drawn(rotation).is_none_or(|it| it.epoch != epoch)
            && let Some(later) = &mut self.later
            && let Some(seed) = &later.lent
        {
            let root = Zeroizing::new(epoch.root(seed));
            let generation = loop {
                let drawn = labelled(&root, rng.random_range(LABELS));
                if !later.generations.contains(&drawn)
                    && !later.lost.contains(&sealing_secret(&drawn))
                {
                    break drawn;
                }
            };
            let rotation = rotation.clone();
            later.prepared.push(Prepared {
                rotation,
                epoch,
                generation,
            });
        }
    }

    pub(crate) fn has_prepared(&self) -> bool {
        !self.later().prepared.is_empty()
    }

    pub(crate) fn drop_prepared(&mut self) {
        self.later.iter_mut().for_each(|it| it.prepared.zeroize());
    }

    /// Keeps for good the first generation that `opens` a committed record, and gives it. The
    /// record's intent had a deadline in `epoch`.
    pub(crate) fn follow(
        &mut self,
        epoch: Epoch,
        opens: impl Fn(&Self, &Secret) -> bool,
    ) -> Option<Generation> {
        let later = self.later();
        let prepared = later.prepared.iter().map(|it| it.generation);
        // A lost rotation that is made again keeps its label.
        let roots = later
            .lent
            .iter()
            .flat_map(|seed| (0..=epoch.0).rev().map(|it| Epoch(it).root(seed)));
        let roots = Zeroizing::new(Vec::from_iter(roots));
        let found = prepared
            .chain(later.others(Generation::MAX, &roots))
            .find(|it| opens(self, it))?;
        // The numbers that a rotation skipped may be the addresses of lost ones.
        let numbered = later
            .lent
            .iter()
            .flat_map(|seed| (1..=Generation::MAX).map(|n| numbered(seed, n)));
        let mut new = Zeroizing::new(Vec::from_iter(numbered));
        let skipped = new.iter().position(|it| *it == found).unwrap_or(0);
        new.truncate(skipped);
        new.retain(|it| !later.generations.contains(it));
        new.push(found);
        let generation = Generation::try_from(usize::from(self.newest()) + new.len()).ok()?;
        self.later_mut().generations.extend(new.iter());
        Some(generation)
    }

    /// The owner key that the order under `rotation` brings in, if it has been learned.
    pub(crate) fn owner_after(&self, rotation: &Key) -> Option<PublicKey> {
        Some(self.rotations().find(|(key, _)| *key == rotation)?.1)
    }

    pub(super) fn learned_owners(&self) -> impl Iterator<Item = PublicKey> {
        self.later().owners.iter().map(|it| it.public)
    }

    pub(super) fn rotations(&self) -> impl Iterator<Item = (&Key, PublicKey)> {
        let viewed = self.viewed().into_iter().flat_map(|it| &it.rotations);
        let own = self
            .later()
            .owners
            .iter()
            .map(|it| (&it.rotation, it.public));
        viewed.map(|(key, owner)| (key, *owner)).chain(own)
    }

    /// With what opens the notes to lost rotations' addresses, those of the generations that are not `shown` included.
    pub(super) fn later_for_view(
        &self,
        viewed: Viewed,
        shown: &[Generation],
    ) -> Option<Box<Later>> {
        let (later, mut only) = (self.later(), NONE.clone());
        let after = (0..=self.newest())
            .filter(|it| !shown.contains(it))
            .map(|it| *self.sealing_secret(it));
        only.lost = later.lost.iter().copied().chain(after).collect();
        (only.spare, only.closed_roots) = (later.spare, later.closed_roots.clone());
        only.viewed = Some(viewed);
        only.boxed()
    }

    /// Keeps that key for good, if the seed is lent and the rotation is not known to be another member's.
    pub(crate) fn learn(&mut self, rotation: &Key) {
        let known = self.owner_after(rotation);
        if let Some(later) = &mut self.later
            && later.owners.iter().all(|it| it.rotation != *rotation)
            && let Some(seed) = &later.lent
            && let secret = rotated(seed, rotation)
            && let public = owner_key(&secret).public()
            && known.is_none_or(|it| it == public)
        {
            let rotation = rotation.clone();
            later.owners.push(Owner {
                rotation,
                public,
                secret,
            });
        }
    }

    /// On a chain that has been restored, keeps what opens the notes to lost rotations' addresses, as
    /// far as no later rotation can have it. The seed must be lent.
    pub(crate) fn keep_lost_addresses(&mut self, current: Generation, now: Epoch) {
        let later = self.later_mut();
        let seed = later.lent.as_ref().expect("the seed is lent");
        later.closed_roots = Vec::from_iter((0..now.0).map(|it| Epoch(it).root(seed)));
        let next = current.checked_add(1);
        later.spare = later
            .spare
            .or(next.map(|it| *sealing_secret(&numbered(seed, it))));
    }

    /// What opens the notes to each address that the device knows, the likeliest first.
    pub(crate) fn sealing_secrets(&self, current: Generation) -> Vec<SealingSecret> {
        let later = self.later();
        let earlier = (0..=self.newest()).rev().filter(|it| *it != current);
        let held = [current]
            .into_iter()
            .chain(earlier)
            .map(|it| self.sealing_secret(it));
        let generations = held.chain(
            later
                .prepared
                .iter()
                .map(|it| sealing_secret(&it.generation)),
        );
        let lost = later
            .lost
            .iter()
            .chain(&later.spare)
            .map(SealingSecret::new);
        generations
            .map(|it| SealingSecret::new(&it))
            .chain(lost)
            .collect()
    }

    /// How many epochs [`find_lost_addresses`](Self::find_lost_addresses) would search.
    pub(crate) fn epochs_to_search(&self, now: Epoch) -> u32 {
        self.later().lost_roots(now).len() as u32
    }

    /// Tries every address that these keys can derive, and keeps for good those that `opens` takes.
    /// Says whether there was one.
    pub(crate) fn find_lost_addresses(
        &mut self,
        now: Epoch,
        opens: impl Fn(&SealingSecret) -> bool + Send + Sync + 'static,
    ) -> bool {
        let roots = self.later().lost_roots(now);
        self.find_among(&roots, opens)
    }

    /// The same for only those addresses that no device keeps the means to derive.
    pub(crate) fn find_addresses_of_the_seed(
        &mut self,
        now: Epoch,
        opens: impl Fn(&SealingSecret) -> bool + Send + Sync + 'static,
    ) -> bool {
        let roots = self.later().lost_roots(now);
        self.find_among(roots.get(now.0 as usize..).unwrap_or_default(), opens)
    }

    fn find_among(
        &mut self,
        roots: &[Secret],
        opens: impl Fn(&SealingSecret) -> bool + Send + Sync + 'static,
    ) -> bool {
        let others = self
            .later()
            .others(self.newest().saturating_add(LOST_NUMBERS), roots);
        let secrets = Zeroizing::new(Vec::from_iter(others.map(|it| *sealing_secret(&it))));
        let hits = map_on_cores(&secrets, KEYS_A_THREAD, move |it| {
            opens(&SealingSecret::new(it))
        });
        for (secret, _) in secrets.iter().zip(&hits).filter(|(_, hit)| **hit) {
            self.later_mut().lost.push(*secret);
        }
        hits.contains(&true)
    }

    /// Signs for a state of that generation and owner, if the device holds that key.
    pub(crate) fn signer(&self, generation: Generation, owner: &PublicKey) -> Option<SigningKey> {
        let is_it = |key: &SigningKey| key.public() == *owner;
        let rotated = self.later().owners.iter().find(|it| it.public == *owner);
        let secret = match (rotated, self.held(generation)) {
            (Some(Owner { secret, .. }), _) | (None, Held::Whole(secret)) => secret,
            (None, Held::Viewed(_)) => return self.first_signer().filter(is_it),
        };
        let likeliest = Some(owner_key(secret)).filter(is_it);
        likeliest.or_else(|| self.first_signer().filter(is_it))
    }
}
