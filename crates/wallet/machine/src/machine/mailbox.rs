//! Finds incoming notes, and learns which notes the other party has consumed.

use std::{collections::BTreeSet, sync::Arc};

use rayon::prelude::*;
use tally_api::{Call, LedgerNote, MAX_ITEMS, MAX_WAIT_MS, NotesPage, NullifiersAnswer, Refusal};
use tally_kernel::Note;
use tally_protocol::{CheckedHeader, Hash, Header};

use super::{
    CallId, Change, Event, HeldNote,
    calls::{Lane, Question},
    work::{Step, unsound},
};

/// Some milliseconds of unsealing. Less is not worth waking a thread for.
const NOTES_A_THREAD: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Mailbox {
    /// The mailbox must be read to its end, by this call or a later one.
    pub read_after: CallId,
    /// The last call that reached the end.
    pub read: CallId,
    /// Notes are due as they are found, until the end is reached.
    pub claiming: bool,
    pub watching: bool,
    /// Notes to wait for and claim.
    pub expected: BTreeSet<Hash>,
    /// Positions whose nullifiers are still to be looked up.
    pub suspects: Vec<u64>,
    /// Those in the question that is out.
    asked: Vec<u64>,
}

impl Mailbox {
    pub fn is_reading(&self) -> bool {
        self.read < self.read_after
    }

    pub fn is_busy(&self) -> bool {
        self.is_reading() || !self.expected.is_empty()
    }
}

impl Step<'_> {
    pub fn read_mailbox(&mut self) {
        let mailbox = &self.work.mailbox;
        let waiting = mailbox.watching || !mailbox.expected.is_empty();
        if self.work.stale {
            // Which keys can open a note depends on the account's records.
        } else if mailbox.is_reading() {
            self.read_page();
        } else if waiting && !self.is_asking(Lane::Mailbox) {
            self.ask_for_notes(MAX_WAIT_MS);
        } else if !waiting && self.is_long_polling() {
            self.work.calls.cancel(Lane::Mailbox);
        }
        self.look_up_suspects();
    }

    /// Asks for the next page, without waiting for a note to arrive.
    pub fn read_page(&mut self) {
        if self.is_long_polling() || !self.is_asking(Lane::Mailbox) {
            self.ask_for_notes(0);
        }
    }

    fn is_long_polling(&self) -> bool {
        let call = self.work.calls.on(Lane::Mailbox).map(|it| &it.call);
        matches!(call, Some(Call::Notes { wait_ms: 1.., .. }))
    }

    fn ask_for_notes(&mut self, wait_ms: u32) {
        let call = Call::Notes {
            tag: self.core.keys.tag(),
            from_position: self.core.progress.cursor,
            limit: MAX_ITEMS as u32,
            wait_ms,
        };
        self.ask(Lane::Mailbox, call);
    }

    pub fn mailbox_answer(&mut self, question: &Question, page: NotesPage) -> Result<(), Refusal> {
        let tip = self.check_tip(question, page.tip.clone())?;
        let positions = positions(&tip, &page)?;
        let (from, to) = (self.core.progress.cursor, page.next_position);
        let in_order = positions.is_sorted_by(|a, b| a < b)
            && positions.iter().all(|at| (from..to).contains(at))
            && (to > from || !page.more)
            && to <= tip.next_position().max(from);
        if !in_order {
            return Err(unsound("the page of notes is out of order"));
        }
        let opened = self.unseal(&page.notes);
        for ((listed, &position), note) in page.notes.iter().zip(&positions).zip(opened) {
            // Anyone can put anything under a tag.
            if let Some(note) = note {
                self.found(HeldNote {
                    position,
                    height: listed.path.height,
                    time_ms: block_of(&page, listed)?.time_ms,
                    commitment: listed.commitment,
                    note,
                });
            } else if self.work.mailbox.watching {
                // It may be sealed to keys that a rotation elsewhere has brought in.
                self.work.account.read_at = Some(self.now);
            }
        }
        self.core.progress.cursor = from.max(to);
        let ahead = &mut self.core.notes.consumed_ahead;
        *ahead = ahead.split_off(&to);
        self.save_progress();
        if !page.more {
            self.reached_end(question.id);
        }
        self.work
            .planner
            .offer_paths(self.now, tip, positions, page);
        Ok(())
    }

    fn unseal(&self, notes: &[LedgerNote]) -> Vec<Option<Note>> {
        let keys = &self.core.keys;
        let generation = self.core.progress.generation;
        // Its own rotation may have committed unseen.
        let next = (keys.newest() > generation).then(|| generation + 1);
        let open = |listed: &LedgerNote| {
            (0..=generation).rev().chain(next).find_map(|generation| {
                let secret = keys.sealing(generation);
                Note::open(&secret, &keys.account(), &listed.commitment, &listed.sealed).ok()
            })
        };
        if notes.len() < 2 * NOTES_A_THREAD {
            return notes.iter().map(open).collect();
        }
        notes
            .par_iter()
            .with_min_len(NOTES_A_THREAD)
            .map(open)
            .collect()
    }

    fn found(&mut self, held: HeldNote) {
        let held = Arc::new(held);
        let mailbox = &mut self.work.mailbox;
        let due = mailbox.expected.remove(&held.commitment) || mailbox.claiming || mailbox.watching;
        if !self.core.notes.consumed_ahead.contains(&held.position) {
            self.core.notes.insert(held.clone(), due);
        }
        self.save(Change::Note(held.clone()));
        self.tell(Event::NoteFound(held));
    }

    fn reached_end(&mut self, call: CallId) {
        let was_reading = self.work.mailbox.is_reading();
        self.work.mailbox.read = call;
        if was_reading && !self.work.mailbox.is_reading() {
            self.work.mailbox.claiming = false;
            if self.work.syncing {
                self.suspect_reclaimable();
            }
        }
    }

    pub fn suspect_reclaimable(&mut self) {
        let held = self.core.notes.iter().map(|entry| &entry.held);
        let reclaimable = held.filter(|held| held.note.reclaim.is_some());
        self.work.mailbox.suspects = reclaimable.map(|held| held.position).collect();
    }

    fn look_up_suspects(&mut self) {
        if self.is_asking(Lane::Nullifiers) {
            return;
        }
        let (genesis, mailbox) = (self.headers.genesis(), &mut self.work.mailbox);
        let mut nullifiers = Vec::new();
        mailbox.asked.clear();
        while nullifiers.len() < MAX_ITEMS
            && let Some(position) = mailbox.suspects.pop()
        {
            if let Some(entry) = self.core.notes.by_position.get(&position) {
                nullifiers.push(entry.held.note.nullifier(genesis, position));
                mailbox.asked.push(position);
            }
        }
        if !nullifiers.is_empty() {
            self.ask(Lane::Nullifiers, Call::Nullifiers(nullifiers));
        }
    }

    pub fn nullifiers_answer(
        &mut self,
        question: &Question,
        answer: NullifiersAnswer,
    ) -> Result<(), Refusal> {
        let tip = self.check_tip(question, answer.tip)?;
        let genesis = self.genesis();
        if answer.proofs.len() != self.work.mailbox.asked.len() {
            return Err(unsound("it leaves out a nullifier"));
        }
        for (proof, position) in answer.proofs.iter().zip(&self.work.mailbox.asked) {
            if let Some(entry) = self.core.notes.by_position.get_mut(position) {
                let nullifier = entry.held.note.nullifier(genesis, *position);
                entry.spent_at = proof.check(genesis, &tip, &nullifier).map_err(unsound)?;
                if entry.spent_at.is_some() {
                    self.work.account.read_at = Some(self.now);
                    if let Some(reclaim) = entry.held.note.reclaim {
                        self.work.planner.add_rival(reclaim.sender);
                    }
                }
            }
        }
        Ok(())
    }
}

/// Checks that each note of the page is in the chain as of `tip`, and gives its position.
pub(super) fn positions(tip: &CheckedHeader, page: &NotesPage) -> Result<Vec<u64>, Refusal> {
    let checked = page.blocks.iter().try_for_each(|block| block.check(tip));
    checked.map_err(unsound)?;
    let position = |note: &LedgerNote| {
        let position = note.path.check(block_of(page, note)?, &note.commitment);
        position.map_err(unsound)
    };
    page.notes.iter().map(position).collect()
}

fn block_of<'a>(page: &'a NotesPage, note: &LedgerNote) -> Result<&'a Header, Refusal> {
    let blocks = &page.blocks;
    let index = blocks.binary_search_by_key(&note.path.height, |block| block.header.height);
    Ok(&blocks[index.map_err(|_| unsound("a note's block is missing"))?].header)
}
