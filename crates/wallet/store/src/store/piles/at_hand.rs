//! The piles' entries by request, in memory. Each sale is held against the other payments of its request,
//! and a search of the piles for each would cost more than all else. It takes 11 to 32 bytes for a sale.

use super::{Book, By, Entry, Error, Piles};

/// A search of the piles takes as long as loading so many entries. So a command that makes only a few
/// loads nothing, and a server soon has them all.
const ENTRIES_A_SEARCH: u64 = 4096;
/// A slot holds the end of a hash above a position, or is 0.
const POSITION_BITS: u32 = 44;
/// In place of a position: the piles must be searched.
const SEVERAL: u64 = (1 << POSITION_BITS) - 1;

#[derive(Default)]
pub(in crate::store) struct AtHand {
    /// A power of two of them, or none. An entry has the first free one from where its hash begins.
    slots: Vec<u64>,
    used: usize,
    /// They have every entry as of these [`Piles::writes`].
    writes: u64,
    searches: u64,
}

fn end_of(hash: u64) -> u64 {
    (hash | 1) << POSITION_BITS
}

impl AtHand {
    /// The slot that has the end of that hash, or else the one that would get it.
    fn slot_of(&mut self, hash: u64) -> &mut u64 {
        let last = self.slots.len() - 1;
        let mut at = (hash >> (u64::BITS - last.count_ones())) as usize;
        while ![0, end_of(hash)].contains(&(self.slots[at] & !SEVERAL)) {
            at = (at + 1) & last;
        }
        &mut self.slots[at]
    }

    /// With no room left, it forgets them all, and they are loaded again.
    fn add(&mut self, (hash, position): Entry) {
        self.used += 1;
        if self.used > self.slots.len() / 4 * 3 {
            self.slots = Vec::new();
            return;
        }
        let slot = self.slot_of(hash);
        *slot = end_of(hash)
            | if *slot == 0 {
                position.min(SEVERAL)
            } else {
                SEVERAL
            };
    }

    /// The next write of `piles` adds these. If that fails, the file never has its number.
    pub(super) fn follow(&mut self, piles: &Piles, entries: &[Entry]) {
        if self.writes != piles.writes {
            self.slots = Vec::new();
        }
        self.writes = piles.writes + 1;
        entries.iter().for_each(|it| self.add(*it));
    }

    /// The one position that may have that hash, if any does. The outer `None` leaves it to the piles.
    pub(super) fn find(
        &mut self,
        book: &Book,
        piles: &Piles,
        hash: u64,
    ) -> Result<Option<Option<u64>>, Error> {
        if self.writes != piles.writes || self.slots.is_empty() {
            self.searches += 1;
            if self.searches * ENTRIES_A_SEARCH < piles.requests {
                return Ok(None);
            }
            *self = Self::default();
            *self = Self::load(book, piles)?;
        }
        Ok(match *self.slot_of(hash) {
            0 => Some(None),
            slot if slot & SEVERAL == SEVERAL => None,
            slot => Some(Some(slot & SEVERAL)),
        })
    }

    fn load(book: &Book, piles: &Piles) -> Result<Self, Error> {
        let mut loaded = Self {
            slots: vec![0; (2 * piles.requests as usize + 4).next_power_of_two()],
            writes: piles.writes,
            ..Self::default()
        };
        let first = super::Pile::of(By::Request, 0, 0).rows().into_inner().0;
        book.read_entries(first..=i64::MAX as u64, |it| loaded.add(it))?;
        match loaded.used as u64 == piles.requests {
            true => Ok(loaded),
            false => Err(Error::Damaged),
        }
    }
}
