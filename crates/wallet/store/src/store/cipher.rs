//! The key that a passphrase gives a wallet's file (Argon2id), and what it encrypts with (AES-256-GCM-SIV).

use std::sync::{Arc, Mutex, PoisonError};

use argon2::{Algorithm, Argon2, Params, Version};
use tally_config::files::{checked, with_checksum};
use tally_protocol::primitives::{Gcm, NONCE_BYTES, TAG_BYTES};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::Error;

// RFC 9106's choice for devices with little memory.
const MEMORY_KIB: u32 = 64 << 10;
const PASSES: u32 = 3;
const LANES: u32 = 4;

const SALT_BYTES: usize = 12;
const KEY_BYTES: usize = 32;
const CHECK_BYTES: usize = 4;
/// What encryption adds: the tag, and then the nonce.
pub(super) const OVERHEAD: usize = TAG_BYTES + NONCE_BYTES;

/// What a file shows of its key: the salt, four more bytes of the derivation, and a CRC-32 of both.
/// So a wrong passphrase is told from damage before any page is read.
pub(super) type KeyId = [u8; SALT_BYTES + CHECK_BYTES + 4];

/// Deriving a key is slow on purpose, so a passphrase and its clones keep the last one.
#[derive(Clone)]
pub struct Passphrase {
    text: Zeroizing<String>,
    last: Arc<Mutex<Option<Arc<Cipher>>>>,
}

impl From<&str> for Passphrase {
    fn from(text: &str) -> Self {
        Self {
            // Keyboards differ in how they compose an accent.
            text: Zeroizing::new(text.nfkd().collect()),
            last: Arc::default(),
        }
    }
}

impl From<String> for Passphrase {
    fn from(text: String) -> Self {
        Zeroizing::new(text).as_str().into()
    }
}

impl Passphrase {
    pub(super) fn derive<const N: usize>(&self, salt: &[u8]) -> Zeroizing<[u8; N]> {
        let costs = Params::new(MEMORY_KIB, PASSES, LANES, None).expect("the costs are valid");
        let mut secret = Zeroizing::new([0; N]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, costs)
            .hash_password_into(self.text.as_bytes(), salt, &mut *secret)
            .expect("the salt and the key have valid lengths");
        secret
    }

    pub(super) fn new_cipher(&self) -> Arc<Cipher> {
        self.cipher_with(&rand::random::<[u8; SALT_BYTES]>())
    }

    pub(super) fn cipher_of(&self, id: &KeyId) -> Result<Arc<Cipher>, Error> {
        let cipher = self.cipher_with(&id[..SALT_BYTES]);
        (cipher.id == *id)
            .then_some(cipher)
            .ok_or(Error::WrongPassphrase)
    }

    fn cipher_with(&self, salt: &[u8]) -> Arc<Cipher> {
        let mut last = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|it| !it.id.starts_with(salt));
        let derive = || {
            let secret = self.derive::<{ KEY_BYTES + CHECK_BYTES }>(salt);
            let (key, check) = secret.split_at(KEY_BYTES);
            let id = with_checksum([salt, check].concat());
            Arc::new(Cipher {
                id: id.try_into().expect("those are its parts"),
                key: Gcm::aes_256_siv(key.try_into().expect("the key is 32 bytes")),
            })
        };
        last.get_or_insert_with(derive).clone()
    }
}

/// Nonces are random. A busy shop writes 2^32 pages in a year, which is all that plain GCM allows.
pub(super) struct Cipher {
    pub id: KeyId,
    key: Gcm,
}

impl Cipher {
    /// The cipher of a file that shows `id`. A file with no passphrase shows zeros.
    pub fn named(id: &KeyId, passphrase: Option<&Passphrase>) -> Result<Option<Arc<Self>>, Error> {
        if *id == KeyId::default() {
            return Ok(None);
        }
        checked(id).ok_or(Error::Damaged)?;
        passphrase
            .ok_or(Error::NeedsPassphrase)?
            .cipher_of(id)
            .map(Some)
    }

    /// The result is [`OVERHEAD`] longer, and decrypts only with the same `context`.
    pub fn encrypt(&self, context: &[u8], plain: &[u8]) -> Vec<u8> {
        let nonce = rand::random();
        let mut buffer = Vec::with_capacity(plain.len() + OVERHEAD);
        buffer.extend(plain);
        self.key.seal(nonce, context, &mut buffer);
        buffer.extend(nonce);
        buffer
    }

    /// In place. `None` if anything has changed.
    pub fn decrypt<'a>(&self, context: &[u8], encrypted: &'a mut [u8]) -> Option<&'a [u8]> {
        let (buffer, nonce) = encrypted.split_last_chunk_mut()?;
        Some(self.key.open_in_place(*nonce, context, buffer)?)
    }
}

#[cfg(test)]
mod tests;
