//! The orders that make holds and end them.

use std::{str::FromStr, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use chrono::{DateTime, Months};
use tally_kernel::{Address, Condition, Hold, MAX_MEMO_BYTES, Note};
use tally_protocol::{AccountId, Hash, NetworkId};

use crate::{Key, OrderError};

/// Ten years of months.
pub const MAX_PERIODS: u16 = 120;
/// A shorter one could be over before its payee has seen it.
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
/// So that a slip of the unit cannot lock money up for decades.
const LONGEST_PERIOD: Duration = Duration::from_hours(366 * 24);

/// Sets money aside, of which the payee may take a part.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
// Leaves out the amount and the memo, so that no log can hold them.
#[debug("Authorisation(to {})", to.account)]
pub struct Authorisation {
    pub to: Address,
    /// The most that the payee can take in each period.
    pub amount: u64,
    pub memo: String,
    pub schedule: Schedule,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Schedule {
    /// One capture, which the payer cannot prevent.
    Firm(Period),
    /// One charge in each of so many periods, until the payer cancels.
    Mandate(Period, u16),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Period {
    Millis(u64),
    /// Of the calendar, in UTC. With months of equal length, a biller that runs on the same day
    /// of each would meet some periods twice and miss others.
    Months(u8),
}

/// What the periods count from, which is when its transaction is built.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    /// In the chain clock's measured time.
    pub clock_ms: u64,
    /// The date then, which fixes the lengths of months.
    pub time_ms: u64,
}

/// Consumes one hold, and gives its sender all but `amount` back. With 0, its payee releases it, or
/// its sender cancels it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Debug)]
#[debug("Capture(of {position})")]
pub struct Capture {
    /// See [`hold_id`].
    pub hold: Hash,
    /// Of the period's note.
    pub position: u64,
    pub amount: u64,
}

impl Capture {
    /// The run of a firm hold's one capture, unless its caller gives a key.
    pub const DEFAULT_RUN: &str = "capture";

    /// The text of the key of the one charge of `hold` in the run `name`.
    pub fn key_in_run(name: &str, hold: &Hash) -> String {
        format!("{name}/{hold:.32}")
    }

    /// Whether under `key` it is a row of a biller's run, which the same command gives again.
    pub fn is_row(&self, key: &Key) -> bool {
        let name = key.as_str().strip_suffix(&Self::key_in_run("", &self.hold));
        name.is_some_and(|it| it != Self::DEFAULT_RUN)
    }
}

/// Names a hold. The periods of a mandate differ only in their times, and so share one.
pub fn hold_id(note: &Note) -> Option<Hash> {
    let mut hold = note.hold()?;
    if hold.is_cancellable {
        (hold.opens_ms, hold.expires_ms) = (0, 0);
    }
    let condition = Condition::Hold(hold);
    Some(
        Note {
            condition,
            ..note.clone()
        }
        .commitment(),
    )
}

impl Authorisation {
    pub(crate) fn check(&self, network: &NetworkId, payer: &AccountId) -> Result<(), OrderError> {
        let (period, count) = self.schedule.parts();
        if self.amount == 0 {
            Err(OrderError::ZeroAmount)
        } else if self.memo.len() > MAX_MEMO_BYTES {
            Err(OrderError::MemoTooLong(self.memo.len()))
        } else if self.to.account == *payer {
            Err(OrderError::HoldForItself)
        } else if !period.is_allowed() {
            Err(OrderError::BadPeriod)
        } else if !(1..=MAX_PERIODS).contains(&count)
            || self.amount.checked_mul(count.into()).is_none()
        {
            Err(OrderError::BadPeriodCount)
        } else {
            Ok(self.to.check_network(network)?)
        }
    }

    /// Of all its periods.
    pub fn total(&self) -> u64 {
        self.amount.saturating_mul(self.schedule.parts().1.into())
    }
}

impl Schedule {
    /// The length of its periods, and their number.
    pub fn parts(self) -> (Period, u16) {
        match self {
            Self::Firm(period) => (period, 1),
            Self::Mandate(period, count) => (period, count),
        }
    }

    /// What its first period lasts at least.
    pub(crate) fn shortest_ms(self) -> u64 {
        match self.parts().0 {
            Period::Millis(ms) => ms,
            Period::Months(months) => u64::from(months) * 28 * 24 * 3_600_000,
        }
    }

    /// One for each period, with no gap between them.
    pub(crate) fn holds(self, start: Start) -> impl Iterator<Item = Hold> {
        let (period, count) = self.parts();
        let after = move |periods| {
            start
                .clock_ms
                .saturating_add(period.times(periods, start.time_ms))
        };
        (0..count).map(move |before| Hold {
            // The first is open under any block that holds it.
            opens_ms: if before == 0 { 0 } else { after(before) },
            expires_ms: after(before + 1),
            is_cancellable: matches!(self, Self::Mandate(..)),
        })
    }
}

impl Period {
    fn is_allowed(self) -> bool {
        match self {
            Self::Millis(ms) => {
                (SHORTEST_PERIOD..=LONGEST_PERIOD).contains(&Duration::from_millis(ms))
            }
            Self::Months(months) => (1..=12).contains(&months),
        }
    }

    /// The milliseconds that `count` of these last, from the date `from_ms`.
    fn times(self, count: u16, from_ms: u64) -> u64 {
        let in_calendar = |months: u8| {
            let from = DateTime::from_timestamp_millis(from_ms.try_into().ok()?)?;
            let to = from.checked_add_months(Months::new(u32::from(months) * u32::from(count)))?;
            (to - from).num_milliseconds().try_into().ok()
        };
        match self {
            Self::Millis(ms) => ms.saturating_mul(count.into()),
            // On a date beyond the calendar, the holds expire at once and their money comes back.
            Self::Months(months) => in_calendar(months).unwrap_or(0),
        }
    }
}

impl From<Duration> for Period {
    fn from(length: Duration) -> Self {
        Self::Millis(length.as_millis().try_into().unwrap_or(u64::MAX))
    }
}

/// A number and one unit, such as `90s`, `3 days` or `1month`. Without the number, it is 1.
impl FromStr for Period {
    type Err = OrderError;

    fn from_str(text: &str) -> Result<Self, OrderError> {
        let text = text.trim();
        let unit = text.trim_start_matches(|it: char| it.is_ascii_digit());
        let count: u64 = match &text[..text.len() - unit.len()] {
            "" => 1,
            digits => digits.parse().or(Err(OrderError::BadPeriod))?,
        };
        let seconds = |each: u64| Self::Millis(count.saturating_mul(each * 1000));
        let months =
            |each: u64| Self::Months(count.saturating_mul(each).try_into().unwrap_or(u8::MAX));
        let period = match unit.trim_start() {
            "s" | "second" | "seconds" => seconds(1),
            "min" | "minute" | "minutes" => seconds(60),
            "h" | "hour" | "hours" => seconds(3600),
            "d" | "day" | "days" => seconds(24 * 3600),
            "week" | "weeks" => seconds(7 * 24 * 3600),
            "month" | "months" => months(1),
            "year" => months(12),
            _ => return Err(OrderError::BadPeriod),
        };
        Some(period)
            .filter(|it| it.is_allowed())
            .ok_or(OrderError::BadPeriod)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn monthly_periods_keep_their_day_through_short_months() {
        let time_ms = DateTime::parse_from_rfc3339("2028-01-31T09:00:00Z")
            .unwrap()
            .timestamp_millis() as u64;
        let holds = Schedule::Mandate(Period::Months(1), 4).holds(Start {
            clock_ms: 0,
            time_ms,
        });
        let days = holds.map(|it| [it.opens_ms, it.expires_ms].map(|ms| ms / 86_400_000));
        assert_eq!(
            Vec::from_iter(days),
            [[0, 29], [29, 60], [60, 90], [90, 121]]
        );
    }

    #[test]
    fn a_period_needs_a_unit_that_cannot_be_misread() {
        assert_eq!("month".parse(), Ok(Period::Months(1)));
        assert_eq!(" 3 days".parse(), Ok(Period::Millis(259_200_000)));
        for text in [
            "",
            "30",
            "1m",
            "0s",
            "13months",
            "367d",
            "-1h",
            "1.5h",
            "99999999999999999999s",
        ] {
            assert_eq!(text.parse::<Period>(), Err(OrderError::BadPeriod), "{text}");
        }
    }
}
