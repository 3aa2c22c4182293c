//! Accounts with a policy: roles, approvals and recovery.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_api::{Call, NullifiersAnswer};
use tally_kernel::{
    CheckedRecord, Forbidden, Power, Proposal, Refund, Role, SealingSecret, SignerKey,
};
use tally_protocol::Namespace;
use tally_wallet_machine::{
    Action, Event, Evidence, Failure, Governance, HeldNote, KeyBox, Keys, Kit, Origin, Payment,
    PolicyTerms, RecoveryRequest, Wallet,
};

use crate::{
    chain::{OPENING_BALANCE, seed},
    world::{Device, Fate, World, key},
};

pub const DELAY: Duration = Duration::from_secs(3 * 24 * 3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
// The numbers of their seeds.
pub const TILL: u8 = 20;
pub const CLERK: u8 = 21;
pub const PARTNER: u8 = 22;
pub const GUARDIAN: u8 = 23;
pub const HEIR: u8 = 24;
pub const CLERKS_LIMIT: u64 = 100;

pub fn member(number: u8) -> SignerKey {
    seed(number).member_key().into()
}

/// Of the account of seed 0.
pub fn shop() -> PolicyTerms {
    let roles = vec![
        Role::of("owner", Power::Govern, seed(0).first_owner().into()),
        Role::of("till", Power::Till, member(TILL)),
        Role {
            daily_amount: Some(CLERKS_LIMIT),
            ..Role::of("clerk", Power::Pay, member(CLERK))
        },
        Role {
            keys: vec![member(CLERK), member(PARTNER)],
            threshold: 2,
            ..Role::of("board", Power::Pay, member(CLERK))
        },
        Role::of("guardian", Power::Recover, member(GUARDIAN)),
    ];
    PolicyTerms {
        roles,
        recovery_delay_ms: DELAY.as_millis() as u64,
    }
}

pub fn set(terms: PolicyTerms) -> Action {
    Action::Govern(Governance::SetPolicy(terms.into()))
}

pub fn forbidden(why: Forbidden) -> Result<(), Failure> {
    Err(Failure::Forbidden(why))
}

impl World {
    pub fn try_order(
        &mut self,
        device: &mut Device,
        name: &str,
        action: Action,
    ) -> Result<(), Failure> {
        device.events.clear();
        self.order(device, name, action);
        self.finish(&mut [&mut *device]);
        device.outcome(name).unwrap().map(drop)
    }

    pub fn try_pay(&mut self, device: &mut Device, name: &str, amount: u64) -> Result<(), Failure> {
        self.try_order(
            device,
            name,
            Action::Pay(Payment::new(self.keys(1).address(), amount)),
        )
    }

    pub fn open_shop(&mut self) -> (Device, Kit) {
        let mut owner = self.device(0);
        self.try_order(&mut owner, "policy", set(shop())).unwrap();
        let kit = self.kit(&owner);
        (owner, kit)
    }

    pub fn kit(&self, device: &Device) -> Kit {
        device.kit(self.chain.genesis().network()).unwrap()
    }

    pub fn set_up(&mut self, keys: Keys, number: u8) -> Device {
        let mut device = Device::new(self.chain.genesis(), Wallet::new(keys));
        device.lend_seed(&seed(number)).unwrap();
        self.catch_up(&mut device);
        device
    }

    pub fn catch_up(&mut self, device: &mut Device) {
        device.sync();
        self.finish(&mut [device]);
    }

    pub fn join(&mut self, kit: &Kit, number: u8) -> Device {
        self.set_up(self.keys_of_member(kit, number).unwrap(), number)
    }

    fn keys_of_member(&self, kit: &Kit, number: u8) -> Option<Keys> {
        (self.boxes(kit).iter()).find_map(|it| it.join(&kit.network, &seed(number), Origin::Member))
    }

    /// Newest first.
    pub fn boxes(&self, kit: &Kit) -> Vec<KeyBox> {
        let intents = self.chain.blocks.iter().flat_map(|it| &it.intents);
        intents.rev().filter_map(|it| kit.box_in(it)).collect()
    }

    pub fn heir(&mut self, kit: &Kit) -> (Device, Evidence) {
        let network = self.chain.genesis().network();
        let proposal = Proposal {
            id: [7; 16],
            expiry: u64::MAX,
            era: 0,
        };
        let boxes = self.boxes(kit);
        let keys = |of: &RecoveryRequest| boxes.iter().find_map(|it| of.keys(it, &seed(HEIR)));
        let request = RecoveryRequest::new(kit, &boxes, &seed(HEIR), proposal);
        assert!(keys(&request).is_none());
        let mut request: RecoveryRequest = request.to_string().parse().unwrap();
        assert!(request.approve(&network, &seed(TILL)).is_err());
        request.approve(&network, &seed(GUARDIAN)).unwrap();
        let heir = self.set_up(keys(&request).unwrap(), HEIR);
        (heir, Evidence::Approvals(request.approvals))
    }

    pub fn start_recovery(&mut self, kit: &Kit) -> Device {
        let (mut heir, approvals) = self.heir(kit);
        let start = Action::Govern(Governance::StartRecovery);
        assert_eq!(
            self.try_order(&mut heir, "start", start.clone()),
            forbidden(Forbidden::NeedsApproval)
        );
        heir.show(key("start"), approvals);
        self.try_order(&mut heir, "start", start).unwrap();
        heir
    }

    pub fn try_rotate(
        &mut self,
        device: &mut Device,
        number: u8,
        name: &str,
    ) -> Result<(), Failure> {
        device.lend_seed(&seed(number)).unwrap();
        self.try_order(device, name, Action::Rotate)
    }

    pub fn evidence_of_sale(&self, sale: &HeldNote) -> Evidence {
        let (note, position) = (sale.note.clone(), sale.position);
        let call = Call::Nullifiers(vec![note.nullifier(self.chain.genesis(), position)]);
        let mut answer: NullifiersAnswer =
            self.chain.answer(&call).unwrap().answer.try_into().unwrap();
        let spent = answer.proofs.remove(0);
        Evidence::Refund(
            (
                Refund {
                    note,
                    position,
                    spent,
                },
                answer.tip.header,
            )
                .into(),
        )
    }
}

#[test]
fn a_ruled_account_pays_with_one_call_rotates_and_is_restored_from_its_phrase() {
    let mut world = World::new();
    let (owner, kit) = world.open_shop();
    let (mut owner, mut till) = (owner.restarted(), world.join(&kit, TILL));
    world.try_pay(&mut owner, "first", 5).unwrap();
    assert!(matches!(owner.calls()[..], [Call::Prove { .. }]));
    assert_eq!(
        world.try_rotate(&mut till, TILL, "coup"),
        forbidden(Forbidden::NoPower)
    );
    world.try_rotate(&mut owner, 0, "rotate").unwrap();
    world.try_pay(&mut owner, "second", 6).unwrap();

    let mut restored = world.restore(0);
    world.try_pay(&mut restored, "third", 7).unwrap();
    assert_eq!(
        (restored.balance(), restored.address()),
        (OPENING_BALANCE - 18, owner.address())
    );
    till.sync();
    world.run(3, &mut [&mut till]);
    assert_eq!(till.count(|it| matches!(it, Event::LockedOut)), 1);
    for number in [0, CLERK] {
        let mut joined = world.join_anew(&world.kit(&restored), number);
        world.try_pay(&mut joined, &number.to_string(), 1).unwrap();
    }
}

#[test]
fn a_clerk_pays_up_to_its_daily_amount_and_a_refused_key_stays_good() {
    let mut world = World::new();
    let (_, kit) = world.open_shop();
    let (mut clerk, to) = (world.join(&kit, CLERK), world.keys(1).address());
    let amounts = [("a", 40), ("b", 70), ("c", 50), ("d", 10), ("e", 1)];
    amounts
        .iter()
        .for_each(|(name, amount)| world.tap(&mut clerk, name, to, *amount));
    world.finish(&mut [&mut clerk]);
    let paid = amounts.map(|(name, _)| clerk.outcome(name).unwrap().is_ok());
    assert_eq!(paid, [true, false, true, true, false]);
    assert_eq!(
        world.try_order(&mut clerk, "p", set(shop())),
        forbidden(Forbidden::NoPower)
    );

    world.pass(DAY);
    world.try_pay(&mut clerk, "b", 70).unwrap();
    assert_eq!(clerk.balance(), OPENING_BALANCE - 170);
}

#[test]
fn a_large_payment_needs_two_keys_and_their_approval_survives_other_transactions() {
    let mut world = World::new();
    let (mut owner, kit) = world.open_shop();
    let (mut clerk, mut partner) = (world.join(&kit, CLERK), world.join(&kit, PARTNER));
    let order = (
        key("van"),
        Action::Pay(Payment::new(world.keys(1).address(), 5000)),
    );
    let mut proposed = clerk.propose(order, u64::MAX, 0).unwrap();
    clerk
        .approve(&world.chain.genesis().network(), &mut proposed)
        .unwrap();
    let approvals = Evidence::Approvals(proposed.approvals);
    clerk.show(key("van"), approvals.clone());
    assert_eq!(
        world.try_pay(&mut clerk, "van", 5000),
        forbidden(Forbidden::NeedsApproval)
    );

    world.try_pay(&mut owner, "meanwhile", 1).unwrap();
    partner.show(key("van"), approvals.clone());
    assert_eq!(
        world.try_pay(&mut partner, "van", 5001),
        forbidden(Forbidden::NeedsApproval)
    );
    partner.show(key("van"), approvals);
    world.try_pay(&mut partner, "van", 5000).unwrap();
    assert_eq!(partner.balance(), OPENING_BALANCE - 5001);
}

#[test]
fn a_till_claims_and_refunds_until_its_daily_count_and_pays_nobody_else() {
    let mut world = World::new();
    let (mut owner, kit) = world.open_shop();
    let (mut terms, mut customer) = (shop(), world.device(1));
    terms.roles[1].daily_transactions = Some(2);
    world.try_order(&mut owner, "count", set(terms)).unwrap();
    let sale = Action::Pay(Payment {
        return_address: true,
        ..Payment::new(owner.address(), 30)
    });
    world
        .try_order(&mut customer, "sale", sale.clone())
        .unwrap();
    let mut till = world.join(&kit, TILL);
    let held = till.notes().next().unwrap().clone();
    till.claim();
    world.finish(&mut [&mut till]);

    assert_eq!(
        world.try_pay(&mut till, "refund", 30),
        forbidden(Forbidden::NoRefund)
    );
    for (amount, outcome) in [(31, forbidden(Forbidden::NoRefund)), (30, Ok(()))] {
        till.show(key("refund"), world.evidence_of_sale(&held));
        assert_eq!(world.try_pay(&mut till, "refund", amount), outcome);
    }

    world.try_order(&mut customer, "later", sale).unwrap();
    till.set_watching(true);
    world.run(20, &mut [&mut till]);
    assert_eq!(
        till.claims_are_forbidden(),
        Some(Forbidden::RoleTransactions)
    );
    world.pass(DAY);
    world.run(20, &mut [&mut till]);
    assert_eq!(till.balance(), OPENING_BALANCE + 30);
}

#[test]
fn an_overdraft_is_refused_if_the_role_has_no_transaction_left_to_void_it() {
    for (most, why) in [
        (Some(CLERKS_LIMIT), Forbidden::RoleAmount),
        (None, Forbidden::RoleTransactions),
    ] {
        let mut world = World::new();
        let ((mut owner, kit), mut terms) = (world.open_shop(), shop());
        terms.roles.remove(3);
        (
            terms.roles[2].daily_transactions,
            terms.roles[2].daily_amount,
        ) = (Some(1), most);
        world.try_order(&mut owner, "count", set(terms)).unwrap();
        let mut clerk = world.join(&kit, CLERK);
        world.try_pay(&mut clerk, "pens", 1).unwrap();
        assert_eq!(
            world.try_pay(&mut clerk, "van", OPENING_BALANCE),
            forbidden(why)
        );
    }
}

#[test]
fn an_heir_whose_last_step_has_expired_can_take_it_again() {
    let mut world = World::new();
    let (_, kit) = world.open_shop();
    let mut heir = world.start_recovery(&kit);
    world.pass(2 * DELAY);
    heir.lend_seed(&seed(HEIR)).unwrap();
    world.order_until(&mut heir, "late", Action::Rotate, Duration::ZERO);
    world.finish(&mut [&mut heir]);
    let outcome = heir.outcome("late").unwrap().map(drop);
    assert_eq!(outcome, forbidden(Forbidden::NoPower));
    world.try_rotate(&mut heir, HEIR, "finish").unwrap();
}

#[test]
fn an_heir_gets_the_account_after_the_delay_and_the_lost_phone_can_no_longer_read_it() {
    let mut world = World::new();
    let (mut lost, kit) = world.open_shop();
    let (mut clerk, old_address) = (world.join(&kit, CLERK), lost.address());
    let mut heir = world.start_recovery(&kit).restarted();
    assert_eq!(
        world.try_pay(&mut heir, "early", 1),
        forbidden(Forbidden::NoPower)
    );
    world.try_pay(&mut clerk, "is no veto", 1).unwrap();
    world.pass(DELAY - Duration::from_secs(60));
    assert_eq!(
        world.try_rotate(&mut heir, HEIR, "soon"),
        forbidden(Forbidden::RecoveryTooSoon)
    );
    world.pass(Duration::from_secs(180));
    world.try_rotate(&mut heir, HEIR, "finish").unwrap();

    for device in [&mut lost, &mut clerk] {
        device.sync();
        world.run(3, &mut [device]);
        assert_eq!(device.count(|it| matches!(it, Event::LockedOut)), 1);
    }
    world.pay(&mut world.device(1), "to the old address", old_address, 11);
    let kit = world.kit(&heir);
    world.try_rotate(&mut heir, HEIR, "later").unwrap();
    let mut restored = world.join(&kit, HEIR);
    world
        .try_pay(&mut restored, "all", OPENING_BALANCE + 10)
        .unwrap();
}

#[test]
fn the_first_kit_recovers_an_account_after_rotations_and_a_change_of_guardian() {
    let mut world = World::new();
    let (mut lost, mut terms) = (world.device(0), shop());
    terms.roles[4].keys = vec![member(99)];
    world.try_order(&mut lost, "first", set(terms)).unwrap();
    let kit = world.kit(&lost);
    world.try_order(&mut lost, "second", set(shop())).unwrap();
    for name in ["one", "two"] {
        world.try_rotate(&mut lost, 0, name).unwrap();
        world
            .try_pay(&mut lost, &format!("after {name}"), 1)
            .unwrap();
    }
    let mut heir = world.start_recovery(&kit);
    world.pass(2 * DELAY);
    world.try_rotate(&mut heir, HEIR, "finish").unwrap();
    assert_eq!(world.kit(&heir), kit);
    let mut tablet = world.join(&kit, HEIR);
    world
        .try_pay(&mut tablet, "all", OPENING_BALANCE - 2)
        .unwrap();
}

#[test]
fn the_kit_follows_a_rotation_only_for_those_whom_the_policy_still_names() {
    let mut world = World::new();
    let ((mut owner, kit), mut terms) = (world.open_shop(), shop());
    terms.roles.remove(1);
    world.try_order(&mut owner, "dismiss", set(terms)).unwrap();
    world.try_rotate(&mut owner, 0, "rotate").unwrap();
    let mut clerk = world.join(&kit, CLERK);
    world.try_pay(&mut clerk, "pens", 1).unwrap();

    let keys = world.keys_of_member(&kit, TILL).unwrap();
    let mut till = Device::new(world.chain.genesis(), Wallet::new(keys));
    till.lend_seed(&seed(TILL)).unwrap();
    till.sync();
    world.run(3, &mut [&mut till]);
    assert_eq!(till.count(|it| matches!(it, Event::LockedOut)), 1);
    assert!(world.keys_of_member(&kit, GUARDIAN).is_none());
}

#[test]
fn a_listening_owner_hears_of_a_recovery_and_vetoes_it() {
    let mut world = World::new();
    let (mut owner, kit) = world.open_shop();
    owner.set_listening(true);
    world.run(2, &mut [&mut owner]);
    let mut heir = world.start_recovery(&kit);
    world.run(3, &mut [&mut owner]);
    assert_eq!(
        owner.count(|it| matches!(it, Event::RecoveryPending(it) if it.heir == member(HEIR))),
        1
    );
    assert_eq!(owner.notes().count(), 0);

    let (veto, mut till) = (Action::Govern(Governance::Veto), world.join(&kit, TILL));
    assert_eq!(
        world.try_order(&mut till, "veto", veto.clone()),
        forbidden(Forbidden::NoPower)
    );
    world.try_order(&mut owner, "veto", veto).unwrap();
    world.pass(2 * DELAY);
    assert_eq!(
        world.try_rotate(&mut heir, HEIR, "finish"),
        forbidden(Forbidden::NoPower)
    );
    world.try_pay(&mut owner, "still mine", 1).unwrap();
}

/// Says whether the heir has the account in the end.
fn race_for_the_account(number: u64) -> bool {
    let (mut world, rng) = (
        World::seeded(number),
        &mut ChaCha8Rng::seed_from_u64(number),
    );
    let (owner, kit) = world.open_shop();
    let (first_height, to) = (world.chain.tip().height, world.keys(1).address());
    let mut devices = [owner, world.heir(&kit).0, world.join(&kit, CLERK)];
    let network = world.chain.genesis().network();
    for step in 0..40 {
        let (name, any) = (&step.to_string(), rng.random_range(0..3));
        match rng.random_range(0..16) {
            0..3 => {
                let proposal = Proposal {
                    id: rng.random(),
                    expiry: u64::MAX,
                    era: 0,
                };
                let mut request =
                    RecoveryRequest::new(&kit, &world.boxes(&kit), &seed(HEIR), proposal);
                request.approve(&network, &seed(GUARDIAN)).unwrap();
                devices[1].show(key(name), Evidence::Approvals(request.approvals));
                world.order(
                    &mut devices[1],
                    name,
                    Action::Govern(Governance::StartRecovery),
                );
            }
            3..6 => {
                devices[1].lend_seed(&seed(HEIR)).unwrap();
                world.order(&mut devices[1], name, Action::Rotate);
            }
            6..8 => world.order(&mut devices[0], name, Action::Govern(Governance::Veto)),
            8 => world.tap(&mut devices[any], name, to, 1),
            9..13 => world.pass(DELAY.mul_f64(rng.random_range(0.3..1.2))),
            13 => devices[any] = devices[any].restarted(),
            14 => devices[any].spoil_attempts(2, || Fate::LoseReply),
            _ => {
                let height = world
                    .chain
                    .tip()
                    .height
                    .saturating_sub(rng.random_range(1..6));
                world.lose_blocks(height.max(first_height), (true, 8));
            }
        }
        world.run(rng.random_range(0..4), &mut devices.each_mut());
    }
    world.run(40, &mut devices.each_mut());

    // The first address reads every record up to the heir's rotation.
    let steps: [(&str, &[u8]); 2] = [("generation", &[0]), ("sealing", &[])];
    let derive = |secret: [u8; 32], (purpose, context)| {
        Namespace::WalletKey.hash(&(secret, purpose, context)).0
    };
    let secret = SealingSecret::new(&steps.into_iter().fold([0; 32], derive));
    let blocks = world.chain.blocks.iter();
    let committed = blocks.flat_map(|it| {
        it.intents
            .iter()
            .zip(std::iter::repeat(it.signed.header.clock()))
    });
    let (mut started, mut is_inherited) = (None, false);
    for (intent, clock) in committed.skip(1) {
        match CheckedRecord::open(&secret, intent).map(|it| it.role) {
            Some(Some(0)) => started = None,
            Some(Some(_)) => {}
            Some(None) => started = Some(clock),
            None => {
                assert!(clock.measured_since(started.expect("it was vetoed")) >= DELAY);
                is_inherited = true;
                break;
            }
        }
    }
    let mut winner = match is_inherited {
        true => world.heir(&kit).0,
        false => world.restore(0),
    };
    let paid = world.restore(1).notes().count() as u64;
    world
        .try_pay(&mut winner, "the rest", OPENING_BALANCE - paid)
        .unwrap();

    // The winner's device from before can go on too.
    let mut device = devices[usize::from(is_inherited)].restarted();
    device.sync();
    world.run(400, &mut [&mut device]);
    assert_eq!((device.balance(), device.address()), (0, winner.address()));
    is_inherited
}

#[test]
fn through_crashes_and_lost_blocks_an_account_goes_to_its_heir_only_after_a_delay_with_no_veto() {
    let inherited = (0..30)
        .inspect(|it| println!("seed {it}"))
        .filter(|it| race_for_the_account(*it));
    assert!((1..30).contains(&inherited.count()));
}
