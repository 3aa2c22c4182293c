//! Wallets that read an account, and hold no key that signs for it.

use std::path::Path;

use tally_config::ClientFile;

use super::{OpenWallet, Options};
use crate::{Error, ViewKey};

impl OpenWallet {
    /// It catches up first, since a key from before a rotation would be of no use.
    pub async fn view_key(&self) -> Result<ViewKey, Error> {
        self.sync_with(None).await?;
        self.with(|driver| Ok(driver.wallet.view_key())).await
    }

    /// Like [`restore`](Self::restore), but the file can only read.
    pub async fn restore_view(
        path: &Path,
        network: &ClientFile,
        key: &ViewKey,
        options: Options,
    ) -> Result<Self, Error> {
        let keys = key
            .keys(&network.keyring.network())
            .map_err(|why| Error::Setup(why.to_string()))?;
        match Self::restore_with(path, network, &keys, None, options).await {
            Err(Error::LockedOut) => {
                let why = "the account's keys were rotated after this view key was made: export a new one";
                Err(Error::Setup(why.to_owned()))
            }
            restored => restored,
        }
    }
}
