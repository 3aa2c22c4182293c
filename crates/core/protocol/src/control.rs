//! The operator's limits on what accounts may do.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::AccountId;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Control {
    /// No transaction of the account is accepted. Notes can still be sent to it.
    Freeze(AccountId),
    Unfreeze(AccountId),
    /// No mint may take the supply above this.
    Ceiling(Option<u64>),
    /// Whether an account needs a permit to open.
    RequirePermits(bool),
}

impl fmt::Display for Control {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Freeze(account) => write!(f, "freeze {account}"),
            Self::Unfreeze(account) => write!(f, "unfreeze {account}"),
            Self::Ceiling(Some(supply)) => write!(f, "a ceiling of {supply} on the supply"),
            Self::Ceiling(None) => f.write_str("no ceiling on the supply"),
            Self::RequirePermits(true) => f.write_str("an account needs a permit to open"),
            Self::RequirePermits(false) => f.write_str("an account opens with no permit"),
        }
    }
}
