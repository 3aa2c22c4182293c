//! Keeps a device whose date is behind from paying a request that has expired.

use std::time::Duration;

use tally_timing::{SLOWEST_ROUND_TRIP, unix_time};

use super::{OpenWallet, Terms, driver::Driver};
use crate::Error;

impl OpenWallet {
    /// The terms, with their expiry on the device's clock. It uses the network only if that clock
    /// seems slow, and then goes by the date of the newest block.
    pub(super) async fn on_own_clock(&self, mut terms: Terms) -> Result<Terms, Error> {
        let lag_behind = |date| lag(unix_time(), date);
        if let Some(expires) = &mut terms.expires
            && lag_behind(self.with(|it| Ok(it.guess_date())).await?).is_some()
        {
            self.catch_up().await?;
            let lag = lag_behind(Duration::from_millis(self.newest_block().await?.1));
            *expires = expires.saturating_sub(lag.unwrap_or_default().as_secs());
        }
        Ok(terms)
    }
}

impl Driver {
    /// The chain clock starts at the genesis's date, and runs at the rate of real time.
    fn guess_date(&mut self) -> Duration {
        let (now_ms, progress) = (self.now().as_millis() as u64, self.wallet.progress());
        let guess_ms = (progress.clock_offset_ms).map_or(0, |it| now_ms.saturating_add_signed(it));
        let start_ms = self.handles.headers.genesis().header().time_ms;
        Duration::from_millis(start_ms.saturating_add(guess_ms.max(progress.seen_clock_ms)))
    }
}

/// How far the device's date is behind `date`, if that is enough to matter.
fn lag(device: Duration, date: Duration) -> Option<Duration> {
    Some(date.saturating_sub(device)).filter(|lag| *lag > SLOWEST_ROUND_TRIP)
}

#[test]
fn only_a_clock_that_is_plainly_slow_moves_an_expiry() {
    let at = Duration::from_secs;
    let lags = [400, 3999, 9000].map(|device| lag(at(device), at(4000)));
    assert_eq!(lags, [Some(at(3600)), None, None]);
}
