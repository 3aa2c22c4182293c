//! Reads the notes that 0.4.0 claimed from their receipts. It spelt each out in a few voided keys, its marks.

use std::{collections::BTreeSet, ops::Range};

use tally_kernel::Note;
use tally_protocol::{Hash, decode, encode};

use crate::{Book, Error, Key};

const PREFIX: &str = "note mark ";
/// The number of each mark, which keeps them in order.
const INDEX_DIGITS: usize = 2;

/// After a loss of blocks, another note may have the position.
fn stem(position: u64, commitment: &Hash) -> String {
    format!("{PREFIX}{position} {}", hex::encode(&commitment.0[..3]))
}

pub(crate) fn is_note_mark(key: &Key) -> bool {
    key.as_str().starts_with(PREFIX)
}

impl Book {
    /// The positions of the notes that have all their marks, and that the account has claimed at these
    /// cursors without this file having read them.
    pub(super) fn unseen_with_marks(&self, cursors: Range<u64>) -> Result<Vec<u64>, Error> {
        let position = |key: &Key| key.as_str()[PREFIX.len()..].split_once(' ')?.0.parse().ok();
        let marked =
            BTreeSet::<u64>::from_iter(self.voided_under(PREFIX)?.iter().filter_map(position));
        if marked.is_empty() {
            return Ok(Vec::new());
        }
        let mut whole = Vec::new();
        for at in self.unseen_between(cursors.start, cursors.end)? {
            if marked.contains(&at) && !self.marked_notes(at)?.is_empty() {
                whole.push(at);
            }
        }
        Ok(whole)
    }

    /// The note with that commitment, if the file has all of its marks.
    pub(super) fn marked_note(
        &self,
        position: u64,
        commitment: &Hash,
    ) -> Result<Option<Note>, Error> {
        let mut notes = self.marked_notes(position)?.into_iter();
        Ok(notes.find(|it| it.commitment() == *commitment))
    }

    /// Those that have all their marks: one for each chain in which it had that position.
    fn marked_notes(&self, position: u64) -> Result<Vec<Note>, Error> {
        let marks = self.voided_under(&format!("{PREFIX}{position} "))?;
        let stem_bytes = stem(position, &Hash([0; 32])).len();
        let account = encode(&self.address()?.account);
        let read = |marks: &[Key]| {
            let mut bytes = account.clone();
            for mark in marks {
                bytes.extend(hex::decode(mark.as_str().get(stem_bytes + INDEX_DIGITS..)?).ok()?);
            }
            let note = decode::<Note>("note", &bytes).ok()?;
            let stem = stem(position, &note.commitment());
            marks[0].as_str().starts_with(&stem).then_some(note)
        };
        let of_one_note =
            |a: &Key, b: &Key| a.as_str().get(..stem_bytes) == b.as_str().get(..stem_bytes);
        Ok(marks.chunk_by(of_one_note).filter_map(read).collect())
    }
}
