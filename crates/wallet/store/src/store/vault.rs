//! The keys, as a wallet's file holds them.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::primitives::Gcm;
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
        let plain = Gcm::aes_256(&secret).open_in_place(nonce, &[], &mut buffer);
        borsh::from_slice(plain.ok_or(Error::WrongPassphrase)?).or(Err(Error::Damaged))
    }
}
