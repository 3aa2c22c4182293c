//! Eight lanes, with AVX-512's multiplier of 52 bits.

mod ed25519;
mod field;

use fearless_simd::kernel;

use self::field::Element;
use crate::Signed;

const LANES: usize = 8;

super::ladder::define_ladder!("avx512ifma");

kernel!(
    pub fn agree(simd: Avx512, secret: &[u8; 32], points: &[[u8; 32]; LANES]) -> [[u8; 32]; LANES] {
        ladder(secret, points)
    }
);

kernel!(
    pub fn verify(simd: Avx512, all: &[Signed; LANES]) -> [bool; LANES] {
        ed25519::verify(all)
    }
);
