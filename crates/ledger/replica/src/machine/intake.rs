//! Gathers committed entries into blocks, and hands those to the ledger as it has room. A ledger that
//! keeps up is given the open block's entries too.

use std::{collections::VecDeque, fmt::Display, time::Duration};

use tally_consensus::{Location, Position};
use tally_protocol::Entry;

use super::{ClosedBlock, Output, Replica};
use crate::rules::Gathering;

/// Blocks that may be with the ledger, or await their attestations or the archive. Each holds its
/// entries, and the tip must stay fresh behind them.
const MAX_UNPUBLISHED_BLOCKS: u64 = 8;
/// Closed blocks that may wait here beyond those. Later ones wait in the log.
const MAX_WAITING_BLOCKS: usize = 2;
/// Fewer transactions wait for more, or for the close. They take a millisecond or two, and each step
/// hashes the tops of the trees again.
pub const LEAST_STEP: usize = 512;
/// For the same reason, a block as large as the last takes at most this many steps.
const MOST_STEPS: usize = 8;

#[derive(Default)]
pub struct Intake {
    /// The last entry that the log has delivered.
    taken: Option<Position>,
    gathering: Gathering,
    /// The open block's transactions that the ledger has not been given.
    unprepared: usize,
    /// The transactions of the last block.
    last_size: usize,
    waiting: VecDeque<ClosedBlock>,
    /// The height of the last block that went to the ledger.
    handed_out: u64,
}

impl Intake {
    pub fn new(height: u64) -> Self {
        Self {
            handed_out: height,
            ..Self::default()
        }
    }
}

impl Replica {
    /// Takes the log's next entry, as [`Self::take_checked`] or a verifier gave it.
    pub fn handle_committed(
        &mut self,
        now: Duration,
        position: Position,
        location: Location,
        entry: Result<Entry, impl Display>,
    ) {
        self.intake.taken = Some(position);
        let entry = match entry {
            Ok(entry) => entry,
            // Every replica leaves out the same entry, so blocks go on.
            Err(error) => {
                return self.raise_alarm(format!(
                    "a leader ordered a bad entry as {position}, which is left out: {error}"
                ));
            }
        };
        self.intake.unprepared += entry.intents().len();
        if let Some(block) = self.intake.gathering.take(entry, location) {
            self.intake.unprepared = 0;
            self.intake.last_size = block.entries.iter().map(|it| it.intents().len()).sum();
            let bytes = block.locations.iter().map(Location::length).sum();
            (self.copying).handle_close(now, bytes, self.keyring.shortest_interval());
            self.intake.waiting.push_back(ClosedBlock {
                entries: block.entries,
                locations: block.locations,
                source: block.source,
                close: block.close,
                position,
                seen_at: now,
            });
        }
    }

    /// A peer's checkpoint replaces all that the ledger has not been given yet.
    pub fn handle_installing(&mut self) {
        self.intake = Intake::new(self.intake.handed_out);
    }

    /// Whether the log may deliver another entry.
    pub fn has_room(&self) -> bool {
        self.intake.waiting.len() < MAX_WAITING_BLOCKS
    }

    /// Whether the ledger has applied every close that the log has delivered.
    pub fn is_settled(&self) -> bool {
        self.intake.waiting.is_empty() && self.intake.handed_out == self.timeline.height()
    }

    pub(super) fn has_settled(&self, position: Option<Position>) -> bool {
        self.intake.taken >= position && self.is_settled()
    }

    pub(super) fn hand_out_blocks(&mut self) {
        let done = self.height().max(self.attesting.passed_over);
        while self.intake.handed_out < done + MAX_UNPUBLISHED_BLOCKS
            && let Some(block) = self.intake.waiting.pop_front()
        {
            self.intake.handed_out += 1;
            self.outputs.push_back(Output::Apply(block));
        }
        let step = self.least_step.max(self.intake.last_size / MOST_STEPS);
        if self.intake.unprepared >= step && self.is_settled() {
            self.intake.unprepared = 0;
            let entries = self.intake.gathering.entries().to_vec();
            self.outputs.push_back(Output::Prepare(entries));
        }
    }
}
