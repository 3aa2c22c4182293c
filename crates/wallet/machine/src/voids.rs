//! The keys that one of the account's transactions has voided, as its record lists them.

use tally_protocol::{Genesis, Intent};

use crate::{
    Action, Key, Keys,
    record::{Envelope, Record},
};

/// A record lists a rotation's own key in the same way, so that is among them. Empty if `keys` cannot read it.
pub fn voided_by(genesis: &Genesis, keys: &Keys, intent: &Intent) -> Vec<Key> {
    let record = Envelope::open(genesis, keys, keys.newest(), intent).map(|(_, it)| it);
    let orders = record.into_iter().flat_map(|it| it.orders);
    Vec::from_iter(orders.filter_map(|(key, action)| (action == Action::Rotate).then_some(key)))
}

/// For tests of a store: the sealed record of a transaction that consumes these notes and voids these keys.
#[doc(hidden)]
pub fn record_of_voids(keys: &Keys, consumed: &[u64], voided: &[Key]) -> Vec<u8> {
    Envelope::new(keys, 0, [0; 12]).seal(&Record {
        consumed: consumed.to_vec(),
        orders: Vec::from_iter(voided.iter().map(|it| (it.clone(), Action::Rotate))),
        ..Record::default()
    })
}
