//! The keys, as a wallet's file holds them.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

use super::Passphrase;
use crate::{Error, Keys};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Vault {
    /// A passphrase encrypts the pages around them.
    Plain(Keys),
    /// Up to version 7 it encrypted the keys alone. Such a file is encrypted whole when it is first unlocked.
    Sealed {
        salt: [u8; 16],
        nonce: [u8; 12],
        sealed: Vec<u8>,
    },
}

impl Vault {
    pub fn open(self, passphrase: Option<&Passphrase>) -> Result<Keys, Error> {
        let (salt, nonce, mut buffer) = match self {
            Self::Plain(keys) => return Ok(keys),
            Self::Sealed {
                salt,
                nonce,
                sealed,
            } => (salt, nonce, Zeroizing::new(sealed)),
        };
        let secret = passphrase
            .ok_or(Error::NeedsPassphrase)?
            .derive::<32>(&salt);
        let key = UnboundKey::new(&AES_256_GCM, &*secret).expect("the key is 32 bytes");
        let nonce = Nonce::assume_unique_for_key(nonce);
        let plain = LessSafeKey::new(key).open_in_place(nonce, Aad::empty(), &mut buffer);
        borsh::from_slice(plain.or(Err(Error::WrongPassphrase))?).or(Err(Error::Damaged))
    }
}
