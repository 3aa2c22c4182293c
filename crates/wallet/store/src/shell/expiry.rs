//! Keeps a device whose date is behind from paying a request that has expired.

use std::time::Duration;

use tally_runtime::{sleep, timeout};
use tally_timing::{RETRY_PAUSE, unix_time};

use super::{OpenWallet, Terms, driver::Driver};
use crate::{Action, Error, Fate, Key};

impl OpenWallet {
    /// The terms, with their expiry on the device's clock. Only a block's date shows that this is
    /// slow, so a wallet that has seen none since it was opened asks for one.
    pub(super) async fn on_own_clock(
        &self,
        mut terms: Terms,
        orders: &[(Key, Action)],
    ) -> Result<Terms, Error> {
        let (Some(expires), Some((key, _))) = (&mut terms.expires, orders.first()) else {
            return Ok(terms);
        };
        let key = key.clone();
        let (date, patience) = self.with(|it| Ok((it.ledger_date(), it.patience))).await?;
        let ask = async {
            loop {
                match self.ledger().tip().await {
                    Ok(tip) => break Duration::from_millis(tip.time_ms),
                    Err(_) => sleep(RETRY_PAUSE / 8).await,
                }
            }
        };
        let date = match date {
            None => timeout(patience, ask).await.ok(),
            known => known,
        };
        let Some(date) = date else {
            // A repeat of a payment that is made does not depend on the date.
            return self.read(move |book| match book.fate(&key)? {
                Some(Fate::Committed(_)) => Ok(terms),
                _ => Err(Error::Unknown(key, "the network does not answer, and only it can tell whether the request has expired".to_owned())),
            }).await;
        };
        *expires = expires.saturating_sub(lag_s(unix_time(), date));
        Ok(terms)
    }
}

impl Driver {
    /// That of the newest block that it has seen, and the time that has surely passed since.
    fn ledger_date(&mut self) -> Option<Duration> {
        let (now_ms, progress) = (self.now().as_millis() as u64, self.wallet.progress());
        let clock_ms = now_ms.saturating_add_signed(progress.clock_offset_ms?);
        let since_ms = clock_ms.saturating_sub(progress.seen_clock_ms);
        let date_ms = self.wallet.tip()?.time_ms.saturating_add(since_ms);
        Some(Duration::from_millis(date_ms))
    }
}

/// How far the device's date is behind `date`. It is rounded up, since a shop calls a request
/// expired by the first block that is dated past the expiry.
fn lag_s(device: Duration, date: Duration) -> u64 {
    date.saturating_sub(device).as_millis().div_ceil(1000) as u64
}

#[test]
fn any_lag_moves_an_expiry_by_at_least_as_much() {
    let at = Duration::from_millis;
    let devices = [
        400_000, 3_969_500, 3_998_000, 3_999_999, 4_000_000, 9_000_000,
    ];
    let lags = devices.map(|device| lag_s(at(device), at(4_000_000)));
    assert_eq!(lags, [3600, 31, 2, 1, 0, 0]);
}
