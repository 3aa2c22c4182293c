//! Histories in which the members change.

use std::sync::Arc;

use super::disk::Image;
use super::network::Topic;
use super::runtime::run;
use super::world::World;
use crate::{Phase, ReplicaIndex, ReplicaSet};

/// Runs a script on several seeds. Replicas 0 to 2 are the members, and 3 and 4 are spares.
fn script(case: impl AsyncFn(&Arc<World>)) {
    for seed in 0..10 {
        run(seed, async {
            let world = World::with_spares(3, 2);
            world.heal_and_verify().await;
            case(&world).await;
            world.heal_and_verify().await;
            world.blackout();
        });
    }
}

async fn change_to(world: &Arc<World>, voters: &[ReplicaIndex]) {
    world.want(voters.iter().copied().collect());
    world.until("the change", || world.is_as_wanted()).await;
    world.commit().await;
}

#[test]
fn any_old_disk_rejoins_after_the_members_that_it_names_are_gone() {
    script(async |world| {
        let before = world.backup(2);
        change_to(world, &[0, 1, 2, 3, 4]).await;
        change_to(world, &[2, 3, 4]).await;
        [0, 1].into_iter().for_each(|gone| world.crash(gone));
        for index in [2, 3, 4] {
            for _ in 0..10 {
                world.commit().await;
            }
            world.checkpoint(index);
            let is_purged = || world.backup(index).log.purged.is_some();
            world.until("a purge", is_purged).await;
        }
        let only_a_checkpoint = Image {
            checkpoint: world.backup(2).checkpoint,
            ..Image::default()
        };
        for image in [before, Image::default(), only_a_checkpoint] {
            world.roll_back(2, image);
            world
                .until("it to serve", || world.status(2).caught_up)
                .await;
            assert!(world.is_as_wanted());
        }
    });
}

#[test]
fn a_newcomer_gets_no_vote_until_it_has_caught_up() {
    script(async |world| {
        world.drop_messages(|it| it.to > 2 && matches!(it.topic, Topic::Entries | Topic::Copy));
        world.want(ReplicaSet::first(5));
        world.wait(5000).await;
        let leader = world.leader().await;
        let status = world.status(leader);
        assert_eq!((status.voters.len(), status.members.len()), (3, 5));
        world.crash(leader);
        world.commit().await;
    });
}

#[test]
fn a_dead_replica_keeps_a_newcomer_out_until_it_is_removed() {
    script(async |world| {
        [2, 3].into_iter().for_each(|down| world.crash(down));
        world.want([0, 1, 2, 3].into_iter().collect());
        world.boot(3);
        world.wait(5000).await;
        let status = world.status(3);
        assert_eq!((status.phase, status.waiting_for), (Phase::Silent, vec![2]));
        change_to(world, &[0, 1, 3]).await;
    });
}
