//! Dates the notes that a ruled account's other devices have claimed from receipts.
//!
//! Any member could have written the dates in an annex, so only the note's own block counts. That may
//! be in a store that is down. Until it comes, the note is like one that the mailbox has yet to show:
//! a sync waits for it, and a payment does not.

use std::{collections::BTreeMap, mem, sync::Arc};

use tally_api::{Call, Cause, NotesPage, Refusal};

use super::{
    Change, Event, HeldNote,
    calls::{Question, Topic},
    paths::{block_of, positions},
    work::{Step, unsound},
};

/// Few enough for one answer on a slow link.
const NOTES_TO_DATE: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Undated {
    /// By position, and with the dates of their annexes.
    notes: BTreeMap<u64, Arc<HeldNote>>,
    is_unsaved: bool,
}

impl Undated {
    pub fn is_empty(&self) -> bool {
        self.notes.is_empty()
    }

    pub fn all(&self) -> Vec<Arc<HeldNote>> {
        self.notes.values().cloned().collect()
    }

    pub fn add(&mut self, held: Arc<HeldNote>) {
        self.notes.insert(held.position, held);
        self.is_unsaved = true;
    }

    pub fn take(&mut self, position: u64) -> Option<Arc<HeldNote>> {
        (self.notes.remove(&position)).inspect(|_| self.is_unsaved = true)
    }

    pub fn clear(&mut self) {
        self.is_unsaved |= !mem::take(&mut self.notes).is_empty();
    }

    pub fn unsaved(&mut self) -> Option<Change> {
        mem::take(&mut self.is_unsaved).then(|| Change::Undated(self.all()))
    }
}

impl Step<'_> {
    pub fn ask_for_dates(&mut self) {
        let positions = self.work.undated.notes.keys().take(NOTES_TO_DATE);
        match Vec::from_iter(positions.copied()) {
            none if none.is_empty() => self.work.calls.cancel(Topic::Dates),
            positions => self.ask_once(Topic::Dates, Call::NotePaths(positions)),
        }
    }

    pub fn dates_answer(&mut self, question: &Question, page: NotesPage) -> Result<(), Refusal> {
        let tip = self.check_tip(question, page.tip.clone())?;
        let positions = positions(&tip, &page)?;
        if !matches!(&question.call, Call::NotePaths(asked) if *asked == positions) {
            return Err(unsound("it lists other notes than were asked for"));
        }
        for (position, listed) in positions.into_iter().zip(&page.notes) {
            let block = block_of(&page.blocks, listed)?;
            let Some(mut held) = self.work.undated.take(position) else {
                continue;
            };
            if listed.commitment != held.commitment {
                return Err(self.start_over());
            }
            let dated = Arc::make_mut(&mut held);
            (dated.height, dated.time_ms) = (block.height, block.time_ms);
            dated.clock_ms = self.genesis().clock_at(block);
            self.keep_claimed(held);
        }
        Ok(())
    }

    pub fn dates_refused(&mut self, question: Question, refusal: &Refusal) {
        match (&question.call, refusal.cause()) {
            // Its block may be gone for good, and no member must be able to stop the others by that.
            (Call::NotePaths(asked), Cause::NotHereYet) if question.failures > 0 => {
                if let Some(held) = self.work.undated.take(asked[0]) {
                    self.keep_claimed(held);
                }
            }
            (_, cause) => {
                if cause == Cause::NotFound {
                    self.work.checks.add(self.core.progress.seen);
                }
                self.retry(question, refusal);
            }
        }
    }

    fn keep_claimed(&mut self, held: Arc<HeldNote>) {
        self.save(Change::Note(held.clone()));
        self.tell(Event::NoteFound(held));
    }
}
