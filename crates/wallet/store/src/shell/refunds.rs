//! Giving a claimed payment back, whole or in parts, and never more than it was.

use tally_protocol::Hash;

use super::{OpenWallet, Terms};
use crate::{Action, Book, Commit, Error, Fate, Key, Payment, PaymentRequest};

impl OpenWallet {
    /// Pays `amount` of the payment `note`, or all that is left, back to its return address.
    ///
    /// Refunds of one payment are numbered from 1, and `part` makes the key. So each is made at
    /// most once, whichever device asks, and together they cannot pass the payment's amount.
    pub async fn refund(
        &self,
        note: Hash,
        amount: Option<u64>,
        part: u32,
    ) -> Result<(Key, Action, Commit), Error> {
        let plan = || self.read(move |book| plan_refund(book, &note, amount, part));
        let payment = match plan().await {
            // Another device may have claimed it, or made the parts before.
            Err(Error::NoRefund(_) | Error::Rereading) => self.sync().await.and(plan().await)?,
            payment => payment?,
        };
        let (key, action) = (refund_key(&note, part), Action::Pay(payment));
        let commit = self.order_on(Terms::RETRY, key.clone(), action.clone());
        Ok((key.clone(), action, commit.await?))
    }
}

fn refund_key(note: &Hash, part: u32) -> Key {
    Key::new(&format!("refund-{note:.32}-{part}")).expect("it is short and plain")
}

fn plan_refund(book: &Book, note: &Hash, amount: Option<u64>, part: u32) -> Result<Payment, Error> {
    book.check_whole()?;
    let refuse = |why: &str| Error::NoRefund(why.to_owned());
    // Until it is claimed, its sender might get the refund and then take the payment back too.
    let unknown =
        || refuse("this account has claimed no payment with that id and a return address");
    let paid = book.refundable(note)?.ok_or_else(unknown)?.note;
    let to = paid.return_address.ok_or_else(unknown)?;
    let mut left = paid.amount;
    for earlier in 1..part {
        let order = book.order(&refund_key(note, earlier))?;
        let order = order.filter(|it| matches!(it.fate, Fate::Committed(_)));
        let order = order.ok_or_else(|| refuse(&format!("part {earlier} has not been made")))?;
        left = left.saturating_sub(order.action.cost());
    }
    match amount.unwrap_or(left) {
        _ if part == 0 => Err(refuse("parts are numbered from 1")),
        amount if amount > left || left == 0 => Err(refuse(&format!("{left} is left to refund"))),
        amount => Ok(Payment {
            memo: PaymentRequest::split_memo(&paid.memo).0.to_owned(),
            ..Payment::new(to, amount)
        }),
    }
}
