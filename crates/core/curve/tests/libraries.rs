//! The lanes must give the libraries' answers, above all at the edges. On a processor without them
//! there is nothing to compare.

use curve25519_dalek::{
    EdwardsPoint, MontgomeryPoint, Scalar,
    constants::{EIGHT_TORSION, X25519_BASEPOINT},
};
use ed25519_zebra::{SigningKey, VerificationKey};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha512};
use tally_curve::{Signed, agree_each, verify_each};

/// Otherwise lanes that failed their own first comparison would pass every test here.
#[test]
#[cfg(target_arch = "x86_64")]
fn the_lanes_answer_on_every_processor_that_has_them() {
    let has_lanes = fearless_simd::Level::new().as_avx512().is_some();
    assert_eq!(agree_each(&[1; 32], &[[9; 32]; 2]).is_some(), has_lanes);
    assert_eq!(verify_each(&[honest(1); 3]).is_some(), has_lanes);
}

/// The numbers from 0 to 40, and from p - 21 to 2^255 - 1, each with and without the top bit.
fn edges() -> Vec<[u8; 32]> {
    let number = |first: u8, middle: u8, last: u8| {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    };
    let around = |n| [0, 0x80].map(|top| [number(n, 0, top), number(!n, 0xff, 0x7f | top)]);
    (0..=40).flat_map(around).flatten().collect()
}

/// Random bytes with long runs of zeros and ones, which carries go through.
fn lumpy(rng: &mut StdRng) -> [u8; 32] {
    let fill = [0, 0xff][rng.random_range(0..2)];
    let kept = rng.random_range(1..=8);
    [(); 32].map(|()| [fill, rng.random()][usize::from(rng.random_range(0..8) < kept)])
}

#[test]
fn a_thousand_rounds_of_rfc_7748_end_at_its_value() {
    let round = |(k, u), round: usize| Some((agree_each(&k, &[u; 8])?[round % 8], k));
    if let Some((k, _)) = (0..1000).try_fold((X25519_BASEPOINT.0, X25519_BASEPOINT.0), round) {
        let expected = "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51";
        assert_eq!(hex::encode(k), expected);
    }
}

#[test]
fn agreements_are_the_librarys() {
    let mut rng = StdRng::seed_from_u64(1);
    for secret in [[0; 32], [0xff; 32], rng.random(), rng.random()] {
        let mut points = edges();
        points.extend(EIGHT_TORSION.map(|it| it.to_montgomery().0));
        points.extend((0..2003).map(|_| lumpy(&mut rng)));
        let library = |it: &[u8; 32]| MontgomeryPoint(*it).mul_clamped(secret).0;
        let expected = Vec::from_iter(points.iter().map(library));
        assert!(agree_each(&secret, &points).is_none_or(|it| it == expected));
    }
}

/// Returns how many hold.
fn compare(all: &[Signed]) -> usize {
    let library = |it: &Signed| {
        VerificationKey::try_from(it.key)
            .is_ok_and(|key| key.verify(&it.signature.into(), &it.message).is_ok())
    };
    let expected = Vec::from_iter(all.iter().map(library));
    if let Some(verdicts) = verify_each(all) {
        let wrong = (0..all.len()).find(|&it| verdicts[it] != expected[it]);
        assert!(wrong.is_none(), "{:?}", wrong.map(|it| all[it]));
    }
    // Among signatures that hold, each of the others is judged by their sum too.
    let judged = || all.iter().copied().zip(&expected);
    let mut sum = Vec::from_iter(judged().filter(|it| *it.1).map(|it| it.0));
    assert!(verify_each(&sum).is_none_or(|it| !it.contains(&false)));
    sum = Vec::from_iter((0..32).map(honest));
    for (place, (bad, _)) in judged().filter(|it| !it.1).enumerate().take(1500) {
        let good = std::mem::replace(&mut sum[place % 32], bad);
        assert!(
            verify_each(&sum).is_none_or(|it| !it[place % 32]),
            "{bad:?}"
        );
        sum[place % 32] = good;
    }
    expected.into_iter().filter(|&it| it).count()
}

fn honest(seed: u8) -> Signed {
    let (key, message) = (SigningKey::from([seed; 32]), [seed; 32]);
    Signed {
        key: VerificationKey::from(&key).into(),
        message,
        signature: key.sign(&message).into(),
    }
}

fn signed(key: [u8; 32], message: [u8; 32], r: [u8; 32], s: [u8; 32]) -> Signed {
    let signature = [r, s].as_flattened().try_into().unwrap();
    Signed {
        key,
        message,
        signature,
    }
}

#[test]
fn a_change_to_any_bit_fails_that_signature_and_none_beside_it() {
    let mut rng = StdRng::seed_from_u64(2);
    let pair = |bit: usize| {
        let (key, message) = (SigningKey::from(rng.random::<[u8; 32]>()), lumpy(&mut rng));
        let signature = key.sign(&message);
        let (r, s) = (*signature.r_bytes(), *signature.s_bytes());
        let mut parts = [VerificationKey::from(&key).into(), message, r, s];
        let good = signed(parts[0], parts[1], parts[2], parts[3]);
        parts[bit / 256 % 4][bit % 256 / 8] ^= 1 << (bit % 8);
        let bad = signed(parts[0], parts[1], parts[2], parts[3]);
        [[good, bad], [bad, good]][rng.random_range(0..2)]
    };
    assert_eq!(compare(&Vec::from_iter((0..2049).flat_map(pair))), 2049);
}

#[test]
fn points_of_small_order_and_other_spellings_are_judged_as_zip_215_says() {
    let mut points = edges();
    points.extend(EIGHT_TORSION.map(|it| it.compress().0));
    points.sort_unstable();
    points.dedup();
    let with_key = |&key| (points.iter()).map(move |&r| signed(key, [7; 32], r, [0; 32]));
    // The ZIP lists 14 spellings of the points of small order.
    assert_eq!(
        compare(&Vec::from_iter(points.iter().flat_map(with_key))),
        14 * 14
    );
}

#[test]
fn a_part_of_small_order_changes_nothing_and_a_second_spelling_of_s_fails() {
    let mut rng = StdRng::seed_from_u64(3);
    let (mut good, mut bad) = (Vec::new(), Vec::new());
    for case in 0..256 {
        let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(lumpy(&mut rng)));
        let point = |it, part: usize| {
            (EdwardsPoint::mul_base(it) + EIGHT_TORSION[part % 8])
                .compress()
                .0
        };
        let (key, r, message) = (point(&secret, case), point(&nonce, case / 8), rng.random());
        let k =
            Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key, message].concat()).into());
        let mut s = (nonce + k * secret).to_bytes();
        good.push(signed(key, message, r, s));
        // Adds the group's order, as (order - 1) + 1.
        let mut carry = 1;
        for (byte, other) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(other) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        bad.push(signed(key, message, r, s));
    }
    assert_eq!((compare(&good), compare(&bad)), (256, 0));
}
