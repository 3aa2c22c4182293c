//! Times the lanes against the libraries, and looks for a time that depends on a secret:
//! `cargo run --release -p tally-curve --example curve_cost`.

use std::{hint::black_box, time::Instant};

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use tally_curve::{Signed, agree_each, verify_each};

/// Prints the best of many tries, in µs for each item.
fn time<T>(name: &str, items: usize, work: impl Fn() -> T) {
    let once = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    let best = (0..200).map(once).min().unwrap_or_default();
    let each = best.as_secs_f64() * 1e6 / items as f64;
    println!("{name}, {items} at once: {each:.1}");
}

/// Welch's t between the times for inputs of all zeros and for random ones, as dudect does. Over about
/// 5, the time depends on the input.
fn leak<T>(name: &str, work: impl Fn([u8; 32]) -> T) {
    let inputs = Vec::from_iter(
        (0..200_000)
            .map(|_| rand::random::<(bool, [u8; 32])>())
            .map(|(is_random, bytes)| (is_random, if is_random { bytes } else { [0; 32] })),
    );
    let once = |&(is_random, input): &(bool, [u8; 32])| {
        let began = Instant::now();
        black_box(work(input));
        (began.elapsed(), is_random)
    };
    let mut times = Vec::from_iter(inputs.iter().map(once));
    times.sort_by_key(|it| it.0);
    // The slowest were interrupted.
    times.truncate(times.len() * 9 / 10);
    let [zeros, random] = [false, true].map(|class| {
        let times = times
            .iter()
            .filter(|it| it.1 == class)
            .map(|it| it.0.as_secs_f64());
        let count = times.clone().count() as f64;
        let mean = times.clone().sum::<f64>() / count;
        (
            mean,
            times.map(|it| ((it - mean) / count).powi(2)).sum::<f64>(),
        )
    });
    println!(
        "{name}: t = {:.1}",
        (random.0 - zeros.0) / (random.1 + zeros.1).sqrt()
    );
}

fn main() {
    leak("X25519, by the secret", |it| agree_each(&it, &[[9; 32]; 8]));
    leak("X25519, by the points", |it| agree_each(&[9; 32], &[it; 8]));
    let sign = |_| {
        let (key, message) = (SigningKey::from(rand::random::<[u8; 32]>()), [1; 32]);
        Signed {
            key: VerificationKey::from(&key).into(),
            message,
            signature: key.sign(&message).into(),
        }
    };
    let (secret, all) = (rand::random(), Vec::from_iter((0..512).map(sign)));
    let private = PrivateKey::from_private_key(&X25519, &[1; 32]).expect("it has 32 bytes");
    let other = UnparsedPublicKey::new(&X25519, all[0].key);
    time("X25519, aws-lc", 1, || {
        agree(&private, other, (), |_| Ok(()))
    });
    time("Ed25519, zebra", 1, || {
        VerificationKey::try_from(all[0].key)?.verify(&all[0].signature.into(), &all[0].message)
    });
    for count in [8, 24, 32, 64, 512] {
        let (all, points) = (&all[..count], vec![all[0].key; count]);
        time("X25519, lanes", count, || agree_each(&secret, &points));
        time("Ed25519, lanes", count, || verify_each(all));
        let by_one_key = vec![all[0]; count];
        time("Ed25519, lanes, one key", count, || {
            verify_each(&by_one_key)
        });
        time("Ed25519, zebra's batch", count, || {
            let mut batch = batch::Verifier::new();
            for it in all {
                let key = VerificationKeyBytes::from(it.key);
                batch.queue((key, it.signature.into(), &it.message));
            }
            batch.verify(rand::rng())
        });
    }
}
