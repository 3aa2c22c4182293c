use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::{
    Batch, Credential, DecodeError, Entry, Genesis, NetworkId, Order, Orders, Run, Signature,
    SigningKey, encode,
};

use crate::Proved;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchProof {
    pub credential: Credential,
    pub signature: Signature,
}

/// Replaces many verified proofs with one.
#[derive(Debug)]
pub struct Batcher {
    network: NetworkId,
    key: SigningKey,
    credential: Credential,
}

impl Batcher {
    pub fn new(genesis: &Genesis, key: SigningKey, credential: Credential) -> Self {
        Self {
            network: genesis.network(),
            key,
            credential,
        }
    }

    /// Returns the batch's bytes, which are also a log entry. Fails only if they would pass
    /// `MAX_BATCH_BYTES`.
    pub fn fold<'a>(
        &self,
        proved: impl IntoIterator<Item = &'a Proved, IntoIter: ExactSizeIterator + Clone>,
    ) -> Result<Bytes, DecodeError> {
        let pairs = proved
            .into_iter()
            .map(|proved| (proved.transaction(), proved.prover()));
        Batch::encode(&self.network, &self.key.public(), pairs, |digest| {
            encode(&BatchProof {
                credential: self.credential,
                signature: self.key.sign(digest),
            })
        })
    }

    /// Returns a log entry's bytes. Fails only if there are over `MAX_ORDERS`.
    pub fn sign_orders(&self, run: Run, orders: &[Order]) -> Result<Bytes, DecodeError> {
        let signed = Orders::sign(&self.network, (&self.key, self.credential), run, orders)?;
        Ok(Entry::Orders(signed).to_bytes())
    }
}
