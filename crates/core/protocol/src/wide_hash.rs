//! SHA-256 of sixteen short messages at once, one in each lane of an AVX-512 register.
//!
//! That takes about half the time of the processor's SHA instructions, which is all that
//! `hashtree` uses where both exist.

use fearless_simd::{Avx512, Level, prelude::*, u32x16};

use crate::Hash;

pub const LANES: usize = 16;

type Word = u32x16<Avx512>;

/// The fractional bits of the square roots, and of the cube roots, of the first primes (FIPS 180-4).
const INITIAL: [u32; 8] = root_fractions(2);
const ROUND_CONSTANTS: [u32; 64] = root_fractions(3);

const fn root_fractions<const N: usize>(power: u32) -> [u32; N] {
    let (mut fractions, mut found, mut number) = ([0; N], 0, 2u128);
    while found < N {
        let mut divisor = 2;
        while number % divisor != 0 {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0u128, 1 << 36);
            while bit > 0 {
                if (root | bit).pow(power) <= number << (32 * power) {
                    root |= bit;
                }
                bit >>= 1;
            }
            fractions[found] = root as u32;
            found += 1;
        }
        number += 1;
    }
    fractions
}

/// Hashes the first of these messages of `length` bytes, in whole sixteens, and returns how many.
/// `write` fills in the message of an index. A message and its padding must fit two blocks.
pub fn hash_most(length: usize, hashes: &mut [Hash], write: impl Fn(usize, &mut [u8])) -> usize {
    let (groups, _) = hashes.as_chunks_mut::<LANES>();
    let Some(simd) = Level::new().as_avx512().filter(|_| !groups.is_empty()) else {
        return 0;
    };
    let blocks = (length + 9).div_ceil(64);
    let mut padded = [0; 128];
    padded[length] = 0x80;
    padded[64 * blocks - 8..64 * blocks].copy_from_slice(&(8 * length as u64).to_be_bytes());
    let mut messages = [padded; LANES];
    for (group, hashes) in groups.iter_mut().enumerate() {
        for (lane, message) in messages.iter_mut().enumerate() {
            write(group * LANES + lane, &mut message[..length]);
        }
        simd.vectorize(
            #[inline(always)]
            || hash_lanes(simd, &messages, blocks, hashes),
        );
    }
    groups.len() * LANES
}

#[inline(always)]
fn hash_lanes(simd: Avx512, messages: &[[u8; 128]; LANES], blocks: usize, out: &mut [Hash; LANES]) {
    let zero = Word::splat(simd, 0);
    let mut state = [zero; 8];
    for (word, initial) in state.iter_mut().zip(INITIAL) {
        *word += initial;
    }
    for block in 0..blocks {
        let mut words = [zero; 16];
        for (row, message) in words.iter_mut().zip(messages) {
            let block: [u32; 16] = bytemuck::cast(message.as_chunks::<64>().0[block]);
            *row = swap_bytes(block.simd_into(simd));
        }
        compress(&mut state, transpose(words));
    }
    let mut words = [zero; 16];
    for (row, word) in words.iter_mut().zip(state) {
        *row = swap_bytes(word);
    }
    for (hash, row) in out.iter_mut().zip(transpose(words)) {
        *hash = bytemuck::cast::<[u32; 16], [Hash; 2]>(row.into())[0];
    }
}

#[inline(always)]
fn transpose(mut rows: [Word; 16]) -> [Word; 16] {
    for _ in 0..4 {
        let before = rows;
        for row in 0..8 {
            rows[2 * row] = before[row].zip_low(before[row + 8]);
            rows[2 * row + 1] = before[row].zip_high(before[row + 8]);
        }
    }
    rows
}

#[inline(always)]
fn swap_bytes(x: Word) -> Word {
    rotate(x, 8) & 0xff00_ff00 | rotate(x, 24) & 0x00ff_00ff
}

#[inline(always)]
fn rotate(x: Word, bits: u32) -> Word {
    x >> bits | x << (32 - bits)
}

#[inline(always)]
fn compress(state: &mut [Word; 8], mut w: [Word; 16]) {
    let mut working = *state;
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Written out, so that every index is a constant and the words stay in registers.
        macro_rules! rounds {
            ($($i:literal)*) => {$(
                let [a, b, c, d, e, f, g, h] = working;
                let sum_e = rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25);
                let sum_a = rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22);
                let carried = h + w[$i] + constants[$i] + (g ^ e & (f ^ g)) + sum_e;
                working = [carried + sum_a + (a & b | c & (a | b)), a, b, c, d + carried, e, f, g];
                if pass < 3 {
                    let (x, y) = (w[($i + 1) % 16], w[($i + 14) % 16]);
                    w[$i] += (rotate(x, 7) ^ rotate(x, 18) ^ x >> 3)
                        + (rotate(y, 17) ^ rotate(y, 19) ^ y >> 10)
                        + w[($i + 9) % 16];
                }
            )*};
        }
        rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (word, worked) in state.iter_mut().zip(working) {
        *word += worked;
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    /// A processor without AVX-512 hashes none here.
    #[test]
    fn every_length_that_fits_two_blocks_hashes_as_in_the_library() {
        for length in 0..=119 {
            let message = |index| Vec::from_iter((0..length).map(|at| (at * 7 + index * 31) as u8));
            let mut hashes = [Hash::ZERO; 2 * LANES + 1];
            let done = hash_most(length, &mut hashes, |index, bytes| {
                bytes.copy_from_slice(&message(index));
            });
            let has_lanes = Level::new().as_avx512().is_some();
            assert_eq!(done, if has_lanes { 2 * LANES } else { 0 });
            for (index, hash) in hashes[..done].iter().enumerate() {
                assert_eq!(hash.0, *Sha256::digest(message(index)), "{length} bytes");
            }
        }
    }
}
