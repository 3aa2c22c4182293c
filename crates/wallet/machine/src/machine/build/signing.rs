//! Who signs the wallet's attempts, if anyone.

use crate::{OrderError, ViewKey, Wallet};

impl Wallet {
    pub fn view_key(&self) -> ViewKey {
        self.core.keys.view_key(self.core.progress.generation)
    }

    /// If this fails, the caller must ask for no order, claim, reclaim or void.
    pub fn check_can_sign(&self) -> Result<(), OrderError> {
        match self.core.keys.can_sign() {
            true => Ok(()),
            false => Err(OrderError::ViewOnly),
        }
    }
}
