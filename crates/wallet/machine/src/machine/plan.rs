//! Decides what the next transaction holds, and gathers what it needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::CryptoRng;
use tally_api::{Answer, Call, NotesPage, Refusal};
use tally_kernel::{Draft, InputNote, Salt};
use tally_protocol::{
    AccountId, BULK_CLAIM_NOTES, BlockPath, CheckedHeader, LIFETIME_BLOCKS, MAX_NOTES, NotePath,
};

use super::{
    calls::{Lane, Question},
    mailbox::positions,
    notes::{Entry, Standing},
    work::{Step, unsound},
};
use crate::{Action, Failure, Time};

/// A header this old still leaves the pool's whole queue, and a margin, before the expiry.
const RECENT_BLOCKS: u64 = LIFETIME_BLOCKS / 5;
/// Contested notes get a transaction of their own after at most this many others.
const CONTESTED_TURN: u32 = 4;
const MAX_RIVALS: usize = 1 << 16;
/// After paths were refused, payments go without notes for this long.
const PATHS_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(super) struct Planner {
    paths: Option<Paths>,
    no_paths_until: Time,
    /// Transactions since contested notes last had a turn.
    pub turns: u32,
    /// Senders who have taken back a note. Their other notes go last, and apart from everyone's.
    rivals: BTreeSet<AccountId>,
    /// Each lost race halves the contested batch, and each won race doubles it. This is for a
    /// rival with many accounts.
    pub halvings: u32,
}

/// Paths to one header, which is then the only reference block that they are good for.
#[derive(Clone)]
struct Paths {
    tip: CheckedHeader,
    received: Time,
    blocks: Vec<BlockPath>,
    notes: BTreeMap<u64, NotePath>,
    /// They answer the planner's own question, so newer notes wait for the next transaction.
    asked_for: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// With any safe notes riding along.
    Orders,
    SafeNotes,
    ContestedNotes,
}

impl Planner {
    pub fn add_rival(&mut self, sender: AccountId) {
        if self.rivals.len() >= MAX_RIVALS {
            self.rivals.clear();
        }
        self.rivals.insert(sender);
    }

    /// Keeps the paths that came with a page of the mailbox, which saves a claim one round trip.
    pub fn offer_paths(&mut self, now: Time, tip: CheckedHeader, at: Vec<u64>, page: NotesPage) {
        if !at.is_empty() && !self.paths.as_ref().is_some_and(|paths| paths.asked_for) {
            self.paths = Some(Paths::new(now, tip, at, page, false));
        }
    }
}

impl Paths {
    fn new(now: Time, tip: CheckedHeader, at: Vec<u64>, page: NotesPage, asked_for: bool) -> Self {
        let paths = page.notes.into_iter().map(|note| note.path);
        Self {
            tip,
            received: now,
            blocks: page.blocks,
            notes: at.into_iter().zip(paths).collect(),
            asked_for,
        }
    }

    fn cover(&self, positions: &[u64]) -> bool {
        let has = |position| self.notes.contains_key(position);
        if self.asked_for {
            positions.iter().any(has)
        } else {
            !positions.is_empty() && positions.iter().all(has)
        }
    }
}

impl Step<'_> {
    pub fn plan(&mut self, rng: &mut impl CryptoRng) {
        if self.work.attempts.current.is_some() || self.work.stale {
            return;
        }
        let Some(state) = self.core.progress.state else {
            return;
        };
        if self.is_asking(Lane::Reference) {
            return;
        }
        let Some((goal, positions)) = self.choose() else {
            return self.await_reclaim_height();
        };
        if !self.has_reached(self.work.attempts.not_before(goal, positions.len())) {
            return;
        }
        let paths = self.work.planner.paths.take();
        let paths = paths.filter(|it| self.is_recent(it.received) && it.cover(&positions));
        let tip = self.core.tip.clone().filter(|(_, at)| self.is_recent(*at));
        let ((reference, reference_at), paths) = match (paths, tip) {
            (Some(paths), _) => ((paths.tip.clone(), paths.received), Some(paths)),
            (None, tip) if self.needs_paths(goal, &positions, tip.is_some()) => {
                if self.has_reached(self.work.planner.no_paths_until) {
                    self.ask(Lane::Reference, Call::NotePaths(positions));
                }
                return;
            }
            (None, Some(tip)) => (tip, None),
            (None, None) => return self.ask(Lane::Reference, Call::TIP),
        };
        let account = self.core.keys.account();
        let mut draft = Draft::new(account, state, Salt::default(), (*reference).clone());
        let mut consumed = Vec::new();
        if let Some(mut paths) = paths {
            draft.blocks = paths.blocks;
            for position in positions {
                if let Some(path) = paths.notes.remove(&position) {
                    let note = self.core.notes.by_position[&position].held.note.clone();
                    draft.inputs.push(InputNote { note, path });
                    consumed.push(position);
                }
            }
        }
        self.build(goal, draft, consumed, reference_at, rng);
    }

    /// The goal of the next transaction, and the notes that it should consume.
    fn choose(&mut self) -> Option<(Goal, Vec<u64>)> {
        let safe = self.pick(MAX_NOTES, |_, standing| standing == Standing::Safe);
        let funds = self.funds_with(&safe);
        let payable = self.first_order_is_payable(funds);
        let contested = || {
            let limit = (MAX_NOTES >> self.work.planner.halvings).max(1);
            let due = |entry: &Entry, standing| entry.due && standing == Standing::Contested;
            let rivals = &self.work.planner.rivals;
            let is_rivals = |entry: &Entry| {
                entry
                    .held
                    .note
                    .reclaim
                    .is_some_and(|it| rivals.contains(&it.sender))
            };
            let mut notes = self.pick(limit, |entry, it| due(entry, it) && !is_rivals(entry));
            if notes.is_empty() {
                notes = self.pick(limit, due);
            }
            let settled =
                !self.is_asking(Lane::Nullifiers) && self.work.mailbox.suspects.is_empty();
            (settled && !notes.is_empty()).then_some((Goal::ContestedNotes, notes))
        };
        // Payments never wait behind a claim that is itself waiting for the pool.
        if self.work.planner.turns >= CONTESTED_TURN
            && let Some((goal, notes)) = contested()
            && self.work.attempts.not_before(goal, notes.len()) <= self.now
        {
            return Some((goal, notes));
        }
        if payable {
            return Some((Goal::Orders, safe));
        }
        let due = self.pick(MAX_NOTES, is_safe_and_due);
        if due.is_empty() {
            contested()
        } else {
            Some((Goal::SafeNotes, due))
        }
    }

    pub fn has_bulk_claim(&self) -> bool {
        self.pick(BULK_CLAIM_NOTES, is_safe_and_due).len() == BULK_CLAIM_NOTES
    }

    /// Deals with first orders that `funds` cannot pay: claims for them, or looks for more, or
    /// dooms them.
    fn first_order_is_payable(&mut self, funds: u64) -> bool {
        let mut worth = None;
        while let Some(first) = self.work.orders.first() {
            let (cost, since) = (first.order.action.cost(), first.since);
            if cost <= funds {
                return true;
            }
            let worth = *worth.get_or_insert_with(|| {
                let notes = self.core.notes.claimable(&self.core.keys.account());
                self.funds_with(&[]).saturating_add(notes)
            });
            if cost <= worth {
                self.core.make_incoming_due();
            } else if self.work.account.checked < since {
                self.work.mark_stale();
            } else if self.work.mailbox.read < since {
                self.read_page();
            } else {
                self.doom(&first.order.key.clone(), Failure::Overdraft);
                continue;
            }
            break;
        }
        false
    }

    fn needs_paths(&self, goal: Goal, positions: &[u64], has_tip: bool) -> bool {
        let first = self.work.orders.first().map(|it| &it.order.action);
        let unopened = self.core.progress.state.is_some_and(|it| it.is_unopened());
        let needs_notes = goal != Goal::Orders
            || first.is_some_and(|action| action.cost() > self.funds_with(&[]))
            || (unopened && first == Some(&Action::Rotate));
        // With no recent header, the paths come in the round trip that it would take anyway.
        let wants_notes = || {
            let due = |position| self.core.notes.by_position[position].due;
            self.work.planner.no_paths_until <= self.now && (!has_tip || positions.iter().any(due))
        };
        !positions.is_empty() && (needs_notes || wants_notes())
    }

    fn await_reclaim_height(&mut self) {
        let (account, seen) = (self.core.keys.account(), self.core.progress.seen_height);
        let due = self.core.notes.iter().filter(|entry| entry.due);
        let heights = due.filter_map(|entry| match entry.standing(&account, seen) {
            Standing::Locked(height) => Some(height),
            _ => None,
        });
        let Some(height) = heights.min() else { return };
        let tip_at = self.core.tip.as_ref().map(|(_, at)| *at);
        if tip_at.is_none_or(|at| self.has_reached(at + self.blocks(height - seen))) {
            self.ask(Lane::Reference, Call::TIP);
        }
    }

    pub fn reference_answer(&mut self, question: &Question, answer: Answer) -> Result<(), Refusal> {
        let Call::NotePaths(asked) = &question.call else {
            return self.check_tip(question, answer.try_into()?).map(drop);
        };
        let page = NotesPage::try_from(answer)?;
        let tip = self.check_tip(question, page.tip.clone())?;
        let positions = positions(&tip, &page)?;
        if positions != *asked {
            return Err(unsound("it lists other notes than were asked for"));
        }
        self.work.planner.paths = Some(Paths::new(self.now, tip, positions, page, true));
        Ok(())
    }

    /// Whether to ask the same again. Paths that cannot be had must not hold up a payment.
    pub fn reference_refused(&mut self, question: &Question, refusal: &Refusal) -> bool {
        let for_paths = matches!(question.call, Call::NotePaths(_));
        if for_paths {
            self.work.planner.no_paths_until = self.now + PATHS_PAUSE.max(refusal.retry_after());
        }
        !for_paths
    }

    fn pick(&self, limit: usize, wanted: impl Fn(&Entry, Standing) -> bool) -> Vec<u64> {
        let (account, height) = (self.core.keys.account(), self.core.progress.seen_height);
        let notes = self.core.notes.iter();
        let notes = notes.filter(|entry| wanted(entry, entry.standing(&account, height)));
        notes.map(|entry| entry.held.position).take(limit).collect()
    }

    pub fn funds_with(&self, positions: &[u64]) -> u64 {
        let balance = self.core.progress.state.map_or(0, |state| state.balance);
        let amount = |position| self.core.notes.by_position[position].held.note.amount;
        positions
            .iter()
            .map(amount)
            .fold(balance, u64::saturating_add)
    }

    fn is_recent(&self, tip_at: Time) -> bool {
        self.now.saturating_sub(tip_at) <= self.blocks(RECENT_BLOCKS)
    }
}

fn is_safe_and_due(entry: &Entry, standing: Standing) -> bool {
    entry.due && standing == Standing::Safe
}
