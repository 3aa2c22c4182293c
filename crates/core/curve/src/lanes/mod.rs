//! Each of eight lanes works on a problem of its own, with AVX-512's multiplier of 52 bits.

mod ed25519;
mod field;
mod limbs;
mod powers;
mod x25519;

use fearless_simd::{Level, kernel};

use crate::Signed;

const LANES: usize = 8;

pub fn agree_each(secret: &[u8; 32], points: &[[u8; 32]]) -> Option<Vec<[u8; 32]>> {
    let simd = Level::new().as_avx512()?;
    Some(in_groups(points, |it| agree(simd, secret, it)))
}

pub fn verify_each(all: &[Signed]) -> Option<Vec<bool>> {
    let simd = Level::new().as_avx512()?;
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

/// A short last group is filled with copies.
fn in_groups<T: Copy, R>(items: &[T], work: impl Fn(&[T; LANES]) -> [R; LANES]) -> Vec<R> {
    let mut results = Vec::with_capacity(items.len());
    for group in items.chunks(LANES) {
        let full = std::array::from_fn(|lane| group[lane.min(group.len() - 1)]);
        results.extend(work(&full).into_iter().take(group.len()));
    }
    results
}
