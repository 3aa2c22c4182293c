//! Top-ups share a transaction, which mints just what they pay. So each is minted and paid together or
//! not at all, and none touches the issuer's balance.

use tally_protocol::{MAX_NOTES, Supply};

use super::{Settled, orders::Pending, work::Step};
use crate::{Action, Order};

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

    /// The top-up at the front, and those that can go with it. They need no money, so they pass other orders.
    pub fn front_top_ups(&self) -> impl Iterator<Item = &Pending> {
        let (seen_ms, mut room) = (
            self.core.progress.seen_clock_ms,
            Some(self.room_in_supply()),
        );
        let top_ups = self.work.orders.near_the_front().filter(|it| is_top_up(it));
        let run = top_ups
            .take(MAX_NOTES)
            .enumerate()
            .take_while(move |(place, it)| {
                room = room.and_then(|room| room.checked_sub(it.order.action.minted()?));
                *place == 0 || (room.is_some() && it.latest_ms > seen_ms)
            });
        run.map(|(_, pending)| pending)
    }
}
