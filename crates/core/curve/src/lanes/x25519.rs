//! The Montgomery ladder of RFC 7748, section 5, whose names it uses.

use super::{LANES, field::Element, powers::inverse};

#[target_feature(enable = "avx512ifma")]
pub fn ladder(secret: &[u8; 32], points: &[[u8; 32]; LANES]) -> [[u8; 32]; LANES] {
    let x1 = Element::from_bytes(points);
    let (mut x2, mut z2) = (Element::ONE.wide(), Element::ZERO.wide());
    let (mut x3, mut z3) = (x1.wide(), Element::ONE.wide());
    let mut last_bit = 0;
    // The clamped secret ends with a zero, so nothing is left to swap after the last step.
    for place in (0..255).rev() {
        let bit = match place {
            254 => 1,
            0..3 => 0,
            _ => secret[place / 8] >> (place % 8) & 1,
        };
        // The compiler must not know that all lanes agree, or it might branch on the secret.
        let swap = std::hint::black_box((bit ^ last_bit).wrapping_neg());
        last_bit = bit;
        let (a, b) = (x2.plus(z2).carry(), x2.minus(z2).carry());
        let (c, d) = (x3.plus(z3).carry(), x3.minus(z3).carry());
        // The sum of the two points does not depend on their order, so only the doubled one is chosen.
        let (da, cb) = (d.times(a), c.times(b));
        let (aa, bb) = (a.or_where(swap, c).squared(), b.or_where(swap, d).squared());
        let e = aa.minus(bb).carry();
        x3 = da.plus(cb).carry().squared();
        z3 = da.minus(cb).carry().squared().carry().times(x1);
        x2 = aa.carry().times(bb.carry());
        z2 = aa.plus(e.times_small(121_665)).carry().times(e);
    }
    x2.carry().times(inverse(z2.carry())).carry().to_bytes()
}
