//! Closing a period of the account's books.

use super::OpenWallet;
use crate::{Closing, Error};

impl OpenWallet {
    /// Moves the payments that were claimed up to the date `to_ms` out of the file, so save their
    /// statement first. Other calls go on meanwhile, and one that was cut off can be repeated.
    /// `delivered` is the cursor of a webhook, which must have had them all.
    pub async fn close_period(&self, to_ms: u64, delivered: Option<u64>) -> Result<Closing, Error> {
        self.sync().await?;
        if self.newest_block().await?.1 <= to_ms {
            return Err(Error::Setup(
                "no block is dated after that time yet".to_owned(),
            ));
        }
        self.sync().await?;
        // Afterwards nothing could tell a hidden note from one that was moved out.
        self.finish_cross_check().await?;
        let (mut closing, mut is_done) = (Closing::default(), false);
        while !is_done {
            let some = self.with(move |driver| {
                Ok((
                    driver.store.close_some(to_ms, delivered, &mut closing)?,
                    closing,
                ))
            });
            (is_done, closing) = some.await?;
        }
        Ok(closing)
    }
}
