//! A wallet under the operator's caps, fees and bond.

use tally_api::Call;
use tally_kernel::Forbidden;
use tally_protocol::{Fee, Rule, Rulebook, Tier, Tiers};
use tally_wallet_machine::{Event, Failure};

use crate::{
    chain::{FUNDED, OPENING_BALANCE},
    policies::forbidden,
    world::World,
};

pub const COLLECTOR: u8 = 3;

impl World {
    pub fn charging(&self, basis_points: u16) -> Tier {
        let to = self.keys(COLLECTOR).address();
        let fee = Fee {
            basis_points,
            sweep_at: 10,
            collector: (to.account, to.sealing_key, to.tag),
        };
        Tier {
            fee: Some(fee),
            ..Tier::default()
        }
    }

    pub fn set_tiers(&mut self, base: Tier, plain_last_nonce: Option<u64>) {
        let tiers = Tiers {
            base,
            plain_last_nonce,
            officers: Vec::new(),
        };
        self.chain.rulebook = Rulebook {
            serial: self.chain.rulebook.serial + 1,
            rules: [&*Rulebook::FIRST.rules, &[Rule::Tiers(tiers.into())]]
                .concat()
                .into(),
        };
    }
}

#[test]
fn a_wallet_learns_a_rulebook_from_one_refusal_and_takes_a_policy_only_when_it_must() {
    let mut world = World::new();
    world.set_tiers(
        Tier {
            daily_cap: Some(100),
            ..Tier::default()
        },
        Some(1),
    );
    let mut payer = world.device(0);
    world.try_pay(&mut payer, "plain", 100).unwrap();
    assert_eq!(
        world.try_pay(&mut payer, "large", 101),
        forbidden(Forbidden::DailyCap)
    );
    assert!(payer.rules().is_none());

    let mut payer = payer.restarted();
    world.try_pay(&mut payer, "ruled", 60).unwrap();
    assert!(matches!(payer.calls()[..], [Call::Prove { .. }]) && payer.rules().is_some());
    let mut tablet = world.restore(0);
    assert_eq!(
        world.try_pay(&mut tablet, "more", 41),
        forbidden(Forbidden::DailyCap)
    );
    world.set_tiers(Tier::default(), None);
    world.try_pay(&mut payer, "large", 101).unwrap();
}

#[test]
fn a_payment_that_only_the_fee_makes_unaffordable_fails_as_an_overdraft() {
    let mut world = World::new();
    world.set_tiers(world.charging(1000), Some(0));
    let mut shop = world.device(FUNDED);
    world.pay(&mut world.device(0), "sale", shop.address(), 100);
    assert_eq!(
        world.try_pay(&mut shop, "gross", 100),
        Err(Failure::Overdraft)
    );
    world.try_pay(&mut shop, "net", 90).unwrap();
    assert!(
        world
            .restore(COLLECTOR)
            .notes()
            .map(|it| it.note.amount)
            .eq([10])
    );
}

#[test]
fn a_watcher_claims_what_fits_under_its_cap_and_the_rest_once_it_has_paid() {
    let mut world = World::new();
    let (mut payer, mut shop) = (world.device(0), world.device(FUNDED));
    for amount in [80, 30, 20] {
        world.pay(&mut payer, &amount.to_string(), shop.address(), amount);
    }
    world.set_tiers(
        Tier {
            balance_cap: Some(100),
            ..Tier::default()
        },
        None,
    );
    shop.set_watching(true);
    world.run(40, &mut [&mut shop]);
    assert_eq!(
        (shop.balance(), shop.claims_are_forbidden()),
        (50, Some(Forbidden::BalanceCap))
    );
    world.try_pay(&mut shop, "room", 30).unwrap();
    assert_eq!(shop.balance(), 100);
}

#[test]
fn a_claim_that_the_cap_forbids_holds_up_no_void() {
    let mut world = World::new();
    let mut shop = world.device(1);
    world.pay(&mut world.device(0), "sale", shop.address(), 5);
    let full = Tier {
        balance_cap: Some(OPENING_BALANCE),
        ..Tier::default()
    };
    world.set_tiers(full, None);
    shop.set_watching(true);
    world.run(20, &mut [&mut shop]);
    assert_eq!(shop.claims_are_forbidden(), Some(Forbidden::BalanceCap));
    world.tap(
        &mut shop,
        "van",
        world.keys(0).address(),
        2 * OPENING_BALANCE,
    );
    world.run(10, &mut [&mut shop]);
    assert_eq!(shop.outcome("van"), Some(Err(Failure::Overdraft)));
}

#[test]
fn many_small_notes_come_back_a_few_at_a_time_and_none_is_refused() {
    let mut world = World::new();
    let mut payer = world.device(0);
    (0..20).for_each(|it| {
        world.tap_reclaimable(&mut payer, &it.to_string(), world.keys(1).address(), 0)
    });
    world.finish(&mut [&mut payer]);
    payer.events.clear();
    payer.reclaim_all();
    world.finish(&mut [&mut payer]);
    assert!(
        payer
            .attempts()
            .iter()
            .map(|it| it.witness.inputs.len())
            .eq([8, 8, 4])
    );
    assert_eq!(
        (
            payer.balance(),
            payer.count(|it| matches!(it, Event::Setback(_)))
        ),
        (OPENING_BALANCE, 0)
    );
}

#[test]
fn a_watching_collector_does_not_claim_its_own_fee_for_ever() {
    let mut world = World::new();
    let mut base = world.charging(100);
    base.fee.as_mut().unwrap().sweep_at = 1;
    world.set_tiers(base, Some(0));
    let (mut payer, mut collector) = (world.device(0), world.device(COLLECTOR));
    collector.set_watching(true);
    world.pay(&mut payer, "sale", collector.address(), 500);
    world.run(200, &mut [&mut collector]);
    // It has paid 5 on the 500, and 1 on the 5.
    assert_eq!(collector.progress().state.unwrap().nonce, 2);
    assert_eq!(collector.balance(), OPENING_BALANCE + 499);
    assert_eq!(collector.notes().count(), 1);
}
