//! Says which tags a run cannot hold, which spares a reader the search of most runs.

use super::Row;

/// Lets about one absent tag in sixteen through.
const BITS_PER_ROW: u64 = 16;
/// A longer run holds most tags that are in use, and gets no sieve.
const MOST_ROWS: u64 = 1 << 22;

/// One bit for each stretch of tags. It is kept only in memory, and the default lets all through.
#[derive(Default)]
pub struct Sieve(Vec<u64>);

impl Sieve {
    pub fn for_rows(rows: u64) -> Self {
        match rows {
            ..=MOST_ROWS => Self(vec![0; (rows * BITS_PER_ROW / 64 + 1) as usize]),
            _ => Self::default(),
        }
    }

    pub fn insert(&mut self, row: Row) {
        let (word, bit) = self.place(row);
        if let Some(word) = self.0.get_mut(word) {
            *word |= bit;
        }
    }

    /// Whether the run may hold a row with this one's tag.
    pub fn passes(&self, row: Row) -> bool {
        let (word, bit) = self.place(row);
        self.0.get(word).is_none_or(|word| word & bit != 0)
    }

    fn place(&self, row: Row) -> (usize, u64) {
        let tag = row.tag_bits();
        let word = (u128::from(tag) * self.0.len() as u128) >> 64;
        (word as usize, 1 << (tag % 64))
    }
}
