//! By when a wallet must know what became of a payment.

use std::time::Duration;

use tally_protocol::LIFETIME_BLOCKS;

use super::{BlockFacts, Fate};
use crate::{
    record::Row,
    workload::{Ms, Workload, ms},
};

/// How long a wallet has to learn an outcome once its last attempt has expired.
const GRACE_MS: i64 = 5000;
/// A ledger that has missed this many blocks is down, and no wallet can learn anything from it.
const OUTAGE_BLOCKS: i64 = 4;

pub(super) struct Deadline {
    /// With a grace that runs whatever the ledger does.
    pub by_the_clock: i64,
    pub outages_excused: i64,
}

/// `None` if the payment was never sent, or the chain ends before its last attempt expires.
pub(super) fn of(
    workload: &Workload,
    blocks: &[BlockFacts],
    block_interval: Duration,
    row: &Row,
    fate: &Fate,
) -> Option<Deadline> {
    let tap = row.tap.filter(|_| row.attempts > 0)?;
    let next_block = blocks.partition_point(|block| block.at_ms <= row.last_attempt.into());
    let expired = blocks.get(next_block + LIFETIME_BLOCKS as usize - 1)?;
    // One who was told to wait knows where it stands, and may try again until it gives up.
    let waits_until =
        (row.told_to_wait && fate.commits == 0).then(|| tap + ms(workload.give_up_s.0));
    let excused: Ms = row.dropped_until.max(waits_until).unwrap_or(0);
    let start = expired.at_ms.max(excused.into());
    Some(Deadline {
        by_the_clock: start + GRACE_MS,
        outages_excused: end_of_grace(blocks, block_interval, start),
    })
}

/// The grace does not run during an outage. One that never ends excuses nothing.
fn end_of_grace(blocks: &[BlockFacts], block_interval: Duration, start: i64) -> i64 {
    let longest_gap = OUTAGE_BLOCKS * block_interval.as_millis() as i64;
    let sealed = blocks.partition_point(|block| block.at_ms <= start);
    let mut end = start + GRACE_MS;
    for pair in blocks[sealed.saturating_sub(1)..].windows(2) {
        let down_from = start.max(pair[0].at_ms + longest_gap);
        if down_from >= end {
            break;
        }
        end += (pair[1].at_ms - down_from).max(0);
    }
    end
}
