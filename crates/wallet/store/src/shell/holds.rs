//! Capturing holds, charging mandates, and giving either back. [`Action::Hold`] makes one.

use std::{collections::HashMap, mem};

use tally_protocol::Hash;
use tally_runtime::sleep;
use tally_timing::HICCUP;

use super::{OpenWallet, Placed, Prepared, Terms, call, driver::Driver};
use crate::{
    Action, Book, Capture, Commit, Error, Failure, HoldEntry, HoldStatus, Key, OrderError, folded,
    store::HoldReader,
};

/// The capture of a firm hold, or of a mandate's open period.
#[derive(Debug, Clone)]
pub struct Charge {
    pub key: Key,
    pub hold: Hash,
    /// `None` is all that it holds.
    pub amount: Option<u64>,
}

#[derive(Debug, Clone)]
pub struct Charged {
    pub amount: u64,
    pub commit: Commit,
}

/// With its amount.
type PlacedCharge = Result<(u64, Placed), Error>;

/// Why a hold was left as it is. No key was used up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum HoldRefusal {
    #[error("this account has no hold or mandate with that id")]
    NotFound,
    #[error("only its payee can capture a hold, or release a firm one")]
    NotPayee,
    #[error("it holds only {0}")]
    OverLimit(u64),
    #[error("it has been captured under another key, and allows one capture in each period")]
    Captured,
    #[error("it was released or cancelled")]
    Cancelled,
    #[error("it has expired")]
    Expired,
    #[error("its first period has not begun")]
    NotOpen,
}

impl HoldRefusal {
    pub(crate) fn code(self) -> &'static str {
        match self {
            Self::NotFound => "not_found",
            Self::NotPayee => "invalid",
            Self::OverLimit(_) => "over_limit",
            Self::Captured => "hold_captured",
            Self::Cancelled => "hold_cancelled",
            Self::Expired => "hold_expired",
            Self::NotOpen => "hold_not_open",
        }
    }
}

impl Charge {
    /// For a firm hold, which is captured only once.
    pub fn default_key(hold: &Hash) -> Key {
        Self::key_in_run(Capture::DEFAULT_RUN, hold).expect("it is short and plain")
    }

    /// The key of the one charge of `hold` in the run `name`, wherever it stands in that run.
    pub fn key_in_run(name: &str, hold: &Hash) -> Result<Key, Error> {
        let why = "a run's name is 1 to 31 bytes of text, with no control characters";
        let key = Key::new(&Capture::key_in_run(name, hold))
            .ok()
            .filter(|_| !name.is_empty());
        key.ok_or_else(|| Error::Setup(why.to_owned()))
    }
}

impl OpenWallet {
    /// [`Book::holds`], once the wallet has asked what has become of those.
    ///
    /// A restored chain gives the positions of lost notes to new ones, and nothing says which those
    /// are. So there `after` is refused, and [`holds_after`](Self::holds_after) gives the next page.
    pub async fn holds(
        &self,
        id: Option<Hash>,
        after: Option<u64>,
        limit: usize,
    ) -> Result<Vec<HoldEntry>, Error> {
        let page = self.page_of_holds(id, after, limit).await?;
        match after.is_some() && self.read(Book::has_seen_a_loss).await? {
            true => Err(Error::AmbiguousPosition),
            false => Ok(page),
        }
    }

    async fn page_of_holds(
        &self,
        id: Option<Hash>,
        after: Option<u64>,
        limit: usize,
    ) -> Result<Vec<HoldEntry>, Error> {
        self.sync().await?;
        let page = move |book: &Book| book.holds(id.as_ref(), after, limit);
        let mut entries = self.read(page).await;
        if id.is_some() && !entries.as_ref().is_ok_and(|it| !it.is_empty()) {
            self.sync_up_to_now().await?;
            entries = self.read(page).await;
        }
        let entries = entries?;
        let doubtful = Vec::from_iter(
            entries
                .iter()
                .filter(|it| is_doubtful(it))
                .map(|it| it.position),
        );
        if doubtful.is_empty() {
            return Ok(entries);
        }
        self.look_up_holds(doubtful).await?;
        self.read(page).await
    }

    /// The page of [`holds`](Self::holds) after an entry's `cursor`.
    pub async fn holds_after(
        &self,
        id: Option<Hash>,
        cursor: String,
        limit: usize,
    ) -> Result<Vec<HoldEntry>, Error> {
        let position = || {
            let cursor = cursor.clone();
            self.read(move |book| book.position_of_hold(&cursor))
        };
        let after = self.read_from_cursor(position).await?;
        let page = self.page_of_holds(id, Some(after), limit).await?;
        // That has caught up, and may have found a loss.
        position().await.map(|_| page)
    }

    /// The file lists a hold once it knows its position, which takes a read after the receipt. The
    /// hold has committed even if that read gets no answer.
    pub(super) async fn locate_holds(&self, nonce: u64) {
        let is_unlocated =
            move |book: &Book| Ok(book.progress()?.unlocated.iter().any(|it| it.1 == nonce));
        let located = async {
            while matches!(self.read(is_unlocated).await, Ok(true)) {
                sleep(HICCUP / 8).await;
            }
            Ok(())
        };
        _ = self.patiently(located).await;
    }

    async fn look_up_holds(&self, positions: Vec<u64>) -> Result<(), Error> {
        let ask = |driver: &mut Driver| {
            driver.wallet.look_up_holds(positions);
            Ok(())
        };
        self.with(ask).await?;
        self.sync_with(None).await
    }

    /// A key that has ended takes nothing. It fails again, or gives its commit marked as a repeat.
    pub async fn capture(&self, terms: Terms, charge: Charge) -> Result<Charged, Error> {
        self.capture_each(terms, vec![charge]).await?.remove(0)
    }

    /// An answer for each, in their order. Up to 1,024 share a transaction.
    pub async fn capture_each(
        &self,
        terms: Terms,
        charges: Vec<Charge>,
    ) -> Result<Vec<Result<Charged, Error>>, Error> {
        call::as_one(async {
            self.with(|it| Ok(it.wallet.check_can_sign()?)).await?;
            let keys = Vec::from_iter(charges.iter().map(|it| it.key.clone()));
            let new_try = self.begin_try(terms, &keys).await?;
            let prepared = self
                .catch_up_on_repeats(terms, new_try, keys, Vec::new())
                .await?;
            let mut outcomes = vec![Err(Error::Closed); charges.len()];
            let mut left = Vec::from_iter(0..charges.len());
            let mut may_move = terms.retry_failed;
            while !left.is_empty() {
                let round = Vec::from_iter(left.iter().map(|it| charges[*it].clone()));
                let placed = self
                    .place_charges(round, prepared, mem::take(&mut may_move))
                    .await;
                let placed = placed.unwrap_or_else(|error| {
                    Vec::from_iter(left.iter().map(|_| Err(error.clone())))
                });
                for (index, placed) in left.iter().zip(placed) {
                    outcomes[*index] = match placed {
                        Ok((amount, placed)) => placed
                            .outcome()
                            .await
                            .map(|commit| Charged { amount, commit }),
                        Err(refusal) => Err(refusal),
                    };
                }
                left.retain(|it| {
                    matches!(outcomes[*it], Err(Error::Failed(_, Failure::Withdrawn)))
                });
                let is_late =
                    move |it: &mut Driver| Ok(prepared.given_at.elapsed() >= it.give_up_after);
                if !left.is_empty() && self.with(is_late).await.unwrap_or(true) {
                    for index in left.drain(..) {
                        let why = "it was not charged by its give-up time".to_owned();
                        outcomes[index] = Err(Error::Unknown(charges[index].key.clone(), why));
                    }
                }
            }
            Ok(outcomes)
        })
        .await
    }

    /// One cancelled mandate would spoil a transaction of a thousand, so it first asks about each.
    async fn place_charges(
        &self,
        charges: Vec<Charge>,
        prepared: Prepared,
        may_move: bool,
    ) -> Result<Vec<PlacedCharge>, Error> {
        self.catch_up().await?;
        let find = move |book: &Book| {
            let (reader, mut doubtful, mut lacks_one) = (book.hold_reader()?, Vec::new(), false);
            for charge in &charges {
                let periods = reader.periods(&charge.hold)?;
                lacks_one |= matches!(
                    open_period(&periods),
                    Err(HoldRefusal::NotFound | HoldRefusal::NotOpen)
                );
                doubtful.extend(
                    open_period(&periods)
                        .ok()
                        .filter(|it| is_doubtful(it))
                        .map(|it| it.position),
                );
            }
            Ok((charges, doubtful, lacks_one))
        };
        let (charges, doubtful, lacks_one) = self.read(find).await?;
        let asked = async {
            if !doubtful.is_empty() {
                self.look_up_holds(doubtful).await?;
            }
            if lacks_one {
                self.sync_up_to_now().await?;
                // This also finds a hold that one gateway has left out.
                self.sync().await?;
            }
            Ok(())
        };
        let unreached = match asked.await {
            Ok(()) => call::unreached(),
            Err(Error::Unreachable(why)) => Some(why),
            Err(error) => return Err(error),
        };
        self.with(move |driver| driver.place_charges(charges, prepared, may_move, unreached))
            .await
    }

    /// Gives back all that is left of a hold or a mandate, as its payee or as a mandate's payer, and
    /// lists it afterwards. A repeat changes nothing.
    pub async fn release(&self, id: Hash) -> Result<Vec<HoldEntry>, Error> {
        call::as_one(async {
            self.with(|it| Ok(it.wallet.check_can_sign()?)).await?;
            let (mut ended, mut draws_keys) = (Vec::new(), false);
            loop {
                let periods = self.holds(Some(id), None, usize::MAX).await?;
                let first = periods.first().ok_or(HoldRefusal::NotFound)?;
                if !first.is_mandate && first.is_sent {
                    return Err(HoldRefusal::NotPayee.into());
                }
                let is_live = |it: &&HoldEntry| {
                    !it.status.has_ended() && !it.is_overdue && !ended.contains(&it.position)
                };
                let live = Vec::from_iter(periods.iter().filter(is_live));
                if live.is_empty() {
                    return match first.status {
                        HoldStatus::Captured if !first.is_mandate => {
                            Err(HoldRefusal::Captured.into())
                        }
                        _ => Ok(periods),
                    };
                }
                // Any device can foresee the usual keys, and use one for another order.
                let orders = Vec::from_iter(live.iter().map(|it| release_order(it, draws_keys)));
                let placed = match self.place(orders, Terms::RETRY).await {
                    Err(Error::Refused(OrderError::KeyReused(_))) if !draws_keys => {
                        draws_keys = true;
                        continue;
                    }
                    placed => placed?,
                };
                for (period, placed) in live.iter().zip(placed) {
                    match placed.outcome().await {
                        Ok(_) | Err(Error::Failed(_, Failure::HoldEnded)) => {
                            ended.push(period.position)
                        }
                        Err(Error::Refused(OrderError::KeyReused(_))) => draws_keys = true,
                        Err(Error::Failed(_, Failure::Withdrawn)) => {}
                        Err(error) => return Err(error),
                    }
                }
            }
        })
        .await
    }
}

/// Whether only a look at its nullifier can show that it has not ended.
fn is_doubtful(period: &HoldEntry) -> bool {
    period.is_overdue || (period.is_mandate && !period.is_sent && !period.status.has_ended())
}

/// A period ends only once under any key. The usual one lets a repeat wait for an order that is under way.
fn release_order(period: &HoldEntry, draws_key: bool) -> (Key, Action) {
    let &HoldEntry { hold, position, .. } = period;
    let key = match draws_key {
        true => Key::random(),
        false => {
            Key::new(&format!("release-{hold:.32}-{position}")).expect("it is short and plain")
        }
    };
    (
        key,
        Action::Capture(Capture {
            hold,
            position,
            amount: 0,
        }),
    )
}

/// The period that the payee can capture now, or else why the latest one that has begun is over.
fn open_period(periods: &[HoldEntry]) -> Result<&HoldEntry, HoldRefusal> {
    if periods.first().ok_or(HoldRefusal::NotFound)?.is_sent {
        return Err(HoldRefusal::NotPayee);
    }
    let open = periods
        .iter()
        .find(|it| it.status == HoldStatus::Open && !it.is_overdue);
    open.ok_or_else(
        || match periods.iter().rfind(|it| it.has_begun).map(|it| it.status) {
            None | Some(HoldStatus::Scheduled) => HoldRefusal::NotOpen,
            Some(HoldStatus::Captured) => HoldRefusal::Captured,
            Some(HoldStatus::Released | HoldStatus::Cancelled) => HoldRefusal::Cancelled,
            Some(HoldStatus::Open | HoldStatus::Expired) => HoldRefusal::Expired,
        },
    )
}

impl Driver {
    fn place_charges(
        &mut self,
        mut charges: Vec<Charge>,
        mut prepared: Prepared,
        may_move: bool,
        unreached: Option<String>,
    ) -> Result<Vec<PlacedCharge>, Error> {
        if prepared.terms.checks_spelling() {
            self.take_earlier_spellings(&mut charges)?;
        }
        prepared.terms.is_typed = false;
        let (mut plans, mut orders) = (Vec::new(), Vec::new());
        let snapshot = self.store.book().whole_snapshot()?;
        let (reader, mut seen) = (self.store.book().hold_reader()?, HashMap::new());
        for charge in charges {
            let plan = self.plan_charge(
                &reader,
                &charge,
                prepared.terms,
                may_move,
                unreached.as_deref(),
            );
            let plan =
                plan.and_then(
                    |it| match *seen.entry(charge.key.clone()).or_insert(it) == it {
                        true => Ok(it),
                        false => Err(OrderError::KeyReused(charge.key.clone()).into()),
                    },
                );
            orders.extend(
                plan.as_ref()
                    .ok()
                    .map(|it| (charge.key, Action::Capture(*it))),
            );
            plans.push(plan);
        }
        drop(snapshot);
        let mut placed = self.place(orders, prepared)?.into_iter();
        let answer =
            |plan: Result<Capture, Error>| Ok((plan?.amount, placed.next().ok_or(Error::Closed)?));
        Ok(plans.into_iter().map(answer).collect())
    }

    /// Under a key that differs only in capitals or spaces, a late repeat would charge the next period.
    /// So it takes the key under which that mandate has been charged, or is being charged.
    fn take_earlier_spellings(&self, charges: &mut [Charge]) -> Result<(), Error> {
        let fold = |key: &str| Vec::from_iter(key.rsplitn(2, '/').map(folded));
        let mut spellings: HashMap<_, Vec<Key>> =
            HashMap::from_iter(charges.iter().map(|it| (fold(it.key.as_str()), Vec::new())));
        let mut look = |key: &str| {
            if let Some(keys) = spellings.get_mut(&fold(key)) {
                keys.extend(Key::new(key));
            }
        };
        let book = self.store.book();
        book.committed_keys_under("", &mut look)?;
        self.wallet
            .unfinished()
            .for_each(|it| look(it.key.as_str()));
        for charge in charges {
            let known = &spellings[&fold(charge.key.as_str())];
            for key in known
                .iter()
                .filter(|_| !known.contains(&charge.key))
                .collect::<Vec<_>>()
            {
                let action = match self.wallet.pending(key) {
                    Some(order) => Some(order.action.clone()),
                    None => book.order(key)?.map(|it| it.action),
                };
                if action.is_some_and(|it| it.capture().is_some_and(|it| it.hold == charge.hold)) {
                    charge.key = key.clone();
                }
            }
        }
        Ok(())
    }

    /// A key stays with the period that it was first given for, so a late repeat charges no later one.
    /// Only the first plan of a new try `may_move` it.
    fn plan_charge(
        &self,
        reader: &HoldReader,
        charge: &Charge,
        terms: Terms,
        may_move: bool,
        unreached: Option<&str>,
    ) -> Result<Capture, Error> {
        let &Charge {
            ref key,
            hold,
            amount,
        } = charge;
        if amount == Some(0) {
            return Err(OrderError::ZeroAmount.into());
        }
        let stored = self.store.book().order(key)?;
        let stored = stored.filter(|it| !(it.fate.has_failed() && terms.retry_failed));
        let known = self.wallet.pending(key).map(|it| &it.action);
        if let Some(known) = known.or(stored.as_ref().map(|it| &it.action)) {
            // The kernel vouches for a capture's position and amount. Its hold is only its maker's word.
            let periods = reader.periods(&hold)?;
            let is_same = |it: &&Capture| {
                it.hold == hold
                    && (periods.is_empty() || periods.iter().any(|of| of.position == it.position))
                    && amount.map_or(it.amount > 0, |asked| asked == it.amount)
            };
            if let Some(why) = unreached.filter(|_| periods.is_empty()) {
                return Err(Error::Unreachable(why.to_owned()));
            }
            return Ok(*known
                .capture()
                .filter(is_same)
                .ok_or_else(|| OrderError::KeyReused(key.clone()))?);
        }
        if let Some(why) = unreached {
            return Err(Error::Unreachable(why.to_owned()));
        }
        let mut periods = reader.periods(&hold)?;
        let dropped = self.store.book().dropped_try(key)?.filter(|_| !may_move);
        let first = dropped.as_ref().and_then(Action::capture);
        if let Some(first) = first.filter(|it| it.hold == hold) {
            periods.retain(|it| it.position == first.position);
        }
        let &HoldEntry {
            position,
            amount: most,
            ..
        } = open_period(&periods)?;
        match amount.unwrap_or(most) {
            amount if amount > most => Err(HoldRefusal::OverLimit(most).into()),
            amount => Ok(Capture {
                hold,
                position,
                amount,
            }),
        }
    }
}
