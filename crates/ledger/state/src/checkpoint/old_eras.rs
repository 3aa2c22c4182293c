//! Saving the eras that live on disk: most as patches, and those with the largest patches as pages.

use std::cmp::Reverse;

use rayon::prelude::*;

use super::Checkpoints;
use crate::StorageError;
use crate::leaves::Spent;
use crate::manifest::SavedEra;
use crate::tree::{Stack, Tree};

/// What becomes of one era, in the order of the work. A tree that waits pins what blocks replace of
/// it, so the quick ones go first, and then those that are whole in memory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Patch,
    AllPages,
    ChangedPages,
}

impl Checkpoints {
    /// Leaves patches that take at most `budget` bytes of memory in all.
    pub(super) fn save_old_eras(
        &self,
        trees: Vec<(usize, Tree<Spent>)>,
        height: u64,
        budget: u64,
    ) -> Result<Vec<(usize, SavedEra)>, StorageError> {
        // The ledger may not have adopted the latest checkpoint yet.
        let on_latest = |(era, tree): (usize, Tree<Spent>)| {
            let rebased = self.latest.as_ref().map(|it| it.rebase(era, &tree));
            let tree = rebased.transpose()?.flatten().unwrap_or(tree);
            let pages = self.saved(era).and_then(SavedEra::on_disk);
            let shares = pages.is_some_and(|(pages, _)| tree.reads_from(pages));
            Ok((if shares { Step::Patch } else { Step::AllPages }, era, tree))
        };
        let steps = trees.into_iter().map(on_latest);
        let mut steps = steps.collect::<Result<Vec<_>, StorageError>>()?;

        // The larger a patch, the more of its leaves share a page.
        steps.sort_by_key(|(.., tree)| Reverse(tree.patch_bytes()));
        let mut left: u64 = steps.iter().map(|(.., tree)| tree.patch_bytes()).sum();
        for (step, _, tree) in &mut steps {
            if left > budget && *step == Step::Patch {
                *step = Step::ChangedPages;
            }
            left -= tree.patch_bytes();
        }
        steps.sort_by_key(|(step, ..)| *step);
        let save = |(step, era, tree): (_, _, Tree<Spent>)| {
            let saved = self.save_old_era(step, era, &tree, height)?;
            tree.free();
            Ok((era, saved))
        };
        steps.into_iter().par_bridge().map(save).collect()
    }

    fn save_old_era(
        &self,
        step: Step,
        era: usize,
        tree: &Tree<Spent>,
        height: u64,
    ) -> Result<SavedEra, StorageError> {
        let create = || self.create(format!("era{era}-{height}"));
        let saved = self.saved(era).and_then(SavedEra::on_disk);
        let Some((pages, patch)) = saved.filter(|_| step == Step::Patch) else {
            let pages = tree.save_pages(create()?, step == Step::ChangedPages)?;
            return Ok(SavedEra::OnDisk(pages));
        };
        let patch = match patch.filter(|_| self.shares_runs) {
            _ if tree.patch_bytes() == 0 => return Ok(SavedEra::OnDisk(pages.clone())),
            Some(patch) if patch.root == tree.root() => patch.clone(),
            Some(patch) => tree.save_patch(Stack(patch.runs.clone()), height, create()?)?,
            None => tree.save_patch(Stack::default(), height, create()?)?,
        };
        Ok(SavedEra::Patched(pages.clone(), patch))
    }
}
