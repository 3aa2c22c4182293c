//! Intents that a gateway folded under one proof.

use std::{collections::HashMap, sync::Arc};

use bytes::{BufMut, Bytes};

use crate::{
    DecodeError, Hash, Intent, Namespace, NetworkId, PublicKey, VERSION, entry, wire::Cursor,
};

/// Holds the largest intent, and stays far below `u16::MAX` of the smallest.
pub const MAX_BATCH_BYTES: usize = 2 << 20;

/// A well-formed batch, read in place from its bytes. Its proof has not been checked. Cloning is
/// cheap.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Batch(Arc<Parsed>);

#[derive(Debug, PartialEq, Eq)]
struct Parsed {
    bytes: Bytes,
    digest: Hash,
    gateway: PublicKey,
    provers: Vec<PublicKey>,
    /// For each intent, an index into `provers`.
    proved_by: Vec<u16>,
    intents: Vec<Intent>,
    proof_at: usize,
}

impl Batch {
    /// What an intent adds to a batch beyond its own bytes, at most.
    pub const BYTES_PER_INTENT: usize = 38;
    /// What a batch takes with no intents, at most.
    pub const FIXED_BYTES: usize = 512;

    /// Returns a log entry's bytes. `prove` gets the batch's digest and returns its proof.
    pub fn encode<'a>(
        network: &NetworkId,
        gateway: &PublicKey,
        proved: impl ExactSizeIterator<Item = (&'a Intent, &'a PublicKey)> + Clone,
        prove: impl FnOnce(&Hash) -> Vec<u8>,
    ) -> Result<Bytes, DecodeError> {
        let size: usize = proved
            .clone()
            .map(|(s, _)| s.bytes().len() + Self::BYTES_PER_INTENT)
            .sum();
        DecodeError::check_limit(
            "the batch's size",
            size + Self::FIXED_BYTES,
            MAX_BATCH_BYTES,
        )?;
        let (mut provers, mut index_of) = (Vec::new(), HashMap::new());
        let proved_by: Vec<u16> = (proved.clone())
            .map(|(_, key)| {
                *index_of.entry(key).or_insert_with(|| {
                    provers.push(*key);
                    (provers.len() - 1) as u16
                })
            })
            .collect();

        let mut bytes = Vec::with_capacity(size + Self::FIXED_BYTES);
        bytes.put_slice(&[entry::BATCH, VERSION]);
        bytes.put_slice(&gateway.0);
        bytes.put_u16_le(provers.len() as u16);
        bytes.put_slice(bytemuck::cast_slice(&provers));
        bytes.put_u16_le(proved.len() as u16);
        let preamble = bytes.len();
        for ((intent, _), prover) in proved.clone().zip(&proved_by) {
            bytes.put_u16_le(*prover);
            bytes.put_u32_le(intent.bytes().len() as u32);
            bytes.put_slice(intent.bytes());
        }
        let digest = digest(
            network,
            &bytes[..preamble],
            &proved_by,
            proved.map(|(s, _)| s),
        );
        bytes.put_slice(&prove(&digest));
        Ok(bytes.into())
    }

    pub fn decode(network: &NetworkId, bytes: Bytes) -> Result<Self, DecodeError> {
        DecodeError::check_limit("the batch's size", bytes.len(), MAX_BATCH_BYTES)?;
        let mut cursor = Cursor::new("batch", &bytes);
        if cursor.u8()? != entry::BATCH {
            return Err(cursor.malformed("it is another kind of entry"));
        }
        cursor.version()?;
        let gateway = PublicKey(cursor.array()?);
        let prover_count = cursor.u16()?;
        let provers = bytemuck::cast_slice(cursor.take(32 * prover_count)?).to_vec();
        let count = cursor.u16()?;
        let preamble = &bytes[..bytes.len() - cursor.rest().len()];
        let (mut proved_by, mut intents) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for _ in 0..count {
            let (prover, length) = (cursor.u16()?, cursor.u32()?);
            if prover >= prover_count {
                return Err(cursor.malformed("an intent names a key that is not listed"));
            }
            proved_by.push(prover as u16);
            intents.push(Intent::decode(
                network,
                bytes.slice_ref(cursor.take(length)?),
            )?);
        }
        let digest = digest(network, preamble, &proved_by, intents.iter());
        let proof_at = bytes.len() - cursor.rest().len();
        Ok(Self(Arc::new(Parsed {
            bytes,
            digest,
            gateway,
            provers,
            proved_by,
            intents,
            proof_at,
        })))
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// What the batch's proof covers: everything but the proof.
    pub fn digest(&self) -> Hash {
        self.0.digest
    }

    pub fn gateway(&self) -> &PublicKey {
        &self.0.gateway
    }

    /// The distinct keys that proved the intents.
    pub fn provers(&self) -> &[PublicKey] {
        &self.0.provers
    }

    pub fn intents(&self) -> &[Intent] {
        &self.0.intents
    }

    /// The key that proved `intents()[index]`.
    pub fn prover_of(&self, index: usize) -> &PublicKey {
        &self.0.provers[usize::from(self.0.proved_by[index])]
    }

    pub fn proof(&self) -> &[u8] {
        &self.0.bytes[self.0.proof_at..]
    }
}

/// Covers ids in place of intents, so that no byte is hashed twice.
fn digest<'a>(
    network: &NetworkId,
    preamble: &[u8],
    proved_by: &[u16],
    intents: impl Iterator<Item = &'a Intent>,
) -> Hash {
    let mut hasher = Namespace::Batch.hasher();
    hasher.bytes(&network.0);
    hasher.bytes(preamble);
    for (prover, intent) in proved_by.iter().zip(intents) {
        hasher.bytes(&prover.to_le_bytes());
        hasher.bytes(&intent.id().0);
    }
    hasher.finish()
}
