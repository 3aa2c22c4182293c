//! Cuts a file into the pieces in which it is stored.

use std::{
    fs::File, io, ops::Range, os::unix::fs::FileExt, panic::resume_unwind, path::Path, thread,
};

use bytes::Bytes;
use tally_files::{confirming_damage, is_damage, naming};

/// Every file is stored in pieces of this size.
pub const PIECE_BYTES: u64 = 8 << 20;
const SECTOR_BYTES: usize = 512;

/// The ranges of the pieces of a file of this length, each with its number.
pub fn pieces(bytes: u64) -> impl Iterator<Item = (u64, Range<u64>)> {
    let range = move |number| number * PIECE_BYTES..bytes.min((number + 1) * PIECE_BYTES);
    (0..bytes.div_ceil(PIECE_BYTES)).map(move |number| (number, range(number)))
}

/// How many pieces of a file of this length travel at once. One at a time, a bucket takes minutes
/// over the accounts of a country. Smaller files are many, and can travel side by side themselves.
pub fn pieces_at_once(bytes: u64) -> usize {
    if bytes > 32 * PIECE_BYTES { 8 } else { 1 }
}

/// Does `work` on all of `items` at once, and returns the results in their order.
pub fn side_by_side<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let Some((first, others)) = items.split_first() else {
        return Vec::new();
    };
    thread::scope(|scope| {
        let others = Vec::from_iter(others.iter().map(|item| scope.spawn(|| work(item))));
        let first = work(first);
        let others = others
            .into_iter()
            .map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)));
        [first].into_iter().chain(others).collect()
    })
}

pub struct Piece {
    pub bytes: Bytes,
    /// The parts of the file that could not be read, for which zeros stand.
    pub holes: Vec<Range<u64>>,
}

/// An unreadable sector costs only its own bytes. A file that is gone or too short is an error.
pub fn read_piece(path: &Path, range: Range<u64>) -> io::Result<Piece> {
    let is_bad_sector =
        |error: &io::Error| is_damage(error) && error.kind() != io::ErrorKind::UnexpectedEof;
    let read = || {
        let file = File::open(path)?;
        let (mut bytes, mut holes) = (vec![0; (range.end - range.start) as usize], Vec::new());
        match file.read_exact_at(&mut bytes, range.start) {
            Err(error) if is_bad_sector(&error) => {
                let offsets = range.clone().step_by(SECTOR_BYTES);
                for (at, sector) in offsets.zip(bytes.chunks_mut(SECTOR_BYTES)) {
                    match confirming_damage(|| file.read_exact_at(sector, at)) {
                        Err(error) if is_bad_sector(&error) => {
                            sector.fill(0);
                            holes.push(at..at + sector.len() as u64);
                        }
                        read => read?,
                    }
                }
            }
            read => read?,
        }
        let bytes = bytes.into();
        Ok(Piece { bytes, holes })
    };
    confirming_damage(read).map_err(|error| naming(path, error))
}
