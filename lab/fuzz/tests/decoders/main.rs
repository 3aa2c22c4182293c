//! Whatever a decoder is given, it does not panic, and what it lets through is true.
//! Private decoders are fuzzed in their own crates.

mod chain;
mod messages;
mod proofs;
mod text;

#[test]
#[should_panic(expected = "on input")]
fn the_fuzzer_finds_a_length_that_is_trusted() {
    tally_fuzz::fuzz(&[[3, 7, 7, 7]], |bytes| match bytes {
        [length, rest @ ..] => rest[..usize::from(*length)].is_sorted(),
        [] => false,
    });
}
