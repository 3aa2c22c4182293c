//! The amendments that a folder holds: a replica's has a new network's first, and an operator's has
//! every one that it has seen take effect.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use tally_files::is_there;
use tally_protocol::{SignedAmendment, decode, encode};

use crate::files;

pub const OPENING: &str = "opening";
pub const SEEN: &str = "amendments";

pub fn read(path: &Path) -> Result<Vec<SignedAmendment>> {
    if !is_there(path)? {
        return Ok(Vec::new());
    }
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let read = files::checked(&bytes).and_then(|it| decode("amendments", it).ok());
    read.with_context(|| format!("{} is damaged: delete it", path.display()))
}

pub fn write(path: &Path, amendments: &[SignedAmendment]) -> Result<()> {
    files::write_public(path, files::with_checksum(encode(&amendments)))
}
