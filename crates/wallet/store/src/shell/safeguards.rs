//! Removes a key, vetoes and rotates again, where a loss of blocks has undone that.

use std::time::Duration;

use super::{OpenWallet, driver::Driver, orders::only_outcome};
use crate::{Action, Error, Failure, Key, Order};

/// A rotation that gives up voids its key, and can then be made again only with the phrase.
const ROTATION_PATIENCE: Duration = Duration::from_secs(30 * 24 * 3600);

/// Those of this run, each with its order's key. One that was refused is not tried again.
#[derive(Default)]
pub(super) struct TriedSafeguards(Vec<(Key, Action)>);

impl TriedSafeguards {
    pub fn hear_of_failure(&mut self, key: &Key, failure: Failure) {
        self.0
            .retain(|it| it.0 != *key || failure != Failure::GaveUp);
    }
}

impl OpenWallet {
    /// Returns once this device has put back all that it can.
    pub(super) async fn outlast_safeguards(&self) -> Result<(), Error> {
        let is_due = |it: &mut Driver| {
            Ok(it.wallet.tip().is_some() && !it.wallet.lost_safeguards().is_empty())
        };
        if !self.with(is_due).await.unwrap_or(false) {
            return Ok(());
        }
        self.sync().await?;
        let next = |driver: &mut Driver| {
            let (key, now) = (driver.restore_a_safeguard()?, driver.now());
            Ok(key.map(|key| vec![driver.wait_for(now, key)]))
        };
        while let Some(placed) = self.with(next).await? {
            only_outcome(placed).await?;
        }
        Ok(())
    }
}

impl Driver {
    /// Call it when the wallet has read the account. Gives the key of the order that is under way.
    pub(super) fn restore_a_safeguard(&mut self) -> Result<Option<Key>, Error> {
        let lost = self.wallet.lost_safeguards();
        if lost.is_empty() || self.wallet.check_can_sign().is_err() {
            return Ok(None);
        }
        // The owner's own order comes first, and may leave nothing to do.
        let governs = |it: &&Order| matches!(it.action, Action::Govern(_) | Action::Rotate);
        if let Some(order) = self.wallet.unfinished().find(governs) {
            return Ok(Some(order.key.clone()));
        }
        let tried = &self.tried_safeguards.0;
        let Some(action) = lost
            .into_iter()
            .find(|it| tried.iter().all(|(_, tried)| tried != it))
        else {
            return Ok(None);
        };
        let (key, patience) = match action {
            Action::Rotate => (self.wallet.prepare_lost_rotation(), ROTATION_PATIENCE),
            _ => (Some(Key::random()), self.give_up_after),
        };
        let Some(key) = key else {
            return Ok(None);
        };
        if self.store.book().fate(&key)?.is_some() {
            return Ok(None);
        }
        self.tried_safeguards.0.push((key.clone(), action.clone()));
        let order = Order {
            key: key.clone(),
            action,
            give_up_at: self.now().saturating_add(patience),
        };
        self.wallet.order(self.handles.headers.keyring(), order)?;
        Ok(Some(key))
    }
}
