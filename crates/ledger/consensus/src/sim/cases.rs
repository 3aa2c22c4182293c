//! The histories that simpler gates get wrong.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tally_timing::HICCUP;

use super::disk::Image;
use super::network::Message;
use super::network::Topic::{Copy, Entries, Heartbeat, Poll, Vote};
use super::runtime::run;
use super::world::World;
use crate::{Phase, Position, ReplicaIndex};

/// Long enough for any election that can happen.
const A_WHILE_MS: u64 = 10_000;

/// Runs a script on several seeds, each on a settled cluster whose leader is named first.
pub fn script<const N: usize>(case: impl AsyncFn(&Arc<World>, [ReplicaIndex; N])) {
    for seed in 0..10 {
        run(seed, async {
            let world = World::start(N as u32);
            world.heal_and_verify().await;
            let leader = world.leader().await;
            case(
                &world,
                std::array::from_fn(|i| (leader + i as u32) % N as u32),
            )
            .await;
            world.heal_and_verify().await;
            world.blackout();
        });
    }
}

fn last_durable(world: &World, index: ReplicaIndex) -> Option<Position> {
    let log = world.backup(index).log;
    log.entries
        .last()
        .map(|(position, _)| *position)
        .or(log.purged)
}

fn allow_elections(world: &World, replicas: &[ReplicaIndex], allowed: bool) {
    for index in replicas {
        world
            .consensus(*index)
            .unwrap()
            .0
            .member
            .lock()
            .may_campaign = allowed;
    }
}

async fn campaign(world: &World, index: ReplicaIndex) {
    world
        .consensus(index)
        .unwrap()
        .0
        .raft()
        .unwrap()
        .trigger()
        .elect(false)
        .await
        .unwrap();
}

async fn assert_nobody_is_elected(world: &World) {
    let before = world.terms_led();
    world.wait(A_WHILE_MS).await;
    assert_eq!(
        world.terms_led(),
        before,
        "replicas that lack a committed entry elected a leader"
    );
}

#[test]
fn a_rolled_back_replica_waits_for_the_only_other_holder_of_a_commit() {
    script(async |world, [a, b, c]| {
        let backup = world.backup(b);
        world.drop_messages(move |message| message.involves(c));
        world.commit().await;

        world.hold_messages(move |message| message.involves(a));
        world.drop_messages(move |message| message.between(a, c));
        world.roll_back(b, backup);
        assert_nobody_is_elected(world).await;
        assert_eq!(
            (world.status(b).phase, world.status(b).waiting_for),
            (Phase::Silent, vec![a])
        );
        assert!(!world.status(b).caught_up && world.status(c).leader.is_none());
    });
}

#[test]
fn a_forgotten_acknowledgement_that_the_leader_still_counts_loses_nothing() {
    script(async |world, [leader, a, b, _, _]| {
        let backup = world.backup(a);
        world.drop_messages(move |message| message.topic == Entries && !message.involves(a));
        let proposal = world.propose(leader);
        world.wait(50).await;

        // A hears only from the three that lack the entry.
        world.drop_messages(move |m| m.topic == Entries || m.between(leader, a));
        world.roll_back(a, backup);
        world.wait(500).await;
        world
            .drop_messages(move |m| (m.topic == Entries && !m.involves(b)) || m.between(leader, a));
        proposal
            .await
            .unwrap()
            .expect("the leader, B, and what A has forgotten make a majority");

        world.drop_messages(move |message| message.involves(leader) || message.involves(b));
        assert_nobody_is_elected(world).await;
    });
}

#[test]
fn a_forgotten_vote_elects_no_second_leader_in_its_term() {
    script(async |world, [leader, a, b, first, second]| {
        let everyone = [leader, a, b, first, second];
        allow_elections(world, &everyone, false);
        let backup = world.backup(a);
        let term = world.status(leader).term + 1;

        // The first candidate wins A's vote, and its request to B is slow.
        let apart = move |m: Message| m.between(first, leader) || m.between(first, second);
        world.drop_messages(move |m| apart(m) || m.between(leader, a));
        world.hold_messages(move |message| message.between(first, b));
        world.wait(400).await;
        campaign(world, first).await;
        world
            .until("A's vote", || {
                world.backup(a).log.vote.is_some_and(|v| v.term == term)
            })
            .await;
        world.wait(10).await;

        // A rejoins through the three that never saw the term.
        world.drop_messages(move |m| apart(m) || m.between(first, a));
        world.roll_back(a, backup);
        world
            .until("A to open", || world.status(a).phase == Phase::Open)
            .await;
        allow_elections(world, &[a], false);

        // Once the leases lapse, A votes in that term again, and B grants the slow request.
        let stray = move |m: Message| m.between(second, b) || m.between(first, a);
        world.drop_messages(move |m| {
            apart(m) || (stray(m) && m.topic != Poll) || m.topic == Heartbeat
        });
        world.wait(400).await;
        campaign(world, second).await;
        world.hold_messages(|_| false);
        world
            .until("the second to lead", || world.status(second).leading)
            .await;
        world.wait(1000).await;

        let backs = |voter| {
            world
                .backup(voter)
                .log
                .vote
                .map(|vote| (vote.term, vote.replica))
        };
        assert_eq!(
            (backs(a), backs(b)),
            (Some((term, second)), Some((term, first)))
        );
        assert_eq!(world.consensus(first).unwrap().0.led_term(), None);
        allow_elections(world, &everyone, true);
    });
}

#[test]
fn the_second_round_sees_what_a_peer_acknowledged_after_answering_the_first() {
    script(async |world, [leader, a, b, _, _]| {
        let (backup_of_leader, backup_of_a) = (world.backup(leader), world.backup(a));
        world.hold_messages(move |message| message.topic == Entries && !message.involves(a));
        let proposal = world.propose(leader);
        world.wait(50).await;

        // B answers A's poll, and only then acknowledges.
        world.drop_messages(move |message| message.between(a, leader));
        world.roll_back(a, backup_of_a);
        world.wait(50).await;
        world.drop_messages(move |message| message.between(a, leader) || message.between(a, b));
        world.hold_messages(move |message| message.topic == Entries && !message.involves(b));
        proposal
            .await
            .unwrap()
            .expect("the leader, B, and what A has forgotten make a majority");

        // Now only B holds the entry, and the leader completes A's first round without it.
        world.drop_messages(move |message| message.involves(b) || message.topic == Entries);
        world.hold_messages(|_| false);
        world.roll_back(leader, backup_of_leader);
        world.wait(200).await;
        world.drop_messages(move |message| message.involves(b));
        assert_nobody_is_elected(world).await;
    });
}

#[test]
fn a_leaders_forgotten_notice_commits_nothing_when_its_entry_arrives_late() {
    script(async |world, [leader, late, other]| {
        world.commit().await;
        world.wait(100).await;
        allow_elections(world, &[late, other], false);
        let (backup, applied) = (world.backup(leader), world.history.lock().len());
        let holds = move |it: Message| it.topic == Entries && it.between(leader, late);
        world.hold_messages(holds);
        world.drop_messages(move |it| it.topic == Entries && it.to == other);
        world.propose(leader);
        world.wait(50).await;

        // The leader forgets the entry, and opens, since no other log has it yet.
        world.roll_back(leader, backup);
        (world.until("it to open", || world.status(leader).phase == Phase::Open)).await;
        allow_elections(world, &[leader], false);
        let before = last_durable(world, late);
        world.hold_messages(|_| false);
        world.wait(50).await;
        assert!(last_durable(world, late) > before);
        assert_eq!(world.history.lock().len(), applied);
        allow_elections(world, &[leader, late, other], true);
    });
}

#[test]
fn a_restarted_follower_is_not_caught_up_below_a_commit_that_it_had_inferred() {
    script(async |world, [leader, follower, _]| {
        world.commit().await;
        world.wait(100).await;
        let applied = world.history.lock().len();
        world.hold_messages(move |it| it.topic == Entries && it.to == leader);
        let proposal = world.propose(leader);
        let is_inferred = || world.history.lock().len() > applied;
        world.until("an inferred commit", is_inferred).await;
        world.wait(20).await;

        world.crash(follower);
        world.boot(follower);
        let is_open = || world.status(follower).phase == Phase::Open;
        world.until("it to open", is_open).await;
        world.wait(300).await;
        assert!(!proposal.is_finished(), "the leader knows of the commit");
        assert!(!world.status(follower).caught_up);
    });
}

#[test]
fn a_deposed_leader_commits_nothing_through_a_replica_that_is_polling() {
    script(async |world, [deposed, b, c]| {
        let backup = world.backup(c);
        world.drop_messages(move |message| message.involves(deposed));
        let proposal = world.propose(deposed);
        world
            .until("a new leader", || {
                world.leading().any(|leader| leader != deposed)
            })
            .await;
        world.commit().await;

        world.drop_messages(move |message| message.involves(b));
        world.roll_back(c, backup);
        let before = last_durable(world, c);
        world.wait(A_WHILE_MS).await;
        assert!(!proposal.is_finished(), "the deposed leader committed");
        assert_eq!(last_durable(world, c), before);
    });
}

#[test]
fn a_floor_that_its_only_holder_loses_is_lowered() {
    script(async |world, [a, b, c]| {
        let backup = world.backup(a);
        world.drop_messages(|message| message.topic == Entries);
        world.propose(a);
        world.wait(50).await;
        let lost = last_durable(world, a);

        world.blackout();
        world.drop_messages(|message| message.topic == Entries);
        world.hold_messages(|message| message.topic == Copy);
        world.boot_all();
        let copying = |index| world.status(index).phase == Phase::Copying;
        world
            .until("B and C to need A's entry", || copying(b) && copying(c))
            .await;
        assert_eq!(world.status(b).waiting_for, [a]);

        world.roll_back(a, backup);
        world.hold_messages(|_| false);
        let open = |index| world.status(index).phase == Phase::Open;
        world.until("B and C to open", || open(b) && open(c)).await;
        world.heal_and_verify().await;
        assert!(
            world
                .history
                .lock()
                .iter()
                .all(|(position, _)| Some(*position) != lost)
        );
    });
}

#[test]
fn a_wiped_follower_catches_up_with_no_election() {
    for purged in [false, true] {
        script(async |world, [leader, wiped, _]| {
            let term = world.status(leader).term;
            for _ in 0..20 {
                world.commit().await;
            }
            if purged {
                world.checkpoint(leader);
                world
                    .until("a purge", || world.backup(leader).log.purged.is_some())
                    .await;
            }
            world.roll_back(wiped, Image::default());
            world.heal_and_verify().await;
            assert_eq!(
                (world.leader().await, world.status(wiped).term),
                (leader, term)
            );
            assert_eq!(world.backup(wiped).checkpoint.is_some(), purged);
        });
    }
}

#[test]
fn one_dead_replica_of_five_does_not_keep_a_wiped_one_out() {
    script(async |world, [_, dead, wiped, _, _]| {
        world.crash(dead);
        world.roll_back(wiped, Image::default());
        world
            .until("it to serve", || world.status(wiped).caught_up)
            .await;
    });
}

/// Restarts all with no election, and only `wiped` needs a checkpoint. Gives the last commit.
async fn restart_purged(world: &Arc<World>, [a, b, wiped]: [ReplicaIndex; 3]) -> Position {
    for _ in 0..20 {
        world.commit().await;
    }
    for index in [a, b] {
        world.checkpoint(index);
        world
            .until("a purge", || world.backup(index).log.purged.is_some())
            .await;
    }
    let last = world.commit().await;

    world.blackout();
    world.drop_messages(|message| message.topic == Vote);
    world.roll_back(wiped, Image::default());
    world.boot_all();
    last
}

#[test]
fn with_no_leader_an_empty_replica_copies_a_checkpoint_and_the_log_after_it() {
    script(async |world, [a, b, wiped]| {
        let last = restart_purged(world, [a, b, wiped]).await;
        world
            .until("it to open", || world.status(wiped).phase == Phase::Open)
            .await;
        assert_eq!(last_durable(world, wiped), Some(last));
        assert!(world.backup(wiped).checkpoint.is_some() && !world.status(wiped).caught_up);
    });
}

#[test]
fn a_replica_pauses_before_it_asks_again_for_a_withheld_checkpoint() {
    script(async |world, [a, b, wiped]| {
        let withhold = |is_withheld| {
            for source in [a, b].map(|it| world.consensus(it).unwrap().0) {
                source.soundness.is_withheld.store(is_withheld, Relaxed);
            }
        };
        restart_purged(world, [a, b, wiped]).await;
        withhold(true);
        world.wait(A_WHILE_MS).await;
        let asked = world.counts.lock()["checkpoints withheld"];
        let most = A_WHILE_MS / HICCUP.as_millis() as u64;
        assert!((2..=most).contains(&asked), "it asked {asked} times");

        withhold(false);
        world
            .until("it to open", || world.status(wiped).phase == Phase::Open)
            .await;
    });
}

#[test]
fn a_checkpoint_that_is_long_on_its_way_is_the_only_one_needed() {
    script(async |world, [leader, _, wiped]| {
        let commit_and_save = async || {
            for _ in 0..20 {
                world.commit().await;
            }
            world.checkpoint(leader);
        };
        let purged = || world.backup(leader).log.purged;
        world.crash(wiped);
        commit_and_save().await;
        world.until("a purge", || purged().is_some()).await;
        world.counts.lock().insert("checkpoints sent", 0);
        *world.transfer_ms.lock() = 40_000;
        world.roll_back(wiped, Image::default());
        world.boot(wiped);
        for _ in 0..3 {
            world.wait(15_000).await;
            commit_and_save().await;
        }
        assert!(world.status(wiped).caught_up);
        assert_eq!(world.counts.lock()["checkpoints sent"], 1);

        let held = purged();
        world.wait(40_000).await;
        assert!(purged() > held, "the log is held for good");
        *world.transfer_ms.lock() = 0;
    });
}

#[test]
fn a_checkpoint_that_is_slow_to_load_is_fetched_once() {
    script(async |world, [leader, other, wiped]| {
        world.crash(wiped);
        for _ in 0..20 {
            world.commit().await;
        }
        world.checkpoint(leader);
        world.checkpoint(other);
        let is_purged = || world.backup(leader).log.purged.is_some();
        world.until("a purge", is_purged).await;
        world.commit().await;
        world.counts.lock().insert("checkpoints sent", 0);
        *world.install_ms.lock() = 20_000;
        world.roll_back(wiped, Image::default());
        world.boot(wiped);
        world.wait(25_000).await;
        assert!(world.status(wiped).caught_up);
        assert_eq!(world.counts.lock()["checkpoints sent"], 1);
        *world.install_ms.lock() = 0;
    });
}
