//! Signs proofs cheaply, so that the generator leaves the machine's cores to the ledger.
//!
//! Nearly all the cost of an Ed25519 signature is its nonce's curve point. Here each nonce is the
//! last one plus a fixed step, so its point takes one addition. Each signature is still separate and
//! valid, and costs a gateway as much to check as any other.
//!
//! Three such signatures give the key away. It is made for one run, and proves only on a network
//! that accepts timer proofs, where no proof means anything.

use bytes::Bytes;
use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use sha2::{Digest, Sha512};
use tally_node::CertifiedKey;
use tally_protocol::{Credential, Signature, TxId};

/// Compressing points together shares one field inversion.
const NONCES_AT_ONCE: usize = 128;

/// A secret scalar and its point.
#[derive(Clone, Copy)]
struct Nonce(Scalar, EdwardsPoint);

impl Nonce {
    fn random() -> Self {
        let scalar = Scalar::from_bytes_mod_order_wide(&rand::random());
        Self(scalar, EdwardsPoint::mul_base(&scalar))
    }
}

pub(crate) struct Signer {
    secret: Scalar,
    credential: Credential,
    last: Nonce,
    step: Nonce,
    /// Each with its point compressed.
    unused: Vec<(Scalar, [u8; 32])>,
}

impl Signer {
    pub fn new(key: &CertifiedKey) -> Self {
        let expanded = Sha512::digest(&key.secret[..]);
        let secret = clamp_integer(*expanded.first_chunk().expect("a digest is 64 bytes"));
        Self {
            secret: Scalar::from_bytes_mod_order(secret),
            credential: key.credential,
            last: Nonce::random(),
            step: Nonce::random(),
            unused: Vec::new(),
        }
    }

    pub fn prove(&mut self, id: TxId) -> Bytes {
        if self.unused.is_empty() {
            self.make_nonces();
        }
        let (nonce, point) = self.unused.pop().expect("just refilled");
        tally_proof::timer_proof(self.credential, id, |digest| {
            let challenge = Sha512::digest([point, self.credential.key.0, digest.0].as_flattened());
            let response =
                nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * self.secret;
            Signature(
                [point, response.to_bytes()]
                    .as_flattened()
                    .try_into()
                    .expect("two halves"),
            )
        })
    }

    fn make_nonces(&mut self) {
        let nonces: [_; NONCES_AT_ONCE] = std::array::from_fn(|_| {
            self.last = Nonce(self.last.0 + self.step.0, self.last.1 + self.step.1);
            self.last
        });
        let points = EdwardsPoint::compress_batch(&nonces.map(|nonce| nonce.1));
        let pairs = nonces.iter().zip(points);
        (self.unused).extend(pairs.map(|(nonce, point)| (nonce.0, point.to_bytes())));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tally_node::Secret;
    use tally_proof::Verifier;
    use tally_protocol::{
        AccountId, Grant,
        testing::{TestNetwork, opening_fields, transaction},
    };

    use super::*;

    #[test]
    fn every_proof_holds_and_has_its_own_nonce() {
        let (network, secret) = (TestNetwork::default(), Secret::generate());
        let credential = network.certify(Grant::Prover, &secret.signing_key());
        let mut signer = Signer::new(&CertifiedKey { secret, credential });
        let fields = opening_fields(AccountId([1; 32]));
        let intent = fields.encode(&network.genesis.network()).unwrap();
        let proved = transaction(intent, &network.genesis.header());
        let proofs: HashSet<_> = (0..300).map(|_| signer.prove(proved.id())).collect();
        assert_eq!(proofs.len(), 300);
        let verifier = Verifier::new(network.genesis);
        assert!(
            proofs
                .iter()
                .all(|proof| verifier.verify(proved.clone(), proof).is_ok())
        );
    }
}
