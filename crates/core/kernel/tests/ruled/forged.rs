//! Rules that no kernel wrote cannot be put in place, and are worth nothing where they already are.

use rand::prelude::*;
use tally_kernel::{
    AccountState, Counters, DAY_MS, Draft, Forbidden::*, KernelError, Note, Policy, Rules,
    SealingSecret,
};
use tally_protocol::{
    AccountId, Fee, TierCertificate, TierGrant, Tiers,
    testing::{TestNetwork, key},
};

use crate::{shop::*, tiers::OFFICER};

const HUGE: u64 = 1_000_000_000_000_000;

impl Shop {
    /// Their hash passes for a key.
    pub fn made_up(&self, owed: u64, certificate: Option<TierCertificate>) -> Rules {
        let rules = |recovery_delay_ms| Rules {
            policy: Policy {
                recovery_delay_ms,
                certificate: certificate.clone().map(Into::into),
                ..self.policy()
            }
            .into(),
            counters: Counters {
                owed,
                ..Counters::default()
            },
            usage: Vec::new(),
            additions: None,
        };
        (1..).map(rules).find(|it| it.owner().is_sound()).unwrap()
    }

    /// As a rotation under a prover of 0.5.0 left it.
    pub fn prepare(&mut self, owed: u64, certificate: Option<TierCertificate>) {
        let rules = self.made_up(owed, certificate);
        (self.state.owner, self.state.nonce) = (rules.owner(), 1);
        self.rules = Some(rules.into());
    }

    /// Of 1.5%.
    pub fn fee(&self, sweep_at: u64) -> Option<Fee> {
        let fee = self.certificate(OFFICER, |_| {}).grant.tier.fee?;
        Some(Fee { sweep_at, ..fee })
    }

    pub fn set_base_fee(&mut self, fee: Option<Fee>) {
        let mut tiers: Tiers = self.rulebook.tiers().unwrap().clone();
        (tiers.base.fee, tiers.base.balance_cap) = (fee, None);
        self.rulebook = (self.rulebook).followed_by(tiers, [&self.rulebook].into_iter());
    }

    pub fn with_base_fee() -> Self {
        let mut shop = Self::under_tiers(None);
        shop.set_base_fee(shop.fee(10));
        shop
    }

    pub fn authoritys(&self, change: impl FnOnce(&mut TierGrant)) -> TierCertificate {
        let grant = self.certificate(OFFICER, change).grant;
        grant.sign(&self.genesis.network(), &TestNetwork::default().authority)
    }

    fn owed(&self) -> u64 {
        self.rules.as_ref().unwrap().counters.owed
    }

    /// Commits a draft that pays nobody. Returns what the true collector gets, and nobody else gets a note.
    fn swept_by(&mut self, draft: Draft) -> u64 {
        let (signed, collector) = (self.sign(draft.clone(), 1).unwrap(), self.collector());
        self.commit(draft, 1).unwrap();
        let secret = SealingSecret::new(&collector.sealing_secret);
        let notes = signed.intent.outputs().filter(|it| !it.sealed.is_empty());
        notes
            .map(|it| {
                Note::open(
                    &secret,
                    &collector.address.account,
                    &it.commitment,
                    it.sealed,
                )
            })
            .map(|it| it.unwrap().amount)
            .sum()
    }

    fn swept_by_claim(&mut self, amount: u64) -> u64 {
        self.swept_by(self.taking(OWNER, &[self.own.note(amount)]))
    }
}

#[test]
fn a_plain_account_rotates_only_to_a_key_that_signs() {
    for shop in [Shop::plain(), Shop::under_tiers(None)] {
        let rotate = |new_owner, countersigner: Option<u8>| {
            let draft = Draft {
                new_owner,
                ruled: None,
                ..shop.taking(OWNER, &[])
            };
            let mut signed = shop.sign(draft, 1).unwrap();
            let id = signed.intent.id().into();
            signed.witness.countersignature = countersigner.map(|it| key(it).sign(&id));
            shop.execute(&signed)
        };
        for countersigner in [None, Some(1), Some(2)] {
            assert_eq!(
                rotate(shop.made_up(HUGE, None).owner(), countersigner),
                Err(KernelError::NotSignedByNewKey)
            );
        }
        rotate(key(2).public(), Some(2)).unwrap();
    }
}

#[test]
fn no_account_begins_with_rules_whether_it_is_new_or_funded() {
    for opening_balance in [0, 1000] {
        let mut shop = Shop::plain();
        let rules = shop.made_up(HUGE, None);
        shop.own.address.account = AccountId::derive(&shop.genesis.network(), &rules.owner());
        shop.state = AccountState::funded(rules.owner(), opening_balance);
        shop.rules = Some(rules.into());
        assert_eq!(
            shop.take(OWNER, &[shop.own.note(1)]),
            Err(KernelError::Mismatch("old commitment"))
        );
    }
}

#[test]
fn a_prepared_certificate_lifts_no_cap_dodges_no_fee_and_names_no_collector() {
    let shop = Shop::with_base_fee();
    let friend = shop.customer.address;
    let generous = Fee {
        collector: (friend.account, friend.sealing_key, friend.tag),
        ..shop.fee(HUGE + 1).unwrap()
    };
    for fee in [None, Some(generous)] {
        let mut unsigned = shop.authoritys(|_| {});
        unsigned.grant.tier.fee = fee;
        let anothers = shop.authoritys(|it| (it.account, it.tier.fee) = (friend.account, fee));
        for certificate in [unsigned, anothers] {
            let mut shop = Shop::with_base_fee();
            shop.prepare(HUGE, Some(certificate));
            assert_eq!(shop.swept_by_claim(1000), 15);
            assert_eq!(shop.state.balance, 1985);
            assert_eq!(shop.pay(OWNER, 151), forbidden(DailyCap));
        }
    }
}

#[test]
fn made_up_fees_are_not_paid_out_even_under_an_officers_certificate() {
    for owed in [Fee::USUAL_SWEEP_AT, HUGE, u64::MAX] {
        let mut shop = Shop::with_base_fee();
        shop.prepare(owed, None);
        assert_eq!(shop.swept_by_claim(200), 3);
        let fee = shop.fee(owed.saturating_add(1));
        (shop.install(Some(shop.certificate(OFFICER, |it| it.tier.fee = fee)))).unwrap();
        assert_eq!((shop.swept_by_claim(200), shop.owed()), (3, owed));
    }
}

#[test]
fn made_up_fees_that_could_be_true_reach_the_collector_once() {
    let mut shop = Shop::with_base_fee();
    shop.prepare(999, None);
    assert_eq!([1000; 2].map(|it| shop.swept_by_claim(it)), [999 + 15, 15]);
}

#[test]
fn doubted_fees_are_paid_once_the_authority_vouches_for_them() {
    let mut shop = Shop::with_base_fee();
    shop.prepare(5000, None);
    assert_eq!(shop.swept_by_claim(200), 3);
    (shop.install(Some(shop.authoritys(|it| it.tier.fee = shop.fee(5001))))).unwrap();
    assert_eq!((shop.swept_by_claim(200), shop.owed()), (5003, 0));
}

#[test]
fn every_true_fee_reaches_the_collector_however_the_terms_change() {
    for seed in 0..40 {
        let (mut rng, mut shop) = (StdRng::seed_from_u64(seed), Shop::ruled_under_tiers());
        shop.set_base_fee(None);
        let (mut received, mut swept) = (shop.state.balance, 0);
        for step in 0..40 {
            let sweep_at = [None, Some(10), Some(1000), Some(4000), Some(50_000)];
            let fee = sweep_at
                .choose(&mut rng)
                .unwrap()
                .and_then(|it| shop.fee(it));
            let grant = |it: &mut TierGrant| {
                (it.tier.fee, it.issued_ms) = (fee, step);
                it.last_day = tally_kernel::day_of(shop.now_ms);
            };
            match rng.random_range(0..10) {
                0 => shop.set_base_fee(fee),
                1 => shop.now_ms += DAY_MS,
                2 | 3 => {
                    let certificate = match rng.random() {
                        true => shop.authoritys(grant),
                        false => shop.certificate(OFFICER, grant),
                    };
                    let policy = Policy {
                        certificate: Some(certificate.into()),
                        ..shop.policy()
                    };
                    swept += shop.swept_by(shop.setting(OWNER, policy));
                }
                _ => {
                    let amount = rng.random_range(1..100_000);
                    received += amount;
                    swept += shop.swept_by_claim(amount);
                }
            }
            assert_eq!(shop.state.balance + shop.owed() + swept, received);
        }
        shop.now_ms += DAY_MS;
        shop.set_base_fee(shop.fee(1));
        swept += shop.swept_by_claim(1);
        assert_eq!(shop.state.balance + swept, received + 1, "seed {seed}");
    }
}
