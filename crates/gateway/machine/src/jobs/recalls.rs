//! Takes back batches that left before this gateway lost touch with its peers.
//!
//! The peers may have promised a nonce since that a claim in one of them would take. Replicas refuse
//! the copies that are on their way, and the jobs go through the rules again before any is sent anew.

use std::{
    mem,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tally_protocol::{Batch, Intent};

use super::{Jobs, job::Order};
use crate::Caller;

impl<C: Caller> Jobs<C> {
    /// Whether it has taken back the jobs of the `unstored` batches, which must then be dropped.
    pub fn recall<'a>(&mut self, now: Instant, unstored: impl Iterator<Item = &'a Bytes>) -> bool {
        let is_out_of_touch = self.may_have_missed_holds(now);
        if mem::replace(&mut self.has_recalled, is_out_of_touch) || !is_out_of_touch {
            return false;
        }
        let network = self.keyring.network();
        let decode =
            |bytes: &Bytes| Batch::decode(&network, bytes.clone()).expect("it was made here");
        let batches = Vec::from_iter(unstored.map(decode));
        let intents = || batches.iter().flat_map(Batch::intents);
        if !intents().any(Intent::is_claim) {
            return false;
        }
        // All go back, so that no child passes its parent.
        let ids = Vec::from_iter(intents().map(Intent::id));
        for id in self.table.sent(ids.iter()).into_iter().flatten() {
            self.table[id].set_order(Order::NotYet);
            self.marked
                .extend(self.table.rivals(&self.table[id].slot()));
        }
        // Their wait says nothing of how busy the log is.
        self.admission.stored_all_but(now, 0, Duration::MAX);
        true
    }
}
