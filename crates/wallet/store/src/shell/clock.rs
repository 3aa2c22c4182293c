//! The wallet's own time. It runs through a suspend and across restarts, and never falls.
//!
//! Neither of the system's clocks will do alone: the wall clock can be set back, and the uptime
//! starts again at each boot.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Time, store::disk::uptime};

/// The two clocks drift apart by this much, in microseconds, before one counts as having been set.
const SLACK: u64 = 1_000_000;

/// The uptime gains at most one part in so many, which is twice what a cheap crystal does.
const DRIFT: u64 = 10_000;

/// The system's two clocks at one moment, in microseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SystemClocks {
    wall: u64,
    uptime: u64,
}

impl SystemClocks {
    pub fn now() -> Self {
        Self {
            wall: tally_timing::unix_time().as_micros() as u64,
            uptime: uptime().as_micros() as u64,
        }
    }

    pub fn ago(time: Duration) -> Self {
        let (now, micros) = (Self::now(), time.as_micros() as u64);
        Self {
            wall: now.wall.saturating_sub(micros),
            uptime: now.uptime.saturating_sub(micros),
        }
    }

    /// As the wallet's own time counts it.
    pub fn elapsed(self) -> Duration {
        Clock { time: 0, at: self }.read(Self::now())
    }
}

/// The wallet's time at one reading. The default makes it start at the wall clock's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clock {
    time: u64,
    at: SystemClocks,
}

impl Clock {
    /// How much of the wallet's time since `earlier` may not have passed. Only the uptime proves
    /// that any has, since the wall clock can be set ahead.
    pub fn doubt_since(&self, earlier: Self) -> Duration {
        let running = self.at.uptime.checked_sub(earlier.at.uptime);
        let running = running.unwrap_or(self.at.uptime);
        let counted = self.time - earlier.time;
        Duration::from_micros(counted.saturating_sub(running - running / DRIFT))
    }

    /// Goes on in a new process. False if the wall clock has been set back since, so that nothing
    /// says how long the wallet was closed.
    pub fn resume(&mut self, now: SystemClocks) -> bool {
        let at_least = now.uptime.checked_sub(self.at.uptime);
        let known = now.wall + SLACK >= self.at.wall + at_least.unwrap_or(now.uptime);
        self.time += now.wall.saturating_sub(self.at.wall);
        self.at = now;
        known
    }

    pub fn read(&mut self, now: SystemClocks) -> Time {
        let running = now.uptime.saturating_sub(self.at.uptime);
        let by_wall = now.wall.saturating_sub(self.at.wall);
        // A paused virtual machine's uptime stands still too.
        let jumped = by_wall > running + SLACK;
        self.time += if jumped { by_wall } else { running };
        self.at = now;
        Time::from_micros(self.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, OpenWallet, Progress, Seed, Store, store::tests::network};

    const HOUR: u64 = 3600;
    const START: u64 = 1_000_000;

    fn at(wall: u64, uptime: u64) -> SystemClocks {
        SystemClocks {
            wall: wall * 1_000_000,
            uptime: uptime * 1_000_000,
        }
    }

    fn started() -> Clock {
        let mut clock = Clock::default();
        assert!(clock.resume(at(START, 100)));
        clock
    }

    #[test]
    fn it_runs_through_a_suspend_and_is_never_set_back() {
        for (wall, uptime, passed) in [
            (START + 8 * HOUR, 100 + 8 * HOUR, 8 * HOUR),
            (START + 8 * HOUR, 101, 8 * HOUR),
            (START - HOUR, 130, 30),
        ] {
            let time = started().read(at(wall, uptime));
            assert_eq!(time.as_secs(), START + passed);
        }
    }

    #[test]
    fn only_the_uptime_proves_that_time_has_passed() {
        for (wall, uptime, doubted) in [
            (START + HOUR, 100 + HOUR, 0),
            (START + HOUR, 130, HOUR - 30),
            (START + HOUR, 20, HOUR - 20),
            (START + 100_000, 100 + 100_000, 10),
        ] {
            let mut clock = started();
            clock.resume(at(wall, uptime));
            assert_eq!(clock.doubt_since(started()).as_secs(), doubted);
        }
    }

    #[test]
    fn a_wall_clock_that_was_set_ahead_does_not_move_the_guess_of_the_chain_clock() {
        let (dir, network) = (tempfile::tempdir().unwrap(), network());
        let (path, seed) = (dir.path().join("wallet"), Seed::from_bytes([1; 32]));
        OpenWallet::create(&path, &network, &seed, None).unwrap();
        let mut store = Store::open(&path, None).unwrap();
        let mut closed = SystemClocks::now();
        closed.wall -= 24 * HOUR * 1_000_000;
        store.memory.clock = Clock {
            time: 0,
            at: closed,
        };
        let progress = Progress {
            clock_offset_ms: Some(0),
            ..Progress::default()
        };
        store.apply(&[Change::Progress(progress)]).unwrap();
        drop(store);
        // The second run starts from what the first has saved.
        for _ in 0..2 {
            let mut store = Store::open(&path, None).unwrap();
            store.resume_clock(SystemClocks::now());
            let offset_ms = store.load().unwrap().progress.clock_offset_ms.unwrap();
            let guess_ms = store.memory.clock.time as i64 / 1000 + offset_ms;
            let passed_ms = (SystemClocks::now().uptime - closed.uptime) as i64 / 1000;
            assert!((-10..=passed_ms + 10).contains(&guess_ms), "{guess_ms}");
            store.apply(&[]).unwrap();
        }
    }

    #[test]
    fn a_wall_clock_that_was_set_back_leaves_the_time_closed_unknown() {
        assert!(started().resume(at(START + 30, 130)));
        assert!(started().resume(at(START + HOUR, 20)), "after a reboot");
        assert!(!started().resume(at(START - HOUR, 130)));
        assert!(!started().resume(at(START + 5, 100 + HOUR)));
        assert!(!started().resume(at(START + 5, 20)), "after a reboot");
    }
}
