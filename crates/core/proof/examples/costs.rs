//! Prints what signing and verifying one proof cost, by batch size and share of forgeries.

use std::time::Instant;

use tally_proof::{Effort, Prover, Verifier};
use tally_protocol::{
    AccountId, Grant, Namespace,
    testing::{TestNetwork, key, opening_fields, transaction},
};

const PROOFS: usize = 16_384;

fn micros_each(work: impl FnOnce()) -> f64 {
    let start = Instant::now();
    work();
    start.elapsed().as_secs_f64() * 1e6 / PROOFS as f64
}

fn main() {
    let network = TestNetwork::default();
    let genesis = &network.genesis;
    let nth = |index: u64| {
        let account = AccountId(Namespace::AccountId.hash(&index).0);
        let intent = opening_fields(account).encode(&genesis.network());
        transaction(intent.expect("well-formed"), &genesis.header())
    };
    let transactions: Vec<_> = (0..PROOFS as u64).map(nth).collect();
    let prover = Prover::new(genesis, key(20), network.certify(Grant::Prover, &key(20)));
    let mut proofs = Vec::new();
    let signing = micros_each(|| {
        proofs.extend(
            transactions
                .iter()
                .map(|s| prover.prove(s.id(), Effort::Timer)),
        )
    });
    println!("sign: {signing:.1} µs");

    let verifier = Verifier::new(genesis.clone());
    for forged_one_in in [None, Some(100), Some(2)] {
        let is_forged = |index: usize| forged_one_in.is_some_and(|n| index.is_multiple_of(n));
        let offered: Vec<_> = (0..PROOFS)
            .map(|index| {
                (
                    transactions[index].clone(),
                    &proofs[index ^ usize::from(is_forged(index))][..],
                )
            })
            .collect();
        for size in [1, 16, 64, 256, 1024] {
            let mut refused = 0;
            let cost = micros_each(|| {
                for batch in offered.chunks(size) {
                    refused += verifier
                        .verify_all(batch.to_vec())
                        .iter()
                        .filter(|r| r.is_err())
                        .count();
                }
            });
            assert_eq!(
                refused,
                (0..PROOFS).filter(|index| is_forged(*index)).count()
            );
            println!("verify {size:4} at once, {refused:4} forged: {cost:.1} µs");
        }
    }
}
