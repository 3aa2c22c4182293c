//! Holds sealing to the RFC's published vector, and to another implementation.

use hex::FromHex;
use rustls::crypto::{
    aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as RUSTLS,
    hpke::{EncapsulatedSecret, Hpke, HpkePublicKey},
};
use tally_protocol::{
    SealingKey,
    hpke::{SealError, SealingSecret, seal},
};

/// RFC 9180, appendix A.1.1.
#[test]
fn the_rfcs_vector_is_sealed_opened_and_exported_alike() {
    let secret = |text| SealingSecret::new(&FromHex::from_hex(text).unwrap());
    let ephemeral = secret("52c4a758a802cd8b936eceea314432798d5baf2d7e9235dc084ab1b9cfa2f736");
    let recipient = secret("4612c550263fc8ad58375df3f557aac531d26850903e55a9f23f21d8534e8ac8");
    let (info, plain) = (b"Ode on a Grecian Urn", b"Beauty is truth, truth beauty");
    let (sealed, sent) = ephemeral
        .seal_once(&recipient.public(), info, b"Count-0", plain)
        .unwrap();
    assert_eq!(
        hex::encode(&sealed[32..]),
        "f938558b5d72f1a23810b4be2ab4f84331acc02fc97babc53a52ae8218a355a96d8770ac83d07bea87e13c512a"
    );
    let (opened, received) = recipient.open(info, b"Count-0", &sealed).unwrap();
    assert_eq!(opened, plain);
    for context in [sent, received] {
        assert_eq!(
            hex::encode(context.export::<32>(b"")),
            "3853fe2b4035195a573ffc53856e77058e15d9ea064de3e59f4961d0095250ee"
        );
    }
}

#[test]
fn rustls_opens_what_is_sealed_here_and_the_other_way_round() {
    for length in [0, 1, 200, 5000] {
        let (bytes, plain): ([u8; 32], _) = (rand::random(), vec![7; length]);
        let secret = SealingSecret::new(&bytes);
        let (sealed, _) = seal(&secret.public(), b"info", b"bound", &plain).unwrap();
        let key = EncapsulatedSecret(sealed[..32].to_vec());
        let opened = RUSTLS.open(
            &key,
            b"info",
            b"bound",
            &sealed[32..],
            &bytes.to_vec().into(),
        );
        assert_eq!(opened.unwrap(), plain);

        let to = HpkePublicKey(secret.public().0.to_vec());
        let (key, ciphertext) = RUSTLS.seal(b"info", b"bound", &plain, &to).unwrap();
        let sealed = [key.0, ciphertext].concat();
        assert_eq!(secret.open(b"info", b"bound", &sealed).unwrap().0, plain);
        assert!(secret.open(b"info", b"other", &sealed).is_err());
        assert!(secret.open(b"other", b"bound", &sealed).is_err());
    }
}

#[test]
fn nothing_is_sealed_to_a_key_of_small_order() {
    let sealed = seal(&SealingKey([0; 32]), b"", b"", b"secret");
    assert_eq!(sealed.err(), Some(SealError::UnusableKey));
}
