//! The bytes of all that this crate stores: a version, a value in Borsh, and a CRC-32 of both.

use borsh::{BorshDeserialize, BorshSerialize};

const VERSION: u8 = 1;

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = borsh::to_vec(&(VERSION, value)).expect("a vector takes any bytes");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// `None` if the bytes are damaged.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (body, sum) = bytes.split_last_chunk()?;
    let body = Some(body).filter(|it| crc32fast::hash(it).to_le_bytes() == *sum)?;
    borsh::from_slice(body.strip_prefix(&[VERSION])?).ok()
}
