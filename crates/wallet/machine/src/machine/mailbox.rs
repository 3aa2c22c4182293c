//! Finds incoming notes, and learns which notes the other party has consumed.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use tally_api::{Call, LedgerNote, MAX_ITEMS, MAX_WAIT_MS, NotesPage, NullifiersAnswer, Refusal};
use tally_kernel::{Note, SealingSecret, map_on_cores};
use tally_protocol::{AccountId, FIRST_VERSION, Hash};

use super::{
    CallId, Change, Event, HeldNote, Wallet,
    calls::{Question, Topic},
    holds::Party,
    lost_addresses::Searches,
    paths::{Paths, block_of, positions},
    read_ahead::ReadAhead,
    work::{Step, unsound},
};
use crate::Time;

/// From 0.4 to 2 ms of unsealing, by the processor. Less is not worth waking a thread for.
const NOTES_A_THREAD: usize = 64;

/// The longest wait that a version 1 gateway takes. After the upgrade no note would end a longer one.
const OLD_WAIT_MS: u32 = 10_000;

#[derive(Clone, Default)]
pub(super) struct Mailbox {
    /// The mailbox must be read to its end, by this call or a later one.
    pub read_after: CallId,
    /// The last call that reached the end.
    pub read: CallId,
    /// The first call after the account last [lent](crate::Action::Lent) itself money.
    pub lent_before: CallId,
    /// What was read before may lack notes: see [`Wallet::set_missing_notes`].
    pub may_miss_notes: bool,
    /// An order needs more money than has been found so far.
    pub wants_page: bool,
    /// Notes are due as they are found, until the end is reached.
    pub claiming: bool,
    pub watching: bool,
    pub listening: bool,
    pub claiming_late: bool,
    /// Notes to wait for and claim.
    pub expected: BTreeSet<Hash>,
    /// Positions whose nullifiers are still to be looked up.
    suspects: Vec<u64>,
    /// For the notes whose reclaim waits.
    pub next_look_up: Time,
    /// Those in the question that is out.
    asked: Vec<u64>,
    /// The page that last moved the cursor was not the last.
    has_more: bool,
    pub ahead: ReadAhead,
    pub searches: Searches,
    /// The newest notes that no key opened, by position. The account's next rotation may bring their key.
    pub unread: BTreeMap<u64, Unread>,
}

#[derive(Clone)]
pub(super) struct Unread {
    height: u64,
    time_ms: u64,
    clock_ms: u64,
    commitment: Hash,
    /// A copy, since a slice would keep its whole page in memory.
    sealed: Vec<u8>,
}

impl Mailbox {
    pub fn look_up_soon(&mut self, mut positions: Vec<u64>) {
        positions.append(&mut self.suspects);
        positions.sort_unstable();
        positions.dedup();
        self.suspects = positions;
    }

    pub fn suspects(&self, position: u64) -> bool {
        self.suspects.binary_search(&position).is_ok() || self.asked.contains(&position)
    }

    pub fn is_reading(&self) -> bool {
        self.read < self.read_after
    }

    pub fn is_busy(&self) -> bool {
        self.is_reading() || !self.expected.is_empty()
    }

    pub fn is_subscribed(&self) -> bool {
        self.watching || self.listening || self.claiming_late || !self.expected.is_empty()
    }
}

impl Wallet {
    /// While this is on, no order ends for want of money. The caller is still looking for notes that
    /// were passed over, and gives them to [`take_missed`](Self::take_missed).
    pub fn set_missing_notes(&mut self, on: bool) {
        self.work.get_or_insert_default().mailbox.may_miss_notes = on;
    }

    pub fn is_missing_notes(&self) -> bool {
        self.work
            .as_ref()
            .is_some_and(|it| it.mailbox.may_miss_notes)
    }
}

pub(super) fn open(
    secret: &SealingSecret,
    account: &AccountId,
    listed: &LedgerNote,
) -> Option<Note> {
    Note::open(secret, account, &listed.commitment, &listed.sealed).ok()
}

fn is_worth_keeping(note: &Note) -> bool {
    note.amount > 0 || note.change_of().is_some()
}

impl Step<'_> {
    pub fn read_mailbox(&mut self) {
        let wants_page = mem::take(&mut self.work.mailbox.wants_page);
        if !self.work.mailbox.is_subscribed() {
            self.work.calls.cancel(Topic::Subscription);
            self.stop_reading_ahead();
        }
        let has_old_tip = self
            .core
            .tip
            .as_ref()
            .is_some_and(|it| it.version == FIRST_VERSION);
        let subscribed = self.work.mailbox.is_subscribed();
        if self.work.account.is_behind() || self.work.checks.are_open() {
            // Which keys open a note depends on the account's records, and the cursor on the checks.
        } else if self.awaits_page_ahead() {
            // Its answer leads on.
        } else if self.work.mailbox.is_reading()
            || wants_page
            || (subscribed && self.reads_old_mailbox() && !has_old_tip)
        {
            // A subscription that is out stays out, since a gateway would go on holding it.
            self.ask_for_notes(Topic::Page, 0);
        } else if self.work.mailbox.has_more && self.work.mailbox.watching {
            // Only a call that does not wait shows how quick the link is.
            self.ask_for_notes(Topic::Page, 0);
        } else if subscribed && !self.is_asking(Topic::Page) {
            let wait_ms = if self.reads_old_mailbox() {
                OLD_WAIT_MS
            } else {
                MAX_WAIT_MS
            };
            self.ask_for_notes(Topic::Subscription, wait_ms);
        }
        self.look_up_suspects();
    }

    /// Version 1 blocks list notes under the address's own tag. They all come before the others.
    pub fn reads_old_mailbox(&self) -> bool {
        let was_upgraded = self.genesis().parameters().version == FIRST_VERSION;
        was_upgraded && self.core.progress.old_cursor != u64::MAX
    }

    fn ask_for_notes(&mut self, topic: Topic, wait_ms: u32) {
        if self.is_asking(topic) {
            return;
        }
        let (keys, progress) = (&self.core.keys, &self.core.progress);
        let (tag, from_position) = match self.reads_old_mailbox() {
            true => (keys.tag(), progress.old_cursor),
            false => (keys.tag().mailbox_of(&keys.account()), progress.cursor),
        };
        let call = Call::Notes {
            tag,
            from_position,
            limit: MAX_ITEMS as u32,
            wait_ms,
        };
        self.ask(topic, call);
    }

    pub fn mailbox_answer(&mut self, question: &Question, page: NotesPage) -> Result<(), Refusal> {
        let tip = self.check_tip(question, page.tip.clone())?;
        let Call::Notes {
            tag,
            from_position: from,
            ..
        } = question.call
        else {
            return Ok(());
        };
        if tip.next_position() < from {
            return Err(self.start_over());
        }
        let is_old = self.reads_old_mailbox();
        self.check_after_a_gap(question, &tip);
        if self.work.checks.are_open() || is_old != (tag == self.core.keys.tag()) {
            return Ok(());
        }
        let (positions, to) = (positions(&tip, &page)?, page.next_position);
        let in_order = positions.is_sorted_by(|a, b| a < b)
            && positions.iter().all(|at| (from..to).contains(at))
            && (to > from || !page.more)
            && to <= tip.next_position();
        if !in_order {
            return Err(unsound("the page of notes is out of order"));
        }
        // Under the old tag, a stranger can still put anything into later blocks for free.
        let counts =
            |note| block_of(&page.blocks, note).is_ok_and(|it| it.version == FIRST_VERSION);
        let end = page
            .notes
            .iter()
            .take_while(|it| !is_old || counts(it))
            .count();
        let progress = &self.core.progress;
        let cursor = if is_old {
            progress.old_cursor
        } else {
            progress.cursor
        };
        let start = positions.partition_point(|at| *at < cursor).min(end);
        // The newest are searched first, and the oldest when the caller comes back with the rest.
        self.take_notes(
            &page,
            &page.notes[start..end],
            &positions[start..end],
            (0..end - start).rev(),
        )?;

        let (progress, is_upgraded) = (&mut self.core.progress, tip.version != FIRST_VERSION);
        // A network that began at version 2 has no old mailbox, and so nothing to wait for there.
        let is_done = !is_old || (is_upgraded && (!page.more || end < positions.len()));
        progress.old_cursor = if is_done { u64::MAX } else { cursor.max(to) };
        if !(is_old && is_upgraded) {
            if to >= progress.cursor {
                (progress.cursor, self.work.mailbox.has_more) = (to, page.more);
            }
            self.core.notes.forget_consumed_before(to);
            if !page.more {
                self.expire_holds(Party::Sender, self.genesis().clock_at(&tip).into());
                self.reached_end(question.id);
            }
        }
        self.rest_on(&tip);
        let paths = Arc::new(Paths::new(tip, positions, page, false));
        self.work.paths.add(paths, &self.core.notes);
        Ok(())
    }

    pub fn take_missed(
        &mut self,
        mut page: NotesPage,
        is_new: impl Fn(u64) -> bool,
        consumed: &[u64],
    ) -> Result<bool, Refusal> {
        let tip = self.headers.check(page.tip.clone()).map_err(unsound)?;
        self.check_same_chain(&tip)?;
        let positions = positions(&tip, &page)?;
        let listed = positions.into_iter().zip(mem::take(&mut page.notes));
        // Another gateway's page may have brought a note that the store has yet to save.
        let (unsaved, new): (BTreeMap<_, _>, BTreeMap<_, _>) = listed
            .filter(|(at, _)| is_new(*at))
            .partition(|(at, _)| self.core.notes.get(*at).is_some());
        for position in consumed.iter().filter(|at| new.contains_key(at)) {
            self.core.notes.consume_ahead(*position);
        }
        let (positions, notes): (Vec<_>, Vec<_>) = new.into_iter().unzip();
        let found = self.take_notes(&page, &notes, &positions, 0..notes.len())?;
        if found {
            self.suspect(Vec::new());
        }
        Ok(found || !unsaved.is_empty())
    }

    /// Whether it could read any.
    fn take_notes(
        &mut self,
        page: &NotesPage,
        listed: &[LedgerNote],
        positions: &[u64],
        search_order: impl Iterator<Item = usize> + Clone,
    ) -> Result<bool, Refusal> {
        let (mut notes, mut found) = (self.unseal_with_known_keys(listed), false);
        self.search_lost_addresses((listed, positions), &mut notes, search_order);
        for ((listed, &position), note) in listed.iter().zip(positions).zip(notes) {
            // A payer can seal anything.
            if let Some(note) = note.filter(is_worth_keeping) {
                found = true;
                self.found(HeldNote {
                    position,
                    height: listed.path.height,
                    time_ms: block_of(&page.blocks, listed)?.time_ms,
                    clock_ms: self.genesis().clock_at(block_of(&page.blocks, listed)?),
                    commitment: listed.commitment,
                    note,
                });
            } else if self.work.mailbox.is_subscribed() {
                // It may tell of a recovery, or be sealed to keys that a rotation elsewhere has brought in.
                self.work.account.read_by(self.now);
                let block = block_of(&page.blocks, listed)?;
                let note = Unread {
                    height: listed.path.height,
                    time_ms: block.time_ms,
                    clock_ms: self.genesis().clock_at(block),
                    commitment: listed.commitment,
                    sealed: listed.sealed.to_vec(),
                };
                let unread = &mut self.work.mailbox.unread;
                unread.insert(position, note);
                if unread.len() > MAX_ITEMS {
                    unread.pop_first();
                }
            }
        }
        Ok(found)
    }

    /// A rotation has just been read, and a note to its address may have come first.
    pub fn open_unread_notes(&mut self) {
        let keys = &self.core.keys;
        let account = keys.account();
        let secrets = keys.sealing_secrets(self.core.progress.generation);
        for (position, it) in mem::take(&mut self.work.mailbox.unread) {
            let open = |secret| Note::open(secret, &account, &it.commitment, &it.sealed).ok();
            if let Some(note) = secrets.iter().find_map(open).filter(is_worth_keeping) {
                self.found(HeldNote {
                    position,
                    height: it.height,
                    time_ms: it.time_ms,
                    clock_ms: it.clock_ms,
                    commitment: it.commitment,
                    note,
                });
            }
        }
    }

    pub fn unseal_with_known_keys(&self, notes: &[LedgerNote]) -> Vec<Option<Note>> {
        if notes.is_empty() {
            return Vec::new();
        }
        let keys = &self.core.keys;
        let (account, secrets) = (
            keys.account(),
            keys.sealing_secrets(self.core.progress.generation),
        );
        let open_all = move |listed: &Vec<LedgerNote>| {
            let mut notes = vec![None; listed.len()];
            for secret in &secrets {
                let unread = (notes.iter_mut().zip(listed)).filter(|(note, _)| note.is_none());
                let (unread, sealed): (Vec<_>, Vec<_>) = unread
                    .map(|(note, it)| (note, (&it.commitment, &it.sealed[..])))
                    .unzip();
                for (note, opened) in unread
                    .into_iter()
                    .zip(Note::open_each(secret, &account, &sealed))
                {
                    *note = opened.ok();
                }
            }
            notes
        };
        let parts = Vec::from_iter(notes.chunks(NOTES_A_THREAD).map(<[_]>::to_vec));
        Vec::from_iter(map_on_cores(&parts, 1, open_all).into_iter().flatten())
    }

    fn found(&mut self, held: HeldNote) {
        let (held, account) = (Arc::new(held), self.core.keys.account());
        let is_watched = self.work.mailbox.watching && !self.would_come_round(&held.note);
        self.work.undated.take(held.position);
        let mailbox = &mut self.work.mailbox;
        mailbox.unread.remove(&held.position);
        let due = mailbox.expected.remove(&held.commitment) || mailbox.claiming || is_watched;
        if let Some(hold) = held.note.change_of() {
            self.hold_has_ended(hold);
        }
        if held.note.amount > 0 && !self.core.notes.is_consumed_ahead(held.position) {
            self.core
                .notes
                .insert(self.headers.genesis(), account, held.clone(), due);
        }
        self.save(Change::Note(held.clone()));
        self.tell(Event::NoteFound(held));
    }

    fn reached_end(&mut self, call: CallId) {
        let mailbox = &mut self.work.mailbox;
        let was_reading = mailbox.is_reading();
        mailbox.read = mailbox.read.max(call);
        if was_reading && !mailbox.is_reading() {
            mailbox.claiming = false;
            if self.is_syncing() {
                self.suspect(Vec::new());
            }
        }
    }

    /// Looks up these notes, and all that another party could have consumed.
    pub fn suspect(&mut self, mut positions: Vec<u64>) {
        let held = self.core.notes.iter().map(|entry| &entry.held);
        let reclaimable = held.filter(|held| held.note.reclaim().is_some());
        positions.extend(reclaimable.map(|held| held.position));
        self.look_up_soon(positions);
    }

    pub fn look_up_soon(&mut self, positions: Vec<u64>) {
        self.work.mailbox.look_up_soon(positions);
    }

    pub fn is_looking_up_notes(&self) -> bool {
        self.is_asking(Topic::Nullifiers) || !self.work.mailbox.suspects.is_empty()
    }

    fn look_up_suspects(&mut self) {
        if self.is_asking(Topic::Nullifiers) {
            return;
        }
        let (genesis, mailbox) = (self.headers.genesis(), &mut self.work.mailbox);
        let mut nullifiers = Vec::new();
        mailbox.asked.clear();
        while nullifiers.len() < MAX_ITEMS
            && let Some(position) = mailbox.suspects.pop()
        {
            if let Some(entry) = self.core.notes.get(position) {
                nullifiers.push(entry.held.note.nullifier(genesis, position));
                mailbox.asked.push(position);
            }
        }
        if !nullifiers.is_empty() {
            self.ask(Topic::Nullifiers, Call::Nullifiers(nullifiers));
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
        for (proof, position) in answer.proofs.iter().zip(self.work.mailbox.asked.clone()) {
            let Some(held) = self.core.notes.get(position).map(|it| it.held.clone()) else {
                continue;
            };
            let nullifier = held.note.nullifier(genesis, position);
            if let Some(height) = proof.check(genesis, &tip, &nullifier).map_err(unsound)? {
                self.core
                    .notes
                    .update(position, |entry| entry.spent_at = Some(height));
                self.work.account.read_by(self.now);
                if let Some(reclaim) = held.note.reclaim() {
                    self.work.contests.add_rival(reclaim.sender);
                }
                self.check_after_a_gap(question, &tip);
                if !self.work.checks.are_open() {
                    self.rest_on(&tip);
                }
            } else {
                self.expire_if_sent(held, genesis.clock_at(&tip).into());
            }
        }
        self.work.mailbox.asked.clear();
        Ok(())
    }
}
