//! The segments that a data folder leaves to its store.

use std::{collections::HashSet, path::Path};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tally_files::Segment;
use tally_history::{Listed, Manifest, Store, stored_segments};

pub struct StoredSegments {
    /// `None` if the folder has no sound list.
    listed: Option<HashSet<u64>>,
    on_disk: HashSet<u64>,
}

impl StoredSegments {
    /// `None` if `manifest`, which is of `data`, has every segment as a file.
    pub fn of(data: &Path, manifest: &Manifest) -> Result<Option<Self>> {
        let names = manifest.files.keys();
        let on_disk = names.filter_map(|it| Segment::id_of(it.as_ref())).collect();
        let listed = stored_segments(data)?;
        let has_all = listed.as_ref().is_some_and(|it| it.is_subset(&on_disk));
        Ok((!has_all).then_some(Self { listed, on_disk }))
    }

    /// Returns how many bytes were new. A segment may rightly be missing, once a peer has supplied
    /// its blocks, so only reading the blocks shows that the copy is whole.
    pub fn copy(self, from: &Store, to: &Store, listed: Listed) -> Result<u64> {
        let copy = || {
            from.check_mark()?;
            let all = || from.segments().map(HashSet::from_iter);
            let ids = &self
                .listed
                .map_or_else(all, |it| from.segments_meant_by(it))?
                - &self.on_disk;
            let copied = ids
                .into_par_iter()
                .map(|id| to.copy_segment_from(from, id, listed));
            copied.sum::<Result<u64>>()
        };
        copy().with_context(|| format!("cannot copy the old blocks in {}", from.name()))
    }
}
