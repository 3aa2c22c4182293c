//! One number modulo p = 2^255 - 19, between its 32 little-endian bytes and five limbs of 51 bits.

use bytemuck::cast;

pub const LIMB: u64 = (1 << 51) - 1;

/// The top bit is ignored.
pub fn from_bytes(bytes: [u8; 32]) -> [u64; 5] {
    let [a, b, c, d] = cast::<_, [[u8; 8]; 4]>(bytes).map(u64::from_le_bytes);
    [
        a,
        a >> 51 | b << 13,
        b >> 38 | c << 26,
        c >> 25 | d << 39,
        d >> 12,
    ]
    .map(|it| it & LIMB)
}

/// The number is below 2p, so it needs p taken off exactly if adding 19 reaches 2^255.
pub fn to_bytes(limbs: [u64; 5]) -> [u8; 32] {
    // Wrapping arithmetic has no check for overflow, which would be a branch on a secret.
    let reaches = (limbs.iter()).fold(19, |carry, limb| limb.wrapping_add(carry) >> 51);
    let mut carry = reaches.wrapping_mul(19);
    let [a, b, c, d, e] = limbs.map(|limb| {
        let sum = limb.wrapping_add(carry);
        carry = sum >> 51;
        sum & LIMB
    });
    cast(
        [
            a | b << 51,
            b >> 13 | c << 38,
            c >> 26 | d << 25,
            d >> 39 | e << 12,
        ]
        .map(u64::to_le_bytes),
    )
}
