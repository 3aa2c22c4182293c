//! The issuer's orders share transactions with others of their kind.
//!
//! A transaction of top-ups mints just what they pay. So each is minted and paid together or not at all,
//! and none touches the issuer's balance. Mints and redemptions share through stand-ins in the record.

use tally_protocol::{MAX_NOTES, Supply};

use super::{Settled, orders::Pending, work::Step};
use crate::{Action, Order};

/// Fewer mints or redemptions take a transaction each, which spares them stand-ins and the claim of those.
const LEAST_SHARED: usize = 4;

/// What an order's stand-in takes from the balance. A mint brings that itself.
pub(super) fn stand_in_cost(action: &Action) -> u64 {
    matches!(action, Action::Redeem(_)).into()
}

pub(super) fn is_top_up(pending: &Pending) -> bool {
    matches!(pending.order.action, Action::TopUp(_))
}

/// What these orders mint, if they are top-ups.
pub(super) fn minted_by(orders: &[Order]) -> Option<u64> {
    let top_ups = orders
        .iter()
        .filter(|it| matches!(it.action, Action::TopUp(_)));
    top_ups
        .filter_map(|it| it.action.minted())
        .reduce(u64::saturating_add)
}

/// Whether `done`, which is an order of `settled`, is the top-up that was `ordered`.
pub(super) fn tops_up(settled: &Settled, done: &Action, ordered: &Action) -> bool {
    matches!((done, ordered), (Action::Pay(paid), Action::TopUp(it)) if paid == it)
        && matches!(settled.intent.supply(), Supply::Mint(_))
}

impl Step<'_> {
    /// How far the supply can grow if every attempt of the chain commits.
    pub fn room_in_supply(&self) -> u64 {
        let minted = self
            .work
            .chain
            .attempts
            .iter()
            .map(|it| match it.signed.intent.supply() {
                Supply::Mint(amount) => amount,
                _ => 0,
            });
        let supply = self.core.tip.as_ref().map_or(0, |it| it.supply);
        minted.fold(u64::MAX - supply, u64::saturating_sub)
    }

    /// The top-ups, the mints or the redemptions that go into the next transaction together. It is empty
    /// if the first waiting order is none of them, or goes by itself.
    pub fn front_supply_changes(&self) -> Vec<&Pending> {
        let Some(first) = self.work.orders.waiting().next() else {
            return Vec::new();
        };
        let (kind, near) = (&first.order.action, self.work.orders.near_the_front());
        if is_top_up(first) {
            // They need no money, so they pass other orders.
            return self.those_that_fit(near.filter(|it| is_top_up(it)));
        }
        if !kind.shares_with(kind) || self.rules_to_build_on().is_some() {
            return Vec::new();
        }
        let last = self
            .work
            .chain
            .attempts
            .back()
            .map(|it| it.signed.witness.new);
        let mut left = last.or(self.core.progress.state).map(|it| it.balance);
        let mut has_passed = false;
        // A redemption passes a payment only if the balance is enough for both.
        let may_be_reached = |it: &&Pending| {
            let action = &it.order.action;
            left = left.and_then(|it| {
                it.checked_sub(action.cost())?
                    .checked_sub(stand_in_cost(action))
            });
            has_passed |= action.cost() > 0 && !action.shares_with(kind);
            let is_in_turn = left.is_some() || !has_passed || kind.cost() == 0;
            is_in_turn && !matches!(action, Action::Rotate | Action::Govern(_))
        };
        let alike =
            (near.take_while(may_be_reached)).filter(|it| it.order.action.shares_with(kind));
        let run = self.those_that_fit(alike);
        if run.len() < LEAST_SHARED {
            Vec::new()
        } else {
            run
        }
    }

    fn those_that_fit<'a>(&self, alike: impl Iterator<Item = &'a Pending>) -> Vec<&'a Pending> {
        let (seen_ms, mut room) = (
            self.core.progress.seen_clock_ms,
            Some(self.room_in_supply()),
        );
        let run = alike.take(MAX_NOTES).enumerate().take_while(|(place, it)| {
            room = room.and_then(|room| room.checked_sub(it.order.action.minted().unwrap_or(0)));
            *place == 0 || (room.is_some() && it.latest_ms > seen_ms)
        });
        run.map(|(_, pending)| pending).collect()
    }
}
