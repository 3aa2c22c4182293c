//! A queue in which holders take turns by the cost of their items.

use std::{cmp::Ordering, collections::BinaryHeap};

use smart_default::SmartDefault;

/// Self-clocked fair queueing: the next item is the one that would finish first if all holders
/// were served side by side at one rate. A holder's items keep their order.
#[derive(SmartDefault)]
pub struct Turns<T> {
    heap: BinaryHeap<Queued<T>>,
    clock: u64,
    pushed: u64,
}

/// When a holder's last item finishes, on its queue's clock.
#[derive(Default)]
pub struct LastTurn(u64);

/// The greatest is the first to finish, and then the first to arrive.
struct Queued<T> {
    finish: u64,
    arrival: u64,
    item: T,
}

impl<T> Ord for Queued<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.finish, other.arrival).cmp(&(self.finish, self.arrival))
    }
}

impl<T> PartialOrd for Queued<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Queued<T> {
    fn eq(&self, other: &Self) -> bool {
        self.arrival == other.arrival
    }
}

impl<T> Eq for Queued<T> {}

impl<T> Turns<T> {
    pub fn len(&self) -> usize {
        self.heap.len()
    }

    pub fn is_empty(&self) -> bool {
        self.heap.is_empty()
    }

    pub fn push(&mut self, holder: &mut LastTurn, cost: usize, item: T) {
        holder.0 = holder.0.max(self.clock) + cost as u64;
        self.pushed += 1;
        self.heap.push(Queued {
            finish: holder.0,
            arrival: self.pushed,
            item,
        });
    }

    /// Undoes the last [`Self::pop`].
    pub fn put_back(&mut self, item: T) {
        self.heap.push(Queued {
            finish: self.clock,
            arrival: 0,
            item,
        });
    }

    pub fn is_to_come(&self, turn: &LastTurn) -> bool {
        turn.0 > self.clock
    }

    pub fn pop(&mut self) -> Option<T> {
        let Queued { finish, item, .. } = self.heap.pop()?;
        self.clock = finish;
        Some(item)
    }
}

impl<T: Copy> Turns<T> {
    pub fn peek(&self) -> Option<T> {
        self.heap.peek().map(|it| it.item)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(T) -> bool) {
        self.heap.retain(|it| keep(it.item));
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
