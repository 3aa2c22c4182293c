//! A void holds only a key, and rows move. So the cancel of a row also voids a mark, which tells the
//! account's other devices which payment that key stood for.

use tally_protocol::Namespace;

use super::payout_of;
use crate::{Action, Key, Payment};

const PREFIX: &str = "cancelled row ";

/// What all marks of the row under `key` begin with. A payment's [`digest`] follows.
pub(super) fn stem(key: &Key) -> String {
    format!("{PREFIX}{:.16}", Namespace::WalletKey.hash(&("row", key)))
}

pub(super) fn digest(payment: &Payment) -> String {
    format!("{:.16}", Namespace::WalletKey.hash(&("payment", payment)))
}

/// `None` if the order cannot be a row.
pub(crate) fn mark_of(key: &Key, action: &Action) -> Option<Key> {
    let (Some(_), Action::Pay(payment)) = (payout_of(key), action) else {
        return None;
    };
    Some(Key::new(&(stem(key) + &digest(payment))).expect("it is short and plain"))
}

pub(crate) fn is_mark(key: &Key) -> bool {
    key.as_str().starts_with(PREFIX)
}

/// A mark's [`stem`] and [`digest`].
pub(super) fn split(key: &Key) -> Option<(&str, &str)> {
    key.as_str()
        .split_at_checked(PREFIX.len() + 16)
        .filter(|_| is_mark(key))
}
