//! The one way in for an order. [`Driver::place`] takes nothing but a [`Prepared`], which dates the
//! order from the start of its call, and [`OpenWallet::admit`] looks for another spelling of its key.

use std::mem;

use super::{OpenWallet, SystemClocks, Terms, call, driver::Driver};
use crate::{Action, Error, Key};

/// Terms on the wallet's own clock, once it has read what they need.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Prepared {
    pub terms: Terms,
    /// The chain clock when a new try began. A later void ends it, as any void ends a first try.
    pub began_ms: Option<u64>,
    /// The give-up time counts from then.
    pub given_at: SystemClocks,
    /// The orders are a payout's.
    pub are_rows: bool,
}

impl Prepared {
    /// For the orders of the call that is under way.
    pub fn new(terms: Terms) -> Self {
        Self {
            terms,
            began_ms: None,
            given_at: call::began(),
            are_rows: false,
        }
    }

    /// A payout gives its rows as earlier ones are paid, so those that follow count from now.
    pub fn give_more(&mut self) {
        self.given_at = SystemClocks::now();
    }

    /// Whether it tries a key that has failed, and whose last void, if any, came at that time.
    pub fn passes(&self, voided_at: Option<u64>) -> bool {
        self.terms.retry_failed && voided_at <= self.began_ms
    }
}

impl OpenWallet {
    /// Runs `place` on `orders`, in the job that finds none of them under another spelling of a typed
    /// key. If one has been carried out so, it gives [`Error::Repeat`].
    pub(super) async fn admit<T: Send + 'static>(
        &self,
        orders: &[(Key, Action)],
        terms: Terms,
        place: impl FnOnce(&mut Driver, Vec<(Key, Action)>) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let mut has_caught_up = false;
        loop {
            let (orders, place) = (orders.to_vec(), place.clone());
            let placed = self.with(move |driver| {
                if terms.checks_spelling()
                    && let Some(earlier) = driver.store.book().near_miss(&orders)?
                {
                    return Ok(Err(earlier));
                }
                place(driver, orders).map(Ok)
            });
            let earlier = match placed.await? {
                Ok(placed) => return Ok(placed),
                Err(earlier) => earlier,
            };
            // The network may have lost that payment.
            if !mem::replace(&mut has_caught_up, true) {
                self.catch_up().await?;
                continue;
            }
            let plain = Terms {
                is_typed: false,
                ..terms
            };
            match Box::pin(self.order_on(plain, earlier.key.clone(), earlier.action)).await {
                Ok(commit) => return Err(Error::Repeat(earlier.key, commit.into())),
                Err(Error::Failed(..) | Error::TakenBack(_)) => {}
                Err(unknown) => return Err(unknown),
            }
        }
    }
}
