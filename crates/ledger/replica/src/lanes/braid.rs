//! Holds each lane's committed batches until a cut gives them their place.
//!
//! What comes out depends on the logs alone, and not on the order in which they were delivered.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_consensus::Position;

use super::{LAST_LANE, Lane};

/// Of one lane, in memory and not yet cut. More waits in its log, unless a cut needs it.
const MAX_WAITING_BYTES: usize = 64 << 20;

/// How far along a lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    /// What cuts name. It rises by one with each entry but a skip.
    pub count: u64,
    pub position: Option<Position>,
}

/// What a committed entry of a lane turned out to be.
#[derive(Clone, Debug)]
pub enum Strand<T> {
    /// With its length in bytes.
    Batch(T, usize),
    Skip(u64),
    /// Anything else. Every replica leaves it out.
    Void,
}

#[derive(Clone, Debug)]
pub struct Braid<T> {
    /// From lane 1 on.
    lanes: Vec<Waiting<T>>,
}

#[derive(Clone, Debug)]
struct Waiting<T> {
    placed: Reach,
    /// The highest count that any cut has named.
    cut: u64,
    strands: VecDeque<(Reach, Strand<T>)>,
    bytes: usize,
}

impl<T> Waiting<T> {
    fn last(&self) -> Reach {
        self.strands.back().map_or(self.placed, |(reach, _)| *reach)
    }

    fn is_owed(&self) -> bool {
        self.placed.count < self.cut
    }

    fn pop(&mut self) -> Option<Strand<T>> {
        let (reach, strand) = self.strands.pop_front()?;
        self.placed = reach;
        if let Strand::Batch(_, bytes) = strand {
            self.bytes -= bytes;
        }
        Some(strand)
    }
}

impl<T> Braid<T> {
    /// `placed` is what [`placed`](Self::placed) said at the close where the head resumes.
    pub fn new(placed: &[Reach]) -> Self {
        let mut braid = Self { lanes: Vec::new() };
        braid.jump_to(placed);
        braid
    }

    /// The head included.
    pub fn lanes(&self) -> u8 {
        self.lanes.len() as u8 + 1
    }

    /// There are never fewer lanes than before.
    pub fn widen(&mut self, lanes: usize) {
        let others = lanes.clamp(self.lanes().into(), 1 + usize::from(LAST_LANE)) - 1;
        self.lanes.resize_with(others, || Waiting {
            placed: Reach::default(),
            cut: 0,
            strands: VecDeque::new(),
            bytes: 0,
        });
    }

    /// Goes on from a peer's checkpoint, which is at a later close than the head has come to.
    pub fn jump_to(&mut self, placed: &[Reach]) {
        self.widen(placed.len() + 1);
        for (lane, placed) in self.lanes.iter_mut().zip(placed) {
            while (lane.strands.front()).is_some_and(|(at, _)| at.position <= placed.position) {
                lane.pop();
            }
            lane.placed = *placed;
        }
    }

    pub fn has_room(&self, lane: Lane) -> bool {
        let lane = self.lane(lane);
        lane.bytes < MAX_WAITING_BYTES || lane.last().count < lane.cut
    }

    /// Takes a lane's next committed entry, unless a checkpoint has covered it.
    pub fn push(&mut self, lane: Lane, position: Position, strand: Strand<T>) {
        let lane = &mut self.lanes[usize::from(lane) - 1];
        let (last, position) = (lane.last(), Some(position));
        if position <= last.position {
            return;
        }
        let count = match strand {
            Strand::Skip(count) => last.count.max(count),
            Strand::Batch(..) | Strand::Void => last.count.saturating_add(1),
        };
        if let Strand::Batch(_, bytes) = strand {
            lane.bytes += bytes;
        }
        lane.strands.push_back((Reach { count, position }, strand));
    }

    /// Takes a cut from the head, whose next entry must wait until it [`is_done`](Self::is_done).
    pub fn handle_cut(&mut self, counts: &[u64]) {
        self.widen(counts.len() + 1);
        for (lane, count) in self.lanes.iter_mut().zip(counts) {
            lane.cut = lane.cut.max(*count);
        }
    }

    /// The cut's next batch, if it is here. Lanes take their turns in order.
    pub fn poll(&mut self) -> Option<T> {
        loop {
            let lane = self.lanes.iter_mut().find(|lane| lane.is_owed())?;
            if let Strand::Batch(batch, _) = lane.pop()? {
                return Some(batch);
            }
        }
    }

    pub fn is_done(&self) -> bool {
        !self.lanes.iter().any(Waiting::is_owed)
    }

    /// The count that a cut has named, if the lane has not delivered that much.
    pub fn lacks(&self, lane: Lane) -> Option<u64> {
        let lane = self.lane(lane);
        (lane.last().count < lane.cut).then_some(lane.cut)
    }

    /// The cut that takes all that has been delivered here, and is thus committed.
    pub fn next_cut(&self) -> Vec<u64> {
        self.lanes.iter().map(|lane| lane.last().count).collect()
    }

    /// From lane 1 on.
    pub fn placed(&self) -> Vec<Reach> {
        self.lanes.iter().map(|lane| lane.placed).collect()
    }

    pub fn placed_in(&self, lane: Lane) -> Option<Position> {
        self.lane(lane).placed.position
    }

    fn lane(&self, lane: Lane) -> &Waiting<T> {
        &self.lanes[usize::from(lane) - 1]
    }
}
