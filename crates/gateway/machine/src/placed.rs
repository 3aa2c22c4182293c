//! An intent with the fields that place it in the table copied out.

use std::ops::Deref;

use tally_api::Request;
use tally_protocol::{Hash, Intent, OrderKeys, Supply};

use crate::accounts::{AccountKey, key_of};

/// An account, and the nonce that a transaction would give it.
pub(crate) type Slot = (AccountKey, u64);

/// An intent's bytes are in another core's cache, or in none, and each look at them stalls the
/// machine for as long as a whole step takes.
#[derive(Debug, Clone)]
pub(crate) struct Placed {
    pub slot: Slot,
    pub old_commitment: Hash,
    pub new_commitment: Hash,
    pub deadline: u64,
    pub supply: Supply,
    /// Of the notes that it consumes, if there are any.
    pub newest_era: Option<u32>,
    pub is_claim: bool,
    /// Its sender's words, if it gave any.
    pub is_void: Option<bool>,
    pub is_cancel: Option<bool>,
    pub keys: OrderKeys,
    intent: Intent,
}

impl From<Intent> for Placed {
    fn from(intent: Intent) -> Self {
        Self {
            slot: (key_of(&intent.account()), intent.nonce()),
            old_commitment: intent.old_commitment(),
            new_commitment: intent.new_commitment(),
            deadline: intent.deadline(),
            supply: intent.supply(),
            newest_era: intent.nullifiers().map(|it| it.era).max(),
            is_claim: intent.is_claim(),
            is_void: None,
            is_cancel: None,
            keys: OrderKeys::UNTOLD,
            intent,
        }
    }
}

impl Placed {
    pub fn new(intent: Intent, request: &Request) -> Self {
        Self {
            is_void: request.is_void,
            is_cancel: request.is_cancel,
            keys: request.order_keys.map_or(OrderKeys::UNTOLD, OrderKeys),
            ..intent.into()
        }
    }
}

impl Deref for Placed {
    type Target = Intent;

    fn deref(&self) -> &Intent {
        &self.intent
    }
}
