//! SHA-256 of many short messages at once, one in each lane of an AVX-512 register.
//!
//! That takes under half the time of the processor's SHA instructions, which is all that
//! `hashtree` uses where both exist.

use fearless_simd::{Avx512, Level, prelude::*, u32x16};

use crate::Hash;

const LANES: usize = 16;
/// Two registers' worth go together.
const MOST: usize = 2 * LANES;
/// Fewer messages than this are hashed sooner without the lanes.
const FEWEST: usize = 10;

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

/// What each round adds in the block that only pads a message of 64 bytes.
const PADDING_ROUNDS: [u32; 64] = {
    let (mut w, mut i) = ([0u32; 64], 16);
    (w[0], w[15]) = (1 << 31, 512);
    while i < 64 {
        let (x, y) = (w[i - 15], w[i - 2]);
        w[i] = (w[i - 16].wrapping_add(w[i - 7]))
            .wrapping_add(x.rotate_right(7) ^ x.rotate_right(18) ^ x >> 3)
            .wrapping_add(y.rotate_right(17) ^ y.rotate_right(19) ^ y >> 10);
        i += 1;
    }
    while i > 0 {
        i -= 1;
        w[i] = w[i].wrapping_add(ROUND_CONSTANTS[i]);
    }
    w
};

/// Hashes the first of these pairs, as many as is worth it, and returns how many.
pub fn hash_most_pairs(pairs: &[[u8; 64]], hashes: &mut [Hash]) -> usize {
    let Some(simd) = worth_it(hashes.len()) else {
        return 0;
    };
    let mut done = 0;
    while hashes.len() - done >= FEWEST {
        let count = (hashes.len() - done).min(MOST);
        hash_group(simd, &pairs[done..], 1, true, &mut hashes[done..][..count]);
        done += count;
    }
    done
}

/// Hashes the first of some messages, as many as is worth it, and returns how many. Each takes
/// `blocks` blocks with its padding. `write` fills in the message of an index, and gives its length.
pub fn hash_most(
    blocks: usize,
    hashes: &mut [Hash],
    write: impl Fn(usize, &mut [u8]) -> usize,
) -> usize {
    let Some(simd) = worth_it(hashes.len()) else {
        return 0;
    };
    let mut buffer = vec![[0; 64]; blocks * hashes.len().min(MOST)];
    let mut done = 0;
    while hashes.len() - done >= FEWEST {
        let count = (hashes.len() - done).min(MOST);
        for (lane, message) in buffer.chunks_exact_mut(blocks).take(count).enumerate() {
            let (message, bits) = message.as_flattened_mut().split_at_mut(64 * blocks - 8);
            let length = write(done + lane, message);
            message[length] = 0x80;
            message[length + 1..].fill(0);
            bits.copy_from_slice(&(8 * length as u64).to_be_bytes());
        }
        hash_group(simd, &buffer, blocks, false, &mut hashes[done..][..count]);
        done += count;
    }
    done
}

#[inline]
fn worth_it(messages: usize) -> Option<Avx512> {
    (messages >= FEWEST).then(Level::new)?.as_avx512()
}

/// `messages` holds `blocks` blocks for each hash. They are padded already, unless they are pairs.
fn hash_group(
    simd: Avx512,
    messages: &[[u8; 64]],
    blocks: usize,
    are_pairs: bool,
    out: &mut [Hash],
) {
    simd.vectorize(
        #[inline(always)]
        || match out.len() <= LANES {
            true => hash_lanes::<1>(simd, messages, blocks, are_pairs, out),
            false => hash_lanes::<2>(simd, messages, blocks, are_pairs, out),
        },
    );
}

#[inline(always)]
fn hash_lanes<const SETS: usize>(
    simd: Avx512,
    messages: &[[u8; 64]],
    blocks: usize,
    are_pairs: bool,
    out: &mut [Hash],
) {
    let zero = Word::splat(simd, 0);
    let mut state = [[zero; 8]; SETS];
    for (at, word) in state.as_flattened_mut().iter_mut().enumerate() {
        *word += INITIAL[at % 8];
    }
    for block in 0..blocks {
        let mut words = [[zero; 16]; SETS];
        for (set, words) in words.iter_mut().enumerate() {
            let mut rows = [zero; 16];
            for (lane, row) in rows.iter_mut().enumerate() {
                // Spare lanes hash the last message again.
                let message = (set * LANES + lane).min(out.len() - 1);
                let block: [u32; 16] = bytemuck::cast(messages[message * blocks + block]);
                *row = Word::simd_from(simd, block).swap_bytes();
            }
            *words = transpose(rows);
        }
        compress(
            &mut state,
            #[inline(always)]
            |sum, set, pass, i| {
                let w = &mut words[set];
                let sum = sum + w[i] + ROUND_CONSTANTS[16 * pass + i];
                if pass < 3 {
                    let (x, y) = (w[(i + 1) % 16], w[(i + 14) % 16]);
                    w[i] += (rotate(x, 7) ^ rotate(x, 18) ^ x >> 3)
                        + (rotate(y, 17) ^ rotate(y, 19) ^ y >> 10)
                        + w[(i + 9) % 16];
                }
                sum
            },
        );
    }
    if are_pairs {
        compress(
            &mut state,
            #[inline(always)]
            |sum, _, pass, i| sum + PADDING_ROUNDS[16 * pass + i],
        );
    }
    for (mut state, out) in state.into_iter().zip(out.chunks_mut(LANES)) {
        for _ in 0..3 {
            state = shuffle(state);
        }
        let mut hashes = [[0u32; 16]; 8];
        for (two, word) in hashes.iter_mut().zip(state) {
            *two = word.swap_bytes().into();
        }
        out.copy_from_slice(&bytemuck::cast_slice(&hashes)[..out.len()]);
    }
}

#[inline(always)]
fn transpose(rows: [Word; 16]) -> [Word; 16] {
    shuffle(shuffle(shuffle(shuffle(rows))))
}

/// Interleaves the first half of all the numbers with the second.
#[inline(always)]
fn shuffle<const N: usize>(before: [Word; N]) -> [Word; N] {
    let mut rows = before;
    for row in 0..N / 2 {
        rows[2 * row] = before[row].zip_low(before[row + N / 2]);
        rows[2 * row + 1] = before[row].zip_high(before[row + N / 2]);
    }
    rows
}

#[inline(always)]
fn rotate(x: Word, bits: u32) -> Word {
    x >> bits | x << (32 - bits)
}

/// A round waits for the one before, so the sets take turns. `add` adds a set's word for one of
/// the sixteen rounds of a pass.
#[inline(always)]
fn compress<const SETS: usize>(
    state: &mut [[Word; 8]; SETS],
    mut add: impl FnMut(Word, usize, usize, usize) -> Word,
) {
    let mut working = *state;
    for pass in 0..4 {
        // Written out, so that every index is a constant and the state stays in registers.
        macro_rules! rounds {
            ($($i:literal)*) => {$(
                for (set, working) in working.iter_mut().enumerate() {
                    let [a, b, c, d, e, f, g, h] = *working;
                    let sum_e = rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25);
                    let sum_a = rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22);
                    let carried = add(h, set, pass, $i) + (g ^ e & (f ^ g)) + sum_e;
                    *working = [carried + sum_a + (a & b | c & (a | b)), a, b, c, d + carried, e, f, g];
                }
            )*};
        }
        rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (word, worked) in state
        .as_flattened_mut()
        .iter_mut()
        .zip(working.as_flattened())
    {
        *word += *worked;
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    /// A processor without AVX-512 hashes none here.
    #[test]
    fn every_length_hashes_as_in_the_library() {
        for length in 0..=300_usize {
            let message = |index| Vec::from_iter((0..length).map(|at| (at * 7 + index * 31) as u8));
            let mut hashes = [Hash::ZERO; MOST + FEWEST];
            let done = hash_most((length + 9).div_ceil(64), &mut hashes, |index, bytes| {
                bytes[..length].copy_from_slice(&message(index));
                length
            });
            let has_lanes = Level::new().as_avx512().is_some();
            assert_eq!(done, if has_lanes { hashes.len() } else { 0 });
            for (index, hash) in hashes[..done].iter().enumerate() {
                assert_eq!(hash.0, *Sha256::digest(message(index)), "{length} bytes");
            }
        }
    }
}
