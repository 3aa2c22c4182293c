//! The transactions that broke no rule, and were rejected since their nonce was reserved.
//!
//! No block holds the reservation. But if another transaction then takes that nonce, the chain itself
//! shows that the account had signed a rival.

use std::collections::HashMap;

use serde::Serialize;
use tally_ledger::Verdict;
use tally_protocol::{AccountId, Intent, IntentId, Rejection};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct HeldBack {
    pub rejections: u64,
    /// Those whose nonce went to another transaction of the account.
    pub lost_to_a_rival: u64,
    /// Those whose own intent committed later.
    pub committed_later: u64,
}

#[derive(Default)]
pub(crate) struct Rejections {
    pub counts: HeldBack,
    /// By the nonce, while that is free.
    open: HashMap<(AccountId, u64), Vec<IntentId>>,
}

impl Rejections {
    pub fn enter(&mut self, intent: &Intent, verdict: Verdict) {
        let place = || (intent.account(), intent.nonce());
        if verdict == Err(Rejection::Reserved) {
            self.counts.rejections += 1;
            self.open.entry(place()).or_default().push(intent.id());
        } else if verdict.is_ok() && !self.open.is_empty() {
            for id in self.open.remove(&place()).unwrap_or_default() {
                match id == intent.id() {
                    true => self.counts.committed_later += 1,
                    false => self.counts.lost_to_a_rival += 1,
                }
            }
        }
    }
}
