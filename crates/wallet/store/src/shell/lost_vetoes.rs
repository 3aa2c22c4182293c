//! Vetoes a recovery again, if a loss of blocks has undone its veto.
//!
//! It is the very recovery that a governing key has ended once, and a veto changes nothing else.

use tally_timing::SLOWEST_ANSWER;

use super::{OpenWallet, driver::Driver, orders::only_outcome};
use crate::{Action, Error, Governance, Key, Order};

const VETO: Action = Action::Govern(Governance::Veto);

impl OpenWallet {
    /// Returns once such a veto that is under way has ended.
    pub(super) async fn outlast_a_lost_veto(&self) -> Result<(), Error> {
        let waiting = self.with(|driver| {
            let is_due = driver.wallet.tip().is_some() && driver.wallet.has_lost_a_veto();
            let (veto, now) = (driver.live_veto().filter(|_| is_due), driver.now());
            Ok(veto.map(|it| vec![driver.wait_for(now, it.key)]))
        });
        match waiting.await {
            Ok(Some(placed)) => only_outcome(placed).await.map(drop),
            Ok(None) | Err(_) => Ok(()),
        }
    }
}

impl Driver {
    fn live_veto(&self) -> Option<Order> {
        let is_live = |it: &&Order| it.action == VETO && self.wallet.stopped_by(&it.key).is_none();
        self.wallet.unfinished().find(is_live).cloned()
    }

    /// Call it when the wallet has found a recovery pending, and when an order has expired or was withdrawn.
    pub(super) fn veto_if_lost(&self) {
        if self.wallet.has_lost_a_veto() {
            self.soon(|it| _ = it.veto_again());
        }
    }

    fn veto_again(&mut self) -> Result<(), Error> {
        if !self.wallet.has_lost_a_veto() {
            return Ok(());
        }
        // The next one follows at once, so none may expire at once.
        let life = self.give_up_after.max(SLOWEST_ANSWER);
        let new = Order {
            key: Key::random(),
            action: VETO,
            give_up_at: self.now().saturating_add(life),
        };
        // One from an earlier run may wait to be given again.
        let order = self.live_veto().unwrap_or(new);
        Ok(self.wallet.order(self.handles.headers.keyring(), order)?)
    }
}
