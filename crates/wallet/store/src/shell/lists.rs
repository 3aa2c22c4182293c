//! Lists of payments that are made whole or not at all, in one transaction.

use std::collections::{BTreeSet, HashMap, HashSet};

use tally_protocol::MAX_NOTES;

use super::{OpenWallet, Placed, Prepared, Terms, answers::wait_for_all, call, driver::Driver};
use crate::{Action, Book, Commit, Error, Failure, Fate, Key, List, MAX_ORDERS, OrderError};

enum Step {
    Placed(Vec<(Key, Placed)>),
    /// These orders from earlier are being withdrawn. Until they have ended, one could commit alone.
    Withdrawing(Vec<Placed>),
}

impl OpenWallet {
    /// Makes up to 1,024 payments in one transaction. It makes none if one is not valid, has failed
    /// or is under way by itself, or if the money is short.
    ///
    /// Keys that are paid already count as repeats. Only such a key leads to [`Error::Partly`].
    pub async fn order_all(&self, orders: Vec<(Key, Action)>) -> Result<Vec<Commit>, Error> {
        self.order_all_on(Terms::default(), orders).await
    }

    /// Like [`order_all`](Self::order_all). Of the `terms`, a list takes only `is_typed` and `again`.
    pub async fn order_all_on(
        &self,
        Terms {
            is_typed, again, ..
        }: Terms,
        orders: Vec<(Key, Action)>,
    ) -> Result<Vec<Commit>, Error> {
        let terms = Terms {
            is_typed,
            again,
            ..Terms::default()
        };
        call::as_one(self.carry_out_list(orders, Prepared::new(terms))).await
    }

    async fn carry_out_list(
        &self,
        orders: Vec<(Key, Action)>,
        prepared: Prepared,
    ) -> Result<Vec<Commit>, Error> {
        let mut paid = HashMap::<Key, Commit>::new();
        let cause = loop {
            let placed = match self.place_list(&orders, prepared).await {
                Ok(placed) => placed,
                Err(refusal) => {
                    // The network may have lost what an earlier round paid.
                    if !paid.is_empty() {
                        paid = self.read(|book| still_paid(book, paid)).await?;
                    }
                    break Some(refusal);
                }
            };
            let (mut withdrawn, mut cause) = (None, None);
            for (key, placed) in placed {
                match placed.outcome().await {
                    // An earlier round of this call may have paid it.
                    Ok(commit) if commit.repeat => _ = paid.entry(key).or_insert(commit),
                    Ok(commit) => _ = paid.insert(key, commit),
                    Err(Error::Failed(_, Failure::Withdrawn)) => _ = withdrawn.get_or_insert(key),
                    Err(error @ (Error::Failed(..) | Error::TakenBack(_) | Error::Refused(_))) => {
                        cause.get_or_insert(error);
                    }
                    Err(unknown) => return Err(unknown),
                }
            }
            let Some(unpaid) = withdrawn else {
                break cause;
            };
            let is_late =
                move |it: &mut Driver| Ok(prepared.given_at.elapsed() >= it.give_up_after);
            if !paid.is_empty() && cause.is_none() && self.with(is_late).await? {
                let why = format!(
                    "{} of the list's payments were made apart from it, and the network has not taken the rest in time. Repeat the list to finish it",
                    paid.len()
                );
                return Err(Error::Unknown(unpaid, why));
            }
        };
        let keys = orders.into_iter().map(|(key, _)| key);
        let Some(cause) = cause else {
            // Only the first of two equal orders made the payment.
            let take = |key| {
                let commit: &mut Commit = paid.get_mut(&key).expect("each has ended well");
                std::mem::replace(commit, commit.clone().repeated())
            };
            return Ok(keys.map(take).collect());
        };
        let unpaid = Vec::from_iter(keys.filter(|key| !paid.contains_key(key)));
        Err(match (cause, unpaid.first()) {
            (cause, _) if paid.is_empty() => cause,
            (Error::Unreachable(why), Some(key)) => Error::Unknown(key.clone(), why),
            (cause, _) => Error::Partly {
                paid: paid.len(),
                unpaid,
                cause: cause.into(),
            },
        })
    }

    async fn place_list(
        &self,
        orders: &[(Key, Action)],
        prepared: Prepared,
    ) -> Result<Vec<(Key, Placed)>, Error> {
        loop {
            self.sync().await?;
            let place = move |it: &mut Driver, orders| it.place_list(orders, prepared);
            match self.admit(orders, prepared.terms, place).await? {
                Step::Placed(placed) => return Ok(placed),
                Step::Withdrawing(earlier) => wait_for_all(earlier).await?,
            }
        }
    }
}

fn refused(why: impl std::fmt::Display) -> Error {
    Error::Setup(format!("nothing was paid now: {why}"))
}

fn still_paid(book: &Book, paid: HashMap<Key, Commit>) -> Result<HashMap<Key, Commit>, Error> {
    let mut kept = HashMap::new();
    for (key, commit) in paid {
        if matches!(book.fate(&key)?, Some(Fate::Committed(_))) {
            kept.insert(key, commit);
        }
    }
    Ok(kept)
}

impl Driver {
    fn place_list(
        &mut self,
        orders: Vec<(Key, Action)>,
        prepared: Prepared,
    ) -> Result<Step, Error> {
        if orders.iter().any(|(_, action)| action.payment().is_none()) {
            return Err(refused("only payments can share a transaction"));
        }
        let keys = Vec::from_iter(orders.iter().map(|(key, _)| key.clone()));
        let is_withdrawn = |key: &&Key| self.wallet.stopped_by(key) == Some(Failure::Withdrawn);
        let withdrawn = Vec::from_iter(keys.iter().filter(is_withdrawn).cloned());
        if !withdrawn.is_empty() {
            return Ok(Step::Withdrawing(self.wait_for_stopped(withdrawn)));
        }
        let (mut new, mut unfinished, mut dead) = (HashMap::new(), BTreeSet::new(), None);
        for ((key, action), fate) in orders.iter().zip(self.fates(&orders, prepared)?) {
            if self.wallet.pending(key).is_some() {
                unfinished.insert(key.clone());
            } else if fate.is_none() {
                new.insert(key.clone(), u128::from(action.cost()));
            }
            dead = dead
                .or_else(|| self.ending(key, fate)?.err())
                .or_else(|| self.why_dead(key, action));
        }
        match dead {
            Some(unknown @ Error::Unknown(..)) => return Err(unknown),
            Some(why) if !new.is_empty() => return Err(refused(why)),
            _ => {}
        }
        self.check_one_transaction(&unfinished, new.len())?;
        if !new.is_empty() {
            if self.wallet.unfinished().count() + new.len() > MAX_ORDERS {
                return Err(OrderError::TooManyOrders.into());
            }
            self.balance()?
                .check_covers(self.store.book(), new.values().sum())?;
        }
        let placed = self.place(orders, prepared)?;
        let list = List {
            id: rand::random(),
            size: HashSet::<&Key>::from_iter(&keys).len() as u64,
        };
        self.wallet
            .make_list(list, &Vec::from_iter(new.into_keys()));
        Ok(Step::Placed(keys.into_iter().zip(placed).collect()))
    }

    /// An order that an earlier call left `unfinished` has an attempt of its own, which may commit.
    fn check_one_transaction(&self, unfinished: &BTreeSet<Key>, new: usize) -> Result<(), Error> {
        if new > MAX_NOTES {
            return Err(refused(format_args!(
                "all or none means one transaction, which holds {MAX_NOTES} payments, and this list has {new} to pay. Use `pay_each` or a payout, or split the list"
            )));
        }
        let Some(first) = unfinished.first() else {
            return Ok(());
        };
        let list = self.wallet.list_of(first);
        let goes_with_it =
            |key| key == first || (list.is_some() && self.wallet.list_of(key) == list);
        if new > 0 || !unfinished.iter().all(goes_with_it) {
            return Err(refused(format_args!(
                "the payment under key {first:?} is under way apart from this list, and could be made without the rest. Finish it by repeating its own call, and then give the list again"
            )));
        }
        Ok(())
    }

    /// Why the order gets no attempt, though the file does not call it failed.
    fn why_dead(&self, key: &Key, action: &Action) -> Option<Error> {
        let unusable = match action {
            Action::Pay(payment) => payment.check_sealable().err(),
            _ => None,
        };
        let stopped = self.wallet.stopped_by(key);
        let why = unusable.or(stopped.filter(|it| *it != Failure::Withdrawn))?;
        Some(Error::Setup(format!(
            "the order under key {key:?} is not sent: {why}"
        )))
    }
}
