//! What a wallet does again after a loss of blocks, so that a thief stays out.

use tally_kernel::{Forbidden, Power, Role};
use tally_wallet_machine::{Action, PolicyTerms, Shutouts, Wallet};

use crate::{
    policies::{CLERK, PARTNER, forbidden, member, set, shop},
    world::{Device, Fate, SECOND, World, key},
};

impl World {
    fn lose_to(&mut self, height: u64, devices: &mut [&mut Device]) {
        self.lose_blocks(height, (true, 3));
        devices.iter_mut().for_each(|it| self.catch_up(it));
    }

    fn order_shutout(&self, device: &mut Device, name: &str) {
        let give_up_at = device.clock(self.now) + 600 * SECOND;
        (device.shut_out_again(&self.chain.keyring(), key(name), give_up_at)).unwrap();
    }

    fn shut_out_again(&mut self, device: &mut Device, name: &str) {
        self.order_shutout(device, name);
        self.finish(&mut [&mut *device]);
        assert_eq!(device.lost_shutout(), None);
    }

    /// The owner and a partner each govern alone.
    fn open_with_partner(&mut self) -> [Device; 2] {
        let mut owner = self.device(0);
        self.try_order(&mut owner, "first", set(with_partner()))
            .unwrap();
        let partner = self.join(&self.kit(&owner), PARTNER);
        [owner, partner]
    }
}

fn with_partner() -> PolicyTerms {
    let mut terms = shop();
    terms.roles.retain(|it| it.name != "board");
    (terms.roles).push(Role::of("partner", Power::Govern, member(PARTNER)));
    terms
}

fn without(names: &[&str]) -> PolicyTerms {
    let mut terms = with_partner();
    terms.roles.retain(|it| !names.contains(&it.name.as_str()));
    terms
}

#[test]
fn each_device_removes_again_the_keys_that_it_had_removed_and_lets_nobody_in() {
    let mut world = World::new();
    let [mut owner, mut partner] = world.open_with_partner();
    let height = world.chain.tip().height;
    let mut first = without(&["clerk"]);
    first.roles.push(Role::of("new", Power::Pay, member(30)));
    world.try_order(&mut owner, "clerk", set(first)).unwrap();
    world.catch_up(&mut partner);
    let second = set(without(&["clerk", "till"]));
    world.try_order(&mut partner, "till", second).unwrap();
    world.catch_up(&mut owner);
    assert_eq!([owner.lost_shutout(), partner.lost_shutout()], [None, None]);

    world.lose_to(height, &mut [&mut owner, &mut partner]);
    assert_eq!(
        owner.restarted().lost_shutout(),
        Some(set(without(&["clerk"])))
    );
    world.shut_out_again(&mut owner, "again");
    world.catch_up(&mut partner);
    assert_eq!(
        partner.lost_shutout(),
        Some(set(without(&["clerk", "till"])))
    );
}

#[test]
fn a_removal_that_is_made_again_overwrites_no_newer_policy() {
    let mut world = World::new();
    let [mut owner, mut partner] = world.open_with_partner();
    let height = world.chain.tip().height;
    world
        .try_order(&mut owner, "clerk", set(without(&["clerk"])))
        .unwrap();
    world.lose_to(height, &mut [&mut owner, &mut partner]);
    world.order_shutout(&mut owner, "again");
    world
        .try_order(&mut partner, "till", set(without(&["till"])))
        .unwrap();
    world.finish(&mut [&mut owner]);
    let outcome = owner.outcome("again").unwrap().map(drop);
    assert_eq!(outcome, forbidden(Forbidden::NoPower));
    assert_eq!(owner.lost_shutout(), Some(set(without(&["clerk", "till"]))));
}

#[test]
fn a_key_that_was_let_in_again_or_only_rotated_is_left_alone() {
    let mut world = World::new();
    let [mut owner, mut partner] = world.open_with_partner();
    let height = world.chain.tip().height;
    world
        .try_order(&mut partner, "out", set(without(&["clerk"])))
        .unwrap();
    world
        .try_order(&mut owner, "in", set(with_partner()))
        .unwrap();
    world.catch_up(&mut partner);
    world.try_rotate(&mut owner, 0, "rotate").unwrap();
    let mut rejoined = world.join(&world.kit(&owner), PARTNER);
    world.lose_to(height, &mut [&mut owner, &mut partner, &mut rejoined]);
    assert_eq!(
        [partner.lost_shutout(), rejoined.lost_shutout()],
        [None, None]
    );
    assert_eq!(owner.lost_shutout(), Some(Action::Rotate));
    world.shut_out_again(&mut owner, "unused");
    world.try_pay(&mut rejoined, "goes on", 1).unwrap();
}

#[test]
fn a_rotation_is_made_again_through_several_losses_and_the_phrase_still_finds_it() {
    for is_ruled in [false, true] {
        let mut world = World::new();
        let mut owner = match is_ruled {
            true => world.open_shop().0,
            false => world.device(0),
        };
        world.try_pay(&mut owner, "first", 1).unwrap();
        let height = world.chain.tip().height;
        world.try_pay(&mut owner, "lost", 1).unwrap();
        world.lose_to(height, &mut [&mut owner]);

        let height = world.chain.tip().height;
        world.try_rotate(&mut owner, 0, "rotate").unwrap();
        let address = owner.address();
        for _ in 0..2 {
            world.lose_to(height, &mut [&mut owner]);
            assert_eq!(owner.lost_shutout(), Some(Action::Rotate));
        }
        world.shut_out_again(&mut owner, "unused");
        assert_eq!(owner.address(), address);
        let mut restored = world.restore(0);
        world.try_pay(&mut restored, "after", 1).unwrap();
        if is_ruled {
            let kit = world.kit(&owner);
            let mut clerk = world.join(&kit, CLERK);
            world.try_pay(&mut clerk, "pens", 1).unwrap();
        }
    }
}

#[test]
fn a_key_that_was_let_in_again_at_once_is_left_alone() {
    let mut world = World::new();
    let [mut owner, _] = world.open_with_partner();
    world.order(&mut owner, "out", set(without(&["clerk"])));
    world.order(&mut owner, "in", set(with_partner()));
    world.finish(&mut [&mut owner]);
    assert!(matches!(owner.outcome("in"), Some(Ok(_))));
    assert_eq!(owner.lost_shutout(), None);
}

#[test]
fn a_key_that_was_let_in_again_while_release_6_had_the_file_is_left_alone() {
    let mut world = World::new();
    let [mut owner, _] = world.open_with_partner();
    let (out, again) = (set(without(&["clerk"])), set(with_partner()));
    world.try_order(&mut owner, "out", out).unwrap();
    let untouched = owner.store.saved().succession.shutouts;
    world.try_order(&mut owner, "in", again).unwrap();
    let mut saved = owner.store.saved();
    saved.succession.shutouts = untouched;
    assert_eq!(
        Wallet::load(world.chain.genesis(), saved).lost_shutout(),
        None
    );
}

#[test]
fn a_lost_removal_outlasts_a_newer_policy_and_a_restart() {
    let mut world = World::new();
    let [mut owner, mut partner] = world.open_with_partner();
    let height = world.chain.tip().height;
    let (clerk, till) = (set(without(&["clerk"])), set(without(&["till"])));
    world.try_order(&mut owner, "clerk", clerk).unwrap();
    world.lose_to(height, &mut [&mut owner, &mut partner]);
    world.try_order(&mut partner, "till", till).unwrap();
    world.catch_up(&mut owner);
    let both = set(without(&["clerk", "till"]));
    assert_eq!(owner.restarted().lost_shutout(), Some(both));
}

#[test]
fn an_unfinished_removal_is_made_anew_by_a_later_run_and_never_by_release_6() {
    for is_release_6 in [false, true] {
        let mut world = World::new();
        let [mut owner, mut partner] = world.open_with_partner();
        let height = world.chain.tip().height;
        let (clerk, till) = (set(without(&["clerk"])), set(without(&["till"])));
        world.try_order(&mut owner, "clerk", clerk).unwrap();
        world.lose_to(height, &mut [&mut owner, &mut partner]);
        owner.spoil_attempts(1, || Fate::Swallow);
        world.order_shutout(&mut owner, "again");
        world.run(1, &mut [&mut owner]);
        assert_eq!(owner.outcome("again"), None);
        let mut later = owner.restarted();
        if is_release_6 {
            let mut saved = owner.store.saved();
            saved.succession.shutouts = Shutouts::default();
            later.wallet = Wallet::load(world.chain.genesis(), saved);
            world.try_order(&mut partner, "till", till).unwrap();
            world.try_pay(&mut later, "rent", 1).unwrap();
        } else {
            world.shut_out_again(&mut later, "anew");
        }
        let gone = if is_release_6 { "till" } else { "clerk" };
        let terms = PolicyTerms::of(&later.rules().unwrap().policy);
        assert_eq!(terms, without(&[gone]));
    }
}
