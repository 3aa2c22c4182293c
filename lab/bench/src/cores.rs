//! The cores on which a server may run.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};

/// Linux's limit on one set.
const MAX_CORES: usize = 1024;

/// Written as `taskset -c` takes them, such as `0-3,8`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Cores(Vec<usize>);

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let ends = first.parse::<usize>().ok().zip(last.parse().ok());
            let (first, last) = ends.context("expected cores such as 0-3,8")?;
            ensure!(first <= last && last < MAX_CORES, "{range} names no cores");
            cores.extend(first..=last);
        }
        Ok(Self(cores))
    }
}

#[cfg(target_os = "linux")]
impl Cores {
    /// The first of those that this thread may use.
    pub fn first(count: usize) -> Result<Self> {
        let all = rustix::thread::sched_getaffinity(None)?;
        let cores = (0..MAX_CORES).filter(|&core| all.is_set(core));
        Ok(Self(cores.take(count).collect()))
    }

    /// Those that this thread may use, less the last `spared`. `None` if that leaves under two.
    pub fn all_but(spared: usize) -> Result<Option<Self>> {
        let Self(mut cores) = Self::first(MAX_CORES)?;
        cores.truncate(cores.len().saturating_sub(spared));
        Ok((cores.len() > 1).then_some(Self(cores)))
    }

    /// A process that `start` spawns is confined from its first moment, and sizes its threads to fit.
    pub fn confine<T>(&self, start: impl FnOnce() -> Result<T>) -> Result<T> {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

        let (all, mut some) = (sched_getaffinity(None)?, CpuSet::new());
        self.0.iter().for_each(|&core| some.set(core));
        sched_setaffinity(None, &some).with_context(|| format!("cannot use cores {:?}", self.0))?;
        let started = start();
        sched_setaffinity(None, &all)?;
        started
    }
}

#[cfg(not(target_os = "linux"))]
impl Cores {
    pub fn first(count: usize) -> Result<Self> {
        Ok(Self((0..count).collect()))
    }

    pub fn all_but(_: usize) -> Result<Option<Self>> {
        Ok(None)
    }

    pub fn confine<T>(&self, _: impl FnOnce() -> Result<T>) -> Result<T> {
        anyhow::bail!("choosing a server's cores needs Linux")
    }
}

#[test]
fn cores_are_read_as_taskset_reads_them() {
    assert_eq!(Cores::from_str("0-2,8").unwrap().0, [0, 1, 2, 8]);
    for wrong in ["", "3-1", "a", "1,", "0-99999999999"] {
        assert!(Cores::from_str(wrong).is_err(), "{wrong}");
    }
}
