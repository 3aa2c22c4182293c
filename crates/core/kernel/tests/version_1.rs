//! The test vectors that release 0.1.0 published still read, and give the same hashes.

use serde_json::Value;
use tally_kernel::{Address, Note, SealingSecret};
use tally_proof::Verifier;
use tally_protocol::{Genesis, HeaderChecker, Keyring, Receipt, decode, encode, entries_hash};

#[test]
fn what_version_1_stored_reads_and_hashes_as_it_did() {
    let pinned: Value = serde_json::from_str(include_str!("version-1-vectors.json")).unwrap();
    let text = |path: &str| pinned.pointer(path).unwrap().as_str().unwrap();
    let bytes = |path: &str| hex::decode(text(path)).unwrap();
    let genesis: Genesis = serde_json::from_value(pinned["genesis"]["json"].clone()).unwrap();
    assert_eq!(genesis.network().to_string(), text("/genesis/network"));
    assert_eq!(encode(&genesis.header()), bytes("/genesis/header"));

    let address = Address::parse(&genesis.network(), text("/payer/address")).unwrap();
    assert_eq!(address.to_string(), text("/payer/address"));

    let note: Note = decode("note", &bytes("/made_note/bytes")).unwrap();
    assert_eq!(note.commitment().to_string(), text("/made_note/commitment"));
    assert_eq!(note.reclaim().unwrap().from.clock_ms(&genesis), 500 * 250);
    let secret = SealingSecret::new(&bytes("/secrets/payee_sealing").try_into().unwrap());
    let opened = Note::open(
        &secret,
        &note.recipient,
        &note.commitment(),
        &bytes("/made_note/sealed"),
    );
    assert_eq!(opened, Ok(note));

    let verifier = Verifier::new(genesis.clone());
    let [batch, directive] = ["/entries/batch", "/entries/directive"]
        .map(|path| verifier.verify_entry_bytes(bytes(path).into()).unwrap());
    let hash = entries_hash(&genesis.network(), [&*batch, &*directive]);
    assert_eq!(hash.to_string(), text("/entries/hash"));
    let id = batch.intents()[0].id();
    assert_eq!(id.to_string(), text("/statement/id"));

    let receipt: Receipt = decode("receipt", &bytes("/receipt/bytes")).unwrap();
    assert!(
        receipt
            .check(&HeaderChecker::new(Keyring::new(genesis)), id)
            .is_ok()
    );
}
