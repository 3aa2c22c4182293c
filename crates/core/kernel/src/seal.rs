//! HPKE (RFC 9180, base mode) with X25519, HKDF-SHA256 and AES-128-GCM. Sealed bytes are the
//! encapsulated key followed by the ciphertext.

use rustls::crypto::{
    aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as SUITE,
    hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey},
};
use tally_protocol::SealingKey;

const ENCAPSULATED_KEY_BYTES: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("nothing can be sealed to this key")]
    UnusableKey,
    #[error("the sealed bytes do not open with this key, or do not match what they came with")]
    Unreadable,
}

/// Opens what was sealed to `SealingKey::from_secret` of the same bytes. Wiped when dropped.
pub struct SealingSecret(HpkePrivateKey);

impl SealingSecret {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(secret.to_vec().into())
    }

    pub(crate) fn open(
        &self,
        purpose: &[u8],
        bound_to: &[u8],
        sealed: &[u8],
    ) -> Result<Vec<u8>, SealError> {
        let (key, ciphertext) = sealed
            .split_at_checked(ENCAPSULATED_KEY_BYTES)
            .ok_or(SealError::Unreadable)?;
        SUITE
            .open(
                &EncapsulatedSecret(key.to_vec()),
                purpose,
                bound_to,
                ciphertext,
                &self.0,
            )
            .map_err(|_| SealError::Unreadable)
    }
}

pub(crate) fn seal(
    to: &SealingKey,
    purpose: &[u8],
    bound_to: &[u8],
    plain: &[u8],
) -> Result<Vec<u8>, SealError> {
    let (key, ciphertext) = SUITE
        .seal(purpose, bound_to, plain, &HpkePublicKey(to.0.to_vec()))
        .map_err(|_| SealError::UnusableKey)?;
    Ok([key.0, ciphertext].concat())
}
