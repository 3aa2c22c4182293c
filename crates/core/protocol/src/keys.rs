//! Ed25519 signatures over namespaced hashes, checked by ZIP-215 so that batch and single checks
//! agree.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};

use crate::{Hash, hpke::SealingSecret, ids::byte_string};

byte_string!(
    /// An Ed25519 public key.
    PublicKey, 32
);
byte_string!(Signature, 64);
byte_string!(
    /// An X25519 public key that notes or witnesses are sealed to.
    SealingKey, 32
);

impl SealingKey {
    pub fn from_secret(secret: &[u8; 32]) -> Self {
        SealingSecret::new(secret).public()
    }
}

#[derive(derive_more::Debug)]
#[debug("SigningKey(for {public})")]
pub struct SigningKey {
    pair: Ed25519KeyPair,
    public: PublicKey,
}

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        let public = PublicKey(
            pair.public_key()
                .as_ref()
                .try_into()
                .expect("a key is 32 bytes"),
        );
        Self { pair, public }
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(
            self.pair
                .sign(&digest.0)
                .as_ref()
                .try_into()
                .expect("a signature is 64 bytes"),
        )
    }
}

impl PublicKey {
    /// False for bytes that are no key, and for a key of small order, under which anyone can sign.
    #[must_use]
    pub fn is_sound(&self) -> bool {
        let point = CompressedEdwardsY(self.0).decompress();
        point.is_some_and(|point| !point.is_small_order())
    }

    #[must_use]
    pub fn signed(&self, digest: &Hash, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .is_ok()
    }
}

/// Checks many signatures for a fraction of their separate cost, but cannot say which one failed.
#[derive(Default)]
pub struct SignatureBatch(batch::Verifier);

impl SignatureBatch {
    pub fn add(&mut self, key: &PublicKey, digest: &Hash, signature: &Signature) {
        self.0.queue((
            VerificationKeyBytes::from(key.0),
            signature.0.into(),
            &digest.0,
        ));
    }

    #[must_use]
    pub fn all_valid(self) -> bool {
        self.0.verify(rand::rng()).is_ok()
    }
}
