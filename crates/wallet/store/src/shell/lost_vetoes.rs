//! Vetoes a recovery again, if a loss of blocks has undone its veto.
//!
//! It is the very recovery that a governing key has ended once, and a veto changes nothing else.

use super::{OpenWallet, driver::Driver, orders::only_outcome};
use crate::{Action, Error, Governance, Key, Order};

const VETO: Action = Action::Govern(Governance::Veto);

impl OpenWallet {
    /// Returns once such a veto that is under way has ended.
    pub(super) async fn outlast_a_lost_veto(&self) -> Result<(), Error> {
        let waiting = self.with(|driver| {
            let is_due = driver.wallet.tip().is_some() && driver.wallet.has_lost_a_veto();
            let (key, now) = (driver.unfinished_veto().filter(|_| is_due), driver.now());
            Ok(key.map(|key| vec![driver.wait_for(now, key)]))
        });
        match waiting.await {
            Ok(Some(placed)) => only_outcome(placed).await.map(drop),
            Ok(None) | Err(_) => Ok(()),
        }
    }
}

impl Driver {
    fn unfinished_veto(&self) -> Option<Key> {
        let veto = self.wallet.unfinished().find(|it| it.action == VETO);
        veto.map(|it| it.key.clone())
    }

    /// Call it when the wallet has read the account, and found a recovery pending.
    pub(super) fn veto_again(&mut self) -> Result<(), Error> {
        if !self.wallet.has_lost_a_veto() || self.unfinished_veto().is_some() {
            return Ok(());
        }
        let order = Order {
            key: Key::random(),
            action: VETO,
            give_up_at: self.now().saturating_add(self.give_up_after),
        };
        Ok(self.wallet.order(self.handles.headers.keyring(), order)?)
    }
}
