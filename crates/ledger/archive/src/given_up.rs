//! Old blocks that no replica has, and that the operator has given up.
//!
//! A listing of notes refuses to pass a gap, since a wallet would never look there again. It passes
//! these, and leaves out the earlier notes whose paths needed them.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
};

use parking_lot::RwLock;
use rangemap::RangeSet;
use tally_protocol::Tag;

use crate::{
    Archive, ReadError,
    slots::{Slot, Slots},
};

pub const FILE: &str = "given-up";

pub(crate) struct GivenUp {
    path: PathBuf,
    heights: RwLock<RangeSet<u64>>,
}

impl Slot for Range<u64> {
    const BYTES: usize = 16;
}

/// Damage only gives up less.
pub(crate) fn read(dir: &Path) -> io::Result<RangeSet<u64>> {
    let (path, mut heights) = (dir.join(FILE), RangeSet::new());
    if fs::exists(&path)? {
        let slots = Slots::<Range<u64>>::open(&path)?;
        heights.extend((0..).map_while(|at| slots.read(at).ok().flatten()));
    }
    Ok(heights)
}

impl GivenUp {
    pub fn open(dir: &Path) -> io::Result<Self> {
        Ok(Self {
            path: dir.join(FILE),
            heights: read(dir)?.into(),
        })
    }
}

impl Archive {
    /// It lasts, and adds to those that were given up before. A block that comes after all is kept.
    pub fn give_up(&self, more: impl Iterator<Item = Range<u64>>) -> io::Result<()> {
        let mut heights = self.given_up.heights.write();
        heights.extend(more.filter(|it| !it.is_empty()));
        let slots = Slots::<Range<u64>>::open(&self.given_up.path)?;
        for (at, range) in (0..).zip(heights.iter()) {
            slots.write(at, range)?;
        }
        slots.sync()
    }

    /// Oldest first. Some may have come after all.
    pub fn given_up(&self) -> Vec<Range<u64>> {
        self.given_up.heights.read().iter().cloned().collect()
    }

    /// The end of the stretch that has been given up with block `height`, if that has been.
    pub fn given_up_until(&self, height: u64) -> Option<u64> {
        Some(self.given_up.heights.read().get(&height)?.end)
    }

    /// The stretches of heights below `end` that are missing, and have not been given up.
    pub fn awaited(&self, end: u64) -> Vec<Range<u64>> {
        let given_up = self.given_up.heights.read();
        (self.gaps(end).iter())
            .flat_map(|it| given_up.gaps(it))
            .collect()
    }

    /// The first `limit` of these positions, all in the chain, that hold a note with the tag.
    pub fn find_notes(
        &self,
        tag: Tag,
        mut positions: Range<u64>,
        limit: usize,
    ) -> Result<Vec<u64>, ReadError> {
        let (mailbox, given_up) = (&self.shared.mailbox, self.given_up.heights.read().clone());
        let Some(end) = given_up.last().map(|it| it.end) else {
            return mailbox.find(tag, positions, limit, &given_up);
        };
        let is_lost = |position| {
            let path = self
                .height_of(position)
                .and_then(|it| self.block_path(it, end));
            matches!(path, Err(ReadError::NotHereYet { height }) if given_up.contains(&height))
        };
        let mut kept = Vec::new();
        while kept.len() < limit {
            let found = mailbox.find(tag, positions.clone(), limit - kept.len(), &given_up)?;
            let Some(last) = found.last() else { break };
            positions.start = last + 1;
            kept.extend(found.into_iter().filter(|it| !is_lost(*it)));
        }
        Ok(kept)
    }
}
