//! Reads of an empty mailbox that are waiting for a note.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    time::Instant,
};

use tally_protocol::Tag;

/// About 50 MB.
const MAX_POLLS: usize = 200_000;

/// A deadline, and a number that tells equal deadlines apart.
type Key = (Instant, u64);

pub struct Polls<T> {
    /// The last block whose tags were looked at.
    height: u64,
    by_deadline: BTreeMap<Key, (Tag, T)>,
    by_tag: HashMap<Tag, Vec<Key>, foldhash::fast::RandomState>,
    parked: u64,
}

pub enum NotParked<T> {
    /// A block has come since the mailbox was read, so it must be read again.
    Stale(T),
    Full(T),
}

impl<T> Polls<T> {
    pub fn new() -> Self {
        Self {
            height: 0,
            by_deadline: BTreeMap::new(),
            by_tag: HashMap::default(),
            parked: 0,
        }
    }

    /// `empty_at` is the height at which the mailbox had nothing new.
    pub fn park(
        &mut self,
        tag: Tag,
        empty_at: u64,
        deadline: Instant,
        poll: T,
    ) -> Result<(), NotParked<T>> {
        if empty_at < self.height {
            return Err(NotParked::Stale(poll));
        }
        if self.by_deadline.len() >= MAX_POLLS {
            return Err(NotParked::Full(poll));
        }
        self.parked += 1;
        let key = (deadline, self.parked);
        self.by_deadline.insert(key, (tag, poll));
        self.by_tag.entry(tag).or_default().push(key);
        Ok(())
    }

    /// Takes those that wait for one of a new block's tags.
    pub fn take_tagged(&mut self, height: u64, tags: impl Iterator<Item = Tag>) -> Vec<T> {
        self.height = height;
        if self.by_tag.is_empty() {
            return Vec::new();
        }
        let keys = tags.filter_map(|tag| self.by_tag.remove(&tag)).flatten();
        keys.filter_map(|key| Some(self.by_deadline.remove(&key)?.1))
            .collect()
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<T> {
        let later = self.by_deadline.split_off(&(now, u64::MAX));
        let due = mem::replace(&mut self.by_deadline, later);
        let mut tags: Vec<_> = due.values().map(|(tag, _)| *tag).collect();
        tags.sort_unstable();
        tags.dedup();
        for tag in tags {
            let keys = self.by_tag.entry(tag).or_default();
            keys.retain(|(deadline, _)| *deadline > now);
            if keys.is_empty() {
                self.by_tag.remove(&tag);
            }
        }
        due.into_values().map(|(_, poll)| poll).collect()
    }

    /// Takes all, as when the chain has jumped to `height` with no word of the tags between.
    pub fn take_all(&mut self, height: u64) -> Vec<T> {
        self.height = self.height.max(height);
        self.by_tag.clear();
        let all = mem::take(&mut self.by_deadline);
        all.into_values().map(|(_, poll)| poll).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MINE: Tag = Tag([1; 8]);
    const OTHER: Tag = Tag([2; 8]);

    #[test]
    fn a_poll_ends_once_at_its_note_or_its_deadline_and_leaves_nothing_behind() {
        let (mut polls, now) = (Polls::new(), Instant::now());
        let later = now + Duration::from_secs(1);
        for (tag, deadline, name) in [(MINE, now, "a"), (MINE, later, "b"), (OTHER, later, "c")] {
            assert!(polls.park(tag, 0, deadline, name).is_ok());
        }
        assert_eq!(polls.take_due(now), ["a"]);
        assert_eq!(polls.take_tagged(1, [MINE, MINE].into_iter()), ["b"]);
        assert_eq!(polls.take_due(later), ["c"]);
        assert!(polls.by_tag.is_empty() && polls.by_deadline.is_empty());
    }

    #[test]
    fn a_note_that_comes_between_the_read_and_the_parking_is_not_missed() {
        let mut polls = Polls::new();
        polls.take_tagged(5, [MINE].into_iter());
        let parked = polls.park(MINE, 4, Instant::now(), ());
        assert!(matches!(parked, Err(NotParked::Stale(()))));
    }
}
