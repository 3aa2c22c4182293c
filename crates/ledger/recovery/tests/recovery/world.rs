//! Replicas that run the product's [`Recovery`] machine and [`Notary`] on disks in memory.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tally_recovery::{
    Contents, Found, Head, Leave, Notary, Origin, Output, Phase, Record, Recovery, Report, Reports,
    Sighting, Tip, Visit, named_by,
};

use crate::{
    operator::Resume,
    search::{Faults, Without},
    store::Store,
};

pub const FIRST: u32 = 0b111;
pub const EVERY: u32 = 0b11111;

pub type Checked = Result<(), &'static str>;

pub fn require(holds: bool, otherwise: &'static str) -> Checked {
    holds.then_some(()).ok_or(otherwise)
}

/// Also one entry of the log, whose index is its height.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Block {
    pub id: u64,
    pub term: u64,
    pub has_payment: bool,
    pub restored_ms: u64,
}

impl Block {
    pub fn hash(self) -> [u8; 32] {
        std::array::from_fn(|at| self.id.to_le_bytes()[at % 8])
    }
}

/// A list of replicas, and how new it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Members {
    pub serial: u64,
    pub bits: u32,
}

impl Default for Members {
    fn default() -> Self {
        Self {
            serial: 0,
            bits: FIRST,
        }
    }
}

/// A replica's whole folder. The default is its spare copy.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub charter: Members,
    /// Its settings name this one of the [`former`](World::former) places.
    pub old_place: Option<usize>,
    pub record: Record,
    pub has_log: bool,
    pub is_damaged: bool,
    pub voters: Members,
    pub term: u64,
    pub blocks: Vec<Block>,
    /// It has yet to fetch this many of the oldest.
    pub unfetched: usize,
    /// It has lost this many of the oldest with its archive, and no peer may have them.
    pub forgotten: usize,
}

impl Disk {
    pub fn last(&self) -> Option<(u64, u64)> {
        Some((self.blocks.last()?.term, self.blocks.len() as u64))
    }
}

pub struct Process {
    pub machine: Recovery,
    pub gate: Gate,
    /// The last that it has read.
    pub tip: Option<Tip>,
    /// It is on its way from a slow store.
    pub late_reading: Option<Result<Option<Head>, String>>,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Gate {
    LogClosed,
    Shut { floor: Option<(u64, u64)> },
    Open,
    CaughtUp,
}

pub struct World {
    pub random: StdRng,
    pub faults: Faults,
    pub without: Option<Without>,
    /// Of a kill before each of a machine's outputs.
    pub kill_chance: f64,
    pub disks: [Disk; 5],
    pub processes: [Option<Process>; 5],
    /// With its chain and term.
    pub leader: Option<(usize, u64, u64)>,
    pub notary: Notary<Store>,
    /// The places that it has moved from.
    pub former: Vec<Notary<Store>>,
    /// The operator's.
    pub charter: Members,
    pub leaves: u32,
    pub resume: Resume,
    /// The last history that each chain has served.
    pub served: BTreeMap<u64, Vec<Block>>,
    /// The newest chain, and tip, that the notary is known to have.
    pub claimed: u64,
    pub notarized: Option<Tip>,
    /// The payments that the last resume was shown, until any disk is touched.
    pub compared: BTreeSet<u64>,
    /// Blocks that were never served, and that a rollback took from the last disks that had them.
    /// Nothing can notice that, so one that a snapshot brings back may find another in its place.
    pub vanished: BTreeSet<u64>,
    /// One of them has.
    pub has_forked: bool,
}

impl World {
    pub fn new(seed: u64, faults: Faults, without: Option<Without>) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            faults,
            without,
            kill_chance: 0.05,
            disks: Default::default(),
            processes: Default::default(),
            leader: None,
            notary: Notary(Store::default()),
            former: Vec::new(),
            charter: Members::default(),
            leaves: FIRST,
            resume: Resume::Idle,
            served: BTreeMap::new(),
            claimed: 0,
            notarized: None,
            compared: BTreeSet::new(),
            vanished: BTreeSet::new(),
            has_forked: false,
        }
    }

    pub fn print(&self) {
        println!(
            "  {:?} {:?}",
            self.resume,
            self.notary
                .head()
                .map(|it| it.map(|it| (it.chain, it.tip.map(|it| (it.chain, it.position)))))
        );
        for replica in self.members() {
            let Disk {
                record: Record { chain, origin, .. },
                voters,
                ..
            } = &self.disks[replica];
            let shown = self
                .machine(replica)
                .map(|it| (it.report().phase, it.problems()));
            let (last, gate) = (self.disks[replica].last(), self.gate(replica));
            println!("  chain {chain} {origin:?} {last:?} {voters:?} {gate:?} {shown:?}");
        }
    }

    pub fn lacks(&self, rule: Without) -> bool {
        self.without == Some(rule)
    }

    pub fn members(&self) -> Vec<usize> {
        each(self.charter.bits)
    }

    pub fn machine(&self, replica: usize) -> Option<&Recovery> {
        Some(&self.processes[replica].as_ref()?.machine)
    }

    pub fn notary_of(&self, replica: usize) -> &Notary<Store> {
        (self.disks[replica].old_place).map_or(&self.notary, |it| &self.former[it])
    }

    pub fn gate(&self, replica: usize) -> Gate {
        (self.processes[replica].as_ref()).map_or(Gate::LogClosed, |it| it.gate)
    }

    pub fn kill(&mut self, replica: usize) {
        self.processes[replica] = None;
        self.leader.take_if(|it| it.0 == replica);
    }

    pub fn swap_disk(&mut self, replica: usize, disk: Disk) {
        self.kill(replica);
        self.disks[replica] = disk;
        self.compared.clear();
    }

    /// The ids of the blocks that some disk holds, and that no chain has served.
    pub fn unserved(&self) -> BTreeSet<u64> {
        let held = self.disks.iter().flat_map(|it| &it.blocks);
        let mut ids = BTreeSet::from_iter(held.map(|it| it.id));
        (self.served.values().flatten()).for_each(|it| _ = ids.remove(&it.id));
        ids
    }

    /// Each checkpoint keeps its own block.
    pub fn lose_archives(&mut self) {
        for disk in &mut self.disks {
            disk.forgotten = disk.blocks.len().saturating_sub(1);
        }
    }

    pub fn start(&mut self, replica: usize) {
        if self.processes[replica].is_some() {
            return;
        }
        let notary = self.notary_of(replica).0.location.clone();
        let disk = &mut self.disks[replica];
        if let Some(record) = disk.record.after_replacing() {
            *disk = Disk {
                record,
                charter: disk.charter,
                old_place: disk.old_place,
                ..Disk::default()
            };
        }
        let mut found = Found {
            record: (Record::decode(&disk.record.encode()).unwrap())
                .with_notaries(disk.record.encode_notaries()),
            contents: match disk.blocks.is_empty() {
                true => Contents::Nothing,
                false if disk.is_damaged => Contents::Damaged,
                false => Contents::Blocks,
            },
            has_usable_log: disk.has_log && !disk.is_damaged,
            is_notary_own: false,
            notary,
        };
        if self.lacks(Without::RememberingTheNotary) {
            found.record.notary = None;
        }
        let (machine, gate) = (Recovery::new(replica as u32, found), Gate::LogClosed);
        self.processes[replica] = Some(Process {
            machine,
            gate,
            tip: None,
            late_reading: None,
        });
        if self.leaves >> replica & 1 == 1 || self.lacks(Without::Leave) {
            self.tell(replica, |it| it.handle_leave(Leave::Found));
        }
    }

    /// `None` if the replica is down, or is killed before it can answer.
    pub fn tell<T>(&mut self, replica: usize, input: impl FnOnce(&mut Recovery) -> T) -> Option<T> {
        let result = input(&mut self.processes[replica].as_mut()?.machine);
        while let Some(output) = self.processes[replica].as_mut()?.machine.poll_output() {
            match self.random.random_bool(self.kill_chance) {
                true => self.kill(replica),
                false => self.carry_out(replica, output),
            }
        }
        Some(result)
    }

    fn carry_out(&mut self, replica: usize, output: Output) {
        let (without, disk) = (self.without, &mut self.disks[replica]);
        match output {
            Output::Save(record) => disk.record = record,
            Output::CreateLog => disk.has_log = true,
            Output::SetLogAside => {
                (disk.blocks, disk.has_log, disk.is_damaged) = Default::default()
            }
            Output::ResetVoters(_) if without == Some(Without::NewVoters) => disk.has_log = true,
            Output::ResetVoters(bits) => {
                (disk.voters, disk.has_log) = (Members { serial: 1, bits }, true)
            }
            Output::DropReplaced => {}
            Output::OpenLog { floor } => {
                assert!(!disk.is_damaged);
                disk.has_log = true;
                self.leaves &= !(1 << replica);
                let floor = floor.filter(|_| without != Some(Without::Floor));
                self.move_gate(replica, Gate::Shut { floor });
            }
            Output::Restart => {
                self.kill(replica);
                self.start(replica);
            }
        }
    }

    pub fn move_gate(&mut self, replica: usize, gate: Gate) {
        if let Some(process) = &mut self.processes[replica] {
            process.gate = gate;
        }
        let (last, voters) = (self.disks[replica].last(), self.disks[replica].voters.bits);
        self.tell(replica, |it| {
            it.handle_log(last, voters, gate == Gate::CaughtUp)
        });
    }

    /// Every call brings the callee the caller's charter.
    pub fn ask(&mut self, charter: Members, replicas: u32) -> Reports {
        let mut ask = |replica: usize| {
            let mut report = self.machine(replica)?.report();
            let disk = &mut self.disks[replica];
            disk.charter = disk.charter.max(charter);
            report.is_kept |=
                disk.record.origin == Origin::CatchingUp && self.lacks(Without::CatchingUp);
            Some(Report::from(&(&report).into()))
        };
        Reports(
            named_by(replicas)
                .map(|it| (it, ask(it as usize)))
                .collect(),
        )
    }

    pub fn ask_peers(&mut self, replica: usize) {
        let charter = self.disks[replica].charter;
        let Some(peers) = self.machine(replica).map(|it| it.peers(charter.bits)) else {
            return;
        };
        let mut reports = self.ask(charter, peers);
        let running = reports.answers().find(|(_, it)| it.phase == Phase::Running);
        if let Some(running) = running
            .map(|it| it.1.clone())
            .filter(|_| self.lacks(Without::VouchingInNumbers))
        {
            reports
                .0
                .values_mut()
                .for_each(|it| *it = Some(running.clone()));
        }
        self.tell(replica, |it| it.handle_peers(reports));
        // A first start cannot tell a bare mount point from a new store.
        if !self.notary.0.is_unmounted.get()
            && self.machine(replica).is_some_and(Recovery::would_begin)
        {
            let reading = self.notary.begin().map_err(|it| it.to_string());
            self.tell(replica, |it| it.handle_founded(reading));
        }
    }

    pub fn read_notary(&mut self, replica: usize) {
        let of_no_chain = |tip| Tip {
            chain: u64::MAX,
            ..tip
        };
        let blank = Ok(Some(Head {
            claims: 1,
            chain: 0,
            tip: self.notarized.map(of_no_chain),
        }));
        let reading = match self.notary_of(replica).head().map_err(|it| it.to_string()) {
            Ok(Some(_)) if self.lacks(Without::Notary) => blank,
            Err(_) if self.lacks(Without::WaitingForTheNotary) && self.notarized.is_some() => blank,
            reading => reading,
        };
        if let Some(process) = self.processes[replica]
            .as_mut()
            .filter(|it| it.machine.report().phase != Phase::Running)
        {
            process.tip = reading.clone().map_or(process.tip, |it| it?.tip);
            self.tell(replica, |it| it.handle_notary(reading));
        }
    }

    /// By a replica that is serving its last block.
    pub fn write_tip(&mut self, replica: usize) {
        let (Some(machine), disk) = (self.machine(replica), &self.disks[replica]) else {
            return;
        };
        let (Report { chain, terms, .. }, position) = (machine.report(), disk.last().unwrap());
        let tip = Tip {
            chain,
            height: position.1,
            hash: disk.blocks.last().unwrap().hash(),
            clock_ms: 0,
            position,
            term: terms.get(position.0),
        };
        let Ok(Visit {
            head, is_retired, ..
        }) = self.notary_of(replica).visit(chain)
        else {
            return;
        };
        if !self.lacks(Without::Notary) && !self.lacks(Without::ComparingTheTip) {
            self.tell(replica, |it| it.handle_visit(head));
            self.compare_blocks(replica);
        }
        let may_write =
            |it: &Recovery| it.may_serve() && !head.tip.is_some_and(|tip| it.doubts(&tip.into()));
        if self.machine(replica).is_some_and(may_write)
            && self.notary_of(replica).add_tip(&tip).is_ok()
        {
            if self.disks[replica].old_place.is_none() {
                (self.claimed, self.notarized) = (chain, Some(tip));
            }
            self.tell(replica, |it| it.handle_written(tip));
            if !is_retired {
                self.retire_the_former(replica);
            }
            _ = self.notary_of(replica).prune(&tip);
        }
    }

    /// A gateway shows a replica the last block that was served.
    pub fn show_last_block(&mut self, replica: usize) {
        if let Some((&chain, blocks)) = self.served.last_key_value()
            && self.gate(replica) != Gate::LogClosed
        {
            let (height, hash) = (blocks.len() as u64, blocks.last().unwrap().hash());
            self.tell(replica, |it| {
                it.handle_sighting(Sighting {
                    chain,
                    height,
                    hash,
                })
            });
        }
    }

    /// The operator does so only once the store is mounted.
    pub fn adopt_store(&mut self, replica: usize) {
        if let Some(machine) = self.machine(replica).filter(|it| it.may_serve())
            && !self.notary.0.is_unmounted.get()
            && self.notary.0.objects.borrow().is_empty()
        {
            _ = self.notary.adopt(machine.report().chain);
            (self.claimed, self.notarized) = (0, None);
        }
    }
}

pub fn each(bits: u32) -> Vec<usize> {
    named_by(bits).map(|it| it as usize).collect()
}
