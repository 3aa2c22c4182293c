//! Version 2 of ruled accounts, and the move to it.

use std::collections::BTreeMap;

use rand::prelude::*;
use tally_kernel::{
    Actor, Additions, CheckedRecord, DAY_MS, Debt, Draft, Forbidden::*, KernelError, Note, Policy,
    Power, Recovery, RuledRecord, Rules, Sale, SealingSecret, SignedIntent, Spending, Subject,
    Upgrade, day_of,
};
use tally_protocol::{Fee, SealingKey, Supply, TierGrant, testing::key};

use crate::{common::Person, roles::refunding, shop::*, tiers::OFFICER};

const COLLECTORS: [u8; 3] = [9, 8, 7];

impl Shop {
    fn present_policy(&self) -> Policy {
        Policy::clone(&self.rules.as_ref().unwrap().policy)
    }

    pub fn upgrading(&self, who: Who, unstamped_until: u64) -> Draft {
        let mut draft = self.setting(who, self.present_policy());
        ruled(&mut draft).upgrade = Some(Upgrade { unstamped_until });
        draft
    }

    pub fn upgraded(mut self) -> Self {
        self.commit(self.upgrading(OWNER, 0), 1).unwrap();
        self
    }

    fn fee_for(&self, collector: u8, sweep_at: u64) -> Fee {
        let to = Person::new(&self.genesis, collector).address;
        Fee {
            collector: (to.account, to.sealing_key, to.tag),
            ..self.fee(sweep_at).unwrap()
        }
    }

    /// Commits the owner's draft, and gives what each collector gets. Any device can follow it.
    fn sweeps_of(&mut self, draft: Draft) -> [u64; 3] {
        let (intent, before) = (
            self.sign(draft.clone(), 1).unwrap().intent,
            self.rules.clone(),
        );
        self.commit(draft, 1).unwrap();
        let record = CheckedRecord::open(&SealingSecret::new(&self.own.sealing_secret), &intent);
        let (state, _) = record
            .unwrap()
            .apply(before.as_deref(), intent.nonce())
            .unwrap();
        assert_eq!(state.commitment(&intent.account()), intent.new_commitment());
        COLLECTORS.map(|seed| {
            let to = Person::new(&self.genesis, seed);
            let (secret, account) = (SealingSecret::new(&to.sealing_secret), to.address.account);
            let notes = intent.outputs();
            let notes = notes
                .filter_map(|it| Note::open(&secret, &account, &it.commitment, it.sealed).ok());
            notes.map(|it| it.amount).sum()
        })
    }

    fn sweeps_of_claim(&mut self, amount: u64) -> [u64; 3] {
        self.sweeps_of(self.taking(OWNER, &[self.own.note(amount)]))
    }

    fn sale(&self) -> Note {
        Note {
            return_address: Some(self.customer.address),
            ..self.own.note(30)
        }
    }
}

#[test]
fn only_a_new_policy_moves_an_account_and_nothing_moves_it_back() {
    let mut shop = Shop::open();
    for who in [TILL, CLERK, OWNER] {
        let mut draft = shop.upgrading(who, 0);
        if who != OWNER {
            assert_eq!(shop.commit(draft.clone(), who.1), forbidden(NoPower));
        }
        ruled(&mut draft).policy = None;
        assert_eq!(shop.commit(draft, who.1), forbidden(NoPower));
    }
    let mut shop = shop.upgraded();
    assert_eq!(shop.state.balance, 1000);
    assert_eq!(
        shop.commit(shop.upgrading(OWNER, 0), 1),
        forbidden(Upgraded)
    );
    let rules = shop.rules.as_deref().unwrap().clone();
    shop.rules = Some(
        Rules {
            additions: None,
            ..rules
        }
        .into(),
    );
    assert_eq!(
        shop.pay(OWNER, 1),
        Err(KernelError::Mismatch("old commitment"))
    );
}

#[test]
fn approvers_of_a_policy_have_not_agreed_to_the_move() {
    let mut shop = Shop::open();
    let rules = shop.rules.clone().unwrap();
    for (upgrades, outcome) in [(false, forbidden(NeedsApproval)), (true, Ok(()))] {
        let next = Some(rules.next_term(&rules.policy, upgrades));
        let subject = Subject::transaction(rules.term(), Vec::new(), Supply::Unchanged, next);
        let mut draft = shop.upgrading(DIRECTOR, 0);
        ruled(&mut draft).approval = Some(shop.approval(&subject, &[(1, 14)]));
        assert_eq!(shop.commit(draft, DIRECTOR.1), outcome);
    }
}

#[test]
fn rules_of_version_2_that_an_older_kernel_let_in_are_worth_nothing() {
    let mut shop = Shop::with_base_fee();
    let debt = Some(Debt {
        amount: 1 << 50,
        collector: shop.fee_for(8, 1).collector,
    });
    let rules = Rules {
        additions: Some(Additions {
            debt,
            ..Additions::default()
        }),
        ..shop.made_up(0, None)
    };
    (shop.state.owner, shop.state.nonce) = (rules.owner(), 1);
    shop.rules = Some(rules.into());
    let in_the_ledger = shop.state.commitment(&shop.own.address.account);
    assert_eq!(
        shop.pay(OWNER, 1),
        Err(KernelError::Mismatch("old commitment"))
    );
    shop.state.has_written_rules = true;
    let forged = shop.sign(shop.paying(OWNER, 1), 1).unwrap();
    assert_ne!(forged.intent.old_commitment(), in_the_ledger);
}

#[test]
fn no_approval_outlives_its_policy_and_no_role_passes_its_amount_within_a_day() {
    for seed in 0..40 {
        let (mut rng, mut shop) = (StdRng::seed_from_u64(seed), Shop::open().upgraded());
        let (mut approvals, mut policies, mut sent) = (Vec::new(), 0, BTreeMap::new());
        shop.state.balance = 1 << 30;
        for _ in 0..60 {
            match rng.random_range(0..8) {
                0 => shop.now_ms += rng.random_range(0..DAY_MS / 12),
                1 => {
                    shop.now_ms = (shop.now_ms + 1).next_multiple_of(DAY_MS)
                        + rng.random_range(0..DAY_MS / 12)
                }
                2 => {
                    let mut policy = shop.policy();
                    policy.recovery_delay_ms += rng.random_range(0..2);
                    shop.commit(shop.setting(OWNER, policy), 1).unwrap();
                    policies += 1;
                }
                3 => {
                    let to = shop.customer.address;
                    let payments = vec![Spending {
                        to,
                        amount: 500,
                        memo: "tea",
                    }];
                    let under = shop.rules.as_ref().unwrap().term();
                    approvals.push((
                        Subject::transaction(under, payments, Supply::Unchanged, None),
                        policies,
                    ));
                }
                4 if !approvals.is_empty() => {
                    let (subject, made_under) =
                        approvals.swap_remove(rng.random_range(0..approvals.len()));
                    let mut draft = shop.paying(DIRECTOR, 500);
                    ruled(&mut draft).approval = Some(shop.approval(&subject, &[(1, 14)]));
                    ruled(&mut draft).keep_to_the_day(shop.now_ms.into());
                    let is_paid = shop.commit(draft, DIRECTOR.1).is_ok();
                    assert_eq!(is_paid, made_under == policies, "seed {seed}");
                }
                _ => {
                    let (amount, today) = (rng.random_range(1..80), day_of(shop.now_ms));
                    let (mut draft, early) = (shop.paying(CLERK, amount), rng.random_range(0..2));
                    ruled(&mut draft).day = today.saturating_sub(early);
                    let (is_today, sent) = (
                        ruled(&mut draft).day == today,
                        sent.entry(today).or_insert(0),
                    );
                    let is_paid = shop.commit(draft, CLERK.1).is_ok();
                    assert_eq!(is_paid, is_today && *sent + amount <= 100, "seed {seed}");
                    *sent += amount * u64::from(is_paid);
                }
            }
        }
    }
}

#[test]
fn a_role_keeps_its_count_wherever_it_moves_and_one_that_changes_starts_again() {
    let mut shop = Shop::open();
    shop.pay(CLERK, 60).unwrap();
    let (mut shop, moved) = (
        shop.upgraded(),
        (Actor::Member { role: 1, key: 0 }, CLERK.1),
    );
    let mut policy = shop.policy();
    policy.roles.swap(1, 2);
    shop.commit(shop.setting(OWNER, policy.clone()), 1).unwrap();
    assert_eq!(shop.pay(moved, 41), forbidden(RoleAmount));
    policy.roles[1].keys.push(key(30).public().into());
    shop.commit(shop.setting(OWNER, policy), 1).unwrap();
    shop.pay(moved, 100).unwrap();
}

#[test]
fn any_role_stamps_the_sale_that_it_refunds() {
    let shop = Shop::open().upgraded();
    let stamps = |draft, seed| {
        let signed = shop.sign(draft, seed)?;
        shop.execute(&signed)?;
        Ok::<_, KernelError>(Vec::from_iter(signed.intent.nullifiers()))
    };
    let tills = stamps(refunding(&shop, shop.sale(), 0, 30), TILL.1).unwrap();
    for who in [OWNER, CLERK] {
        let refund = |note| {
            let mut draft = shop.paying(who, 30);
            ruled(&mut draft).refunded.push(Sale { note, position: 0 });
            stamps(draft, who.1)
        };
        assert_eq!(refund(shop.sale()).as_ref(), Ok(&tills));
        assert_eq!(refund(shop.customer.note(30)), Err(NoRefund.into()));
    }
}

#[test]
fn under_a_fee_only_a_till_with_a_daily_amount_refunds_more_than_the_account_kept() {
    let under_a_fee = |is_upgraded, daily_amount| {
        let mut shop = Shop::ruled_under_tiers();
        if is_upgraded {
            shop = shop.upgraded();
        }
        let mut policy = Policy {
            certificate: Some(shop.certificate(OFFICER, |_| {}).into()),
            ..shop.present_policy()
        };
        let till = policy.roles.iter_mut().find(|it| it.power == Power::Till);
        till.unwrap().daily_amount = daily_amount;
        shop.commit(shop.setting(OWNER, policy), 1).unwrap();
        shop
    };
    for is_upgraded in [false, true] {
        // The fee is 1.5%, rounded up.
        for (amount, kept) in [(1, 0), (66, 65), (67, 65), (200, 197)] {
            let refund = |daily_amount, refunded, knows_tiers: bool| {
                let mut shop = under_a_fee(is_upgraded, daily_amount);
                let sale = Note {
                    amount,
                    ..shop.sale()
                };
                let mut draft = refunding(&shop, sale, 0, refunded);
                draft.tiers = draft.tiers.filter(|_| knows_tiers);
                shop.commit(draft, TILL.1)
            };
            // A thief's wallet signs as if there were no fee, and only the prover refuses.
            for knows_tiers in [true, false] {
                for refunded in kept + 1..=amount {
                    assert_eq!(refund(None, refunded, knows_tiers), forbidden(RefundsFee));
                }
                if kept > 0 {
                    refund(None, kept, knows_tiers).unwrap();
                }
                refund(Some(amount), amount, knows_tiers).unwrap();
            }
        }
    }
}

#[test]
fn no_round_of_a_thief_with_the_till_costs_the_account_whatever_his_witness_says() {
    let lies: [fn(&mut Draft); 6] = [
        |_| {},
        |it| it.tiers = None,
        |it| it.tiers.as_mut().unwrap().officers.clear(),
        // The certificate has ended by then.
        |it| ruled(it).day = 1,
        |it| ruled(it).refunds[0].note.amount *= 2,
        // That role has a daily amount.
        |it| ruled(it).actor = CLERK.0,
    ];
    let (rng, mut refunds) = (&mut StdRng::seed_from_u64(0), 0);
    for round in 0..120 {
        let mut shop = Shop::ruled_under_tiers();
        if rng.random() {
            shop = shop.upgraded();
        }
        let basis_points = *[1, 150, 3333, 9999, 10_000].choose(rng).unwrap();
        let fee = |it: &mut TierGrant| it.tier.fee.as_mut().unwrap().basis_points = basis_points;
        shop.install(Some(shop.certificate(OFFICER, fee))).unwrap();
        let (before, amount) = (shop.state.balance, rng.random_range(1..=100));
        let sale = Note {
            amount,
            ..shop.sale()
        };
        shop.take(TILL, std::slice::from_ref(&sale)).unwrap();
        // He takes the most that passes.
        refunds += usize::from((1..=amount).rev().any(|refunded| {
            let mut draft = refunding(&shop, sale.clone(), 0, refunded);
            lies[round % lies.len()](&mut draft);
            shop.commit(draft, TILL.1).is_ok()
        }));
        assert!(shop.state.balance >= before, "round {round}");
    }
    assert!(refunds > 20, "{refunds}");
}

#[test]
fn a_till_refunds_no_sale_that_was_claimed_before_the_move() {
    // The sale was claimed in block 1.
    for (unstamped_until, outcome) in [(0, Ok(())), (1, forbidden(EarlierSale))] {
        let mut shop = Shop::open();
        shop.commit(shop.upgrading(OWNER, unstamped_until), 1)
            .unwrap();
        assert_eq!(
            shop.commit(refunding(&shop, shop.sale(), 0, 30), TILL.1),
            outcome
        );
    }
}

#[test]
fn each_fee_reaches_the_collector_that_it_was_charged_for() {
    for seed in 0..40 {
        let (mut rng, mut shop) = (StdRng::seed_from_u64(seed), Shop::ruled_under_tiers());
        let (mut charged, mut swept) = ([0; 3], [0; 3]);
        // The collector of each tier, and the last day of the certificate.
        let (mut base, mut granted) = (Some(0), None);
        shop.set_base_fee(Some(shop.fee_for(COLLECTORS[0], 4000)));
        let moves_at = rng.random_range(0..5);
        for step in 0..50 {
            let collector = [None, Some(0), Some(1), Some(2)][rng.random_range(0..4)];
            let sweep_at = *[10, 1000, 50_000].choose(&mut rng).unwrap();
            let fee = collector.map(|it: usize| shop.fee_for(COLLECTORS[it], sweep_at));
            let today = day_of(shop.now_ms);
            let grant =
                |it: &mut TierGrant| (it.tier.fee, it.issued_ms, it.last_day) = (fee, step, today);
            let sweeps = match rng.random_range(0..10) {
                _ if step == moves_at => shop.sweeps_of(shop.upgrading(OWNER, 0)),
                0 if step > moves_at => {
                    base = collector;
                    shop.set_base_fee(fee);
                    continue;
                }
                1 => {
                    shop.now_ms += DAY_MS;
                    continue;
                }
                2 | 3 if step > moves_at => {
                    granted = Some((collector, today));
                    let certificate = match rng.random() {
                        true => shop.authoritys(grant),
                        false => shop.certificate(OFFICER, grant),
                    };
                    let policy = Policy {
                        certificate: Some(certificate.into()),
                        ..shop.policy()
                    };
                    shop.sweeps_of(shop.setting(OWNER, policy))
                }
                _ => {
                    let amount: u64 = rng.random_range(1..100_000);
                    if let Some(to) = granted.filter(|it| it.1 == today).map_or(base, |it| it.0) {
                        charged[to] += (amount * 150).div_ceil(10_000);
                    }
                    shop.sweeps_of_claim(amount)
                }
            };
            swept = [0, 1, 2].map(|it| swept[it] + sweeps[it]);
            if shop.rules.as_ref().unwrap().additions.is_none() {
                continue;
            }
            let owed = shop.rules.as_ref().unwrap().owed();
            assert_eq!(
                swept.iter().sum::<u64>() + owed,
                charged.iter().sum::<u64>(),
                "seed {seed}"
            );
        }
        if shop.rules.as_ref().unwrap().additions.is_none() {
            shop = shop.upgraded();
        }
        shop.now_ms += DAY_MS;
        shop.set_base_fee(None);
        let last = shop.sweeps_of(shop.taking(OWNER, &[]));
        assert_eq!(
            [0, 1, 2].map(|it| swept[it] + last[it]),
            charged,
            "seed {seed}"
        );
    }
}

#[test]
fn a_new_certificate_pays_the_former_collector_in_version_1_too() {
    let mut shop = Shop::ruled_under_tiers();
    for (collector, former_gets) in [(COLLECTORS[0], 0), (COLLECTORS[1], 900)] {
        let terms = (Some(shop.fee_for(collector, 1000)), former_gets);
        let certificate = shop.certificate(OFFICER, |it| (it.tier.fee, it.issued_ms) = terms);
        let policy = Policy {
            certificate: Some(certificate.into()),
            ..shop.policy()
        };
        assert_eq!(
            shop.sweeps_of(shop.setting(OWNER, policy)),
            [former_gets, 0, 0]
        );
        assert_eq!(shop.sweeps_of_claim(60_000), [0; 3]);
    }
}

#[test]
fn a_new_certificate_sweeps_all_to_its_own_collector_as_release_5_builds_it() {
    let mut shop = Shop::ruled_under_tiers();
    let [former, next] = [0, 1].map(|it| Some(shop.fee_for(COLLECTORS[it], 1000)));
    shop.set_base_fee(former);
    assert_eq!(shop.sweeps_of_claim(50), [0; 3]);
    let policy = Policy {
        certificate: Some(shop.certificate(OFFICER, |it| it.tier.fee = next).into()),
        ..shop.policy()
    };
    // That release builds it as if the collector did not change.
    shop.set_base_fee(next);
    let mut draft = shop.taking(OWNER, &[shop.own.note(100_000)]);
    ruled(&mut draft).policy = Some(policy.into());
    shop.set_base_fee(former);
    assert_eq!(shop.sweeps_of(draft), [0, 1501, 0]);
}

#[test]
fn the_move_believes_no_more_fees_than_version_1_and_loses_none() {
    let mut shop = Shop::with_base_fee();
    shop.prepare(5000, None);
    let mut shop = shop.upgraded();
    assert_eq!(shop.sweeps_of_claim(1000), [15, 0, 0]);
    let fee = shop.fee(5001);
    shop.install(Some(shop.certificate(OFFICER, |it| it.tier.fee = fee)))
        .unwrap();
    assert_eq!(shop.sweeps_of_claim(200), [0; 3]);
    shop.install(Some(
        shop.authoritys(|it| (it.tier.fee, it.issued_ms) = (fee, 6)),
    ))
    .unwrap();
    assert_eq!(shop.sweeps_of_claim(200), [5006, 0, 0]);
}

#[test]
fn no_debt_is_run_up_to_a_collector_who_cannot_be_paid() {
    let (mut shop, mut fee) = (
        Shop::ruled_under_tiers().upgraded(),
        Shop::plain().fee_for(9, 1000),
    );
    fee.collector.1 = SealingKey([0; 32]);
    shop.set_base_fee(Some(fee));
    assert!(matches!(
        shop.take(OWNER, &[shop.own.note(5)]),
        Err(KernelError::Seal(_))
    ));
    shop.set_base_fee(None);
    shop.pay(OWNER, 1).unwrap();
}

#[test]
fn a_governing_key_pays_in_a_lesser_role_during_a_recovery_as_release_5_builds_it() {
    let mut shop = Shop::plain();
    let mut policy = shop.policy();
    policy.roles[2].keys = policy.roles[0].keys.clone();
    shop.commit(shop.setting((Actor::Owner, 1), policy), 1)
        .unwrap();
    let mut rules = shop.rules.as_deref().unwrap().clone();
    let recovery = Some(Recovery {
        heir: key(20).public().into(),
        ready_ms: DAY_MS,
    });
    rules.counters.recovery = recovery;
    shop.state.owner = rules.owner();
    shop.rules = Some(rules.into());
    for (role, is_accepted) in [(2, true), (0, false)] {
        let draft = shop.paying((Actor::Member { role, key: 0 }, 1), 5);
        let signed = shop.keeping_the_recovery(shop.sign(draft, 1).unwrap());
        assert_eq!(shop.execute(&signed).is_ok(), is_accepted);
    }
}

impl Shop {
    /// The owner's transaction, with the record and the state that leave the recovery pending.
    fn keeping_the_recovery(&self, signed: SignedIntent) -> SignedIntent {
        let SignedIntent {
            intent,
            mut witness,
        } = signed;
        let before = self.rules.as_deref().unwrap();
        let mut record =
            CheckedRecord::open(&SealingSecret::new(&self.own.sealing_secret), &intent).unwrap();
        record.counters.recovery = before.counters.recovery;
        witness.new = record.apply(Some(before), intent.nonce()).unwrap().0;
        let mut fields = intent.to_fields();
        fields.new_commitment = witness.new.commitment(&intent.account());
        let checked = &record
            .seal(&before.policy.sealing_key, &fields.new_commitment)
            .unwrap();
        fields.record = RuledRecord {
            checked,
            annex: b"annex",
        }
        .join()
        .unwrap();
        let intent = fields.encode(&self.genesis.network()).unwrap();
        witness.signature = key(1).sign(&intent.id().into());
        SignedIntent { intent, witness }
    }
}
