//! Checks that `8 (s B - k A - R)` is the neutral point, for each signature `(R, s)` by a key `A`.
//! The formulas and their names are those of RFC 8032, section 5.1. Nothing here is secret.

use std::{
    arch::x86_64::{__m512i, _mm512_abs_epi64, _mm512_cmpeq_epi64_mask, _mm512_cmplt_epi64_mask},
    collections::BTreeMap,
    sync::OnceLock,
};

use bytemuck::cast;
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use sha2::{Digest, Sha512};

use super::{
    LANES,
    field::{Element, Mask, Wide},
    powers::power_for_roots,
};
use crate::Signed;

/// The curve's -121665 / 121666.
const D: Element = Element::constant([
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
]);
const ROOT_OF_MINUS_ONE: Element = Element::constant([
    0x61b274a0ea0b0,
    0x0d5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
]);
/// A scalar has this many digits, each from -8 to 8 and worth 16 of the one before.
const DIGITS: usize = 64;
/// A signature's weight in a sum is below 2^126, which so many digits hold with no carry.
const WEIGHT_DIGITS: usize = 32;

#[target_feature(enable = "avx512ifma")]
pub fn verify(all: &[Signed; LANES]) -> [bool; LANES] {
    static BASE: OnceLock<Multiples> = OnceLock::new();
    let base = BASE.get_or_init(|| {
        let [(base, _)] = decompress([[ED25519_BASEPOINT_COMPRESSED.0; LANES]]);
        Multiples::of(base)
    });
    let halves = all.map(|it| cast::<_, [[u8; 32]; 2]>(it.signature));
    let s = halves.map(|[_, s]| Scalar::from_canonical_bytes(s).into_option());
    let k = all.each_ref().map(challenge);
    let [(a, a_exists), (r, r_exists)] = decompress([all.map(|it| it.key), halves.map(|it| it[0])]);
    let (s_digits, k_digits) = (digits(s.map(Option::unwrap_or_default)), digits(k));
    let minus_a = Multiples::of(a.negated());
    let mut sum = Point::NEUTRAL;
    for place in (0..DIGITS).rev() {
        if place < DIGITS - 1 {
            sum = sum.doubled(4);
        }
        for (multiples, digits) in [(base, &s_digits), (&minus_a, &k_digits)] {
            sum = sum.plus(&multiples.pick(digits[place]));
        }
    }
    // Eight times any point lies in the group of prime order, where only the neutral point has x = 0.
    let rest = sum.plus(&r.negated().addend()).doubled(3);
    let holds = a_exists & r_exists & rest.x.carry().is_zero();
    std::array::from_fn(|lane| holds >> lane & 1 == 1 && s[lane].is_some())
}

/// Checks the sum of their equations, each with a random weight. They then share their doublings, and
/// signatures by one key share its term. A forgery passes once in 2^126 tries.
#[target_feature(enable = "avx512ifma")]
pub fn hold_together(all: &[Signed]) -> bool {
    let (mut nonces, mut keys) = (Vec::with_capacity(all.len()), BTreeMap::<_, Scalar>::new());
    let mut of_base = Scalar::ZERO;
    for it in all {
        let [r, s]: [[u8; 32]; 2] = cast(it.signature);
        let Some(s) = Scalar::from_canonical_bytes(s).into_option() else {
            return false;
        };
        let weight = Scalar::from(rand::random::<u128>() >> 2);
        nonces.push((r, weight));
        *keys.entry(it.key).or_default() += weight * challenge(it);
        of_base -= weight * s;
    }
    let base = (ED25519_BASEPOINT_COMPRESSED.0, of_base);
    let keys = Vec::from_iter(keys.into_iter().chain([base]));
    let mut by_place = vec![Point::NEUTRAL; DIGITS];
    if !add_terms(&mut by_place[..WEIGHT_DIGITS], &nonces) || !add_terms(&mut by_place, &keys) {
        return false;
    }
    let mut sum = Point::NEUTRAL;
    for place in by_place.iter().rev() {
        sum = sum.doubled(4).plus(&place.addend());
    }
    for by in [4, 2, 1] {
        sum = sum.plus(&sum.rotated(by).addend());
    }
    sum.doubled(3).x.carry().is_zero() == Mask::MAX
}

/// Adds each point, times each digit of its scalar, to that place's sum in some lane. False if some
/// bytes name no point.
#[target_feature(enable = "avx512ifma")]
fn add_terms(by_place: &mut [Point], terms: &[([u8; 32], Scalar)]) -> bool {
    let nothing = (ED25519_BASEPOINT_COMPRESSED.0, Scalar::ZERO);
    for terms in terms.chunks(2 * LANES) {
        let groups: [[_; LANES]; 2] = [0, LANES]
            .map(|first| std::array::from_fn(|lane| *terms.get(first + lane).unwrap_or(&nothing)));
        let points = decompress(groups.map(|group| group.map(|it| it.0)));
        let used = terms.len().div_ceil(LANES);
        for ((point, exists), group) in points.into_iter().zip(groups).take(used) {
            if exists != Mask::MAX {
                return false;
            }
            let multiples = Multiples::of(point);
            for (sum, digits) in by_place.iter_mut().zip(digits(group.map(|it| it.1))) {
                *sum = sum.plus(&multiples.pick(digits));
            }
        }
    }
    true
}

pub fn challenge(it: &Signed) -> Scalar {
    let hash = Sha512::new().chain_update(&it.signature[..32]);
    let hash = hash.chain_update(it.key).chain_update(it.message);
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

/// A scalar is below 2^253, so its last digit leaves no carry.
fn digits(scalars: [Scalar; LANES]) -> [__m512i; DIGITS] {
    let mut digits = [[0i64; LANES]; DIGITS];
    for (lane, scalar) in scalars.iter().enumerate() {
        let mut carry = 0;
        for (place, row) in digits.iter_mut().enumerate() {
            let digit = i64::from(scalar.as_bytes()[place / 2] >> (place % 2 * 4) & 15) + carry;
            carry = (digit + 8) >> 4;
            row[lane] = digit - 16 * carry;
        }
    }
    cast(digits)
}

/// Also gives the lanes whose bytes name a point. ZIP 215 takes a `y` of p or more, and an `x` of -0.
#[target_feature(enable = "avx512ifma")]
fn decompress<const N: usize>(encoded: [[[u8; 32]; LANES]; N]) -> [(Point, Mask); N] {
    let ys = encoded.map(|it| Element::from_bytes(&it));
    // x² = u / v, and u (u v)^((p - 5) / 8) is a root of that or of its negative, if either has one.
    let fractions = ys.map(|y| {
        let (yy, one) = (y.squared(), Element::ONE.wide());
        (yy.minus(one).carry(), yy.carry().times(D).plus(one).carry())
    });
    let powers = power_for_roots(fractions.map(|(u, v)| u.times(v).carry()));
    std::array::from_fn(|i| {
        let (y, (u, v)) = (ys[i], fractions[i]);
        let x = u.times(powers[i]).carry();
        let vxx = x.squared().carry().times(v);
        let is_root = vxx.minus(u.wide()).carry().is_zero();
        let is_root_of_negative = vxx.plus(u.wide()).carry().is_zero();
        let x = x.or_where(!is_root, x.times(ROOT_OF_MINUS_ONE).carry());
        let signs = (0..LANES).fold(0, |mask, lane| mask | encoded[i][lane][31] >> 7 << lane);
        let x = x.or_where(x.is_odd() ^ signs, x.negated());
        let point = Point {
            x: x.wide(),
            y: y.wide(),
            z: Element::ONE.wide(),
            t: x.times(y),
        };
        (point, is_root | is_root_of_negative)
    })
}

/// The point (x / z, y / z), with t = x y / z. Each coordinate is no larger than one product.
#[derive(Clone, Copy)]
struct Point {
    x: Wide,
    y: Wide,
    z: Wide,
    t: Wide,
}

/// A point as addition uses it.
#[derive(Clone, Copy)]
struct Addend {
    y_plus_x: Element,
    y_minus_x: Element,
    two_z: Element,
    two_d_t: Element,
}

impl Point {
    const NEUTRAL: Self = Self {
        x: Element::ZERO.wide(),
        y: Element::ONE.wide(),
        z: Element::ONE.wide(),
        t: Element::ZERO.wide(),
    };

    #[target_feature(enable = "avx512ifma")]
    fn negated(mut self) -> Self {
        (self.x, self.t) = (
            self.x.carry().negated().wide(),
            self.t.carry().negated().wide(),
        );
        self
    }

    fn rotated(&self, by: usize) -> Self {
        let [x, y, z, t] = [self.x, self.y, self.z, self.t].map(|it| it.rotated(by));
        Self { x, y, z, t }
    }

    #[target_feature(enable = "avx512ifma")]
    fn addend(&self) -> Addend {
        Addend {
            y_plus_x: self.y.plus(self.x).carry(),
            y_minus_x: self.y.minus(self.x).carry(),
            two_z: self.z.plus(self.z).carry(),
            two_d_t: self.t.plus(self.t).carry().times(D).carry(),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn plus(&self, other: &Addend) -> Self {
        let a = self.y.minus(self.x).carry().times(other.y_minus_x);
        let b = self.y.plus(self.x).carry().times(other.y_plus_x);
        let c = self.t.carry().times(other.two_d_t);
        let d = self.z.carry().times(other.two_z);
        let (e, f) = (b.minus(a).carry(), d.minus(c).carry());
        let (g, h) = (d.plus(c).carry(), b.plus(a).carry());
        Self {
            x: e.times(f),
            y: g.times(h),
            z: f.times(g),
            t: e.times(h),
        }
    }

    /// Doubling does not read `t`, so only the last one works it out.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn doubled(mut self, times: u32) -> Self {
        for left in (0..times).rev() {
            let (a, b) = (self.x.carry().squared(), self.y.carry().squared());
            let (zz, sum) = (self.z.carry().squared(), self.x.plus(self.y).carry());
            let (h, g) = (a.plus(b), a.minus(b));
            let (e, f) = (h.minus(sum.squared()).carry(), zz.plus(zz).plus(g).carry());
            let (g, h) = (g.carry(), h.carry());
            (self.x, self.y, self.z) = (e.times(f), g.times(h), f.times(g));
            if left == 0 {
                self.t = e.times(h);
            }
        }
        self
    }
}

/// Zero to eight times a point.
struct Multiples([Addend; 9]);

impl Multiples {
    #[target_feature(enable = "avx512ifma")]
    fn of(point: Point) -> Self {
        let (mut all, mut multiple) = ([Point::NEUTRAL.addend(); 9], point);
        all[1] = point.addend();
        for i in 2..all.len() {
            multiple = multiple.plus(&all[1]);
            all[i] = multiple.addend();
        }
        Self(all)
    }

    /// Each lane's point times its digit.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn pick(&self, digits: __m512i) -> Addend {
        let (sizes, mut it) = (_mm512_abs_epi64(digits), self.0[0]);
        for size in 1..self.0.len() {
            let (here, other) = (
                _mm512_cmpeq_epi64_mask(sizes, cast([size; LANES])),
                &self.0[size],
            );
            it.y_plus_x = it.y_plus_x.or_where(here, other.y_plus_x);
            it.y_minus_x = it.y_minus_x.or_where(here, other.y_minus_x);
            it.two_z = it.two_z.or_where(here, other.two_z);
            it.two_d_t = it.two_d_t.or_where(here, other.two_d_t);
        }
        let negative = _mm512_cmplt_epi64_mask(digits, cast([0i64; LANES]));
        Addend {
            y_plus_x: it.y_plus_x.or_where(negative, it.y_minus_x),
            y_minus_x: it.y_minus_x.or_where(negative, it.y_plus_x),
            two_z: it.two_z,
            two_d_t: it.two_d_t.or_where(negative, it.two_d_t.negated()),
        }
    }
}
