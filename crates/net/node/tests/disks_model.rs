//! A seeded search of the rules that stand before the rejoin gate, through lost machines, stale
//! folders, restores, rollbacks, damaged ledgers, changes of members and interrupted resumes.
//!
//! The rules of `tally_node::disks` are the product's own. Consensus is reduced to what the gate's
//! model shows of it: once every voter has joined, the log with the newest term wins, and logs are
//! compared by term and index alone. Each rule that is taken out must make the search fail.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use tally_api::pb::{BlockId, Disk, HeldBlocks};
use tally_node::disks::{Disks, Holdings, Joining, Leave, disks_to_replace, named_by};

const SEEDS: u64 = 50_000;
const STEPS: usize = 40;
const FIRST: u32 = 0b111;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    /// Empty disks begin whenever all that they know of are empty.
    Leave,
    Label,
    /// A resume keeps every disk.
    Comparison,
    NewVoters,
    /// A resume takes its time from the operator's date.
    LaterTime,
    /// A disk that has joined counts as kept before it has caught up.
    CatchingUp,
    /// A kept disk joins replicas that were found to be rolled back.
    StayingOut,
    /// A resume compares only the archives.
    LoggedBlocks,
    /// A resume compares only blocks, whatever terms the logs end in.
    LastTerm,
    /// Replicas go on while a resume compares their disks.
    StandingStill,
    /// Nobody shows its last block to replicas that do not know of it.
    Showing,
    /// Logs from before a removal are no reason to resume.
    Removal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Block {
    /// No two are made alike.
    id: u64,
    term: u64,
    is_paid: bool,
    restored_ms: u64,
}

#[derive(Clone, Copy, Debug)]
struct Announcement {
    time_ms: u64,
    members: u32,
    /// `None` while it is undecided.
    replaced: Option<u32>,
}

#[derive(Clone, Debug, Default)]
struct Data {
    log: Vec<Block>,
    /// How many of the last blocks the archive lacks.
    unarchived: usize,
    /// Of the log's last entry, which may be a leader's first and come after every block.
    term: u64,
    voters: u32,
    chain: u64,
    /// It must ask before it joins.
    is_out: bool,
    is_lost: bool,
    is_damaged: bool,
    is_doubted: bool,
    /// The loss that holds it, or 0.
    loss_ms: u64,
    leaving: Option<Announcement>,
}

#[derive(Clone, Debug, Default)]
struct Replica {
    data: Data,
    /// Whom its folder names.
    knows: u32,
    has_leave: bool,
    /// The last block that it served. A lost machine loses it, and a rollback does not.
    mark: (u64, usize),
    has_mark: bool,
}

impl Data {
    fn empty() -> Self {
        Self {
            is_out: true,
            is_lost: true,
            ..Self::default()
        }
    }

    fn reached(&self) -> (u64, usize) {
        (
            self.log.last().map_or(0, |it| it.restored_ms),
            self.log.len(),
        )
    }

    fn is_joined(&self) -> bool {
        !self.is_out && self.leaving.is_none()
    }

    fn payments(&self) -> impl Iterator<Item = u64> {
        self.log.iter().filter(|it| it.is_paid).map(|it| it.id)
    }

    fn block(&self, height: usize) -> BlockId {
        let id = height.checked_sub(1).map_or(0, |at| self.log[at].id);
        BlockId {
            height: height as u64,
            hash: id.to_be_bytes().to_vec().into(),
        }
    }
}

impl Replica {
    fn disk(&self) -> Disk {
        let data = &self.data;
        let mark = if self.has_mark { self.mark } else { (0, 0) };
        Disk {
            is_lost: data.is_lost,
            has_history: !data.log.is_empty(),
            loss_ms: data.loss_ms,
            is_held: data.loss_ms > 0,
            restored_ms: data.reached().0,
            high_water_chain: mark.0,
            high_water_height: mark.1 as u64,
            chain: Some(data.chain),
            is_damaged: data.is_damaged,
            is_doubted: data.is_doubted,
            is_leaving: data.leaving.is_some(),
            is_undecided: data.leaving.is_some_and(|it| it.replaced.is_none()),
            ..Disk::default()
        }
    }
}

/// Names the invariant that broke.
type Checked<T = ()> = Result<T, &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Checked {
    holds.then_some(()).ok_or(otherwise)
}

struct World {
    without: Option<Without>,
    rng: StdRng,
    replicas: BTreeMap<u32, Replica>,
    /// Copies of data folders, each with the replica that it was taken from.
    images: Vec<(u32, Data)>,
    /// The longest log that a client has seen.
    served: Vec<Block>,
    /// What the disks held at the last resume, unless one has been lost since.
    promised: BTreeSet<u64>,
    /// The replicas that run without the others, which they do not know of.
    apart: u32,
    counter: u64,
}

impl World {
    fn new(seed: u64, without: Option<Without>) -> Self {
        let first = Replica {
            data: Data::empty(),
            knows: FIRST,
            has_leave: true,
            ..Replica::default()
        };
        Self {
            without,
            rng: StdRng::seed_from_u64(seed),
            replicas: named_by(FIRST).map(|it| (it, first.clone())).collect(),
            images: Vec::new(),
            served: Vec::new(),
            promised: BTreeSet::new(),
            apart: 0,
            counter: 0,
        }
    }

    fn lacks(&self, rule: Without) -> bool {
        self.without == Some(rule)
    }

    fn members(&self) -> u32 {
        self.replicas.keys().map(|it| 1 << it).sum()
    }

    fn next(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    /// The gate waits for the voters of the newest log that it has heard of.
    fn disk(&self, replica: &Replica) -> Disk {
        let peers = self
            .joined()
            .map(|it| &it.data)
            .filter(|it| it.chain == replica.data.chain);
        let newest = peers.max_by_key(|it| (it.term, it.log.len()));
        let voters = newest
            .filter(|_| replica.data.is_joined())
            .map_or(0, |it| it.voters);
        Disk {
            voters,
            names_the_removed: voters & !self.members() != 0 && !self.lacks(Without::Removal),
            ..replica.disk()
        }
    }

    fn disks(&self, asked: u32, silent: u32) -> Disks {
        let answer = |index| {
            self.replicas
                .get(&index)
                .filter(|_| silent >> index & 1 == 0)
        };
        Disks(
            named_by(asked)
                .map(|it| (it, answer(it).map(|it| self.disk(it))))
                .collect(),
        )
    }

    fn join(&mut self, me: u32, silent: u32) -> Checked {
        let (own, members) = (self.replicas[&me].clone(), self.members());
        if own.data.is_joined() {
            return Ok(());
        }
        let asked = own.data.leaving.map_or(own.knows, |it| it.members);
        let disks = self.disks(asked | 1 << me, silent & !(1 << me));
        let may_begin = own.has_leave || self.lacks(Without::Leave);
        let way = disks.way_to_join(me, if may_begin { Leave::Found } else { Leave::None });
        let (keeps_voters, counts_at_once) = (
            self.lacks(Without::NewVoters),
            self.lacks(Without::CatchingUp),
        );
        let replica = self.replicas.get_mut(&me).unwrap();
        if silent == 0 {
            replica.knows = members;
        }
        let (data, Some(way)) = (&mut replica.data, way) else {
            return Ok(());
        };
        match way {
            Joining::Beginning => {
                require(self.served.is_empty(), "the network began twice")?;
                (data.voters, data.is_lost) = (asked, false);
            }
            Joining::AsMinority { chain } => {
                if std::mem::take(&mut data.is_damaged) {
                    data.log.clear();
                    (data.term, data.unarchived) = (0, 0);
                }
                if data.voters == 0 {
                    data.voters = asked;
                }
                (data.chain, data.is_lost) = (chain, data.is_lost && !counts_at_once);
            }
            Joining::AfterLoss => {
                let heard = data.leaving.take().unwrap();
                if data.is_damaged || heard.replaced.unwrap() >> me & 1 == 1 {
                    *data = Data::default();
                }
                if !keeps_voters || data.voters == 0 {
                    data.voters = heard.members;
                }
                (data.chain, data.loss_ms) = (heard.time_ms, heard.time_ms);
                (data.is_lost, data.is_doubted) = (false, false);
            }
        }
        (data.is_out, replica.has_leave) = (false, false);
        Ok(())
    }

    fn joined(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().filter(|it| it.data.is_joined())
    }

    /// The log that consensus would go on from, if its voters are past the gate.
    fn winner(&self) -> Option<Data> {
        let all = || self.joined().map(|it| &it.data);
        let best = all().max_by_key(|it| (it.term, it.log.len()))?;
        let is_alike = |it: &Data| it.chain == best.chain || self.lacks(Without::Label);
        let answers = |voter| {
            self.replicas
                .get(&voter)
                .is_some_and(|it| it.data.is_joined())
        };
        (named_by(best.voters).all(answers) && all().all(is_alike)).then(|| best.clone())
    }

    /// An election and a block, and then one more block that the `lagging` replica misses. Returns
    /// whether clients are served.
    fn run(&mut self, lagging: Option<u32>) -> Checked<bool> {
        let Some(mut best) = self.winner() else {
            return Ok(false);
        };
        let (members, all) = (self.members(), || self.joined());
        let term = all().map(|it| it.data.term).max().unwrap() + 1;
        let mark = all().filter(|it| it.has_mark).map(|it| it.mark).max();
        let mut loss_ms = all().map(|it| it.data.loss_ms).max().unwrap();
        let is_announced = loss_ms > 0 && loss_ms == best.chain;
        if let Some(mark) = mark.filter(|it| *it > best.reached()) {
            loss_ms = loss_ms.max(mark.0 + 1);
        }
        let recorded = if is_announced && loss_ms == best.chain {
            loss_ms
        } else {
            0
        };
        let restored_ms = best.reached().0.max(recorded);
        let is_held = restored_ms < loss_ms;
        for replica in all() {
            let pairs = || replica.data.log.iter().zip(&best.log);
            let is_mistaken = pairs().any(|(own, new)| own.term == new.term && own.id != new.id);
            require(!is_mistaken, "two histories were taken for one")?;
            let is_prefix = best.log.starts_with(&replica.data.log);
            require(is_prefix, "a block that a replica had applied was replaced")?;
        }
        for missed_by in [None].into_iter().chain(lagging.map(Some)) {
            let (id, is_paid) = (self.next(), !is_held && self.rng.random());
            let unarchived = self.rng.random_range(0..=best.log.len().min(2));
            best.log.push(Block {
                id,
                term,
                is_paid,
                restored_ms,
            });
            for (_, replica) in self
                .replicas
                .iter_mut()
                .filter(|it| Some(*it.0) != missed_by && it.1.data.is_joined())
            {
                replica.knows = members;
                replica.data = Data {
                    log: best.log.clone(),
                    unarchived,
                    term,
                    voters: members,
                    chain: best.chain,
                    is_doubted: is_held,
                    loss_ms: if is_held { loss_ms } else { 0 },
                    ..Data::default()
                };
                if !is_held {
                    (replica.mark, replica.has_mark) = (best.reached(), true);
                }
            }
        }
        if !is_held {
            let last_loss_ms = self.served.last().map_or(0, |it| it.restored_ms);
            let is_accounted = best.log.starts_with(&self.served) || restored_ms > last_loss_ms;
            require(is_accounted, "blocks were lost with no record")?;
            let kept = BTreeSet::from_iter(best.payments());
            require(kept.is_superset(&self.promised), "a resume lost a payment")?;
            (self.served, self.promised) = (best.log, BTreeSet::new());
        }
        Ok(!is_held)
    }

    fn all_serve(&mut self) -> Checked<bool> {
        Ok(self.run(None)? && self.joined().count() == self.replicas.len())
    }

    fn holdings(&self) -> Vec<Holdings> {
        let used = (self.replicas.iter()).filter(|(_, it)| !it.data.log.is_empty());
        let holdings = |(index, replica): (&u32, &Replica)| {
            let data = &replica.data;
            let unseen = data.unarchived * usize::from(self.lacks(Without::LoggedBlocks));
            let log = &data.log[..data.log.len() - unseen];
            let last_paid = log.iter().rposition(|it| it.is_paid).map_or(0, |at| at + 1);
            Holdings {
                replica: *index,
                disk: self.disk(replica),
                blocks: HeldBlocks {
                    newest: Some(data.block(log.len())),
                    last_paid: Some(data.block(last_paid)),
                    found: (0..=log.len()).map(|it| data.block(it)).collect(),
                    last_term: data.term * u64::from(!self.lacks(Without::LastTerm)),
                    chain_before: Some(data.reached().0).filter(|it| *it < data.chain),
                    ..HeldBlocks::default()
                },
            }
        };
        used.map(holdings).collect()
    }

    /// Only the `reached` hear of it. Returns false if the disks do not fit together.
    fn resume(&mut self, reached: u32, is_unnoticed: bool) -> bool {
        let disks = self.disks(self.members(), 0);
        if disks.are_changing_chain() || !(is_unnoticed || disks.need_resume()) {
            return true;
        }
        let Some(mut replaced) = self.compare() else {
            return false;
        };
        if self.rng.random_ratio(1, 4) {
            self.go_on_apart();
        }
        if !self.lacks(Without::StandingStill) {
            let stopped = if self.rng.random() { reached } else { u32::MAX };
            self.announce(stopped, None);
            if stopped != u32::MAX {
                return true;
            }
            let Some(decided) = self.compare() else {
                return false;
            };
            replaced = decided;
        }
        self.announce(reached, Some(replaced));
        let payments = self.replicas.values().flat_map(|it| it.data.payments());
        self.promised = payments.filter(|_| reached == u32::MAX).collect();
        true
    }

    fn compare(&self) -> Option<u32> {
        match self.lacks(Without::Comparison) {
            true => Some(0),
            false => disks_to_replace(&self.holdings()).ok(),
        }
    }

    fn announce(&mut self, reached: u32, replaced: Option<u32>) {
        let (members, disks) = (self.members(), self.disks(self.members(), 0));
        let date_ms = 10 * self.next();
        let time_ms = match self.lacks(Without::LaterTime) && self.rng.random() {
            true => 2,
            false => date_ms.max(disks.next_loss_ms()),
        };
        self.promised.clear();
        for (index, replica) in &mut self.replicas {
            replica.has_leave = false;
            if reached >> index & 1 == 1 {
                replica.data.leaving = Some(Announcement {
                    time_ms,
                    members,
                    replaced,
                });
                replica.data.loss_ms = time_ms;
            }
        }
    }

    /// Those that are `apart` and still run elect a leader among themselves, and may make a block.
    fn go_on_apart(&mut self) {
        let (id, makes_block, is_paid) = (self.next(), self.rng.random(), self.rng.random());
        let goes_on =
            |it: &(&u32, &mut Replica)| self.apart >> it.0 & 1 == 1 && it.1.data.is_joined();
        for (_, Replica { data, .. }) in self.replicas.iter_mut().filter(goes_on) {
            data.term += 2;
            let block = Block {
                id,
                term: data.term,
                is_paid,
                restored_ms: data.reached().0,
            };
            data.log.extend(Some(block).filter(|_| makes_block));
        }
    }

    /// The voters of some snapshot go back to it with their whole folders, and know nothing of those
    /// that were added since. An operator who knows of that may resume at any point.
    fn roll_back_before_an_addition(&mut self) -> Checked {
        if !self.all_serve()? {
            return Ok(());
        }
        let (members, now) = (self.members(), self.winner().unwrap());
        let fits = |it: &&Data| {
            let is_before = it.voters != members && it.voters & members == it.voters;
            let is_sound = it.is_joined() && it.loss_ms == 0;
            is_before && is_sound && it.chain == now.chain && now.log.starts_with(&it.log)
        };
        let images = self.images.iter().map(|it| &it.1).filter(fits);
        let Some(image) = images.choose(&mut self.rng).cloned() else {
            return Ok(());
        };
        self.apart = image.voters;
        for index in named_by(self.apart) {
            // Their marks stay for later steps, which assume that some witness outlives a rollback.
            self.replicas.get_mut(&index).unwrap().data = image.clone();
        }
        let first = |world: &Self| {
            let index = named_by(world.apart).next().unwrap();
            world.replicas[&index].data.clone()
        };
        while first(self).is_joined() && now.log.starts_with(&first(self).log) {
            match self.rng.random_ratio(1, 3) {
                true => _ = self.resume(u32::MAX, true),
                false => self.go_on_apart(),
            }
        }
        if first(self).is_joined() && !self.lacks(Without::Showing) {
            for (index, Replica { data, .. }) in &mut self.replicas {
                match self.apart >> index & 1 {
                    1 => (data.is_doubted, data.loss_ms) = (true, data.chain + 1),
                    _ => data.is_out = true,
                }
            }
        }
        self.apart = 0;
        Ok(())
    }

    fn spoil(&mut self, index: u32) {
        let (kind, rng) = (self.rng.random_range(0..4), &mut self.rng);
        let replica = self.replicas.get_mut(&index).unwrap();
        // A mark has no hash, so a backup of a held replica's empty blocks could pass for the lost ones.
        let backup = self.images.iter().filter(|it| !it.1.is_doubted).choose(rng);
        let snapshot = self.images.iter().filter(|it| it.0 == index).choose(rng);
        match (kind, backup, snapshot) {
            (0, Some((_, data)), _) => {
                replica.data = Data {
                    is_out: true,
                    is_lost: true,
                    loss_ms: 0,
                    ..data.clone()
                };
            }
            (1, _, Some((_, data))) => (replica.data, replica.has_mark) = (data.clone(), true),
            (2, ..) if !replica.data.log.is_empty() => {
                let data = &mut replica.data;
                (data.is_damaged, data.is_out, data.is_lost) = (true, true, true);
            }
            _ => (replica.data, replica.knows, replica.has_mark) = (Data::empty(), FIRST, false),
        }
        if self.disks(self.members(), 0).doubt(index) && !self.lacks(Without::StayingOut) {
            self.replicas.get_mut(&index).unwrap().data.is_out = true;
        }
        self.promised.clear();
    }

    fn change_members(&mut self) -> Checked {
        if self.all_serve()? {
            let wanted = [0b111, 0b1111, 0b11111, 0b11100][self.rng.random_range(0..4)];
            let model = self.replicas.values().next().unwrap().clone();
            self.replicas = named_by(wanted).map(|it| (it, model.clone())).collect();
            (self.replicas.values_mut()).for_each(|it| it.data.voters = wanted);
            self.run(None)?;
        }
        Ok(())
    }

    fn join_all(&mut self) -> Checked {
        // The first round may only teach a stale folder the members.
        let members = self.members();
        (0..3).try_for_each(|_| named_by(members).try_for_each(|it| self.join(it, 0)))
    }

    fn step(&mut self) -> Checked {
        let one = *self.replicas.keys().choose(&mut self.rng).unwrap();
        let some = self.rng.random::<u32>() & self.members();
        match self.rng.random_range(0..15) {
            0 | 1 => _ = self.run(None)?,
            2 => _ = self.run(Some(one).filter(|_| self.replicas.len() > 2))?,
            3 => self.join(one, some)?,
            4..=6 => self.join_all()?,
            7 if self.winner().is_some_and(|it| !it.log.is_empty()) => {
                let sound = self.replicas.iter().filter(|(_, it)| !it.data.is_lost);
                self.images
                    .extend(sound.map(|(index, it)| (*index, it.data.clone())));
            }
            8 => self.spoil(one),
            9 => named_by(some).for_each(|it| self.spoil(it)),
            10 => _ = self.resume(some, false),
            11 | 12 => _ = self.resume(u32::MAX, false),
            13 => self.change_members()?,
            _ => self.roll_back_before_an_addition()?,
        }
        Ok(())
    }

    /// The operator does what the alarms and the resume's refusals say, and nothing more fails.
    fn heal(&mut self) -> Checked {
        for _ in 0..8 {
            self.join_all()?;
            if self.all_serve()? {
                return Ok(());
            }
            let (members, disks) = (self.members(), self.disks(self.members(), 0));
            let is_stranger = |it: &u32| !disks.strangers_to(*it).is_empty();
            let only_strangers_wait =
                !disks.need_resume() && named_by(members).any(|it| is_stranger(&it));
            if only_strangers_wait || !self.resume(u32::MAX, false) {
                let used = self.replicas.iter().filter(|(_, it)| it.data.voters != 0);
                let worth = |(_, it): &(_, &Replica)| (!it.data.is_damaged, it.data.chain);
                let given_up = *used.min_by_key(worth).unwrap().0;
                self.replicas.get_mut(&given_up).unwrap().data = Data::empty();
                self.promised.clear();
            }
        }
        Err("a wait has no end")
    }
}

fn search(without: Option<Without>) -> Result<(), (u64, &'static str)> {
    (0..SEEDS).try_for_each(|seed| {
        let mut world = World::new(seed, without);
        let walked = world
            .heal()
            .and_then(|()| (0..STEPS).try_for_each(|_| world.step()));
        walked
            .and_then(|()| world.heal())
            .map_err(|why| (seed, why))
    })
}

#[test]
fn there_is_one_history_and_every_wait_ends() {
    search(None).unwrap();
}

#[test]
fn each_rule_is_needed() {
    use Without::*;
    for rule in [
        Leave,
        Label,
        Comparison,
        NewVoters,
        LaterTime,
        CatchingUp,
        StayingOut,
        LoggedBlocks,
        LastTerm,
        StandingStill,
        Showing,
        Removal,
    ] {
        let (seed, why) = search(Some(rule)).expect_err(&format!("{rule:?} is not needed"));
        println!("without {rule:?}, {why} with seed {seed}");
    }
}
