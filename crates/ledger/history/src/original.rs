//! A segment that is being copied, from a disk or from another store.

use std::{cell::OnceCell, fs, io, ops::Range};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tally_files::{Segment, sound_parts};

use crate::{
    PIECE_BYTES, Store,
    pieces::{Piece, pieces, read_piece},
};

/// Keeps all but one whole segment out of memory.
static EXAMINING: Mutex<()> = Mutex::new(());

pub struct Original<'a> {
    pub id: u64,
    home: Home<'a>,
    examined: OnceCell<Examined>,
}

enum Home<'a> {
    Disk(&'a Segment),
    Store(&'a Store),
}

/// One reading of the whole segment, and what its checksums say of those very bytes.
pub struct Examined {
    bytes: Bytes,
    sound: Vec<Range<usize>>,
    _alone: MutexGuard<'static, ()>,
}

impl<'a> Original<'a> {
    pub fn on_disk(segment: &'a Segment) -> Self {
        Self::new(segment.id, Home::Disk(segment))
    }

    pub fn in_store(store: &'a Store, id: u64) -> Self {
        Self::new(id, Home::Store(store))
    }

    fn new(id: u64, home: Home<'a>) -> Self {
        let examined = OnceCell::new();
        Self { id, home, examined }
    }

    /// For messages.
    pub fn name(&self) -> String {
        match self.home {
            Home::Disk(segment) => segment.path.display().to_string(),
            Home::Store(store) => format!("segment {:016x} of {}", self.id, store.name()),
        }
    }

    /// `range` is a piece, or its start. `None` if a store has lost that.
    pub fn read(&self, range: Range<u64>) -> io::Result<Option<Piece>> {
        let store = match self.home {
            Home::Disk(segment) => return read_piece(&segment.path, range).map(Some),
            Home::Store(store) => store,
        };
        let length = (range.end - range.start) as usize;
        let bytes = store.longest_copy(self.id, range.start / PIECE_BYTES)?;
        Ok(bytes.filter(|it| it.len() >= length).map(|bytes| Piece {
            bytes: bytes.slice(..length),
            holes: Vec::new(),
        }))
    }

    pub fn examine(&self) -> io::Result<&Examined> {
        if let Some(examined) = self.examined.get() {
            return Ok(examined);
        }
        let (_alone, mut bytes) = (EXAMINING.lock(), Vec::new());
        let ranges = match self.home {
            Home::Disk(segment) => pieces(fs::metadata(&segment.path)?.len()).collect(),
            Home::Store(store) => store.stored(self.id)?.pieces(),
        };
        for (_, range) in ranges {
            bytes.resize(range.start as usize, 0);
            if let Some(piece) = self.read(range)? {
                bytes.extend_from_slice(&piece.bytes);
            }
        }
        Ok(self.examined.get_or_init(|| Examined {
            sound: sound_parts(self.id, &bytes),
            bytes: bytes.into(),
            _alone,
        }))
    }
}

impl Examined {
    /// `range`, if all of it passes its checksums.
    pub fn sound(&self, range: Range<usize>) -> Option<Bytes> {
        let covers = |part: &Range<usize>| part.start <= range.start && range.end <= part.end;
        (self.sound.iter().any(covers)).then(|| self.bytes.slice(range))
    }

    /// Writes what passes its checksums over `copy`, which is of the bytes from `start` on.
    pub fn mend(&self, copy: &mut [u8], start: usize) {
        for part in &self.sound {
            let both = part.start.max(start)..part.end.min(start + copy.len());
            if !both.is_empty() {
                copy[both.start - start..both.end - start].copy_from_slice(&self.bytes[both]);
            }
        }
    }
}
