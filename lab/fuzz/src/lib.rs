//! Feeds a decoder damaged copies of valid inputs, in an ordinary test on the stable compiler.
//!
//! The inputs are the same on every run. For a longer search, set `TALLY_FUZZ_CASES` and
//! `TALLY_FUZZ_SEED`.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const CASES: u64 = 10_000;
const MOST_EDITS: usize = 4;
/// Longer than a hash, so that one edit can replace or repeat a whole field.
const LONGEST_STRETCH: usize = 40;

/// Lengths and counts at their edges, and text that parsers treat specially.
const TOKENS: &[&[u8]] = &[
    &[0],
    &[1],
    &[0x7f],
    &[0x80],
    &[0xff],
    &[0xff; 2],
    &[0; 4],
    &[0xff; 4],
    &[0; 8],
    &[0xff; 8],
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"\xef\xbb\xbf",
    b"\xff\xfe",
    "é".as_bytes(),
    "\u{1f4b8}".as_bytes(),
    b"18446744073709551616",
    b"1e308",
    b"nan",
    b"-",
    b".",
    b",",
    b";",
    b":",
    b"=",
    b"&",
    b"%",
    b"\"",
    b" ",
    b"\r\n",
];

/// `decode` returns whether it accepted the input, and panics if a property is broken. It must
/// accept every sample as it stands, or the fuzzing would never get past its first check.
#[track_caller]
pub fn fuzz(samples: &[impl AsRef<[u8]>], mut decode: impl FnMut(&[u8]) -> bool) {
    for (index, sample) in samples.iter().enumerate() {
        assert!(decode(sample.as_ref()), "sample {index} was refused");
    }
    for input in mutants(samples).take(setting("TALLY_FUZZ_CASES", CASES) as usize) {
        let outcome = catch_unwind(AssertUnwindSafe(|| decode(&input)));
        assert!(outcome.is_ok(), "on input {}", hex::encode(&input));
    }
}

#[track_caller]
pub fn fuzz_text(samples: &[impl AsRef<[u8]>], mut decode: impl FnMut(&str) -> bool) {
    fuzz(samples, |bytes| decode(&String::from_utf8_lossy(bytes)));
}

/// Endless copies of the samples, each with a few edits.
pub fn mutants(samples: &[impl AsRef<[u8]>]) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(setting("TALLY_FUZZ_SEED", 0));
    samples.iter().cycle().map(move |sample| {
        let mut bytes = sample.as_ref().to_vec();
        for _ in 0..rng.random_range(1..=MOST_EDITS) {
            edit(&mut rng, &mut bytes);
        }
        bytes
    })
}

fn edit(rng: &mut impl Rng, bytes: &mut Vec<u8>) {
    let at = rng.random_range(0..=bytes.len());
    let until = |length: usize| bytes.len().min(at + length);
    let stretch = at..until(rng.random_range(1..=LONGEST_STRETCH));
    let token = TOKENS[rng.random_range(0..TOKENS.len())];
    // Most edits keep the length, since a binary format refuses most others at once.
    let (range, replacement) = match rng.random_range(0..12) {
        0 => (at..bytes.len(), Vec::new()),
        1 => (stretch, Vec::new()),
        2 => (at..at, bytes[stretch].to_vec()),
        3 => (at..at, token.to_vec()),
        4..8 => (at..until(token.len()), token.to_vec()),
        8..10 => (at..until(1), vec![rng.random()]),
        _ => {
            let flipped = bytes.get(at).map(|byte| byte ^ 1 << rng.random_range(0..8));
            (at..until(1), Vec::from_iter(flipped))
        }
    };
    bytes.splice(range, replacement);
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| {
        text.parse()
            .unwrap_or_else(|_| panic!("{name} must be a whole number"))
    })
}
