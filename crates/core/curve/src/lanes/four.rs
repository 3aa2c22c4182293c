//! Four lanes, with AVX2's multiplier of 32 bits. They make only agreements, since a library's batch
//! checks signatures as quickly as they could.

use std::arch::x86_64::{
    __m256i, _mm256_add_epi64 as add, _mm256_and_si256 as and, _mm256_blendv_epi8,
    _mm256_mul_epu32 as multiply, _mm256_set1_epi8, _mm256_slli_epi64 as shift_left,
    _mm256_srli_epi64 as shift_right, _mm256_sub_epi64 as subtract,
};

use bytemuck::{cast, must_cast};
use fearless_simd::kernel;

use super::limbs;

const LANES: usize = 4;
const NOTHING: __m256i = splat(0);
/// The largest limb at an even and at an odd place.
const FULL: [u64; 2] = [(1 << 26) - 1, (1 << 25) - 1];

super::ladder::define_ladder!("avx2");

kernel!(
    pub fn agree(simd: Avx2, secret: &[u8; 32], points: &[[u8; 32]; LANES]) -> [[u8; 32]; LANES] {
        ladder(secret, points)
    }
);

/// A loop over the limbs that is sure to be unrolled.
macro_rules! each_limb {
    ($i:ident, $body:expr) => {
        each_limb!($i, $body, 0 1 2 3 4 5 6 7 8 9)
    };
    ($i:ident, $body:expr, $($place:literal)*) => {{
        $({ let $i: usize = $place; $body; })*
    }};
}

const fn splat(value: u64) -> __m256i {
    must_cast([value; LANES])
}

/// Four numbers modulo p, each in ten limbs of 26 and 25 bits in turn. No branch or address depends on
/// their values.
///
/// A product's limbs are barely over full. Those of the sum or the difference of two are barely over three
/// times that, and can still be multiplied: 19 times a limb fits 32 bits, and a column stays below 2^63.
#[derive(Clone, Copy)]
struct Element([__m256i; 10]);

impl Element {
    const ZERO: Self = Self([NOTHING; 10]);
    const ONE: Self = {
        let mut one = Self::ZERO;
        one.0[0] = splat(1);
        one
    };

    fn from_bytes(numbers: &[[u8; 32]; LANES]) -> Self {
        let pairs = numbers.map(limbs::from_bytes);
        let limb = |i: usize| cast(pairs.map(|it| it[i / 2] >> (i % 2 * 26) & FULL[i % 2]));
        Self(std::array::from_fn(limb))
    }

    /// Only for a product.
    fn to_bytes(self) -> [[u8; 32]; LANES] {
        let pairs: [[[u64; LANES]; 2]; 5] = cast(self.0);
        let join = |lane: usize| pairs.map(|[low, high]| low[lane].wrapping_add(high[lane] << 26));
        std::array::from_fn(|lane| limbs::to_bytes(join(lane)))
    }

    /// The ladder's two steps between a product and a factor are needed only with eight lanes.
    #[inline]
    fn wide(self) -> Self {
        self
    }

    #[inline]
    fn carry(self) -> Self {
        self
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus(mut self, other: Self) -> Self {
        each_limb!(i, self.0[i] = add(self.0[i], other.0[i]));
        self
    }

    /// Adds 2p first.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn minus(mut self, other: Self) -> Self {
        each_limb!(i, {
            let two_p = splat(2 * (FULL[i % 2] - if i == 0 { 18 } else { 0 }));
            self.0[i] = subtract(add(self.0[i], two_p), other.0[i]);
        });
        self
    }

    /// `other` if `mask` is all ones, and itself if it is zero.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn or_where(mut self, mask: u8, other: Self) -> Self {
        let mask = _mm256_set1_epi8(mask.cast_signed());
        each_limb!(
            i,
            self.0[i] = _mm256_blendv_epi8(self.0[i], other.0[i], mask)
        );
        self
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn times(self, other: Self) -> Self {
        product(&self.0, &other.0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn squared(self) -> Self {
        square(&self.0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn times_small(mut self, factor: u32) -> Self {
        each_limb!(i, self.0[i] = multiply(self.0[i], splat(factor.into())));
        reduce(self.0)
    }
}

/// Two limbs at odd places make a bit more than their column's worth, so they count twice. A column
/// past the tenth counts 19 times, ten places lower.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn product(f: &[__m256i; 10], g: &[__m256i; 10]) -> Element {
    let (mut g19, mut columns) = (*g, [NOTHING; 10]);
    each_limb!(j, g19[j] = multiply(g[j], splat(19)));
    each_limb!(i, {
        each_limb!(j, {
            let left = if i & j & 1 == 1 {
                add(f[i], f[i])
            } else {
                f[i]
            };
            let right = if i + j < 10 { g[j] } else { g19[j] };
            columns[(i + j) % 10] = add(columns[(i + j) % 10], multiply(left, right));
        });
    });
    reduce(columns)
}

/// The product of two different limbs is made once, and counts twice.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn square(f: &[__m256i; 10]) -> Element {
    let mut columns = [NOTHING; 10];
    each_limb!(i, {
        each_limb!(j, {
            if i <= j {
                let left = match usize::from(i < j) + (i & j & 1) {
                    0 => f[i],
                    1 => shift_left::<1>(f[i]),
                    _ => shift_left::<2>(f[i]),
                };
                let right = if i + j < 10 {
                    f[j]
                } else {
                    multiply(f[j], splat(19))
                };
                columns[(i + j) % 10] = add(columns[(i + j) % 10], multiply(left, right));
            }
        });
    });
    reduce(columns)
}

/// Two chains of carries run side by side, and each overlaps the other's start.
#[inline]
#[target_feature(enable = "avx2")]
fn reduce(mut columns: [__m256i; 10]) -> Element {
    each_limb!(
        i,
        {
            let mut carry = match i % 2 {
                0 => shift_right::<26>(columns[i]),
                _ => shift_right::<25>(columns[i]),
            };
            if i == 9 {
                carry = add(add(carry, add(carry, carry)), shift_left::<4>(carry));
            }
            columns[i] = and(columns[i], splat(FULL[i % 2]));
            columns[(i + 1) % 10] = add(columns[(i + 1) % 10], carry);
        },
        0 5 1 6 2 7 3 8 4 9 5 0
    );
    Element(columns)
}

#[cfg(test)]
mod tests {
    use fearless_simd::Level;

    use super::*;

    kernel!(
        fn check_extremes(simd: Avx2) {
            let full = Element(std::array::from_fn(|i| splat(FULL[i % 2] + (1 << 18))));
            let (largest, same) = (full.minus(Element::ZERO), full.times(Element::ONE));
            let expected = same.times(same).to_bytes();
            assert_eq!(largest.squared().to_bytes(), expected);
            assert_eq!(largest.times(largest).to_bytes(), expected);
            let limbs: [[u64; LANES]; 10] = cast(largest.squared().0);
            assert!((0..10).all(|i| limbs[i][0] < FULL[i % 2] + (1 << 18)));
        }
    );

    #[test]
    fn the_largest_limbs_overflow_nothing() {
        if let Some(simd) = Level::new().as_avx2() {
            check_extremes(simd);
        }
    }
}
