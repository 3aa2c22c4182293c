//! Leave to begin a network's chain, which each of its first replicas gets once.
//!
//! Empty disks and an empty notary look the same at a first start as after the loss of them all, and
//! whatever is in a replica's folder is in its spare copy too. So the leave is kept in the
//! operator's folder alone, and is spent before the first block.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};

use crate::{NodeFolder, Peer, Role, files};

const FOLDER: &str = "first-start";

pub struct FirstStart {
    path: PathBuf,
    network: String,
}

impl FirstStart {
    /// As the operator's folder holds it. A replica finds it only if it runs from the folder that
    /// `tally init` made, beside the operator's.
    pub fn of(folder: &NodeFolder) -> Self {
        let operator = match folder.config.role {
            Role::Replica => files::folder_of(folder.path()).join(Role::Operator.to_string()),
            _ => folder.path().to_owned(),
        };
        Self {
            path: operator.join(FOLDER),
            network: folder.genesis().network().to_string(),
        }
    }

    pub fn grant(&self, replica: Peer) -> Result<()> {
        files::create_private_dir(&self.path)?;
        files::write_public(&self.file(replica), &self.network)
    }

    pub fn is_granted(&self, replica: Peer) -> bool {
        fs::read_to_string(self.file(replica)).is_ok_and(|network| network == self.network)
    }

    /// The replica has no leave once this returns, even after a loss of power.
    pub fn spend(&self, replica: Peer) -> Result<()> {
        let file = self.file(replica);
        match self.is_granted(replica) {
            true => remove(&file).with_context(|| format!("cannot remove {}", file.display())),
            false => Ok(()),
        }
    }

    fn file(&self, replica: Peer) -> PathBuf {
        self.path.join(replica.to_string())
    }
}

/// The replica and the operator may both be at it.
fn remove(file: &Path) -> io::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => File::open(files::folder_of(file))?.sync_all(),
    }
}
