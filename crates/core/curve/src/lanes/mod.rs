//! Each of eight lanes works on a problem of its own, with AVX-512's multiplier of 52 bits.

mod ed25519;
mod field;
mod limbs;
mod powers;
mod x25519;

use fearless_simd::{Level, kernel};

use crate::Signed;

const LANES: usize = 8;
/// A sum of fewer signatures costs more than it saves.
const FEWEST_SUMMED: usize = 4 * LANES;

pub fn agree_each(secret: &[u8; 32], points: &[[u8; 32]]) -> Option<Vec<[u8; 32]>> {
    let simd = Level::new().as_avx512()?;
    Some(in_groups(points, |it| agree(simd, secret, it)))
}

pub fn verify_each(all: &[Signed]) -> Option<Vec<bool>> {
    let simd = Level::new().as_avx512()?;
    if all.len() >= FEWEST_SUMMED && hold_together(simd, all) {
        return Some(vec![true; all.len()]);
    }
    Some(in_groups(all, |it| verify(simd, it)))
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
