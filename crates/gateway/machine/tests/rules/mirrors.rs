//! What goes to a zone's mirrors, and what stays with the replicas.

use std::time::Duration;

use tally_api::Call;
use tally_gateway_machine::FIRST_MIRROR;
use tally_protocol::Tag;

use crate::world::World;

const MIRRORS: [usize; 2] = [FIRST_MIRROR, FIRST_MIRROR + 1];

fn with_mirrors(mirrors: &[usize]) -> World {
    let mut world = World::new();
    world.gateway.set_mirrors(world.now, mirrors);
    world.run(3000);
    world
}

fn history(world: &World) -> Call {
    Call::Transactions {
        account: world.first(1).account(),
        block: 1,
        from_nonce: 0,
    }
}

/// Of twenty such reads, how many the replicas and each mirror were asked. All must be answered.
fn shares(world: &mut World, call: &Call) -> [usize; 3] {
    world.replicas.iter_mut().for_each(|it| it.reads = 0);
    let ask = |_| {
        world.run(7);
        let seen = world.ledger.height();
        (world.request(call.clone().at_least(seen)), seen)
    };
    let phones = Vec::from_iter((0..20).map(ask));
    world.run(2000);
    assert!(
        phones
            .iter()
            .all(|(phone, seen)| phone.reply().unwrap().height >= *seen)
    );
    let [first, second] = MIRRORS.map(|it| world.replicas[it].reads);
    [world.reads() - first - second, first, second]
}

#[test]
fn mirrors_share_the_reads_and_nothing_else_until_they_are_removed() {
    let mut world = with_mirrors(&MIRRORS);
    let call = history(&world);
    assert_eq!(shares(&mut world, &call), [0, 10, 10]);
    assert!(world.figures().feed_from < Some(FIRST_MIRROR));
    assert!(world.figures().offers_to < Some(FIRST_MIRROR));
    world.gateway.set_mirrors(world.now, &[]);
    assert_eq!(shares(&mut world, &call), [20, 0, 0]);
}

#[test]
fn a_mirror_that_lags_keeps_its_reads_for_as_long_as_it_serves() {
    let mut world = with_mirrors(&[FIRST_MIRROR]);
    for _ in 0..40 {
        world.replicas[FIRST_MIRROR].stuck_at = Some(world.ledger.height() - 5);
        world.call(history(&world));
        world.run(125);
    }
    assert_eq!([world.reads(), world.replicas[FIRST_MIRROR].reads], [40; 2]);
}

#[test]
fn a_mirror_that_is_cut_off_stuck_or_slow_is_left_and_delays_no_receipt() {
    for fault in 0..3 {
        let mut world = with_mirrors(&[FIRST_MIRROR]);
        let (height, mirror) = (world.ledger.height(), &mut world.replicas[FIRST_MIRROR]);
        match fault {
            0 => mirror.is_cut = true,
            1 => mirror.stuck_at = Some(height),
            _ => mirror.delay = Duration::from_millis(900),
        }
        let (intent, call) = (world.first(1), history(&world));
        let phone = world.prove(&intent);
        world.run(340);
        world.receipt(&phone, &intent);
        // One that is stuck serves until its lease has run out.
        world.run(if fault == 1 { 1200 } else { 660 });
        assert_eq!(shares(&mut world, &call), [20, 0, 0]);
    }
}

#[test]
fn what_a_mirror_refuses_is_asked_of_a_replica() {
    let mut world = with_mirrors(&MIRRORS);
    world.replicas[FIRST_MIRROR].is_old = true;
    let call = history(&world);
    assert_eq!(shares(&mut world, &call), [10, 10, 10]);
}

#[test]
fn no_mirror_both_lists_a_mailbox_and_confirms_the_list() {
    let (tag, from_position) = (Tag([1; 8]), 0);
    let listing = Call::Notes {
        tag,
        from_position,
        limit: 10,
        wait_ms: 0,
    };
    let check = Call::NotePositions { tag, from_position };
    let mut world = with_mirrors(&MIRRORS);
    crate::listening::pay(&mut world, &[tag]);
    world.run(10_000);
    assert_eq!(shares(&mut world, &listing), [0, 20, 0]);
    assert_eq!(shares(&mut world, &check), [0, 0, 20]);
    assert_eq!(
        shares(&mut with_mirrors(&[FIRST_MIRROR]), &check),
        [20, 0, 0]
    );
}

#[test]
fn a_mirrors_word_does_not_make_the_tip_fresh() {
    let mut world = with_mirrors(&MIRRORS);
    world.replicas[..FIRST_MIRROR]
        .iter_mut()
        .for_each(|it| it.is_cut = true);
    world.run(2000);
    let phone = world.call(Call::TIP);
    world.run(500);
    assert!(phone.waits() || phone.reply().is_err());
}
