//! The rules that withdraw an order of this device once what it was checked against has changed:
//! another device has done the same under another key, or the network has lost blocks. Its caller
//! then checks it again.

use super::{
    lists::ListGuard, payouts::PayoutGuard, refunds::RefundGuard, requests::RequestGuard,
    spelling::SpellingGuard, tries::Tries,
};
use crate::{Settled, Wallet};

#[derive(Default)]
pub(super) struct Guards {
    pub lists: ListGuard,
    pub payouts: PayoutGuard,
    pub requests: RequestGuard,
    pub refunds: RefundGuard,
    pub spelling: SpellingGuard,
    pub tries: Tries,
}

impl Guards {
    /// For the orders that `wallet` was loaded with.
    pub fn resume(unfinished_payout: Option<String>, wallet: &mut Wallet) -> Self {
        let mut guards = Self::default();
        guards.lists.resume(wallet);
        for order in wallet.unfinished() {
            if !guards.payouts.resume(unfinished_payout.as_deref(), order) {
                guards.spelling.note(&order.key);
            }
            guards.requests.note(&order.key, &order.action);
            guards.refunds.note(&order.key);
        }
        (guards.payouts.rows.iter()).for_each(|key| wallet.keep_local(key));
        if wallet.progress().rereading {
            guards.blocks_were_lost(wallet);
        }
        guards
    }

    /// Call this before the wallet can build on `settled`.
    pub fn inspect(&mut self, settled: &Settled, wallet: &mut Wallet) {
        self.payouts.inspect(settled, wallet);
        self.requests.inspect(settled, wallet);
        self.refunds.inspect(settled, wallet);
        self.spelling.inspect(settled, wallet);
    }

    /// Call this before the wallet can build on what is left.
    pub fn blocks_were_lost(&mut self, wallet: &mut Wallet) {
        self.lists.blocks_were_lost(wallet);
        self.payouts.blocks_were_lost(wallet);
        self.refunds.blocks_were_lost(wallet);
    }
}
