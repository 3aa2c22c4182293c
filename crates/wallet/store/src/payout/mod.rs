//! A payroll: checked whole before any money moves, and safe to run again after a crash.

mod amount;
mod cells;
mod currency;
mod earlier;
mod error;
mod formats;
mod marks;
mod row_numbers;
mod sheet;
mod signs;
mod standing;
#[cfg(test)]
mod tests;
mod totals;

use std::{collections::VecDeque, sync::Arc};

use tally_protocol::{MAX_NOTES, Namespace, encode};
use tally_timing::unix_time;

pub use self::{
    amount::{AmountError, parse_amount},
    error::{Objection, PayoutError},
    formats::{ChargeRow, Row, read_charges, read_sheet},
    row_numbers::RowNumbers,
    sheet::{Problems, SheetError},
};
pub(crate) use self::{
    earlier::payout_of,
    marks::{is_mark, mark_of},
};
use self::{
    earlier::{Recent, find_earlier_form, find_other_spelling, find_recent_copy},
    standing::Standing,
};
use crate::{
    Action, Error, Failure, Key, OpenWallet, OrderError, Placed, Terms,
    shell::{CheckedHistory, Prepared},
};

/// Payments that are given to the wallet, and saved, together.
const BATCH: usize = 8 * MAX_NOTES;
/// Payments in the wallet at once: as many as the longest chain of transactions holds.
const WINDOW: usize = 64 * MAX_NOTES;

#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize)]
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
    /// The numbers of the rows that may have been cancelled. They are left out until they are named.
    pub uncertain: Vec<usize>,
    /// Every row was paid before, so this run moved nothing.
    pub repeat: bool,
}

#[derive(Debug, Clone)]
pub enum Name {
    /// A hash of the payments, so that the same ones are never paid again.
    Automatic,
    Given(String),
    /// Its rows are meant to be paid even if they were cancelled before this run, or another payout
    /// has just paid the same.
    Again(String),
    /// Like `Given`, and these rows are meant to be paid even if they are cancelled or uncertain.
    Including(String, RowNumbers),
}

impl Name {
    fn tries_again(&self, row: &Row) -> bool {
        match self {
            Self::Automatic | Self::Given(_) => false,
            Self::Again(_) => true,
            Self::Including(_, rows) => rows.contains(row.number),
        }
    }
}

/// A payroll that has passed every check.
pub struct Payout<'a> {
    wallet: &'a OpenWallet,
    naming: Name,
    rows: Arc<[(Key, Row)]>,
    unpaid: Arc<[(Key, Row)]>,
    cancelled: Problems,
    uncertain: Problems,
    checked: CheckedHistory,
    prepared: Prepared,
    pub summary: Summary,
}

impl<'a> Payout<'a> {
    pub async fn check(
        wallet: &'a OpenWallet,
        rows: Vec<Row>,
        naming: Name,
    ) -> Result<Self, PayoutError> {
        let prepared = Prepared::new(Terms::RETRY);
        let name = match &naming {
            Name::Automatic => default_name(&rows),
            Name::Given(name) | Name::Again(name) | Name::Including(name, _) => name.clone(),
        };
        let key = |(row, index): (Row, usize)| Ok((Key::new(&format!("{name}:{index}"))?, row));
        let rows = rows.into_iter().zip(1..).map(key);
        let rows: Arc<[_]> = rows
            .collect::<Result<_, OrderError>>()
            .map_err(Error::from)?;

        if let Name::Including(_, named) = &naming
            && let Some(number) =
                named.find_stray(|it| rows.iter().any(|(_, row)| row.number == it))
        {
            return Err(Error::Setup(format!(
                "nothing was paid: the file has no payment in row {number}"
            ))
            .into());
        }
        let again = rows.iter().filter(|(_, row)| naming.tries_again(row));
        let new_try = match Vec::from_iter(again.map(|(key, _)| key)) {
            keys if keys.is_empty() => None,
            keys => wallet.begin_try(Terms::RETRY, keys).await?,
        };
        let mut payout = Self {
            summary: Summary {
                name,
                payments: rows.len(),
                total: total(&rows),
                ..Summary::default()
            },
            wallet,
            naming,
            rows,
            unpaid: Arc::default(),
            cancelled: Problems::default(),
            uncertain: Problems::default(),
            checked: CheckedHistory::default(),
            prepared,
        };
        let (unfinished, finished_now) = finish_what_is_left(wallet).await?;
        if finished_now > 0 {
            payout.prepared.give_more();
        }
        let is_own = unfinished.as_ref() == Some(&payout.summary.name);
        payout.summary.paid_now = if is_own { finished_now } else { 0 };
        let objection = async {
            wallet.sync().await?;
            // A row that only an earlier release called failed is tried again under any name.
            payout.prepared = wallet.date_try(payout.prepared, new_try).await?;
            payout.check_rows(is_own).await
        };
        match objection
            .await
            .map_err(|why| interrupted(finished_now, why))?
        {
            None => Ok(payout),
            Some(why) => Err(PayoutError::Refused {
                paid_now: finished_now,
                paid_before: payout.summary.paid_before,
                why,
            }),
        }
    }

    /// Counts what is left, on a wallet that has just caught up.
    async fn check_rows(&mut self, is_under_way: bool) -> Result<Option<Objection>, Error> {
        let (wallet, prepared) = (self.wallet, self.prepared);
        let recipients = self.rows.iter().map(|(_, row)| row.payment.to.account);
        let name = self.summary.name.clone();
        wallet.void_rows(&name).await?;
        self.checked = wallet.payout_history(&name, recipients.collect()).await?;
        let (funds, (height, date_ms)) = (wallet.balance().await?, wallet.newest_block().await?);
        let now_ms = date_ms.min(unix_time().as_millis() as u64);
        let recent = Recent::before(wallet.genesis(), height, now_ms);
        let (rows, naming) = (self.rows.clone(), self.naming.clone());
        let standing = wallet.read(move |book| {
            let mut it = Standing::of(book, &name, &rows, &naming, prepared)?;
            it.objection = match naming {
                _ if it.objection.is_some() => it.objection,
                Name::Automatic if it.unpaid.is_empty() && it.left_out() == 0 => {
                    (!is_under_way).then_some(Objection::AllPaidBefore(name))
                }
                Name::Automatic => find_earlier_form(book, &name, &it.unpaid)?,
                Name::Given(_) | Name::Including(..) => {
                    match find_recent_copy(book, &name, &it.unpaid, recent)? {
                        None if it.paid == 0 => find_other_spelling(book, &name)?,
                        copy => copy,
                    }
                }
                Name::Again(_) => None,
            };
            Ok(it)
        });
        let standing = standing.await?;
        let needed = total(&standing.unpaid);
        let costs = Vec::from_iter(standing.unpaid.iter().map(|(_, row)| row.payment.amount));
        let available = wallet
            .read(move |book| funds.available_for(book, &costs))
            .await?;
        let short = (needed > available.into()).then_some(Objection::Short { needed, available });
        let summary = &mut self.summary;
        let paid = match standing.objection {
            Some(_) => standing.paid,
            None => summary.payments - standing.unpaid.len() - standing.left_out(),
        };
        // The network may have lost some that this run paid.
        summary.paid_now = summary.paid_now.min(paid);
        summary.paid_before = paid - summary.paid_now;
        summary.cancelled = standing.cancelled.0.len();
        summary.uncertain = standing.uncertain.0.iter().map(|(row, _)| *row).collect();
        self.uncertain = standing.uncertain;
        summary.repeat = standing.unpaid.is_empty() && summary.paid_now == 0;
        (self.unpaid, self.cancelled) = (standing.unpaid.into(), standing.cancelled);
        Ok(standing.objection.or(short))
    }

    /// `progress` is called with the number of payments that have a receipt.
    pub async fn pay(mut self, mut progress: impl FnMut(usize)) -> Result<Summary, PayoutError> {
        let (wallet, name) = (self.wallet, self.summary.name.clone());
        let unfinished = wallet.read(|it| it.unfinished_payout()).await?;
        if self.unpaid.is_empty() && unfinished.as_ref() != Some(&name) {
            return self.finish().await;
        }
        wallet.set_unfinished_payout(Some(name.clone())).await?;
        while !self.pay_checked_rows(&mut progress).await? {
            let rivals = self.checked.rivals;
            let objection = async {
                self.summary.paid_now += finish_what_is_left(wallet).await?.1;
                wallet.sync().await?;
                self.check_rows(true).await
            };
            let objection = objection.await;
            let (paid_now, paid_before) = (self.summary.paid_now, self.summary.paid_before);
            let Some(why) = objection.map_err(|why| interrupted(paid_now, why))? else {
                continue;
            };
            if paid_now == 0 && unfinished.as_ref() != Some(&name) {
                wallet.set_unfinished_payout(unfinished).await?;
            }
            return Err(match self.checked.rivals > rivals {
                true => PayoutError::Rival {
                    paid: paid_now,
                    why,
                },
                false => PayoutError::Refused {
                    paid_now,
                    paid_before,
                    why,
                },
            });
        }
        // Every row has its receipt, even if the disk is full. The next run would only look again.
        _ = wallet.set_unfinished_payout(None).await;
        self.summary.repeat = self.summary.paid_now == 0;
        self.finish().await
    }

    async fn finish(self) -> Result<Summary, PayoutError> {
        if self.cancelled.0.is_empty() && self.uncertain.0.is_empty() {
            return Ok(self.summary);
        }
        let are_void = self.wallet.check_rows_are_void(&self.summary.name).await;
        are_void.map_err(|why| interrupted(self.summary.paid_now, why))?;
        Err(match self.uncertain.0.is_empty() {
            true => PayoutError::Cancelled(self.cancelled),
            false => PayoutError::Uncertain {
                rows: self.uncertain,
                cancelled: self.summary.cancelled,
            },
        })
    }

    /// False if what the rows were checked against has changed, so that they must be checked again.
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
                let taken = wallet
                    .place_rows(orders(batch), self.checked, self.prepared)
                    .await;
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
            let outcome = next.outcome().await;
            if outcome.is_ok() {
                self.prepared.give_more();
            }
            match outcome {
                Ok(commit) if commit.repeat => summary.paid_before += 1,
                Ok(_) => summary.paid_now += 1,
                Err(
                    Error::Failed(_, Failure::Cancelled | Failure::Voided | Failure::Withdrawn)
                    | Error::Refused(OrderError::KeyReused(_)),
                ) => {
                    is_whole = false;
                }
                // The file has kept the cause for which a row had failed before it was cancelled.
                Err(Error::Failed(key, _)) if is_void(wallet, &key, self.prepared).await? => {
                    is_whole = false;
                }
                Err(error) => return Err(stopped(row, error)),
            }
            progress(summary.paid_before + summary.paid_now);
        }
        Ok(is_whole && !wallet.has_lost_blocks_since(self.checked).await)
    }
}

async fn is_void(wallet: &OpenWallet, key: &Key, prepared: Prepared) -> Result<bool, Error> {
    let key = key.clone();
    wallet
        .read(move |book| Ok(!prepared.passes(book.voided_at(&key)?)))
        .await
}

fn interrupted(paid: usize, why: Error) -> PayoutError {
    match paid {
        0 => why.into(),
        _ => PayoutError::Interrupted { paid, why },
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

fn orders(rows: &[(Key, Row)]) -> Vec<(Key, Action)> {
    let order = |(key, row): &(Key, Row)| (key.clone(), Action::Pay(row.payment.clone()));
    rows.iter().map(order).collect()
}

fn total(rows: &[(Key, Row)]) -> u128 {
    rows.iter()
        .map(|(_, row)| u128::from(row.payment.amount))
        .sum()
}
