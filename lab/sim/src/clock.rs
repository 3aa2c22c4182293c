//! Holds the chain clock against true time, which only a simulation knows.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use tally_protocol::Header;

use crate::setting::Time;

/// A leader counts from a block that it saw while its tip was fresh, and so may leave out that long.
const MOST_LEFT_OUT: Duration = Duration::from_secs(2);
/// Replicas read their clocks in whole milliseconds, and each restart may round up.
const ROUNDING: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct TrueClock {
    /// When each entry was put in the log, by its index.
    proposed_at: HashMap<u64, Time>,
    pub leaps: u32,
    /// How far the measured time was behind true time: the most so far, and the least since the last leap.
    most_lag: Duration,
    least_lag: Option<Duration>,
    /// No leap has been needed until some machine restarts.
    pub reboots: u32,
}

impl TrueClock {
    pub fn proposed(&mut self, now: Time, index: u64) {
        self.proposed_at.insert(index, now);
    }

    /// Takes each block once, with the index of its close. Returns whether it leaps.
    pub fn check(&mut self, header: &Header, index: u64) -> Result<bool> {
        let (clock, height) = (header.clock(), header.height);
        let closed_at = self.proposed_at[&index] + ROUNDING;
        ensure!(
            clock.measured() <= closed_at,
            "P5: block {height} counts time that has not passed"
        );
        let lag = closed_at - clock.measured();
        let leaps = std::mem::replace(&mut self.leaps, clock.leaps()) < clock.leaps();
        ensure!(
            !leaps || self.reboots > 0,
            "block {height} leaps though every machine has stayed up"
        );
        let least_lag = self
            .least_lag
            .filter(|_| !leaps)
            .map_or(lag, |it| it.min(lag));
        (self.least_lag, self.most_lag) = (Some(least_lag), self.most_lag.max(lag));
        ensure!(
            lag <= least_lag + MOST_LEFT_OUT,
            "P5: block {height} leaves out {:?} with no leap, so a payment could commit late",
            lag - least_lag
        );
        ensure!(
            lag + MOST_LEFT_OUT >= self.most_lag,
            "block {height} counts {:?} that was left out, so a window could end early",
            self.most_lag - lag
        );
        Ok(leaps)
    }
}
