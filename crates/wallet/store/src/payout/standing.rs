//! Holds a file's rows against what has become of the payout's keys.

use std::collections::{BTreeSet, HashMap};

use super::{
    Name, Objection, Problems, Row,
    earlier::split_row_key,
    marks::{digest, stem},
};
use crate::{Action, Book, Error, Failure, Fate, Key, OrderError, StoredOrder, shell::Prepared};

#[derive(Default)]
pub(super) struct Standing {
    pub unpaid: Vec<(Key, Row)>,
    pub cancelled: Problems,
    /// Nothing shows whether these were cancelled.
    pub uncertain: Problems,
    /// How many of the payout's keys have committed, be their rows in the file or not.
    pub paid: usize,
    pub objection: Option<Objection>,
}

impl Standing {
    pub fn left_out(&self) -> usize {
        self.cancelled.0.len() + self.uncertain.0.len()
    }

    /// `prepared` is for the rows that `naming` tries again.
    pub fn of(
        book: &Book,
        name: &str,
        rows: &[(Key, Row)],
        naming: &Name,
        prepared: Prepared,
    ) -> Result<Self, Error> {
        let first_try = Prepared {
            began_ms: None,
            ..prepared
        };
        let try_of = |row| {
            if naming.tries_again(row) {
                prepared
            } else {
                first_try
            }
        };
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
                order if is_cancelled(book, key, order.as_ref(), try_of(row))? => {
                    match is_bound(book, key, order.as_ref())?
                        && !book.is_uncertain(key.as_str())?
                    {
                        true => standing
                            .cancelled
                            .0
                            .push((row.number, format!("key {key:?}"))),
                        false => standing
                            .uncertain
                            .0
                            .push((row.number, format!("its key {key:?} was stopped"))),
                    }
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
        let others = if matches!(naming, Name::Again(_)) {
            prepared
        } else {
            first_try
        };
        let Displaced {
            mut by_payment,
            unbound,
        } = displaced(book, name, rows, others)?;
        if !by_payment.is_empty() || unbound.is_some() {
            for (key, row) in std::mem::take(&mut standing.unpaid) {
                let had = by_payment.get_mut(&digest(&row.payment)).and_then(Vec::pop);
                match (had, &unbound) {
                    _ if naming.tries_again(&row) => standing.unpaid.push((key, row)),
                    (Some(had), _) => match book.is_uncertain(had.as_str())? {
                        true => standing.uncertain.0.push((
                            row.number,
                            format!("it had the key {had:?}, which was stopped"),
                        )),
                        false => standing
                            .cancelled
                            .0
                            .push((row.number, format!("it had the key {had:?}"))),
                    },
                    (None, Some(void)) => standing.uncertain.0.push((
                        row.number,
                        format!("it may have had the key {void:?}, which was stopped"),
                    )),
                    (None, None) => standing.unpaid.push((key, row)),
                }
            }
            standing.uncertain.0.sort();
        }
        let is_all_paid = standing.unpaid.is_empty() && standing.left_out() == 0;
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

/// The cancelled payments that may have left their places.
#[derive(Default)]
struct Displaced {
    /// The keys that each had, by its digest.
    by_payment: HashMap<String, Vec<Key>>,
    /// A key of which nothing says what payment it stood for, so that it may be any unpaid row's.
    unbound: Option<Key>,
}

fn displaced(
    book: &Book,
    name: &str,
    rows: &[(Key, Row)],
    prepared: Prepared,
) -> Result<Displaced, Error> {
    let mut keys = BTreeSet::from_iter(book.voided_under(&format!("{name}:"))?);
    keys.extend(book.failures()?.into_iter().map(|it| it.key));
    let mut displaced = Displaced::default();
    for key in keys {
        let Some((_, index)) = split_row_key(key.as_str()).filter(|(it, _)| *it == name) else {
            continue;
        };
        let order = book.order(&key)?;
        if !is_cancelled(book, &key, order.as_ref(), prepared)? {
            continue;
        }
        if !is_bound(book, &key, order.as_ref())? {
            displaced.unbound = Some(key);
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
            displaced
                .by_payment
                .entry(digest)
                .or_default()
                .push(key.clone());
        }
    }
    Ok(displaced)
}

/// Whether a mark, or this device's own `order`, says which payment the stopped `key` stood for.
fn is_bound(book: &Book, key: &Key, order: Option<&StoredOrder>) -> Result<bool, Error> {
    let ended_here =
        |it: &StoredOrder| matches!(it.fate, Fate::Failed(why) if why != Failure::Voided);
    Ok(order.is_some_and(ended_here) || !book.voided_under(&stem(key))?.is_empty())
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
