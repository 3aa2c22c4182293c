//! X25519 agreements and Ed25519 checks, several at a time in a processor's vector registers.
//!
//! A gateway makes one of each for a cold payment. Each function gives `None` on a processor without
//! AVX-512, on one whose answers differ from a library's, or for so few that one at a time is quicker.
//! Its caller then asks a library. See `journal/curve-in-lanes.md`.

#![cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]

#[cfg(target_arch = "x86_64")]
mod lanes;

/// An Ed25519 signature over 32 bytes.
#[derive(Debug, Clone, Copy)]
pub struct Signed {
    pub key: [u8; 32],
    pub message: [u8; 32],
    pub signature: [u8; 64],
}

/// RFC 7748's `X25519(secret, point)` for each point, in a time that depends on neither. A point of small
/// order gives zeros.
pub fn agree_each(secret: &[u8; 32], points: &[[u8; 32]]) -> Option<Vec<[u8; 32]>> {
    #[cfg(target_arch = "x86_64")]
    if points.len() > 1 {
        return lanes::agree_each(secret, points);
    }
    None
}

/// Whether each signature holds by the rules of ZIP 215. Many cost least if all of them do.
pub fn verify_each(all: &[Signed]) -> Option<Vec<bool>> {
    #[cfg(target_arch = "x86_64")]
    if all.len() > 2 {
        return lanes::verify_each(all);
    }
    None
}
