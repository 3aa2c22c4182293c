//! Holds a file's rows against what has become of the payout's keys.

use std::collections::{BTreeSet, HashMap};

use super::{
    Objection, Problems, Row,
    earlier::split_row_key,
    marks::{digest, stem},
};
use crate::{Action, Book, Error, Failure, Fate, Key, OrderError, StoredOrder, shell::Prepared};

#[derive(Default)]
pub(super) struct Standing {
    pub unpaid: Vec<(Key, Row)>,
    pub cancelled: Problems,
    /// How many of the payout's keys have committed, be their rows in the file or not.
    pub paid: usize,
    pub objection: Option<Objection>,
}

impl Standing {
    pub fn of(
        book: &Book,
        name: &str,
        rows: &[(Key, Row)],
        prepared: Prepared,
    ) -> Result<Self, Error> {
        let (mut standing, mut changed) = (Self::default(), Problems::default());
        for (key, row) in rows {
            let action = Action::Pay(row.payment.clone());
            match book.order(key)? {
                Some(order) if !order.fate.has_failed() && order.action != action => {
                    let why = OrderError::KeyReused(key.clone());
                    changed.0.push((row.number, why.to_string()));
                }
                Some(order) if matches!(order.fate, Fate::Committed(_)) => {}
                Some(order) if !order.fate.has_failed() => {
                    standing.unpaid.push((key.clone(), row.clone()));
                }
                order if is_cancelled(book, key, order.as_ref(), prepared)? => {
                    standing
                        .cancelled
                        .0
                        .push((row.number, format!("key {key:?}")));
                }
                _ => standing.unpaid.push((key.clone(), row.clone())),
            }
        }
        let mut last_paid = 0;
        book.committed_keys_under(&format!("{name}:"), |key| {
            if let Some((_, index)) = split_row_key(key).filter(|(it, _)| *it == name) {
                (standing.paid, last_paid) = (standing.paid + 1, last_paid.max(index));
            }
        })?;
        let mut displaced = displaced(book, name, rows, prepared)?;
        if !displaced.is_empty() {
            standing.unpaid.retain(|(_, row)| {
                let key = displaced.get_mut(&digest(&row.payment)).and_then(Vec::pop);
                let why = key.as_ref().map(|it| format!("it had the key {it:?}"));
                standing.cancelled.0.extend(why.map(|it| (row.number, it)));
                key.is_none()
            });
        }
        let is_all_paid = standing.unpaid.is_empty() && standing.cancelled.0.is_empty();
        if !changed.0.is_empty() {
            standing.objection = Some(Objection::Changed(changed));
        } else if last_paid > rows.len() && !is_all_paid {
            standing.objection = Some(Objection::Shortened {
                paid: last_paid,
                payments: rows.len(),
            });
        }
        Ok(standing)
    }
}

/// The cancelled payments that are no longer in their places: the keys that each had, by its digest.
fn displaced(
    book: &Book,
    name: &str,
    rows: &[(Key, Row)],
    prepared: Prepared,
) -> Result<HashMap<String, Vec<Key>>, Error> {
    let mut keys = BTreeSet::from_iter(book.voided_under(&format!("{name}:"))?);
    keys.extend(book.failures()?.into_iter().map(|it| it.key));
    let mut displaced = HashMap::<_, Vec<_>>::new();
    for key in keys {
        let Some((_, index)) = split_row_key(key.as_str()).filter(|(it, _)| *it == name) else {
            continue;
        };
        let order = book.order(&key)?;
        if !is_cancelled(book, &key, order.as_ref(), prepared)? {
            continue;
        }
        let stem = stem(&key);
        let marks = book.voided_under(&stem)?;
        let mut digests =
            BTreeSet::from_iter(marks.iter().map(|it| it.as_str().replace(&stem, "")));
        // A new try under the key may be another's payment, and so undoes only a cancel of its own.
        if let Some((Action::Pay(payment), fate)) = order.map(|it| (it.action, it.fate)) {
            match fate.has_failed() {
                true => digests.insert(digest(&payment)),
                false => digests.remove(&digest(&payment)),
            };
        }
        if let Some((_, row)) = rows.get(index.wrapping_sub(1)) {
            digests.remove(&digest(&row.payment));
        }
        for digest in digests {
            displaced.entry(digest).or_default().push(key.clone());
        }
    }
    Ok(displaced)
}

/// `failed` is what the file has under `key`. A wallet that is alone cancels with no void.
fn is_cancelled(
    book: &Book,
    key: &Key,
    failed: Option<&StoredOrder>,
    prepared: Prepared,
) -> Result<bool, Error> {
    let by_hand = failed.is_some_and(|it| it.fate == Fate::Failed(Failure::Cancelled));
    Ok(!prepared.passes(book.voided_at(key)?.or(by_hand.then_some(0))))
}
