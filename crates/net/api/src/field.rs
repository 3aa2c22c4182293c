//! How one decoded value is carried in a protobuf message. Most travel as their Borsh bytes.

use bytes::Bytes;
use tally_protocol::{
    AccountId, AccountProof, BlockPath, DecodeError, Hash, NotePath, Nullifier, NullifierProof,
    Receipt, Reference, SignedHeader, Tag, decode, encode,
};

use crate::{AccountControl, LostRace, pb};

pub(crate) trait Field: Sized {
    type Wire;

    fn to_wire(self) -> Self::Wire;

    fn from_wire(wire: Self::Wire) -> Result<Self, DecodeError>;
}

pub(crate) fn to_bytes(value: &impl borsh::BorshSerialize) -> Bytes {
    encode(value).into()
}

/// The same bytes as [`to_bytes`] gives, without its spare kilobyte.
fn copy_bytes(value: &impl bytemuck::Pod) -> Bytes {
    Bytes::copy_from_slice(bytemuck::bytes_of(value))
}

/// Each type comes with what an error calls it.
macro_rules! as_bytes {
    ($encode:ident: $($kind:ty = $what:literal),* $(,)?) => {$(
        impl Field for $kind {
            type Wire = Bytes;

            fn to_wire(self) -> Bytes {
                $encode(&self)
            }

            fn from_wire(bytes: Bytes) -> Result<Self, DecodeError> {
                decode($what, &bytes)
            }
        }
    )*};
}

as_bytes!(copy_bytes: AccountId = "account id", Hash = "note commitment", Tag = "tag");
as_bytes!(to_bytes:
    AccountProof = "account proof",
    BlockPath = "block path",
    LostRace = "lost race",
    NotePath = "note path",
    Nullifier = "nullifier",
    NullifierProof = "nullifier proof",
    Receipt = "receipt",
    Reference = "reference",
    SignedHeader = "header",
);

macro_rules! as_it_is {
    ($($kind:ty),*) => {$(
        impl Field for $kind {
            type Wire = Self;

            fn to_wire(self) -> Self {
                self
            }

            fn from_wire(wire: Self) -> Result<Self, DecodeError> {
                Ok(wire)
            }
        }
    )*};
}

as_it_is!(bool, u32, u64, Bytes, pb::BlockEntry);

impl Field for AccountControl {
    type Wire = i32;

    fn to_wire(self) -> i32 {
        self.into()
    }

    fn from_wire(wire: i32) -> Result<Self, DecodeError> {
        Ok(wire.try_into().unwrap_or_default())
    }
}

impl<T: Field> Field for Option<T> {
    type Wire = Option<T::Wire>;

    fn to_wire(self) -> Self::Wire {
        self.map(T::to_wire)
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, DecodeError> {
        wire.map(T::from_wire).transpose()
    }
}

impl<T: Field> Field for Vec<T> {
    type Wire = Vec<T::Wire>;

    fn to_wire(self) -> Self::Wire {
        self.into_iter().map(T::to_wire).collect()
    }

    fn from_wire(wire: Self::Wire) -> Result<Self, DecodeError> {
        wire.into_iter().map(T::from_wire).collect()
    }
}
