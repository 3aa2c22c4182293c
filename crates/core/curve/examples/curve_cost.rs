//! Times the lanes against the libraries: `cargo run --release -p tally-curve --example curve_cost`.

use std::{hint::black_box, time::Instant};

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use tally_curve::{Signed, Width, agree_each, verify_each};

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

fn main() {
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
    for count in [8, 64, 512] {
        let (all, points) = (&all[..count], vec![all[0].key; count]);
        for width in [Width::Four, Width::Eight] {
            let name = format!("X25519, up to {width:?} lanes");
            time(&name, count, || agree_each(width, &secret, &points));
        }
        time("Ed25519, lanes", count, || verify_each(all));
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
