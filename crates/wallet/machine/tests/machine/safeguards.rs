//! What a wallet offers to do again after a loss of blocks, so that a thief stays out.

use tally_kernel::{Power, Role};
use tally_wallet_machine::{Action, Governance, PolicyTerms};

use crate::{
    policies::{CLERK, PARTNER, member, set, shop},
    world::{Device, World},
};

impl World {
    fn lose_to(&mut self, height: u64, device: &mut Device) {
        self.lose_blocks(height, (true, 3));
        self.catch_up(device);
    }
}

#[test]
fn a_lost_policy_is_put_back_only_where_it_took_power_away() {
    let mut world = World::new();
    let (mut owner, kit) = world.open_shop();
    let (mut clerk, height, mut lost) = (world.join(&kit, CLERK), world.chain.tip().height, shop());
    lost.roles[1].keys = vec![member(30)];
    lost.roles[2].daily_amount = Some(5);
    lost.roles
        .push(Role::of("partner", Power::Govern, member(PARTNER)));
    world.try_order(&mut owner, "lost", set(lost)).unwrap();
    world.catch_up(&mut clerk);
    world.lose_to(height, &mut owner);
    world.catch_up(&mut clerk);

    let mut narrowed: PolicyTerms = shop();
    narrowed.roles[2].daily_amount = Some(5);
    narrowed.roles.remove(1);
    assert_eq!(owner.restarted().lost_safeguards(), [set(narrowed)]);
    assert_eq!(clerk.lost_safeguards(), []);
    // A policy that is set after the loss is the owner's last word.
    world.try_order(&mut owner, "anew", set(shop())).unwrap();
    assert_eq!(owner.lost_safeguards(), []);
}

#[test]
fn only_a_recovery_that_had_ended_is_vetoed_again() {
    for was_vetoed in [false, true] {
        let mut world = World::new();
        let (mut owner, kit) = world.open_shop();
        let mut clerk = world.join(&kit, CLERK);
        world.start_recovery(&kit);
        let height = world.chain.tip().height;
        let payer = if was_vetoed { &mut owner } else { &mut clerk };
        world.try_pay(payer, "tea", 1).unwrap();
        world.catch_up(&mut owner);
        world.lose_to(height, &mut owner);
        let veto = was_vetoed.then_some(Action::Govern(Governance::Veto));
        assert_eq!(owner.lost_safeguards(), Vec::from_iter(veto));
    }
}

#[test]
fn a_rotation_is_made_again_through_several_losses_and_the_phrase_still_finds_it() {
    for is_ruled in [false, true] {
        let mut world = World::new();
        let mut owner = if is_ruled {
            world.open_shop().0
        } else {
            world.device(0)
        };
        world.try_pay(&mut owner, "first", 1).unwrap();
        let height = world.chain.tip().height;
        world.try_pay(&mut owner, "lost", 1).unwrap();
        world.lose_to(height, &mut owner);

        let height = world.chain.tip().height;
        world.try_rotate(&mut owner, 0, "rotate").unwrap();
        let address = owner.address();
        for _ in 0..2 {
            world.lose_to(height, &mut owner);
            assert_eq!(owner.lost_safeguards(), [Action::Rotate]);
        }
        let key = owner.prepare_lost_rotation().unwrap();
        world
            .try_order(&mut owner, key.as_str(), Action::Rotate)
            .unwrap();
        assert_eq!(
            (owner.address(), owner.lost_safeguards()),
            (address, Vec::new())
        );
        let mut restored = world.restore(0);
        world.try_pay(&mut restored, "after", 1).unwrap();
        if is_ruled {
            let mut clerk = world.join(&world.kit(&owner), CLERK);
            world.try_pay(&mut clerk, "pens", 1).unwrap();
        }
    }
}
