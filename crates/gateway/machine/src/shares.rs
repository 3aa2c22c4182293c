//! An allowance that no holder can use up.

use std::{collections::hash_map::Entry, hash::Hash};

use foldhash::HashMap;

/// A holder may have as much as it leaves free. So one alone gets half, `n` greedy ones get
/// `1 / (n + 1)` each, and a newcomer finds as much room as any of them has. What is held for long
/// must also be taken back from a holder that [`Shares::is_over`], or a few could take half of what
/// is left in turn.
pub(crate) struct Shares<Holder> {
    capacity: usize,
    used: usize,
    held: HashMap<Holder, usize>,
}

impl<Holder: Hash + Eq> Shares<Holder> {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            used: 0,
            held: HashMap::default(),
        }
    }

    pub fn used(&self) -> usize {
        self.used
    }

    pub fn held_by(&self, holder: &Holder) -> usize {
        self.held.get(holder).copied().unwrap_or(0)
    }

    pub fn has_room(&self, holder: &Holder, amount: usize) -> bool {
        self.has_room_within(self.capacity, holder, amount)
    }

    /// As if there were only `capacity` to share.
    pub fn has_room_within(&self, capacity: usize, holder: &Holder, amount: usize) -> bool {
        self.used + self.held_by(holder) + 2 * amount <= capacity
    }

    /// Others have come since it took its share. The factor keeps a holder at its limit from losing
    /// one item for each that another takes.
    pub fn is_over(&self, holder: &Holder) -> bool {
        let free = self.capacity.saturating_sub(self.used);
        self.is_tight() && self.held_by(holder) > 2 * free
    }

    /// So little is free that a holder may be over.
    pub fn is_tight(&self) -> bool {
        self.used > 2 * self.capacity.saturating_sub(self.used)
    }

    #[must_use]
    pub fn try_take(&mut self, holder: Holder, amount: usize) -> bool {
        let has_room = self.has_room(&holder, amount);
        if has_room {
            self.take(holder, amount);
        }
        has_room
    }

    /// Takes it even past the holder's share.
    pub fn take(&mut self, holder: Holder, amount: usize) {
        *self.held.entry(holder).or_default() += amount;
        self.used += amount;
    }

    pub fn give_back(&mut self, holder: Holder, amount: usize) {
        if let Entry::Occupied(mut held) = self.held.entry(holder) {
            *held.get_mut() -= amount;
            self.used -= amount;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_that_each_took_half_of_what_was_left_are_over_until_there_is_room_again() {
        let mut shares = Shares::new(1024);
        (0..10).for_each(|holder| while shares.try_take(holder, 1) {});
        assert!(!shares.has_room(&10, 1));
        for holder in 0..10 {
            while shares.is_over(&holder) {
                shares.give_back(holder, 1);
            }
        }
        assert!(shares.has_room(&10, 64));
    }

    #[test]
    fn greedy_holders_leave_a_newcomer_as_much_room_as_each_has() {
        let mut shares = Shares::new(1000);
        while (0..9).filter(|holder| shares.try_take(*holder, 1)).count() > 0 {}
        assert_eq!(shares.used(), 900);
        assert!(shares.try_take(9, 50));
        (0..9).for_each(|holder| shares.give_back(holder, 100));
        shares.give_back(9, 50);
        assert!(shares.used() == 0 && shares.held.is_empty());
    }
}
