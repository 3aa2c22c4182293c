//! Two devices of one account share only the ledger, which shows nothing of a transaction that lost
//! its nonce. So gateways tell the winner of it, and the winner makes way.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Hash, Intent};

/// Enough of an intent for a holder of the account's keys to tell it from a stranger's forgery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostRace {
    pub nonce: u64,
    pub new_commitment: Hash,
    /// The record's own nonce, and its sealed version and balance.
    pub record_start: [u8; 21],
}

impl LostRace {
    /// `None` if its record is too short to be a wallet's.
    pub fn of(intent: &Intent) -> Option<Self> {
        Some(Self {
            nonce: intent.nonce(),
            new_commitment: intent.new_commitment(),
            record_start: *intent.record().first_chunk()?,
        })
    }
}
