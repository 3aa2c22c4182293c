//! The connected provers, their slots and their leases.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Index;
use std::time::Duration;

use tally_health::{Margin, Silence};
use tally_node::SlowProvers;
use tally_pool_link::wire;
use tally_protocol::PublicKey;

use super::{JobKey, LinkId, TICK, Task, Time};
use crate::admin::pb::ProverFigures;

/// Enough to keep a prover checking for a round trip, and few enough not to delay its proofs.
const MAX_CHECKS: usize = 16;
/// A prover keeps its turn for this long. Jobs that come together then go out in one write and are
/// answered in one, while those of a quiet pool are spread.
const TURN: Duration = Duration::from_millis(1);
/// A prover's proof time is the mean of about this many proofs in each slot, so one freeze does not make it slow.
const ROUNDS: u32 = 8;
const SLOW_NAMED: usize = 5;
const TASKS: [Task; 2] = [Task::Prove, Task::Check];

pub(super) struct Lease {
    pub job: JobKey,
    pub started: Time,
    /// When it got a slot, which for a spare job is later.
    pub in_slot_since: Time,
    overdue: bool,
}

pub(super) struct Prover {
    pub name: String,
    pub key: PublicKey,
    pub release: u32,
    /// All its slots, whomever they serve.
    pub size: u32,
    /// Its last word on whom it serves.
    pub offer: wire::Offer,
    /// When it was last called here, unless it has answered that.
    pub called: Option<Time>,
    /// Its link is closed once it holds no job here.
    pub is_leaving: bool,
    /// Since when it has been in touch, or `None` while its link is silent.
    pub present_since: Option<Time>,
    /// The jobs that it was proving when its link went silent.
    pub left: Vec<JobKey>,
    /// The slots that it last offered here, and whether that offer stands.
    slots: u32,
    is_offered: bool,
    /// By task. A proof beyond `slots` is the spare.
    leases: [Vec<Lease>; 2],
    overdue: u32,
    silence: Silence,
    proof_time: Option<Duration>,
    /// By task: whether it is in that rotation.
    in_rotation: [bool; 2],
}

impl Prover {
    pub fn new(name: String, key: PublicKey, size: u32, release: u32) -> Self {
        Self {
            name,
            key,
            release,
            size,
            offer: wire::Offer::default(),
            called: None,
            is_leaving: false,
            present_since: None,
            left: Vec::new(),
            slots: 0,
            is_offered: false,
            leases: Default::default(),
            overdue: 0,
            silence: Silence::default(),
            proof_time: None,
            in_rotation: [false; 2],
        }
    }

    /// A prover that is past a lease may be frozen, so it gets nothing more until it answers.
    fn is_serving(&self) -> bool {
        self.is_offered && self.is_available() && self.overdue == 0
    }

    pub fn is_available(&self) -> bool {
        self.present_since.is_some() && !self.is_leaving
    }

    /// Ends its leases, and returns what it held.
    pub fn go_absent(&mut self) -> Vec<(Task, JobKey)> {
        let held = self.held().collect();
        (self.left).extend(self.leases[Task::Prove as usize].iter().map(|it| it.job));
        (self.present_since, self.leases, self.overdue) = (None, Default::default(), 0);
        held
    }

    pub fn held(&self) -> impl Iterator<Item = (Task, JobKey)> {
        let by_task = TASKS.into_iter().zip(&self.leases);
        by_task.flat_map(|(task, leases)| leases.iter().map(move |it| (task, it.job)))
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
            checks: self.leases[Task::Check as usize].len() as u32,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub serving: u32,
    pub slots_serving: u32,
    pub slots_busy: u32,
    pub slots_free: u32,
    pub checks: u32,
}

impl Totals {
    fn replace(&mut self, old: Self, new: Self) {
        self.serving = self.serving + new.serving - old.serving;
        self.slots_serving = self.slots_serving + new.slots_serving - old.slots_serving;
        self.slots_busy = self.slots_busy + new.slots_busy - old.slots_busy;
        self.slots_free = self.slots_free + new.slots_free - old.slots_free;
        self.checks = self.checks + new.checks - old.checks;
    }
}

struct Timer {
    started: Time,
    prover: LinkId,
    task: Task,
    job: JobKey,
}

#[derive(Default)]
pub(super) struct Provers {
    provers: BTreeMap<LinkId, Prover>,
    /// By task: every prover with room for one, and some that no longer have it.
    rotations: [VecDeque<LinkId>; 2],
    /// By task: who last had the turn, and since when.
    turns: [Option<(LinkId, Time)>; 2],
    /// Leases in the order granted, which is the order they run out in. Ended ones are skipped.
    running: VecDeque<Timer>,
    overdue: VecDeque<Timer>,
    totals: Totals,
    /// Those that serve here, and take far too long over their proofs.
    slow: BTreeSet<LinkId>,
    /// Since the last tick.
    is_any_heard: bool,
}

impl Index<LinkId> for Provers {
    type Output = Prover;

    fn index(&self, link: LinkId) -> &Prover {
        &self.provers[&link]
    }
}

impl Provers {
    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn all(&self) -> &BTreeMap<LinkId, Prover> {
        &self.provers
    }

    pub fn select(&self, select: impl Fn(&Prover) -> bool) -> Vec<LinkId> {
        let selected = self.provers.iter().filter(|(_, prover)| select(prover));
        selected.map(|(link, _)| *link).collect()
    }

    /// Those that serve here, or still hold a job.
    pub fn figures(&self) -> Vec<ProverFigures> {
        let figures = |prover: &Prover| ProverFigures {
            name: prover.name.clone(),
            slots: prover.size,
            slots_busy: prover.totals().slots_busy,
            draining: prover.is_leaving,
        };
        let is_here = |it: &&Prover| {
            (it.is_offered && it.present_since.is_some()) || it.held().next().is_some()
        };
        self.provers.values().filter(is_here).map(figures).collect()
    }

    /// It is slow while its proofs take over twice the `usual` time, beside their way there and back.
    pub fn note_proof(&mut self, link: LinkId, took: Duration, usual: Duration, way: Duration) {
        let Some(prover) = self.provers.get_mut(&link) else {
            return;
        };
        let samples = ROUNDS * prover.size;
        let mean = (prover.proof_time.unwrap_or(usual) * (samples - 1) + took) / samples;
        prover.proof_time = Some(mean);
        match prover.is_offered && mean > Margin::twice_plus(2 * way).limit(usual) {
            true => self.slow.insert(link),
            false => self.slow.remove(&link),
        };
    }

    pub fn slow(&self) -> SlowProvers {
        let named = self.slow.iter().take(SLOW_NAMED).map(|link| {
            let prover = &self.provers[link];
            (
                prover.name.clone(),
                prover.proof_time.unwrap_or_default().as_millis() as u64,
            )
        });
        SlowProvers {
            count: self.slow.len(),
            named: named.collect(),
        }
    }

    pub fn is_drained(&self, link: LinkId) -> bool {
        (self.provers.get(&link)).is_some_and(|it| it.is_leaving && it.held().next().is_none())
    }

    pub fn add(&mut self, link: LinkId, prover: Prover) {
        self.provers.insert(link, prover);
    }

    /// Notes a sign of life. `false` if it is not here.
    pub fn hear(&mut self, link: LinkId) -> bool {
        self.is_any_heard = true;
        (self.provers.get_mut(&link)).is_some_and(|prover| {
            prover.silence.end();
            true
        })
    }

    /// Each proof that it answers offers that slot again.
    pub fn take_offer(&mut self, link: LinkId, offer: wire::Offer, is_for_here: bool) {
        if !is_for_here {
            self.slow.remove(&link);
        }
        self.update(link, |prover| {
            (prover.offer, prover.called, prover.is_offered) = (offer, None, is_for_here);
            prover.is_leaving |= offer.serving.is_none();
            if is_for_here {
                prover.slots = offer.slots.min(prover.size);
            }
        });
    }

    pub fn remove(&mut self, link: LinkId) -> Option<Prover> {
        let prover = self.provers.remove(&link)?;
        self.slow.remove(&link);
        self.totals.replace(prover.totals(), Totals::default());
        for rotation in &mut self.rotations {
            rotation.retain(|other| *other != link);
        }
        Some(prover)
    }

    /// Call it every tick. Returns the provers that have just become quiet, and the jobs of those
    /// that have gone silent while another speaks. Their leases are then overdue.
    pub fn check_silences(
        &mut self,
        quiet_after: Duration,
        silent_after: Duration,
    ) -> (Vec<LinkId>, Vec<(Task, JobKey)>) {
        let is_any_heard = std::mem::take(&mut self.is_any_heard);
        let (mut quiet, mut silent) = (Vec::new(), Vec::new());
        for (&link, prover) in &mut self.provers {
            if prover.leases.iter().all(Vec::is_empty) {
                prover.silence.end();
                continue;
            }
            let (before, length) = (prover.silence.length(), prover.silence.check(TICK));
            if before < quiet_after && length >= quiet_after {
                quiet.push(link);
            } else if length >= silent_after && is_any_heard && prover.overdue == 0 {
                silent.push(link);
            }
        }
        let mut jobs = Vec::new();
        for link in silent {
            jobs.extend(self.provers[&link].held());
            self.update(link, |prover| {
                (prover.leases.iter_mut().flatten()).for_each(|lease| lease.overdue = true);
                prover.overdue = prover.held().count() as u32;
            });
        }
        (quiet, jobs)
    }

    /// The prover whose turn it is, if any has room.
    pub fn next_with_room(&mut self, now: Time, task: Task) -> Option<LinkId> {
        let rotation = &mut self.rotations[task as usize];
        loop {
            let link = *rotation.front()?;
            let prover = (self.provers.get_mut(&link)).expect("a rotation holds connected provers");
            let turn = &mut self.turns[task as usize];
            let is_over = turn.is_some_and(|(last, since)| last == link && since + TURN <= now);
            if prover.has_room(task) && !is_over {
                return Some(link);
            }
            *turn = None;
            rotation.pop_front();
            match prover.has_room(task) {
                true => rotation.push_back(link),
                false => prover.in_rotation[task as usize] = false,
            }
        }
    }

    pub fn has_free_slot(&self, link: LinkId) -> bool {
        (self.provers.get(&link)).is_some_and(|it| it.has_room(Task::Prove))
    }

    pub fn has_room_for_spare(&self, link: LinkId) -> bool {
        (self.provers.get(&link)).is_some_and(|it| it.proofs() == it.slots && it.is_serving())
    }

    pub fn grant(&mut self, now: Time, link: LinkId, task: Task, job: JobKey) {
        let turn = &mut self.turns[task as usize];
        if self.rotations[task as usize].front() == Some(&link)
            && turn.is_none_or(|(last, _)| last != link)
        {
            *turn = Some((link, now));
        }
        self.running.push_back(Timer {
            started: now,
            prover: link,
            task,
            job,
        });
        self.update(link, |prover| {
            prover.leases[task as usize].push(Lease {
                job,
                started: now,
                in_slot_since: now,
                overdue: false,
            });
        });
    }

    pub fn end_lease(&mut self, now: Time, link: LinkId, task: Task, job: JobKey) -> Option<Lease> {
        self.update(link, |prover| {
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
    pub fn pop_overdue(&mut self, now: Time, lease_time: Duration) -> Option<(Task, JobKey)> {
        loop {
            let timer = (self.running).pop_front_if(|timer| timer.started + lease_time <= now)?;
            if let Some(index) = self.find(&timer) {
                let (task, job) = (timer.task, timer.job);
                let is_news = self.update(timer.prover, |prover| {
                    let lease = &mut prover.leases[task as usize][index];
                    let is_news = !std::mem::replace(&mut lease.overdue, true);
                    prover.overdue += u32::from(is_news);
                    is_news
                })?;
                self.overdue.push_back(timer);
                if is_news {
                    return Some((task, job));
                }
            }
        }
    }

    /// The next prover with a lease older than `limit`.
    pub fn pop_hung(&mut self, now: Time, limit: Duration) -> Option<LinkId> {
        loop {
            let timer = (self.overdue).pop_front_if(|timer| timer.started + limit <= now)?;
            if self.find(&timer).is_some() {
                return Some(timer.prover);
            }
        }
    }

    fn find(&self, timer: &Timer) -> Option<usize> {
        let mut leases = self.provers.get(&timer.prover)?.leases[timer.task as usize].iter();
        leases.position(|it| (it.started, it.job) == (timer.started, timer.job))
    }

    /// Every change to a prover goes through here, which keeps the totals and the rotations true.
    pub fn update<T>(&mut self, link: LinkId, change: impl FnOnce(&mut Prover) -> T) -> Option<T> {
        let prover = self.provers.get_mut(&link)?;
        let before = prover.totals();
        let result = change(prover);
        self.totals.replace(before, prover.totals());
        for task in TASKS {
            if !prover.in_rotation[task as usize] && prover.has_room(task) {
                prover.in_rotation[task as usize] = true;
                self.rotations[task as usize].push_back(link);
            }
        }
        Some(result)
    }
}
