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
/// A ledger whose next block is this late is down, and no wallet can learn anything from it.
const OUTAGE_MS: i64 = 750;

pub(super) struct Deadline {
    /// When the ledger could first have told the wallet.
    pub start: i64,
    /// With a grace that runs whatever the servers do.
    pub by_the_clock: i64,
    pub outages_excused: i64,
    pub final_answer: i64,
}

pub(super) struct Deadlines<'a> {
    give_up_ms: Ms,
    blocks: &'a [BlockFacts],
    /// In order of their starts. They may overlap.
    outages: Vec<Range<i64>>,
}

impl<'a> Deadlines<'a> {
    pub fn new(workload: &Workload, record: &Record, blocks: &'a [BlockFacts]) -> Self {
        // An outage that never ends excuses nothing.
        let gaps = blocks.array_windows().map(|[before, after]| {
            before.at_ms + i64::from(before.interval_ms) + OUTAGE_MS..after.at_ms
        });
        let outages = gaps.chain(times_without_a_gateway(record));
        let mut outages: Vec<_> = outages.filter(|outage| !outage.is_empty()).collect();
        outages.sort_by_key(|outage| outage.start);
        Self {
            give_up_ms: ms(workload.give_up_s.0),
            blocks,
            outages,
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
        Some(Deadline {
            start,
            by_the_clock: start + GRACE_MS,
            outages_excused: self.end_of_grace(start, GRACE_MS),
            final_answer: self.end_of_grace(start, FINAL_GRACE_MS),
        })
    }

    /// The grace does not run during an outage.
    fn end_of_grace(&self, start: i64, grace_ms: i64) -> i64 {
        let (mut counted, mut end) = (start, start + grace_ms);
        for outage in &self.outages {
            if outage.start >= end {
                break;
            }
            end += (outage.end - outage.start.max(counted)).max(0);
            counted = counted.max(outage.end);
        }
        end
    }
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
