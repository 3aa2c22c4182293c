//! Removes a key or rotates again, if a loss of blocks has undone what this device did.

use std::time::Duration;

use super::{OpenWallet, driver::Driver, orders::only_outcome};
use crate::{Action, Error, Key, Order};

/// It may wait out a freeze. And a rotation that gives up can be made again only with the phrase.
const PATIENCE: Duration = Duration::from_hours(30 * 24);

impl OpenWallet {
    /// Returns once this device has put back all that it can.
    pub(super) async fn outlast_lost_shutouts(&self) -> Result<(), Error> {
        let next = |driver: &mut Driver| {
            let is_online = driver.wallet.tip().is_some();
            let key = driver.shut_out_again()?.filter(|_| is_online);
            let now = driver.now();
            Ok(key.map(|key| vec![driver.wait_for(now, key)]))
        };
        while let Ok(Some(placed)) = self.with(next).await {
            only_outcome(placed).await?;
        }
        Ok(())
    }
}

impl Driver {
    /// Call it when the wallet has read the account, and when an order has ended.
    pub(super) fn shut_out_if_lost(&self) {
        if self.wallet.lost_shutout().is_some() {
            self.soon(|it| _ = it.shut_out_again());
        }
    }

    /// Gives the key of the order that is under way.
    fn shut_out_again(&mut self) -> Result<Option<Key>, Error> {
        let lost = self.wallet.lost_shutout();
        let Some(action) = lost.filter(|_| self.wallet.check_can_sign().is_ok()) else {
            return Ok(None);
        };
        let give_up_at = self.now().saturating_add(PATIENCE);
        let keyring = self.handles.headers.keyring();
        // One from an earlier run may wait to be given again. The owner's own may leave nothing to do.
        let governs = |it: &&Order| {
            matches!(it.action, Action::Govern(_) | Action::Rotate)
                && self.wallet.stopped_by(&it.key).is_none()
        };
        let unfinished = self.wallet.unfinished().find(governs).cloned();
        if let Some(order) = unfinished {
            let key = order.key.clone();
            self.wallet.order(keyring, order)?;
            return Ok(Some(key));
        }
        let rotation = self
            .wallet
            .lost_rotation()
            .filter(|_| action == Action::Rotate);
        let key = rotation.cloned().unwrap_or_else(Key::random);
        // What the signer or the policy has refused is not asked for again in this run.
        if self.tried_shutouts.contains(&action) || self.store.book().fate(&key)?.is_some() {
            return Ok(None);
        }
        self.tried_shutouts.push(action);
        self.wallet
            .shut_out_again(keyring, key.clone(), give_up_at)?;
        Ok(Some(key))
    }
}
