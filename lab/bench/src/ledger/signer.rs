//! Signs proofs cheaply, so that the generator leaves the machine's cores to the ledger.
//!
//! Its key is made for one run, and proves only on a network that accepts timer proofs, where no
//! proof means anything.

use bytes::Bytes;
use curve25519_dalek::Scalar;
use tally_node::CertifiedKey;
use tally_protocol::{Credential, TxId};

use crate::walks::{Nonces, signing_scalar};

pub(crate) struct Signer {
    secret: Scalar,
    credential: Credential,
    nonces: Nonces,
}

impl Signer {
    pub fn new(key: &CertifiedKey) -> Self {
        Self {
            secret: signing_scalar(&key.secret),
            credential: key.credential,
            nonces: Nonces::default(),
        }
    }

    pub fn prove(&mut self, id: TxId) -> Bytes {
        tally_proof::timer_proof(self.credential, id, |digest| {
            self.nonces.sign(&self.secret, &self.credential.key, digest)
        })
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
