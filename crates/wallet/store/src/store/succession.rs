//! Gives a ruled account's file of 0.5.0 the [`Succession`] that it never recorded.

use super::Store;
use crate::{Action, Change, Error, Fate, Succession};

impl Store {
    /// It reads every order, once.
    pub(super) fn record_succession(&mut self) -> Result<(), Error> {
        let progress = &self.mark.progress;
        if progress.rules.is_none()
            || self
                .book
                .optional_setting::<Succession>("succession")?
                .is_some()
        {
            return Ok(());
        }
        let mut orders = Vec::new();
        self.book.find_newest_order(|order| {
            if let (Action::Rotate | Action::Govern(_), Fate::Committed(commit)) =
                (&order.action, &order.fate)
            {
                orders.push((order.action.clone(), commit.clock_ms));
            }
            None::<()>
        })?;
        let orders = orders.iter().map(|(action, clock_ms)| (action, *clock_ms));
        let succession = Succession::inferred(&self.keys, progress).with_orders(orders);
        self.apply(&[Change::Succession(succession)])
    }
}
