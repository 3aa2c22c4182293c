//! A record's typed field for what 0.4.0 does not know.
//!
//! That release stops at any byte of a record that it cannot read, and passes over only the void of
//! a key that it has no order for. So an extension is framed as the voids of keys that no user gives.

use std::{io, iter};

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD as BASE64};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::Note;
use tally_protocol::{AccountId, Genesis, Header, Intent, encode, max_record_bytes};

use super::{FIXED_BYTES, listed_bytes};
use crate::{Action, HeldNote, Key, MAX_KEY_BYTES};

/// Unicode reserves it for a program's own use, so no text has it.
pub(super) const MARK: char = '\u{fdd0}';

/// A reader that does not know a kind takes its parts for voids, as 0.4.0 does.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a record has at most one")]
pub(crate) enum Extension {
    ClaimedNote(ClaimedNote),
    /// Some of its keys have the form `NAME:n`, and none is a payout's row.
    NoRows,
}

/// The one note that the transaction consumes, which the mailbox may not show.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClaimedNote {
    height: u64,
    time_ms: u64,
    clock_ms: u64,
    /// Its recipient is the transaction's account, and is left out.
    #[borsh(serialize_with = "write_note", deserialize_with = "read_note")]
    note: Note,
}

fn write_note(note: &Note, out: &mut impl io::Write) -> io::Result<()> {
    out.write_all(&encode(note)[size_of::<AccountId>()..])
}

fn read_note(input: &mut impl io::Read) -> io::Result<Note> {
    Note::deserialize_reader(&mut io::Read::chain(
        &[0; size_of::<AccountId>()][..],
        input,
    ))
}

impl ClaimedNote {
    pub fn of(held: &HeldNote) -> Self {
        Self {
            height: held.height,
            time_ms: held.time_ms,
            clock_ms: held.clock_ms,
            note: held.note.clone(),
        }
    }

    /// `None` unless `intent` consumes this very note at `position`. Its dates are only the writer's word,
    /// except that it is no younger than the intent's `block`.
    pub fn held(
        &self,
        genesis: &Genesis,
        (intent, block): (&Intent, &Header),
        position: u64,
    ) -> Option<HeldNote> {
        let note = Note {
            recipient: intent.account(),
            ..self.note.clone()
        };
        let is_it = intent
            .nullifiers()
            .eq(iter::once(note.nullifier(genesis, position)));
        is_it.then(|| HeldNote {
            position,
            height: self.height.min(block.height),
            time_ms: self.time_ms,
            clock_ms: self.clock_ms.min(genesis.clock_at(block)),
            commitment: note.commitment(),
            note,
        })
    }
}

impl Extension {
    pub(super) fn parts(&self) -> Vec<Key> {
        let text = BASE64.encode(encode(self));
        let parts = text.as_bytes().chunks(MAX_KEY_BYTES - MARK.len_utf8());
        let part = |it| Key::new(&format!("{MARK}{}", String::from_utf8_lossy(it)));
        Vec::from_iter(parts.map(|it| part(it).expect("it is short and plain")))
    }

    /// Takes it from the end of a record's `orders`.
    pub(super) fn take(orders: &mut Vec<(Key, Action)>) -> Option<Self> {
        let is_part = |(key, action): &&(Key, Action)| {
            *action == Action::Rotate && key.as_str().starts_with(MARK)
        };
        let first = orders.len() - orders.iter().rev().take_while(is_part).count();
        let parts = orders[first..]
            .iter()
            .map(|(key, _)| &key.as_str()[MARK.len_utf8()..]);
        let text = Some(String::from_iter(parts)).filter(|it| !it.is_empty())?;
        let extension = borsh::from_slice(&BASE64.decode(text).ok()?).ok()?;
        orders.truncate(first);
        Some(extension)
    }

    /// Whether the record of a transaction with one note in and none out has room for it.
    pub fn fits_in_a_claim(&self) -> bool {
        let bytes: usize = self.parts().iter().map(listed_bytes).sum();
        FIXED_BYTES + size_of::<u64>() + bytes <= max_record_bytes(1, 0)
    }
}
