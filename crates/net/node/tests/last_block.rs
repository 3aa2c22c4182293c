//! Which of a follower's last blocks a replica believes, when their charters differ.

use std::{thread, time::Duration};

use tally_api::{charter_bytes, pb::FollowRequest};
use tally_node::{
    LastBlock,
    last_block::{show, shown_by_follower},
};
use tally_protocol::{
    Attestation, Charter, Directive, Header, Keyring, SignedHeader, SigningKey, encode,
    testing::{TestNetwork, key},
};

const OLD_KEYS: [u8; 2] = [0, 1];
const NEW_KEYS: [u8; 2] = [0, 3];

/// Replica 1 has key 3, and the first keys end at block 10.
fn charter(network: &TestNetwork, serial: u32) -> Charter {
    let mut charter = Charter {
        serial,
        ..network.keyring().first_charter()
    };
    let mut members = charter.replicas.clone();
    members[1].key = charter.add_key(key(13).public()).unwrap();
    charter.set_replicas(members);
    charter.end_broken_sets(10);
    charter
}

fn signed(network: &TestNetwork, charter: Charter, by: &SigningKey) -> Vec<u8> {
    let directive = Directive::Charter(charter.into()).sign(&network.keyring().network(), by);
    encode(&directive.to_charter().unwrap())
}

fn following(network: &TestNetwork, charter: Charter) -> Keyring {
    let keyring = network.keyring().afresh();
    tally_api::adopt_charter(&keyring, &signed(network, charter, &network.authority)).unwrap();
    keyring
}

fn block(network: &TestNetwork, by: [u8; 2]) -> SignedHeader {
    let header = Header {
        height: 20,
        ..network.keyring().header()
    };
    let attest = |number| Attestation::new(number, &key(10 + number), &header.hash());
    let attestations = by.map(attest).into();
    SignedHeader {
        header,
        attestations,
    }
}

fn believes(replica: &Keyring, header: &SignedHeader, charter: Vec<u8>) -> bool {
    let request = FollowRequest {
        charter: charter.into(),
        ..FollowRequest::default()
    };
    shown_by_follower(&show(Some(header), request), replica).is_some()
}

#[test]
fn a_block_of_unknown_keys_is_believed_even_if_the_follower_was_killed_before_it_saved_them() {
    let (network, dir) = (TestNetwork::default(), tempfile::tempdir().unwrap());
    let (follower, replica) = (
        following(&network, charter(&network, 1)),
        &network.keyring(),
    );
    let header = block(&network, NEW_KEYS).check(&follower).unwrap();
    let shown = |it: &LastBlock| shown_by_follower(&it.shown_in(FollowRequest::default()), replica);
    let running = LastBlock::open(dir.path(), &follower).unwrap();
    running.note(&header);
    assert_eq!(shown(&running).as_ref(), Some(&header));

    let restarted = (0..6000).find_map(|_| {
        thread::sleep(Duration::from_millis(10));
        let restarted = LastBlock::open(dir.path(), &replica.afresh()).unwrap();
        restarted.header().map(|_| restarted)
    });
    assert_eq!(shown(&restarted.unwrap()), Some(header));
    assert_eq!(replica.charter_serial(), 0, "it may be a drill's");
}

#[test]
fn no_forged_charter_and_no_replaced_key_proves_a_shown_block() {
    let network = TestNetwork::default();
    let (old, new) = (block(&network, OLD_KEYS), block(&network, NEW_KEYS));
    let forged = signed(&network, charter(&network, 1), &key(99));
    for charter in [forged, Vec::new(), vec![7; 100]] {
        assert!(!believes(&network.keyring(), &new, charter));
    }

    let replica = following(&network, charter(&network, 2));
    let earlier = Charter {
        serial: 1,
        ..network.keyring().first_charter()
    };
    let earlier = signed(&network, earlier, &network.authority);
    for charter in [earlier, Vec::new(), charter_bytes(&replica).into()] {
        assert!(!believes(&replica, &old, charter.clone()));
        assert!(believes(&replica, &new, charter));
    }
}
