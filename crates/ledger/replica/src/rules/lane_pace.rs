//! What a lane's leader knows of the blocks, which another replica closes.

use std::{collections::VecDeque, time::Duration};

use tally_consensus::Position;

use super::{MAX_UNPROVED_BLOCKS, StreamId};

#[derive(Debug)]
pub struct LanePace {
    /// When the last close was seen, and for how long the next block stays open.
    closed_at: Duration,
    interval: Duration,
    closes: usize,
    /// Oldest first. The first `stored` of them have their positions.
    unplaced: VecDeque<Group>,
    stored: usize,
    /// What the last one took to be stored.
    commit_delay: Duration,
}

#[derive(Debug)]
struct Group {
    senders: Vec<StreamId>,
    proposed_at: Duration,
    closes_before: usize,
    end: Option<Position>,
}

impl LanePace {
    pub fn new(now: Duration, interval: Duration) -> Self {
        Self {
            closed_at: now,
            interval,
            closes: 0,
            unplaced: VecDeque::new(),
            stored: 0,
            commit_delay: Duration::ZERO,
        }
    }

    pub fn handle_proposed(&mut self, now: Duration, senders: Vec<StreamId>) {
        self.unplaced.push_back(Group {
            senders,
            proposed_at: now,
            closes_before: self.closes,
            end: None,
        });
    }

    pub fn handle_stored(&mut self, now: Duration, end: Position) {
        if let Some(group) = self.unplaced.get_mut(self.stored) {
            (group.end, self.commit_delay) = (Some(end), now - group.proposed_at);
            self.stored += 1;
        }
    }

    /// The sender of each entry of the next group, if the cuts have come past it.
    pub fn poll_placed(&mut self, placed: Option<Position>) -> Option<Vec<StreamId>> {
        let is_placed = |group: &mut Group| group.end.is_some() && group.end <= placed;
        let group = self.unplaced.pop_front_if(is_placed)?;
        self.stored -= 1;
        Some(group.senders)
    }

    /// Whether the close renews the credits. It does not while an old group has no place, which
    /// bounds both what waits in a lane and what one cut can bring into a block.
    pub fn handle_close(&mut self, now: Duration, interval: Duration) -> bool {
        (self.closed_at, self.interval, self.closes) = (now, interval, self.closes + 1);
        let oldest = self.unplaced.front();
        oldest.is_none_or(|group| self.closes <= group.closes_before + MAX_UNPROVED_BLOCKS)
    }

    /// How long this lane takes to store an entry. A block's wait for its proof leaves that out,
    /// since a cut names only what is stored.
    pub fn delay(&self, now: Duration) -> Duration {
        let unstored = self.unplaced.get(self.stored);
        unstored.map_or(self.commit_delay, |it| {
            self.commit_delay.max(now - it.proposed_at)
        })
    }

    /// Until the last moment at which an entry is stored in time for a cut. The close that was seen
    /// took a commit to come, and the entry takes one to get there.
    pub fn open_for(&self, now: Duration) -> Duration {
        let since_last_call = now.saturating_sub(self.closed_at) + 2 * self.commit_delay;
        let into_block = since_last_call.as_micros() % self.interval.as_micros().max(1);
        self.interval - Duration::from_micros(into_block as u64)
    }
}
