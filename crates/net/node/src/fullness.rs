//! How much of each of its limits this process uses. `tally status`, the live page and the alerts all
//! show these figures. See `journal/how-full.md`.

mod cpu;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    path::PathBuf,
    sync::{Arc, LazyLock, Weak},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{places::Places, status};

const PERIOD: Duration = Duration::from_secs(1);
/// A figure is the mean of this many periods, so that a checkpoint or a burst raises no warning.
const PERIODS: usize = 10;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, derive_more::Display,
)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum Limit {
    /// The slots of the provers that serve a dispatcher.
    Slots,
    /// The cores that the process may use, less what other programs take of them.
    Cores,
    /// The time of the [home thread](crate::threads), at work or waiting for a core.
    Thread,
    /// The time of the one thread that judges blocks.
    Judging,
    /// The places of the fullest port.
    Connections,
    /// The bytes of the data's disk.
    Disk,
    /// One that only a later release knows.
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub limit: Limit,
    pub used: f64,
    pub size: f64,
}

impl Usage {
    pub fn new(limit: Limit, used: f64, size: f64) -> Self {
        let used = used.min(size);
        Self { limit, used, size }
    }

    /// From 0 to 1.
    pub fn share(&self) -> f64 {
        match self.size > 0.0 {
            true => self.used / self.size,
            false => 0.0,
        }
    }
}

#[derive(Default)]
struct Meters {
    /// The latest periods of each limit, newest first.
    periods: BTreeMap<Limit, VecDeque<Usage>>,
    /// In this period: the sums of the busy slots and of all slots, and the number of looks.
    slots: Option<[f64; 3]>,
    /// In this period.
    judging: Option<Duration>,
    ports: Vec<Weak<Places>>,
    disk: Option<Usage>,
}

static METERS: LazyLock<Mutex<Meters>> = LazyLock::new(Mutex::default);

impl Meters {
    fn end_period(&mut self, length: Duration, cpu: impl IntoIterator<Item = Usage>) {
        let slots = (self.slots.take())
            .map(|[busy, all, looks]| Usage::new(Limit::Slots, busy / looks, all / looks));
        // A block that takes longer than a period also fills the following ones.
        let judging = self.judging.as_mut().map(|left| {
            let spent = length.min(*left);
            *left -= spent;
            Usage::new(Limit::Judging, spent.div_duration_f64(length), 1.0)
        });
        for usage in cpu.into_iter().chain(slots).chain(judging) {
            let periods = self.periods.entry(usage.limit).or_default();
            periods.truncate(PERIODS - 1);
            periods.push_front(usage);
        }
    }

    /// The periods before the first count as idle.
    fn usages(&self) -> Vec<Usage> {
        let means = self.periods.iter().map(|(&limit, periods)| {
            let used = periods.iter().map(|it| it.used).sum::<f64>() / PERIODS as f64;
            let size = periods.iter().map(|it| it.size).sum::<f64>() / periods.len() as f64;
            Usage::new(limit, used, size)
        });
        let ports = self.ports.iter().filter_map(Weak::upgrade).map(|it| {
            let used = it.capacity - it.free();
            Usage::new(Limit::Connections, used as f64, it.capacity as f64)
        });
        let fullest_port = ports.max_by(|a, b| a.share().total_cmp(&b.share()));
        means.chain(fullest_port).chain(self.disk).collect()
    }
}

/// Call it at even intervals.
pub fn note_slots(busy: u32, all: u32) {
    let mut meters = METERS.lock();
    let [busy_sum, all_sum, looks] = meters.slots.unwrap_or_default();
    meters.slots = Some([
        busy_sum + f64::from(busy),
        all_sum + f64::from(all),
        looks + 1.0,
    ]);
}

/// Does `work`, and counts its time as [`Limit::Judging`].
pub fn judging<T>(work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    *METERS.lock().judging.get_or_insert_default() += began.elapsed();
    result
}

pub(crate) fn watch_port(places: &Arc<Places>) {
    let ports = &mut METERS.lock().ports;
    ports.retain(|it| it.strong_count() > 0);
    ports.push(Arc::downgrade(places));
}

pub(crate) fn current() -> Vec<Usage> {
    METERS.lock().usages()
}

/// Measures for as long as the process lasts, on a thread that no overload of the others holds up.
pub fn start(data: Option<PathBuf>) -> io::Result<()> {
    let measure = move || {
        let (mut before, mut began, mut has_served) = (cpu::Sample::read(), Instant::now(), false);
        loop {
            let disk = data.as_ref().and_then(|it| rustix::fs::statvfs(it).ok());
            METERS.lock().disk = disk.as_ref().map(disk_usage);
            thread::sleep(PERIOD);
            let (sample, length) = (cpu::Sample::read(), began.elapsed());
            let cpu = (sample.as_ref().zip(before.as_ref())).map(|(a, b)| a.since(b, length));
            (before, began) = (sample, began + length);
            // A node that starts works as fast as it can, whatever the load.
            has_served = has_served || status::current().ready;
            let mut meters = METERS.lock();
            match has_served {
                true => meters.end_period(length, cpu.into_iter().flatten()),
                false => (meters.slots, meters.judging) = (None, None),
            }
        }
    };
    let thread = thread::Builder::new().name("fullness".to_owned());
    thread.spawn(measure).map(drop)
}

/// A file system with no limit may claim any size.
fn disk_usage(disk: &rustix::fs::StatVfs) -> Usage {
    let [free, size] = [disk.f_bavail, disk.f_blocks].map(|it| it as f64 * disk.f_frsize as f64);
    Usage::new(Limit::Disk, size - free, size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_block_counts_for_all_its_time_and_is_forgotten_after_ten_periods() {
        let mut meters = Meters {
            judging: Some(3 * PERIOD),
            ..Meters::default()
        };
        let percents = [(); 13].map(|()| {
            meters.end_period(PERIOD, []);
            (100.0 * meters.usages()[0].share()).round() as u32
        });
        assert_eq!(
            percents,
            [10, 20, 30, 30, 30, 30, 30, 30, 30, 30, 20, 10, 0]
        );
    }

    #[test]
    fn a_disk_of_any_size_is_shown() {
        let mut disk = rustix::fs::statvfs(".").unwrap();
        (disk.f_bavail, disk.f_blocks, disk.f_frsize) = (u64::MAX / 4, u64::MAX, 4096);
        assert_eq!(disk_usage(&disk).share(), 0.75);
    }
}
