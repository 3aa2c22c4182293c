//! The one definition of damage, for every file and object that a replica keeps.
//!
//! An error is damage if [`is_damage`] says so of two reads in a row, which [`read_twice_if`] makes.
//! Even then the fault may pass, so whoever acts on it keeps the bytes until a sound copy is there.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const SECTOR_BYTES: u64 = 512;

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
struct Named {
    path: PathBuf,
    cause: io::Error,
}

/// Adds the path to an error, keeping its kind and whether it means damage.
pub fn naming(path: &Path, cause: io::Error) -> io::Error {
    let path = path.to_owned();
    io::Error::new(cause.kind(), Named { path, cause })
}

/// Whether a read failed because the data is lost, as opposed to out of reach for now: a failed
/// checksum, a missing or short file, or an unreadable sector.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    if let Some(Named { cause, .. }) = error.get_ref().and_then(|inner| inner.downcast_ref()) {
        return is_damage(cause);
    }
    // An unreadable sector has no kind of its own: it shares one with "too many open files".
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
        || matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// Whether some sector has only zeros within `range`, as where a power cut has kept a file's new
/// length and not its new bytes.
pub fn has_hole(path: &Path, range: Range<u64>) -> io::Result<bool> {
    let file = File::open(path)?;
    let (mut at, end) = (range.start, range.end.min(file.metadata()?.len()));
    while at < end {
        let next = (at + 1).next_multiple_of(SECTOR_BYTES).min(end);
        let part = &mut [0; SECTOR_BYTES as usize][..(next - at) as usize];
        file.read_exact_at(part, at)?;
        if part.iter().all(|it| *it == 0) {
            return Ok(true);
        }
        at = next;
    }
    Ok(false)
}

pub fn damaged(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// Runs `read`, and once more if it fails with what looks like damage. The last result stands, so
/// damage that comes out of here has been met twice. `read` must start afresh, past any cache.
pub fn read_twice_if<T, E>(
    looks_damaged: impl FnOnce(&E) -> bool,
    mut read: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    match read() {
        Err(error) if looks_damaged(&error) => read(),
        first => first,
    }
}

/// [`read_twice_if`] for a read that fails with an [`io::Error`].
pub fn confirming_damage<T>(read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    read_twice_if(is_damage, read)
}

/// [`confirming_damage`] for a caller that can do without what is damaged, which reads as `None`.
pub fn unless_damaged<T>(read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    match confirming_damage(read) {
        Err(error) if is_damage(&error) => Ok(None),
        read => read.map(Some),
    }
}

/// A whole file that the caller can do without, as [`unless_damaged`] reads it.
pub fn read_unless_damaged(path: &Path) -> io::Result<Option<Vec<u8>>> {
    unless_damaged(|| std::fs::read(path)).map_err(|error| naming(path, error))
}

/// Unlike [`Path::exists`], it takes no error for a missing file.
pub fn is_there(path: &Path) -> io::Result<bool> {
    path.try_exists().map_err(|error| naming(path, error))
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn of_all_system_errors_only_a_missing_file_and_an_unreadable_sector_are_damage() {
        for code in 1..200 {
            let lost = [Errno::NOENT, Errno::IO].contains(&Errno::from_raw_os_error(code));
            let error = naming("file".as_ref(), io::Error::from_raw_os_error(code));
            assert_eq!(is_damage(&naming("folder".as_ref(), error)), lost, "{code}");
        }
    }

    #[test]
    fn only_damage_that_a_second_read_meets_too_is_reported_as_damage() {
        let verdict = |reads: &[Result<(), Errno>]| {
            let mut reads = reads.iter();
            let read = confirming_damage(|| Ok((*reads.next().unwrap())?));
            assert_eq!(reads.len(), 0);
            read.map_err(|error| is_damage(&error))
        };
        assert_eq!(verdict(&[Ok(())]), Ok(()));
        assert_eq!(verdict(&[Err(Errno::NOMEM)]), Err(false));
        assert_eq!(verdict(&[Err(Errno::IO), Ok(())]), Ok(()));
        assert_eq!(verdict(&[Err(Errno::IO), Err(Errno::NOMEM)]), Err(false));
        assert_eq!(verdict(&[Err(Errno::IO), Err(Errno::IO)]), Err(true));
    }
}
