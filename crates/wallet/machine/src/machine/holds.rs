//! Captures holds, and follows each to its end.
//!
//! A live hold is neither claimed nor spent. Whoever ends one before its expiry makes change, so its
//! sender learns all from the mailbox. From the expiry on, it is a note that only its sender can take.

use std::{collections::BTreeSet, sync::Arc};

use tally_kernel::{AccountState, Address, Forbidden, Note};
use tally_protocol::{ChainTime, MAX_NOTES};
use tally_timing::PROOF;

use super::{
    Change, Event, HeldNote, Wallet,
    build::Plan,
    cap_room::CapRoom,
    chain::Goal,
    clock::to_ms,
    notes::Entry,
    orders::{Brevity, Pending, Stage},
    work::Step,
};
use crate::{Action, Capture, Failure, Order, hold_id, holds::Start};

/// The account's part in a hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Party {
    Sender,
    Payee,
}

impl Wallet {
    /// Asks whether these mandates' periods have been cancelled, which ends in `NoteLost` for each that
    /// has. A sync waits for the answers, and does not ask by itself: a biller may hold millions.
    pub fn look_up_holds(&mut self, positions: Vec<u64>) {
        self.work
            .get_or_insert_default()
            .mailbox
            .look_up_soon(positions);
    }
}

impl Step<'_> {
    fn measured_ms(&self) -> u64 {
        ChainTime::from(self.core.progress.seen_clock_ms).measured_ms()
    }

    /// For a hold that is built now, which takes a recent header.
    pub fn start_of_hold(&self) -> Start {
        let tip = self.core.tip.as_ref().expect("a dated order waits for one");
        let since_ms = self.chain_now() - self.core.progress.seen_clock_ms;
        Start {
            clock_ms: self.measured_ms() + since_ms,
            time_ms: tip.time_ms.saturating_add(since_ms),
        }
    }

    /// No hold commits once it has expired. Its order is built again, and then counts from that time.
    pub fn end_before_its_holds(&self, plan: &mut Plan) {
        let ends = plan.orders.iter().filter_map(|it| self.last_ms_of_hold(it));
        plan.deadline_ms = ends.fold(plan.deadline_ms, u64::min);
    }

    fn last_ms_of_hold(&self, order: &Order) -> Option<u64> {
        match &order.action {
            Action::Hold(hold) => Some(self.chain_now() + hold.schedule.shortest_ms() - 1),
            _ => None,
        }
    }

    pub fn note_short_holds(&mut self, plan: &Plan) {
        for order in &plan.orders {
            if self.last_ms_of_hold(order) == Some(plan.deadline_ms) {
                (self.work.orders).update(&order.key, |it| it.brevity = Brevity::Tried);
            }
        }
    }

    /// A hold that is shorter than the way to a block spoils each attempt that holds it or is built on it.
    /// So one that is to be built again lets all that wait go first.
    pub fn send_short_holds_back(&mut self) {
        let orders = &mut self.work.orders;
        let short = orders
            .near_the_front()
            .filter(|it| it.brevity == Brevity::Tried && it.list.is_none());
        for key in Vec::from_iter(short.map(|it| it.order.key.clone())) {
            if let Some(mut pending) = orders.remove(&key) {
                pending.brevity = Brevity::SentBack;
                orders.push(pending);
            }
        }
    }

    /// If a capture is first: it and those near it, past the payments and holds among them.
    fn front_captures(&self) -> impl Iterator<Item = (&Pending, &Capture)> {
        let run = self.work.orders.near_the_front().enumerate();
        let run = run.take_while(|(place, it)| match it.order.action {
            Action::Capture(_) => true,
            Action::Pay(_) | Action::Hold(_) => *place > 0,
            _ => false,
        });
        run.filter_map(|(_, it)| Some((it, it.order.action.capture()?)))
            .take(MAX_NOTES)
    }

    /// Why the capture cannot be carried out, if that is sure.
    fn hopeless_capture(&self, pending: &Pending, capture: &Capture) -> Option<Failure> {
        let entry = self.core.notes.get(capture.position);
        let is_allowed = entry.is_some_and(|entry| {
            let note = &entry.held.note;
            let (Some((party, expires_ms)), Some(hold)) = (entry.live_hold, note.hold()) else {
                return false;
            };
            let most = match party {
                Party::Payee if hold.opens_ms <= self.measured_ms() => Some(note.amount),
                Party::Payee => Some(0),
                Party::Sender => hold.is_cancellable.then_some(0),
            };
            entry.spent_at.is_none()
                && hold_id(note) == Some(capture.hold)
                && self.measured_ms() + 1 < expires_ms
                && Some(capture.amount) <= most
        });
        if pending.latest_ms <= self.core.progress.seen_clock_ms {
            return Some(Failure::GaveUp);
        }
        (!is_allowed).then_some(Failure::HoldEnded)
    }

    /// Every attempt with a capture consumes its hold before the expiry. The wallet lets go of a hold only
    /// once it is spent or has expired, so none of them can commit then.
    pub fn has_lost_its_hold(&self, pending: &Pending) -> bool {
        let capture = pending.order.action.capture();
        pending.stage == Stage::Doomed(Failure::HoldEnded)
            && !self.core.progress.rereading
            && capture.is_some_and(|it| self.core.notes.get(it.position).is_none())
    }

    /// Whether there was one.
    pub fn doom_hopeless_captures(&mut self) -> bool {
        let hopeless = self.front_captures().filter_map(|(pending, capture)| {
            Some((
                self.hopeless_capture(pending, capture)?,
                pending.order.key.clone(),
            ))
        });
        let hopeless = Vec::from_iter(hopeless);
        hopeless
            .iter()
            .for_each(|(failure, key)| self.doom(key, *failure));
        !hopeless.is_empty()
    }

    /// Refuses the captures at the front that are over the balance cap, and says whether it has.
    pub fn refuse_captures_over_the_cap(&mut self, state: AccountState) -> bool {
        let budget = self.budget(state);
        let is_over = |it: &&Pending| {
            it.order
                .action
                .capture()
                .is_some_and(|it| !{ budget }.capture(it.amount))
        };
        let first = self.work.orders.waiting().next().filter(is_over);
        // An order under way may bring another tier, or make room. Claims may never stop coming.
        let is_sure = first
            .map(|it| it.since)
            .is_some_and(|since| !self.has_orders_under_way() && self.knows_rules_as_of(since));
        if is_sure {
            let over = self.work.orders.waiting().take_while(is_over);
            let over = over.filter(|it| it.since <= self.work.account.currency.covers);
            for key in Vec::from_iter(over.map(|it| it.order.key.clone())) {
                self.work
                    .refuse(self.core, &key, Failure::Forbidden(Forbidden::BalanceCap));
            }
        }
        is_sure
    }

    /// The positions of the free holds that the next transaction is to capture.
    ///
    /// Its deadline is their soonest expiry. So those that may not last go after the others.
    fn holds_to_capture(&self, mut budget: CapRoom) -> BTreeSet<u64> {
        let free = self.front_captures().filter_map(|(_, capture)| {
            let entry = self.core.notes.get(capture.position);
            let (_, expires_ms) = entry.filter(|it| it.is_free())?.live_hold?;
            Some((capture, expires_ms.saturating_sub(self.measured_ms())))
        });
        let (free, chain) = (Vec::from_iter(free), &self.work.chain);
        let takes = self.work.round_trip().late_after() + chain.quoted_wait + 4 * PROOF;
        let longest_ms = free.iter().map(|(_, left_ms)| *left_ms).max().unwrap_or(0);
        let least_ms = (to_ms(takes) << chain.setbacks.min(8)).min(longest_ms / 2);
        let lasting = || free.iter().filter(|it| it.1 >= least_ms).map(|it| it.0);
        let mut wanted = BTreeSet::from_iter(
            lasting()
                .take_while(|it| budget.capture(it.amount))
                .map(|it| it.position),
        );
        if wanted.is_empty() && !self.has_orders_under_way() {
            wanted.extend(lasting().next().map(|it| it.position));
        }
        wanted
    }

    /// Captures share a transaction with nothing else, since a payer's cancel can spoil it.
    pub fn plan_captures(&mut self, state: AccountState) -> Option<Plan> {
        let wanted = self.holds_to_capture(self.budget(state));
        if self.work.account.is_behind()
            || self.is_looking_up_notes()
            || !self.is_time_for(false, wanted.len())
        {
            return None;
        }
        let mut inputs = self.with_paths(Vec::from_iter(wanted))?;
        let mut shown = BTreeSet::from_iter(inputs.positions.drain(..));
        let mut plan = Plan::new(Goal::Orders, None, u64::MAX);
        for (pending, capture) in self.front_captures() {
            if shown.remove(&capture.position) {
                let (_, expires_ms) = self.core.notes.get(capture.position)?.live_hold?;
                let last_ms = (self.core.progress.seen_clock_ms)
                    .saturating_add(expires_ms - 1 - self.measured_ms());
                plan.deadline_ms = plan.deadline_ms.min(last_ms).min(self.deadline_of(pending));
                plan.orders.push(pending.order.clone());
                inputs.positions.push(capture.position);
            }
        }
        self.work.chain.order_is_next = false;
        plan.inputs = Some(inputs);
        Some(plan)
    }

    /// Whether a committed action is the one that was ordered. The wallet chooses a charge's period, so
    /// another device's may be another. A capture's hold is only its maker's word, so its note must agree.
    pub fn carries_out(&self, done: &Action, ordered: &Action) -> bool {
        let is_same_charge = |(done, ordered): (&Capture, &Capture)| {
            let taken = self.core.notes.get(done.position);
            (done.hold, done.amount) == (ordered.hold, ordered.amount)
                && done.amount > 0
                && taken.is_some_and(|it| hold_id(&it.held.note) == Some(done.hold))
        };
        done == ordered
            || done
                .capture()
                .zip(ordered.capture())
                .is_some_and(is_same_charge)
    }

    /// What goes back for each of the plan's captures.
    pub fn changes(&self, plan: &Plan) -> impl Iterator<Item = (Note, Address)> {
        plan.orders.iter().filter_map(|order| {
            let capture = order.action.capture()?;
            let hold = &self.core.notes.get(capture.position)?.held.note;
            hold.change(capture.position, hold.amount - capture.amount)
        })
    }

    /// The mailbox holds the change of the hold at `position`.
    pub fn hold_has_ended(&mut self, position: u64) {
        if self.core.notes.remove(position).is_some() {
            self.save(Change::NoteLost(position));
        }
    }

    /// Up to this clock, the wallet has read all that shows `party` the end of a hold: the mailbox for
    /// a sender, and the account for a payee.
    pub fn expire_holds(&mut self, party: Party, clock: ChainTime) {
        let expired = self.core.notes.expired_holds(party, clock.measured_ms());
        // A sender that learnt of a hold late may have passed its change, and is asking.
        let is_sure = |it: &&Entry| {
            it.spent_at.is_none()
                && (party == Party::Payee || !self.work.mailbox.suspects(it.held.position))
        };
        for held in Vec::from_iter(expired.filter(is_sure).map(|it| it.held.clone())) {
            self.expire_hold(party, held);
        }
    }

    /// A proof under a block with this clock shows that the note is unspent.
    pub fn expire_if_sent(&mut self, held: Arc<HeldNote>, clock: ChainTime) {
        let live_hold = self
            .core
            .notes
            .get(held.position)
            .and_then(|it| it.live_hold);
        if matches!(live_hold, Some((Party::Sender, expires_ms)) if expires_ms <= clock.measured_ms())
        {
            self.expire_hold(Party::Sender, held);
        }
    }

    fn expire_hold(&mut self, party: Party, held: Arc<HeldNote>) {
        self.save(Change::HoldExpired(held.position));
        match party {
            Party::Sender => {
                let is_due = self.work.mailbox.claiming || self.work.mailbox.watching;
                self.core.notes.update(held.position, |entry| {
                    (entry.live_hold, entry.incoming, entry.due) = (None, true, is_due);
                });
            }
            Party::Payee => self.hold_has_ended(held.position),
        }
        self.tell(Event::HoldExpired(held));
    }
}
