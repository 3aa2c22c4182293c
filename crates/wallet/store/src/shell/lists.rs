//! Lists of orders that are carried out whole or not at all.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{OpenWallet, Placed, Prepared, driver::Driver};
use crate::{
    Action, Book, Commit, Error, Failure, Fate, Key, List, MAX_ORDERS, OrderError, Wallet,
};

/// The keys of the lists that may be unfinished.
#[derive(Default)]
pub(super) struct ListGuard(HashSet<Key>);

impl ListGuard {
    pub fn resume(&mut self, wallet: &Wallet) {
        self.0.extend(wallet.listed().cloned());
    }

    /// The money that a list was checked against may be gone.
    pub fn blocks_were_lost(&mut self, wallet: &mut Wallet) {
        self.0.drain().for_each(|key| _ = wallet.withdraw(&key));
    }
}

impl OpenWallet {
    /// Carries out all of the orders, or none if one is not valid or has failed, or the money is
    /// short. Only a race, such as with another device, can still end in [`Error::Partly`].
    ///
    /// Once a part of the list is paid, the give-up time fails none of the rest. The call goes on for
    /// as long as each such time sees more paid. It then gives [`Error::Unknown`], and a repeat goes on.
    pub async fn order_all(&self, orders: Vec<(Key, Action)>) -> Result<Vec<Commit>, Error> {
        let mut paid = HashMap::<Key, Commit>::new();
        let cause = loop {
            let placed = async {
                let orders = orders.clone();
                self.sync().await?;
                let place = |it: &mut Driver| Ok((it.now(), it.place_list(orders)?));
                self.with(place).await
            };
            let (began, placed) = match placed.await {
                Ok(placed) => placed,
                Err(refusal) => {
                    // The network may have lost what an earlier round paid.
                    if !paid.is_empty() {
                        paid = self.read(|book| still_paid(book, paid)).await?;
                    }
                    break Some(refusal);
                }
            };
            let (mut withdrawn, mut cause, mut has_paid_more) = (None, None, false);
            for (key, placed) in placed {
                match placed.outcome().await {
                    // An earlier round of this call may have paid it.
                    Ok(commit) if commit.repeat => _ = paid.entry(key).or_insert(commit),
                    Ok(commit) => {
                        paid.insert(key, commit);
                        has_paid_more = true;
                    }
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
            let is_late = move |it: &mut Driver| Ok(it.now() - began >= it.give_up_after);
            if !(has_paid_more || paid.is_empty() || cause.is_some()) && self.with(is_late).await? {
                let why = format!(
                    "{} of the list's payments are made, and the network has not taken the rest in time. Repeat the list to finish it",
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
    /// Refuses new orders if it is known already that not all of the list can be carried out. One
    /// that an earlier call left unfinished may yet fail alone, so the new ones are tied to it.
    fn place_list(&mut self, orders: Vec<(Key, Action)>) -> Result<Vec<(Key, Placed)>, Error> {
        let (mut new, mut unfinished, mut dead) = (HashMap::new(), BTreeSet::new(), None);
        for ((key, action), fate) in orders.iter().zip(self.fates(&orders, Prepared::default())?) {
            if self.wallet.pending(key).is_some() {
                unfinished.insert(key.clone());
            } else if fate.is_none() {
                new.insert(key.clone(), u128::from(action.cost()));
            }
            dead = dead
                .or_else(|| self.ending(key, fate)?.err())
                .or_else(|| self.why_dead(key, action));
        }
        if !new.is_empty() {
            if let Some(why) = dead {
                return Err(Error::Setup(format!("nothing was paid now: {why}")));
            }
            if self.wallet.unfinished().count() + new.len() > MAX_ORDERS {
                return Err(OrderError::TooManyOrders.into());
            }
            self.balance()?.check_covers(new.values().sum())?;
        }
        let keys = Vec::from_iter(orders.iter().map(|(key, _)| key.clone()));
        let placed = self.place(orders, Prepared::default())?;
        let list = List {
            id: rand::random(),
            size: HashSet::<&Key>::from_iter(&keys).len() as u64,
        };
        self.wallet.tie(list, unfinished, new.into_keys().collect());
        let guarded = &mut self.guards.lists.0;
        guarded.extend(keys.iter().cloned());
        guarded.retain(|key| self.wallet.pending(key).is_some());
        Ok(keys.into_iter().zip(placed).collect())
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
