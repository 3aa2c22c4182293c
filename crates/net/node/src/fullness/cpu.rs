//! What Linux has counted of this process's time. Other systems give no sample.

use std::{collections::HashMap, ffi::OsString, fs, path::Path, time::Duration};

use super::{Limit, Usage};

/// The unit of the times in `/proc/stat`, on every architecture that Rust supports.
const TICK_S: f64 = 0.01;

/// Times are seconds since some start.
#[derive(Default)]
pub(super) struct Sample {
    used: f64,
    /// The cores that it may run on, and the time in which those did nothing.
    cores: f64,
    idle: f64,
    /// In cores, as a container's limit.
    quota: Option<f64>,
    /// Each thread's time at work or waiting for a core.
    runnable: HashMap<OsString, f64>,
    home: Option<OsString>,
}

fn read(path: impl AsRef<Path>) -> Option<String> {
    fs::read_to_string(path).ok()
}

/// The sum of the two numbers that follow the first `skipped` words.
fn sum_of_two(text: &str, skipped: usize) -> Option<f64> {
    let words = text.split_whitespace().skip(skipped).take(2);
    words.map(|it| it.parse::<f64>().ok()).sum()
}

impl Sample {
    pub fn read() -> Option<Self> {
        let mut sample = Self {
            used: TICK_S * sum_of_two(read("/proc/self/stat")?.rsplit_once(')')?.1, 11)?,
            quota: quota(
                Path::new("/sys/fs/cgroup"),
                &read("/proc/self/cgroup").unwrap_or_default(),
            ),
            ..Self::default()
        };
        let status = read("/proc/self/status")?;
        let allowed = (status.lines()).find_map(|it| it.strip_prefix("Cpus_allowed_list:"))?;
        for line in read("/proc/stat")?.lines() {
            if let Some((core, times)) = line.strip_prefix("cpu").and_then(|it| it.split_once(' '))
                && core.parse().is_ok_and(|core| is_listed(allowed, core))
            {
                sample.cores += 1.0;
                sample.idle += TICK_S * sum_of_two(times, 3)?;
            }
        }
        for thread in fs::read_dir("/proc/self/task").ok()?.flatten() {
            let file = |name| read(thread.path().join(name));
            if let Some(nanos) = file("schedstat").and_then(|it| sum_of_two(&it, 0)) {
                sample.runnable.insert(thread.file_name(), nanos / 1e9);
            }
            // A thread that home starts has its name too, unless it is given another.
            if sample.home.is_none() && file("comm").is_some_and(|it| it == "home\n") {
                sample.home = Some(thread.file_name());
            }
        }
        Some(sample).filter(|it| it.cores > 0.0)
    }

    pub fn since(&self, before: &Self, length: Duration) -> [Usage; 2] {
        let rate = |now: f64, then: f64| (now - then).max(0.0) / length.as_secs_f64();
        let runnable = |id| {
            let time = |sample: &Self| sample.runnable.get(id).copied().unwrap_or(0.0);
            rate(time(self), time(before))
        };
        let (used, idle) = (rate(self.used, before.used), rate(self.idle, before.idle));
        // It can have the idle time. On a busy machine it can also have more for as long as none of
        // its threads is always asking, however long each waits for its turn.
        let busiest = self.runnable.keys().map(runnable).fold(0.0, f64::max);
        let wanted = (self.runnable.keys().map(runnable).sum::<f64>()).min(self.cores * busiest);
        let fair_part = self.cores * if wanted > used { used / wanted } else { 1.0 };
        let most = self.quota.unwrap_or(f64::MAX).min(self.cores);
        [
            Usage::new(Limit::Cores, used, (used + idle).max(fair_part).min(most)),
            Usage::new(Limit::Thread, self.home.as_ref().map_or(0.0, runnable), 1.0),
        ]
    }
}

/// `list` is like `0-3,8`.
fn is_listed(list: &str, core: u32) -> bool {
    list.trim().split(',').any(|range| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        matches!((first.parse(), last.parse()), (Ok(first), Ok(last)) if (first..=last).contains(&core))
    })
}

/// The least of the process's control groups, in either version.
fn quota(root: &Path, memberships: &str) -> Option<f64> {
    let of_group = |group: &Path| {
        let (first, second) = (root.join("cpu").join(group), root.join(group));
        let text = read(second.join("cpu.max")).or_else(|| {
            Some(read(first.join("cpu.cfs_quota_us"))? + &read(first.join("cpu.cfs_period_us"))?)
        })?;
        let mut numbers = text.split_whitespace().map(|it| it.parse::<f64>().ok());
        Some(numbers.next()?? / numbers.next()??).filter(|it| *it > 0.0)
    };
    let groups = memberships.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        (controllers.split(',').any(|it| matches!(it, "" | "cpu"))).then_some(Path::new(path))
    });
    (groups.flat_map(Path::ancestors).filter_map(of_group)).reduce(f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_full_when_the_process_can_get_no_more_of_them() {
        // `runnable` is that of each of four threads.
        for (case, cores, quota, used, idle, runnable, percent) in [
            ("alone", 4.0, None, 1.0, 3.0, 0.25, 25.0),
            ("its own threads wait", 1.0, None, 0.5, 0.5, 0.4, 50.0),
            ("a quota", 32.0, Some(0.5), 0.4, 30.0, 0.1, 80.0),
            ("a neighbour", 4.0, None, 1.5, 0.5, 1.0, 75.0),
            ("starved", 1.0, None, 0.3, 0.0, 1.0, 100.0),
            ("quiet on a full machine", 1.0, None, 0.01, 0.0, 0.05, 5.0),
            ("asleep", 1.0, None, 0.0, 0.0, 0.0, 0.0),
        ] {
            let sample = Sample {
                used,
                cores,
                idle,
                quota,
                runnable: (0..4).map(|it| (it.to_string().into(), runnable)).collect(),
                home: None,
            };
            let [cores, _] = sample.since(&Sample::default(), Duration::from_secs(1));
            assert_eq!((100.0 * cores.share()).round(), percent, "{case}");
        }
    }

    #[test]
    fn the_quota_is_the_least_of_the_groups_above_the_process() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("pod/cpu.max", "50000 100000\n"),
            ("pod/node/cpu.max", "max 100000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/old/cpu.cfs_quota_us", "250000\n"),
            ("cpu/old/cpu.cfs_period_us", "100000\n"),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let of = |memberships| quota(root.path(), memberships);
        assert_eq!(of("0::/pod/node\n"), Some(0.5));
        assert_eq!(of("3:cpuset:/pod\n2:cpu,cpuacct:/old\n"), Some(2.5));
        assert_eq!(of("1:cpu:/\n0::/\n"), None);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn this_process_is_read() {
        assert!(is_listed("\t0-3,8\n", 8) && !is_listed("0-3,8", 4));
        let allowed = std::thread::available_parallelism().unwrap().get();
        assert!(Sample::read().unwrap().cores >= allowed as f64);
    }
}
