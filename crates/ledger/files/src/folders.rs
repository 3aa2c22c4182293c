//! Small steps that every file format here needs.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Makes the names in a folder durable.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)
        .and_then(|folder| folder.sync_all())
        .map_err(|error| naming(path, error))
}

/// Makes a folder and its missing parents, durably.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing: Vec<_> = path
        .ancestors()
        .take_while(|folder| !folder.exists())
        .collect();
    fs::create_dir_all(&path).map_err(|error| naming(&path, error))?;
    missing
        .iter()
        .filter_map(|folder| folder.parent())
        .try_for_each(sync_folder)
}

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

/// Whether a read failed because the data is lost, as opposed to out of reach for now.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    if let Some(Named { cause, .. }) = error.get_ref().and_then(|inner| inner.downcast_ref()) {
        return is_damage(cause);
    }
    // An unreadable sector has no kind of its own: it shares one with "too many open files".
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
        || matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

pub fn damaged(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// Advises the kernel that the start of a synced file need not stay in the page cache.
pub fn uncache(file: &File, first_bytes: u64) {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{Advice, fadvise};
        _ = fadvise(file, 0, first_bytes.try_into().ok(), Advice::DontNeed);
    }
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
}
