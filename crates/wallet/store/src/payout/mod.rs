//! A payroll: checked whole before any money moves, and safe to run again after a crash.

mod amount;
mod cells;
mod sheet;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use tally_protocol::{MAX_NOTES, Namespace, encode};

pub use self::{
    amount::{AmountError, parse_amount},
    sheet::{Problems, Row, SheetError, read_sheet},
};
use crate::{Action, Book, Error, Fate, Key, OrderError, Placed, Purse};

/// Payments in the wallet at once. It keeps transactions full, while a payout that is stopped
/// leaves little behind to be resumed by the next command.
const WINDOW: usize = 3 * MAX_NOTES;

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
    #[error("nothing was paid: the rows come to {needed}, and the wallet has {available}")]
    Overdraft { needed: u128, available: u64 },
    #[error(
        "stopped at row {row}, which has no receipt yet: {why}. Run the same payout again to finish it"
    )]
    Stopped { row: usize, why: String },
    #[error(transparent)]
    Wallet(#[from] Error),
}

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Summary {
    /// Payment `n`, counted from 1, has the idempotency key `NAME:n`.
    pub name: String,
    pub payments: usize,
    pub total: u128,
    /// By earlier runs.
    pub paid_before: usize,
    pub paid_now: usize,
}

/// A payroll that has passed every check.
pub struct Payout<'a> {
    purse: &'a Purse,
    unpaid: Vec<(Key, Row)>,
    pub summary: Summary,
}

impl<'a> Payout<'a> {
    /// Without a name, a payout is known by its payments, so the same ones are never paid again.
    pub async fn check(
        purse: &'a Purse,
        rows: Vec<Row>,
        name: Option<String>,
    ) -> Result<Self, PayoutError> {
        let named = name.is_some();
        let name = name.unwrap_or_else(|| default_name(&rows));
        let key = |(row, index): (Row, usize)| Ok((Key::new(&format!("{name}:{index}"))?, row));
        let rows = rows.into_iter().zip(1..).map(key);
        let rows: Arc<[_]> = rows
            .collect::<Result<_, OrderError>>()
            .map_err(Error::from)?;

        // What an earlier run left in the wallet must end before the rest can be counted.
        let pending = |fate: Option<&Fate>| matches!(fate, Some(Fate::Pending { .. }));
        let left = select(purse, rows.clone(), pending).await?;
        for placed in purse.place(orders(&left)).await? {
            if let Err(error) = placed.outcome().await
                && !matches!(error, Error::Failed(..))
            {
                return Err(error.into());
            }
        }
        let funds = purse.sync().await?;
        let unpaid = |fate: Option<&Fate>| !matches!(fate, Some(Fate::Committed(_)));
        let unpaid = select(purse, rows.clone(), unpaid).await?;
        if !named && !unpaid.is_empty() {
            let (name, rows) = (name.clone(), rows.clone());
            purse
                .read(move |book| find_earlier_form(book, &name, &rows))
                .await?
                .map_or(Ok(()), Err)?;
        }
        let (needed, available) = (
            total(&unpaid),
            funds.balance.saturating_add(funds.unclaimed),
        );
        if needed > available.into() {
            return Err(PayoutError::Overdraft { needed, available });
        }
        let summary = Summary {
            name,
            payments: rows.len(),
            total: total(&rows),
            paid_before: rows.len() - unpaid.len(),
            paid_now: 0,
        };
        Ok(Self {
            purse,
            unpaid,
            summary,
        })
    }

    /// `progress` is called with the number of payments that have a receipt.
    pub async fn pay(self, mut progress: impl FnMut(usize)) -> Result<Summary, PayoutError> {
        let Self {
            purse,
            unpaid,
            mut summary,
        } = self;
        if unpaid.is_empty()
            && purse.read(|it| it.unfinished_payout()).await? != Some(summary.name.clone())
        {
            return Ok(summary);
        }
        purse
            .set_unfinished_payout(Some(summary.name.clone()))
            .await?;
        let (mut batches, mut placed) = (unpaid.chunks(MAX_NOTES), VecDeque::<Placed>::new());
        for (_, row) in &unpaid {
            while placed.len() + MAX_NOTES <= WINDOW
                && let Some(batch) = batches.next()
            {
                placed.extend(purse.place_or_renew(orders(batch), true).await?);
            }
            let outcome = placed.pop_front().ok_or(Error::Closed)?.outcome().await;
            outcome.map_err(|error| PayoutError::Stopped {
                row: row.number,
                why: match error {
                    Error::Failed(_, why) => why.to_string(),
                    Error::Unknown(_, why) => why,
                    other => other.to_string(),
                },
            })?;
            summary.paid_now += 1;
            progress(summary.paid_before + summary.paid_now);
        }
        purse.set_unfinished_payout(None).await?;
        Ok(summary)
    }
}

/// The same in any order, so that a file that was sorted again is not paid again.
fn default_name(rows: &[Row]) -> String {
    let mut payments: Vec<_> = rows.iter().map(|row| encode(&row.payment)).collect();
    payments.sort_unstable();
    format!("{:.16}", Namespace::WalletKey.hash(&("payout", payments)))
}

/// An edited file gets another name, and would pay again the rows that its first form has paid.
fn find_earlier_form(
    book: &Book,
    name: &str,
    rows: &[(Key, Row)],
) -> Result<Option<PayoutError>, Error> {
    match book.unfinished_payout()? {
        Some(unfinished) if unfinished == name => return Ok(None),
        Some(other) => return Ok(Some(PayoutError::AnotherUnfinished(other))),
        None => {}
    }
    // By recipient alone: an edit may change any amount or memo, and may come at any time.
    let recipients = rows.iter().rev();
    let first_rows: HashMap<_, _> = recipients
        .map(|(_, row)| (row.payment.to.account, row.number))
        .collect();
    book.find_newest_order(|order| {
        let (payout, index) = order.key.as_str().rsplit_once(':')?;
        let Action::Pay(payment) = &order.action else {
            return None;
        };
        let row = *first_rows.get(&payment.to.account)?;
        let may_be_paid = !matches!(order.fate, Fate::Failed(_));
        (may_be_paid && payout != name && index.parse::<usize>().is_ok()).then(|| {
            let name = payout.to_owned();
            PayoutError::Repeats { row, name }
        })
    })
}

/// The rows whose fate in the wallet's file is `wanted`.
async fn select(
    purse: &Purse,
    rows: Arc<[(Key, Row)]>,
    wanted: fn(Option<&Fate>) -> bool,
) -> Result<Vec<(Key, Row)>, PayoutError> {
    let read = purse.read(move |book| {
        let (mut selected, mut changed) = (Vec::new(), Problems::default());
        for (key, row) in rows.iter() {
            let stored = book
                .order(key)?
                .filter(|it| !matches!(it.fate, Fate::Failed(_)));
            if stored
                .as_ref()
                .is_some_and(|it| it.action != Action::Pay(row.payment.clone()))
            {
                let why = OrderError::KeyReused(key.clone());
                changed.0.push((row.number, why.to_string()));
            } else if wanted(stored.as_ref().map(|it| &it.fate)) {
                selected.push((key.clone(), row.clone()));
            }
        }
        Ok((selected, changed))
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
