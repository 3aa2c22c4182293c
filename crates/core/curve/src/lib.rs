//! X25519 agreements and Ed25519 checks, several at a time in a processor's vector registers.
//!
//! A gateway makes one of each for a cold payment. What this crate leaves undone, its callers give to a
//! library, which has the same answers. See `journal/curve-in-lanes.md`.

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

/// The most lanes to use, if the processor has them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Width {
    /// AVX2.
    Four,
    /// AVX-512, with IFMA.
    Eight,
}

/// RFC 7748's `X25519(secret, point)`, in a time that depends on neither. A point of small order gives
/// zeros. It takes the first of the points, for as long as it is quicker than one at a time.
pub fn agree_each(most: Width, secret: &[u8; 32], points: &[[u8; 32]]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    return lanes::agree_each(most, secret, points);
    #[cfg(not(target_arch = "x86_64"))]
    Vec::new()
}

/// Whether each signature holds by the rules of ZIP 215. `None` on a processor without eight lanes.
pub fn verify_each(all: &[Signed]) -> Option<Vec<bool>> {
    #[cfg(target_arch = "x86_64")]
    return lanes::verify_each(all);
    #[cfg(not(target_arch = "x86_64"))]
    None
}
