//! Each input is decoded and then checked, as its receiver would.

use tally_fuzz::fuzz;
use tally_kernel::{Note, SealingSecret, Witness, execute};
use tally_proof::Verifier;
use tally_protocol::testing::key;
use tally_protocol::{
    AccountProof, Close, Directive, Entry, HeaderChecker, NullifierProof, Receipt, decode, encode,
};

use crate::chain::{CLOSE, Chain, SEALING_SECRET};

#[test]
fn no_other_bytes_pass_as_a_transactions_proof() {
    let chain = Chain::new();
    let (verifier, transaction) = (Verifier::new(chain.genesis().clone()), chain.bound());
    fuzz(&[&chain.proof], |bytes| {
        let holds = verifier.verify(transaction.clone(), bytes).is_ok();
        assert_eq!(holds, bytes == chain.proof);
        holds
    });
}

#[test]
fn no_other_bytes_pass_as_a_batch_or_a_directive() {
    let chain = Chain::new();
    let (id, verifier) = (
        chain.genesis().network(),
        Verifier::new(chain.genesis().clone()),
    );
    let signed = |it: Directive| Entry::Directive(it.sign(&id, &chain.network.authority));
    let entries = [
        chain.batch.clone(),
        signed(Directive::Revoke(key(6).public())),
        signed(Directive::Upgrade {
            version: 2,
            height: 9,
        }),
        Entry::Close(CLOSE),
        Entry::Close(Close {
            pace: None,
            ..CLOSE
        }),
    ];
    fuzz(&entries.each_ref().map(Entry::to_bytes), |bytes| {
        let Ok(entry) = verifier.verify_entry_bytes(bytes.to_vec().into()) else {
            return false;
        };
        assert_eq!(entry.to_bytes(), bytes);
        assert!(matches!(*entry, Entry::Close(_)) || entries.contains(&entry));
        true
    });
}

#[test]
fn a_receipt_that_holds_names_the_true_block_and_place() {
    let chain = Chain::new();
    let (headers, id) = (
        HeaderChecker::new(chain.keyring()),
        chain.transaction.intent.id(),
    );
    fuzz(&[encode(&chain.receipt)], |bytes| {
        let receipt = decode::<Receipt>("receipt", bytes).ok();
        let checked = receipt.and_then(|receipt| receipt.check(&headers, id).ok());
        let checked = checked.inspect(|it| assert_eq!(it.to_receipt(), chain.receipt));
        checked.is_some()
    });
}

#[test]
fn a_proof_about_an_account_or_a_nullifier_never_gives_another_answer() {
    let chain = Chain::new();
    let (genesis, view) = (chain.genesis(), &chain.view);
    for account in [chain.keyring().issuer_account(), chain.address.account] {
        fuzz(&[encode(&view.account_proof(&account))], |bytes| {
            let proof = decode::<AccountProof>("proof", bytes).ok();
            let leaf = proof.and_then(|proof| proof.check(view.header(), &account).ok());
            let leaf = leaf.inspect(|leaf| assert_eq!(*leaf, view.account(&account)));
            leaf.is_some()
        });
    }
    let Witness { outputs, .. } = &chain.transaction.witness;
    let spent = chain.transaction.intent.nullifiers().next().unwrap();
    for (nullifier, spent_at) in [
        (spent, Some(2)),
        (outputs[0].note.nullifier(genesis, 3), None),
    ] {
        let sample = encode(&view.nullifier_proof(&nullifier).unwrap());
        fuzz(&[sample], |bytes| {
            let proof = decode::<NullifierProof>("proof", bytes).ok();
            let answer = proof.and_then(|it| it.check(genesis, view.header(), &nullifier).ok());
            answer.inspect(|it| assert_eq!(*it, spent_at)).is_some()
        });
    }
}

#[test]
fn the_kernel_accepts_no_other_witness() {
    let chain = Chain::new();
    let (intent, sample) = (&chain.transaction.intent, &chain.transaction.witness);
    fuzz(&[encode(sample)], |bytes| {
        let witness = decode::<Witness>("witness", bytes).ok();
        let accepted = witness.filter(|it| {
            execute(
                chain.genesis(),
                &chain.genesis().first_charter(),
                &tally_protocol::Rulebook::FIRST,
                intent,
                it,
                &chain.reference,
                &[],
            )
            .is_ok()
        });
        accepted.inspect(|it| assert_eq!(it, sample)).is_some()
    });
}

#[test]
fn no_other_bytes_open_as_a_sealed_note() {
    let chain = Chain::new();
    let output = chain.transaction.intent.outputs().next().unwrap();
    let (secret, recipient) = (SealingSecret::new(&SEALING_SECRET), chain.address.account);
    fuzz(&[output.sealed], |bytes| {
        let opens = Note::open(&secret, &recipient, &output.commitment, bytes).is_ok();
        assert_eq!(opens, bytes == output.sealed);
        opens
    });
}
