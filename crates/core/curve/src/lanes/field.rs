//! Eight numbers modulo p = 2^255 - 19, each in five limbs of 51 bits. No branch or address depends
//! on their values.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_cmpeq_epi64_mask,
    _mm512_madd52hi_epu64 as add_high_half, _mm512_madd52lo_epu64 as add_low_half,
    _mm512_mask_blend_epi64, _mm512_or_si512 as or, _mm512_slli_epi64 as shift_left,
    _mm512_srli_epi64 as shift_right, _mm512_sub_epi64 as subtract, _mm512_test_epi64_mask,
};

use bytemuck::{cast, must_cast};

use super::{
    LANES,
    limbs::{self, LIMB},
};

const NOTHING: __m512i = splat(0);
/// 1,024 p. Each limb is nearly 2^61.
const MULTIPLE_OF_P: [u64; 5] = [
    (LIMB - 18) << 10,
    LIMB << 10,
    LIMB << 10,
    LIMB << 10,
    LIMB << 10,
];

/// One bit for each lane.
pub type Mask = u8;

/// What can be multiplied, since the multiplier reads 52 bits: each limb is below 2^51 + 2^18.
#[derive(Clone, Copy)]
pub struct Element([__m512i; 5]);

/// A product, whose limbs are below 2^59, or a sum of up to four products, each added or subtracted.
#[derive(Clone, Copy)]
pub struct Wide([__m512i; 5]);

const fn splat(value: u64) -> __m512i {
    must_cast([value; LANES])
}

impl Element {
    pub const ZERO: Self = Self::constant([0; 5]);
    pub const ONE: Self = Self::constant([1, 0, 0, 0, 0]);

    pub const fn constant([a, b, c, d, e]: [u64; 5]) -> Self {
        Self([splat(a), splat(b), splat(c), splat(d), splat(e)])
    }

    pub fn from_bytes(numbers: &[[u8; 32]; LANES]) -> Self {
        let limbs = numbers.map(limbs::from_bytes);
        Self(std::array::from_fn(|i| cast(limbs.map(|it| it[i]))))
    }

    pub fn to_bytes(self) -> [[u8; 32]; LANES] {
        let limbs: [[u64; LANES]; 5] = cast(self.0);
        std::array::from_fn(|lane| limbs::to_bytes(limbs.map(|it| it[lane])))
    }

    /// The limbs of the equal number below p. An element is below 2p, so it needs p taken off exactly
    /// if adding 19 reaches 2^255.
    #[target_feature(enable = "avx512ifma")]
    fn least(self) -> [__m512i; 5] {
        let (mut limbs, mut carry) = (self.0, splat(19));
        for limb in limbs {
            carry = shift_right::<51>(add(limb, carry));
        }
        carry = add_low_half(NOTHING, carry, splat(19));
        for limb in &mut limbs {
            let sum = add(*limb, carry);
            (*limb, carry) = (and(sum, splat(LIMB)), shift_right::<51>(sum));
        }
        limbs
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_zero(self) -> Mask {
        let [a, b, c, d, e] = self.least();
        _mm512_cmpeq_epi64_mask(or(or(or(a, b), or(c, d)), e), NOTHING)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_odd(self) -> Mask {
        _mm512_test_epi64_mask(self.least()[0], splat(1))
    }

    #[inline]
    pub const fn wide(self) -> Wide {
        Wide(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negated(self) -> Self {
        Self::ZERO.wide().minus(self.wide()).carry()
    }

    /// `other` in the lanes of `mask`, and itself in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn or_where(self, mask: Mask, other: Self) -> Self {
        Self(self.wide().or_where(mask, other.wide()).0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn times(self, other: Self) -> Wide {
        let (mut low, mut high) = ([NOTHING; 10], [NOTHING; 10]);
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = add_low_half(low[i + j], self.0[i], other.0[j]);
                high[i + j + 1] = add_high_half(high[i + j + 1], self.0[i], other.0[j]);
            }
        }
        fold(low, high)
    }

    /// The product of two different limbs counts twice, so it is made once and put a bit higher.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn squared(self) -> Wide {
        let (mut once, mut twice, mut fourfold) = ([NOTHING; 10], [NOTHING; 10], [NOTHING; 10]);
        for i in 0..5 {
            for j in i + 1..5 {
                fourfold[i + j + 1] = add_high_half(fourfold[i + j + 1], self.0[i], self.0[j]);
            }
        }
        for k in 0..10 {
            twice[k] = add(fourfold[k], fourfold[k]);
        }
        for i in 0..5 {
            once[2 * i] = add_low_half(NOTHING, self.0[i], self.0[i]);
            twice[2 * i + 1] = add_high_half(twice[2 * i + 1], self.0[i], self.0[i]);
            for j in i + 1..5 {
                twice[i + j] = add_low_half(twice[i + j], self.0[i], self.0[j]);
            }
        }
        fold(once, twice)
    }

    /// `factor` is below 2^32.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn times_small(self, factor: u32) -> Wide {
        let (mut low, mut high) = ([NOTHING; 10], [NOTHING; 10]);
        for i in 0..5 {
            low[i] = add_low_half(NOTHING, self.0[i], splat(factor.into()));
            high[i + 1] = add_high_half(NOTHING, self.0[i], splat(factor.into()));
        }
        fold(low, high)
    }
}

/// Adds up a product's ten columns. A high half begins at bit 52, so it counts twice in the next
/// column, and a column past the fifth counts 19 times, five places lower.
///
/// A low half is below 2^52, and a high one barely over 2^50. So a column is below 8 × 2^52, and the
/// sixth, which is the largest past the fifth, below 6.6 × 2^52. No sum reaches 128 × 2^52.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn fold(low: [__m512i; 10], high: [__m512i; 10]) -> Wide {
    let mut limbs = [NOTHING; 5];
    for i in 0..5 {
        let lower = add(low[i], add(high[i], high[i]));
        let upper = add(low[i + 5], add(high[i + 5], high[i + 5]));
        let thrice = add(upper, add(upper, upper));
        limbs[i] = add(add(lower, thrice), shift_left::<4>(upper));
    }
    Wide(limbs)
}

impl Wide {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn plus(mut self, other: Self) -> Self {
        for i in 0..5 {
            self.0[i] = add(self.0[i], other.0[i]);
        }
        self
    }

    /// `other` is one product, or the sum of two.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn minus(mut self, other: Self) -> Self {
        for (i, multiple) in MULTIPLE_OF_P.into_iter().enumerate() {
            self.0[i] = subtract(add(self.0[i], splat(multiple)), other.0[i]);
        }
        self
    }

    /// `other` in the lanes of `mask`, and itself in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn or_where(mut self, mask: Mask, other: Self) -> Self {
        for i in 0..5 {
            self.0[i] = _mm512_mask_blend_epi64(mask, self.0[i], other.0[i]);
        }
        self
    }

    /// Each lane takes the number of the one that is `by` further on.
    pub fn rotated(self, by: usize) -> Self {
        let mut limbs: [[u64; LANES]; 5] = cast(self.0);
        limbs.iter_mut().for_each(|limb| limb.rotate_left(by));
        Self(cast(limbs))
    }

    /// Each limb hands its top 13 bits to the next.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn carry(self) -> Element {
        let mut limbs = self.0;
        for limb in &mut limbs {
            *limb = and(*limb, splat(LIMB));
        }
        limbs[0] = add_low_half(limbs[0], shift_right::<51>(self.0[4]), splat(19));
        for (limb, below) in limbs[1..].iter_mut().zip(self.0) {
            *limb = add(*limb, shift_right::<51>(below));
        }
        Element(limbs)
    }
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, kernel};

    use super::*;

    kernel!(
        fn check_extremes(simd: Avx512) {
            let largest = Wide([splat(u64::MAX); 5]).carry();
            let limbs = |it: [__m512i; 5]| cast::<_, [[u64; LANES]; 5]>(it).concat();
            assert!(
                limbs(largest.0)
                    .iter()
                    .all(|&it| it < (1 << 51) + (1 << 18))
            );
            let least = Element(largest.least());
            for product in [largest.squared(), largest.times(largest)] {
                assert!(limbs(product.0).iter().all(|&it| it < 1 << 59));
                let nothing = product
                    .plus(product)
                    .minus(least.squared().plus(least.squared()));
                assert_eq!(nothing.carry().is_zero(), Mask::MAX);
            }
            let p = Element::constant(MULTIPLE_OF_P.map(|it| it >> 10));
            assert_eq!(p.to_bytes(), [[0; 32]; LANES]);
            assert_eq!((p.is_odd(), Element::ONE.negated().is_odd()), (0, 0));
        }
    );

    #[test]
    fn the_largest_limbs_overflow_nothing() {
        if let Some(simd) = Level::new().as_avx512() {
            check_extremes(simd);
        }
    }
}
