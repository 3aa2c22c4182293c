//! Devices of one account share its nonce.

use tally_api::Call;
use tally_protocol::Intent;
use tally_wallet_machine::Event;

use crate::world::{BLOCK, Device, Fate, World};

struct Shop {
    world: World,
    crowd: Device,
    taps: u64,
}

impl Shop {
    fn new() -> Self {
        let world = World::new();
        Self {
            crowd: world.device(1),
            world,
            taps: 0,
        }
    }

    fn till(&self) -> Device {
        let mut till = self.world.device(0);
        till.set_watching(true);
        till
    }

    /// A payment comes in every block. Gives the most that ever waited for their claim.
    fn trade(&mut self, blocks: u32, devices: &mut [&mut Device]) -> u64 {
        let mut longest = 0;
        for _ in 0..blocks {
            self.taps += 1;
            let shop = self.world.keys(0).address();
            self.world
                .tap(&mut self.crowd, &self.taps.to_string(), shop, 1);
            self.world.exchange(&mut self.crowd);
            self.world.run(1, devices);
            let claimed: usize = self
                .world
                .chain
                .committed()
                .map(|it| it.nullifiers().len())
                .sum();
            longest = longest.max(self.taps - claimed as u64);
        }
        longest
    }
}

#[test]
fn a_till_that_is_alone_never_pauses() {
    let mut shop = Shop::new();
    let mut till = shop.till();
    assert!(shop.trade(480, &mut [&mut till]) <= 2);
    assert!(!till.calls().iter().any(|it| matches!(it, Call::Account(_))));
}

#[test]
fn two_tills_waste_few_proofs_and_one_takes_over_within_three_seconds() {
    for lags in [[0, 0], [0, 1], [1, 2]] {
        let mut shop = Shop::new();
        let [mut first, mut second] = lags.map(|lag| {
            let mut till = shop.till();
            till.network = Box::new(move |_| Fate::Late(lag * BLOCK));
            till
        });
        shop.trade(480, &mut [&mut first, &mut second]);
        let own = |it: &Device| it.count(|event| matches!(event, Event::Settled(it) if it.own));
        let (proofs, commits) = (
            first.submissions() + second.submissions(),
            own(&first) + own(&second),
        );
        assert!(
            100 * (proofs - commits) < 5 * proofs,
            "{lags:?}: {commits} of {proofs}"
        );
        let mut standby = std::cmp::min_by_key(first, second, own);
        let waited = shop.trade(80, &mut [&mut standby]);
        assert!((8..=24).contains(&waited), "{lags:?}: {waited}");
    }
}

#[test]
fn a_follower_reads_every_claim_and_makes_none_until_it_is_told_to() {
    let mut shop = Shop::new();
    let (mut leader, mut follower) = (shop.till(), shop.till());
    follower.set_following(true);
    shop.trade(40, &mut [&mut leader, &mut follower]);
    assert!(follower.notes().count() <= 3);
    assert!(shop.trade(80, &mut [&mut follower]) >= 80);
    assert_eq!(follower.submissions(), 0);
    follower.set_following(false);
    shop.trade(4, &mut [&mut follower]);
    assert!(shop.trade(8, &mut [&mut follower]) <= 2);
}

#[test]
fn a_claim_from_before_a_leaders_pause_does_not_stop_a_successor_that_is_told_of_its_return() {
    // The successor is told so many blocks after the claim has arrived.
    for (told_after, expected) in [(0, 0..=2), (4, 3..=6), (160, 16..=20)] {
        let mut shop = Shop::new();
        let (mut sleeper, mut successor) = (shop.till(), shop.till());
        shop.trade(8, &mut [&mut sleeper]);
        sleeper.spoil_attempts(1, || Fate::Swallow);
        shop.trade(1, &mut [&mut sleeper]);
        shop.trade(80, &mut [&mut successor]);
        sleeper.set_following(true);
        sleeper.break_connection(shop.world.now);
        while shop.world.chain.lost_races.borrow().is_empty() {
            shop.trade(1, &mut [&mut successor, &mut sleeper]);
        }
        let both = &mut [&mut successor, &mut sleeper];
        let before = shop.trade(told_after, both);
        both[0].forget_lost_races();
        let waited = before.max(shop.trade(160, both));
        assert!(expected.contains(&waited), "{told_after}: {waited}");
    }
}

/// The same bytes with one bit changed, so many bytes before the end.
fn changed(world: &World, intent: &Intent, from_end: usize) -> Intent {
    let mut bytes = intent.bytes().to_vec();
    *bytes.iter_mut().nth_back(from_end).unwrap() ^= 1;
    Intent::decode(&world.chain.genesis().network(), bytes.into()).unwrap()
}

#[test]
fn no_stranger_can_make_a_till_pause_with_copies_of_its_transactions() {
    let mut shop = Shop::new();
    let mut till = shop.till();
    shop.trade(8, &mut [&mut till]);
    for from_end in 0..100 {
        let chain = &shop.world.chain;
        let last = chain
            .committed()
            .filter(|it| it.account() == till.account())
            .last()
            .unwrap();
        let forged = changed(&shop.world, last, from_end % last.record().len());
        chain
            .lost_races
            .borrow_mut()
            .push((chain.tip().clock_ms, forged));
        assert!(shop.trade(1, &mut [&mut till]) <= 2);
    }
}

#[test]
fn two_devices_that_both_pay_without_a_break_both_get_on() {
    let mut world = World::new();
    let (mut near, mut far, to) = (world.device(0), world.device(0), world.keys(2).address());
    near.stay_awake();
    far.stay_awake();
    far.network = Box::new(|_| Fate::Late(3 * BLOCK));
    for block in 0..240_u32 {
        for (device, name) in [(&mut near, "near"), (&mut far, "far")] {
            world.tap(device, &format!("{name} {block}"), to, 1);
            if let Some(earlier) = block.checked_sub(64) {
                assert!(
                    matches!(device.outcome(&format!("{name} {earlier}")), Some(Ok(_))),
                    "{name} {earlier}"
                );
            }
        }
        world.run(1, &mut [&mut near, &mut far]);
    }
}

#[test]
fn a_device_that_loses_to_claims_and_leaves_holds_up_no_payment() {
    let mut shop = Shop::new();
    let (mut till, mut phone, to) = (
        shop.till(),
        shop.world.device(0),
        shop.world.keys(2).address(),
    );
    phone.network = Box::new(|_| Fate::Late(24 * BLOCK));
    shop.world.tap(&mut phone, "rent", to, 1);
    shop.world.exchange(&mut phone);
    shop.trade(80, &mut [&mut till]);
    shop.world.tap(&mut phone, "tea", to, 1);
    while shop.world.chain.lost_races.borrow().is_empty() {
        shop.trade(1, &mut [&mut till, &mut phone]);
    }
    shop.trade(4, &mut [&mut till]);
    shop.world.tap(&mut till, "supplier", to, 1);
    shop.trade(4, &mut [&mut till]);
    assert!(matches!(till.outcome("supplier"), Some(Ok(_))));
}

#[test]
fn a_device_that_loses_twice_to_claims_and_leaves_holds_up_no_payment_for_over_two_seconds() {
    let mut shop = Shop::new();
    let (mut till, mut phone) = (shop.till(), shop.world.device(0));
    let to = shop.world.keys(2).address();
    phone.network = Box::new(|_| Fate::Late(24 * BLOCK));
    shop.trade(8, &mut [&mut till]);
    shop.world.tap(&mut phone, "rent", till.address(), 1);
    while phone.submissions() < 2 {
        shop.trade(1, &mut [&mut till, &mut phone]);
    }
    // Its second try is on its way for so long.
    shop.trade(24 + 4, &mut [&mut till]);
    for payment in 0..160 {
        let key = format!("supplier {payment}");
        shop.world.tap(&mut till, &key, to, 1);
        let waited = (1..200).find(|_| {
            shop.trade(1, &mut [&mut till]);
            till.outcome(&key).is_some()
        });
        assert!(
            waited.is_some_and(|it| it <= 20),
            "{key}: {waited:?} blocks"
        );
    }
}

#[test]
#[should_panic(expected = "the claims have waited")]
fn a_device_that_loses_twice_and_leaves_holds_up_no_claim() {
    let mut shop = Shop::new();
    let (mut till, mut phone) = (shop.till(), shop.world.device(0));
    phone.network = Box::new(|_| Fate::Late(24 * BLOCK));
    shop.trade(8, &mut [&mut till]);
    shop.world.tap(&mut phone, "rent", till.address(), 1);
    while phone.submissions() < 2 {
        shop.trade(1, &mut [&mut till, &mut phone]);
    }
    let waited = shop.trade(160, &mut [&mut till]);
    assert!(waited <= 24, "the claims have waited for {waited} blocks");
}
