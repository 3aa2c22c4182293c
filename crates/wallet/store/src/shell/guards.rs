//! The rules that stop an order of this device once another device has done the same under another
//! key.

use tally_protocol::Genesis;

use super::{payouts::PayoutGuard, refunds::RefundGuard, requests::RequestGuard};
use crate::{OpenOrder, Settled, Wallet};

#[derive(Default)]
pub(super) struct Guards {
    pub payouts: PayoutGuard,
    pub requests: RequestGuard,
    pub refunds: RefundGuard,
}

impl Guards {
    pub fn resume(unfinished_payout: Option<String>, orders: &[OpenOrder]) -> Self {
        let mut guards = Self::default();
        for OpenOrder { order, .. } in orders {
            guards
                .payouts
                .note(unfinished_payout.as_deref(), &order.key);
            guards.requests.note(&order.key, &order.action);
            guards.refunds.note(&order.key);
        }
        guards
    }

    /// Call this before the wallet can build on `settled`.
    pub fn inspect(&mut self, genesis: &Genesis, settled: &Settled, wallet: &mut Wallet) {
        self.payouts.inspect(settled, wallet);
        self.requests.inspect(genesis, settled, wallet);
        self.refunds.inspect(settled, wallet);
    }
}
