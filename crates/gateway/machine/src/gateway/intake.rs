//! Which lane a call takes, when it leaves, and what it is told if it is shed.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tally_api::{Call, Cause, Refusal};
use tally_timing::READING_LIFE;

use super::Gateway;
use crate::{
    Caller, Client, Decoded, Lane, LaneFigures, jobs,
    lanes::{Gate, Lanes, Recent, shed_refusal},
    limits::{
        LANE_BYTES, LANE_WAIT, LONGEST_CLAIM_PAUSE, LONGEST_SHED_PAUSE, LONGEST_UNASKED_PAUSE,
        SHED_MEMORY, SHED_PAUSE, SMALLEST_BACKLOG, WATCH_LINGER,
    },
    offers::millis,
    outbox::Asker,
    placed::Placed,
};

pub(super) struct Arrival<C> {
    pub client: Client,
    pub call: Decoded,
    pub caller: C,
}

/// From a lane's first refusal to its latest, with no long gap.
#[derive(Clone, Copy)]
struct Shedding {
    began: Instant,
    last: Instant,
}

impl Shedding {
    fn pause(self) -> Duration {
        SHED_PAUSE + (self.last - self.began)
    }
}

pub(super) struct Intake<C> {
    /// Calls that wait for their accounts' rows, and their memory.
    unsorted: VecDeque<Arrival<C>>,
    unsorted_bytes: usize,
    lanes: Lanes<Arrival<C>>,
    /// In the units of [`Lane::work`].
    work_left: usize,
    /// By lane.
    shedding: [Option<Shedding>; Lane::COUNT],
    totals: [LaneFigures; Lane::COUNT],
    /// The payments that were shed lately.
    shed: Recent,
    gate: Arc<Gate>,
    /// In this tick, while reads are shed.
    reads_served: HashMap<Client, usize>,
}

impl<C> Intake<C> {
    pub fn new() -> Self {
        Self {
            unsorted: VecDeque::new(),
            unsorted_bytes: 0,
            lanes: Lanes::default(),
            work_left: usize::MAX,
            shedding: [None; Lane::COUNT],
            totals: Default::default(),
            shed: Recent::default(),
            gate: Arc::default(),
            reads_served: HashMap::default(),
        }
    }

    pub fn tick(&mut self, now: Instant, is_outage: bool) {
        self.shed.tick(now);
        for (lane, shedding) in Lane::ALL.into_iter().zip(&mut self.shedding) {
            // A lane that was empty for a moment sheds again only after a burst's time.
            let has_queue = self.lanes.wait(now, lane) >= LANE_WAIT;
            shedding.take_if(|it| now >= it.last + READING_LIFE && !has_queue);
        }
        let most_served = self.reads_served.drain().map(|it| it.1).max().unwrap_or(0);
        let shedding = self.shedding[Lane::Reads as usize];
        let shedding = shedding.map(|it| (most_served, it.pause().min(LONGEST_SHED_PAUSE)));
        self.gate.tick(now, is_outage, shedding);
    }

    pub fn sheds_jobs(&self) -> bool {
        (Lane::ALL.into_iter()).any(|it| it.makes_jobs() && self.shedding[it as usize].is_some())
    }

    pub fn is_behind(&self, now: Instant) -> bool {
        let has_queue = |lane| self.lanes.wait(now, lane) >= LANE_WAIT;
        self.shedding.iter().any(Option::is_some) || Lane::ALL.into_iter().any(has_queue)
    }

    fn has_shed(&self, payment: &Placed) -> bool {
        self.shed.contains(payment.payment_key())
    }

    pub fn is_payers_read(&self, call: &Call) -> bool {
        self.gate.is_payers_read(call)
    }

    pub fn payments_wait(&self, now: Instant) -> Duration {
        self.lanes.wait(now, Lane::Payments)
    }

    pub fn figures(&self) -> [LaneFigures; Lane::COUNT] {
        let mut totals = self.totals;
        totals[Lane::Reads as usize].shed += self.gate.refused();
        Lane::ALL.map(|lane| LaneFigures {
            waiting: self.lanes.len(lane),
            ..totals[lane as usize]
        })
    }

    /// Counts a refusal. Its pause grows as the overload lasts.
    fn refusal(&mut self, now: Instant, lane: Lane, cause: Cause, longest: Duration) -> Refusal {
        let began = self.shedding[lane as usize].map_or(now, |it| it.began);
        let shedding = *self.shedding[lane as usize].insert(Shedding { began, last: now });
        let shed = &mut self.totals[lane as usize].shed;
        *shed += 1;
        shed_refusal(cause, shedding.pause().min(longest), *shed)
    }
}

impl<C: Caller> Gateway<C> {
    /// Cheaper than one at a time: their accounts are fetched from memory side by side.
    pub fn handle_calls(&mut self, now: Instant, calls: Vec<(Client, Decoded, C)>) {
        if let Some(chain) = &self.chain {
            let slots = (calls.iter()).filter_map(|(_, call, _)| Some(call.intent.as_ref()?.slot));
            for (account, _) in slots.clone() {
                std::hint::black_box(chain.accounts.get(&account));
            }
            self.jobs.expect(slots);
        }
        for (client, call, caller) in calls {
            self.handle_call(now, client, call, caller);
        }
    }

    pub fn handle_call(&mut self, now: Instant, client: Client, call: Decoded, caller: C) {
        self.out.now = now;
        match call.request.call {
            Call::Prove { .. } => self.fitness.payment_came(now, true),
            Call::Submit { .. } => self.fitness.payment_came(now, false),
            _ => {}
        }
        if let Some(intent) = call.intent.as_ref().filter(|_| self.out.reads.is_outage()) {
            self.intake.gate.add_payer(&intent.slot.0);
        }
        let arrival = Arrival {
            client,
            call,
            caller,
        };
        match self.watch_account(&arrival.call) {
            true => {
                self.intake.unsorted_bytes += arrival.call.memory();
                self.intake.unsorted.push_back(arrival);
            }
            false => self.sort(arrival),
        }
    }

    /// Returns whether the call is to wait for its account's row. Only that tells a late copy from a new
    /// payment, and lets the gateway say by itself that a shed one has not committed.
    fn watch_account(&mut self, call: &Decoded) -> bool {
        let (now, Some(intent)) = (self.out.now, &call.intent) else {
            return false;
        };
        (self.out.watches.accounts).try_keep(now, intent.slot.0, WATCH_LINGER)
            && self.awaits_row(call)
            && self.fitness.unfit().is_none()
            && self.intake.unsorted_bytes < LANE_BYTES
    }

    fn awaits_row(&self, call: &Decoded) -> bool {
        !self.out.watches.are_late(self.out.now)
            && (self.chain.as_ref().zip(call.intent.as_ref()))
                .is_some_and(|(chain, intent)| chain.accounts.get(&intent.slot.0).is_none())
    }

    /// Rows come in the order of their calls.
    pub(super) fn sort_waiting_calls(&mut self) {
        while (self.intake.unsorted.front()).is_some_and(|it| !self.awaits_row(&it.call))
            && let Some(arrival) = self.intake.unsorted.pop_front()
        {
            self.intake.unsorted_bytes -= arrival.call.memory();
            self.sort(arrival);
        }
    }

    fn sort(&mut self, arrival: Arrival<C>) {
        let lane = self.lane_of(&arrival.call);
        if self.asks_in_vain(&arrival.call) {
            return self.shed(lane, arrival);
        }
        let is_clear = self.intake.lanes.is_empty() && self.intake.work_left > 0;
        match is_clear && (!lane.makes_jobs() || self.has_room_for_job()) {
            true => self.take_turn(lane, arrival),
            false => self.queue(lane, arrival),
        }
    }

    pub fn gate(&self) -> Arc<Gate> {
        self.intake.gate.clone()
    }

    /// From now on calls leave their lanes only until they add up to `work`, counted in small reads.
    /// An owner that is short of cores allows more once it has caught up with what it has begun.
    pub fn allow_work(&mut self, work: usize) {
        self.intake.work_left = work;
    }

    pub fn work_left(&self) -> usize {
        self.intake.work_left
    }

    /// Serves the calls whose turn has come, and sheds those that are overdue.
    pub(super) fn run_lanes(&mut self) {
        let sheds_jobs = self.intake.sheds_jobs();
        self.intake.lanes.is_clearing = self.out.backlog.is_clearing(self.out.now);
        while self.intake.work_left > 0
            && !self.intake.lanes.is_empty()
            && let Some((lane, arrival)) =
                self.intake.lanes.pop(self.has_room_for_job(), sheds_jobs)
        {
            self.take_turn(lane, arrival);
        }
        while let Some((lane, arrival)) = self.intake.lanes.pop_overdue(self.out.now) {
            // A copy of it, its block or a payment on top of it may have come meanwhile.
            match lane.makes_jobs().then(|| self.lane_of(&arrival.call)) {
                Some(sooner) if sooner < lane => self.queue(sooner, arrival),
                _ => self.shed(lane, arrival),
            }
        }
        (self.out.reads).set_calls_wait(!self.intake.lanes.is_empty());
    }

    /// A gateway that sends everyone away makes no job, and its callers should hear that at once.
    fn has_room_for_job(&self) -> bool {
        self.jobs.has_room() || self.fitness.sends_away(self.out.now, u8::MAX).is_some()
    }

    fn take_turn(&mut self, lane: Lane, arrival: Arrival<C>) {
        self.intake.work_left = self.intake.work_left.saturating_sub(lane.work());
        self.intake.totals[lane as usize].served += 1;
        if lane == Lane::Reads && self.intake.shedding[lane as usize].is_some() {
            *self.intake.reads_served.entry(arrival.client).or_default() += 1;
        }
        self.serve(arrival);
    }

    fn lane_of(&self, call: &Decoded) -> Lane {
        match (&call.request.call, &call.intent, &self.chain) {
            (Call::Prove { .. } | Call::Submit { .. }, Some(intent), Some(chain)) => {
                match self.jobs.lane_of(chain, intent) {
                    Lane::Payments if self.intake.has_shed(intent) => Lane::Retries,
                    lane => lane,
                }
            }
            (_, Some(_), _) => Lane::Outcomes,
            (call, ..) if self.intake.is_payers_read(call) => Lane::Outcomes,
            _ => Lane::Reads,
        }
    }

    /// Every payment that is shed asks for its outcome, and nearly none has one. The replicas are kept
    /// for those that may.
    fn asks_in_vain(&self, call: &Decoded) -> bool {
        let waiting = self.out.reads.len() + self.intake.lanes.len(Lane::Outcomes);
        matches!(call.request.call, Call::Outcome { wait_ms: 0, .. })
            && self.intake.sheds_jobs()
            && (self.chain.as_ref().zip(call.intent.as_ref())).is_some_and(|(chain, intent)| {
                (self.intake.has_shed(intent) || waiting > SMALLEST_BACKLOG)
                    && self.jobs.holding(intent).is_none()
                    && chain.is_undecided(intent)
                    && chain.can_answer(self.out.now, call.request.min_height)
            })
    }

    fn queue(&mut self, lane: Lane, arrival: Arrival<C>) {
        let (now, client, bytes) = (self.out.now, arrival.client, arrival.call.memory());
        if let Some(arrival) = self.intake.lanes.push(now, lane, client, bytes, arrival) {
            self.shed(lane, arrival);
        }
    }

    fn shed(&mut self, lane: Lane, arrival: Arrival<C>) {
        let Arrival {
            client,
            call,
            caller,
        } = arrival;
        if let (Lane::Payments | Lane::Retries, Some(intent)) = (lane, &call.intent) {
            self.intake.shed.insert(intent.payment_key());
            self.intake.gate.add_payer(&intent.slot.0);
            (self.out.watches.accounts).try_keep(self.out.now, intent.slot.0, SHED_MEMORY);
        }
        let cause = match (&call.request.call, client, lane) {
            // A wallet answers `POOL_FULL` to these by showing the pool its witness.
            (Call::Submit { .. } | Call::Outcome { .. }, ..) => Cause::Overloaded,
            // `OVERLOADED` would have it open a session, which costs three times what the call did.
            (_, Client::Datagram(_), _) => Cause::PoolFull,
            // Its wallet's next payment then replaces it, and does not wait for it.
            (Call::Prove { .. }, _, Lane::Claims) => Cause::PoolFull,
            _ => Cause::Overloaded,
        };
        let longest = match (lane, cause) {
            (Lane::Outcomes, _) => SHED_PAUSE,
            (Lane::Claims, _) => LONGEST_CLAIM_PAUSE,
            (_, Cause::PoolFull) => LONGEST_UNASKED_PAUSE,
            _ => LONGEST_SHED_PAUSE,
        };
        let mut refusal = self.intake.refusal(self.out.now, lane, cause, longest);
        match self
            .chain
            .as_ref()
            .filter(|_| call.is_transaction() && cause == Cause::PoolFull)
        {
            Some(chain) => {
                refusal.expected_wait_ms = millis(refusal.retry_after());
                let min_height = call.request.min_height;
                jobs::refuse(
                    chain,
                    &mut self.out,
                    Asker {
                        caller,
                        client,
                        min_height,
                    },
                    refusal,
                );
            }
            None => self.out.refuse(caller, client, refusal),
        }
    }
}
