//! Each lane of a vector register works on a problem of its own.

mod eight;
mod four;
mod ladder;
mod limbs;

use fearless_simd::Level;

use crate::{Signed, Width};

pub fn agree_each(most: Width, secret: &[u8; 32], points: &[[u8; 32]]) -> Vec<[u8; 32]> {
    let level = Level::new();
    match (
        level.as_avx512().filter(|_| most == Width::Eight),
        level.as_avx2(),
    ) {
        (Some(simd), _) => in_groups(points, 2, |it| eight::agree(simd, secret, it)),
        (_, Some(simd)) => in_groups(points, 3, |it| four::agree(simd, secret, it)),
        _ => Vec::new(),
    }
}

pub fn verify_each(all: &[Signed]) -> Option<Vec<bool>> {
    let simd = Level::new().as_avx512()?;
    Some(in_groups(all, 1, |it| eight::verify(simd, it)))
}

/// A short last group is filled with copies, or left out if it has under `fewest`.
fn in_groups<T: Copy, R, const LANES: usize>(
    items: &[T],
    fewest: usize,
    work: impl Fn(&[T; LANES]) -> [R; LANES],
) -> Vec<R> {
    let mut results = Vec::with_capacity(items.len());
    for group in items.chunks(LANES).filter(|it| it.len() >= fewest) {
        let full = std::array::from_fn(|lane| group[lane.min(group.len() - 1)]);
        results.extend(work(&full).into_iter().take(group.len()));
    }
    results
}
