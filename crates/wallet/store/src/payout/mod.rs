//! A payroll: checked whole before any money moves, and safe to run again after a crash.

mod amount;
mod cells;
mod currency;
mod earlier;
mod sheet;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc};

use tally_protocol::{MAX_NOTES, Namespace, encode};

pub(crate) use self::earlier::payout_of;
use self::earlier::{find_earlier_form, find_recent_copy};
pub use self::{
    amount::{AmountError, parse_amount},
    sheet::{Problems, Row, SheetError, read_sheet},
};
use crate::{
    Action, Error, Failure, Fate, Key, OpenWallet, OrderError, Placed, shell::CheckedHistory,
};

/// Payments that are given to the wallet, and saved, together.
const BATCH: usize = 8 * MAX_NOTES;
/// Payments in the wallet at once: as many as the longest chain of transactions holds.
const WINDOW: usize = 64 * MAX_NOTES;

#[derive(Debug, Clone, thiserror::Error)]
pub enum PayoutError {
    #[error(
        "nothing was paid: payout {0} is unfinished. To finish it, give its name as the key. Any other key pays every row of this file"
    )]
    AnotherUnfinished(String),
    #[error(
        "nothing was paid: row {row} is for someone whom payout {name} has paid, so this file needs a key. To mend or extend that payout, give its name. A new name pays every row of this file"
    )]
    Repeats { row: usize, name: String },
    #[error(
        "nothing was paid, because these rows have moved or changed since they were paid:\n{0}"
    )]
    Changed(Problems),
    #[error(
        "nothing was paid: payout {name} paid the amount in row {row} to the same recipient in the last three days. To finish, mend or extend that payout, give its name as the key. To pay these rows once more, add --again"
    )]
    PaidRecently { row: usize, name: String },
    #[error(
        "nothing was paid now: payout {0} has paid every row of this file. To pay them once more, as for another month, give a new name as the key"
    )]
    AllPaidBefore(String),
    #[error(
        "stopped at row {row}, which has no receipt yet: {why}. Run the same payout again to finish it"
    )]
    Stopped { row: usize, why: String },
    #[error(
        "stopped after paying {paid} rows, because another device is paying another form of this payout. Of the rest, {why}"
    )]
    Rival { paid: usize, why: Box<Self> },
    #[error(
        "every other row is paid, and these were cancelled. To pay them after all, give the payout's name as the key and add --again:\n{0}"
    )]
    Cancelled(Problems),
    #[error(transparent)]
    Wallet(#[from] Error),
}

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Summary {
    /// Payment `n`, counted from 1, has the idempotency key `NAME:n`.
    pub name: String,
    pub payments: usize,
    pub total: u128,
    /// By earlier runs, or by another device.
    pub paid_before: usize,
    pub paid_now: usize,
    /// Rows that `cancel` has stopped. They are left out.
    pub cancelled: usize,
    /// Every row was paid before, so this run moved nothing.
    pub repeat: bool,
}

#[derive(Debug, Clone)]
pub enum Name {
    /// A hash of the payments, so that the same ones are never paid again.
    Automatic,
    Given(String),
    /// Its rows are meant to be paid even if they were cancelled, or another payout has just paid
    /// the same.
    Again(String),
}

/// A payroll that has passed every check.
pub struct Payout<'a> {
    wallet: &'a OpenWallet,
    naming: Name,
    rows: Arc<[(Key, Row)]>,
    unpaid: Arc<[(Key, Row)]>,
    cancelled: Problems,
    checked: CheckedHistory,
    pub summary: Summary,
}

impl<'a> Payout<'a> {
    pub async fn check(
        wallet: &'a OpenWallet,
        rows: Vec<Row>,
        naming: Name,
    ) -> Result<Self, PayoutError> {
        let name = match &naming {
            Name::Automatic => default_name(&rows),
            Name::Given(name) | Name::Again(name) => name.clone(),
        };
        let key = |(row, index): (Row, usize)| Ok((Key::new(&format!("{name}:{index}"))?, row));
        let rows = rows.into_iter().zip(1..).map(key);
        let rows: Arc<[_]> = rows
            .collect::<Result<_, OrderError>>()
            .map_err(Error::from)?;

        Self::check_rows(wallet, naming, name, rows).await
    }

    async fn check_rows(
        wallet: &'a OpenWallet,
        naming: Name,
        name: String,
        rows: Arc<[(Key, Row)]>,
    ) -> Result<Self, PayoutError> {
        let (unfinished, finished_now) = finish_what_is_left(wallet).await?;
        wallet.sync().await?;
        let checked = wallet.payout_history().await?;
        let funds = wallet.balance().await?;
        let again = matches!(naming, Name::Again(_));
        let (unpaid, cancelled) = unpaid_of(wallet, rows.clone(), again).await?;
        let unpaid: Arc<[_]> = unpaid.into();
        let (own, left) = (name.clone(), unpaid.clone());
        let refusal = match naming {
            Name::Automatic if unpaid.is_empty() && cancelled.0.is_empty() => {
                (unfinished.as_ref() != Some(&name)).then_some(PayoutError::AllPaidBefore(own))
            }
            Name::Automatic => {
                wallet
                    .read(move |it| find_earlier_form(it, &own, &left))
                    .await?
            }
            Name::Given(_) => {
                let now_ms = wallet.newest_date_ms().await?;
                wallet
                    .read(move |it| find_recent_copy(it, &own, &left, now_ms))
                    .await?
            }
            Name::Again(_) => None,
        };
        refusal.map_or(Ok(()), Err)?;
        funds.check_covers(total(&unpaid))?;
        let paid = rows.len() - unpaid.len() - cancelled.0.len();
        let paid_now = match unfinished.as_ref() == Some(&name) {
            true => finished_now.min(paid),
            false => 0,
        };
        let summary = Summary {
            name,
            payments: rows.len(),
            total: total(&rows),
            paid_before: paid - paid_now,
            paid_now,
            cancelled: cancelled.0.len(),
            repeat: unpaid.is_empty() && paid_now == 0,
        };
        Ok(Self {
            wallet,
            naming,
            rows,
            unpaid,
            cancelled,
            checked,
            summary,
        })
    }

    /// `progress` is called with the number of payments that have a receipt.
    pub async fn pay(mut self, mut progress: impl FnMut(usize)) -> Result<Summary, PayoutError> {
        let (wallet, name) = (self.wallet, self.summary.name.clone());
        let unfinished = wallet.read(|it| it.unfinished_payout()).await?;
        if self.unpaid.is_empty() && unfinished.as_ref() != Some(&name) {
            return self.finish();
        }
        wallet.set_unfinished_payout(Some(name.clone())).await?;
        while !self.pay_checked_rows(&mut progress).await? {
            let paid = self.summary.paid_now;
            self = match Self::check_rows(wallet, self.naming, name.clone(), self.rows).await {
                Ok(checked) => checked,
                Err(unknown @ PayoutError::Wallet(Error::Unknown(..))) => return Err(unknown),
                Err(why) => {
                    if paid == 0 && unfinished.as_ref() != Some(&name) {
                        wallet.set_unfinished_payout(unfinished).await?;
                    }
                    return Err(PayoutError::Rival {
                        paid,
                        why: why.into(),
                    });
                }
            };
            self.summary.paid_before = self.summary.paid_before.saturating_sub(paid);
            self.summary.paid_now += paid;
        }
        // Every row has its receipt, even if the disk is full. The next run would only look again.
        _ = wallet.set_unfinished_payout(None).await;
        self.summary.repeat = self.summary.paid_now == 0;
        self.finish()
    }

    fn finish(self) -> Result<Summary, PayoutError> {
        match self.cancelled.0.is_empty() {
            true => Ok(self.summary),
            false => Err(PayoutError::Cancelled(self.cancelled)),
        }
    }

    /// False if another device has paid rows meanwhile, so that the rest must be checked again.
    async fn pay_checked_rows(
        &mut self,
        mut progress: impl FnMut(usize),
    ) -> Result<bool, PayoutError> {
        let (wallet, summary, mut is_whole) = (self.wallet, &mut self.summary, true);
        let (mut batches, mut placed) = (self.unpaid.chunks(BATCH), VecDeque::<Placed>::new());
        for (_, row) in self.unpaid.iter() {
            while is_whole
                && placed.len() + BATCH <= WINDOW
                && let Some(batch) = batches.next()
            {
                let taken = wallet.place_rows(orders(batch), self.checked).await;
                let taken =
                    taken.map_err(|why| match placed.is_empty() && summary.paid_now == 0 {
                        true => why.into(),
                        false => stopped(row, why),
                    })?;
                is_whole = taken.is_some();
                placed.extend(taken.into_iter().flatten());
            }
            let Some(next) = placed.pop_front() else {
                break;
            };
            match next.outcome().await {
                Ok(commit) if commit.repeat => summary.paid_before += 1,
                Ok(_) => summary.paid_now += 1,
                Err(
                    Error::Failed(_, Failure::Cancelled | Failure::Voided | Failure::Withdrawn)
                    | Error::Refused(OrderError::KeyReused(_)),
                ) => {
                    is_whole = false;
                }
                Err(error) => return Err(stopped(row, error)),
            }
            progress(summary.paid_before + summary.paid_now);
        }
        Ok(is_whole)
    }
}

fn stopped(row: &Row, error: Error) -> PayoutError {
    let why = match error {
        Error::Failed(_, why) => why.to_string(),
        Error::Unknown(_, why) => why,
        other => other.to_string(),
    };
    PayoutError::Stopped {
        row: row.number,
        why,
    }
}

/// The same in any order, so that a file that was sorted again is not paid again.
fn default_name(rows: &[Row]) -> String {
    let mut payments: Vec<_> = rows.iter().map(|row| encode(&row.payment)).collect();
    payments.sort_unstable();
    format!("{:.16}", Namespace::WalletKey.hash(&("payout", payments)))
}

/// What an earlier run left in the wallet must end before the rest can be counted. Gives the name
/// of that run's payout, and how many of its rows this process has paid.
async fn finish_what_is_left(wallet: &OpenWallet) -> Result<(Option<String>, usize), Error> {
    let (name, left) = wallet.resume_rows().await?;
    let mut paid_now = 0;
    for placed in left {
        match placed.outcome().await {
            Ok(commit) => paid_now += usize::from(!commit.repeat),
            Err(Error::Failed(..) | Error::Refused(_)) => {}
            Err(unknown) => return Err(unknown),
        }
    }
    Ok((name, paid_now))
}

/// The rows that are still to pay, and those that were cancelled.
async fn unpaid_of(
    wallet: &OpenWallet,
    rows: Arc<[(Key, Row)]>,
    again: bool,
) -> Result<(Vec<(Key, Row)>, Problems), PayoutError> {
    let read = wallet.read(move |book| {
        let (mut selected, mut changed) = (Vec::new(), Problems::default());
        let mut cancelled = Problems::default();
        for (key, row) in rows.iter() {
            let stored = book.order(key)?.filter(|it| !it.fate.has_failed());
            if stored
                .as_ref()
                .is_some_and(|it| it.action != Action::Pay(row.payment.clone()))
            {
                let why = OrderError::KeyReused(key.clone());
                changed.0.push((row.number, why.to_string()));
            } else if stored.is_none() && !again && book.is_voided(key)? {
                cancelled.0.push((row.number, format!("key {key:?}")));
            } else if !stored.is_some_and(|it| matches!(it.fate, Fate::Committed(_))) {
                selected.push((key.clone(), row.clone()));
            }
        }
        Ok(((selected, cancelled), changed))
    });
    match read.await? {
        (selected, changed) if changed.0.is_empty() => Ok(selected),
        (_, changed) => Err(PayoutError::Changed(changed)),
    }
}

fn orders(rows: &[(Key, Row)]) -> Vec<(Key, Action)> {
    let order = |(key, row): &(Key, Row)| (key.clone(), Action::Pay(row.payment.clone()));
    rows.iter().map(order).collect()
}

fn total(rows: &[(Key, Row)]) -> u128 {
    rows.iter()
        .map(|(_, row)| u128::from(row.payment.amount))
        .sum()
}
