//! Asks for later pages of a busy mailbox while earlier ones are on their way.
//!
//! A page says where the next begins, so one at a time brings 1,024 notes in each round trip. Here the
//! starts of further pages are guessed from how dense the last one was. **A page is taken only once the
//! cursor has reached its start**, so a wrong guess costs some overlap or one more call, and never a note.

use std::collections::BTreeMap;

use tally_api::{Call, MAX_ITEMS, NotesPage, Refusal};
use tally_timing::SLOWEST_ANSWER;

use super::{
    Wallet,
    calls::{Question, Topic},
    work::Step,
};

/// The most pages that are on their way or waiting. Eight bring 40,000 notes a second from 200 ms away.
const MOST_PAGES: usize = 8;

#[derive(Clone, Default)]
pub(super) struct ReadAhead {
    /// By their starts. `None` is on its way.
    pages: BTreeMap<u64, Option<(Question, NotesPage)>>,
    /// It grows with each full page that comes quickly, so a slow link gets one page at a time.
    window: usize,
    /// The positions that a full page spans, a little less than the last did.
    stride: u64,
}

impl Wallet {
    /// Whether it asks for the next page of notes by itself, before it has taken the last.
    pub fn reads_ahead(&self) -> bool {
        (self.work.as_ref()).is_some_and(|it| !it.mailbox.ahead.pages.is_empty())
    }
}

impl Step<'_> {
    /// Whether the page that the cursor needs next is on its way.
    pub fn awaits_page_ahead(&self) -> bool {
        let mut pages = self
            .work
            .mailbox
            .ahead
            .pages
            .range(..=self.core.progress.cursor);
        pages.any(|(from, _)| self.is_asking(Topic::Ahead(*from)))
    }

    /// The page that the cursor needs is then asked for in the usual way.
    pub fn stop_reading_ahead(&mut self) {
        for from in std::mem::take(&mut self.work.mailbox.ahead)
            .pages
            .into_keys()
        {
            self.work.calls.cancel(Topic::Ahead(from));
        }
    }

    /// Takes any page of the mailbox, and then those that had come early and follow it.
    pub fn page_answer(&mut self, question: &Question, page: NotesPage) -> Result<(), Refusal> {
        let Call::Notes {
            from_position: from,
            ..
        } = question.call
        else {
            return Ok(());
        };
        let (to, more, is_ahead) = (
            page.next_position,
            page.more,
            question.topic == Topic::Ahead(from),
        );
        let is_full = more && page.notes.len() > MAX_ITEMS / 2;
        let took = (question.sent_at.filter(|_| question.wait().is_zero()))
            .map(|at| self.now.saturating_sub(at));
        let ahead = &mut self.work.mailbox.ahead;
        if is_full && let Some(took) = took {
            ahead.window = if took < SLOWEST_ANSWER / 2 {
                MOST_PAGES.min(2 * ahead.window + 2)
            } else {
                0
            };
            ahead.stride = to.saturating_sub(from) / 8 * 7;
        }
        match is_ahead {
            true => _ = ahead.pages.insert(from, Some((question.clone(), page))),
            false => self.mailbox_answer(question, page)?,
        }
        while let Some((question, page)) = self.next_page_ahead() {
            self.mailbox_answer(&question, page)?;
        }
        if more {
            self.ask_ahead(from, to);
        }
        Ok(())
    }

    fn next_page_ahead(&mut self) -> Option<(Question, NotesPage)> {
        let (cursor, pages) = (
            self.core.progress.cursor,
            &mut self.work.mailbox.ahead.pages,
        );
        loop {
            let (&from, _) = pages.range(..=cursor).find(|it| it.1.is_some())?;
            let (question, page) = pages.remove(&from)??;
            if page.next_position > cursor || !page.more {
                return Some((question, page));
            }
        }
    }

    /// A page has come that spans `from..to`, and has more behind it.
    fn ask_ahead(&mut self, from: u64, to: u64) {
        let ReadAhead { window, stride, .. } = self.work.mailbox.ahead;
        let (keys, cursor) = (&self.core.keys, self.core.progress.cursor);
        let tag = keys.tag().mailbox_of(&keys.account());
        // A call from past the chain's end would pass for a sign of lost blocks.
        let end = self.core.tip.as_ref().map_or(0, |it| it.next_position());
        let may_read = !self.work.account.is_behind() && !self.work.checks.are_open();
        if !(self.work.mailbox.watching && may_read && stride > 0) || self.reads_old_mailbox() {
            return;
        }
        let (from, to) = (from.max(cursor), to.max(cursor));
        let pages = &self.work.mailbox.ahead.pages;
        let is_followed = pages.range(from..=to).any(|it| *it.0 > from)
            || (to == cursor && self.awaits_page_ahead());
        let last = pages.keys().next_back().map_or(to, |it| to.max(*it));
        let guesses = (1..).map_while(|it| last.checked_add(stride.checked_mul(it)?));
        let guesses = guesses.take(window.saturating_sub(pages.len() + 1));
        let gap = (!is_followed && window > 0 && pages.len() < 2 * MOST_PAGES).then_some(to);
        for from_position in gap.into_iter().chain(guesses).filter(|it| *it < end) {
            self.work.mailbox.ahead.pages.insert(from_position, None);
            let call = Call::Notes {
                tag,
                from_position,
                limit: MAX_ITEMS as u32,
                wait_ms: 0,
            };
            self.ask(Topic::Ahead(from_position), call);
        }
    }
}
