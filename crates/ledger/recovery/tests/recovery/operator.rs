//! The steps of `tally backup resume`, which may be cut off after any, and an operator who does what
//! the alarms say.

use rand::RngExt;
use tally_api::pb::{BlockId, HeldBlocks};
use tally_recovery::{
    Decision, Holdings, Phase, Problem, Reports, Term, Terms, plan, time_of_loss,
};

use crate::{
    search::{Faults, Without},
    world::{Checked, Disk, World, require},
};

#[derive(Clone, Debug, PartialEq)]
pub enum Resume {
    Idle,
    Stopping {
        at: u64,
        untold: Vec<usize>,
        is_forced: bool,
    },
    Announcing {
        after: u64,
        decision: Decision,
        untold: Vec<usize>,
        is_forced: bool,
    },
    Ordering {
        chain: u64,
    },
    /// It has refused, and said to empty a disk.
    Misfit,
    /// It has refused, and said to give `--force`.
    NoNotary,
}

impl World {
    pub fn begin_resume(&mut self, is_forced: bool) {
        let reports = self.ask_members();
        let may = reports.all(|_| true)
            && !reports.are_changing_chain()
            && (is_forced || reports.need_resume());
        if may {
            let (at, untold) = (self.time_from(reports.next_loss_ms(None)), self.members());
            self.resume = Resume::Stopping {
                at,
                untold,
                is_forced,
            };
            self.leaves = 0;
        }
    }

    pub fn step_resume(&mut self) {
        self.resume = self.next_step().unwrap_or(Resume::Idle);
    }

    /// `None` if the command fails.
    fn next_step(&mut self) -> Option<Resume> {
        let mut step = self.resume.clone();
        match &mut step {
            Resume::Stopping {
                at,
                untold,
                is_forced,
            } => match untold.pop() {
                Some(replica) => self.tell(replica, |it| it.handle_stop(*at))?.ok()?,
                None => return self.decide(*at, *is_forced),
            },
            Resume::Announcing {
                after,
                decision,
                untold,
                is_forced,
            } => match untold.pop() {
                Some(replica) => {
                    self.tell(replica, |it| {
                        it.handle_decision(*after, decision.clone(), *is_forced)
                    })?
                    .ok()?;
                }
                None if self.kill_chance > 0.0 && self.random.random_bool(0.9) => {}
                None => {
                    return Some(Resume::Ordering {
                        chain: decision.chain,
                    });
                }
            },
            Resume::Idle | Resume::Ordering { .. } | Resume::Misfit | Resume::NoNotary => {}
        }
        Some(step)
    }

    fn decide(&mut self, after: u64, may_force: bool) -> Option<Resume> {
        let reports = self.ask_members();
        reports
            .all(|it| it.phase == Phase::Stopped { at: after })
            .then_some(())?;
        let read = |it: &usize| {
            let head = self
                .notary
                .head()
                .ok()
                .filter(|_| self.disks[*it].old_place.is_none());
            self.machine(*it)?.credit(head?).ok()
        };
        let readings: Option<Vec<_>> = self.members().iter().map(read).collect();
        let notary = readings.and_then(|it| it[0]);
        if notary.is_none() && !may_force {
            return Some(Resume::NoNotary);
        }
        let Ok(plan) = plan(&self.holdings(&reports)) else {
            return Some(Resume::Misfit);
        };
        let chain = self.time_from(reports.next_loss_ms(notary));
        if let Some(head) = notary.filter(|_| !self.lacks(Without::Claim)) {
            self.notary.claim(head.claims, chain).ok()?.then_some(())?;
        }
        // A chain that neither a disk nor the notary has shown may have had this name, or a later one.
        self.served.split_off(&chain);
        self.notarized.take_if(|it| it.chain >= chain);
        self.claimed = if notary.is_some() {
            chain
        } else {
            self.claimed.min(chain)
        };
        let untold = self.members();
        let blocks = untold.iter().flat_map(|it| &self.disks[*it].blocks);
        self.compared = blocks.filter(|it| it.has_payment).map(|it| it.id).collect();
        let decision = Decision {
            chain,
            members: self.charter.bits,
            replaced: if self.lacks(Without::Replacing) {
                0
            } else {
                plan.replaced
            },
            height: plan.height,
            ..Decision::default()
        };
        Some(Resume::Announcing {
            after,
            decision,
            untold,
            is_forced: notary.is_none(),
        })
    }

    fn holdings(&self, reports: &Reports) -> Vec<Holdings> {
        let used = reports
            .answers()
            .filter(|(replica, _)| !self.disks[*replica as usize].blocks.is_empty());
        let holdings = used.map(|(replica, report)| {
            let disk = &self.disks[replica as usize];
            let id = |height: usize| BlockId {
                height: height as u64,
                hash: (height.checked_sub(1))
                    .map_or([0; 32], |it| disk.blocks[it].hash())
                    .to_vec()
                    .into(),
            };
            let ((last_term, last_index), mut terms) = (disk.last().unwrap(), report.terms.clone());
            terms.extend(last_term, last_index);
            if self.lacks(Without::TermIds) {
                terms = Terms::default();
                terms.add(Term::starting_with(0, 0, [0; 32]));
                terms.extend(0, last_index);
            }
            let last_paid = disk
                .blocks
                .iter()
                .rposition(|it| it.has_payment)
                .map_or(0, |it| it + 1);
            let unfetched = disk.unfetched.min(disk.blocks.len() - 1);
            let chain_before = disk.blocks.last().map(|it| it.restored_ms);
            let blocks = HeldBlocks {
                newest: Some(id(disk.blocks.len())),
                last_paid: Some(id(last_paid.max(unfetched + usize::from(unfetched > 0)))),
                found: [0]
                    .into_iter()
                    .chain(unfetched + 1..=disk.blocks.len())
                    .map(id)
                    .collect(),
                last_term,
                last_index,
                is_damaged: disk.is_damaged,
                chain_before: chain_before.filter(|it| !disk.is_damaged && *it < report.chain),
                terms: (&terms).into(),
                ..HeldBlocks::default()
            };
            Holdings {
                replica,
                chain: report.chain,
                blocks,
            }
        });
        holdings.collect()
    }

    /// The date is stuck in 1970, or is any time of one day.
    fn time_from(&mut self, earliest_ms: u64) -> u64 {
        let date_ms = self.random.random_range(0..2) * self.random.random_range(0..86_400_000u64);
        time_of_loss(date_ms, earliest_ms, self.random.random())
    }

    pub fn ask_members(&mut self) -> Reports {
        self.ask(self.charter, self.charter.bits)
    }

    /// Gives every member a few turns at everything. Returns whether they are all running then.
    pub fn settle(&mut self) -> Result<bool, &'static str> {
        for _ in 0..8 {
            for replica in self.members() {
                self.step_resume();
                self.start(replica);
                self.read_notary(replica);
                self.ask_peers(replica);
                self.pass_gate(replica)?;
            }
            for replica in self.members() {
                self.commit(replica, false)?;
                let is_over = !matches!(self.resume, Resume::Stopping { .. });
                if is_over && self.ask_members().all(|it| it.phase == Phase::Running) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Ends every fault, and then does only what the alarms say.
    pub fn heal(&mut self) -> Checked {
        self.kill_chance = 0.0;
        self.notary.0.fails_from.set(None);
        self.notary.0.set_unmounted(false);
        require(
            self.notary.0.hidden.borrow().is_empty(),
            "a bare mount point was written to",
        )?;
        for replica in self.members() {
            if self.disks[replica].old_place.take().is_some() {
                self.kill(replica);
            }
        }
        let mut emptied = Vec::new();
        // Each of five disks may take two refusals and its emptying.
        for _ in 0..20 {
            if self.settle()? {
                return Ok(());
            }
            require(
                self.faults != Faults::Kills,
                "an operator is needed after plain faults",
            )?;
            let having = |is_it: fn(&Problem) -> bool| {
                let has_it = |it: &usize| self.machine(*it).unwrap().problems().iter().any(is_it);
                self.members().into_iter().find(has_it)
            };
            let excluded = having(|it| match it {
                Problem::Stranger { own, theirs, .. } => own < theirs,
                _ => matches!(it, Problem::Superseded { .. } | Problem::Diverged),
            });
            let needs_resume = having(|it| matches!(it, Problem::NeedsResume | Problem::NoBlocks));
            let needs_force =
                having(|it| matches!(it, Problem::NeedsNotary(_) | Problem::Uncompared(_)));
            let used = self
                .members()
                .into_iter()
                .filter(|it| !self.disks[*it].blocks.is_empty());
            if self.resume == Resume::Misfit {
                self.swap_disk(used.min().unwrap_or(0), Disk::default());
                self.resume = Resume::Idle;
            } else if needs_resume.or(needs_force).is_some() {
                self.begin_resume(needs_force.is_some() || self.resume == Resume::NoNotary);
            } else if let Some(replica) = excluded.filter(|it| !emptied.contains(it)) {
                emptied.push(replica);
                self.swap_disk(replica, Disk::default());
            } else if self.faults == Faults::UnnoticedRollbacks || self.has_forked {
                // Two histories have met in consensus, or an emptied disk has taken the wrong one.
                self.begin_resume(true);
            }
        }
        Err("a wait never ends")
    }
}
