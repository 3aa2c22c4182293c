//! Says which keys a run cannot hold, which spares a reader the search of most runs.

use super::Row;

/// Lets about one absent key in sixteen through.
const BITS_PER_ROW: u64 = 16;

/// One bit for each stretch of keys. It is kept only in memory, and the default lets all through.
#[derive(Default)]
pub struct Sieve(Vec<u64>);

impl Sieve {
    pub fn for_rows<R: Row>(rows: u64) -> Self {
        match rows <= R::MOST_SIEVED {
            true => Self(vec![0; (rows * BITS_PER_ROW / 64 + 1) as usize]),
            false => Self::default(),
        }
    }

    pub fn insert(&mut self, row: impl Row) {
        let (word, bit) = self.place(row);
        if let Some(word) = self.0.get_mut(word) {
            *word |= bit;
        }
    }

    /// Whether the run may hold a row with this one's key.
    pub fn passes(&self, row: impl Row) -> bool {
        let (word, bit) = self.place(row);
        self.0.get(word).is_none_or(|word| word & bit != 0)
    }

    fn place(&self, row: impl Row) -> (usize, u64) {
        let key = row.key();
        let word = (u128::from(key) * self.0.len() as u128) >> 64;
        (word as usize, 1 << (key % 64))
    }
}
