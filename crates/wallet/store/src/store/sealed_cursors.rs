//! Cursors that hold on every file of one account. One that is mistyped, another account's or
//! another list's fails its check, so it never passes over anything.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encode;

use super::Book;
use crate::Error;

#[derive(Clone)]
pub(super) struct CursorSeal(crc32fast::Hasher);

impl CursorSeal {
    pub fn new(book: &Book, list: &str) -> Result<Self, Error> {
        let mut sum = crc32fast::Hasher::new();
        sum.update(&encode(&(book.address()?.account, list)));
        Ok(Self(sum))
    }

    fn check(&self, bytes: &[u8]) -> [u8; 4] {
        let mut sum = self.0.clone();
        sum.update(bytes);
        sum.finalize().to_le_bytes()
    }

    pub fn write(&self, place: &impl BorshSerialize) -> String {
        let mut bytes = encode(place);
        bytes.extend(self.check(&bytes));
        hex::encode(bytes)
    }

    pub fn read<T: BorshDeserialize>(&self, cursor: &str) -> Result<T, Error> {
        let bytes = hex::decode(cursor).unwrap_or_default();
        let sound =
            (bytes.split_last_chunk()).filter(|(place, check)| self.check(place) == **check);
        (sound.and_then(|(place, _)| borsh::from_slice(place).ok())).ok_or(Error::UnknownPage)
    }
}
