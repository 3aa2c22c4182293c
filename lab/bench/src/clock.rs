//! The run's time: ms from the first moment of the schedule.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};

use crate::workload::Ms;

#[derive(Debug, Clone, Copy)]
pub struct Clock {
    pub start: Instant,
    pub wall_start: SystemTime,
}

impl Clock {
    pub fn starting_at(wall_start: SystemTime) -> Result<Self> {
        let wait = wall_start.duration_since(SystemTime::now());
        let wait = wait.context("the start time passed before the set-up was done")?;
        Ok(Self {
            start: Instant::now() + wait,
            wall_start,
        })
    }

    pub fn start_unix_ms(&self) -> u64 {
        self.wall_start
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_millis() as u64
    }

    pub fn has_started(&self) -> bool {
        Instant::now() >= self.start
    }

    /// 0 until the start.
    pub fn now(&self) -> Ms {
        self.start.elapsed().as_millis() as Ms
    }

    pub fn sleep_until(&self, at: Ms) -> tokio::time::Sleep {
        tokio::time::sleep_until((self.start + Duration::from_millis(at.into())).into())
    }
}
