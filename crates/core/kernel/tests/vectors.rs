//! Pins every hashed and signed format to `docs/vectors.json`.

mod common;

use common::{FIRST_POSITION, Person, reference};
use serde_json::{Value, json};
use tally_kernel::{
    Condition, Draft, Hold, Moment, Note, Reclaim, SealingSecret, SignedIntent, Witness, execute,
};
use tally_proof::{Batcher, Effort, Prover, Verifier};
use tally_protocol::{
    AccountLeaf, Close, Directive, Entry, Grant, Hash, Header, ListTree, Pace, Receipt, encode,
    entries_hash, era_leaf,
    sparse::{Value as _, subtree_root},
    spent_leaf,
    testing::{TestNetwork, key},
};

const PINNED: &str = include_str!("../../../../docs/vectors.json");

fn bytes(value: &impl borsh::BorshSerialize) -> String {
    hex::encode(encode(value))
}

#[test]
fn the_formats_match_the_published_vectors() {
    let pinned: Value = serde_json::from_str(PINNED).unwrap();
    // A witness is sealed with a random key, so those bytes are an input, and must open.
    let sealed = |value: &Value| value.as_str().map(|text| hex::decode(text).unwrap());
    let test = TestNetwork::default();
    let (genesis, network) = (&test.genesis, test.genesis.network());
    let (payer, payee) = (Person::new(genesis, 30), Person::new(genesis, 31));
    let account = payer.address.account;

    let consumed = payer.note(7);
    let reclaim = Some(Reclaim {
        sender: account,
        from: Moment::Clock(500_000),
    });
    let made = Note {
        return_address: Some(payer.address),
        condition: reclaim.into(),
        ..payee.note(30)
    };
    let draft = Draft {
        outputs: vec![(made.clone(), payee.address)],
        ..payer.draft(
            genesis,
            100,
            &[consumed.clone(), payer.note(8), payer.note(9)],
        )
    };
    let SignedIntent { intent, witness } =
        draft.sign(genesis, &payer.key, b"record".to_vec()).unwrap();
    let sealed_note = intent.outputs().next().unwrap().sealed;
    let payee_secret = SealingSecret::new(&payee.sealing_secret);
    assert_eq!(
        Note::open(
            &payee_secret,
            &made.recipient,
            &made.commitment(),
            sealed_note
        ),
        Ok(made.clone())
    );
    let id = intent.id();
    let sealed_witness = sealed(&pinned["witness"]["sealed"])
        .unwrap_or(witness.seal(&genesis.first_charter(), id).unwrap().into());
    assert_eq!(
        Witness::open(
            &SealingSecret::new(&TestNetwork::POOL_SECRET),
            id,
            &sealed_witness
        ),
        Ok(witness.clone())
    );

    let prover = Prover::new(genesis, key(20), test.certify(Grant::Prover, &key(20)));
    let (reference, anchor_path) = reference(genesis, witness.anchor.as_ref());
    let executed = execute(
        genesis,
        &genesis.first_charter(),
        &tally_protocol::Rulebook::FIRST,
        &intent,
        &witness,
        &reference,
        &anchor_path,
    )
    .unwrap();
    let (transaction, proof) = (
        executed.transaction(),
        executed.prove(&prover, Effort::Work),
    );
    let proved = Verifier::new(genesis.clone())
        .verify(transaction.clone(), &proof)
        .unwrap();
    let pace = Some(Pace {
        elapsed_ms: 126,
        interval_ms: 125,
    });
    let close = Entry::Close(Close {
        time_ms: 1_800_000_001_000,
        pace,
    });
    let batcher = Batcher::new(genesis, key(21), test.certify(Grant::Gateway, &key(21)));
    let batch = Entry::decode(&network, batcher.fold(&[proved]).unwrap()).unwrap();
    let mut charter = genesis.first_charter();
    let mut members = charter.replicas.clone();
    (charter.serial, members[2].key) = (2, charter.add_key(key(23).public()).unwrap());
    charter.set_replicas(members);
    charter.end_broken_sets(7);
    charter.retire("replica-2".to_owned());
    let charter = Directive::Charter(charter.into()).sign(&network, &test.authority);
    let directive =
        Entry::Directive(Directive::Revoke(key(22).public()).sign(&network, &test.authority));

    let ids = ListTree::new(vec![Hash([1; 32]), Hash([2; 32]), id.into()]);
    let header = Header {
        height: 4,
        transaction_count: 3,
        transaction_root: ids.root(),
        ..genesis.header()
    };
    let leaf = AccountLeaf {
        commitment: intent.new_commitment(),
        nonce: 1,
        height: 4,
    };
    let spent = [[0x20; 32], [0x30; 32], [0xc0; 32]].map(|digest| (digest, spent_leaf(&digest, 3)));
    let hold = Note {
        return_address: Some(payer.address),
        condition: Condition::Hold(Hold {
            opens_ms: 500,
            expires_ms: 600_000,
            is_cancellable: false,
        }),
        ..payee.note(50)
    };
    let (change, to) = hold.change(FIRST_POSITION, 13).unwrap();
    let capture = Draft {
        outputs: vec![(change.clone(), to)],
        ..payee.draft(genesis, 0, std::slice::from_ref(&hold))
    };
    let capture = capture.sign(genesis, &payee.key, Vec::new()).unwrap();
    let seed = |byte: u8| hex::encode([byte; 32]);

    let computed = json!({
        "secrets": {
            "authority": seed(1), "issuer": seed(2), "pool": hex::encode(TestNetwork::POOL_SECRET),
            "replicas": [seed(10), seed(11), seed(12)], "prover": seed(20), "gateway": seed(21),
            "payer": seed(30), "payee": seed(31), "payee_sealing": hex::encode(payee.sealing_secret),
        },
        "genesis": {
            "json": genesis, "network": network,
            "header": bytes(&genesis.header()), "header_hash": genesis.header().hash(),
        },
        "payer": {
            "owner": payer.key.public(), "account": account,
            "address": payer.address, "address_bytes": bytes(&payer.address),
            "old_state": bytes(&witness.old), "old_commitment": intent.old_commitment(),
            "new_state": bytes(&witness.new), "new_commitment": intent.new_commitment(),
        },
        "consumed_note": {
            "bytes": bytes(&consumed), "commitment": consumed.commitment(), "position": FIRST_POSITION,
            "nullifier": bytes(&consumed.nullifier(genesis, FIRST_POSITION)),
        },
        "made_note": { "bytes": bytes(&made), "commitment": made.commitment(), "sealed": hex::encode(sealed_note), "address": payee.address, "mailbox": payee.address.mailbox() },
        "hold": {
            "bytes": bytes(&hold), "position": FIRST_POSITION, "taken": 37, "change": bytes(&change),
            "capture_intent": hex::encode(capture.intent.bytes()), "capture_witness": bytes(&capture.witness),
        },
        "transaction": { "reference_header": bytes(&reference), "anchor_path": anchor_path, "reference": bytes(&transaction.reference), "id": transaction.id() },
        "intent": { "bytes": hex::encode(intent.bytes()), "id": id },
        "witness": { "bytes": bytes(&witness), "sealed": hex::encode(sealed_witness) },
        "charter": bytes(&charter.to_charter().unwrap()),
        "proof": hex::encode(proof),
        "entries": {
            "batch": hex::encode(batch.to_bytes()), "directive": hex::encode(directive.to_bytes()),
            "close": hex::encode(close.to_bytes()),
            "hash": entries_hash(&network, [&batch, &directive]),
        },
        "receipt": {
            "leaves": ids.leaves(), "root": ids.root(), "header_hash": header.hash(),
            "bytes": bytes(&Receipt { block: test.sign(header), index: 2, path: ids.path(2) }),
        },
        "account_leaf": { "key": account, "value": bytes(&leaf), "hash": leaf.leaf_hash(&account.0) },
        "nullifier_tree": {
            "digests": spent.map(|(digest, _)| hex::encode(digest)), "spent_at": 3,
            "root": subtree_root(&spent, 0), "era_leaf": era_leaf(&subtree_root(&spent, 0)),
        },
    });
    assert!(computed == pinned, "the formats now give:\n{computed:#}\n");
}
