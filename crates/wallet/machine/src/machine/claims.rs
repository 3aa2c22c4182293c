//! Decides which notes get a transaction of their own, and keeps those out of a payment's way.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tally_api::Call;
use tally_kernel::AccountState;
use tally_protocol::{AccountId, BULK_CLAIM_NOTES, MAX_NOTES};

use super::{
    CallId, HeldNote, Wallet,
    build::Plan,
    calls::Topic,
    cap_room::CapRoom,
    chain::{Attempt, Goal},
    clock::to_ms,
    notes::Entry,
    paths::Inputs,
    turns::LONGEST_PAUSE,
    turns::Priority,
    work::Step,
};

/// How long a claim may queue before it is built again.
const CLAIM_LIFETIME: Duration = Duration::from_secs(600);
/// A claim ends before any of its safe notes can be reclaimed, and lives at least this long.
const SHORTEST_CLAIM: Duration = LONGEST_PAUSE;
/// A reclaim may wait for days, and is over once the payee has claimed. It looks for that this often.
const LOOK_UP_PERIOD: Duration = Duration::from_secs(60);
const MAX_RIVALS: usize = 1 << 16;
/// The slowest link carries their paths and their claim in about 15 s.
const FIRST_CLAIM_NOTES: usize = 128;

/// What the wallet has learnt from races for notes. One spent note voids a whole transaction.
#[derive(Clone, Default)]
pub(super) struct Contests {
    /// Senders who have taken back a note. Their other notes go last, and apart from everyone's.
    rivals: BTreeSet<AccountId>,
    /// Each lost race halves the contested batch, and each won race doubles it. This is for a
    /// rival with many accounts.
    halvings: u32,
}

impl Contests {
    pub fn add_rival(&mut self, sender: AccountId) {
        if self.rivals.len() >= MAX_RIVALS {
            self.rivals.clear();
        }
        self.rivals.insert(sender);
    }

    pub fn won(&mut self) {
        self.halvings = self.halvings.saturating_sub(1);
    }

    pub fn lost(&mut self, notes: usize) {
        self.halvings = (MAX_NOTES / notes.next_power_of_two()).ilog2() + 1;
    }
}

fn position(entry: &Entry) -> u64 {
    entry.held.position
}

/// Up to `most` of the `notes`: the first, or under a cap the smallest.
fn those_that_fit<'a>(
    notes: impl Iterator<Item = &'a Entry>,
    mut budget: CapRoom,
    most: usize,
) -> Vec<u64> {
    if !budget.has_cap() {
        return notes.take(most).map(position).collect();
    }
    let mut notes = Vec::from_iter(notes.filter(|it| budget.fits(it)).take(most));
    notes.sort_by_key(|it| it.amount());
    notes
        .into_iter()
        .filter(|it| budget.take(it))
        .map(position)
        .collect()
}

impl Wallet {
    /// Names this moment, for [`has_found_notes`](Self::has_found_notes).
    pub fn next_call(&self) -> CallId {
        self.core.next_call
    }

    /// An unopened account has sent nothing, so any note of its but a hold can open it.
    pub fn is_open_or_can_open(&self) -> bool {
        let can_open = !self.core.notes.are_all_live_holds();
        (self.core.progress.state).is_some_and(|it| !it.is_unopened() || can_open)
    }

    /// Whether it holds every note that a claim or a reclaim which began at `since` is about.
    pub fn has_found_notes(&self, since: CallId) -> bool {
        let has_read = self.work.as_ref().is_none_or(|work| {
            let is_located = work.account.reclaim_when_located.is_empty();
            is_located && (!work.mailbox.is_reading() || work.mailbox.read >= since)
        });
        has_read && !self.core.progress.rereading
    }

    /// The notes that it is claiming or taking back, each with whether its moment has come.
    pub fn due_notes(&self) -> impl Iterator<Item = (&Arc<HeldNote>, bool)> {
        let due = self.core.notes.iter().filter(|it| it.due);
        due.map(|it| (&it.held, self.is_ripe(it)))
    }

    /// The same for one note. `None` once it is not due.
    pub fn due_note(&self, position: u64) -> Option<bool> {
        let entry = self.core.notes.get(position).filter(|it| it.due)?;
        Some(self.is_ripe(entry))
    }

    fn is_ripe(&self, entry: &Entry) -> bool {
        entry.incoming || entry.reclaim_ms <= self.core.progress.seen_clock_ms
    }

    /// Ends the reclaims that wait for their moment, and that nobody wants any more.
    pub fn keep_reclaims(&mut self, is_wanted: impl Fn(&HeldNote) -> bool) {
        let after = self.core.progress.seen_clock_ms.saturating_add(1);
        let locked = self.core.notes.due(false, after, u64::MAX);
        for unwanted in Vec::from_iter(locked.filter(|it| !is_wanted(&it.held)).map(position)) {
            self.core.notes.update(unwanted, |entry| entry.due = false);
        }
    }
}

impl Step<'_> {
    fn safe_horizon(&self) -> u64 {
        self.chain_now()
            .saturating_add(to_ms(SHORTEST_CLAIM))
            .min(u64::MAX - 1)
    }

    fn safe_due_notes(&self) -> impl Iterator<Item = &Entry> {
        self.core.notes.due(true, self.safe_horizon() + 1, u64::MAX)
    }

    pub fn plan_claim(&mut self, state: AccountState) -> Option<Plan> {
        self.work.chain.order_is_next &= self.work.orders.waiting().next().is_some();
        if self.work.chain.order_is_next {
            return None;
        }
        // Whoever claims for the account knows neither this device's reclaims nor its receipts.
        let stands_by = self.leaves_claims_to_another();
        let is_own_job = move |it: &&Entry| !stands_by || !it.incoming || it.is_from_receipt;
        let budget = self.budget(state);
        let plan = (self.plan_safe_claim(budget, is_own_job))
            .or_else(|| self.plan_contested_claim(budget, is_own_job));
        self.await_reclaim_moment();
        plan
    }

    /// A till can take nothing back, so it leaves the account's expired holds to a device that may pay.
    /// Says whether the claim had any, and must be planned again.
    pub fn drop_forbidden_reclaims(&mut self, claim: &Plan) -> bool {
        let (account, notes) = (self.core.keys.account(), &self.core.notes);
        let inputs = claim.inputs.iter().filter(|_| claim.goal.is_claim());
        let inputs = inputs
            .flat_map(|it| &it.positions)
            .filter_map(|at| notes.get(*at));
        let sent = Vec::from_iter(
            inputs
                .filter(|it| it.held.note.recipient != account)
                .map(position),
        );
        if sent.is_empty() || self.core.may_pay() {
            return false;
        }
        for position in sent {
            self.core.notes.update(position, |entry| entry.due = false);
        }
        true
    }

    /// A watcher begins with one small claim, so that even a slow link soon has something to show.
    fn most_notes_in_a_claim(&self) -> usize {
        let is_trial = |it: &Attempt| it.positions().len() >= FIRST_CLAIM_NOTES && !it.is_queued();
        let chain = &self.work.chain;
        if !self.work.mailbox.watching || chain.has_committed || !chain.quoted_wait.is_zero() {
            MAX_NOTES
        } else if chain.attempts.iter().any(is_trial) {
            0
        } else {
            FIRST_CLAIM_NOTES
        }
    }

    fn plan_safe_claim(
        &mut self,
        budget: CapRoom,
        is_own_job: impl Fn(&&Entry) -> bool,
    ) -> Option<Plan> {
        let notes = self.safe_due_notes().filter(is_own_job);
        let notes = those_that_fit(notes, budget, self.most_notes_in_a_claim());
        if notes.is_empty() || self.makes_way_until(Priority::Claim).is_some() {
            return None;
        }
        // While the pool is behind, small claims gather.
        let queued = self.work.chain.attempts.iter().any(Attempt::is_queued);
        let least = if queued { BULK_CLAIM_NOTES } else { 1 };
        if notes.len() < least
            || self.defers_claim_of(&notes)
            || !self.is_time_for(true, notes.len())
        {
            return None;
        }
        let inputs = self.with_paths(notes)?;
        let deadline_ms = self.claim_deadline(&inputs);
        Some(Plan::new(Goal::SafeNotes, Some(inputs), deadline_ms))
    }

    /// Voids go before claims, so a run of them takes the safe notes along.
    pub fn carry_claim(&mut self, race: &mut Plan, state: AccountState) {
        let is_run = (self.work.chain.attempts.iter()).any(|it| it.goal == Goal::Race);
        if !is_run || race.inputs.is_some() || self.leaves_claims_to_another() {
            return;
        }
        let notes = self.safe_due_notes().filter(|it| !it.is_from_receipt);
        let notes = those_that_fit(notes, self.budget(state), self.most_notes_in_a_claim());
        if !notes.is_empty()
            && let Some(inputs) = self.with_paths(notes)
        {
            race.deadline_ms = race.deadline_ms.min(self.claim_deadline(&inputs));
            race.inputs = Some(inputs);
        }
    }

    fn claim_deadline(&self, inputs: &Inputs) -> u64 {
        let notes = inputs
            .positions
            .iter()
            .filter_map(|at| self.core.notes.get(*at));
        let latest_ms = self.chain_now().saturating_add(to_ms(CLAIM_LIFETIME));
        notes.map(|it| it.reclaim_ms - 1).fold(latest_ms, u64::min)
    }

    /// Whatever is built on it dies if it loses, and is then built again ahead of the next one.
    fn plan_contested_claim(
        &mut self,
        budget: CapRoom,
        is_own_job: impl Fn(&&Entry) -> bool,
    ) -> Option<Plan> {
        let (notes, contests) = (&self.core.notes, &self.work.contests);
        let is_racing = |it: &Attempt| it.goal == Goal::ContestedNotes && !it.is_full();
        if self.work.chain.attempts.iter().any(is_racing) || self.is_looking_up_notes() {
            return None;
        }
        let due = || {
            let sent = notes.due(false, 0, self.core.progress.seen_clock_ms);
            let received = notes.due(true, 0, self.safe_horizon());
            received.chain(sent).filter(&is_own_job)
        };
        let is_clean = |entry: &&Entry| {
            let reclaim = entry.held.note.reclaim();
            reclaim.is_none_or(|it| !contests.rivals.contains(&it.sender))
        };
        let limit = (MAX_NOTES >> contests.halvings).max(1);
        let mut notes = those_that_fit(due().filter(is_clean), budget, limit);
        if notes.is_empty() {
            notes = those_that_fit(due(), budget, limit);
        }
        let inputs = self.with_paths(notes)?;
        let deadline_ms = self.chain_now().saturating_add(to_ms(CLAIM_LIFETIME));
        Some(Plan::new(Goal::ContestedNotes, Some(inputs), deadline_ms))
    }

    fn await_reclaim_moment(&mut self) {
        let after = self.core.progress.seen_clock_ms.saturating_add(1);
        let Some(locked) = self.core.notes.due(false, after, u64::MAX).next() else {
            return;
        };
        let at = self.time_to_look_for(locked.reclaim_ms, self.core.tip_at());
        if self.has_reached(self.work.mailbox.next_look_up) {
            self.work.mailbox.next_look_up = self.now + LOOK_UP_PERIOD;
            let locked = self.core.notes.due(false, after, u64::MAX).map(position);
            self.look_up_soon(locked.collect());
        }
        if self.core.tip.is_none() || self.has_reached(at) {
            self.ask_once(Topic::Tip, Call::TIP);
        }
    }

    /// The pool serves claims last, and small ones last of all. A queued claim is therefore
    /// replaced by a cancel, or by an order or a bulk claim that can take its notes along.
    pub fn overtake_queued_claims(&mut self) {
        let attempts = &self.work.chain.attempts;
        let Some(place) = attempts
            .iter()
            .position(|it| it.goal.is_claim() && it.is_queued())
        else {
            return;
        };
        let (claim, from_it) = (&attempts[place], || attempts.range(place..));
        let before = claim.signed.witness.old;
        // An order that needs the notes gains nothing unless they can ride with it.
        let funds = match claim.goal {
            Goal::SafeNotes if claim.positions().len() < BULK_CLAIM_NOTES => {
                claim.signed.witness.new
            }
            _ => before,
        };
        let behind = from_it().flat_map(|it| &it.keys).next();
        let behind = behind.and_then(|key| self.work.orders.get(key));
        let held_up = behind
            .or(self.work.orders.waiting().next())
            .is_some_and(|pending| {
                let deadline_ms = self.deadline_of(pending);
                let mut notes = claim
                    .positions()
                    .iter()
                    .filter_map(|at| self.core.notes.get(*at));
                let ride = notes.all(|it| it.reclaim_ms > deadline_ms && !it.is_from_receipt);
                let funds = if ride { funds } else { before };
                self.work.orders.lists.needs(pending) <= funds.balance && !funds.is_unopened()
            });
        let outgrown = || {
            let claims = from_it().filter(|it| it.goal == Goal::SafeNotes);
            let taken: usize = claims.map(|it| it.positions().len()).sum();
            let due = self.safe_due_notes().take(BULK_CLAIM_NOTES).count();
            let first = claim
                .positions()
                .first()
                .and_then(|at| self.core.notes.get(*at));
            claim.goal == Goal::SafeNotes
                && !first.is_some_and(|it| it.is_from_receipt)
                && claim.positions().len() < BULK_CLAIM_NOTES
                && taken + due >= BULK_CLAIM_NOTES
        };
        // A void would wait for such an order, and that for the claim.
        let may_go_first = || {
            let keys = from_it().flat_map(|it| &it.keys);
            let mut riding = keys.filter_map(|key| self.work.orders.get(key));
            !riding.any(|it| it.may_be_accepted()) && !self.overtakes_a_sent_order(&[])
        };
        let wants_to_race = self.wants_to_void() || self.race_deadline().is_some();
        if held_up || (wants_to_race && may_go_first()) {
            let serial = claim.serial;
            self.keep_waiting_for_claim(serial);
            self.drop_attempts(serial);
            self.work.chain.order_is_next = true;
            self.work.chain.raced_nonce = before.nonce + 1;
        } else if outgrown() {
            self.drop_attempts(claim.serial);
            // Its own paths would only make the same claim again.
            self.work.paths = Default::default();
        }
    }
}
