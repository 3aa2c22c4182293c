//! The operator's date, checked against the replicas' before it goes into a charter or a certificate.

use std::time::Duration;

use anyhow::Result;
use tally_protocol::{Charter, CheckedHeader};
use tally_timing::unix_ms;

use crate::Operator;

const LAG: &str = "date-lag.json";
/// No certificate is asked for with a shorter life.
const DAY: Duration = Duration::from_hours(24);

/// Wallets judge certificates by it, so no one wrong date may decide it.
pub(crate) fn date_of_next_charter(in_force: &Charter, tip: &CheckedHeader) -> u64 {
    let mut dates = [in_force.time_ms, tip.time_ms, unix_ms()];
    dates.sort_unstable();
    dates[1]
}

impl Operator {
    /// Notes by how many whole days this machine's date is behind the replicas'.
    pub(crate) fn note_date_lag(&self, tip: &CheckedHeader) -> Result<()> {
        let lag = Duration::from_millis(tip.time_ms.saturating_sub(unix_ms()));
        let days = (lag.as_secs() / DAY.as_secs()).try_into();
        self.amend_file(LAG, |noted| *noted = days.unwrap_or(u16::MAX))
    }

    /// A certificate must last that much longer, or it could be written already expired.
    pub(crate) fn date_lag(&self) -> Result<Duration> {
        Ok(DAY * self.read_file::<u16>(LAG)?.into())
    }
}
