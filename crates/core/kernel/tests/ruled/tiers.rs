use tally_kernel::{
    Actor, Condition, DAY_MS, Draft, Forbidden::*, KernelError, Moment, Note, Policy, Reclaim,
    SealingSecret,
};
use tally_protocol::{
    ChainTime, Fee, Rule, Tier, TierCertificate, TierGrant, Tiers,
    testing::{TestNetwork, key},
};

use crate::{common::Person, shop::*};

pub const OFFICER: u8 = 40;

impl Shop {
    /// It is not the issuer, whom no tier binds.
    pub fn under_tiers(plain_last_nonce: Option<u64>) -> Self {
        let mut shop = Self::plain_on(TestNetwork::default().genesis);
        let base = Tier {
            balance_cap: Some(1100),
            daily_cap: Some(150),
            ..Tier::default()
        };
        let officers = vec![key(OFFICER).public()];
        shop.rulebook.rules.to_mut().push(Rule::Tiers(
            Tiers {
                base,
                officers,
                plain_last_nonce,
            }
            .into(),
        ));
        shop
    }

    pub fn ruled_under_tiers() -> Self {
        let mut shop = Self::under_tiers(None);
        shop.commit(shop.setting((Actor::Owner, 1), shop.policy()), 1)
            .unwrap();
        shop
    }

    pub fn collector(&self) -> Person {
        Person::new(&self.genesis, 9)
    }

    /// With no caps, and a fee of 1.5%.
    pub fn certificate(&self, signer: u8, change: impl FnOnce(&mut TierGrant)) -> TierCertificate {
        let to = self.collector().address;
        let fee = Fee {
            basis_points: 150,
            sweep_at: 10,
            collector: (to.account, to.sealing_key, to.tag),
        };
        let tier = Tier {
            fee: Some(fee),
            ..Tier::default()
        };
        let mut grant = TierGrant {
            account: self.own.address.account,
            tier,
            issued_ms: 5,
            last_day: 0,
        };
        change(&mut grant);
        grant.sign(&self.genesis.network(), &key(signer))
    }

    pub fn install(&mut self, certificate: Option<TierCertificate>) -> Result<(), KernelError> {
        let policy = Policy {
            certificate: certificate.map(Into::into),
            ..self.policy()
        };
        self.commit(self.setting(OWNER, policy), 1)
    }

    /// As a wallet that knows nothing of the rulebook builds it, so that only the prover refuses.
    fn commit_plain(&mut self, draft: Draft) -> Result<(), KernelError> {
        self.commit(
            Draft {
                ruled: None,
                tiers: None,
                ..draft
            },
            1,
        )
    }

    fn reclaimable(&self, amount: u64) -> Note {
        let (sender, from) = (self.own.address.account, Moment::Clock(0));
        Note {
            condition: Condition::Reclaimable(Reclaim { sender, from }),
            ..self.customer.note(amount)
        }
    }
}

#[test]
fn the_daily_cap_binds_all_roles_together_across_policies_and_the_balance_cap_only_income() {
    let mut shop = Shop::ruled_under_tiers();
    shop.pay(CLERK, 100).unwrap();
    shop.commit(shop.setting(OWNER, shop.policy()), 1).unwrap();
    assert_eq!(shop.pay(OWNER, 51), forbidden(DailyCap));
    shop.pay(OWNER, 50).unwrap();

    assert_eq!(
        shop.take(OWNER, &[shop.own.note(251)]),
        forbidden(BalanceCap)
    );
    shop.take(OWNER, &[shop.own.note(250)]).unwrap();
    shop.take(OWNER, &[shop.reclaimable(500)]).unwrap();
    shop.now_ms = DAY_MS;
    shop.pay(OWNER, 150).unwrap();
}

#[test]
fn a_plain_account_obeys_the_base_tier_until_it_must_become_ruled() {
    let mut shop = Shop::under_tiers(Some(1));
    assert_eq!(
        shop.commit_plain(shop.paying(OWNER, 151)),
        forbidden(DailyCap)
    );
    assert_eq!(
        shop.commit_plain(shop.taking(OWNER, &[shop.own.note(101)])),
        forbidden(BalanceCap)
    );
    shop.commit_plain(shop.paying(OWNER, 150)).unwrap();
    assert_eq!(
        shop.commit_plain(shop.paying(OWNER, 1)),
        forbidden(PlainAccount)
    );
    assert_eq!(
        shop.commit_plain(shop.taking(OWNER, &[shop.own.note(1)])),
        forbidden(PlainAccount)
    );
    shop.commit_plain(shop.taking(OWNER, &[shop.reclaimable(5)]))
        .unwrap();

    let mut issuer = Shop {
        rulebook: shop.rulebook,
        ..Shop::plain()
    };
    issuer.commit_plain(issuer.paying(OWNER, 151)).unwrap();
}

#[test]
fn a_certificate_counts_for_its_account_and_days_and_cannot_be_put_aside() {
    let mut shop = Shop::ruled_under_tiers();
    let mut forged = shop.certificate(OFFICER, |_| {});
    forged.grant.tier.fee = None;
    let anothers = shop.certificate(OFFICER, |it| it.account = shop.customer.address.account);
    for refused in [forged, anothers, shop.certificate(OFFICER + 1, |_| {})] {
        assert_eq!(shop.install(Some(refused)), forbidden(BadCertificate));
    }
    shop.install(Some(shop.certificate(OFFICER, |_| {})))
        .unwrap();
    shop.pay(OWNER, 151).unwrap();
    for earlier in [None, Some(shop.certificate(OFFICER, |it| it.issued_ms = 4))] {
        assert_eq!(shop.install(earlier), forbidden(BadCertificate));
    }
    shop.now_ms = DAY_MS;
    assert_eq!(shop.pay(OWNER, 151), forbidden(DailyCap));
}

#[test]
fn a_fee_is_rounded_up_cannot_be_skipped_and_reaches_the_collector() {
    let mut shop = Shop::ruled_under_tiers();
    shop.install(Some(shop.certificate(OFFICER, |_| {})))
        .unwrap();
    let skipping = Draft {
        tiers: None,
        ..shop.taking(OWNER, &[shop.own.note(100)])
    };
    assert_eq!(shop.commit(skipping, 1), Err(KernelError::OtherContents));
    shop.take(
        OWNER,
        &[shop.own.note(100), shop.own.note(1), shop.reclaimable(400)],
    )
    .unwrap();
    assert_eq!(
        (
            shop.state.balance,
            shop.rules.as_ref().unwrap().counters.owed
        ),
        (1498, 3)
    );

    let sweeping = shop
        .sign(shop.taking(TILL, &[shop.own.note(401)]), TILL.1)
        .unwrap();
    shop.execute(&sweeping).unwrap();
    let (output, collector) = (sweeping.intent.outputs().next().unwrap(), shop.collector());
    let secret = SealingSecret::new(&collector.sealing_secret);
    let swept = Note::open(
        &secret,
        &collector.address.account,
        &output.commitment,
        output.sealed,
    );
    let owed = sweeping.witness.ruled.unwrap().after.unwrap().counters.owed;
    assert_eq!(
        (swept.unwrap().amount, sweeping.witness.new.balance, owed),
        (10, 1892, 0)
    );
}

#[test]
fn a_few_notes_come_back_at_once_and_many_only_after_their_bond() {
    let mut shop = Shop::plain();
    let reclaim = |shop: &mut Shop, count, amount| {
        shop.commit_plain(shop.taking(OWNER, &vec![shop.reclaimable(amount); count]))
    };
    reclaim(&mut shop, 8, 1).unwrap();
    assert_eq!(reclaim(&mut shop, 9, 1), forbidden(BulkReclaim));
    shop.commit_plain(shop.taking(OWNER, &vec![shop.own.note(1); 9]))
        .unwrap();
    shop.now_ms = ChainTime::from(DAY_MS / 2500 - 1).after_a_leap().into();
    assert_eq!(reclaim(&mut shop, 1024, 2500), forbidden(BulkReclaim));
    shop.now_ms += 1;
    reclaim(&mut shop, 1024, 2500).unwrap();
}
