//! What has been given back of the payments that the account received.

use tally_protocol::Hash;

use super::{Book, Fate};
use crate::{Error, refund_prefix};

impl Book {
    /// The sum of the committed parts of that payment's refund. It outlasts a closing.
    pub fn refunded(&self, note: &Hash) -> Result<u64, Error> {
        let mut parts = self.orders_under(&refund_prefix(note))?;
        parts.retain(|it| matches!(it.fate, Fate::Committed(_)));
        if parts.is_empty() {
            return Ok(0);
        }
        // A stolen key can put a part's key on another payment.
        let to = self.refundable(note)?.and_then(|it| it.note.return_address);
        let payments = parts.iter().filter_map(|it| it.action.payment());
        let given =
            payments.filter(|it| it.reclaim_after.is_none() && to.is_none_or(|to| to == it.to));
        Ok(given.map(|it| it.amount).fold(0, u64::saturating_add))
    }
}
