//! The fixed powers that give inverses and square roots.

use super::field::Element;

/// `z` to the power p - 2 = 8 (2^252 - 3) + 3, which is zero for zero.
#[target_feature(enable = "avx512ifma")]
pub fn inverse(z: Element) -> Element {
    let [mut power] = power_for_roots([z]);
    for _ in 0..3 {
        power = power.squared().carry();
    }
    power.times(z.squared().carry().times(z).carry()).carry()
}

/// Each to the power (p - 5) / 8 = 2^252 - 3, from which come inverses and square roots. Each step waits
/// for the one before, so two at once take little longer than one.
#[target_feature(enable = "avx512ifma")]
pub fn power_for_roots<const N: usize>(x: [Element; N]) -> [Element; N] {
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
