use bytes::Bytes;
use tally_proof::{Batcher, Effort, Prover, Verifier, VerifyError};
use tally_protocol::{
    AccountId, Credential, Directive, Entry, Funding, Grant, Hash, Intent, IntentFields, Nullifier,
    Output, Reference, Supply, Tag, Transaction,
    testing::{TestNetwork, key, opening_fields, transaction},
};

fn made(network: &TestNetwork, account: u8) -> Transaction {
    let fields = IntentFields {
        supply: Supply::Mint(6),
        nullifiers: vec![Nullifier {
            era: 0,
            digest: Hash([2; 32]),
        }],
        outputs: vec![Output {
            commitment: Hash([3; 32]),
            tag: Tag([4; 8]),
            sealed: vec![5; 78],
        }],
        record: vec![8; 40],
        ..opening_fields(AccountId([account; 32]))
    };
    let intent = fields.encode(&network.genesis.network()).unwrap();
    transaction(intent, &network.genesis.header())
}

fn prover(network: &TestNetwork, grant: Grant) -> Prover {
    Prover::new(&network.genesis, key(20), network.certify(grant, &key(20)))
}

fn each_with_one_bit_changed(bytes: &Bytes) -> impl Iterator<Item = Bytes> {
    (0..bytes.len() * 8).map(|bit| {
        let mut changed = bytes.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        changed.into()
    })
}

#[test]
fn changing_any_bit_of_an_intent_or_its_proof_fails_the_proof() {
    let network = TestNetwork::default();
    let (sample, verifier) = (made(&network, 1), Verifier::new(network.genesis.clone()));
    let proof = prover(&network, Grant::Prover).prove(sample.id(), Effort::Work);
    assert!(verifier.verify(sample.clone(), &proof).is_ok());
    let decode = |bytes| Intent::decode(&network.genesis.network(), bytes).ok();
    let still_well_formed: Vec<_> = each_with_one_bit_changed(sample.intent.bytes())
        .filter_map(decode)
        .collect();
    assert!(still_well_formed.len() > sample.intent.bytes().len() * 7);
    for changed in still_well_formed {
        assert_eq!(
            verifier
                .verify(
                    Transaction {
                        intent: changed,
                        ..sample.clone()
                    },
                    &proof
                )
                .unwrap_err(),
            VerifyError::Forged
        );
    }
    for changed in each_with_one_bit_changed(&proof) {
        assert!(verifier.verify(sample.clone(), &changed).is_err());
    }
}

#[test]
fn a_bad_proof_costs_only_its_own_transaction() {
    let network = TestNetwork::default();
    let prover = prover(&network, Grant::Prover);
    let samples: Vec<_> = (0..200).map(|account| made(&network, account)).collect();
    let mut proofs: Vec<_> = samples
        .iter()
        .map(|s| prover.prove(s.id(), Effort::Timer))
        .collect();
    proofs.swap(7, 150);
    proofs[199].truncate(10);
    let results = Verifier::new(network.genesis)
        .verify_all(samples.into_iter().zip(proofs.iter().map(|p| &p[..])));
    assert_eq!(
        (0..200)
            .filter(|index| results[*index].is_err())
            .collect::<Vec<_>>(),
        [7, 150, 199]
    );
}

#[test]
fn a_key_proves_only_what_it_is_certified_for() {
    let network = TestNetwork::default();
    let (sample, verifier) = (made(&network, 1), Verifier::new(network.genesis.clone()));
    let verify = |prover: Prover| {
        verifier
            .verify(sample.clone(), &prover.prove(sample.id(), Effort::Work))
            .map(drop)
    };
    assert_eq!(
        verify(prover(&network, Grant::Device(AccountId([1; 32])))),
        Ok(())
    );
    assert_eq!(
        verify(prover(&network, Grant::Device(AccountId([2; 32])))),
        Err(VerifyError::WrongGrant)
    );
    assert_eq!(
        verify(prover(&network, Grant::Gateway)),
        Err(VerifyError::WrongGrant)
    );
    let self_issued = Credential::issue(
        &network.genesis.network(),
        &key(20),
        Grant::Prover,
        key(20).public(),
    );
    assert_eq!(
        verify(Prover::new(&network.genesis, key(20), self_issued)),
        Err(VerifyError::UnknownKey)
    );
}

#[test]
fn a_timer_proof_counts_only_where_genesis_allows_it() {
    let network = TestNetwork::new(
        3,
        |parameters| parameters.allow_timer_proofs = false,
        |_| Funding::NONE,
    );
    let sample = made(&network, 1);
    let proof = prover(&network, Grant::Prover).prove(sample.id(), Effort::Timer);
    assert_eq!(
        Verifier::new(network.genesis)
            .verify(sample, &proof)
            .unwrap_err(),
        VerifyError::TimerNotAllowed
    );
}

#[test]
fn a_batch_holds_only_as_a_certified_gateway_folded_it() {
    let network = TestNetwork::default();
    let (sample, verifier) = (made(&network, 1), Verifier::new(network.genesis.clone()));
    let proof = prover(&network, Grant::Prover).prove(sample.id(), Effort::Work);
    let proved = [verifier.verify(sample.clone(), &proof).unwrap()];
    let fold = |grant| {
        Batcher::new(&network.genesis, key(21), network.certify(grant, &key(21)))
            .fold(&proved)
            .unwrap()
    };
    let batch = fold(Grant::Gateway);
    assert_eq!(
        verifier
            .verify_entry_bytes(batch.clone())
            .unwrap()
            .intents(),
        [sample.intent]
    );
    assert_eq!(
        verifier.verify_entry_bytes(fold(Grant::Prover)),
        Err(VerifyError::WrongGrant)
    );
    for changed in each_with_one_bit_changed(&batch) {
        assert!(verifier.verify_entry_bytes(changed).is_err());
    }

    // Checked together, each entry has the verdict that it has alone.
    let time_ms = 0;
    let close = Entry::Close(tally_protocol::Close {
        time_ms,
        pace: None,
    })
    .to_bytes();
    let changed = each_with_one_bit_changed(&batch).step_by(37);
    let mixed = Vec::from_iter(changed.flat_map(|it| [batch.clone(), close.clone(), it]));
    let alone = (mixed.iter()).map(|it| verifier.verify_entry_bytes(it.clone()));
    assert!(alone.eq(verifier.verify_entries_bytes(mixed.clone())));
}

#[test]
fn only_the_authority_gives_directives() {
    let network = TestNetwork::default();
    let verifier = Verifier::new(network.genesis.clone());
    let signed_by = |key| {
        Entry::Directive(
            Directive::Revoke(network.issuer.public()).sign(&network.genesis.network(), key),
        )
    };
    assert!(
        verifier
            .verify_entry_bytes(signed_by(&network.authority).to_bytes())
            .is_ok()
    );
    assert_eq!(
        verifier.verify_entry(signed_by(&network.issuer)),
        Err(VerifyError::ForgedDirective)
    );
}

#[test]
fn a_proof_for_another_reference_or_deadline_is_refused() {
    let network = TestNetwork::default();
    let (sample, verifier) = (made(&network, 1), Verifier::new(network.genesis.clone()));
    let proof = prover(&network, Grant::Prover).prove(sample.id(), Effort::Work);
    let Transaction { intent, reference } = sample;
    let earlier = IntentFields {
        deadline: intent.deadline() - 1,
        ..intent.to_fields()
    };
    let changed = [
        (
            intent.clone(),
            Reference {
                height: 1,
                ..reference
            },
        ),
        (
            intent,
            Reference {
                hash: Hash::ZERO,
                ..reference
            },
        ),
        (
            earlier.encode(&network.genesis.network()).unwrap(),
            reference,
        ),
    ];
    for (intent, reference) in changed {
        let verified = verifier.verify(Transaction { intent, reference }, &proof);
        assert_eq!(verified.unwrap_err(), VerifyError::Forged);
    }
}
