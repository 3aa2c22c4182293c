//! The provers that serve this dispatcher, their slots and their leases.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use super::{ProverId, Task, Time};

/// Enough to keep a prover checking for a round trip, and few enough not to delay its proofs.
const MAX_CHECKS: usize = 16;
/// A prover keeps its turn for this long. Jobs that come together then go out in one write and are
/// answered in one, while those of a quiet pool are spread.
const TURN: Duration = Duration::from_millis(1);
const TASKS: [Task; 2] = [Task::Prove, Task::Check];

pub(super) struct Lease<Id> {
    pub job: Id,
    pub started: Time,
    /// When it got a slot, which for a spare job is later.
    pub in_slot_since: Time,
    overdue: bool,
}

struct Prover<Id> {
    slots: u32,
    /// By task. A proof beyond `slots` is the spare.
    leases: [Vec<Lease<Id>>; 2],
    overdue: u32,
    draining: bool,
    /// By task: whether it is in that rotation.
    in_rotation: [bool; 2],
}

impl<Id> Prover<Id> {
    /// A prover that is past a lease may be frozen, so it gets nothing more until it answers.
    fn is_serving(&self) -> bool {
        !self.draining && self.overdue == 0
    }

    fn proofs(&self) -> u32 {
        self.leases[Task::Prove as usize].len() as u32
    }

    fn has_room(&self, task: Task) -> bool {
        self.is_serving()
            && match task {
                Task::Prove => self.proofs() < self.slots,
                Task::Check => self.leases[task as usize].len() < MAX_CHECKS,
            }
    }

    fn totals(&self) -> Totals {
        let serving = u32::from(self.is_serving());
        Totals {
            serving,
            slots_serving: serving * self.slots,
            slots_busy: self.slots.min(self.proofs()),
            slots_free: serving * self.slots.saturating_sub(self.proofs()),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub serving: u32,
    pub slots_serving: u32,
    pub slots_busy: u32,
    pub slots_free: u32,
}

impl Totals {
    fn replace(&mut self, old: Self, new: Self) {
        self.serving = self.serving + new.serving - old.serving;
        self.slots_serving = self.slots_serving + new.slots_serving - old.slots_serving;
        self.slots_busy = self.slots_busy + new.slots_busy - old.slots_busy;
        self.slots_free = self.slots_free + new.slots_free - old.slots_free;
    }
}

struct Timer<Id> {
    started: Time,
    prover: ProverId,
    task: Task,
    job: Id,
}

pub(super) struct Provers<Id> {
    provers: HashMap<ProverId, Prover<Id>>,
    /// By task: every prover with room for one, and some that no longer have it.
    rotations: [VecDeque<ProverId>; 2],
    /// By task: who last had the turn, and since when.
    turns: [Option<(ProverId, Time)>; 2],
    /// Leases in the order granted, which is the order they run out in. Ended ones are skipped.
    running: VecDeque<Timer<Id>>,
    overdue: VecDeque<Timer<Id>>,
    totals: Totals,
}

impl<Id: Copy + PartialEq> Provers<Id> {
    pub fn new() -> Self {
        Self {
            provers: HashMap::default(),
            rotations: Default::default(),
            turns: [None; 2],
            running: VecDeque::new(),
            overdue: VecDeque::new(),
            totals: Totals::default(),
        }
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn busy_slots(&self, id: ProverId) -> Option<u32> {
        Some(self.provers.get(&id)?.totals().slots_busy)
    }

    pub fn is_drained(&self, id: ProverId) -> bool {
        let is_drained = |it: &Prover<Id>| it.draining && it.leases.iter().all(Vec::is_empty);
        self.provers.get(&id).is_some_and(is_drained)
    }

    pub fn offer(&mut self, id: ProverId, slots: u32) {
        self.provers.entry(id).or_insert_with(|| Prover {
            slots: 0,
            leases: Default::default(),
            overdue: 0,
            draining: true,
            in_rotation: [false; 2],
        });
        self.update(id, |prover| {
            (prover.slots, prover.draining) = (slots, false)
        });
    }

    /// Returns the jobs that it held, or `None` if it was not here.
    pub fn remove(&mut self, id: ProverId) -> Option<Vec<(Task, Id)>> {
        let prover = self.provers.remove(&id)?;
        self.totals.replace(prover.totals(), Totals::default());
        for rotation in &mut self.rotations {
            rotation.retain(|other| *other != id);
        }
        let held = TASKS.into_iter().zip(prover.leases);
        let jobs =
            |(task, leases): (_, Vec<Lease<Id>>)| leases.into_iter().map(move |it| (task, it.job));
        Some(held.flat_map(jobs).collect())
    }

    pub fn drain(&mut self, id: ProverId) {
        self.update(id, |prover| prover.draining = true);
    }

    /// The prover whose turn it is, if any has room.
    pub fn next_with_room(&mut self, now: Time, task: Task) -> Option<ProverId> {
        let rotation = &mut self.rotations[task as usize];
        loop {
            let id = *rotation.front()?;
            let prover = (self.provers.get_mut(&id)).expect("a rotation holds connected provers");
            let turn = &mut self.turns[task as usize];
            let is_over = turn.is_some_and(|(last, since)| last == id && since + TURN <= now);
            if prover.has_room(task) && !is_over {
                return Some(id);
            }
            *turn = None;
            rotation.pop_front();
            match prover.has_room(task) {
                true => rotation.push_back(id),
                false => prover.in_rotation[task as usize] = false,
            }
        }
    }

    pub fn has_free_slot(&self, id: ProverId) -> bool {
        (self.provers.get(&id)).is_some_and(|it| it.has_room(Task::Prove))
    }

    pub fn has_room_for_spare(&self, id: ProverId) -> bool {
        (self.provers.get(&id)).is_some_and(|it| it.proofs() == it.slots && it.is_serving())
    }

    pub fn grant(&mut self, now: Time, id: ProverId, task: Task, job: Id) {
        let turn = &mut self.turns[task as usize];
        if self.rotations[task as usize].front() == Some(&id)
            && turn.is_none_or(|(last, _)| last != id)
        {
            *turn = Some((id, now));
        }
        self.running.push_back(Timer {
            started: now,
            prover: id,
            task,
            job,
        });
        self.update(id, |prover| {
            prover.leases[task as usize].push(Lease {
                job,
                started: now,
                in_slot_since: now,
                overdue: false,
            });
        });
    }

    pub fn end_lease(&mut self, now: Time, id: ProverId, task: Task, job: Id) -> Option<Lease<Id>> {
        self.update(id, |prover| {
            let leases = &mut prover.leases[task as usize];
            let index = leases.iter().position(|lease| lease.job == job)?;
            if let Some(spare) = leases.get_mut(prover.slots as usize) {
                spare.in_slot_since = now;
            }
            let lease = leases.swap_remove(index);
            prover.overdue -= u32::from(lease.overdue);
            Some(lease)
        })?
    }

    /// Marks the next lease that is older than `lease_time` as overdue, and returns its job.
    pub fn pop_overdue(&mut self, now: Time, lease_time: Duration) -> Option<(Task, Id)> {
        loop {
            let timer = (self.running).pop_front_if(|timer| timer.started + lease_time <= now)?;
            if let Some(index) = self.find(&timer, false) {
                let (task, job) = (timer.task, timer.job);
                self.update(timer.prover, |prover| {
                    prover.leases[task as usize][index].overdue = true;
                    prover.overdue += 1;
                });
                self.overdue.push_back(timer);
                return Some((task, job));
            }
        }
    }

    /// The next prover with a lease older than `limit`.
    pub fn pop_hung(&mut self, now: Time, limit: Duration) -> Option<ProverId> {
        loop {
            let timer = (self.overdue).pop_front_if(|timer| timer.started + limit <= now)?;
            if self.find(&timer, true).is_some() {
                return Some(timer.prover);
            }
        }
    }

    fn find(&self, timer: &Timer<Id>, overdue: bool) -> Option<usize> {
        let mut leases = self.provers.get(&timer.prover)?.leases[timer.task as usize].iter();
        leases.position(|it| {
            (it.started, it.overdue) == (timer.started, overdue) && it.job == timer.job
        })
    }

    /// Every change to a prover goes through here, which keeps the totals and the rotations true.
    fn update<T>(&mut self, id: ProverId, change: impl FnOnce(&mut Prover<Id>) -> T) -> Option<T> {
        let prover = self.provers.get_mut(&id)?;
        let before = prover.totals();
        let result = change(prover);
        self.totals.replace(before, prover.totals());
        for task in TASKS {
            if !prover.in_rotation[task as usize] && prover.has_room(task) {
                prover.in_rotation[task as usize] = true;
                self.rotations[task as usize].push_back(id);
            }
        }
        Some(result)
    }
}
