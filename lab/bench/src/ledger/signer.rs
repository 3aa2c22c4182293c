//! Signs proofs cheaply, so that the generator leaves the machine's cores to the ledger.
//!
//! Nearly all the cost of an Ed25519 signature is its nonce's curve point, which does not depend on
//! the message. With random nonces those points can be made before the run. Each signature is still
//! separate and valid, and costs a gateway as much to check as any other.

use bytes::Bytes;
use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use rayon::prelude::*;
use sha2::{Digest, Sha512};
use tally_node::CertifiedKey;
use tally_protocol::{Credential, Signature, TxId};

/// Compressing points together shares one field inversion.
const NONCES_AT_ONCE: usize = 128;

/// A secret scalar and its compressed point. Using one twice would give the key away.
struct Nonce(Scalar, [u8; 32]);

pub(crate) struct Signer {
    secret: Scalar,
    credential: Credential,
    nonces: Vec<Nonce>,
}

impl Signer {
    /// Past `prepared` proofs it carries on at the full cost.
    pub fn new(key: &CertifiedKey, prepared: u64) -> Self {
        let expanded = Sha512::digest(&key.secret[..]);
        let secret = clamp_integer(*expanded.first_chunk().expect("a digest is 64 bytes"));
        let groups = (prepared as usize).div_ceil(NONCES_AT_ONCE);
        let nonces: Vec<_> = (0..groups).into_par_iter().map(|_| make_nonces()).collect();
        Self {
            secret: Scalar::from_bytes_mod_order(secret),
            credential: key.credential,
            nonces: nonces.into_flattened(),
        }
    }

    pub fn prove(&mut self, id: TxId) -> Bytes {
        if self.nonces.is_empty() {
            self.nonces.extend(make_nonces());
        }
        let Nonce(nonce, point) = self.nonces.pop().expect("just refilled");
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
}

fn make_nonces() -> [Nonce; NONCES_AT_ONCE] {
    let scalars: [_; NONCES_AT_ONCE] =
        std::array::from_fn(|_| Scalar::from_bytes_mod_order_wide(&rand::random()));
    let points = EdwardsPoint::compress_batch(&scalars.each_ref().map(EdwardsPoint::mul_base));
    std::array::from_fn(|index| Nonce(scalars[index], points[index].to_bytes()))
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
    fn every_proof_holds_and_has_its_own_nonce_prepared_or_not() {
        let (network, secret) = (TestNetwork::default(), Secret::generate());
        let credential = network.certify(Grant::Prover, &secret.signing_key());
        let mut signer = Signer::new(&CertifiedKey { secret, credential }, 100);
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
