//! Which reads a server is sitting on, as one does whose disk hangs. Its probes would not show that, since
//! they are answered from memory.
//!
//! A slow server sits on none, however long its queue: its late answers keep coming. Time is counted in
//! ticks, so a pause of this gateway is held against nobody.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::{ReadId, ReadKind};
use crate::limits::{READ_STALL_TICKS, READS_AVOID_TICKS};

#[derive(Default)]
pub(super) struct Stalls {
    ticks: u32,
    /// Each try, and when to look at it. Oldest first, with some that have ended.
    watched: VecDeque<(u32, ReadId)>,
    /// By server: when its last late answer came, and when it was last found sitting on a read.
    moved_at: HashMap<usize, u32>,
    sat_at: HashMap<usize, u32>,
    /// By connection: when part of an answer last came. Any read on it may be that one, or behind it.
    bytes_at: HashMap<(usize, ReadKind), u32>,
}

impl Stalls {
    pub fn ticks(&self) -> u32 {
        self.ticks
    }

    pub fn watch(&mut self, id: ReadId) {
        self.watched.push_back((self.ticks + READ_STALL_TICKS, id));
    }

    pub fn answered(&mut self, server: usize, sent_at: u32) {
        if self.ticks >= sent_at + READ_STALL_TICKS / 2 {
            self.moved_at.insert(server, self.ticks);
        }
    }

    pub fn bytes_came(&mut self, server: usize, kind: ReadKind) {
        self.bytes_at.insert((server, kind), self.ticks);
    }

    /// Returns the tries that are due for a look. They are no longer watched.
    pub fn tick(&mut self, is_open: impl Fn(ReadId) -> bool) -> Vec<ReadId> {
        self.ticks += 1;
        let ticks = self.ticks;
        self.moved_at.retain(|_, at| ticks < *at + READ_STALL_TICKS);
        self.sat_at.retain(|_, at| ticks < *at + READS_AVOID_TICKS);
        // An answer that has just become whole gets a tick to be handed over.
        self.bytes_at.retain(|_, at| ticks <= *at + 2);
        let next = || (self.watched).pop_front_if(|it| it.0 <= ticks || !is_open(it.1));
        let tries = std::iter::from_fn(next).map(|it| it.1);
        tries.filter(|id| is_open(*id)).collect()
    }

    pub fn is_moving(&self, server: usize) -> bool {
        self.moved_at.contains_key(&server)
    }

    pub fn has_bytes_arriving(&self, server: usize, kind: ReadKind) -> bool {
        self.bytes_at.contains_key(&(server, kind))
    }

    pub fn avoid(&mut self, server: usize) {
        self.sat_at.insert(server, self.ticks);
    }

    pub fn avoided(&self) -> impl Iterator<Item = usize> {
        self.sat_at.keys().copied()
    }

    pub fn free_memory(&mut self) {
        self.watched = VecDeque::new();
    }
}
