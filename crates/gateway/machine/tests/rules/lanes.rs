use crate::{health::keep_paying, world::World};

fn in_its_lane() -> World {
    let mut world = World::new();
    world.lanes = 3;
    assert!(keep_paying(&mut world, 1000) <= 150);
    assert_eq!(world.figures().offers_to, Some(1));
    world
}

#[test]
fn a_gateway_keeps_to_its_lane_for_as_long_as_the_grants_say() {
    let mut world = in_its_lane();
    let streams = world.offer_streams;
    world.others_are_busy = true;
    assert!(keep_paying(&mut world, 10_000) <= 150);
    assert_eq!(
        (world.offer_streams, world.figures().unfit),
        (streams, None)
    );
    world.lanes = 0;
    let batches = world.batches;
    assert!(keep_paying(&mut world, 1000) <= 300);
    assert!(world.batches <= batches + 20, "a batch was sent twice");
    assert_eq!(world.figures().offers_to, Some(0));
}

#[test]
fn a_lane_whose_leader_vanishes_is_left_for_the_head_within_a_second() {
    let mut world = in_its_lane();
    world.replicas[1].is_cut = true;
    assert!(keep_paying(&mut world, 1000) <= 1000);
    assert_ne!(world.figures().offers_to, Some(1));
}

#[test]
fn batches_that_a_lane_stores_and_no_cut_takes_are_sent_again_to_the_head() {
    let mut world = in_its_lane();
    world.places_nothing = true;
    let batches = world.batches;
    let intent = world.first(1 << 20);
    let phone = world.submit(&intent);
    world.run(2500);
    world.receipt(&phone, &intent);
    assert_eq!(world.batches, batches + 2);
}
