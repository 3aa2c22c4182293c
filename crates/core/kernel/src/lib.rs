//! The private side of a transaction: accounts, notes, and the rules that a proof vouches for.
//! Wallets and provers link this crate. The ledger, replicas and gateways must not.

mod account;
mod address;
mod draft;
mod execute;
mod note;
mod seal;
mod witness;

pub use account::AccountState;
pub use address::{Address, AddressError};
pub use draft::{Draft, Transaction};
pub use execute::{Executed, KernelError, execute};
pub use note::{MAX_MEMO_BYTES, Note, Reclaim};
pub use seal::{SealError, SealingSecret};
pub use witness::{InputNote, Witness};

/// Enough randomness to keep a commitment from being guessed.
pub type Salt = [u8; 16];
