//! Gathers committed entries into blocks, and hands those to the ledger as it has room.

use std::{collections::VecDeque, fmt::Display, mem, time::Duration};

use tally_consensus::{Location, Position};
use tally_protocol::{Close, Directive, Entry};

use super::{ClosedBlock, Output, Replica};
use crate::lanes::{Braid, HEAD, Lane, Logged, Mark, Resume, Strand};

/// Blocks that may be with the ledger, or await their attestations or the archive. Each holds its
/// entries, and the tip must stay fresh behind them.
const MAX_UNPUBLISHED_BLOCKS: u64 = 8;
/// Closed blocks that may wait here beyond those. Later ones wait in the log.
const MAX_WAITING_BLOCKS: usize = 2;

pub struct Intake {
    /// The last entry that the head has delivered, or that a checkpoint covers.
    taken: Option<Position>,
    pub braid: Braid<(Entry, Location)>,
    open: Vec<(Entry, Location)>,
    waiting: VecDeque<ClosedBlock>,
    /// The height of the last block that went to the ledger.
    handed_out: u64,
    is_installing: bool,
    /// The chain's last recorded loss, as it stood when a lane last skipped batches that a cut named.
    pub skipped_since_ms: Option<u64>,
}

impl Intake {
    pub fn new(height: u64, resume: Option<&Resume>, lanes: u8) -> Self {
        let mut braid = Braid::new(resume.map_or(&[], |it| &it.placed));
        braid.widen(1 + usize::from(lanes));
        Self {
            taken: resume.map(|it| it.close),
            braid,
            open: Vec::new(),
            waiting: VecDeque::new(),
            handed_out: height,
            is_installing: false,
            skipped_since_ms: None,
        }
    }

    /// One log brought the checkpoint. The others may yet deliver entries that it covers.
    pub fn jump_to(&mut self, height: u64, resume: &Resume) {
        self.braid.jump_to(&resume.placed);
        self.open.clear();
        self.waiting.clear();
        (self.taken, self.handed_out, self.is_installing) = (Some(resume.close), height, false);
    }
}

impl Replica {
    /// Takes a log's next entry, as [`Self::take_checked`] or [`Logged::check`] gave it.
    pub fn handle_committed(
        &mut self,
        now: Duration,
        lane: Lane,
        (position, location): (Position, Location),
        logged: Result<Logged, impl Display>,
    ) {
        let intake = &mut self.intake;
        if lane == HEAD {
            if Some(position) <= intake.taken {
                return;
            }
            intake.taken = Some(position);
        }
        match (lane, logged) {
            (HEAD, Ok(Logged::Entry(Entry::Close(close)))) => {
                self.close_block(now, close, position)
            }
            (HEAD, Ok(Logged::Entry(entry))) => {
                if let Entry::Directive(signed) = &entry
                    && let Directive::Lanes { count } = signed.directive
                {
                    intake.braid.widen(1 + usize::from(count));
                }
                intake.open.push((entry, location));
            }
            (HEAD, Ok(Logged::Mark(Mark::Cut(counts)))) => intake.braid.handle_cut(&counts),
            (1.., Ok(Logged::Entry(batch @ Entry::Batch(_)))) => {
                let strand = Strand::Batch((batch, location), location.length());
                intake.braid.push(lane, position, strand);
            }
            (1.., Ok(Logged::Mark(Mark::Skip(count)))) => {
                if intake.braid.next_cut()[usize::from(lane) - 1] < count {
                    intake.skipped_since_ms = Some(self.timeline.last().restored_ms);
                }
                intake.braid.push(lane, position, Strand::Skip(count));
            }
            // Every replica leaves out the same entry, so blocks go on.
            (_, bad) => {
                if lane != HEAD {
                    intake.braid.push(lane, position, Strand::Void);
                }
                let why = bad.map_or_else(|it| it.to_string(), |_| "it is in the wrong log".into());
                self.raise_alarm(format!(
                    "a leader of lane {lane} ordered a bad entry as {position}, which is left out: {why}"
                ));
            }
        }
        let intake = &mut self.intake;
        (intake.open).extend(std::iter::from_fn(|| intake.braid.poll()));
        self.open_lanes();
        (self.logs.lanes()).for_each(|lane| self.tell_positions(now, lane, None));
    }

    fn close_block(&mut self, now: Duration, close: Close, position: Position) {
        let intake = &mut self.intake;
        let (entries, locations): (_, Vec<_>) = mem::take(&mut intake.open).into_iter().unzip();
        let bytes = locations.iter().map(Location::length).sum();
        (self.spread).handle_close(now, bytes, self.timeline.interval());
        intake.waiting.push_back(ClosedBlock {
            entries,
            locations,
            close,
            resume: Resume {
                close: position,
                placed: intake.braid.placed(),
            },
            seen_at: now,
        });
        let height = intake.handed_out + intake.waiting.len() as u64;
        for log in &mut self.logs.0 {
            if let Some(sequencer) = &mut log.lead.sequencer {
                sequencer.handle_close(now, height, &self.timeline);
            }
        }
    }

    /// A peer's checkpoint is about to replace all that the ledger has not been given yet.
    pub fn handle_installing(&mut self) {
        self.intake.is_installing = true;
    }

    /// Whether a log may deliver another entry.
    pub fn has_room(&self, lane: Lane) -> bool {
        let Intake { waiting, braid, .. } = &self.intake;
        match lane {
            HEAD => waiting.len() < MAX_WAITING_BLOCKS && braid.is_done(),
            lane => braid.has_room(lane),
        }
    }

    /// Whether the ledger has applied every close that the head has delivered.
    pub fn is_settled(&self) -> bool {
        self.intake.waiting.is_empty() && self.intake.handed_out == self.timeline.height()
    }

    pub(super) fn has_settled(&self, position: Option<Position>) -> bool {
        self.intake.taken >= position && self.is_settled()
    }

    pub(super) fn hand_out_blocks(&mut self) {
        while !self.intake.is_installing
            && self.intake.handed_out < self.height() + MAX_UNPUBLISHED_BLOCKS
            && let Some(block) = self.intake.waiting.pop_front()
        {
            self.intake.handed_out += 1;
            self.outputs.push_back(Output::Apply(block));
        }
    }
}
