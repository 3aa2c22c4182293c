use tally_protocol::{Attestation, Funding, Hash, Signature, testing::TestNetwork};
use tally_replica::rules::{Dissent, Quorum};

const OURS: Hash = Hash([1; 32]);
const THEIRS: Hash = Hash([2; 32]);

fn by(replica: u8) -> Attestation {
    let signature = Signature([replica; 64]);
    Attestation { replica, signature }
}

fn of_five<T>(_: &T, all: &[Attestation]) -> Option<tally_protocol::Quorum> {
    let charter = TestNetwork::new(5, |_| {}, |_| Funding::NONE)
        .keyring()
        .keys();
    charter.quorum(&charter, 0, all)
}

#[test]
fn a_proof_that_is_not_the_best_waits_for_one_more_block() {
    let second_best = |_: &(), all: &[Attestation]| {
        let (attestations, is_best) = (all.to_vec(), false);
        Some(tally_protocol::Quorum {
            attestations,
            is_best,
        })
    };
    let mut quorum = Quorum::new(3, 0);
    quorum.handle_applied(OURS, by(4), ());
    assert_eq!(quorum.poll_attested(second_best), None);
    quorum.handle_applied(THEIRS, by(4), ());
    assert_eq!(quorum.poll_attested(second_best), Some(((), vec![by(4)])));
    assert_eq!(quorum.poll_attested(second_best), None);
}

#[test]
fn a_block_is_released_only_with_a_majority_of_distinct_replicas_and_in_order() {
    let mut quorum = Quorum::new(3, 10);
    quorum.handle_applied(OURS, by(4), "eleven");
    quorum.handle_applied(THEIRS, by(4), "twelve");
    for replica in [3, 2, 1] {
        quorum.handle_attestation(12, THEIRS, by(replica));
    }
    for replica in [4, 2, 2] {
        quorum.handle_attestation(11, OURS, by(replica));
    }
    for height in [0, 10, 13, u64::MAX] {
        assert_eq!(quorum.handle_attestation(height, OURS, by(0)), None);
    }
    assert_eq!(quorum.poll_attested(of_five), None);

    quorum.handle_attestation(11, OURS, by(0));
    let released: Vec<_> = std::iter::from_fn(|| quorum.poll_attested(of_five)).collect();
    let eleven = ("eleven", vec![by(0), by(2), by(4)]);
    assert_eq!(released, [eleven, ("twelve", vec![by(1), by(2), by(3)])]);
    assert_eq!(quorum.attested(), 12);
}

#[test]
fn only_a_majority_that_agrees_on_another_header_shows_this_replica_wrong() {
    let mut quorum = Quorum::new(3, 0);
    quorum.handle_applied(OURS, by(0), ());
    let mut hear = |hash, replica| quorum.handle_attestation(1, hash, by(replica));
    assert!(!hear(THEIRS, 1).unwrap().is_majority);
    assert_eq!(hear(THEIRS, 1), None);
    assert!(!hear(Hash([3; 32]), 2).unwrap().is_majority);
    assert!(!hear(THEIRS, 3).unwrap().is_majority);
    let outvoted = Dissent {
        height: 1,
        replicas: vec![1, 3, 4],
        is_majority: true,
    };
    assert_eq!(hear(THEIRS, 4), Some(outvoted));
    assert_eq!(quorum.poll_attested(of_five), None);
}
