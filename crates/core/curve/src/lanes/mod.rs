//! Each of eight lanes works on a problem of its own, with AVX-512's multiplier of 52 bits.

mod ed25519;
mod field;
mod limbs;
mod powers;
mod x25519;

use std::sync::LazyLock;

use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use fearless_simd::{Avx512, Level, kernel};

use crate::Signed;

const LANES: usize = 8;
/// A sum of fewer signatures costs more than it saves.
const FEWEST_SUMMED: usize = 4 * LANES;

/// The tests may never have run on this kind of processor, so each process makes a few of their comparisons.
static SIMD: LazyLock<Option<Avx512>> =
    LazyLock::new(|| Level::new().as_avx512().filter(|it| equals_library(*it)));

pub fn agree_each(secret: &[u8; 32], points: &[[u8; 32]]) -> Option<Vec<[u8; 32]>> {
    let simd = (*SIMD)?;
    Some(in_groups(points, |it| agree(simd, secret, it)))
}

pub fn verify_each(all: &[Signed]) -> Option<Vec<bool>> {
    let simd = (*SIMD)?;
    if all.len() >= FEWEST_SUMMED && hold_together(simd, all) {
        return Some(vec![true; all.len()]);
    }
    Some(in_groups(all, |it| verify(simd, it)))
}

/// Random inputs in every lane, and a forgery in some. It takes about a millisecond.
fn equals_library(simd: Avx512) -> bool {
    let (secret, points): (_, [[u8; 32]; LANES]) = rand::random();
    let shared = points.map(|it| MontgomeryPoint(it).mul_clamped(secret).0);
    let honest = points.map(|message| {
        let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(rand::random()));
        let [key, r] = [secret, nonce].map(|it| EdwardsPoint::mul_base(&it).compress().0);
        let with = |s| Signed {
            key,
            message,
            signature: bytemuck::cast([r, s]),
        };
        with((nonce + ed25519::challenge(&with([0; 32])) * secret).to_bytes())
    });
    let mut forged = honest;
    forged
        .iter_mut()
        .step_by(2)
        .for_each(|it| it.message[0] ^= 1);
    agree(simd, &secret, &points) == shared
        && verify(simd, &forged) == std::array::from_fn(|lane| lane % 2 == 1)
        && hold_together(simd, &honest)
        && !hold_together(simd, &forged)
}

kernel!(
    fn agree(simd: Avx512, secret: &[u8; 32], points: &[[u8; 32]; LANES]) -> [[u8; 32]; LANES] {
        x25519::ladder(secret, points)
    }
);

kernel!(
    fn verify(simd: Avx512, all: &[Signed; LANES]) -> [bool; LANES] {
        ed25519::verify(all)
    }
);

kernel!(
    fn hold_together(simd: Avx512, all: &[Signed]) -> bool {
        ed25519::hold_together(all)
    }
);

/// A short last group is filled with copies.
fn in_groups<T: Copy, R>(items: &[T], work: impl Fn(&[T; LANES]) -> [R; LANES]) -> Vec<R> {
    let mut results = Vec::with_capacity(items.len());
    for group in items.chunks(LANES) {
        let full = std::array::from_fn(|lane| group[lane.min(group.len() - 1)]);
        results.extend(work(&full).into_iter().take(group.len()));
    }
    results
}

/// A sum that failed wrongly would change no verdict, so only this shows that it works.
#[test]
fn a_sum_holds_exactly_if_each_of_its_signatures_does() {
    use curve25519_dalek::Scalar;
    use ed25519_zebra::{SigningKey, VerificationKey};

    let Some(simd) = Level::new().as_avx512() else {
        return;
    };
    for (count, keys) in [(2, 1), (15, 15), (16, 16), (17, 3), (49, 47), (130, 1)] {
        let sign = |place: u8| {
            let (key, message) = (SigningKey::from([place % keys; 32]), [place; 32]);
            Signed {
                key: VerificationKey::from(&key).into(),
                message,
                signature: key.sign(&message).into(),
            }
        };
        let all = Vec::from_iter((0..count).map(sign));
        assert!(hold_together(simd, &all));
        for place in 0..all.len() {
            // Two errors that would cancel if both had the same weight.
            let mut forged = all.clone();
            for (at, error) in [(place, Scalar::ONE), (place + 1, -Scalar::ONE)] {
                let s = forged[at % all.len()].signature.last_chunk_mut().unwrap();
                *s = (Scalar::from_bytes_mod_order(*s) + error).to_bytes();
                assert!(!hold_together(simd, &forged));
            }
        }
    }
}
