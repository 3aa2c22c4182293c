//! Finds out whether an earlier payout has paid a row under another name.

use std::{collections::HashMap, time::Duration};

use super::{PayoutError, Row};
use crate::{Action, Book, Error, Fate, Key, Payment, StoredOrder};

/// Longer than a weekend, and shorter than a weekly payroll.
const RECENT: Duration = Duration::from_secs(3 * 24 * 3600);

/// The payout that a key of the form `NAME:n` belongs to.
pub(crate) fn payout_of(key: &Key) -> Option<&str> {
    let (name, index) = key.as_str().rsplit_once(':')?;
    index.parse::<usize>().is_ok().then_some(name)
}

/// The order as a row of another payout than `name`, if it is or may yet be paid.
fn rival<'a>(order: &'a StoredOrder, name: &str) -> Option<(&'a str, &'a Payment)> {
    let payout = payout_of(&order.key).filter(|it| *it != name)?;
    match &order.action {
        Action::Pay(payment) if !order.fate.has_failed() => Some((payout, payment)),
        _ => None,
    }
}

/// A file with no name of its own gets another one when it is edited, and would pay again the rows
/// that its first form has paid.
pub(super) fn find_earlier_form(
    book: &Book,
    name: &str,
    rows: &[(Key, Row)],
) -> Result<Option<PayoutError>, Error> {
    if let Some(other) = book.unfinished_payout()?.filter(|it| it != name) {
        return Ok(Some(PayoutError::AnotherUnfinished(other)));
    }
    // By recipient alone: an edit may change any amount or memo, and may come at any time.
    let first_rows: HashMap<_, _> = (rows.iter().rev())
        .map(|(_, row)| (row.payment.to.account, row.number))
        .collect();
    book.find_newest_order(|order| {
        let (name, payment) = rival(order, name)?;
        let (row, name) = (*first_rows.get(&payment.to.account)?, name.to_owned());
        Some(PayoutError::Repeats { row, name })
    })
}

/// A name that is mistyped, or given only the second time, would pay every row again.
/// `now_ms` is the newest block's time, so the device's clock plays no part.
pub(super) fn find_recent_copy(
    book: &Book,
    name: &str,
    rows: &[(Key, Row)],
    now_ms: u64,
) -> Result<Option<PayoutError>, Error> {
    let since_ms = now_ms.saturating_sub(RECENT.as_millis() as u64);
    let first_rows: HashMap<_, _> = (rows.iter().rev())
        .map(|(_, Row { number, payment })| ((payment.to.account, payment.amount), *number))
        .collect();
    let found = book.find_newest_order(|order| {
        if matches!(&order.fate, Fate::Committed(commit) if commit.time_ms < since_ms) {
            return Some(None);
        }
        let (name, payment) = rival(order, name)?;
        let row = *first_rows.get(&(payment.to.account, payment.amount))?;
        let name = name.to_owned();
        Some(Some(PayoutError::PaidRecently { row, name }))
    });
    Ok(found?.flatten())
}
