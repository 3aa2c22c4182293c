//! Why a payout is refused or stops, and what it had paid by then.

use super::Problems;
use crate::Error;

#[derive(Debug, Clone, thiserror::Error)]
pub enum PayoutError {
    #[error("{}: {why}", so_far(*paid_now, *paid_before))]
    Refused {
        /// Of the rows that it took over from an earlier run too, whichever payout those were of.
        paid_now: usize,
        paid_before: usize,
        why: Objection,
    },
    #[error(
        "stopped at row {row}, which has no receipt yet: {why}. Run the same payout again to finish it"
    )]
    Stopped { row: usize, why: String },
    #[error("stopped after paying {paid} rows: {why}. Run the same payout again to finish it")]
    Interrupted { paid: usize, why: Error },
    #[error(
        "stopped after paying {paid} rows, because another device is paying another form of this payout. The rest are not paid: {why}"
    )]
    Rival { paid: usize, why: Objection },
    #[error(
        "every other row is paid, and these were cancelled. To pay them after all, give the payout's name as the key and add --again, or name some with --include:\n{0}"
    )]
    Cancelled(Problems),
    #[error(
        "nothing shows whether these rows were cancelled, so they are left out. Every other row is paid, but for {cancelled} that were cancelled. Give the payout's name as the key, and name the rows to pay, as in --include 2,5-9:\n{rows}"
    )]
    Uncertain { rows: Problems, cancelled: usize },
    #[error(transparent)]
    Wallet(#[from] Error),
}

/// What a check of the rows has found.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Objection {
    #[error(
        "payout {0} is unfinished. To finish it, give its name as the key. Any other key pays every row of this file"
    )]
    AnotherUnfinished(String),
    #[error(
        "row {row} is for someone whom payout {name} has paid, so this file needs a key. To mend or extend that payout, give its name. A new name pays every row of this file"
    )]
    Repeats { row: usize, name: String },
    #[error("these rows have moved or changed since they were paid:\n{0}")]
    Changed(Problems),
    #[error(
        "payment {paid} of this payout is paid, and the file has only {payments}, so rows have moved since. Put back those that were deleted: every paid row must stay in its place"
    )]
    Shortened { paid: usize, payments: usize },
    #[error(
        "payout {name} paid the amount in row {row} to the same recipient in the last three days. To finish, mend or extend that payout, give its name as the key. To pay these rows once more, add --again"
    )]
    PaidRecently { row: usize, name: String },
    #[error(
        "payout {0:?} has paid or cancelled rows, and this name differs from it only in capitals or outer spaces. To finish, mend or extend that payout, give its name as the key. To pay every row of this file, add --again"
    )]
    Misspelt(String),
    #[error(
        "payout {0} has paid every row of this file. To pay them once more, as for another month, give a new name as the key"
    )]
    AllPaidBefore(String),
    #[error("the unpaid rows come to {needed}, and the wallet has {available}")]
    Short { needed: u128, available: u64 },
}

fn so_far(paid_now: usize, paid_before: usize) -> String {
    match (paid_now, paid_before) {
        (0, 0) => "nothing was paid".to_owned(),
        (0, before) => format!("nothing was paid now, and {before} rows were before"),
        (now, 0) => format!("stopped after paying {now} rows"),
        (now, before) => format!("stopped after paying {now} rows, and {before} before"),
    }
}
