//! Canonical bytes: Borsh for most types, and a cursor for the two that are read in place.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed {what}: {why}")]
    Malformed { what: &'static str, why: String },
    #[error("{what} is {size}, over the limit of {limit}")]
    TooLarge {
        what: &'static str,
        size: usize,
        limit: usize,
    },
    #[error("protocol version {0} is not supported: upgrade this program")]
    UnknownVersion(u8),
    #[error("this belongs to another network")]
    WrongNetwork,
}

impl DecodeError {
    pub fn malformed(what: &'static str, why: impl ToString) -> Self {
        Self::Malformed {
            what,
            why: why.to_string(),
        }
    }

    pub fn check_version(version: u8) -> Result<u8, Self> {
        match version {
            crate::FIRST_VERSION..=crate::VERSION => Ok(version),
            _ => Err(Self::UnknownVersion(version)),
        }
    }

    #[inline]
    pub fn check_limit(what: &'static str, size: usize, limit: usize) -> Result<(), Self> {
        if size > limit {
            Err(Self::TooLarge { what, size, limit })
        } else {
            Ok(())
        }
    }
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("no value here has 2^32 elements")
}

/// Decodes all of `bytes`. `what` names the value in the error.
pub fn decode<T: BorshDeserialize>(what: &'static str, bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError::malformed(what, error))
}

pub(crate) struct Cursor<'a> {
    what: &'static str,
    rest: &'a [u8],
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn new(what: &'static str, bytes: &'a [u8]) -> Self {
        Self { what, rest: bytes }
    }

    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.rest
            .split_off(..length)
            .ok_or_else(|| self.malformed("it ends early"))
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        Ok(self.take(N)?.try_into().expect("N bytes were taken"))
    }

    #[inline]
    pub fn u8(&mut self) -> Result<u8, DecodeError> {
        self.array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn u16(&mut self) -> Result<usize, DecodeError> {
        self.array().map(|bytes| u16::from_le_bytes(bytes).into())
    }

    #[inline]
    pub fn u32(&mut self) -> Result<usize, DecodeError> {
        self.array().map(|bytes| u32::from_le_bytes(bytes) as usize)
    }

    #[inline]
    pub fn u64(&mut self) -> Result<u64, DecodeError> {
        self.array().map(u64::from_le_bytes)
    }

    pub fn version(&mut self) -> Result<u8, DecodeError> {
        DecodeError::check_version(self.u8()?)
    }

    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    pub fn malformed(&self, why: &str) -> DecodeError {
        DecodeError::malformed(self.what, why)
    }
}
