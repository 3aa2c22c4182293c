//! A replica's folder, with one backup to roll back to.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tempfile::TempDir;

pub struct Disk(TempDir);

impl Disk {
    pub fn new() -> io::Result<Self> {
        let disk = Self(TempDir::with_prefix("tally-sim-")?);
        disk.empty("data")?;
        disk.empty("backup")?;
        Ok(disk)
    }

    pub fn data(&self) -> PathBuf {
        self.0.path().join("data")
    }

    pub fn back_up(&self) -> io::Result<()> {
        copy_folder(&self.data(), &self.empty("backup")?)
    }

    pub fn roll_back(&self) -> io::Result<()> {
        copy_folder(&self.0.path().join("backup"), &self.empty("data")?)
    }

    pub fn wipe(&self) -> io::Result<()> {
        self.empty("data").map(drop)
    }

    /// A folder with copies of these files.
    pub fn stage(&self, files: &[PathBuf]) -> io::Result<PathBuf> {
        let staging = self.empty("staging")?;
        for file in files {
            fs::copy(file, staging.join(file.file_name().unwrap_or_default()))?;
        }
        Ok(staging)
    }

    fn empty(&self, name: &str) -> io::Result<PathBuf> {
        let path = self.0.path().join(name);
        if path.exists() {
            fs::remove_dir_all(&path)?;
        }
        fs::create_dir(&path)?;
        Ok(path)
    }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
