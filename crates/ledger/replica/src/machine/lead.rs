//! Runs a [`Sequencer`] for as long as this replica leads a log.

use std::{collections::VecDeque, mem, time::Duration};

use bytes::Bytes;
use tally_api::pb::Grant;
use tally_consensus::Position;
use tally_protocol::{Entry, Header};

use super::{Output, Replica};
use crate::{
    lanes::{HEAD, Lane, Logged, Mark},
    rules::{Closer, LOOK_EVERY, NoCredit, Sequencer, StreamId},
};

/// The last term that this replica was elected in. It may lose the lead and regain it in that term.
#[derive(Default)]
pub struct Lead {
    term: u64,
    pub sequencer: Option<Sequencer>,
    /// The entries that the sequencer has taken and the log has not delivered, in the log's order.
    checked: VecDeque<Entry>,
    is_recalling: bool,
    /// Proposals whose outcome is still to come.
    unanswered: usize,
    /// The end of the last one that was stored.
    stored: Option<Position>,
    /// Keeps a log that says it leads and takes nothing from being asked in a tight loop.
    resume_at: Duration,
    /// The last one that the sequencer proposed.
    cut: Vec<u64>,
}

impl Lead {
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.sequencer.as_ref()?.due_at()
    }

    pub fn take(&mut self, now: Duration, stream: StreamId, entry: Entry) -> Result<(), NoCredit> {
        let sequencer = self.sequencer.as_mut().ok_or(NoCredit)?;
        sequencer.handle_entry(now, stream, entry.to_bytes())?;
        self.checked.push_back(entry);
        Ok(())
    }
}

impl Replica {
    /// How a lane's oldest unanswered [`Output::Propose`] of `term` ended: stored up to a position, or not.
    pub fn handle_outcome(
        &mut self,
        now: Duration,
        lane: Lane,
        term: u64,
        stored: Option<Position>,
    ) {
        let lead = &mut self.logs[lane].lead;
        if term != lead.term {
            return;
        }
        lead.unanswered -= 1;
        lead.stored = lead.stored.max(stored);
        match (&mut lead.sequencer, stored) {
            (Some(sequencer), Some(_)) => sequencer.handle_stored(),
            _ => self.stop_leading(now, lane),
        }
        self.tell_positions(now, lane, stored);
    }

    pub(super) fn tell_positions(&mut self, now: Duration, lane: Lane, stored: Option<Position>) {
        if let (1.., Some(sequencer)) = (lane, &mut self.logs[lane].lead.sequencer) {
            sequencer.handle_positions(now, stored, self.intake.braid.placed_in(lane));
        }
    }

    /// Those of the headers that the archive has.
    pub fn handle_recalled(&mut self, term: u64, headers: &[Header]) {
        let lead = &mut self.logs[HEAD].lead;
        if term == lead.term {
            headers
                .iter()
                .for_each(|it| self.timeline.handle_promise(it));
            lead.is_recalling = false;
        }
    }

    /// A log's next entry, if this replica has checked it as leader.
    pub fn take_checked(&mut self, lane: Lane, payload: &Bytes) -> Option<Logged> {
        let is_same = |own: Bytes| std::ptr::eq(&*own, &**payload) || own == payload;
        let checked = &mut self.logs[lane].lead.checked;
        (checked.pop_front_if(|next| is_same(next.to_bytes()))).map(Logged::Entry)
    }

    pub(super) fn sequencers(&mut self) -> impl Iterator<Item = &mut Sequencer> {
        (self.logs.0.iter_mut()).filter_map(|log| log.lead.sequencer.as_mut())
    }

    pub(super) fn start_leading(&mut self, now: Duration, date_ms: u64, lane: Lane) {
        let log = &mut self.logs[lane];
        if !log.status.leading || log.lead.sequencer.is_some() {
            return;
        }
        let term = log.status.term;
        if log.lead.term != term {
            let heights = Vec::from_iter(self.timeline.unknown_promises());
            log.lead = Lead {
                term,
                is_recalling: lane == HEAD && !heights.is_empty(),
                ..Lead::default()
            };
            if log.lead.is_recalling {
                (self.outputs).push_back(Output::RecallHeaders { term, heights });
            }
        }
        // To lead the same term again, it must know which of its closes stand.
        let lead = &self.logs[lane].lead;
        let knows_its_closes =
            lead.unanswered == 0 && (lane != HEAD || self.has_settled(lead.stored));
        if lead.is_recalling || !knows_its_closes || now < lead.resume_at {
            return;
        }
        let majority_ms = self.health.clocks.majority_ms(now, date_ms);
        self.logs[lane].lead.sequencer = match lane {
            HEAD => Closer::new(now, &self.timeline, majority_ms)
                .map(|closer| Sequencer::new(self.index, &self.timeline, closer)),
            _ => Some(Sequencer::of_lane(now, self.index, &self.timeline)),
        };
    }

    pub(super) fn stop_leading(&mut self, now: Duration, lane: Lane) {
        let lead = &mut self.logs[lane].lead;
        if lead.sequencer.take().is_some() {
            lead.checked.clear();
            lead.cut.clear();
            lead.resume_at = now + LOOK_EVERY;
            self.end_taken_streams(lane);
        }
    }

    pub(super) fn sequence(&mut self, now: Duration, date_ms: u64, lane: Lane) {
        let lanes = u32::from(self.lanes() - 1) * u32::from(self.spread.is_on(now));
        let copies = lanes == 0 && self.spread.is_on(now);
        let copy_to = if copies {
            self.members.without(self.index).bits()
        } else {
            0
        };
        let lead = &mut self.logs[lane].lead;
        let Some(sequencer) = &mut lead.sequencer else {
            return;
        };
        let agreed_ms = || (self.health.clocks).agreed_ms(now, date_ms, self.timeline.date_ms());
        if let Some(mut entries) = sequencer.poll_group(now, agreed_ms) {
            // After a loss of blocks, a lane may hold batches of a key that is still to be revoked again.
            let may_cut = self.health.permit.hold.is_none();
            if may_cut && entries.last().is_some_and(|last| Entry::is_close(last)) {
                let cut = self.intake.braid.next_cut();
                if mem::replace(&mut lead.cut, cut.clone()) != cut {
                    entries.insert(entries.len() - 1, Mark::Cut(cut).to_bytes());
                }
            }
            lead.unanswered += 1;
            let term = lead.term;
            (self.outputs).push_back(Output::Propose {
                lane,
                term,
                entries,
            });
        }
        while let Some((stream, grant)) = sequencer.poll_grant(now) {
            (self.outputs).push_back(Output::Grant(
                stream,
                Grant {
                    lanes,
                    copy_to,
                    ..grant
                },
            ));
        }
    }
}
