//! By when a wallet must know what became of a payment.

use std::{collections::HashSet, ops::Range};

use super::{BlockFacts, Fate};
use crate::{
    record::{InflictedFault, Record, Row},
    workload::{Action, Ms, Workload, ms},
};

/// How long a wallet has to learn an outcome once the ledger could tell it.
const GRACE_MS: i64 = 5000;
/// The same for `failed`, after "expired" has come in time. It takes a proof, which gives way to payments.
const FINAL_GRACE_MS: i64 = 60_000;
/// The first grace may count from the end of a pause that a gateway gave, of at most this long.
const LONGEST_PAUSE_MS: i64 = 30_000;
/// A ledger whose next block is this late is down, and no wallet can learn anything from it.
const OUTAGE_MS: i64 = 750;
/// A pool is full with a longer queue than this, which takes it a second. Gateways then tell wallets so.
const FULL_JOBS_A_SLOT: u64 = 5;

pub(super) struct Deadline {
    /// When the ledger could first have told the wallet.
    pub start: i64,
    /// For the first answer and the final one, with no overload excused. The first grace runs whatever
    /// the servers do.
    pub by_the_clock: [i64; 2],
    /// The same with outages and overloads excused.
    pub excused: [i64; 2],
}

pub(super) struct Deadlines<'a> {
    give_up_ms: Ms,
    blocks: &'a [BlockFacts],
    /// In order of their starts. They may overlap.
    outages: Vec<Range<i64>>,
    /// Those, and the times when the pool had no room.
    without_voids: Vec<Range<i64>>,
}

impl<'a> Deadlines<'a> {
    pub fn new(workload: &Workload, record: &Record, blocks: &'a [BlockFacts]) -> Self {
        // An outage that never ends excuses nothing.
        let gaps = blocks.array_windows().map(|[before, after]| {
            before.at_ms + i64::from(before.interval_ms) + OUTAGE_MS..after.at_ms
        });
        let outages = gaps.chain(times_without_a_gateway(record));
        let mut outages: Vec<_> = outages.filter(|outage| !outage.is_empty()).collect();
        let mut without_voids = [outages.clone(), times_with_a_full_pool(record)].concat();
        outages.sort_by_key(|outage| outage.start);
        without_voids.sort_by_key(|time| time.start);
        Self {
            give_up_ms: ms(workload.give_up_s.0),
            blocks,
            outages,
            without_voids,
        }
    }

    /// `None` if the payment was never sent, or the chain ends before it can tell.
    pub fn of(&self, row: &Row, fate: &Fate, round_trip_ms: Ms) -> Option<Deadline> {
        let tap = row.tap.filter(|_| row.attempts > 0)?;
        let decided = if fate.commits > 0 {
            self.blocks.get(fate.height as usize)?.at_ms
        } else {
            let past = (self.blocks).partition_point(|block| block.clock_ms <= row.deadline);
            // Until it gives up, the wallet may make another attempt.
            (self.blocks.get(past)?.at_ms).max((tap + self.give_up_ms).into())
        };
        let start = decided.max(row.dropped_until.unwrap_or(0).into()) + i64::from(round_trip_ms);
        // A pause that came when the wallet was already late excuses nothing.
        let pause = row
            .pause
            .map(|(from, until)| (i64::from(from), i64::from(until)));
        let pause = pause.filter(|(from, _)| *from <= end_of_grace(&self.outages, start, GRACE_MS));
        let pause_end = pause.map_or(start, |(from, until)| until.min(from + LONGEST_PAUSE_MS));
        Some(Deadline {
            start,
            by_the_clock: [
                start + GRACE_MS,
                end_of_grace(&self.outages, start, FINAL_GRACE_MS),
            ],
            excused: [
                end_of_grace(&self.outages, start.max(pause_end), GRACE_MS),
                // A receipt takes no void.
                match fate.commits {
                    0 => end_of_grace(&self.without_voids, start, FINAL_GRACE_MS),
                    _ => end_of_grace(&self.outages, start, FINAL_GRACE_MS),
                },
            ],
        })
    }
}

/// The grace does not run during the `stops`, which are in order of their starts.
fn end_of_grace(stops: &[Range<i64>], start: i64, grace_ms: i64) -> i64 {
    let (mut counted, mut end) = (start, start + grace_ms);
    for stop in stops {
        if stop.start >= end {
            break;
        }
        end += (stop.end - stop.start.max(counted)).max(0);
        counted = counted.max(stop.end);
    }
    end
}

/// The seconds that ended so. A pool with no prover is down, and not full.
fn times_with_a_full_pool(record: &Record) -> Vec<Range<i64>> {
    let mut times = Vec::<Range<i64>>::new();
    for (second, from) in record.servers.iter().zip((0..).step_by(1000)) {
        let room = FULL_JOBS_A_SLOT * u64::from(second.slots_serving);
        if room > 0 && second.queued > room {
            let from_before = times.pop_if(|it| it.end == from).map(|it| it.start);
            times.push(from_before.unwrap_or(from)..from + 1000);
        }
    }
    times
}

/// When faults held every gateway at once. One that only limps is not held.
fn times_without_a_gateway(record: &Record) -> Vec<Range<i64>> {
    let holds = |fault: &&InflictedFault| {
        let holds = matches!(
            fault.action,
            Action::Kill | Action::Pause | Action::Partition
        );
        holds && !fault.gateways.is_empty()
    };
    let faults = || record.faults.iter().filter(holds);
    let end_of = |fault: &InflictedFault| fault.undone_ms.unwrap_or(Ms::MAX);
    let outage_from = |start: Ms| {
        let held = || faults().filter(|it| (it.at_ms..end_of(it)).contains(&start));
        let gateways: HashSet<_> = held().flat_map(|fault| &fault.gateways).collect();
        let end = held().map(end_of).min().filter(|end| *end < Ms::MAX)?;
        (gateways.len() >= record.gateways as usize).then_some(start.into()..end.into())
    };
    let starts = faults().map(|fault| fault.at_ms);
    starts.filter_map(outage_from).collect()
}

#[cfg(test)]
mod tests {
    use tally_protocol::Hash;

    use super::*;
    use crate::record::ServerSecond;

    /// Of a payment that the ledger could tell of at 10 s. The pool has so many slots, and 100 jobs
    /// queued in the seconds that are `full`.
    fn deadline(
        commits: u32,
        pause: Option<(Ms, Ms)>,
        slots: u32,
        full: &[Range<u32>],
    ) -> Deadline {
        let workload = Workload::parse("rate = [[0, 1], [10, 1]]\ngive_up_s = 8", &[]).unwrap();
        let block = |height: u64| BlockFacts {
            hash: Hash::ZERO,
            at_ms: 250 * height as i64,
            clock_ms: 250 * height,
            interval_ms: 250,
            committed: 0,
            pool_committed: 0,
        };
        let second = |at| ServerSecond {
            slots_serving: slots,
            queued: 100 * u64::from(full.iter().any(|it| it.contains(&at))),
            ..ServerSecond::default()
        };
        let record = Record {
            servers: (0..300).map(second).collect(),
            ..Record::default()
        };
        let row = Row {
            tap: Some(0),
            attempts: 1,
            deadline: 9999,
            pause,
            ..Row::default()
        };
        let fate = Fate {
            commits,
            height: 40,
            consumer: None,
        };
        let blocks = Vec::from_iter((0..1200).map(block));
        let deadline = Deadlines::new(&workload, &record, &blocks).of(&row, &fate, 0);
        deadline.unwrap()
    }

    #[test]
    fn the_five_seconds_count_from_the_end_of_a_pause_of_at_most_thirty() {
        for (pause, due) in [
            (None, 15_000),
            (Some((2000, 9000)), 15_000),
            (Some((2000, 27_000)), 32_000),
            (Some((2000, 47_000)), 37_000),
            (Some((15_000, 16_000)), 21_000),
            (Some((15_001, 16_000)), 15_000),
        ] {
            let deadline = deadline(1, pause, 10, &[]);
            assert_eq!(deadline.excused, [due, 70_000], "{pause:?}");
            assert_eq!(deadline.by_the_clock, [15_000, 70_000]);
        }
    }

    #[test]
    fn the_sixty_seconds_run_only_while_the_pool_has_room() {
        for (commits, slots, full, due) in [
            (0, 10, [0..5, 70..200], 70_000),
            (0, 10, [0..40, 0..0], 100_000),
            (0, 10, [0..40, 50..60], 110_000),
            (0, 19, [0..40, 0..0], 100_000),
            (0, 20, [0..40, 0..0], 70_000),
            (0, 0, [0..40, 0..0], 70_000),
            (1, 10, [0..40, 0..0], 70_000),
        ] {
            let deadline = deadline(commits, None, slots, &full);
            assert_eq!(
                deadline.excused,
                [15_000, due],
                "{commits} {slots} {full:?}"
            );
            assert_eq!(deadline.by_the_clock, [15_000, 70_000]);
        }
    }
}
