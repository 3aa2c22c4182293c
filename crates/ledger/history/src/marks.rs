//! What a data folder remembers of its store: which one it is, and which segments it holds.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tally_node::files;

use crate::Store;

/// In a data folder that has used a store. It names an object, by which it knows that store again.
pub const MARK: &str = "store-mark";
/// The ids of the folder's segments that its store holds, one a line.
pub const SEGMENT_LIST: &str = "store-segments";
const CONTENTS: &[u8] = b"tally store v1\n";

/// `None` if the folder began to use its store before such a list was kept.
pub fn stored_segments(data: &Path) -> Result<Option<HashSet<u64>>> {
    let path = data.join(SEGMENT_LIST);
    if !path.try_exists()? {
        return Ok(read_mark(data)?.is_none().then(HashSet::new));
    }
    // A line that a crash tore is written again.
    let text = String::from_utf8_lossy(&std::fs::read(path)?).into_owned();
    let whole = text.lines().filter(|line| line.len() == 16);
    Ok(Some(
        whole.flat_map(|id| u64::from_str_radix(id, 16)).collect(),
    ))
}

pub fn list_segment(data: &Path, id: u64) -> io::Result<()> {
    let mut file = File::options().append(true).open(data.join(SEGMENT_LIST))?;
    file.write_all(format!("\n{id:016x}").as_bytes())?;
    file.sync_data()
}

impl Store {
    /// Makes sure that this is the store that the data folder has used. The first call marks both.
    pub(crate) fn recognize(&self, data: &Path) -> Result<()> {
        if self.mark.get().is_none() {
            files::write_public(&data.join(SEGMENT_LIST), [])?;
            _ = self.mark.set(self.mark_anew(data)?);
        }
        self.check_mark()
    }

    /// Makes this the store of a data folder, all of whose missing segments it must hold.
    pub fn mark_anew(&self, data: &Path) -> Result<String> {
        let mark = format!("{:032x}", rand::random::<u128>());
        self.put(&name_of(&mark), Bytes::from_static(CONTENTS))?;
        files::write_public(&data.join(MARK), &mark)?;
        Ok(mark)
    }

    /// An empty mount point, a wrong bucket or a balancer's page of apology must not pass for a store
    /// that has lost everything.
    pub fn check_mark(&self) -> Result<()> {
        let Some(mark) = self.mark.get() else {
            return Ok(());
        };
        let name = name_of(mark);
        if (self.get_sound(&name, |it| (it == CONTENTS).then_some(()))?).is_some() {
            return Ok(());
        }
        // Only the mark is damaged, if the store tells it from a name that was never written.
        ensure!(
            !self.has(&name_of("none"))?,
            "it answers for objects that nobody wrote, so something else answers in its place"
        );
        ensure!(
            self.has(&name)?,
            "it is not the one that holds this replica's old blocks: mount that one, correct \
             [settings.store], or copy that one's objects here"
        );
        Ok(())
    }
}

pub fn read_mark(data: &Path) -> Result<Option<String>> {
    let path = data.join(MARK);
    let is_marked = path.try_exists().context("cannot read the data folder")?;
    let read = || Ok(files::read_text(&path)?.trim().to_owned());
    is_marked.then(read).transpose()
}

fn name_of(mark: &str) -> String {
    format!("marks/{mark}")
}
