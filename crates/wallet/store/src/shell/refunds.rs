//! Giving a payment back, whole or in parts, and never more than it was.
//!
//! As with [payouts](super::payouts), a device that loses a race reads the winner, and counts again
//! what is left before it builds. So does one that finds that the network has lost blocks.

use std::collections::HashMap;

use tally_kernel::{Address, Condition, Forbidden, Sale};
use tally_protocol::Hash;

use super::{OpenWallet, Terms, call, driver::Driver, orders::only_outcome};
use crate::{
    Action, Commit, Error, Evidence, Failure, Fate, HeldNote, Key, OrderError, Payment,
    PaymentRequest, Subject, refund_prefix, refunded_under,
};

#[derive(Debug, Clone, Copy)]
pub struct Refund {
    /// The payment's id.
    pub note: Hash,
    /// `None` is all that is left.
    pub amount: Option<u64>,
    /// It makes the key, so each part is made at most once, whichever device asks. Parts count from
    /// 1, and each waits for the one before it to end.
    pub part: u32,
    /// Try the part again if it has failed or was cancelled.
    pub again: bool,
}

impl OpenWallet {
    /// Pays a payment back to its return address. One that is unclaimed must be final, and goes back
    /// whole, whatever the account's caps.
    pub async fn refund(&self, refund: Refund) -> Result<(Key, Action, Commit), Error> {
        call::as_one(self.carry_out_refund(refund)).await
    }

    async fn carry_out_refund(&self, refund: Refund) -> Result<(Key, Action, Commit), Error> {
        let (key, mut has_synced) = (refund.key(refund.part), false);
        let new_try = self.begin_try(refund.terms(), [&key]).await?;
        let prepared =
            self.catch_up_on_repeats(refund.terms(), new_try, vec![key.clone()], Vec::new());
        let prepared = prepared.await?;
        let mut evidence = None;
        loop {
            let shown = evidence.take();
            let was_shown = shown.is_some();
            self.check_no_hidden_refund(&key).await?;
            let placed = self.with(move |driver| {
                let (key, action) = (refund.key(refund.part), driver.plan_refund(refund)?);
                match shown {
                    Some(shown) => driver.wallet.show(key.clone(), shown),
                    None if driver.wallet.pending(&key).is_none() => driver.show_sale(&key)?,
                    None => {}
                }
                let order = (key, action.clone());
                Ok((action, driver.place(vec![order], prepared)?))
            });
            let outcome = match placed.await {
                Ok((action, placed)) => only_outcome(placed).await.map(|it| (action, it)),
                Err(error) => Err(error),
            };
            match outcome {
                Ok((action, commit)) => return Ok((key, action, commit)),
                Err(Error::Failed(_, Failure::Withdrawn)) => has_synced = false,
                Err(Error::Refused(OrderError::Forbidden(Forbidden::NoRefund))) if !was_shown => {
                    evidence = Some(self.evidence_of_sale(refund.note, &key).await?);
                }
                // A key that has failed as a clerk or an approver may be a till's too.
                Err(
                    refusal @ Error::Refused(OrderError::Forbidden(
                        Forbidden::NeedsApproval
                        | Forbidden::RoleAmount
                        | Forbidden::RoleTransactions,
                    )),
                ) if !was_shown => {
                    let sale = self.evidence_of_sale(refund.note, &key).await;
                    evidence = Some(sale.map_err(|_| refusal)?);
                }
                // Another device may have claimed it, or made this part or those before.
                Err(
                    Error::NoRefund(_)
                    | Error::Rereading
                    | Error::Refused(OrderError::KeyReused(_)),
                ) if !std::mem::replace(&mut has_synced, true) => {
                    self.sync_up_to_now().await?;
                    self.sync().await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// A stolen till can publish a sale's stamp, and hide from the history that it has refunded.
    async fn check_no_hidden_refund(&self, key: &Key) -> Result<(), Error> {
        let stamp_to_publish = |key: Key| {
            self.with(move |driver| {
                let has_stamps = driver
                    .wallet
                    .rules()
                    .is_some_and(|it| it.additions.is_some());
                let is_new = has_stamps && driver.wallet.pending(&key).is_none();
                let sale = driver.unstamped_sale(&key)?.filter(|_| is_new);
                let genesis = driver.handles.headers.genesis();
                Ok(sale.map(|it| it.note.refund_stamp(genesis, it.position)))
            })
        };
        if let Some(stamp) = stamp_to_publish(key.clone()).await?
            && self.is_used_up(stamp, key).await?
            && stamp_to_publish(key.clone()).await?.is_some()
        {
            let why = "one of the account's keys has refunded it and hidden how much, so use `pay` for anything that is still owed";
            return Err(Error::NoRefund(why.to_owned()));
        }
        Ok(())
    }
}

impl Refund {
    fn prefix(&self) -> String {
        refund_prefix(&self.note)
    }

    fn key(&self, part: u32) -> Key {
        Key::new(&format!("{}{part}", self.prefix())).expect("it is short and plain")
    }

    fn terms(&self) -> Terms {
        Terms {
            retry_failed: self.again,
            ..Terms::default()
        }
    }
}

impl Driver {
    /// What an order under `key` gives back, if a till could too and no part has been made.
    fn unstamped_sale(&self, key: &Key) -> Result<Option<Sale>, Error> {
        let book = self.store.book();
        let sale = refunded_under(key).map(|it| book.refundable_from(it));
        let Some(sale) = sale.transpose()? else {
            return Ok(None);
        };
        let Some(sale) = sale.or_else(|| self.unclaimed_sale(key)) else {
            return Ok(None);
        };
        let parts = book.orders_under(&refund_prefix(&sale.commitment))?;
        let is_unstamped = sale.note.condition == Condition::Final
            && !parts.iter().any(|it| matches!(it.fate, Fate::Committed(_)));
        Ok(is_unstamped.then_some(Sale {
            note: sale.note,
            position: sale.position,
        }))
    }

    fn unclaimed_sale(&self, key: &Key) -> Option<HeldNote> {
        self.wallet
            .unclaimed_sale(key)
            .map(|it| HeldNote::clone(it))
    }

    fn show_sale(&mut self, key: &Key) -> Result<(), Error> {
        if let Some(sale) = self.unstamped_sale(key)? {
            self.wallet.show(key.clone(), Evidence::Sale(sale.into()));
        }
        Ok(())
    }

    /// For the refunds that an earlier run has left unfinished.
    pub(super) fn show_sales_again(&mut self) -> Result<(), Error> {
        let refunds = self.wallet.unfinished().map(|it| &it.key);
        let refunds = Vec::from_iter(refunds.filter(|it| refunded_under(it).is_some()).cloned());
        refunds.iter().try_for_each(|key| self.show_sale(key))
    }

    /// The amounts of the parts that are made or may yet be. A loss of blocks can leave a gap.
    fn parts_of(&self, refund: Refund) -> Result<HashMap<Key, u64>, Error> {
        let prefix = refund.prefix();
        let mut parts = HashMap::new();
        for order in self.store.book().orders_under(&prefix)? {
            if matches!(order.fate, Fate::Committed(_)) {
                let made: &mut u64 = parts.entry(order.key).or_default();
                *made = made.saturating_add(order.action.cost());
            }
        }
        let subject = Subject::Refund(prefix);
        let unfinished = self.wallet.unfinished_about(&subject);
        parts.extend(unfinished.map(|it| (it.key.clone(), it.action.cost())));
        Ok(parts)
    }

    /// A stolen key can put a part's key on another payment, which must not count as given back.
    fn check_parts_went_to(&self, refund: Refund, to: &Address) -> Result<(), Error> {
        let is_refund = |it: &Payment| it.to == *to && it.reclaim_after.is_none();
        let parts = self.store.book().orders_under(&refund.prefix())?;
        let mut made = (parts.iter()).filter(|it| matches!(it.fate, Fate::Committed(_)));
        match made.find(|it| !it.action.payment().is_some_and(is_refund)) {
            Some(other) => Err(Error::NoRefund(format!(
                "the key {:?} was used for something other than a final payment to its return address, so use `pay` for anything that is still owed",
                other.key
            ))),
            None => Ok(()),
        }
    }

    /// A closing moves a sale out of the file and leaves its refunds, so a part that is `made` repeats.
    fn plan_without_sale(
        &self,
        refund: Refund,
        made: Option<u64>,
        other_parts: u64,
    ) -> Result<Action, Error> {
        let key = refund.key(refund.part);
        let order = match self.wallet.pending(&key) {
            Some(order) => Some(order.action.clone()),
            None => self.store.book().order(&key)?.map(|it| it.action),
        };
        let unknown = "this account has claimed no payment with that id and a return address, outside a closed period (one that is unclaimed goes back only whole, if it is final, and not by a till)";
        match (order, made) {
            (Some(Action::Pay(payment)), Some(_)) => Ok(Action::Pay(Payment {
                amount: refund.amount.unwrap_or(payment.amount),
                ..payment
            })),
            _ if other_parts == 0 => Err(Error::NoRefund(unknown.to_owned())),
            _ => Err(Error::NoRefund(format!(
                "{unknown}. Its other parts have refunded {other_parts}, or are doing so"
            ))),
        }
    }

    fn plan_refund(&self, refund: Refund) -> Result<Action, Error> {
        let book = self.store.book();
        let _snapshot = book.whole_snapshot()?;
        let refuse = |why: &str| Error::NoRefund(why.to_owned());
        let (key, mut parts) = (refund.key(refund.part), self.parts_of(refund)?);
        let made = parts.remove(&key);
        if made.is_none()
            && let Some(Fate::Failed(why)) = book.fate(&key)?.filter(|_| !refund.again)
        {
            return Err(book.failure(&key, why)?);
        }
        // Until it is claimed, its sender might get the refund and then take the payment back too.
        let sale = book.refundable(&refund.note)?.or_else(|| {
            let is_whole =
                |it: &HeldNote| refund.amount.is_none_or(|amount| amount == it.note.amount);
            (self.unclaimed_sale(&key)).filter(|it| it.commitment == refund.note && is_whole(it))
        });
        let Some((to, held)) = sale.and_then(|it| Some((it.note.return_address?, it))) else {
            return self.plan_without_sale(refund, made, parts.into_values().sum());
        };
        let (received, paid) = (book.amount_taken(&held)?, held.note);
        if made.is_none() {
            self.check_parts_went_to(refund, &to)?;
            for part in 1..refund.part {
                let earlier = refund.key(part);
                if self.wallet.pending(&earlier).is_some() || book.fate(&earlier)?.is_none() {
                    let why = format!("part {part} must end before part {}", refund.part);
                    return Err(refuse(&why));
                }
            }
        }
        let left = parts.into_values().fold(received, u64::saturating_sub);
        match refund.amount.or(made).unwrap_or(left) {
            _ if refund.part == 0 => Err(refuse("parts are numbered from 1")),
            amount if made.is_none() && (amount > left || left == 0) => {
                Err(refuse(&format!("{left} is left to refund")))
            }
            amount => Ok(Action::Pay(Payment {
                memo: PaymentRequest::without_ids(&paid.memo).to_owned(),
                ..Payment::new(to, amount)
            })),
        }
    }
}
