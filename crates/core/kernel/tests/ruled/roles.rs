use std::sync::Arc;

use aws_lc_rs::{
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair},
};
use tally_kernel::{
    Actor, CheckedRecord, DAY_GRACE_MS, DAY_MS, Draft, Forbidden::*, KernelError, Moment, Note,
    Policy, PolicyError, Power, Reclaim, Refund, SealingSecret, SignedIntent, SignerKey, Spending,
    Subject, Witness,
};
use tally_protocol::{
    ChainTime, IntentFields, NullifierProof, PublicKey, Signature, Supply, era_leaf,
    sparse::SparseProof, spent_leaf, testing::key,
};

use crate::shop::*;

#[test]
fn no_byte_of_a_ruled_intent_but_its_annex_is_the_signers_to_choose() {
    let shop = Shop::open();
    let draft = Draft {
        outputs: shop.paying(CLERK, 5).outputs,
        ..shop.taking(CLERK, &[shop.own.note(9)])
    };
    let honest = shop.sign(draft, CLERK.1).unwrap();
    let forged = |change: fn(&mut IntentFields, &mut Witness)| {
        let (mut fields, mut witness) = (honest.intent.to_fields(), honest.witness.clone());
        change(&mut fields, &mut witness);
        fields.new_commitment = witness.new.commitment(&fields.account);
        let intent = fields.encode(&shop.genesis.network()).unwrap();
        witness.signature = key(CLERK.1).sign(&intent.id().into());
        shop.execute(&SignedIntent { intent, witness })
    };
    assert_eq!(forged(|it, _| it.record.push(0)), Ok(()));
    let changes: [fn(&mut IntentFields, &mut Witness); 7] = [
        |it, _| it.record[40] ^= 1,
        |it, _| it.outputs[0].sealed[40] ^= 1,
        |it, _| it.outputs.push(it.outputs[0].clone()),
        |it, _| it.nullifiers.clear(),
        |_, it| it.new.balance += 1,
        |_, it| it.new.owner = it.old.owner,
        |_, it| it.new.owner = key(CLERK.1).public(),
    ];
    for change in changes {
        assert_eq!(forged(change), Err(KernelError::OtherContents));
    }
    assert!(forged(|_, it| it.ruled = None).is_err());
}

#[test]
fn only_the_named_key_signs_and_only_under_the_accounts_own_rules() {
    let mut shop = Shop::open();
    assert_eq!(
        shop.pay((OWNER.0, TILL.1), 1),
        Err(KernelError::NotSignedByOwner)
    );
    for actor in [
        Actor::Owner,
        Actor::Heir,
        Actor::Member { role: 9, key: 0 },
        Actor::Member { role: 0, key: 1 },
    ] {
        assert_eq!(shop.pay((actor, 1), 1), forbidden(NoPower));
    }
    let mut draft = shop.paying(TILL, 1);
    let rules = Arc::make_mut(ruled(&mut draft).rules.as_mut().unwrap());
    Arc::make_mut(&mut rules.policy).roles[1].power = Power::Pay;
    assert_eq!(
        shop.commit(draft, TILL.1),
        Err(KernelError::Mismatch("old commitment"))
    );

    let mut plain = Shop::plain();
    assert_eq!(
        plain.commit(plain.setting(OWNER, plain.policy()), 1),
        forbidden(NoPower)
    );
    assert_eq!(plain.pay((Actor::Owner, 1), 1), forbidden(NoPower));
}

#[test]
fn a_p256_key_signs() {
    let (mut shop, random) = (Shop::open(), SystemRandom::new());
    let [held, other] =
        [(); 2].map(|()| EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap());
    let public = SignerKey::p256(held.public_key().as_ref()).unwrap();
    assert_eq!(public.to_string().parse(), Ok(public));
    shop.commit(
        shop.setting(OWNER, Policy::of_one_key(&shop.own.address, public)),
        1,
    )
    .unwrap();
    let unsigned = shop
        .paying(OWNER, 5)
        .prepare(&shop.genesis, Vec::new())
        .unwrap();
    let outcomes = [held, other].map(|pair| {
        let signature = pair.sign(&random, &unsigned.intent.id().0).unwrap();
        shop.execute(
            &unsigned
                .clone()
                .signed(Signature(signature.as_ref().try_into().unwrap())),
        )
    });
    assert_eq!(outcomes, [Ok(()), Err(KernelError::NotSignedByOwner)]);
}

#[test]
fn the_record_alone_rebuilds_the_state_even_with_the_largest_policy() {
    let (shop, mut policy) = (Shop::open(), Shop::open().policy());
    policy.roles[0].keys = (1..=16).map(|it| key(it).public().into()).collect();
    policy.roles = vec![policy.roles[0].clone(); 16];
    policy
        .roles
        .iter_mut()
        .zip(0..)
        .for_each(|(role, number)| role.name = format!("{number:032}"));
    for draft in [shop.setting(OWNER, policy), shop.paying(OWNER, 7)] {
        let signed = shop.sign(draft, 1).unwrap();
        shop.execute(&signed).unwrap();
        let record = CheckedRecord::open(
            &SealingSecret::new(&shop.own.sealing_secret),
            &signed.intent,
        );
        let (state, _) = record.unwrap().apply(shop.rules.as_deref(), 2).unwrap();
        assert_eq!(state, signed.witness.new);
    }
}

#[test]
fn a_policy_that_would_lock_or_expose_the_account_is_refused() {
    type Change = fn(&mut Policy);
    let changes: [(Change, _); 9] = [
        (
            |it| it.roles.retain(|it| it.power != Power::Govern),
            PolicyError::NobodyGoverns,
        ),
        (
            |it| it.roles = vec![it.roles[0].clone(); 17],
            PolicyError::TooManyRoles,
        ),
        (|it| it.roles[1].name = "owner".into(), PolicyError::BadName),
        (
            |it| it.roles[3].keys[1] = it.roles[3].keys[0],
            PolicyError::BadKeys,
        ),
        (
            |it| it.roles[0].keys[0] = PublicKey([0; 32]).into(),
            PolicyError::BadKeys,
        ),
        (|it| it.roles[4].threshold = 0, PolicyError::BadThreshold),
        (|it| it.roles[0].threshold = 2, PolicyError::BadThreshold),
        (
            |it| it.roles[0].daily_transactions = Some(1),
            PolicyError::CountedGovernor,
        ),
        (|it| it.recovery_delay_ms = 0, PolicyError::NoDelay),
    ];
    let mut shop = Shop::open();
    for (change, why) in changes {
        let mut policy = shop.policy();
        change(&mut policy);
        assert_eq!(shop.commit(shop.setting(OWNER, policy), 1), Err(why.into()));
    }
}

fn reclaimable(note: Note, by: &crate::common::Person) -> Note {
    let (sender, from) = (by.address.account, Moment::Clock(0));
    Note {
        condition: tally_kernel::Condition::Reclaimable(Reclaim { sender, from }),
        ..note
    }
}

#[test]
fn each_power_ends_where_the_next_begins() {
    let mut shop = Shop::open();
    let sent = [reclaimable(shop.customer.note(5), &shop.own)];
    assert_eq!(
        shop.take(
            (
                Actor::Member {
                    role: GUARDIANS,
                    key: 0
                },
                16
            ),
            &[]
        ),
        forbidden(NoPower)
    );
    assert_eq!(shop.take(TILL, &sent), forbidden(NoPower));
    assert_eq!(shop.pay(TILL, 1), forbidden(NoRefund));
    shop.take(CLERK, &sent).unwrap();
    for (who, outcome) in [
        (TILL, forbidden(NoPower)),
        (CLERK, forbidden(NoPower)),
        (OWNER, Ok(())),
    ] {
        let mint = Draft {
            supply: Supply::Mint(1),
            ..shop.taking(who, &[])
        };
        assert_eq!(shop.commit(mint, who.1), outcome);
        assert_eq!(
            shop.commit(shop.setting(who, shop.policy()), who.1),
            outcome
        );
    }
    let mut diverted = shop.paying(CLERK, 1);
    diverted.outputs[0].0.return_address = Some(shop.customer.address);
    assert_eq!(
        shop.commit(diverted, CLERK.1),
        forbidden(AnothersReturnAddress)
    );
    assert_eq!(shop.pay(OWNER, 0), Err(KernelError::EmptyNote));
    assert_eq!(shop.pay(OWNER, 2000), Err(KernelError::Overdraft));
}

#[test]
fn daily_limits_start_again_only_when_a_day_has_really_passed() {
    let mut shop = Shop::open();
    shop.pay(CLERK, 60).unwrap();
    assert_eq!(shop.pay(CLERK, 41), forbidden(RoleAmount));
    shop.pay(CLERK, 40).unwrap();
    let turns = [(); 3].map(|()| shop.take(TILL, &[]));
    assert_eq!(turns, [Ok(()), Ok(()), forbidden(RoleTransactions)]);

    let on_day = |shop: &mut Shop, day, deadline| {
        let mut draft = Draft {
            deadline,
            ..shop.paying(CLERK, 1)
        };
        ruled(&mut draft).day = day;
        shop.commit(draft, CLERK.1)
    };
    assert_eq!(on_day(&mut shop, 1, DAY_MS), forbidden(WrongDay));
    assert_eq!(
        on_day(&mut Shop::open(), 0, DAY_MS + DAY_GRACE_MS),
        forbidden(WrongDay)
    );
    let after_a_leap = ChainTime::from(shop.now_ms).after_a_leap().into();
    assert_eq!(
        on_day(&mut Shop::open(), 0, after_a_leap),
        forbidden(WrongDay)
    );
    shop.now_ms = after_a_leap;
    assert_eq!(shop.pay(CLERK, 1), forbidden(RoleAmount));
    shop.now_ms = DAY_MS;
    shop.pay(CLERK, 100).unwrap();
    assert_eq!(on_day(&mut shop, 0, DAY_MS + 1), forbidden(WrongDay));
}

#[test]
fn an_approval_holds_for_one_subject_from_distinct_keys_until_its_expiry_and_is_stamped() {
    let mut shop = Shop::open();
    let payments = vec![Spending {
        to: shop.customer.address,
        amount: 500,
        memo: "tea",
    }];
    let subject = Subject::transaction(shop.policy().hash(), payments, Supply::Unchanged, None);
    let approved = |shop: &Shop, signers: &[(u8, u8)]| {
        let mut draft = shop.paying(DIRECTOR, 500);
        ruled(&mut draft).approval = Some(shop.approval(&subject, signers));
        draft
    };
    assert_eq!(shop.pay(DIRECTOR, 500), forbidden(NeedsApproval));
    assert_eq!(
        shop.commit(shop.setting(DIRECTOR, shop.policy()), 13),
        forbidden(NeedsApproval)
    );
    for signers in [&[][..], &[(0, 13)], &[(1, 13)], &[(7, 14)]] {
        assert_eq!(
            shop.commit(approved(&shop, signers), 13),
            forbidden(NeedsApproval)
        );
    }
    let changes: [fn(&mut Draft); 5] = [
        |it| it.outputs[0].0.amount += 1,
        |it| it.outputs[0].1.sealing_key.0[0] ^= 1,
        |it| it.supply = Supply::Redeem(1),
        |it| ruled(it).approval.as_mut().unwrap().proposal.era = 1,
        |it| ruled(it).policy = Some(Shop::plain().policy().into()),
    ];
    for change in changes {
        let mut draft = approved(&shop, &[(2, 15)]);
        change(&mut draft);
        assert_eq!(shop.commit(draft, 13), forbidden(NeedsApproval));
    }
    let mut late = approved(&shop, &[(2, 15)]);
    late.deadline += 1;
    assert_eq!(shop.commit(late, 13), forbidden(ApprovalExpired));

    let stamps = [(1, 14), (2, 15)].map(|signer| {
        shop.take(DIRECTOR, &[]).unwrap();
        let signed = shop.sign(approved(&shop, &[signer]), 13).unwrap();
        shop.execute(&signed).unwrap();
        Vec::from_iter(signed.intent.nullifiers())
    });
    assert!(stamps[0].len() == 1 && stamps[0] == stamps[1]);

    let other = Policy {
        recovery_delay_ms: 1,
        ..shop.policy()
    };
    shop.commit(shop.setting(OWNER, other), 1).unwrap();
    assert_eq!(
        shop.commit(approved(&shop, &[(2, 15)]), 13),
        forbidden(NeedsApproval)
    );
}

/// Under an anchor at which the note at `spent_position` is the only one that is spent.
pub fn refunding(shop: &Shop, sale: Note, spent_position: u64, amount: u64) -> Draft {
    let (mut draft, digest) = (
        shop.paying(TILL, amount),
        sale.nullifier(&shop.genesis, spent_position).digest,
    );
    draft.anchor.as_mut().unwrap().nullifier_root = era_leaf(&spent_leaf(&digest.0, 1));
    let in_era = SparseProof {
        siblings: Vec::new(),
        leaf: Some((digest.0, 1)),
    };
    let spent = NullifierProof {
        in_era,
        era_path: Vec::new(),
    };
    ruled(&mut draft).refunds.push(Refund {
        note: sale,
        position: 0,
        spent,
    });
    draft
}

#[test]
fn a_till_gives_back_only_what_the_account_has_surely_received_to_its_payer_once() {
    let mut shop = Shop::open();
    let sale = Note {
        return_address: Some(shop.customer.address),
        ..shop.own.note(30)
    };
    let refused = [
        (sale.clone(), 0, 31),
        (sale.clone(), 1, 30),
        (
            Note {
                return_address: Some(shop.own.address),
                ..sale.clone()
            },
            0,
            30,
        ),
        (
            Note {
                recipient: shop.customer.address.account,
                ..sale.clone()
            },
            0,
            30,
        ),
        (reclaimable(sale.clone(), &shop.customer), 0, 30),
    ];
    for (sale, spent, amount) in refused {
        assert_eq!(
            shop.commit(refunding(&shop, sale, spent, amount), TILL.1),
            forbidden(NoRefund)
        );
    }
    let mut twice = refunding(&shop, sale.clone(), 0, 30);
    twice.outputs.extend_from_within(..);
    ruled(&mut twice).refunds.extend_from_within(..);
    assert!(matches!(
        shop.commit(twice, TILL.1),
        Err(KernelError::Intent(_))
    ));

    let signed = shop
        .sign(refunding(&shop, sale.clone(), 0, 30), TILL.1)
        .unwrap();
    shop.execute(&signed).unwrap();
    assert!(
        signed
            .intent
            .nullifiers()
            .eq([sale.refund_stamp(&shop.genesis, 0)])
    );
}

/// The same payment as one that can be taken back, and as a hold.
fn with_conditions(shop: &Shop, draft: Draft) -> [Draft; 2] {
    let (note, to) = draft.outputs[0].clone();
    let hold = Note {
        return_address: Some(shop.own.address),
        condition: tally_kernel::Condition::Hold(tally_kernel::Hold {
            opens_ms: 1 << 39,
            expires_ms: 1 << 39,
            is_cancellable: false,
        }),
        ..note.clone()
    };
    [reclaimable(note, &shop.own), hold].map(|note| Draft {
        outputs: vec![(note, to)],
        ..draft.clone()
    })
}

#[test]
fn a_tills_refund_is_final() {
    let mut shop = Shop::open();
    let sale = Note {
        return_address: Some(shop.customer.address),
        ..shop.own.note(30)
    };
    for draft in with_conditions(&shop, refunding(&shop, sale, 0, 30)) {
        assert_eq!(shop.commit(draft, TILL.1), forbidden(NoRefund));
    }
}

#[test]
fn an_approved_payment_is_final() {
    let mut shop = Shop::open();
    let payments = vec![Spending {
        to: shop.customer.address,
        amount: 500,
        memo: "tea",
    }];
    let subject = Subject::transaction(shop.policy().hash(), payments, Supply::Unchanged, None);
    let mut approved = shop.paying(DIRECTOR, 500);
    ruled(&mut approved).approval = Some(shop.approval(&subject, &[(1, 14)]));
    for draft in with_conditions(&shop, approved.clone()) {
        assert_eq!(shop.commit(draft, 13), forbidden(ApprovedOnlyIfFinal));
    }
    shop.commit(approved, 13).unwrap();
}
