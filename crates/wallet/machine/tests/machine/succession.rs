//! Keys keep the power that the policy gives them, through rotations, restores and recoveries.

mod shutouts;

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tally_kernel::{Forbidden, Power, Role, SignerKey};
use tally_protocol::SigningKey;
use tally_wallet_machine::{
    Action, DocumentError, Event, Evidence, Generation, Governance, Kit, Origin, PROPOSAL_LIFE_MS,
    Payment, PolicyTerms, Proposed, Saved, Succession, Wallet,
};

use crate::{
    chain::seed,
    policies::{CLERK, DELAY, HEIR, PARTNER, TILL, forbidden, member, set, shop},
    world::{BLOCK, Device, Fate, World, key},
};

fn terms_of(device: &Device) -> PolicyTerms {
    PolicyTerms::of(&device.rules().unwrap().policy)
}

fn keys_in(terms: &PolicyTerms, role: &str) -> Vec<SignerKey> {
    let role = terms.roles.iter().find(|it| it.name == role);
    role.unwrap().keys.clone()
}

fn maker() -> SignerKey {
    seed(0).first_owner().into()
}

impl World {
    /// Seed 0 joins as the account's maker.
    pub fn join_anew(&mut self, kit: &Kit, number: u8) -> Device {
        let origin = [Origin::Maker, Origin::Member][usize::from(number > 0)];
        let keys = self.boxes(kit)[0].join(&kit.network, &seed(number), origin);
        self.set_up(keys.unwrap(), number)
    }

    fn finish_with_signer(&mut self, device: &mut Device, signer: &SigningKey) {
        for _ in 0..8 {
            self.run(1, &mut [device]);
            let asked = device.events.iter().filter_map(|event| match event {
                Event::NeedsSignature(it) => Some(it.message),
                _ => None,
            });
            for message in Vec::from_iter(asked) {
                device.handle_signature(message, Some(signer.sign(&message)));
            }
        }
    }
}

/// Two governors rotate and set policies, each time from a new device that reads the history in pages.
fn govern_at_random(number: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(number);
    let (mut world, mut terms) = (World::seeded(number), shop());
    terms.roles.extend([
        Role::of("partner", Power::Govern, member(PARTNER)),
        Role::of("own till", Power::Till, member(0)),
    ]);
    let mut first = world.device(0);
    (world.try_order(&mut first, "first", set(terms.clone()))).unwrap();
    let (kit, mut outdated) = (world.kit(&first), Vec::new());
    for step in 0..6 {
        world.chain.page_size = rng.random_range(1..4);
        let (governor, role) = [(0, "owner"), (PARTNER, "partner")][rng.random_range(0..2)];
        let mut device = world.join_anew(&kit, governor);
        let name = &step.to_string();
        if rng.random_ratio(2, 3) {
            world.try_rotate(&mut device, governor, name).unwrap();
            let after = terms_of(&device);
            for it in &terms.roles {
                let had_it = it.keys.contains(&keys_in(&terms, role)[0]);
                assert_eq!(it.keys != keys_in(&after, &it.name), had_it);
            }
            outdated.push(std::mem::replace(&mut terms, after));
        } else {
            terms.roles.shuffle(rng);
            (world.try_order(&mut device, name, set(terms.clone()))).unwrap();
        }
        let mut device = device.restarted();
        for old in &outdated {
            let set_again = world.try_order(&mut device, "old file", set(old.clone()));
            assert_eq!(set_again, forbidden(Forbidden::RetiredKey));
        }
        let mut till = world.join(&kit, 0);
        assert_eq!(till.progress().state, device.progress().state);
        assert!(world.try_pay(&mut till, "drain", 1).is_err());
        assert_eq!(world.heir(&kit).0.progress().state, device.progress().state);
        // A generation and its rotation take 174 letters.
        assert!(device.view_key().to_text().len() <= 350 + 180 * outdated.len());
    }
}

#[test]
fn every_member_reads_the_account_and_no_replaced_key_returns_whoever_rotates() {
    for number in 0..8 {
        println!("seed {number}");
        govern_at_random(number);
    }
}

#[test]
fn a_wallet_that_met_its_rotations_newest_first_writes_a_key_box_that_recovers_the_account() {
    let mut world = World::new();
    let mut phone = world.device(0);
    for name in ["one", "two", "three"] {
        world.try_rotate(&mut phone, 0, name).unwrap();
    }
    world.chain.page_size = 1;
    let (mut restored, mut terms) = (world.restore(0), shop());
    terms.roles[0].keys = vec![phone.progress().state.unwrap().owner.into()];
    (world.try_order(&mut restored, "policy", set(terms))).unwrap();
    let mut heir = world.start_recovery(&world.kit(&restored));
    world.pass(2 * DELAY);
    world.try_rotate(&mut heir, HEIR, "finish").unwrap();
    world.try_pay(&mut heir, "all", phone.balance()).unwrap();
}

#[test]
fn a_policy_that_waits_behind_a_rotation_cannot_name_the_replaced_key() {
    for is_ruled in [false, true] {
        let mut world = World::new();
        let mut owner = match is_ruled {
            true => world.open_shop().0,
            false => world.device(0),
        };
        owner.lend_seed(&seed(0)).unwrap();
        world.order(&mut owner, "rotate", Action::Rotate);
        let behind = world.try_order(&mut owner, "behind", set(shop()));
        assert_eq!(behind, forbidden(Forbidden::RetiredKey));

        let saved = owner.saved();
        let succession = Succession::inferred(&saved.keys, &saved.progress);
        let genesis = world.chain.genesis();
        let updated = Wallet::load(
            genesis,
            Saved {
                succession,
                ..saved
            },
        );
        for mut device in [Device::new(genesis, updated), world.restore(0)] {
            let later = world.try_order(&mut device, "later", set(shop()));
            assert_eq!(later, forbidden(Forbidden::RetiredKey));
        }
    }
}

#[test]
fn a_rotation_that_a_signer_signs_replaces_the_files_key_and_keeps_the_signers() {
    let (mut world, hsm) = (World::new(), SigningKey::from_seed(&[9; 32]));
    let (mut phone, mut terms) = (world.device(0), shop());
    terms.roles = vec![
        Role::of("phone", Power::Pay, maker()),
        Role::of("hsm", Power::Govern, hsm.public().into()),
    ];
    world.try_order(&mut phone, "policy", set(terms)).unwrap();
    phone.set_signer(hsm.public().into());
    phone.lend_seed(&seed(0)).unwrap();
    world.order(&mut phone, "rotate", Action::Rotate);
    world.finish_with_signer(&mut phone, &hsm);
    assert!(phone.outcome("rotate").unwrap().is_ok());
    assert_eq!(keys_in(&terms_of(&phone), "hsm"), [hsm.public().into()]);
    assert_ne!(keys_in(&terms_of(&phone), "phone"), [maker()]);
    let mut restored = world.restore(0);
    world.try_pay(&mut restored, "coffee", 5).unwrap();
}

#[test]
fn a_governing_key_vetoes_in_whichever_role_it_pays_and_the_heir_is_told_so() {
    for pays in [true, false] {
        let mut world = World::new();
        let (mut owner, mut terms) = (world.device(0), shop());
        terms.roles[0].keys.extend([member(PARTNER), member(HEIR)]);
        terms.roles[0].threshold = 2;
        (terms.roles).insert(0, Role::of("day to day", Power::Pay, maker()));
        world.try_order(&mut owner, "policy", set(terms)).unwrap();
        let mut heir = world.start_recovery(&world.kit(&owner));
        if pays {
            world.try_pay(&mut owner, "coffee", 5).unwrap();
        }
        world.pass(2 * DELAY);
        assert_eq!(world.try_rotate(&mut heir, HEIR, "finish").is_err(), pays);
        assert_eq!(heir.restarted().has_inherited(), !pays);
    }
}

fn propose(world: &World, by: &Device) -> Proposed {
    let van = Action::Pay(Payment::new(world.keys(1).address(), 500));
    let expiry = world.chain.tip().clock_ms + PROPOSAL_LIFE_MS;
    by.propose((key("van"), van), expiry, 0).unwrap()
}

/// Gives the partner, and what the clerk approved before the till was suspended and reinstated.
fn end_a_proposal(world: &mut World) -> (Device, Proposed) {
    let (mut owner, kit) = world.open_shop();
    let clerk = world.join(&kit, CLERK);
    let (mut proposed, mut without_till) = (propose(world, &clerk), shop());
    clerk.approve(&kit.network, &mut proposed).unwrap();
    without_till.roles.remove(1);
    for (name, terms) in [("suspend", without_till), ("reinstate", shop())] {
        world.try_order(&mut owner, name, set(terms)).unwrap();
    }
    (world.join(&kit, PARTNER).restarted(), proposed)
}

#[test]
fn a_proposal_stays_ended_when_its_policy_is_set_again() {
    for least_release in [5, 6] {
        let mut world = World::new();
        world.chain.least_release = least_release;
        let (partner, mut old) = end_a_proposal(&mut world);
        let approve = |it| partner.approve(&world.chain.genesis().network(), it);
        let mut new = propose(&world, &partner);
        assert_eq!(approve(&mut old), Err(DocumentError::Outdated));
        assert!(approve(&mut new).is_ok());
    }
}

#[test]
fn nobody_approves_a_payment_that_was_made_reclaimable_on_its_way() {
    let mut world = World::new();
    let (owner, kit) = world.open_shop();
    let clerk = world.join(&kit, CLERK);
    let mut proposed = propose(&world, &clerk);
    assert!(owner.approve(&kit.network, &mut proposed.clone()).is_ok());
    proposed.action = Action::Pay(Payment {
        reclaim_after: Some(0),
        ..proposed.action.payment().unwrap().clone()
    });
    let approved = owner.approve(&kit.network, &mut proposed);
    assert_eq!(approved, Err(DocumentError::NotProposable));
}

#[test]
fn provers_refuse_an_ended_proposal_when_its_policy_is_set_again() {
    let mut world = World::new();
    let (mut partner, old) = end_a_proposal(&mut world);
    partner.show(old.key, Evidence::Approvals(old.approvals));
    let paid = world.try_order(&mut partner, "van", old.action);
    assert_eq!(paid, forbidden(Forbidden::NeedsApproval));
}

#[test]
fn an_heir_takes_an_account_that_has_used_all_its_rotations() {
    let mut world = World::new();
    let (mut lost, kit) = world.open_shop();
    for number in 0..Generation::MAX {
        world.try_rotate(&mut lost, 0, &number.to_string()).unwrap();
    }
    let mut heir = world.start_recovery(&kit);
    let step = heir.last_step_of_recovery().unwrap();
    let early = world.try_order(&mut heir, "early", step.clone());
    assert_eq!(early, forbidden(Forbidden::RecoveryTooSoon));
    world.pass(2 * DELAY);
    world.try_order(&mut heir, "finish", step).unwrap();
    assert!(heir.has_inherited());
    let mut tablet = world.join(&kit, HEIR);
    world.try_pay(&mut tablet, "rent", 1).unwrap();
    assert_eq!(
        world.try_pay(&mut lost, "theft", 1),
        forbidden(Forbidden::NoPower)
    );
}

#[test]
fn a_busy_till_makes_way_for_its_owners_veto() {
    let mut world = World::new();
    let (mut owner, kit) = world.open_shop();
    world.start_recovery(&kit);
    let (mut till, mut crowd) = (world.join(&kit, TILL), world.device(1));
    till.set_watching(true);
    owner.network = Box::new(|_| Fate::Late(2 * BLOCK));
    for block in 0..72 {
        if block == 8 {
            world.order(&mut owner, "veto", Action::Govern(Governance::Veto));
        }
        world.tap(&mut crowd, &block.to_string(), owner.address(), 1);
        world.exchange(&mut crowd);
        world.run(1, &mut [&mut till, &mut owner]);
    }
    assert!(matches!(owner.outcome("veto"), Some(Ok(_))));
}
