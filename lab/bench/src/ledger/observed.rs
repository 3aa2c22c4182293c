//! What the senders saw.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    legs::Leg,
    receipts::ReceiptSet,
    waits::{WaitCounts, grown_to},
};
use crate::parts::Merge;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Observed {
    /// In the measured seconds.
    pub offered: u64,
    pub refused: u64,
    /// Those that lost a conflict.
    pub lost: u64,
    pub committed_bytes: u64,
    pub seconds: Vec<Second>,
    /// By height: when the block's first receipt came, in ms from the first measured second.
    pub first_receipt_ms: BTreeMap<u64, u64>,
    /// By role, for the processes of the generators' machines.
    pub cpu_ms: BTreeMap<String, u64>,
    /// The same for the largest process, looked at each second.
    pub peak_memory_mb: BTreeMap<String, u64>,
    /// Only the first part asks the servers.
    pub legs: Vec<Leg>,
    /// In the whole run.
    pub expired: u64,
    pub receipts_by_height: BTreeMap<u64, ReceiptSet>,
    pub wrong_answers: u64,
    pub first_wrong_answer: Option<String>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Second {
    pub committed: u64,
    /// From first submission to receipt, for what was first sent in this second.
    pub waits: WaitCounts,
}

impl Observed {
    pub fn wrong_answer(&mut self, what: impl ToString) {
        self.wrong_answers += 1;
        self.first_wrong_answer
            .get_or_insert_with(|| what.to_string());
    }

    pub fn second(&mut self, second: u64) -> &mut Second {
        grown_to(&mut self.seconds, second as usize)
    }
}

impl Merge for Observed {
    fn merge(&mut self, other: Self) {
        self.offered += other.offered;
        self.refused += other.refused;
        self.lost += other.lost;
        self.committed_bytes += other.committed_bytes;
        for (second, theirs) in (0..).zip(other.seconds) {
            let ours = self.second(second);
            ours.committed += theirs.committed;
            ours.waits.merge(&theirs.waits);
        }
        for (height, theirs) in other.first_receipt_ms {
            let ours = self.first_receipt_ms.entry(height).or_insert(theirs);
            *ours = theirs.min(*ours);
        }
        for (role, ms) in other.cpu_ms {
            *self.cpu_ms.entry(role).or_default() += ms;
        }
        for (role, theirs) in other.peak_memory_mb {
            let ours = self.peak_memory_mb.entry(role).or_default();
            *ours = theirs.max(*ours);
        }
        self.legs.extend(other.legs);
        self.expired += other.expired;
        for (height, receipts) in other.receipts_by_height {
            self.receipts_by_height
                .entry(height)
                .or_default()
                .merge(receipts);
        }
        self.wrong_answers += other.wrong_answers;
        self.first_wrong_answer = self.first_wrong_answer.take().or(other.first_wrong_answer);
    }
}
