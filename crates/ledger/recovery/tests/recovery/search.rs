//! A seeded search through kills, the store's mishaps, stale folders, restores, rollbacks, changes of
//! members and interrupted resumes. Each rule that is taken out must make it fail.

use std::collections::BTreeMap;

use rand::{RngExt, seq::IndexedRandom};
use tally_recovery::{Record, Terms, Tip};

use crate::{
    operator::Resume,
    world::{Checked, Disk, EVERY, FIRST, Members, World},
};

const SEEDS: u64 = 3_000;
const STEPS: usize = 80;

/// Each kind of run has the faults of those before it too.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Faults {
    /// And a failing store. No operator is ever needed.
    Kills,
    /// Any number are emptied, restored or damaged.
    LostDisks,
    /// Of blocks that the notary has had.
    Rollbacks,
    /// Of any blocks, and of the notary too. Only those that the notary has had are then promised to stay.
    UnnoticedRollbacks,
}

/// A rule is taken out by falsifying what the machine is told, or by ignoring what it asks for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Without {
    Notary,
    /// A notary that does not answer shows no rollback.
    WaitingForTheNotary,
    /// An empty one shows none.
    RememberingTheNotary,
    /// Replicas that were rolled back make blocks.
    Floor,
    /// A log that ends after the notary's tip is taken to hold it.
    ComparingTheTip,
    /// One running peer is enough to go on without the notary.
    VouchingInNumbers,
    /// A resume leaves it to the replicas to tell the notary.
    Claim,
    /// Empty disks begin whenever the notary is empty too.
    Leave,
    /// A disk that has joined counts as kept before it has caught up.
    CatchingUp,
    /// A resume keeps every disk.
    Replacing,
    /// Disks that cannot be compared are of one history.
    TermIds,
    NewVoters,
    /// A new chain serves before it has recorded the loss.
    Recording,
    /// A notary that has moved is left as it was.
    Retiring,
}

struct Run {
    world: World,
    snapshots: Vec<Snapshot>,
}

struct Snapshot {
    disks: [Disk; 5],
    notary: BTreeMap<String, Vec<u8>>,
    known: (u64, Option<Tip>),
}

impl Snapshot {
    fn of(world: &mut World) -> Self {
        let mut disks = world.disks.clone();
        if world.random.random_bool(0.3) {
            // As under release 0.4.0.
            (disks.iter_mut()).for_each(|it| it.record.terms = Terms::default());
        }
        Self {
            disks,
            notary: world.notary.0.objects.borrow().clone(),
            known: (world.claimed, world.notarized),
        }
    }
}

impl Run {
    fn step(&mut self) -> Checked {
        let world = &mut self.world;
        let replica = *world.members().choose(&mut world.random).unwrap();
        let has_operator = world.faults > Faults::Kills;
        match world.random.random_range(0..38) {
            0..3 => _ = world.settle()?,
            3..6 => world.start(replica),
            6..8 => world.read_notary(replica),
            8..11 => world.ask_peers(replica),
            11..13 => world.pass_gate(replica)?,
            13..17 => world.commit(replica, true)?,
            17 => world.kill(replica),
            18 => {
                let soon = world.notary.0.calls.get() + world.random.random_range(0..8);
                world.notary.0.fails_from.set(Some(soon));
            }
            19 => {
                world.notary.0.fails_from.set(None);
                world.notary.0.set_unmounted(false);
                world.adopt_store(replica);
            }
            20 => {
                world.notary.0.deliver_delayed();
                world.show_last_block(replica);
            }
            21 | 22 => self.snapshots.push(Snapshot::of(world)),
            23 => self.change_members()?,
            24 if has_operator => {
                let is_forced = world.random.random_bool(0.2);
                world.begin_resume(is_forced);
            }
            25 | 26 => world.step_resume(),
            27 if world.random.random() => world.resume = Resume::Idle,
            27 if has_operator => world.lose_archives(),
            28 if has_operator && world.random.random_bool(0.2) => self.lose_the_notary(),
            28 if world.leaves == 0 && !world.lacks(Without::Leave) => {
                world.notary.0.set_unmounted(true)
            }
            29..32 if has_operator => self.spoil_disks(replica),
            32 if world.faults == Faults::UnnoticedRollbacks => self.fork()?,
            33 => (0..8).for_each(|_| world.step_resume()),
            34 => world.read_notary_slowly(replica),
            35 => self.move_the_notary()?,
            36 if world.faults == Faults::UnnoticedRollbacks => world.damage_the_notary(),
            37 if world.faults == Faults::UnnoticedRollbacks => {
                if let Some(snapshot) = self.snapshots.choose(&mut world.random) {
                    world.bring_back_the_notary(snapshot.notary.clone());
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// That of `replica` alone, or some, or all.
    fn spoil_disks(&mut self, replica: usize) {
        let world = &mut self.world;
        let victims = [1 << replica, 1 << replica, world.random.random(), EVERY];
        let victims = *victims.choose(&mut world.random).unwrap();
        let newest =
            (world.served.last_key_value()).map(|(chain, blocks)| (*chain, blocks.len() as u64));
        let may_roll_back = world.faults == Faults::UnnoticedRollbacks
            || world.faults == Faults::Rollbacks
                && world.notarized.map(|it| (it.chain, it.height)) == newest;
        let (kind, snapshot) = (
            world.random.random_range(0..8),
            self.snapshots.choose(&mut world.random),
        );
        let unserved = world.unserved();
        for victim in world
            .members()
            .into_iter()
            .filter(|it| victims >> it & 1 == 1)
        {
            let mut disk = world.disks[victim].clone();
            match (kind, snapshot) {
                (0, _) => disk.is_damaged = !disk.blocks.is_empty(),
                (1, _) => {
                    let chain = disk.blocks.last().map_or(0, |it| it.restored_ms);
                    disk.record = Record {
                        chain,
                        ..Record::default()
                    };
                }
                (2, Some(Snapshot { disks, .. })) => {
                    disk = disks[replica].clone();
                    disk.old_place = None;
                    disk.record = disk.record.restored(disk.blocks.len() as u64);
                }
                (4.., Some(Snapshot { disks, .. })) if may_roll_back => {
                    disk = disks[victim].clone()
                }
                _ => disk = Disk::default(),
            }
            world.swap_disk(victim, disk);
            if world.random.random() {
                world.start(victim);
                world.read_notary(victim);
                world.ask_peers(victim);
            }
        }
        if may_roll_back && kind >= 4 && snapshot.is_some() {
            world.vanished.extend(&unserved - &world.unserved());
        }
    }

    /// Gives the chain a second history, by a rollback that takes the notary along.
    fn fork(&mut self) -> Checked {
        self.world.notary.0.set_unmounted(false);
        let (before, world) = (Snapshot::of(&mut self.world), &mut self.world);
        for _ in 0..world.random.random_range(1..4) {
            world.leader = None;
            world.settle()?;
        }
        self.snapshots.push(Snapshot::of(world));
        for replica in world.members() {
            world.swap_disk(replica, before.disks[replica].clone());
        }
        world.notary.0.objects.replace(before.notary);
        world.notary.0.delayed.take();
        (world.claimed, world.notarized) = before.known;
        world.settle().map(drop)
    }

    /// Every snapshot so far then names the old place.
    fn move_the_notary(&mut self) -> Checked {
        let (before, old_place) = (Snapshot::of(&mut self.world), self.world.former.len());
        self.snapshots.push(before);
        let is_unmounted = self.world.random.random();
        if self.world.move_the_notary(is_unmounted)? {
            let disks = self.snapshots.iter_mut().flat_map(|it| &mut it.disks);
            disks.for_each(|it| _ = it.old_place.get_or_insert(old_place));
        }
        Ok(())
    }

    /// Or only its tips. Folders from before there was one would take the empty notary for new.
    fn lose_the_notary(&mut self) {
        let remember_it = |disks: &[Disk; 5]| {
            disks
                .iter()
                .all(|it| it.record.notary.is_some() || it.record == Record::default())
        };
        if remember_it(&self.world.disks) {
            self.snapshots.retain(|it| remember_it(&it.disks));
            let lost = if self.world.random.random() {
                ""
            } else {
                "tips"
            };
            (self.world.notary.0.objects.borrow_mut()).retain(|name, _| !name.starts_with(lost));
            self.world.notary.0.delayed.take();
        }
    }

    /// From three to five, or back.
    fn change_members(&mut self) -> Checked {
        let world = &mut self.world;
        if !world.settle()? {
            return Ok(());
        }
        let (serial, is_unfinished) = (
            world.charter.serial + 2,
            world.disks[0].voters.bits != world.charter.bits,
        );
        let bits = if world.charter.bits == FIRST || is_unfinished {
            EVERY
        } else {
            FIRST
        };
        world.charter = Members { serial, bits };
        world.ask_members();
        if bits == FIRST || is_unfinished {
            world.change_voters(world.charter);
        }
        if bits == FIRST {
            (3..5).for_each(|it| world.swap_disk(it, Disk::default()));
        }
        Ok(())
    }
}

fn run(seed: u64, faults: Faults, without: Option<Without>) -> Checked {
    let (world, snapshots) = (World::new(seed, faults, without), Vec::new());
    let mut run = Run { world, snapshots };
    let checked = ((0..STEPS).try_for_each(|_| run.step())).and_then(|()| run.world.heal());
    if checked.is_err() && without.is_none() {
        println!("seed {seed}, with {faults:?}: {checked:?}");
        run.world.print();
    }
    checked
}

/// `TALLY_SEEDS` asks for a longer search.
fn seeds() -> std::ops::Range<u64> {
    std::env::var("TALLY_SEEDS").map_or(0..SEEDS, |range| {
        let (first, end) = range.split_once("..").expect("TALLY_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

macro_rules! holds_through {
    ($($name:ident: $faults:ident;)*) => {$(
        #[test]
        fn $name() {
            let failed = seeds().filter(|seed| run(*seed, Faults::$faults, None).is_err());
            assert_eq!(failed.take(3).count(), 0);
        }
    )*};
}

holds_through! {
    kills_and_a_failing_store_need_no_operator: Kills;
    lost_disks_leave_one_history: LostDisks;
    rollbacks_leave_one_history: Rollbacks;
    no_rollback_of_a_notarized_block_is_served: UnnoticedRollbacks;
}

macro_rules! fails_without {
    ($($name:ident: $rule:ident, $faults:ident, $failure:literal;)*) => {$(
        #[test]
        fn $name() {
            let fails = |seed: &u64| run(*seed, Faults::$faults, Some(Without::$rule)) == Err($failure);
            let seed = seeds().find(fails).expect("the rule is needless, or the search is blind");
            println!("{}: seed {seed}", stringify!($name));
        }
    )*};
}

fails_without! {
    it_needs_the_notary: Notary, UnnoticedRollbacks, "a rollback is served";
    it_must_wait_for_the_notary: WaitingForTheNotary, UnnoticedRollbacks, "a rollback is served";
    it_must_remember_the_notary: RememberingTheNotary, UnnoticedRollbacks, "a rollback is served";
    the_gate_needs_the_floor: Floor, Rollbacks, "a chain has two histories";
    it_must_compare_the_tip: ComparingTheTip, UnnoticedRollbacks, "a rollback is served";
    one_peer_cannot_vouch: VouchingInNumbers, Rollbacks, "a chain has two histories";
    a_resume_must_claim_its_chain: Claim, UnnoticedRollbacks, "a chain is served after its end";
    a_first_start_needs_leave: Leave, LostDisks, "a chain has two histories";
    a_lost_disk_must_catch_up: CatchingUp, LostDisks, "a chain has two histories";
    a_resume_must_replace_other_histories: Replacing, UnnoticedRollbacks, "a resume has dropped a payment";
    a_resume_needs_the_ids_of_terms: TermIds, UnnoticedRollbacks, "a resume has dropped a payment";
    a_resume_must_reset_the_voters: NewVoters, LostDisks, "a wait never ends";
    a_loss_must_be_recorded_first: Recording, LostDisks, "a loss is not recorded";
    a_former_notary_must_be_retired: Retiring, UnnoticedRollbacks, "a rollback is served";
}
