//! The private side of a transaction: accounts, notes, and the rules that a proof vouches for.
//! Wallets and provers link this crate. The ledger, replicas and gateways must not.

mod account;
mod address;
mod cores;
mod draft;
mod execute;
mod hold;
mod limits;
mod note;
mod ruled;
mod signer_key;
mod witness;

pub use account::AccountState;
pub use address::{Address, AddressError};
pub use cores::map_on_cores;
pub use draft::{Draft, SignedIntent, UnsignedIntent};
pub use execute::{Executed, Execution, KernelError, check_issuer, execute, execute_all, tiers_of};
pub use hold::{Hold, HoldError};
pub use note::{Condition, MAX_MEMO_BYTES, Moment, Note, Reclaim};
pub use ruled::{
    Actor, Additions, Approval, CheckedRecord, Counters, DAY_GRACE_MS, DAY_MS, Debt, Forbidden,
    MAX_KEYS, MAX_ROLES, Policy, PolicyError, Power, Proposal, Recovery, Refund, Role, Ruled,
    RuledRecord, Rules, Sale, Spending, Subject, Upgrade, Usage, day_of,
};
pub use signer_key::{BadSignerKey, SignerKey};
pub use tally_protocol::hpke::{SealError, SealingSecret};
pub use witness::{InputNote, OutputNote, Witness};

/// Enough randomness to keep a commitment from being guessed.
pub type Salt = [u8; 16];
