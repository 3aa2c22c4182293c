//! A tree that lives on disk: its pages, and a patch of what it has gained since.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::Hash;

use super::page_files::PageFiles;
use super::pages::{Pointer, SavedPages};
use super::patch::Patch;
use super::{Leaf, Node, Run, Stack, Subtree, Tree};
use crate::file::{FileReader, FileWriter, StorageError};

pub(crate) const PATCH_EXTENSION: &str = "patch";

pub(super) struct Disk<L> {
    pub files: Arc<PageFiles>,
    pub top: Pointer,
    pub patch: Patch<L>,
}

/// A patch, saved as a stack of files as the runs of a tree in memory are.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedPatch {
    /// That of the pages with the patch.
    pub root: Hash,
    pub runs: Vec<Run>,
}

impl<L: Leaf> Disk<L> {
    fn into_tree(self, hash: Hash) -> Tree<L> {
        let newest = self.top.newest.max(self.patch.whole().newest);
        let node = Node::Stored(self.top.page, newest);
        Tree {
            root: Subtree { hash, node },
            disk: Some(Arc::new(self)),
        }
    }

    /// The tree that has a `later` patch too, and with it this root.
    pub fn followed_by(&self, later: &Patch<L>, root: Hash) -> Tree<L> {
        let (files, patch) = (self.files.clone(), self.patch.followed_by(later, 0));
        Self {
            files,
            patch,
            ..*self
        }
        .into_tree(root)
    }
}

impl<L: Leaf> Tree<L> {
    /// Reads the patch but no page. Both are checked against the root wherever they are used.
    pub fn open(
        dir: &Path,
        pages: &SavedPages,
        saved: Option<&SavedPatch>,
    ) -> Result<Self, StorageError> {
        let mut patch = Patch::default();
        for run in saved.iter().flat_map(|it| &it.runs).rev() {
            let bytes = FileReader::read_all(dir, &run.file)?;
            let damaged = || StorageError::damaged(&dir.join(&run.file.name), "it is no patch");
            let earlier = Patch::decode(&mut &bytes[..], 0).ok_or_else(damaged)?;
            patch = earlier.followed_by(&patch, 0);
        }
        let (files, top) = (Arc::new(PageFiles::open(dir, &pages.files)?), pages.root);
        Ok(Disk { files, top, patch }.into_tree(saved.map_or(top.hash, |it| it.root)))
    }

    pub fn is_on_disk(&self) -> bool {
        self.disk.is_some()
    }

    pub fn reads_from(&self, pages: &SavedPages) -> bool {
        (self.disk.as_ref()).is_some_and(|disk| disk.files.are(&pages.files))
    }

    pub fn patch_bytes(&self) -> u64 {
        (self.disk.as_ref()).map_or(0, |disk| disk.patch.whole().bytes())
    }

    /// Whether every leaf that was written after `height` is in memory.
    pub fn remembers_all_after(&self, height: u64) -> bool {
        (self.disk.as_ref()).is_none_or(|disk| disk.top.newest <= height)
    }

    /// This tree on the files of `saved`, which is the same tree as it was at `height`.
    pub fn rebased(&self, saved: &Self, height: u64) -> Self {
        assert!(self.remembers_all_after(height), "the files are too old");
        let later = match &self.disk {
            Some(disk) => disk.patch.since(height + 1, 0),
            None => Patch::of(&self.root.node, 0, height + 1),
        };
        let saved = saved.disk.as_ref().expect("it was opened from files");
        saved.followed_by(&later, self.root())
    }

    /// Adds to `stack` what it lacks of this tree's patch, as of `height`.
    pub fn save_patch(
        &self,
        mut stack: Stack,
        height: u64,
        mut out: FileWriter,
    ) -> Result<SavedPatch, StorageError> {
        let patch = &self.disk.as_ref().expect("the tree is on disk").patch;
        let mut bytes = Vec::new();
        patch.encode_since(stack.height_after(stack.0.len()), &mut bytes);
        let keep = stack.runs_to_keep(bytes.len() as u64);
        if keep < stack.0.len() {
            bytes.clear();
            patch.encode_since(stack.height_after(keep), &mut bytes);
        }
        out.append_all(&bytes)?;
        stack.replace_after(keep, height, out.finish(PATCH_EXTENSION)?);
        Ok(SavedPatch {
            root: self.root(),
            runs: stack.0,
        })
    }
}
