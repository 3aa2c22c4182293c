//! Finds out whether an earlier payout has paid a row under another name.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use tally_protocol::Genesis;

use super::{Objection, Row, marks};
use crate::{Action, Book, Commit, Error, Fate, Key, Payment, StoredOrder, shell::folded};
pub(crate) use crate::{payout_of, split_row_key};

/// Longer than a weekend, and shorter than a weekly payroll.
const RECENT: Duration = Duration::from_secs(3 * 24 * 3600);

/// Where the last three days begin. Any date can be wrong, and none can hurry the blocks, so a
/// payment is older only if both the date and the count of blocks say so.
#[derive(Clone, Copy)]
pub(super) struct Recent {
    height: u64,
    time_ms: u64,
}

impl Recent {
    pub fn before(genesis: &Genesis, height: u64, now_ms: u64) -> Self {
        let fewest_blocks = RECENT.as_millis() / genesis.longest_interval().as_millis();
        Self {
            height: height.saturating_sub(fewest_blocks as u64),
            time_ms: now_ms.saturating_sub(RECENT.as_millis() as u64),
        }
    }

    fn holds(self, commit: &Commit) -> bool {
        commit.height >= self.height || commit.time_ms >= self.time_ms
    }
}

/// Another payout whose name differs from `name` only in capitals or outer spaces, however old.
pub(super) fn find_other_spelling(book: &Book, name: &str) -> Result<Option<Objection>, Error> {
    let (wanted, mut last, mut found) = (folded(name), String::new(), None);
    let mut look = |key: &str| {
        if let Some((other, _)) = split_row_key(key).filter(|(it, _)| *it != last && *it != name) {
            last = other.to_owned();
            if folded(other) == wanted {
                found = Some(Objection::Misspelt(last.clone()));
            }
        }
    };
    book.committed_keys_under("", &mut look)?;
    // One that has paid nothing may have a row that was cancelled.
    book.voided_under("")?
        .iter()
        .for_each(|it| look(it.as_str()));
    Ok(found)
}

/// Another payout in which the payment of one of `rows` was cancelled.
fn find_cancelled(book: &Book, name: &str, rows: &[(Key, Row)]) -> Result<Option<String>, Error> {
    let voided = book.voided_under("")?;
    let marks = Vec::from_iter(voided.iter().filter_map(marks::split));
    if marks.is_empty() {
        return Ok(None);
    }
    let digests = HashSet::<_>::from_iter(rows.iter().map(|(_, row)| marks::digest(&row.payment)));
    let marks = marks
        .into_iter()
        .filter(|(_, digest)| digests.contains(*digest));
    let stems = HashSet::<_>::from_iter(marks.map(|(stem, _)| stem));
    let cancelled = voided.iter().filter(|it| stems.contains(&*marks::stem(it)));
    Ok(cancelled
        .filter_map(payout_of)
        .find(|it| *it != name)
        .map(str::to_owned))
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
) -> Result<Option<Objection>, Error> {
    if let Some(other) = book.unfinished_payout()?.filter(|it| it != name) {
        return Ok(Some(Objection::AnotherUnfinished(other)));
    }
    // By recipient alone: an edit may change any amount or memo, and may come at any time.
    let first_rows: HashMap<_, _> = (rows.iter().rev())
        .map(|(_, row)| (row.payment.to.account, row.number))
        .collect();
    let mut looked_up = HashSet::new();
    let found = book.find_newest_order(|order| {
        let (name, payment) = rival(order, name)?;
        let (row, name) = (*first_rows.get(&payment.to.account)?, name.to_owned());
        let may_be_payout = (looked_up.insert(name.clone())).then(|| book.may_be_payout(&name))?;
        let objection = may_be_payout.map(|it| it.then_some(Objection::Repeats { row, name }));
        objection.transpose()
    });
    match found?.transpose()? {
        None => Ok(find_cancelled(book, name, rows)?.map(Objection::AnotherUnfinished)),
        found => Ok(found),
    }
}

/// A name that is mistyped, or given only the second time, would pay every row again.
pub(super) fn find_recent_copy(
    book: &Book,
    name: &str,
    rows: &[(Key, Row)],
    recent: Recent,
) -> Result<Option<Objection>, Error> {
    let first_rows: HashMap<_, _> = (rows.iter().rev())
        .map(|(_, Row { number, payment })| ((payment.to.account, payment.amount), *number))
        .collect();
    let found = book.find_newest_order(|order| {
        if matches!(&order.fate, Fate::Committed(commit) if !recent.holds(commit)) {
            return Some(None);
        }
        let (name, payment) = rival(order, name)?;
        let row = *first_rows.get(&(payment.to.account, payment.amount))?;
        let name = name.to_owned();
        Some(Some(Objection::PaidRecently { row, name }))
    });
    Ok(found?.flatten())
}
