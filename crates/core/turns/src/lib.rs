//! A queue in which holders take turns by the cost of their items.

use std::{cmp::Reverse, collections::BinaryHeap};

/// Self-clocked fair queueing: the next item is the one that would finish first if all holders
/// were served side by side at one rate. A holder's items keep their order.
pub(crate) struct Turns<T> {
    /// By finishing time, then by arrival.
    heap: BinaryHeap<Reverse<(u64, u64, T)>>,
    clock: u64,
    pushed: u64,
}

/// When a holder's last item finishes, on its queue's clock.
#[derive(Default)]
pub(crate) struct LastTurn(u64);

impl<T: Ord> Default for Turns<T> {
    fn default() -> Self {
        Self {
            heap: BinaryHeap::new(),
            clock: 0,
            pushed: 0,
        }
    }
}

impl<T: Ord + Copy> Turns<T> {
    pub fn len(&self) -> usize {
        self.heap.len()
    }

    pub fn push(&mut self, holder: &mut LastTurn, cost: usize, item: T) {
        holder.0 = holder.0.max(self.clock) + cost as u64;
        self.pushed += 1;
        self.heap.push(Reverse((holder.0, self.pushed, item)));
    }

    pub fn is_to_come(&self, turn: &LastTurn) -> bool {
        turn.0 > self.clock
    }

    pub fn peek(&self) -> Option<T> {
        self.heap.peek().map(|Reverse((.., item))| *item)
    }

    pub fn pop(&mut self) -> Option<T> {
        let Reverse((finish, _, item)) = self.heap.pop()?;
        self.clock = finish;
        Some(item)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(T) -> bool) {
        self.heap.retain(|Reverse((.., item))| keep(*item));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_small_item_passes_another_holders_backlog_which_keeps_its_order() {
        let (mut turns, mut greedy) = (Turns::default(), LastTurn::default());
        (0..4).for_each(|item| turns.push(&mut greedy, 100, item));
        assert_eq!(turns.pop(), Some(0));
        turns.push(&mut LastTurn::default(), 10, 9);
        let rest: Vec<_> = std::iter::from_fn(|| turns.pop()).collect();
        assert_eq!(rest, [9, 1, 2, 3]);
    }
}
