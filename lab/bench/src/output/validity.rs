//! Whether the generator kept its schedule, so that the run measures something.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::{
    record::{LATE_TAP_MS, Record, Tardiness, WalletSecond},
    workload::Ms,
};

const WINDOW_S: usize = 10;
/// By the rule of seconds, the generator may be later than this in 1% of them.
const LATE_SECOND_MS: Ms = 100;
/// By the rule of taps, fewer than these may be late in each window.
const LATE_TAP_SHARE: f64 = 0.005;

#[derive(Debug, Clone, Serialize)]
pub struct Validity {
    /// By the rule of seconds on one machine. On many, one of them is late in nearly every second, so
    /// the rule of taps holds.
    pub valid: bool,
    pub valid_by_seconds: bool,
    pub valid_by_taps: bool,
    pub late_seconds: usize,
    /// For each 10 s of the schedule.
    pub late_tap_shares: Vec<f64>,
    pub late_real_tap_shares: Vec<f64>,
    /// Of what the bulk's phones did about answers and timeouts, which gives way to taps.
    pub late_reaction_shares: Vec<f64>,
    /// Of phones' claims and extra reads, over the whole run.
    pub late_chore_share: f64,
    /// Times that a phone could have no socket, and so did less than a real one would.
    pub socket_shortages: u32,
    parts: u32,
}

fn share(all: impl Iterator<Item = Tardiness>) -> f64 {
    let [late, count] = all.fold([0.0; 2], |[late, count], it| {
        [late + f64::from(it.late), count + f64::from(it.count)]
    });
    late / count.max(1.0)
}

fn worst(shares: &[f64]) -> f64 {
    shares.iter().copied().fold(0.0, f64::max)
}

impl Validity {
    pub(super) fn new(record: &Record, schedule_end: Ms, run_end: Ms) -> Self {
        let first = |end: Ms| {
            let seconds = &record.evidence.seconds;
            &seconds[..seconds.len().min(end.div_ceil(1000).max(1) as usize)]
        };
        let is_late = |it: &&WalletSecond| it.late_ms.iter().any(|&ms| ms > LATE_SECOND_MS);
        let late_seconds = first(run_end).iter().filter(is_late).count();
        let shares = |taps: fn(&WalletSecond) -> Tardiness| {
            let windows = first(schedule_end).chunks(WINDOW_S);
            Vec::from_iter(windows.map(|it| share(it.iter().map(taps))))
        };
        let (all, real) = (
            shares(|it| it.real_taps + it.bulk_taps),
            shares(|it| it.real_taps),
        );
        let valid_by_seconds = late_seconds * 100 <= run_end.div_ceil(1000).max(1) as usize;
        let valid_by_taps = worst(&all).max(worst(&real)) < LATE_TAP_SHARE;
        let kept_up = match record.parts {
            ..=1 => valid_by_seconds,
            _ => valid_by_taps,
        };
        Self {
            valid: kept_up && record.evidence.socket_shortages == 0,
            valid_by_seconds,
            valid_by_taps,
            late_seconds,
            late_tap_shares: all,
            late_real_tap_shares: real,
            late_reaction_shares: shares(|it| it.reactions),
            late_chore_share: share(first(run_end).iter().map(|it| it.chores)),
            socket_shortages: record.evidence.socket_shortages,
            parts: record.parts,
        }
    }

    /// Why the run measures nothing.
    pub fn flaw(&self) -> Option<String> {
        (!self.valid).then(|| match (self.socket_shortages, self.parts) {
            (times @ 1.., _) => {
                format!("the generator had no socket for a phone {times} times: raise `ulimit -n`")
            }
            (_, ..=1) => format!(
                "the generator was over {LATE_SECOND_MS} ms late in {} of its seconds",
                self.late_seconds
            ),
            _ => format!(
                "in their worst {WINDOW_S} s, {:.2}% of all taps and {:.2}% of the real wallets' were over {LATE_TAP_MS} ms late",
                100.0 * worst(&self.late_tap_shares),
                100.0 * worst(&self.late_real_tap_shares),
            ),
        })
    }
}

impl Display for Validity {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "% of taps over {LATE_TAP_MS} ms late, by {WINDOW_S} s:")?;
        for share in &self.late_tap_shares {
            write!(f, " {:.2}", 100.0 * share)?;
        }
        let verdict = |is_valid| if is_valid { "valid" } else { "invalid" };
        writeln!(
            f,
            "; real wallets' at worst {:.2}; the bulk's reactions at worst {:.2}; claims and reads {:.2}\n\
             {} by the rule of taps; {} by the rule of seconds, with {} late",
            100.0 * worst(&self.late_real_tap_shares),
            100.0 * worst(&self.late_reaction_shares),
            100.0 * self.late_chore_share,
            verdict(self.valid_by_taps),
            verdict(self.valid_by_seconds),
            self.late_seconds,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 30 s of 10,000 taps each. In second 12 the generator is 300 ms late, with so many taps.
    fn record(parts: u32, [real, bulk]: [u32; 2]) -> Record {
        let mut record = Record {
            parts,
            ..Record::default()
        };
        for second in 0..30 {
            let second = record.evidence.second(second * 1000);
            (second.real_taps.count, second.bulk_taps.count) = (200, 9800);
        }
        let second = record.evidence.second(12_000);
        (second.real_taps.late, second.bulk_taps.late) = (real, bulk);
        second.late_ms[1] = 300;
        record
    }

    fn judge(record: &Record) -> Validity {
        Validity::new(record, 30_000, 30_000)
    }

    #[test]
    fn a_late_second_spoils_a_run_on_one_machine_and_not_one_on_many() {
        let [one, many] = [1, 20].map(|parts| judge(&record(parts, [9, 490])));
        assert!(!one.valid && many.valid && !many.valid_by_seconds);
        assert_eq!(many.late_tap_shares, [0.0, 0.00499, 0.0]);
    }

    #[test]
    fn one_window_spoils_a_run_with_its_late_taps_or_with_those_of_its_real_wallets() {
        for late in [[0, 500], [10, 0]] {
            let flaw = judge(&record(20, late)).flaw().unwrap();
            assert!(flaw.contains("0.50%"), "{flaw}");
        }
    }

    #[test]
    fn a_phone_without_a_socket_spoils_any_run() {
        let mut record = record(20, [0, 0]);
        record.evidence.socket_shortages = 1;
        assert!(judge(&record).flaw().unwrap().contains("no socket"));
    }
}
