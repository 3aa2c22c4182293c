//! Decides when the chain grows, and which orders its next attempt holds.

use std::{cell::LazyCell, mem, ops::ControlFlow, time::Duration};

use rand::CryptoRng;
use tally_kernel::{AccountState, Forbidden};
use tally_protocol::{BULK_CLAIM_NOTES, MAX_NOTES};
use tally_timing::RETRY_PAUSE;

use super::{
    CallId,
    build::Plan,
    calls::pause,
    cap_room::CapRoom,
    chain::{Attempt, Goal, MAX_CHAIN},
    clock::to_ms,
    issuing::{is_top_up, stand_in_cost},
    notes::Entry,
    orders::{Brevity, Pending},
    paths::Inputs,
    turns::LONGEST_PAUSE,
    turns::Priority,
    work::Step,
};
use crate::{Action, Failure, Payment};

/// An order with more patience than this is built again, so that no witness is at large for days.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(3600);
/// So many attempts of a kind that are not full start at once.
const UNPACED: usize = 2;
/// So many are under way when one starts with each block and the pool keeps up. Beyond that each
/// waits twice as long as the last, so that a busy wallet adds few jobs to a long queue.
const STEADY: usize = 6;

impl Step<'_> {
    pub fn plan(&mut self, rng: &mut impl CryptoRng) {
        (self.core.notes).follow_clock(self.core.progress.seen_clock_ms.into());
        let chain = &mut self.work.chain;
        if mem::take(&mut chain.needs_pause) && chain.setbacks > 1 {
            let until = self.now + pause(RETRY_PAUSE, chain.setbacks - 1, rng);
            chain.not_before = chain.not_before.max(until);
        }
        self.tend_waiting_notes();
        let has_work = !self.work.orders.is_empty() || self.core.notes.has_due();
        if !has_work || self.work.account.is_behind() {
            return;
        }
        self.overtake_queued_claims();
        self.overtake_waiting_voids();
        while let Some(state) = self.state_to_build_on() {
            let Some(plan) = self
                .next_plan(state)
                .filter(|it| self.may_try(it.goal, state.nonce))
            else {
                return self.put_aside_what_is_over_the_cap(state);
            };
            if !self.drop_forbidden_reclaims(&plan) {
                if matches!(plan.goal, Goal::Orders | Goal::Funds) {
                    self.work.turn.order_nonce = state.nonce + 1;
                }
                self.build(state, plan, rng);
            }
        }
    }

    fn state_to_build_on(&mut self) -> Option<AccountState> {
        let attempts = &self.work.chain.attempts;
        // A gateway keeps no child of an attempt that it does not hold.
        let is_end = |it: &Attempt| {
            it.goal == Goal::Rotation || it.passes_a_freeze() || it.turned_away || it.is_on_device()
        };
        if attempts.len() >= MAX_CHAIN || attempts.iter().any(is_end) {
            return None;
        }
        let state = attempts.back().map(|it| it.signed.witness.new);
        let ready = !self.work.account.is_behind() && self.has_reached(self.work.chain.not_before);
        state.or(self.core.progress.state).filter(|_| ready)
    }

    fn next_plan(&mut self, state: AccountState) -> Option<Plan> {
        let has_orders = self.work.orders.waiting().next().is_some() || self.wants_to_void();
        let has_work = has_orders || self.core.notes.has_due();
        if has_work && self.needs_clock() {
            return None;
        }
        if let Some(plan) = self.plan_frozen_veto() {
            return Some(plan);
        }
        // A void and an order that is short of time do not wait for another device.
        let soonest = self.work.orders.next_give_up().map(|it| it.give_up_at);
        let can_wait = |until| soonest.is_some_and(|at| at > until + LONGEST_PAUSE);
        if has_orders
            && !self.wants_to_void()
            && self.work.turn.holds_back_orders()
            && self.makes_way_until(Priority::Order).is_some_and(can_wait)
        {
            return self.plan_claim(state);
        }
        self.plan_orders(state)
            .or_else(|| {
                self.plan_race(state)
                    .filter(|it| self.may_try(it.goal, state.nonce))
            })
            .or_else(|| self.plan_claim(state))
    }

    /// Whether an attempt of this size may start now, or should gather more first.
    pub fn is_time_for(&mut self, claim: bool, size: usize) -> bool {
        let is_like = |it: &&Attempt| it.goal.is_claim() == claim && !it.is_full();
        let like = || self.work.chain.attempts.iter().filter(is_like);
        let (count, Some(last)) = (like().count(), like().next_back()) else {
            return true;
        };
        // Notes come once a block, and each block's should go at once.
        let gap = self.genesis().shortest_interval() * 3 / 4;
        let at = last.built_at + gap * (1 << count.saturating_sub(STEADY).min(16));
        size >= MAX_NOTES || count < UNPACED || self.has_reached(at)
    }

    pub fn deadline_of(&self, pending: &Pending) -> u64 {
        let give_up_at = pending.order.give_up_at.min(self.now + LONGEST_ATTEMPT);
        self.chain_ms(give_up_at).min(pending.latest_ms)
    }

    fn front_run(&self) -> impl Iterator<Item = &Pending> {
        let shared = self.front_supply_changes();
        let others = shared.is_empty().then(|| self.front_others());
        shared.into_iter().chain(others.into_iter().flatten())
    }

    /// The run of payments and holds at the front, past the captures and top-ups among them, or one order of another
    /// kind. A list or a mandate that has no room waits for the next transaction.
    fn front_others(&self) -> impl Iterator<Item = &Pending> {
        let is_payment =
            |it: &&Pending| matches!(it.order.action, Action::Pay(_) | Action::Hold(_));
        let first = self.work.orders.waiting().next();
        let most = first.filter(is_payment).map_or(1, |_| MAX_NOTES);
        let seen_ms = self.core.progress.seen_clock_ms;
        let (orders, mut last_list) = (&self.work.orders, None);
        let run = orders
            .near_the_front()
            .filter(|it| it.order.action.capture().is_none() && !is_top_up(it));
        let run = run.take(most).scan(0, |outputs, it| {
            Some((
                mem::replace(outputs, *outputs + it.order.action.output_count()),
                it,
            ))
        });
        let run = run.take_while(move |(before, it)| {
            let begins = mem::replace(&mut last_list, it.list) != it.list;
            let list = it.list.and_then(|it| orders.lists.get(it));
            let size = list
                .filter(|_| begins)
                .map_or(it.order.action.output_count(), |it| it.places.len());
            let may_join = *before == 0 || it.brevity != Brevity::SentBack;
            may_join
                && before + size <= MAX_NOTES
                && (most == 1 || is_payment(it))
                && it.latest_ms > seen_ms
        });
        run.map(|(_, pending)| pending)
    }

    fn plan_orders(&mut self, state: AccountState) -> Option<Plan> {
        self.send_short_holds_back();
        self.doom_overdrafts(state);
        let (first, short, deadline_ms) = loop {
            while self.doom_hopeless_captures() || self.refuse_captures_over_the_cap(state) {}
            let first = self.work.orders.waiting().next()?;
            if first.order.action.capture().is_some() {
                return self.plan_captures(state);
            }
            let (key, deadline_ms) = (first.order.key.clone(), self.deadline_of(first));
            match self.hopeless(first, state) {
                Some(failure) => self.doom(&key, failure),
                None => {
                    break (
                        first.order.action.clone(),
                        self.shortfall(state, first),
                        deadline_ms,
                    );
                }
            }
        };
        if let Some(plan) = self.plan_passing(state, deadline_ms) {
            return plan;
        }
        let (size, total) = self.front_run().fold((0, 0u64), |(size, total), it| {
            (
                size + it.order.action.output_count().max(1),
                total.saturating_add(it.order.action.cost()),
            )
        });
        let dated = |it: &Pending| match &it.order.action {
            Action::Pay(payment) => payment.reclaim_after.is_some(),
            action => matches!(action, Action::Mint(_) | Action::TopUp(_) | Action::Hold(_)),
        };
        // No short deadline checks the clock that a signer's hold counts from.
        let is_unchecked = self.core.keys.outside_key().is_some()
            && (self.front_run()).any(|it| matches!(it.order.action, Action::Hold(_)));
        // A wrong reclaim moment or expiry cannot be mended, and a mint is judged by the supply.
        if (self.front_run().any(dated) && self.needs_recent_tip())
            || (is_unchecked && self.needs_moving_tip())
            || (first.minted() > Some(self.room_in_supply()) && self.has_orders_under_way())
            || !self.is_time_for(false, size)
        {
            return None;
        }
        self.work.chain.order_is_next = false;
        let needs = self
            .work
            .orders
            .lists
            .needs(self.work.orders.waiting().next()?);
        let (mut inputs, budget) = (None, self.budget(state));
        if short > 0 {
            let wanted = total.saturating_sub(state.balance).max(short);
            let notes = (self.notes_within(budget.paying(total), wanted, deadline_ms))
                .or_else(|| self.notes_for(budget.paying(needs), short, wanted, deadline_ms));
            let notes = match notes {
                Some(notes) => notes,
                None => match self.look_for_funds(state, short, needs, deadline_ms) {
                    ControlFlow::Break(plan) => return plan,
                    ControlFlow::Continue(()) => self.last_resort(short, deadline_ms)?,
                },
            };
            inputs = Some(self.with_paths_to_fund(notes, short, budget)?);
        }
        let inputs = self.with_riders(inputs, budget.paying(needs), deadline_ms);
        let mut funds = state.balance.saturating_add(self.worth_of(inputs.as_ref()));
        let mut plan = Plan::new(Goal::Funds, inputs, deadline_ms);
        let mut last_list = None;
        for pending in self.front_run() {
            let begins = mem::replace(&mut last_list, pending.list) != pending.list;
            let (cost, lent) = (
                pending.order.action.cost(),
                stand_in_cost(&pending.order.action),
            );
            // An order that stays alone needs no stand-in.
            let lent_too = if plan.orders.is_empty() { 0 } else { lent };
            let needs = self
                .work
                .orders
                .lists
                .needs(pending)
                .saturating_add(lent_too);
            if (begins || pending.list.is_none()) && funds < needs {
                break;
            }
            funds = funds.saturating_sub(cost).saturating_sub(lent);
            plan.goal = Goal::Orders;
            plan.deadline_ms = plan.deadline_ms.min(self.deadline_of(pending));
            plan.orders.push(pending.order.clone());
        }
        Some(plan)
    }

    /// Calls from this one on find all the money that the account had when the order was given.
    fn funds_since(&self, pending: &Pending) -> CallId {
        pending.since.max(self.work.mailbox.lent_before)
    }

    /// Whether the wallet knows all the money that the account had when the order was given.
    fn has_looked_for(&self, pending: &Pending) -> bool {
        let currency = &self.work.account.currency;
        // A note that is known to be spent may have gone to another device of this account.
        currency.covers >= self.funds_since(pending)
            && self.work.mailbox.read >= currency.from
            && !self.work.mailbox.may_miss_notes
            && self.core.notes.spent().next().is_none()
    }

    /// Ends the payments at the front that the account could not afford even if all before them
    /// failed. Each would otherwise cut a transaction short, and wait for it to commit.
    fn doom_overdrafts(&mut self, state: AccountState) {
        let is_payment = |it: &Pending| matches!(it.order.action, Action::Pay(_));
        let at_hand = state.balance.saturating_add(self.core.notes.free_worth());
        let is_doubtful = |it: &&Pending| {
            it.list.is_none() && it.order.action.cost() > at_hand && self.has_looked_for(it)
        };
        let front = || self.work.orders.waiting().take_while(|it| is_payment(it));
        if !front().take(MAX_NOTES).any(|it| is_doubtful(&it)) {
            return;
        }
        let riding = self.work.chain.attempts.iter().flat_map(|it| &it.keys);
        let actions = riding.map(|key| Some(&self.work.orders.get(key)?.order.action));
        let lent = |it: &Action| u64::from(it.shares_with(it));
        let costs = actions.map(|it| it.map_or(u64::MAX, |it| it.cost().saturating_add(lent(it))));
        let most = costs.fold(at_hand, u64::saturating_add);
        let overdrafts = front().filter(is_doubtful);
        let overdrafts = overdrafts.filter(|it| it.order.action.cost() > most);
        for key in Vec::from_iter(overdrafts.map(|it| it.order.key.clone())) {
            self.doom(&key, Failure::Overdraft);
        }
    }

    pub fn has_orders_under_way(&self) -> bool {
        self.work
            .chain
            .attempts
            .iter()
            .any(|it| !it.keys.is_empty())
    }

    /// Why the first waiting order cannot be carried out, if that is sure.
    fn hopeless(&self, first: &Pending, state: AccountState) -> Option<Failure> {
        let core = &self.core;
        // An order of the chain that fails leaves its money for this one.
        let is_next = || !self.has_orders_under_way();
        let supply = core.tip.as_ref().filter(|_| self.has_recent_tip());
        let action = &first.order.action;
        let lacks = self.shortfall(state, first) > core.notes.free_worth()
            && self.has_looked_for(first)
            && is_next();
        match action {
            _ if first.latest_ms <= core.progress.seen_clock_ms => Some(Failure::GaveUp),
            Action::Rotate if !core.keys.can_rotate(&first.order.key) => Some(Failure::NoNextKey),
            Action::Mint(amount) | Action::TopUp(Payment { amount, .. }) if is_next() => {
                let overflows = supply.is_some_and(|it| it.supply.checked_add(*amount).is_none());
                overflows.then_some(Failure::Overflow)
            }
            Action::Rotate | Action::Govern(_) if lacks => Some(Failure::NotOpen),
            _ => lacks.then_some(Failure::Overdraft),
        }
    }

    /// No transaction's worth of safe notes makes up what the first order is `short` of. Reading on may
    /// find a larger note, and is cheaper than claiming many small ones.
    ///
    /// It continues once it is sure that no read and no claim can bring more.
    fn look_for_funds(
        &mut self,
        state: AccountState,
        short: u64,
        needs: u64,
        deadline_ms: u64,
    ) -> ControlFlow<Option<Plan>> {
        let first = self.work.orders.waiting().next().expect("it is short");
        let (key, since) = (first.order.key.clone(), self.funds_since(first));
        let is_last_word = self.has_looked_for(first) && !self.has_orders_under_way();
        if self.work.account.checked < since {
            self.work.mark_stale(self.core);
            self.check_notes_block(since);
        } else if self.work.mailbox.read < since {
            self.work.mailbox.wants_page = true;
            self.check_notes_block(since);
        } else if short > self.core.notes.free_worth() {
            // Once that is sure, it waits for the orders before it.
            if self.work.account.currency.covers < since {
                self.work.doubt_currency(self.core, self.now);
            }
        } else {
            let budget = self.budget(state);
            let mut room = budget.paying(needs);
            let fitting = self.safe_notes(deadline_ms).filter(|it| room.take(it));
            let fitting = Vec::from_iter(fitting.take(MAX_NOTES).map(|it| it.held.position));
            if fitting.len() == MAX_NOTES {
                let plan = |inputs| Plan::new(Goal::Funds, Some(inputs), deadline_ms);
                return ControlFlow::Break(self.with_paths(fitting).map(plan));
            }
            let needs_a_claim = |it: &Entry| {
                it.incoming && it.is_free() && !it.is_safe(deadline_ms) && budget.fits(it)
            };
            if !self.core.notes.make_due(needs_a_claim) {
                if self.knows_rules_as_of(since) && is_last_word {
                    return ControlFlow::Continue(());
                }
            } else if let Some(why) = self.refusal_of_claims_as_of(state.nonce, since)
                && is_last_word
            {
                self.work.refuse(self.core, &key, Failure::Forbidden(why));
            }
        }
        ControlFlow::Break(None)
    }

    /// The account has the first order's money, and may not take it in. If safe notes add up, the kernel
    /// judges them, since the order may itself lift the cap. If none do, the order is refused.
    fn last_resort(&mut self, short: u64, deadline_ms: u64) -> Option<Vec<u64>> {
        let (notes, worth) = self.largest_safe_notes(short, deadline_ms);
        if worth >= short {
            return Some(notes);
        }
        let key = self.work.orders.waiting().next()?.order.key.clone();
        let why = self.refusal_by_policy(&key).unwrap_or_else(|| {
            let notes = self.core.notes.largest_first();
            let allowed = notes.filter(self.has_power_over()).map(Entry::amount);
            match allowed.fold(0, u64::saturating_add) >= short {
                true => Forbidden::BalanceCap,
                false => Forbidden::NoPower,
            }
        });
        self.work.refuse(self.core, &key, Failure::Forbidden(why));
        None
    }

    /// If the paths at hand cover too few of the notes, those are claimed first. Under a cap they may
    /// fit only beside the payment, and it then asks for the paths of all.
    fn with_paths_to_fund(
        &mut self,
        notes: Vec<u64>,
        short: u64,
        mut budget: CapRoom,
    ) -> Option<Inputs> {
        let inputs = self.with_paths(notes.clone())?;
        let mut covered = (inputs.positions.iter()).filter_map(|at| self.core.notes.get(*at));
        if self.worth_of(Some(&inputs)) >= short || covered.all(|it| budget.take(it)) {
            return Some(inputs);
        }
        self.work.paths = Default::default();
        self.with_paths(notes)
    }

    /// Whether this device may consume a note. A till can take nothing back.
    fn has_power_over(&self) -> impl Fn(&&Entry) -> bool {
        let (account, may_pay) = (
            self.core.keys.account(),
            LazyCell::new(|| self.core.may_pay()),
        );
        move |it| it.held.note.recipient == account || *may_pay
    }

    /// Those that this device can put into an order's transaction, largest first.
    fn safe_notes(&self, deadline_ms: u64) -> impl Iterator<Item = &Entry> {
        let notes = self.core.notes.largest_first();
        (notes.filter(move |it| it.is_safe(deadline_ms))).filter(self.has_power_over())
    }

    /// Safe notes that make up `short` within the budget. With no cap, it goes on towards `wanted`.
    fn notes_for(
        &self,
        budget: CapRoom,
        short: u64,
        wanted: u64,
        deadline_ms: u64,
    ) -> Option<Vec<u64>> {
        if budget.has_cap() {
            return self.notes_within(budget, short, deadline_ms);
        }
        let (notes, worth) = self.largest_safe_notes(wanted, deadline_ms);
        (worth >= short).then_some(notes)
    }

    /// The fewest that add up to `wanted`, or a transaction's worth, and their sum.
    fn largest_safe_notes(&self, wanted: u64, deadline_ms: u64) -> (Vec<u64>, u64) {
        let (mut positions, mut worth) = (Vec::new(), 0u64);
        for entry in self.safe_notes(deadline_ms).take(MAX_NOTES) {
            if worth >= wanted {
                break;
            }
            worth = worth.saturating_add(entry.amount());
            positions.push(entry.held.position);
        }
        (positions, worth)
    }

    /// Under a cap, safe notes that add up to `wanted` and keep within it: the largest that fit, or else
    /// the account's own money alone.
    fn notes_within(&self, budget: CapRoom, wanted: u64, deadline_ms: u64) -> Option<Vec<u64>> {
        let account = self.core.keys.account();
        let choose = |takes_income: bool| {
            let (mut budget, mut positions) = (budget, Vec::new());
            for entry in self.safe_notes(deadline_ms) {
                if (takes_income || !entry.is_income_of(&account)) && budget.take(entry) {
                    positions.push(entry.held.position);
                }
                if budget.gained >= wanted || positions.len() == MAX_NOTES {
                    break;
                }
            }
            (budget.gained >= wanted).then_some(positions)
        };
        [true, false]
            .into_iter()
            .filter(|_| budget.has_cap())
            .find_map(choose)
    }

    /// Adds notes that cost no call, but so few that the payment's upload stays short.
    fn with_riders(
        &self,
        needed: Option<Inputs>,
        mut budget: CapRoom,
        deadline_ms: u64,
    ) -> Option<Inputs> {
        let Inputs {
            paths,
            mut positions,
        } = needed.or_else(|| {
            Some(Inputs {
                paths: self.work.paths.newest()?.clone(),
                positions: Vec::new(),
            })
        })?;
        let has_room = positions
            .iter()
            .filter_map(|at| self.core.notes.get(*at))
            .all(|it| budget.take(it));
        for entry in paths.free(&self.core.notes).filter(self.has_power_over()) {
            if !has_room || positions.len() >= BULK_CLAIM_NOTES {
                break;
            }
            if entry.is_safe(deadline_ms)
                && !positions.contains(&entry.held.position)
                && budget.take(entry)
            {
                positions.push(entry.held.position);
            }
        }
        positions.sort_unstable();
        (!positions.is_empty()).then_some(Inputs { paths, positions })
    }

    fn worth_of(&self, inputs: Option<&Inputs>) -> u64 {
        let positions = inputs.iter().flat_map(|it| &it.positions);
        let notes = positions.filter_map(|at| self.core.notes.get(*at));
        notes.map(Entry::amount).fold(0, u64::saturating_add)
    }

    /// A transaction that pays nothing. It takes a note if that is needed to open the account.
    fn plan_race(&mut self, state: AccountState) -> Option<Plan> {
        if state.is_unopened() && self.core.notes.largest_first().next().is_none() {
            self.give_up_voiding();
            return None;
        }
        let latest_ms = self.chain_now().saturating_add(to_ms(LONGEST_ATTEMPT));
        let deadline_ms = match self.wants_to_void() {
            true => latest_ms,
            false => self.race_deadline()?.min(latest_ms),
        };
        // Such an order is about to be built, and does the same job.
        let next = self.work.orders.waiting().next();
        if next.is_some_and(|it| self.can_afford(state, it)) || self.overtakes_a_sent_order(&[]) {
            return None;
        }
        let mut inputs = None;
        if state.is_unopened() {
            let notes = || {
                self.core
                    .notes
                    .largest_first()
                    .filter(|it| !it.is_from_receipt)
            };
            let budget = self.budget(state);
            let note = notes()
                .find(|it| budget.fits(it))
                .or(notes().next())?
                .held
                .position;
            inputs = Some(self.with_paths(vec![note])?);
        }
        let mut race = Plan::new(Goal::Race, inputs, deadline_ms);
        if self.wants_to_void() {
            self.carry_claim(&mut race, state);
        }
        Some(race)
    }

    /// Whether one transaction on `state` can carry it out.
    pub fn can_afford(&self, state: AccountState, pending: &Pending) -> bool {
        let short = self.shortfall(state, pending);
        let budget = || (self.budget(state)).paying(self.work.orders.lists.needs(pending));
        short == 0 || (self.notes_for(budget(), short, short, self.deadline_of(pending))).is_some()
    }

    /// What the notes of its transaction must add up to. Only a note or a mint opens an account.
    fn shortfall(&self, state: AccountState, pending: &Pending) -> u64 {
        let opens = state.is_unopened() && pending.order.action.minted().is_none();
        let needs = self.work.orders.lists.needs(pending);
        needs.saturating_sub(state.balance).max(opens.into())
    }
}
