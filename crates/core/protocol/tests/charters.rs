//! Which charters are followed, and which headers they let be proved.

use tally_protocol::{
    Attestation, Charter, Directive, Header, Keyring, Member, SignedCharter, SignedHeader, decode,
    encode,
    testing::{TestNetwork, key},
};

/// Key number N is that of seed 10 + N, as in genesis.
fn with_members(earlier: &Charter, members: &[(u32, u8)]) -> Charter {
    let mut next = earlier.clone();
    next.serial += 1;
    let member = |&(index, number): &(u32, u8)| {
        if usize::from(number) == next.replica_keys.len() {
            next.add_key(key(10 + number).public()).unwrap();
        }
        let (address, zone) = Default::default();
        Member {
            index,
            key: number,
            address,
            zone,
        }
    };
    let members = members.iter().map(member).collect();
    next.set_replicas(members);
    next
}

fn sign(network: &TestNetwork, charter: &Charter) -> SignedCharter {
    let directive = Directive::Charter(charter.clone().into());
    let signed = directive.sign(&network.keyring().network(), &network.authority);
    signed.to_charter().unwrap()
}

fn attested(keyring: &Keyring, height: u64, by: &[u8]) -> SignedHeader {
    let header = Header {
        height,
        ..keyring.header()
    };
    let attest = |number: &u8| Attestation::new(*number, &key(10 + number), &header.hash());
    let attestations = by.iter().map(attest).collect();
    SignedHeader {
        header,
        attestations,
    }
}

fn proves(keyring: &Keyring, height: u64, by: &[u8]) -> bool {
    attested(keyring, height, by).check(keyring).is_ok()
}

const FIVE: [(u32, u8); 5] = [(0, 0), (1, 1), (2, 2), (3, 3), (4, 4)];

#[test]
fn added_replicas_leave_the_first_majority_good_and_it_is_preferred() {
    let network = TestNetwork::default();
    let (keyring, five) = (
        &network.keyring(),
        with_members(&network.keyring().keys(), &FIVE),
    );
    assert!(!proves(keyring, 9, &[0, 3, 4]));
    assert_eq!(keyring.adopt(&sign(&network, &five)), Ok(true));
    assert!(proves(keyring, 9, &[0, 3, 4]) && proves(keyring, 9, &[1, 2]));
    assert!(!proves(keyring, 9, &[3, 4]) && !proves(keyring, 9, &[0, 3]));

    let pick = |by: &[u8]| {
        let quorum = five.quorum(&five, 9, &attested(keyring, 9, by).attestations)?;
        let numbers: Vec<_> = quorum.attestations.iter().map(|it| it.replica).collect();
        Some((numbers, quorum.is_best))
    };
    assert_eq!(pick(&[0, 2, 3, 4]), Some((vec![0, 2], true)));
    assert_eq!(pick(&[2, 3, 4]), Some((vec![2, 3, 4], false)));
    assert_eq!(pick(&[2, 3]), None);
}

#[test]
fn a_removed_key_proves_only_what_came_before() {
    let network = TestNetwork::default();
    let (keyring, first) = (&network.keyring(), network.keyring().keys());
    let replaced = with_members(&first, &[(0, 0), (1, 1), (2, 3)]);
    let by_old = attested(keyring, 5, &[1, 2]).attestations;
    assert!(replaced.quorum(&first, 5, &by_old).is_some());
    assert!(replaced.quorum(&replaced, 5, &by_old).is_none());

    let mut ended = with_members(&replaced, &[(0, 0), (1, 1), (2, 3)]);
    ended.end_broken_sets(7);
    keyring.adopt(&sign(&network, &ended)).unwrap();
    assert!(proves(keyring, 7, &[1, 2]) && !proves(keyring, 8, &[1, 2]));
    assert!(proves(keyring, 8, &[1, 3]) && !proves(keyring, 8, &[2, 3]));

    assert_eq!(keyring.adopt(&sign(&network, &replaced)), Ok(false));
    assert!(
        !proves(keyring, 8, &[1, 2]),
        "an older charter is not followed"
    );
    assert!(proves(&keyring.afresh(), 8, &[1, 2]));
}

#[test]
fn no_changed_byte_of_a_charter_is_followed() {
    let network = TestNetwork::default();
    let bytes = encode(&sign(
        &network,
        &with_members(&network.keyring().keys(), &FIVE),
    ));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        if let Ok(charter) = decode::<SignedCharter>("charter", &changed) {
            assert_ne!(network.keyring().adopt(&charter), Ok(true), "byte {at}");
        }
    }
}

#[test]
fn a_charter_cannot_break_the_chain_of_keys() {
    let first = TestNetwork::default().keyring().keys();
    let five = with_members(&first, &FIVE);
    let faults: [fn(&mut Charter); 8] = [
        |it| it.serial -= 1,
        |it| it.replica_keys[3] = key(99).public(),
        |it| _ = it.key_sets.remove(0),
        |it| it.replica_keys.push(it.replica_keys[0]),
        |it| it.issuer.0 = [0; 32],
        |it| it.replicas[4].index = 5,
        |it| it.set_replicas(it.replicas[..1].to_vec()),
        |it| it.tls_authorities.push(vec![0; 48 << 10]),
    ];
    for (number, fault) in faults.iter().enumerate() {
        let mut next = with_members(&five, &FIVE);
        assert_eq!(next.check_follows(&five), Ok(()));
        fault(&mut next);
        assert!(next.check_follows(&five).is_err(), "fault {number}");
    }
}
