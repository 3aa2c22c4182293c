//! Three replicas keep a head and a lane, each behind its own gate, while disks are emptied and
//! rolled back. Head entry `n` closes block `n`, whose cut takes the lane's first `n` entries.
//!
//! Each log is reduced to what Raft and the gate promise of it. The search is about what lies
//! between the logs: the checkpoint that they share, and when a lost disk counts as whole again.

use crate::{Steps, search};

const BLOCKS: u8 = 2;
const HEAD: usize = 0;
const LANE: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    CutsUncommitted,
    LaneJumpsWithoutTheLedger,
    WholeOnceTheHeadIsOpen,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Member {
    purged: u8,
    last: u8,
    gate: Gate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Gate {
    Silent,
    /// Until its log reaches this floor.
    Held(u8),
    #[default]
    Open,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Replica {
    logs: [Member; 2],
    checkpoint: u8,
    is_lost: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    replicas: [Replica; 3],
    committed: [u8; 2],
}

impl Replica {
    /// The last block that its ledger can reach from its own disk.
    fn height(&self) -> u8 {
        let reach = |log: &Member| match log.purged <= self.checkpoint {
            true => log.last.max(self.checkpoint),
            false => self.checkpoint,
        };
        reach(&self.logs[HEAD]).min(reach(&self.logs[LANE]))
    }

    fn holds(&self, log: usize, entry: u8) -> bool {
        let Member { purged, last, .. } = self.logs[log];
        entry <= self.checkpoint || (purged + 1..=last).contains(&entry)
    }

    fn restart(&mut self) {
        for log in &mut self.logs {
            if log.last < self.checkpoint {
                (log.purged, log.last) = (self.checkpoint, self.checkpoint);
            }
            // On a whole disk the gate only adds a wait.
            if self.is_lost {
                log.gate = Gate::Silent;
            }
        }
    }
}

fn steps(world: &World, fault: Fault) -> Vec<World> {
    let mut steps = Steps(world, Vec::new());
    for (me, replica) in world.replicas.iter().enumerate() {
        let peers = [1, 2].map(|step| world.replicas[(me + step) % 3]);
        for log in [HEAD, LANE] {
            log_steps(&mut steps, me, log, &peers, fault);
        }
        let attested = replica.height().min(world.committed[HEAD]);
        steps.when(true, |it| {
            it.replicas[me].checkpoint = replica.checkpoint.max(attested)
        });
        steps.when(true, |it| it.replicas[me].restart());
        let is_open = |log: usize| replica.logs[log].gate == Gate::Open;
        let is_whole = is_open(HEAD) && (is_open(LANE) || fault == Fault::WholeOnceTheHeadIsOpen);
        steps.when(is_whole, |it| it.replicas[me].is_lost = false);
        // A backup's logs may end at different blocks. With all three at 0, the disk is empty.
        for checkpoint in 0..=replica.checkpoint {
            for head in checkpoint..=replica.logs[HEAD].last {
                for lane in checkpoint..=replica.logs[LANE].last {
                    steps.when(peers.iter().all(|peer| !peer.is_lost), |it| {
                        let (purged, gate) = (checkpoint, Gate::Silent);
                        it.replicas[me] = Replica {
                            logs: [head, lane].map(|last| Member { purged, last, gate }),
                            checkpoint,
                            is_lost: true,
                        };
                    });
                }
            }
        }
    }
    steps.1.iter_mut().for_each(|it| it.replicas.sort());
    steps.1
}

fn log_steps(steps: &mut Steps<World>, me: usize, log: usize, peers: &[Replica; 2], fault: Fault) {
    let (world, replica) = (steps.0, steps.0.replicas[me]);
    let own = replica.logs[log];
    let mut change = |is_possible, to: Member| {
        steps.when(is_possible, |it| it.replicas[me].logs[log] = to);
    };
    let floor = peers.iter().map(|it| it.logs[log].last).max().unwrap();
    let gate = match own.gate {
        Gate::Silent => Gate::Held(floor),
        Gate::Held(floor) if own.last < floor => own.gate,
        _ => Gate::Open,
    };
    change(true, Member { gate, ..own });
    let purged = replica.checkpoint.min(own.last).max(own.purged);
    change(true, Member { purged, ..own });

    let backs = |peer: &Member| peer.gate == Gate::Open && peer.last <= own.last;
    let leads = own.gate == Gate::Open && peers.iter().any(|it| backs(&it.logs[log]));
    let may_cut = match fault {
        Fault::CutsUncommitted => replica.logs[LANE].last,
        _ => replica.logs[LANE].last.min(world.committed[LANE]),
    };
    let longer = Member {
        last: own.last + 1,
        ..own
    };
    change(leads && own.last < [may_cut, BLOCKS][log], longer);

    for peer in peers.iter().filter(|_| own.gate != Gate::Silent) {
        let theirs = peer.logs[log];
        steps.when((theirs.purged..theirs.last).contains(&own.last), |it| {
            it.replicas[me].logs[log] = longer;
        });
        steps.when(own.last < theirs.purged, |it| {
            let replica = &mut it.replicas[me];
            (replica.logs[log].purged, replica.logs[log].last) = (theirs.purged, theirs.purged);
            if log == HEAD || fault != Fault::LaneJumpsWithoutTheLedger {
                replica.checkpoint = replica.checkpoint.max(peer.checkpoint);
            }
        });
        steps.when(leads && theirs.gate != Gate::Silent, |it| {
            it.committed[log] = it.committed[log].max(own.last.min(theirs.last));
        });
    }
}

/// Every part of every closed block is on two disks, or on one while another is being refilled.
fn is_sound(world: &World) -> bool {
    let lost = world.replicas.iter().filter(|it| it.is_lost).count();
    let is_safe = |log, entry| {
        let holders = world.replicas.iter().filter(|it| it.holds(log, entry));
        holders.count() + lost >= 2
    };
    (1..=world.committed[HEAD]).all(|block| is_safe(HEAD, block) && is_safe(LANE, block))
}

fn search_with(fault: Fault) -> Result<usize, String> {
    search(World::default(), |it| steps(it, fault), is_sound)
}

#[test]
fn every_part_of_a_block_outlasts_disks_that_are_lost_one_after_another() {
    search_with(Fault::None).unwrap();
}

#[test]
fn a_cut_must_name_only_what_is_committed() {
    search_with(Fault::CutsUncommitted).unwrap_err();
}

#[test]
fn a_lane_must_bring_the_ledgers_checkpoint_when_it_jumps_ahead() {
    search_with(Fault::LaneJumpsWithoutTheLedger).unwrap_err();
}

#[test]
fn a_disk_must_count_as_lost_until_all_its_logs_have_caught_up() {
    search_with(Fault::WholeOnceTheHeadIsOpen).unwrap_err();
}
