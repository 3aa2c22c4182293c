//! How mints, or redemptions, share a transaction.
//!
//! A record has room only for its outputs, and releases 0.5.0 and 0.6.0 take each mint in it for the whole
//! sum. So it holds one mint or redemption of that sum, and under each order's key a payment of 1 to the
//! issuer itself, whose memo has the order's amount. Those releases read that truly, and know the keys as
//! used. Later ones see the orders again, and one [`Action::Lent`] for the money that is about to come back.

use tally_kernel::{Address, Condition, Note};

use super::extension::MARK;
use crate::{Action, Done, Key, Order, Payment};

/// It follows [`MARK`] in the key of the sum. The mint of top-ups has only digits there.
const SUM: char = 's';

impl Action {
    /// Whether both are mints, or both redemptions.
    pub(crate) fn shares_with(&self, other: &Self) -> bool {
        matches!(
            (self, other),
            (Self::Mint(_), Self::Mint(_)) | (Self::Redeem(_), Self::Redeem(_))
        )
    }

    fn supply_change(&self) -> Option<u64> {
        match self {
            Self::Mint(amount) | Self::Redeem(amount) => Some(*amount),
            _ => None,
        }
    }

    fn with_supply_change(&self, amount: u64) -> Self {
        match self {
            Self::Mint(_) => Self::Mint(amount),
            _ => Self::Redeem(amount),
        }
    }
}

/// Whether the orders of one transaction need stand-ins.
pub(crate) fn are_shared(orders: &[Order]) -> bool {
    matches!(orders, [first, second, ..] if first.action.shares_with(&second.action))
}

/// What the record has in place of orders that [`are_shared`].
pub(crate) fn stand_ins(orders: &[Order], own: Address, random: u64) -> Vec<(Key, Action)> {
    let amount = |it: &Order| it.action.supply_change().expect("they are of one kind");
    let key = Key::new(&format!("{MARK}{SUM}{random:x}")).expect("it is short and plain");
    let sum = (orders[0].action).with_supply_change(orders.iter().map(amount).sum());
    let stand_in = |it: &Order| {
        let memo = format!("{MARK}{}", amount(it));
        let payment = Payment {
            memo,
            ..Payment::new(own, 1)
        };
        (it.key.clone(), Action::Pay(payment))
    };
    let mut listed = vec![(key, sum)];
    listed.extend(orders.iter().map(stand_in));
    listed
}

fn amount_in(note: &Note) -> Option<u64> {
    let is_bare = note.amount == 1 && note.condition == Condition::Final;
    note.memo
        .strip_prefix(MARK)
        .filter(|_| is_bare)?
        .parse()
        .ok()
}

/// Such a note is the issuer's own money, and no payment that it has received.
pub fn is_stand_in(note: &Note) -> bool {
    amount_in(note).is_some()
}

/// The orders that a record's stand for. `None` if they stand for themselves.
pub(super) fn stood_for(listed: &[Done], own: &tally_protocol::AccountId) -> Option<Vec<Done>> {
    let (sum, rest) = listed.split_first()?;
    sum.key.as_str().strip_prefix(MARK)?.strip_prefix(SUM)?;
    let (mut left, mut orders) = (sum.action.supply_change()?, Vec::new());
    let count = rest.iter().take_while(|it| it.note.is_some()).count();
    for Done { key, note, .. } in &rest[..count] {
        let amount = amount_in(note.as_ref().filter(|it| it.recipient == *own)?)?;
        left = left.checked_sub(amount)?;
        orders.push(Done {
            key: key.clone(),
            action: sum.action.with_supply_change(amount),
            note: None,
        });
    }
    orders.push(Done {
        action: Action::Lent(count as u64),
        ..sum.clone()
    });
    orders.extend_from_slice(&rest[count..]);
    (left == 0).then_some(orders)
}
