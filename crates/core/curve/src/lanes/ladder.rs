//! The Montgomery ladder of RFC 7748, section 5, whose names it uses.

/// Defines `ladder` and `power_for_roots` over the `Element` and `LANES` in scope. It is a macro because
/// a generic function cannot take the processor's features as a parameter.
macro_rules! define_ladder {
    ($feature:literal) => {
        #[target_feature(enable = $feature)]
        fn ladder(secret: &[u8; 32], points: &[[u8; 32]; LANES]) -> [[u8; 32]; LANES] {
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

        /// `z` to the power p - 2 = 8 (2^252 - 3) + 3, which is zero for zero.
        #[target_feature(enable = $feature)]
        fn inverse(z: Element) -> Element {
            let [mut power] = power_for_roots([z]);
            for _ in 0..3 {
                power = power.squared().carry();
            }
            power.times(z.squared().carry().times(z).carry()).carry()
        }

        /// Each to the power (p - 5) / 8 = 2^252 - 3, from which come inverses and square roots. Each step waits
        /// for the one before, so two at once take little longer than one.
        #[target_feature(enable = $feature)]
        fn power_for_roots<const N: usize>(x: [Element; N]) -> [Element; N] {
            // Shifts the exponent left, and adds another's.
            let step = |mut powers: [Element; N], shift: u32, others: [Element; N]| {
                for _ in 0..shift {
                    for power in &mut powers {
                        *power = power.squared().carry();
                    }
                }
                for (power, other) in powers.iter_mut().zip(others) {
                    *power = power.times(other).carry();
                }
                powers
            };
            // `ones_k` has an exponent of k ones.
            let ones_2 = step(x, 1, x);
            let ones_5 = step(step(ones_2, 2, ones_2), 1, x);
            let ones_10 = step(ones_5, 5, ones_5);
            let ones_20 = step(ones_10, 10, ones_10);
            let ones_50 = step(step(ones_20, 20, ones_20), 10, ones_10);
            let ones_100 = step(ones_50, 50, ones_50);
            let ones_250 = step(step(ones_100, 100, ones_100), 50, ones_50);
            step(ones_250, 2, x)
        }
    };
}

pub(super) use define_ladder;
