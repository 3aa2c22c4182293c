use tally_protocol::{
    Attestation, Funding, Hash, Header, HeaderChecker, HeaderError, IntentId, Keyring, ListTree,
    Receipt, ReceiptError, SignedHeader, encode,
    testing::{TestNetwork, key},
};

fn block(network: &TestNetwork) -> (ListTree, SignedHeader) {
    let tree = ListTree::new((1..=5).map(|id| Hash([id; 32])).collect());
    let header = Header {
        height: 1,
        transaction_count: 5,
        transaction_root: tree.root(),
        ..network.genesis.header()
    };
    (tree, network.sign(header))
}

#[test]
fn a_block_proof_needs_a_majority_of_distinct_replicas() {
    let network = TestNetwork::new(5, |_| {}, |_| Funding::NONE);
    let (_, signed) = block(&network);
    let [a, b, c] = signed.attestations[..] else {
        panic!("a majority of 5 is 3")
    };
    let stranger = Attestation::new(2, &key(99), &signed.header.hash());
    let check = |attestations: &[Attestation]| {
        SignedHeader {
            attestations: attestations.to_vec(),
            ..signed.clone()
        }
        .check(&network.keyring())
        .map(drop)
    };
    assert_eq!(check(&[a, b, c]), Ok(()));
    for short in [
        &[a, b][..],
        &[a, b, b],
        &[a, b, stranger],
        &[a, b, Attestation { replica: 5, ..c }],
    ] {
        assert_eq!(check(short), Err(HeaderError::NotAttested(1)));
    }
    assert_eq!(
        signed.check(&TestNetwork::default().keyring()),
        Err(HeaderError::WrongNetwork)
    );
}

#[test]
fn only_the_real_genesis_header_passes_without_attestations() {
    let genesis = TestNetwork::default().genesis;
    let check = |header| {
        SignedHeader {
            header,
            attestations: Vec::new(),
        }
        .check(&Keyring::new(genesis.clone()))
        .is_ok()
    };
    assert!(check(genesis.header()));
    assert!(!check(Header {
        supply: 1,
        ..genesis.header()
    }));
}

#[test]
fn swapped_receipts_are_both_refused() {
    let network = TestNetwork::default();
    let (tree, block) = block(&network);
    let headers = HeaderChecker::new(network.keyring());
    let receipt = |index: u32| Receipt {
        block: block.clone(),
        index,
        path: tree.path(index as usize),
    };
    assert!(receipt(0).check(&headers, IntentId([1; 32])).is_ok());
    assert_eq!(
        receipt(0).check(&headers, IntentId([2; 32])),
        Err(ReceiptError::OtherTransaction)
    );
    assert_eq!(
        receipt(1).check(&headers, IntentId([1; 32])),
        Err(ReceiptError::OtherTransaction)
    );
    assert_eq!(
        Receipt::encode_with(&encode(&block), 3, &tree.path(3)),
        encode(&receipt(3))
    );
}

#[test]
fn a_kept_receipt_holds_attestations_that_were_checked() {
    let network = TestNetwork::default();
    let (tree, block) = block(&network);
    let headers = HeaderChecker::new(network.keyring());
    headers.check(block.clone()).unwrap();
    let stripped = SignedHeader {
        attestations: Vec::new(),
        ..block.clone()
    };
    let checked = Receipt {
        block: stripped,
        index: 0,
        path: tree.path(0),
    }
    .check(&headers, IntentId([1; 32]));
    assert_eq!(checked.unwrap().to_receipt().block, block);
}
