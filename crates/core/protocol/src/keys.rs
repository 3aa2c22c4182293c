//! Ed25519 signatures over namespaced hashes, checked by ZIP-215 so that batch and single checks
//! agree.

use std::collections::BTreeMap;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use ed25519_zebra::VerificationKey;
use sha2::{Digest, Sha512};
use tally_curve::Signed;

use crate::{Hash, hpke::SealingSecret, ids::byte_string};

byte_string!(
    /// An Ed25519 public key.
    PublicKey, 32
);
byte_string!(Signature, 64);
byte_string!(
    /// An X25519 public key that notes or witnesses are sealed to.
    SealingKey, 32
);

impl SealingKey {
    pub fn from_secret(secret: &[u8; 32]) -> Self {
        SealingSecret::new(secret).public()
    }
}

#[derive(derive_more::Debug)]
#[debug("SigningKey(for {public})")]
pub struct SigningKey {
    pair: Ed25519KeyPair,
    public: PublicKey,
}

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        let public = PublicKey(
            pair.public_key()
                .as_ref()
                .try_into()
                .expect("a key is 32 bytes"),
        );
        Self { pair, public }
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(
            self.pair
                .sign(&digest.0)
                .as_ref()
                .try_into()
                .expect("a signature is 64 bytes"),
        )
    }
}

impl PublicKey {
    /// False for bytes that are no key, and for a key of small order, under which anyone can sign.
    #[must_use]
    pub fn is_sound(&self) -> bool {
        self.unpack().is_some()
    }

    /// `None` unless it is sound.
    pub fn unpack(&self) -> Option<UnpackedKey> {
        let point = CompressedEdwardsY(self.0).decompress()?;
        (!point.is_small_order()).then_some(UnpackedKey(*self, point))
    }

    #[must_use]
    pub fn signed(&self, digest: &Hash, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .is_ok()
    }
}

/// A key with its point worked out, which is a quarter of the work of a check in a batch.
#[derive(Debug, Clone, Copy)]
pub struct UnpackedKey(PublicKey, EdwardsPoint);

/// Fewer signatures than this are cheaper to check one by one.
const FEWEST_TOGETHER: usize = 3;

/// Checks many signatures for a fraction of their separate cost.
#[derive(Default)]
pub struct SignatureBatch {
    all: Vec<Signed>,
    /// By signature: its key's, if that came unpacked.
    points: Vec<Option<EdwardsPoint>>,
}

impl SignatureBatch {
    pub fn add(&mut self, key: &PublicKey, digest: &Hash, signature: &Signature) {
        self.push(key, None, digest, signature);
    }

    pub fn add_unpacked(&mut self, key: &UnpackedKey, digest: &Hash, signature: &Signature) {
        self.push(&key.0, Some(key.1), digest, signature);
    }

    #[must_use]
    pub fn all_valid(&self) -> bool {
        let together = || hold_together(&self.all, &self.points);
        (self.in_lanes()).map_or_else(together, |it| !it.contains(&false))
    }

    /// Whether each holds, in the order in which they were added.
    pub fn verdicts(&self) -> Vec<bool> {
        (self.in_lanes()).unwrap_or_else(|| by_parts(&self.all, &self.points))
    }

    fn push(
        &mut self,
        key: &PublicKey,
        point: Option<EdwardsPoint>,
        digest: &Hash,
        signature: &Signature,
    ) {
        self.points.push(point);
        self.all.push(Signed {
            key: key.0,
            message: digest.0,
            signature: signature.0,
        });
    }

    fn in_lanes(&self) -> Option<Vec<bool>> {
        (self.all.len() >= FEWEST_TOGETHER).then(|| tally_curve::verify_each(&self.all))?
    }
}

/// Each signature `(R, s)` by a key `A` holds if `8 (R + k A - s B)` is the neutral point. This checks the
/// sum of those, each with a random weight of 128 bits.
fn hold_together(all: &[Signed], points: &[Option<EdwardsPoint>]) -> bool {
    let (mut terms, mut by_key, mut of_base) = (Vec::new(), BTreeMap::new(), Scalar::ZERO);
    for (it, point) in all.iter().zip(points) {
        let [r, s]: [[u8; 32]; 2] = bytemuck::cast(it.signature);
        let k = Sha512::digest([r, it.key, it.message].as_flattened());
        let s = Scalar::from_canonical_bytes(s).into_option();
        let Some((r, s)) = CompressedEdwardsY(r).decompress().zip(s) else {
            return false;
        };
        let weight = Scalar::from(rand::random::<u128>());
        terms.push((weight, r));
        of_base -= weight * s;
        by_key.entry(&it.key).or_insert((Scalar::ZERO, point)).0 +=
            weight * Scalar::from_bytes_mod_order_wide(&k.into());
    }
    for (key, (weight, point)) in by_key {
        let Some(point) = point.or_else(|| CompressedEdwardsY(*key).decompress()) else {
            return false;
        };
        terms.push((weight, point));
    }
    terms.push((of_base, ED25519_BASEPOINT_POINT));
    let (weights, points) = (terms.iter().map(|it| &it.0), terms.iter().map(|it| &it.1));
    let sum = EdwardsPoint::vartime_multiscalar_mul(weights, points);
    sum.mul_by_cofactor().is_identity()
}

fn by_parts(all: &[Signed], points: &[Option<EdwardsPoint>]) -> Vec<bool> {
    if all.len() < FEWEST_TOGETHER {
        let holds =
            |it: &Signed| PublicKey(it.key).signed(&Hash(it.message), &Signature(it.signature));
        all.iter().map(holds).collect()
    } else if hold_together(all, points) {
        vec![true; all.len()]
    } else {
        // Eighths, not halves: a flood of forgeries then costs two more passes, not seven.
        let size = all.len().div_ceil(8);
        let parts = all.chunks(size).zip(points.chunks(size));
        parts.flat_map(|it| by_parts(it.0, it.1)).collect()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    fn judges_as(batch: &SignatureBatch, expected: &[bool]) {
        let all_hold = !expected.contains(&false);
        assert_eq!(hold_together(&batch.all, &batch.points), all_hold);
        assert_eq!(batch.all_valid(), all_hold);
        assert_eq!(by_parts(&batch.all, &batch.points), expected);
        assert_eq!(batch.verdicts(), expected);
    }

    #[test]
    fn the_forged_are_found_with_and_without_the_lanes() {
        for (count, every) in [
            (0, 1),
            (2, 2),
            (3, 9),
            (9, 1),
            (100, 7),
            (100, 99),
            (250, 255),
        ] {
            let expected = Vec::from_iter((1..=count).map(|it: u8| !it.is_multiple_of(every)));
            let mut batch = SignatureBatch::default();
            for (place, &holds) in (0..).zip(&expected) {
                let key = SigningKey::from_seed(&[place % 17; 32]);
                let (digest, signature) = (Hash([holds.into(); 32]), key.sign(&Hash([1; 32])));
                match place % 2 {
                    0 => batch.add(&key.public(), &digest, &signature),
                    _ => batch.add_unpacked(&key.public().unpack().unwrap(), &digest, &signature),
                }
            }
            judges_as(&batch, &expected);
        }
    }

    #[test]
    fn a_batch_agrees_with_single_checks_on_odd_points_and_errors_that_cancel() {
        let (key, digest) = (SigningKey::from_seed(&[1; 32]), Hash([2; 32]));
        let [r, s]: [[u8; 32]; 2] = bytemuck::cast(key.sign(&digest).0);
        let (a, s) = (key.public().0, Scalar::from_bytes_mod_order(s));
        let [small, other_small] = [1, 3].map(|it| EIGHT_TORSION[it].compress().0);
        let (no_point, mut order) = (Scalar::from(2u8).to_bytes(), (-Scalar::ONE).to_bytes());
        order[0] += 1;
        for (case, holds) in [
            ([[small, other_small, [0; 32]]; 2], true),
            ([[small, other_small, order]; 2], false),
            ([[no_point, small, [0; 32]]; 2], false),
            ([[small, no_point, [0; 32]]; 2], false),
            (
                [s + Scalar::ONE, s - Scalar::ONE].map(|it| [a, r, it.to_bytes()]),
                false,
            ),
        ] {
            let mut batch = SignatureBatch::default();
            batch.add(&key.public(), &digest, &key.sign(&digest));
            for [key, r, s] in case {
                let (key, signature) = (PublicKey(key), Signature(bytemuck::cast([r, s])));
                assert_eq!(key.signed(&digest, &signature), holds);
                batch.add(&key, &digest, &signature);
            }
            judges_as(&batch, &[true, holds, holds]);
        }
    }
}
