//! A browser's wallet and the servers must judge every key, signature and sealed message alike.

use aws_lc_rs::{
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair},
};
use curve25519_dalek::constants::EIGHT_TORSION;
use proptest::{collection::vec, prelude::*, sample::Index};

use super::{aws_lc, portable};

fn flip(bytes: &mut [u8], bit: Option<Index>) {
    if let Some(bit) = bit.map(|it| it.index(8 * bytes.len())) {
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
}

proptest! {
    #[test]
    fn the_ciphers_agree(
        key: [u8; 32], nonce: [u8; 12], flipped: Option<Index>,
        text in vec(any::<u8>(), 0..100), bound_to in vec(any::<u8>(), 0..20),
    ) {
        let short = key.first_chunk().unwrap();
        for (one, other) in [
            (aws_lc::Gcm::aes_128(short), portable::Gcm::aes_128(short)),
            (aws_lc::Gcm::aes_256(&key), portable::Gcm::aes_256(&key)),
            (aws_lc::Gcm::aes_256_siv(&key), portable::Gcm::aes_256_siv(&key)),
        ] {
            let (mut sealed, mut same) = (text.clone(), text.clone());
            one.seal(nonce, &bound_to, &mut sealed);
            let tag = other.seal_apart(nonce, &bound_to, &mut same);
            prop_assert_eq!(&sealed, &[&same[..], &tag].concat());
            flip(&mut sealed, flipped);
            let expected = flipped.is_none().then(|| text.clone());
            prop_assert_eq!(&one.open(nonce, &bound_to, &sealed), &expected);
            let opened = other.open_in_place(nonce, &bound_to, &mut sealed);
            prop_assert_eq!(opened.map(|it| it.to_vec()), expected);
        }
    }

    #[test]
    fn the_curves_agree(secret: [u8; 32], public: [u8; 32], message: Vec<u8>) {
        let (one, other) = (aws_lc::X25519::new(&secret), portable::X25519::new(&secret));
        prop_assert_eq!(one.public(), other.public());
        prop_assert_eq!(one.agree(&public), other.agree(&public));
        for small in EIGHT_TORSION.map(|it| it.to_montgomery().0) {
            prop_assert_eq!((one.agree(&small), other.agree(&small)), (None, None));
        }
        let (one, other) = (aws_lc::Ed25519::new(&secret), portable::Ed25519::new(&secret));
        prop_assert_eq!((one.public(), one.sign(&message)), (other.public(), other.sign(&message)));
    }

    /// Half of AWS-LC's signatures have a high `s`.
    #[test]
    fn p256_is_judged_alike(message: [u8; 32], in_key: Option<Index>, in_signature: Option<Index>) {
        let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
        let signed = pair.sign(&SystemRandom::new(), &message).unwrap();
        let mut signature: [u8; 64] = signed.as_ref().try_into().unwrap();
        flip(&mut signature, in_signature);
        let whole = pair.public_key().as_ref();
        let compressed = |tag| [&[tag], &whole[1..33]].concat();
        let mut points = Vec::from_iter((0..8).map(compressed));
        points.extend([whole.to_vec(), Vec::new(), [&[2], &[0xff; 32][..]].concat()]);
        flip(&mut points[8], in_key);
        let mut holding = 0;
        for (point, signature) in points.iter().flat_map(|it| [signature, [0; 64], [0xff; 64]].map(|s| (it, s))) {
            let one = aws_lc::P256::new(point).map(|it| it.signed(&message, &signature));
            prop_assert_eq!(one, portable::P256::new(point).map(|it| it.signed(&message, &signature)));
            holding += u32::from(one == Some(true));
        }
        prop_assert_eq!(holding > 0, in_signature.is_none());
    }
}
