//! A crash-consistent copy of a running server's folder.
//!
//! Freezing the server for a whole copy would be a fault of its own. So files at rest are copied
//! while it runs, and it is frozen only to read those that have changed since into memory.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use rayon::prelude::*;
use walkdir::WalkDir;

/// Longer than a tick of the clock that stamps files, so any later write changes the stamp.
const AT_REST: Duration = Duration::from_millis(100);
const READ_CHUNK: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Version {
    inode: u64,
    length: u64,
    modified: SystemTime,
}

pub struct DiskCopy {
    from: PathBuf,
    to: PathBuf,
    copied: BTreeMap<PathBuf, Version>,
}

/// The folder at one moment. A file's contents are `None` if the copy already holds them.
pub struct FrozenFolder {
    folders: Vec<PathBuf>,
    files: BTreeMap<PathBuf, Option<Vec<u8>>>,
}

impl DiskCopy {
    pub fn new(from: PathBuf, to: PathBuf) -> Self {
        Self {
            from,
            to,
            copied: BTreeMap::new(),
        }
    }

    /// Call it while the server runs, as often as there is time for.
    pub fn copy_files_at_rest(&mut self) -> io::Result<()> {
        let (folders, files) = list(&self.from);
        self.create_folders(&folders)?;
        for (name, version) in files {
            let at_rest = version.modified.elapsed().is_ok_and(|age| age > AT_REST);
            if at_rest && self.copied.get(&name) != Some(&version) {
                match fs::copy(self.from.join(&name), self.to.join(&name)) {
                    Ok(_) => _ = self.copied.insert(name, version),
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Call it while the server is frozen.
    pub fn read_changes(&self) -> io::Result<FrozenFolder> {
        let (folders, files) = list(&self.from);
        let read = |(name, version): (PathBuf, Version)| {
            let changed = self.copied.get(&name) != Some(&version);
            let contents =
                changed.then(|| read_in_parallel(&self.from.join(&name), version.length));
            Ok((name, contents.transpose()?))
        };
        Ok(FrozenFolder {
            folders,
            files: files.into_par_iter().map(read).collect::<io::Result<_>>()?,
        })
    }

    pub fn finish(self, moment: FrozenFolder) -> io::Result<()> {
        self.create_folders(&moment.folders)?;
        for name in self
            .copied
            .keys()
            .filter(|name| !moment.files.contains_key(*name))
        {
            fs::remove_file(self.to.join(name))?;
        }
        for gone in list(&self.to)
            .0
            .iter()
            .rev()
            .filter(|name| !moment.folders.contains(name))
        {
            fs::remove_dir(self.to.join(gone))?;
        }
        let mut changed = moment
            .files
            .into_iter()
            .filter_map(|(name, contents)| Some((name, contents?)));
        changed.try_for_each(|(name, contents)| fs::write(self.to.join(name), contents))
    }

    fn create_folders(&self, folders: &[PathBuf]) -> io::Result<()> {
        fs::create_dir_all(&self.to)?;
        folders
            .iter()
            .try_for_each(|name| fs::create_dir_all(self.to.join(name)))
    }
}

/// Folders and files, by their paths within `root`. What vanishes meanwhile is left out.
fn list(root: &Path) -> (Vec<PathBuf>, Vec<(PathBuf, Version)>) {
    let (mut folders, mut files) = (Vec::new(), Vec::new());
    for entry in WalkDir::new(root).min_depth(1).into_iter().flatten() {
        let (Ok(name), Ok(facts)) = (entry.path().strip_prefix(root), entry.metadata()) else {
            continue;
        };
        if facts.is_dir() {
            folders.push(name.to_owned());
        } else if let Ok(modified) = facts.modified() {
            files.push((
                name.to_owned(),
                Version {
                    inode: facts.ino(),
                    length: facts.len(),
                    modified,
                },
            ));
        }
    }
    (folders, files)
}

fn read_in_parallel(path: &Path, length: u64) -> io::Result<Vec<u8>> {
    let (file, mut contents) = (File::open(path)?, vec![0; length as usize]);
    let chunks = contents.par_chunks_mut(READ_CHUNK).enumerate();
    chunks.try_for_each(|(index, chunk)| file.read_exact_at(chunk, (index * READ_CHUNK) as u64))?;
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copy_is_the_folder_as_it_was_while_frozen() {
        let scratch = tempfile::tempdir().unwrap();
        let (from, to) = (scratch.path().join("from"), scratch.path().join("to"));
        fs::create_dir_all(from.join("old")).unwrap();
        for name in ["kept", "rewritten", "old/deleted"] {
            fs::write(from.join(name), "before").unwrap();
        }
        std::thread::sleep(2 * AT_REST);
        let mut copy = DiskCopy::new(from.clone(), to.clone());
        copy.copy_files_at_rest().unwrap();
        fs::remove_dir_all(from.join("old")).unwrap();
        fs::write(from.join("rewritten"), "frozen").unwrap();
        fs::write(from.join("new"), "frozen").unwrap();
        let moment = copy.read_changes().unwrap();
        assert_eq!(moment.files[Path::new("kept")], None);
        for name in ["kept", "rewritten", "new"] {
            fs::write(from.join(name), "later").unwrap();
        }
        copy.finish(moment).unwrap();

        let read = |name| fs::read_to_string(to.join(name)).unwrap();
        assert_eq!(
            ["kept", "rewritten", "new"].map(read),
            ["before", "frozen", "frozen"]
        );
        assert!(!to.join("old").exists());
    }
}
