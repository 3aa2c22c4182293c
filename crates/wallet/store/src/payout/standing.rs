//! Holds a file's rows against what has become of the payout's keys.

use super::{Objection, Problems, Row, earlier::split_row_key};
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
        // Cancelled payments whose place another has taken.
        let mut displaced = Vec::new();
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
                    displaced.extend(order.filter(|it| it.action != action));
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
        for order in book.failures()? {
            let row = split_row_key(order.key.as_str());
            if row.is_some_and(|(it, index)| it == name && index > rows.len())
                && is_cancelled(book, &order.key, Some(&order), prepared)?
            {
                displaced.push(order);
            }
        }
        for order in displaced {
            let is_it = |(_, row): &(Key, Row)| Action::Pay(row.payment.clone()) == order.action;
            if let Some(place) = standing.unpaid.iter().position(is_it) {
                let (_, row) = standing.unpaid.remove(place);
                let why = format!("it had the key {:?}", order.key);
                standing.cancelled.0.push((row.number, why));
            }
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
