//! A payroll: checked whole before any money moves, and safe to run again after a crash.

mod amount;
mod cells;
mod earlier;
mod sheet;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc};

use tally_protocol::{MAX_NOTES, Namespace, encode};

use self::earlier::{find_earlier_form, find_recent_copy, payout_of};
pub use self::{
    amount::{AmountError, parse_amount},
    sheet::{Problems, Row, SheetError, read_sheet},
};
use crate::{Action, Error, Fate, Key, OpenWallet, OrderError, Placed, Terms};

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
    /// Every row was paid before, so this run moved nothing.
    pub repeat: bool,
}

#[derive(Debug, Clone)]
pub enum Name {
    /// A hash of the payments, so that the same ones are never paid again.
    Automatic,
    Given(String),
    /// Its rows are meant to be paid even if another payout has just paid the same.
    Again(String),
}

/// A payroll that has passed every check.
pub struct Payout<'a> {
    wallet: &'a OpenWallet,
    unpaid: Arc<[(Key, Row)]>,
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

        let unfinished = finish_what_is_left(wallet).await?;
        let funds = wallet.sync().await?;
        let unpaid: Arc<[_]> = unpaid_of(wallet, rows.clone()).await?.into();
        let (own, left) = (name.clone(), unpaid.clone());
        let refusal = match naming {
            Name::Automatic if unpaid.is_empty() => {
                (unfinished.as_ref() != Some(&name)).then_some(PayoutError::AllPaidBefore(own))
            }
            Name::Automatic => {
                wallet
                    .read(move |it| find_earlier_form(it, &own, &left))
                    .await?
            }
            Name::Given(_) => {
                let tip = wallet.ledger().tip().await;
                let now_ms = tip
                    .map_err(|why| Error::Unreachable(why.to_string()))?
                    .time_ms;
                wallet
                    .read(move |it| find_recent_copy(it, &own, &left, now_ms))
                    .await?
            }
            Name::Again(_) => None,
        };
        refusal.map_or(Ok(()), Err)?;
        funds.check_covers(total(&unpaid))?;
        let summary = Summary {
            name,
            payments: rows.len(),
            total: total(&rows),
            paid_before: rows.len() - unpaid.len(),
            paid_now: 0,
            repeat: unpaid.is_empty(),
        };
        Ok(Self {
            wallet,
            unpaid,
            summary,
        })
    }

    /// `progress` is called with the number of payments that have a receipt.
    pub async fn pay(self, mut progress: impl FnMut(usize)) -> Result<Summary, PayoutError> {
        let Self {
            wallet,
            unpaid,
            mut summary,
        } = self;
        if unpaid.is_empty()
            && wallet.read(|it| it.unfinished_payout()).await? != Some(summary.name.clone())
        {
            return Ok(summary);
        }
        wallet
            .set_unfinished_payout(Some(summary.name.clone()))
            .await?;
        let (mut batches, mut placed) = (unpaid.chunks(MAX_NOTES), VecDeque::<Placed>::new());
        for (_, row) in unpaid.iter() {
            while placed.len() + MAX_NOTES <= WINDOW
                && let Some(batch) = batches.next()
            {
                placed.extend(wallet.place_rows(orders(batch)).await?);
            }
            let outcome = placed.pop_front().ok_or(Error::Closed)?.outcome().await;
            let commit = outcome.map_err(|error| PayoutError::Stopped {
                row: row.number,
                why: match error {
                    Error::Failed(_, why) => why.to_string(),
                    Error::Unknown(_, why) => why,
                    other => other.to_string(),
                },
            })?;
            summary.paid_before += usize::from(commit.repeat);
            summary.paid_now += usize::from(!commit.repeat);
            progress(summary.paid_before + summary.paid_now);
        }
        wallet.set_unfinished_payout(None).await?;
        summary.repeat = summary.paid_now == 0;
        Ok(summary)
    }
}

/// The same in any order, so that a file that was sorted again is not paid again.
fn default_name(rows: &[Row]) -> String {
    let mut payments: Vec<_> = rows.iter().map(|row| encode(&row.payment)).collect();
    payments.sort_unstable();
    format!("{:.16}", Namespace::WalletKey.hash(&("payout", payments)))
}

/// What an earlier run left in the wallet must end before the rest can be counted. Gives the name
/// of that run's payout.
async fn finish_what_is_left(wallet: &OpenWallet) -> Result<Option<String>, Error> {
    let read = wallet.read(|book| Ok((book.unfinished_payout()?, book.pending_orders()?)));
    let (name, pending) = read.await?;
    let left = pending.into_iter().map(|order| (order.key, order.action));
    let left = left.filter(|(key, _)| name.is_some() && payout_of(key) == name.as_deref());
    for placed in wallet.place(left.collect(), Terms::default()).await? {
        match placed.outcome().await {
            Ok(_) | Err(Error::Failed(..) | Error::Refused(_)) => {}
            Err(unknown) => return Err(unknown),
        }
    }
    Ok(name)
}

async fn unpaid_of(
    wallet: &OpenWallet,
    rows: Arc<[(Key, Row)]>,
) -> Result<Vec<(Key, Row)>, PayoutError> {
    let read = wallet.read(move |book| {
        let (mut selected, mut changed) = (Vec::new(), Problems::default());
        for (key, row) in rows.iter() {
            let stored = book.order(key)?.filter(|it| !it.fate.has_failed());
            if stored
                .as_ref()
                .is_some_and(|it| it.action != Action::Pay(row.payment.clone()))
            {
                let why = OrderError::KeyReused(key.clone());
                changed.0.push((row.number, why.to_string()));
            } else if !stored.is_some_and(|it| matches!(it.fate, Fate::Committed(_))) {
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
