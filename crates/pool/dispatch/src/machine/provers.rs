use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use super::{Job, ProverId, Time};

pub(super) struct Lease<J> {
    pub job: J,
    pub started: Time,
    /// When it got a slot, which for a spare job is later.
    pub in_slot_since: Time,
    pub overdue: bool,
}

struct Prover<J> {
    slots: u32,
    /// One beyond `slots` is the spare.
    leases: Vec<Lease<J>>,
    draining: bool,
    /// Whether it is in `Provers::rotation`.
    in_rotation: bool,
}

impl<J> Prover<J> {
    /// A prover that is past a lease may be frozen, so it gets nothing more until it answers.
    fn is_serving(&self) -> bool {
        !self.draining && self.leases.iter().all(|lease| !lease.overdue)
    }

    fn has_free_slot(&self) -> bool {
        self.leases.len() < self.slots as usize && self.is_serving()
    }

    fn busy_slots(&self) -> u32 {
        self.slots.min(self.leases.len() as u32)
    }

    fn totals(&self) -> Totals {
        let serving = u32::from(self.is_serving());
        Totals {
            staying: u32::from(!self.draining),
            serving,
            slots_serving: serving * self.slots,
            slots_busy: self.busy_slots(),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    /// Provers that are not draining.
    pub staying: u32,
    pub serving: u32,
    pub slots_serving: u32,
    pub slots_busy: u32,
}

impl Totals {
    fn replace(&mut self, old: Self, new: Self) {
        self.staying = self.staying + new.staying - old.staying;
        self.serving = self.serving + new.serving - old.serving;
        self.slots_serving = self.slots_serving + new.slots_serving - old.slots_serving;
        self.slots_busy = self.slots_busy + new.slots_busy - old.slots_busy;
    }
}

struct Timer<Id> {
    started: Time,
    prover: ProverId,
    job: Id,
}

/// The connected provers, their slots and their leases.
pub(super) struct Provers<J: Job> {
    provers: HashMap<ProverId, Prover<J>>,
    /// Every prover with a free slot, and some that no longer have one. Taking turns spreads the
    /// jobs, so that one prover's death takes few of them.
    rotation: VecDeque<ProverId>,
    /// Leases in the order granted, which is the order they run out in. Ended ones are skipped.
    running: VecDeque<Timer<J::Id>>,
    overdue: VecDeque<Timer<J::Id>>,
    totals: Totals,
}

impl<J: Job> Provers<J> {
    pub fn new() -> Self {
        Self {
            provers: HashMap::default(),
            rotation: VecDeque::new(),
            running: VecDeque::new(),
            overdue: VecDeque::new(),
            totals: Totals::default(),
        }
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn busy_slots(&self, id: ProverId) -> Option<u32> {
        self.provers.get(&id).map(Prover::busy_slots)
    }

    pub fn is_drained(&self, id: ProverId) -> bool {
        self.provers
            .get(&id)
            .is_some_and(|prover| prover.draining && prover.leases.is_empty())
    }

    pub fn add(&mut self, id: ProverId, slots: u32) {
        if self.provers.contains_key(&id) {
            return;
        }
        let prover = Prover {
            slots,
            leases: Vec::new(),
            draining: false,
            in_rotation: true,
        };
        self.totals.replace(Totals::default(), prover.totals());
        self.provers.insert(id, prover);
        self.rotation.push_back(id);
    }

    /// Returns the leases that it held, or `None` if it was not here.
    pub fn remove(&mut self, id: ProverId) -> Option<Vec<Lease<J>>> {
        let prover = self.provers.remove(&id)?;
        self.totals.replace(prover.totals(), Totals::default());
        if prover.in_rotation {
            self.rotation.retain(|other| *other != id);
        }
        Some(prover.leases)
    }

    pub fn drain(&mut self, id: ProverId) {
        self.update(id, |prover| prover.draining = true);
    }

    /// The prover whose turn it is, if any has a free slot.
    pub fn next_free(&mut self) -> Option<ProverId> {
        loop {
            let id = *self.rotation.front()?;
            let prover = self
                .provers
                .get_mut(&id)
                .expect("the rotation holds connected provers");
            if prover.has_free_slot() {
                return Some(id);
            }
            prover.in_rotation = false;
            self.rotation.pop_front();
        }
    }

    pub fn has_free_slot(&self, id: ProverId) -> bool {
        self.provers.get(&id).is_some_and(Prover::has_free_slot)
    }

    pub fn has_room_for_spare(&self, id: ProverId) -> bool {
        let has_room = |it: &Prover<J>| it.leases.len() == it.slots as usize && it.is_serving();
        self.provers.get(&id).is_some_and(has_room)
    }

    /// Leases a free slot, or the next one. If it was this prover's turn, the turn passes on.
    pub fn grant(&mut self, now: Time, id: ProverId, job: J) {
        let had_turn = self.rotation.pop_front_if(|next| *next == id).is_some();
        self.running.push_back(Timer {
            started: now,
            prover: id,
            job: job.id(),
        });
        self.update(id, |prover| {
            prover.in_rotation &= !had_turn;
            prover.leases.push(Lease {
                job,
                started: now,
                in_slot_since: now,
                overdue: false,
            });
        });
    }

    pub fn end_lease(&mut self, now: Time, id: ProverId, job: J::Id) -> Option<Lease<J>> {
        self.update(id, |prover| {
            let index = prover
                .leases
                .iter()
                .position(|lease| lease.job.id() == job)?;
            if let Some(spare) = prover.leases.get_mut(prover.slots as usize) {
                spare.in_slot_since = now;
            }
            Some(prover.leases.swap_remove(index))
        })?
    }

    /// Marks the next lease that is older than `lease_time` as overdue, and returns its job.
    pub fn pop_overdue(&mut self, now: Time, lease_time: Duration) -> Option<J::Id> {
        loop {
            let timer = self
                .running
                .pop_front_if(|timer| timer.started + lease_time <= now)?;
            if let Some(index) = self.find(&timer) {
                let job = timer.job;
                self.update(timer.prover, |prover| prover.leases[index].overdue = true);
                self.overdue.push_back(timer);
                return Some(job);
            }
        }
    }

    /// The next prover with a lease older than `limit`.
    pub fn pop_hung(&mut self, now: Time, limit: Duration) -> Option<ProverId> {
        loop {
            let timer = self
                .overdue
                .pop_front_if(|timer| timer.started + limit <= now)?;
            if self.find(&timer).is_some() {
                return Some(timer.prover);
            }
        }
    }

    fn find(&self, timer: &Timer<J::Id>) -> Option<usize> {
        let mut leases = self.provers.get(&timer.prover)?.leases.iter();
        leases.position(|lease| lease.started == timer.started && lease.job.id() == timer.job)
    }

    /// Every change to a prover goes through here, which keeps the totals and the rotation true.
    fn update<T>(&mut self, id: ProverId, change: impl FnOnce(&mut Prover<J>) -> T) -> Option<T> {
        let prover = self.provers.get_mut(&id)?;
        let before = prover.totals();
        let result = change(prover);
        self.totals.replace(before, prover.totals());
        if !prover.in_rotation && prover.has_free_slot() {
            prover.in_rotation = true;
            self.rotation.push_back(id);
        }
        Some(result)
    }
}
