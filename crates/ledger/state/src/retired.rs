//! Earlier states, whose memory the next writes take once no reader holds them.
//!
//! A dead node is cheapest to write just as it is found dead. So states go in their order, and each
//! step of a block takes about as many nodes as it writes.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::View;
use crate::view::State;

/// A state that is still here after this many blocks is freed on another thread.
const MOST_BLOCKS: u64 = 3;
/// Any step has time to free the paths of so many keys.
const FEW_KEYS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct Retired {
    /// Oldest first, each with the number of keys that the step after it named.
    states: VecDeque<(View, usize)>,
    /// Keys that were written, and for which no dead state has been taken.
    wanted: usize,
}

impl Retired {
    pub fn push(&mut self, state: View, keys: usize) {
        self.states.push_back((state, keys));
    }

    /// For a step that names this many keys.
    pub fn take_dead(&mut self, keys: usize) -> Vec<State> {
        // A little more, so that what has gathered behind a held state drains.
        self.wanted += keys + keys / 8;
        let most = 2 * self.wanted.min(2 * keys) + FEW_KEYS;
        let (mut dead, mut taken) = (Vec::new(), 0);
        while let Some((View(state), freed)) = self.states.pop_front_if(|(View(state), freed)| {
            2 * taken + *freed <= most && Arc::strong_count(state) == 1
        }) {
            dead.extend(Arc::into_inner(state));
            taken += freed;
        }
        self.wanted = self.wanted.saturating_sub(taken).min(2 * keys);
        dead
    }

    /// The block at `height` is the newest.
    pub fn forget_old(&mut self, height: u64) {
        (self.states).retain(|(state, _)| state.height() + MOST_BLOCKS >= height);
    }

    /// Forgets the steps of a block that is begun anew, after the one at `height`.
    pub fn forget_from(&mut self, height: u64) {
        self.states.retain(|(state, _)| state.height() < height);
    }
}
