//! The decoders that we wrote take any bytes without a panic, and accept only canonical ones.

use bytes::Bytes;
use tally_fuzz::fuzz;
use tally_protocol::{
    AccountId, Batch, DecodeError, Entry, Hash, Intent, IntentFields, MAX_BATCH_BYTES, MAX_NOTES,
    MAX_SEALED_NOTE_BYTES, NetworkId, Nullifier, Output, PublicKey, Supply, Tag, max_record_bytes,
    testing::{TestNetwork, opening_fields, transaction, version_1_transaction},
};

const NETWORK: NetworkId = NetworkId([7; 32]);

fn fields(inputs: usize, outputs: usize) -> IntentFields {
    IntentFields {
        nullifiers: (0..inputs)
            .map(|era| Nullifier {
                era: era as u32,
                digest: Hash([2; 32]),
            })
            .collect(),
        outputs: vec![
            Output {
                commitment: Hash([3; 32]),
                tag: Tag([4; 8]),
                sealed: vec![5; 9]
            };
            outputs
        ],
        supply: Supply::Mint(6),
        record: vec![8; 5],
        ..opening_fields(AccountId([1; 32]))
    }
}

fn batch(intents: &[Intent]) -> Result<Bytes, DecodeError> {
    let reference = TestNetwork::default().genesis.header();
    let transactions: Vec<_> = intents
        .iter()
        .map(|it| transaction(it.clone(), &reference))
        .collect();
    let proved = transactions.iter().map(|it| (it, &PublicKey([9; 32])));
    Batch::encode(&NETWORK, &PublicKey([10; 32]), proved, |digest| {
        digest.0.to_vec()
    })
}

fn refusal(fields: IntentFields) -> String {
    fields.encode(&NETWORK).unwrap_err().to_string()
}

#[test]
fn the_largest_intent_round_trips_and_fits_a_batch() {
    let mut fields = fields(MAX_NOTES, MAX_NOTES);
    fields
        .outputs
        .iter_mut()
        .for_each(|output| output.sealed = vec![0; MAX_SEALED_NOTE_BYTES]);
    fields.record = vec![0; max_record_bytes(MAX_NOTES, MAX_NOTES)];
    let intent = fields.encode(&NETWORK).unwrap();
    assert_eq!(intent.to_fields(), fields);
    assert!(batch(std::slice::from_ref(&intent)).unwrap().len() <= MAX_BATCH_BYTES);
    assert!(matches!(
        batch(&vec![intent; 3]),
        Err(DecodeError::TooLarge { .. })
    ));
}

#[test]
fn each_refusal_names_its_cause() {
    assert!(refusal(fields(MAX_NOTES + 1, 0)).contains("notes consumed is 1025"));
    assert!(refusal(fields(0, MAX_NOTES + 1)).contains("notes made is 1025"));
    let padded = IntentFields {
        record: vec![0; 257],
        ..fields(0, 0)
    };
    assert!(refusal(padded).contains("the record's size is 257"));
    let mut repeated = fields(3, 0);
    repeated.nullifiers[2] = repeated.nullifiers[0];
    assert!(refusal(repeated).contains("the same note twice"));
    let bytes = fields(1, 1).encode(&NETWORK).unwrap().bytes().clone();
    assert_eq!(
        Intent::decode(&NetworkId([8; 32]), bytes),
        Err(DecodeError::WrongNetwork)
    );
}

#[test]
fn an_intent_that_decodes_encodes_to_the_same_bytes() {
    let sample = fields(2, 2).encode(&NETWORK).unwrap();
    fuzz(&[sample.bytes()], |bytes| {
        let same = |it: Intent| assert_eq!(it.to_fields().encode(&NETWORK), Ok(it));
        let intent = Intent::decode(&NETWORK, bytes.to_vec().into());
        intent.map(same).is_ok()
    });
}

#[test]
fn a_batch_digest_covers_every_byte_but_the_proof() {
    let intents = [fields(1, 0), fields(0, 2)].map(|fields| fields.encode(&NETWORK).unwrap());
    let original = Batch::decode(&NETWORK, batch(&intents).unwrap()).unwrap();
    let body = |it: &Batch| it.bytes().slice(..it.bytes().len() - it.proof().len());
    fuzz(&[original.bytes()], |bytes| {
        let Ok(Entry::Batch(batch)) = Entry::decode(&NETWORK, bytes.to_vec().into()) else {
            return false;
        };
        let same_body = body(&batch) == body(&original);
        assert_eq!(batch.digest() == original.digest(), same_body);
        (0..batch.intents().len())
            .for_each(|index| _ = (batch.prover_of(index), batch.window_of(index)));
        true
    });
}

#[test]
fn a_batch_gives_each_transactions_window_and_holds_one_version() {
    let genesis = TestNetwork::default().genesis.header();
    let old = version_1_transaction(&NETWORK, &fields(1, 1), &genesis, 7);
    let new = fields(1, 1).encode(&NETWORK).unwrap();
    let window = |intent: &Intent| {
        let bytes = batch(std::slice::from_ref(intent)).unwrap();
        Batch::decode(&NETWORK, bytes).unwrap().window_of(0)
    };
    assert_eq!(window(&old.intent), (old.reference, 7));
    assert_eq!(window(&new), (old.reference, 60));
    assert!(batch(&[new, old.intent]).is_err());
}
