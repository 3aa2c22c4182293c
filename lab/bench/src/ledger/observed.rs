//! What the senders saw.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;

use super::receipts::ReceiptSet;

pub(crate) struct Observed {
    /// In the measured seconds.
    pub offered: u64,
    pub refused: u64,
    pub committed: u64,
    /// Those that lost a conflict.
    pub lost: u64,
    pub committed_bytes: u64,
    /// From first submission to receipt, for what was first sent in the measured seconds.
    pub waits_us: Histogram<u64>,
    /// In the whole run.
    pub expired: u64,
    pub receipts_by_height: BTreeMap<u64, ReceiptSet>,
    pub wrong_answers: u64,
    pub first_wrong_answer: Option<String>,
}

impl Default for Observed {
    fn default() -> Self {
        const LONGEST_WAIT_US: u64 = 1 << 32;
        Self {
            offered: 0,
            refused: 0,
            committed: 0,
            lost: 0,
            committed_bytes: 0,
            waits_us: Histogram::new_with_max(LONGEST_WAIT_US, 3).expect("the bounds are valid"),
            expired: 0,
            receipts_by_height: BTreeMap::new(),
            wrong_answers: 0,
            first_wrong_answer: None,
        }
    }
}

impl Observed {
    pub fn wrong_answer(&mut self, what: impl ToString) {
        self.wrong_answers += 1;
        self.first_wrong_answer
            .get_or_insert_with(|| what.to_string());
    }

    pub fn merge(&mut self, other: Self) {
        self.offered += other.offered;
        self.refused += other.refused;
        self.lost += other.lost;
        self.committed += other.committed;
        self.committed_bytes += other.committed_bytes;
        self.waits_us += other.waits_us;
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
