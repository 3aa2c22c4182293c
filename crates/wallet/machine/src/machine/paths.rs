//! The paths that show notes in the chain: those that came with the mailbox, or fetched anew.

use std::{collections::VecDeque, sync::Arc};

use tally_api::{Call, LedgerNote, NotesPage, Refusal};
use tally_kernel::map_on_cores;
use tally_protocol::{BlockPath, CheckedHeader, Header, MAX_NOTES, NotePath};

use super::{
    calls::{Question, Topic},
    chain::MAX_CHAIN,
    notes::{Entry, Notes},
    work::{Step, unsound},
};

/// About a third of a millisecond of hashing.
const PATHS_A_THREAD: usize = 128;

/// Paths to one header. One transaction can consume only notes that share an anchor.
pub(super) struct Paths {
    pub anchor: CheckedHeader,
    pub blocks: Vec<BlockPath>,
    /// By rising position.
    notes: Vec<(u64, NotePath)>,
    /// They answer the wallet's own question, so newer notes wait for the next transaction.
    asked_for: bool,
}

impl Paths {
    pub fn new(anchor: CheckedHeader, at: Vec<u64>, page: NotesPage, asked_for: bool) -> Self {
        let paths = page.notes.into_iter().map(|note| note.path);
        Self {
            anchor,
            blocks: page.blocks,
            notes: at.into_iter().zip(paths).collect(),
            asked_for,
        }
    }

    pub fn of(&self, position: u64) -> Option<&NotePath> {
        let index = self.notes.binary_search_by_key(&position, |(at, _)| *at);
        Some(&self.notes[index.ok()?].1)
    }

    /// The notes that it has paths for, and that are still to be had.
    pub fn free<'a>(&'a self, notes: &'a Notes) -> impl Iterator<Item = &'a Entry> {
        let held = self.notes.iter().filter_map(|(at, _)| notes.get(*at));
        held.filter(|entry| entry.is_free())
    }
}

/// The notes of one transaction.
#[derive(Clone)]
pub(super) struct Inputs {
    pub paths: Arc<Paths>,
    pub positions: Vec<u64>,
}

/// Oldest first.
#[derive(Clone, Default)]
pub(super) struct PathCache(VecDeque<Arc<Paths>>);

impl PathCache {
    /// Keeps `paths`, and of the others those that a claim will need.
    pub fn add(&mut self, paths: Arc<Paths>, notes: &Notes) {
        let is_needed = |it: &Paths| it.free(notes).any(|entry| entry.due || it.asked_for);
        if paths.free(notes).next().is_some() {
            self.0
                .retain(|it| !Arc::ptr_eq(it, &paths) && is_needed(it));
            self.0.truncate(2 * MAX_CHAIN);
            self.0.push_back(paths);
        }
    }

    pub fn drop_used(&mut self, paths: &Arc<Paths>, notes: &Notes) {
        if paths.free(notes).next().is_none() {
            self.0.retain(|it| !Arc::ptr_eq(it, paths));
        }
    }

    pub fn newest(&self) -> Option<&Arc<Paths>> {
        self.0.back()
    }

    /// Paths for all of `wanted`, or for so many that it is not worth asking for the rest too.
    fn cover(&self, wanted: &[u64]) -> Option<Inputs> {
        let (first, last) = (wanted.first()?, wanted.last()?);
        self.0.iter().find_map(|paths| {
            let (from, to) = (paths.notes.first()?.0, paths.notes.last()?.0);
            if *last < from || to < *first {
                return None;
            }
            let covered = wanted.iter().filter(|at| paths.of(**at).is_some());
            let positions: Vec<_> = covered.copied().collect();
            let enough = if paths.asked_for { 1 } else { MAX_NOTES / 2 };
            (positions.len() >= enough.min(wanted.len())).then(|| Inputs {
                paths: paths.clone(),
                positions,
            })
        })
    }
}

impl Step<'_> {
    /// Some or all of `wanted`, with their paths. If it has none at hand, it asks for them.
    pub fn with_paths(&mut self, mut wanted: Vec<u64>) -> Option<Inputs> {
        let is_from_receipt = |at: &u64| {
            self.core
                .notes
                .get(*at)
                .is_some_and(|it| it.is_from_receipt)
        };
        if let Some(alone) = wanted.iter().copied().find(is_from_receipt) {
            wanted = vec![alone];
        }
        wanted.sort_unstable();
        let inputs = self.work.paths.cover(&wanted);
        if inputs.is_none() && !wanted.is_empty() {
            self.ask_once(Topic::Paths, Call::NotePaths(wanted));
        }
        inputs
    }

    pub fn paths_answer(&mut self, question: &Question, page: NotesPage) -> Result<(), Refusal> {
        let tip = self.check_tip(question, page.tip.clone())?;
        let positions = positions(&tip, &page)?;
        if !matches!(&question.call, Call::NotePaths(asked) if *asked == positions) {
            return Err(unsound("it lists other notes than were asked for"));
        }
        let is_other = |(at, listed): (&u64, &LedgerNote)| {
            let held = self.core.notes.get(*at);
            held.is_some_and(|it| it.held.commitment != listed.commitment)
        };
        if positions.iter().zip(&page.notes).any(is_other) {
            return Err(self.start_over());
        }
        let paths = Arc::new(Paths::new(tip, positions, page, true));
        self.work.paths.add(paths, &self.core.notes);
        Ok(())
    }
}

/// Checks that each note of the page is in the chain as of `tip`, and gives its position.
pub(super) fn positions(tip: &CheckedHeader, page: &NotesPage) -> Result<Vec<u64>, Refusal> {
    let checked = page.blocks.iter().try_for_each(|block| block.check(tip));
    checked.map_err(unsound)?;
    let blocks = page.blocks.clone();
    let positions = map_on_cores(&page.notes, PATHS_A_THREAD, move |note| {
        let position = note.path.check(block_of(&blocks, note)?, &note.commitment);
        position.map_err(unsound)
    });
    positions.into_iter().collect()
}

pub(super) fn block_of<'a>(
    blocks: &'a [BlockPath],
    note: &LedgerNote,
) -> Result<&'a Header, Refusal> {
    let index = blocks.binary_search_by_key(&note.path.height, |block| block.header.height);
    Ok(&blocks[index.map_err(|_| unsound("a note's block is missing"))?].header)
}
