//! The keys at rest: as they are, or under a passphrase (Argon2id, then AES-256-GCM).

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encode;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::{Error, Keys};

// RFC 9106's choice for devices with little memory.
const MEMORY_KIB: u32 = 64 << 10;
const PASSES: u32 = 3;
const LANES: u32 = 4;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Vault {
    Plain(Keys),
    Sealed {
        salt: [u8; 16],
        nonce: [u8; 12],
        sealed: Vec<u8>,
    },
}

pub(super) struct Cipher {
    salt: [u8; 16],
    key: LessSafeKey,
}

impl Cipher {
    pub fn new(passphrase: &str) -> Self {
        Self::with_salt(passphrase, rand::random())
    }

    fn with_salt(passphrase: &str, salt: [u8; 16]) -> Self {
        let costs = Params::new(MEMORY_KIB, PASSES, LANES, None).expect("the costs are valid");
        let mut secret = Zeroizing::new([0; 32]);
        // Keyboards differ in how they compose an accent.
        let passphrase = Zeroizing::new(passphrase.nfkd().collect::<String>());
        Argon2::new(Algorithm::Argon2id, Version::V0x13, costs)
            .hash_password_into(passphrase.as_bytes(), &salt, &mut *secret)
            .expect("the salt and the key have valid lengths");
        let key = UnboundKey::new(&AES_256_GCM, &*secret).expect("the key is 32 bytes");
        let key = LessSafeKey::new(key);
        Self { salt, key }
    }
}

impl Vault {
    pub fn new(keys: &Keys, cipher: Option<&Cipher>) -> Self {
        let Some(Cipher { salt, key }) = cipher else {
            return Self::Plain(keys.clone());
        };
        let (nonce, mut sealed) = (rand::random(), encode(keys));
        key.seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut sealed,
        )
        .expect("keys are far below the cipher's limit");
        Self::Sealed {
            salt: *salt,
            nonce,
            sealed,
        }
    }

    pub fn open(self, passphrase: Option<&str>) -> Result<(Keys, Option<Cipher>), Error> {
        let (salt, nonce, mut buffer) = match self {
            Self::Plain(keys) => return Ok((keys, None)),
            Self::Sealed {
                salt,
                nonce,
                sealed,
            } => (salt, nonce, Zeroizing::new(sealed)),
        };
        let cipher = Cipher::with_salt(passphrase.ok_or(Error::NeedsPassphrase)?, salt);
        let nonce = Nonce::assume_unique_for_key(nonce);
        let plain = cipher.key.open_in_place(nonce, Aad::empty(), &mut buffer);
        let keys = borsh::from_slice(plain.map_err(|_| Error::WrongPassphrase)?);
        Ok((keys.map_err(|_| Error::Damaged)?, Some(cipher)))
    }
}
