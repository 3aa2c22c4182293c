mod common;

use common::{ANCHOR_CLOCK, Person, reference};
use tally_kernel::{
    AccountState, Address, AddressError, Draft, KernelError, MAX_MEMO_BYTES, Moment, Note, Reclaim,
    SealError, SealingSecret, SignedIntent, Witness,
};
use tally_protocol::{
    ChainTime, Genesis, Hash, Header, Intent, IntentFields, IntentId, MAX_SEALED_NOTE_BYTES,
    NetworkId, PublicKey, SigningKey, Supply, testing::TestNetwork,
};

fn cast() -> (Genesis, Person, Person) {
    let genesis = TestNetwork::default().genesis;
    let (ann, bo) = (Person::new(&genesis, 30), Person::new(&genesis, 31));
    (genesis, ann, bo)
}

fn execute(genesis: &Genesis, intent: &Intent, witness: &Witness) -> Result<(), KernelError> {
    let (reference, path) = reference(genesis, witness.anchor.as_ref());
    tally_kernel::execute(
        genesis,
        &genesis.first_charter(),
        &tally_protocol::Rulebook::FIRST,
        intent,
        witness,
        &reference,
        &path,
    )
    .map(drop)
}

fn run(genesis: &Genesis, draft: Draft, key: &SigningKey) -> Result<SignedIntent, KernelError> {
    let transaction = draft.sign(genesis, key, Vec::new())?;
    execute(genesis, &transaction.intent, &transaction.witness)?;
    Ok(transaction)
}

/// What a dishonest owner can do: change anything, and sign the result.
fn cheat(
    genesis: &Genesis,
    honest: &SignedIntent,
    key: &SigningKey,
    change: impl FnOnce(&mut IntentFields, &mut Witness),
) -> KernelError {
    let (mut fields, mut witness) = (honest.intent.to_fields(), honest.witness.clone());
    change(&mut fields, &mut witness);
    let intent = fields.encode(&genesis.network()).unwrap();
    witness.signature = key.sign(&intent.id().into());
    execute(genesis, &intent, &witness).unwrap_err()
}

fn payment(genesis: &Genesis, from: &Person, to: &Person) -> SignedIntent {
    let draft = Draft {
        outputs: vec![(to.note(30), to.address)],
        ..from.draft(genesis, 100, &[from.note(7)])
    };
    run(genesis, draft, &from.key).unwrap()
}

#[test]
fn a_payment_moves_value_into_a_note_that_only_its_recipient_opens() {
    let (genesis, ann, bo) = cast();
    let SignedIntent { intent, witness } = payment(&genesis, &ann, &bo);
    assert_eq!(witness.new.balance, 77);
    let output = intent.outputs().next().unwrap();
    let open = |who: &Person, commitment| {
        Note::open(
            &SealingSecret::new(&who.sealing_secret),
            &who.address.account,
            commitment,
            output.sealed,
        )
    };
    assert_eq!(open(&bo, &output.commitment), Ok(bo.note(30)));
    assert_eq!(open(&ann, &output.commitment), Err(SealError::Unreadable));
    assert_eq!(open(&bo, &Hash::ZERO), Err(SealError::Unreadable));
}

#[test]
fn an_owner_cannot_make_value_or_misstate_anything() {
    let (genesis, ann, bo) = cast();
    let honest = payment(&genesis, &ann, &bo);
    let cheat = |change: &dyn Fn(&mut IntentFields, &mut Witness)| {
        cheat(&genesis, &honest, &ann.key, change)
    };
    let richer = cheat(&|fields, witness| {
        witness.new.balance += 1;
        fields.new_commitment = witness.new.commitment(&fields.account);
    });
    assert_eq!(richer, KernelError::NotConserved);
    assert_eq!(
        cheat(&|_, witness| witness.old.balance += 1),
        KernelError::Mismatch("old commitment")
    );
    assert_eq!(
        cheat(&|_, witness| witness.new.balance += 1),
        KernelError::Mismatch("new commitment")
    );
    assert_eq!(
        cheat(&|fields, _| fields.nonce += 1),
        KernelError::Mismatch("nonce")
    );
    assert_eq!(
        cheat(&|fields, _| fields.nullifiers.clear()),
        KernelError::Mismatch("nullifiers")
    );
    assert_eq!(
        cheat(&|fields, _| fields.nullifiers[0].era += 1),
        KernelError::Mismatch("nullifiers")
    );
    assert_eq!(
        cheat(&|_, witness| witness.outputs[0].note.amount = 1),
        KernelError::Mismatch("output notes")
    );
    assert_eq!(
        cheat(&|_, witness| witness.anchor = None),
        KernelError::Mismatch("nullifiers")
    );
    assert_eq!(
        cheat(&|fields, _| fields.supply = Supply::Mint(1)),
        KernelError::NotIssuer
    );
    assert!(matches!(
        cheat(&|_, witness| witness.inputs[0].note.amount += 1),
        KernelError::NotInChain(_)
    ));
    assert!(matches!(
        cheat(&|_, witness| witness.inputs[0].path.index += 1),
        KernelError::NotInChain(_)
    ));
    assert!(matches!(
        cheat(&|_, witness| witness.blocks[0].header.first_position += 1),
        KernelError::NotInChain(_)
    ));
}

#[test]
fn a_prover_cannot_redirect_money_or_move_the_deadline() {
    let (genesis, ann, bo) = cast();
    let SignedIntent { intent, witness } = payment(&genesis, &ann, &bo);
    let changes: [fn(&mut IntentFields); 3] = [
        |f| f.deadline += 1,
        |f| f.outputs[0].tag.0[0] ^= 1,
        |f| f.outputs[0].sealed[0] ^= 1,
    ];
    for change in changes {
        let mut fields = intent.to_fields();
        change(&mut fields);
        let changed = fields.encode(&genesis.network()).unwrap();
        assert_eq!(
            execute(&genesis, &changed, &witness).unwrap_err(),
            KernelError::NotSignedByOwner
        );
    }
}

#[test]
fn among_many_a_bad_signature_or_a_broken_rule_fails_alone() {
    let (genesis, ann, bo) = cast();
    let honest = payment(&genesis, &ann, &bo);
    let (mut unsigned, mut richer) = (honest.witness.clone(), honest.witness.clone());
    unsigned.signature = bo.key.sign(&honest.intent.id().into());
    richer.new.balance += 1;
    let (reference, path) = reference(&genesis, honest.witness.anchor.as_ref());
    for odd in [&honest.witness, &unsigned, &richer] {
        let witnesses = [&honest.witness, odd, &honest.witness];
        let all = witnesses.map(|witness| (&honest.intent, witness, &reference, &path[..]));
        let together = tally_kernel::execute_all(
            &genesis,
            &genesis.first_charter(),
            &tally_protocol::Rulebook::FIRST,
            &all,
        )
        .into_iter();
        let together: Vec<_> = together.map(|result| result.map(drop)).collect();
        let alone = execute(&genesis, &honest.intent, odd);
        assert_eq!(alone.is_ok(), std::ptr::eq(odd, &honest.witness));
        assert_eq!(together, [Ok(()), alone, Ok(())]);
    }
}

#[test]
fn two_equal_notes_are_both_spendable_and_one_note_only_once() {
    let (genesis, ann, _) = cast();
    let mut draft = ann.draft(&genesis, 0, &[ann.note(7), ann.note(7)]);
    let both = run(&genesis, draft.clone(), &ann.key).unwrap();
    assert_eq!(both.witness.new.balance, 14);
    assert_eq!(
        both.intent
            .nullifiers()
            .map(|nullifier| nullifier.era)
            .collect::<Vec<_>>(),
        [0, 1]
    );
    draft.inputs[1] = draft.inputs[0].clone();
    assert!(
        run(&genesis, draft, &ann.key)
            .unwrap_err()
            .to_string()
            .contains("the same note twice")
    );
}

#[test]
fn a_sender_reclaims_from_its_moment_on_and_races_for_the_same_nullifier() {
    let (genesis, ann, bo) = cast();
    let reclaimable = |from| Note {
        condition: tally_kernel::Condition::Reclaimable(Reclaim {
            sender: ann.address.account,
            from,
        }),
        ..bo.note(9)
    };
    let consume = |who: &Person, note| run(&genesis, who.draft(&genesis, 1, &[note]), &who.key);
    assert_eq!(consume(&ann, bo.note(9)), Err(KernelError::AnothersNote));
    let now = ANCHOR_CLOCK + 250;
    let moments = [
        [now, now + 1].map(Moment::Clock),
        [now / 250, now / 250 + 1].map(Moment::Height),
    ];
    for [reached, to_come] in moments {
        assert_eq!(
            consume(&ann, reclaimable(to_come)),
            Err(KernelError::AnothersNote)
        );
        let [reclaim, claim] =
            [&ann, &bo].map(|who| consume(who, reclaimable(reached)).unwrap().intent);
        assert!(reclaim.nullifiers().eq(claim.nullifiers()));
    }
}

#[test]
fn no_number_of_leaps_ends_a_reclaim_window() {
    let (genesis, ann, bo) = cast();
    let from = ANCHOR_CLOCK + 10_000;
    let note = Note {
        condition: tally_kernel::Condition::Reclaimable(Reclaim {
            sender: ann.address.account,
            from: Moment::Clock(from),
        }),
        ..bo.note(9)
    };
    let SignedIntent { intent, witness } = (ann.draft(&genesis, 1, &[note]))
        .sign(&genesis, &ann.key, Vec::new())
        .unwrap();
    let (header, path) = reference(&genesis, witness.anchor.as_ref());
    for leaps in [0, 1, 7] {
        let reclaim_at = |measured_ms| {
            let clock_ms = ChainTime::from(measured_ms).with_least_leaps(leaps).into();
            let reference = Header {
                clock_ms,
                ..header.clone()
            };
            tally_kernel::execute(
                &genesis,
                &genesis.first_charter(),
                &tally_protocol::Rulebook::FIRST,
                &intent,
                &witness,
                &reference,
                &path,
            )
            .map(drop)
        };
        assert_eq!(reclaim_at(from - 1), Err(KernelError::AnothersNote));
        assert_eq!(reclaim_at(from), Ok(()));
    }
}

#[test]
fn notes_under_an_anchor_of_another_chain_cannot_be_consumed() {
    let (genesis, ann, bo) = cast();
    let SignedIntent { intent, witness } = payment(&genesis, &ann, &bo);
    let (other_chain, path) = reference(&genesis, None);
    let executed = tally_kernel::execute(
        &genesis,
        &genesis.first_charter(),
        &tally_protocol::Rulebook::FIRST,
        &intent,
        &witness,
        &other_chain,
        &path,
    );
    assert!(matches!(executed, Err(KernelError::NotInChain(_))));
}

#[test]
fn a_note_goes_only_to_a_mailbox_of_its_own_recipient() {
    let (genesis, ann, bo) = cast();
    let to_self = payment(&genesis, &ann, &ann);
    for tag in [bo.address.mailbox(), bo.address.tag] {
        let error = cheat(&genesis, &to_self, &ann.key, |fields, witness| {
            fields.outputs[0].tag = tag;
            witness.outputs[0].address_tag = bo.address.tag;
        });
        assert_eq!(error, KernelError::Mismatch("mailboxes"));
    }
}

#[test]
fn no_account_is_handed_to_a_key_under_which_anyone_can_sign() {
    let (genesis, ann, _) = cast();
    let rotation = Draft {
        new_owner: PublicKey([0; 32]),
        ..ann.draft(&genesis, 5, &[])
    };
    assert_eq!(
        run(&genesis, rotation, &ann.key),
        Err(KernelError::UnsoundKey)
    );
}

#[test]
fn only_the_first_owner_key_opens_an_account_and_only_with_a_note() {
    let (genesis, ann, bo) = cast();
    let stolen = Draft {
        old: AccountState::unopened(bo.key.public()),
        new_owner: bo.key.public(),
        ..ann.draft(&genesis, 0, &[ann.note(7)])
    };
    assert_eq!(
        run(&genesis, stolen, &bo.key),
        Err(KernelError::NotSignedByOwner)
    );
    assert_eq!(
        run(&genesis, ann.draft(&genesis, 0, &[]), &ann.key),
        Err(KernelError::OpensWithNothing)
    );
}

#[test]
fn after_a_rotation_only_the_new_key_signs() {
    let (genesis, ann, bo) = cast();
    let rotation = Draft {
        new_owner: bo.key.public(),
        ..ann.draft(&genesis, 5, &[])
    };
    let SignedIntent {
        intent,
        mut witness,
    } = rotation.sign(&genesis, &ann.key, Vec::new()).unwrap();
    witness.countersignature = Some(bo.key.sign(&intent.id().into()));
    execute(&genesis, &intent, &witness).unwrap();
    let old = witness.new;
    let next = run(
        &genesis,
        Draft {
            old,
            new_owner: old.owner,
            ..ann.draft(&genesis, 5, &[])
        },
        &bo.key,
    )
    .unwrap();
    assert_eq!(
        cheat(&genesis, &next, &ann.key, |_, _| {}),
        KernelError::NotSignedByOwner
    );
}

#[test]
fn amounts_and_memos_stay_in_range() {
    let (genesis, ann, bo) = cast();
    let pay = |note: Note| {
        run(
            &genesis,
            Draft {
                outputs: vec![(note, bo.address)],
                ..ann.draft(&genesis, 10, &[])
            },
            &ann.key,
        )
    };
    assert_eq!(pay(bo.note(11)), Err(KernelError::Overdraft));
    assert_eq!(pay(bo.note(0)), Err(KernelError::EmptyNote));
    assert_eq!(
        pay(Note {
            memo: "x".repeat(MAX_MEMO_BYTES + 1),
            ..bo.note(1)
        }),
        Err(KernelError::MemoTooLong)
    );
    let reclaim = Some(Reclaim {
        sender: ann.address.account,
        from: Moment::Clock(9),
    });
    let fullest = Note {
        memo: "x".repeat(MAX_MEMO_BYTES),
        return_address: Some(ann.address),
        condition: reclaim.into(),
        ..bo.note(10)
    };
    assert!(
        pay(fullest)
            .unwrap()
            .intent
            .outputs()
            .all(|output| output.sealed.len() <= MAX_SEALED_NOTE_BYTES)
    );
    assert_eq!(
        run(
            &genesis,
            ann.draft(&genesis, u64::MAX, &[ann.note(1)]),
            &ann.key
        ),
        Err(KernelError::Overflow)
    );
}

#[test]
fn the_issuer_opens_by_minting_and_redeems_only_what_it_holds() {
    let (genesis, ..) = cast();
    let issuer = Person::new(&genesis, 2);
    let change = |balance, supply| {
        run(
            &genesis,
            Draft {
                supply,
                ..issuer.draft(&genesis, balance, &[])
            },
            &issuer.key,
        )
    };
    assert_eq!(change(0, Supply::Mint(50)).unwrap().witness.new.balance, 50);
    assert_eq!(
        change(50, Supply::Redeem(20)).unwrap().witness.new.balance,
        30
    );
    assert_eq!(change(50, Supply::Redeem(51)), Err(KernelError::Overdraft));
}

#[test]
fn a_sealed_witness_opens_only_for_its_own_job() {
    let (genesis, ann, bo) = cast();
    let SignedIntent { intent, witness } = payment(&genesis, &ann, &bo);
    let (sealed, pool) = (
        witness.seal(&genesis.first_charter(), intent.id()).unwrap(),
        SealingSecret::new(&TestNetwork::POOL_SECRET),
    );
    assert_eq!(Witness::open(&pool, intent.id(), &sealed), Ok(witness));
    assert_eq!(
        Witness::open(&pool, IntentId([0; 32]), &sealed),
        Err(SealError::Unreadable)
    );
}

#[test]
fn an_address_survives_typing_and_a_mistyped_one_is_named() {
    let (genesis, ann, _) = cast();
    let (text, parse) = (ann.address.to_string(), |text: &str| {
        Address::parse(&genesis.network(), text)
    });
    assert_eq!(parse(&format!(" T{}\r\n", &text[1..])), Ok(ann.address));
    for at in "tally1".len()..text.len() {
        let wrong = if &text[at..=at] == "q" { "p" } else { "q" };
        assert_eq!(
            parse(&format!("{}{wrong}{}", &text[..at], &text[at + 1..])),
            Err(AddressError::Mistyped)
        );
    }
    assert_eq!(parse("ann@example.com"), Err(AddressError::NotAnAddress));
    assert_eq!(
        Address::parse(&NetworkId([0; 32]), &text),
        Err(AddressError::WrongNetwork)
    );
}
