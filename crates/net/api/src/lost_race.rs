//! Two devices of one account share only the ledger, which shows nothing of a transaction that lost
//! its nonce. So gateways tell the winner of it, and the winner makes way.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Hash, Intent, RuledRecord};

/// Enough of an intent for a holder of the account's keys to tell it from a stranger's forgery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostRace {
    pub nonce: u64,
    pub new_commitment: Hash,
    /// The record's own nonce, and its sealed version and balance.
    pub record_start: [u8; 21],
}

impl LostRace {
    /// One for each place at which the wallet's record may start. A ruled account's is the annex, and
    /// only the account's keys tell a ruled record from a long plain one.
    pub fn of(intent: &Intent) -> impl Iterator<Item = Self> {
        let annex = RuledRecord::split(intent.record()).map(|it| it.annex);
        [intent.record()]
            .into_iter()
            .chain(annex)
            .filter_map(|record| {
                Some(Self {
                    nonce: intent.nonce(),
                    new_commitment: intent.new_commitment(),
                    record_start: *record.first_chunk()?,
                })
            })
    }
}
