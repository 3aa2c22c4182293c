//! The curve arithmetic of the bulk's wallets and clients, at a fiftieth of its price.
//!
//! Servers get what they would from any phone: valid signatures, and messages sealed with a new key each.

use std::collections::hash_map::Entry;

use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, constants::X25519_BASEPOINT};
use foldhash::HashMap;
use tally_protocol::{Hash, Keyring, PublicKey, SealingKey, Signature, hpke::shortcuts::Shortcuts};

use crate::walks::{Agreements, Nonces, signing_scalar};

/// The key whose secret is 1. What it shares with a recipient is the recipient's own key, so neither
/// side has anything to work out. It is for notes, which no server opens.
const ONE: SealingKey = SealingKey(X25519_BASEPOINT.0);

/// Half of a secret, which is enough to tell a run's wallets apart.
type Name = [u8; 16];

pub(super) struct Arithmetic {
    keyring: Keyring,
    /// With each gateway and with the pool.
    agreements: HashMap<SealingKey, Agreements>,
    nonces: Nonces,
    /// The kernel seals a hold's change again, and wants the same bytes.
    seals_notes_in_full: bool,
    /// Each is worked out once, which for a wallet's own is during the set-up.
    sealing_keys: HashMap<Name, SealingKey>,
    public_keys: HashMap<Name, PublicKey>,
}

fn name(secret: &[u8; 32]) -> Name {
    *secret.first_chunk().expect("it is half")
}

impl Arithmetic {
    pub fn new(keyring: &Keyring, gateways: &[SealingKey], has_holds: bool) -> Self {
        let with = |key: &SealingKey| Some((*key, Agreements::with(key)?));
        Self {
            keyring: keyring.clone(),
            agreements: gateways.iter().filter_map(with).collect(),
            nonces: Nonces::default(),
            seals_notes_in_full: has_holds,
            sealing_keys: HashMap::default(),
            public_keys: HashMap::default(),
        }
    }
}

impl Shortcuts for Arithmetic {
    fn sealing_key(&mut self, secret: &[u8; 32]) -> Option<SealingKey> {
        let work_out = || SealingKey(MontgomeryPoint::mul_base_clamped(*secret).0);
        Some(*(self.sealing_keys.entry(name(secret))).or_insert_with(work_out))
    }

    fn agree(&mut self, own: &SealingKey, other: &SealingKey) -> Option<[u8; 32]> {
        (*other == ONE).then_some(own.0)
    }

    fn ephemeral(&mut self, to: &SealingKey) -> Option<(SealingKey, [u8; 32])> {
        let place = match self.agreements.entry(*to) {
            Entry::Occupied(known) => return Some(known.into_mut().take()),
            Entry::Vacant(place) => place,
        };
        let charter = self.keyring.keys();
        let mut added = charter.added_gateways.iter();
        if charter.pool == *to || added.any(|it| it.datagram_key == Some(*to)) {
            return Some(place.insert(Agreements::with(to)?).take());
        }
        (!self.seals_notes_in_full).then_some((ONE, to.0))
    }

    fn public_key(&mut self, seed: &[u8; 32]) -> Option<PublicKey> {
        let work_out = || PublicKey(EdwardsPoint::mul_base(&signing_scalar(seed)).compress().0);
        Some(*self.public_keys.entry(name(seed)).or_insert_with(work_out))
    }

    /// Not with a key that was made elsewhere, such as the network's authority.
    fn sign(&mut self, seed: &[u8; 32], digest: &Hash) -> Option<Signature> {
        let public = self.public_keys.get(&name(seed))?;
        Some(self.nonces.sign(&signing_scalar(seed), public, digest))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tally_protocol::{
        SigningKey,
        hpke::{self, SealingSecret, shortcuts::taking},
        testing::TestNetwork,
    };

    use super::*;

    const GATEWAY: [u8; 32] = [7; 32];
    const PAYEE: [u8; 32] = [8; 32];

    fn in_bulk<T>(has_holds: bool, work: impl FnOnce() -> T) -> T {
        let (keyring, gateway) = (
            TestNetwork::default().keyring(),
            SealingKey::from_secret(&GATEWAY),
        );
        let arithmetic = Arithmetic::new(&keyring, &[gateway], has_holds);
        taking(&mut Some(Box::new(arithmetic)), work)
    }

    fn seal(secret: &[u8; 32]) -> Vec<u8> {
        let to = SealingKey::from_secret(secret);
        hpke::seal(&to, b"info", b"", b"plain").unwrap().0
    }

    fn open(secret: &[u8; 32], sealed: &[u8]) -> Vec<u8> {
        let opened = SealingSecret::new(secret).open(b"info", b"", sealed);
        opened.unwrap().0
    }

    #[test]
    fn the_library_opens_what_is_sealed_to_a_server_and_no_key_comes_twice() {
        for server in [GATEWAY, TestNetwork::POOL_SECRET] {
            let sealed = in_bulk(false, || Vec::from_iter((0..200).map(|_| seal(&server))));
            assert!(sealed.iter().all(|it| open(&server, it) == b"plain"));
            let keys: HashSet<_> = sealed.iter().map(|it| &it[..32]).collect();
            assert_eq!(keys.len(), 200);
        }
    }

    #[test]
    fn a_note_opens_whichever_of_its_payer_and_payee_is_in_the_bulk() {
        let (cheap, usual) = (in_bulk(false, || seal(&PAYEE)), seal(&PAYEE));
        assert_eq!(cheap[..32], ONE.0);
        assert_ne!(usual[..32], ONE.0, "the shortcuts ended with their call");
        for sealed in [cheap, usual] {
            assert_eq!(open(&PAYEE, &sealed), b"plain");
            assert_eq!(in_bulk(false, || open(&PAYEE, &sealed)), b"plain");
        }
    }

    #[test]
    fn with_holds_a_note_has_the_bytes_that_the_kernel_wants() {
        let to = SealingKey::from_secret(&PAYEE);
        let seal = || {
            (SealingSecret::new(&[9; 32]).seal_once(&to, b"", b"", b"note"))
                .unwrap()
                .0
        };
        assert_eq!(in_bulk(true, seal), seal());
    }

    #[test]
    fn wallets_signatures_hold_and_another_key_gets_no_weak_nonce() {
        let (authority, digest) = (SigningKey::from_seed(&[255; 32]), Hash([1; 32]));
        let signed = |seed: u8| SigningKey::from_seed(&[seed; 32]).sign(&digest);
        let (signatures, authoritys) = in_bulk(false, || {
            (
                Vec::from_iter((0..200).map(signed)),
                authority.sign(&digest),
            )
        });
        for (seed, signature) in (0..).zip(signatures) {
            assert!(
                SigningKey::from_seed(&[seed; 32])
                    .public()
                    .signed(&digest, &signature)
            );
            assert_ne!(signature, signed(seed));
        }
        assert_eq!(authoritys, authority.sign(&digest));
    }
}
