//! A device that proves for itself goes on doing so, and shows the pool nothing.

use tally_api::{Call, Cause, Refusal};
use tally_wallet_machine::{Event, Proving};

use crate::world::{Device, Fate, SECOND, World};

fn prover(world: &World) -> Device {
    let mut device = world.device(0);
    device.stay_awake();
    device.set_proving(Proving::Device(SECOND / 4));
    device.proof_time = SECOND / 4;
    device
}

fn has_asked_the_pool(device: &Device) -> bool {
    device
        .calls()
        .iter()
        .any(|it| matches!(it, Call::Prove { .. }))
}

#[test]
fn a_pause_during_a_proof_is_not_taken_for_a_slow_proof() {
    let mut world = World::new();
    let (mut device, to) = (prover(&world), world.keys(1).address());
    world.tap(&mut device, "before", to, 1);
    world.exchange(&mut device);
    world.close(160);
    world.finish(&mut [&mut device]);
    world.pay(&mut device, "after", to, 1);
    assert!(device.outcome("before").unwrap().is_ok() && !has_asked_the_pool(&device));
}

#[test]
fn a_refused_proof_goes_to_the_pool_only_if_the_rulebook_is_unchanged() {
    for has_changed in [true, false] {
        let mut world = World::new();
        let mut device = prover(&world);
        if has_changed {
            world.set_tiers(Default::default(), None);
        }
        device.spoil_attempts(1, || Fate::refuse(Refusal::new(Cause::BadProof, "no")));
        world.pay(&mut device, "k", world.keys(1).address(), 1);
        let told = device.count(|it| matches!(it, Event::ProofRefused(_))) > 0;
        assert_eq!([has_asked_the_pool(&device), told], [!has_changed; 2]);
    }
}
