//! Intents that a gateway folded under one proof.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use foldhash::HashMap;

use crate::{
    DecodeError, FIRST_VERSION, Hash, Intent, Namespace, NetworkId, PublicKey, Reference,
    Transaction, encode, entry, wire::Cursor,
};

/// Holds the largest intent, and stays far below `u16::MAX` of the smallest.
pub const MAX_BATCH_BYTES: usize = 2 << 20;

const MIXED_VERSIONS: &str = "it holds an intent of another version";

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
    references: Vec<Reference>,
    /// One for each intent.
    rows: Vec<Row>,
    intents: Vec<Intent>,
    proof_at: usize,
}

/// Where a transaction's prover and reference stand in its batch's lists.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Row {
    prover: u16,
    /// Absent in version 1, where the intent holds the reference.
    reference: Option<u16>,
}

impl Row {
    fn write(self, mut put: impl FnMut(&[u8])) {
        put(&self.prover.to_le_bytes());
        if let Some(reference) = self.reference {
            put(&reference.to_le_bytes());
        }
    }
}

/// The distinct values among those given, in the order of their first use.
struct Distinct<T> {
    values: Vec<T>,
    places: HashMap<T, u16>,
}

impl<T: Copy + Eq + std::hash::Hash> Distinct<T> {
    fn new() -> Self {
        Self {
            values: Vec::new(),
            places: HashMap::default(),
        }
    }

    fn place_of(&mut self, value: T) -> u16 {
        *self.places.entry(value).or_insert_with(|| {
            self.values.push(value);
            (self.values.len() - 1) as u16
        })
    }
}

impl Batch {
    /// What an intent adds to a batch beyond its own bytes, at most.
    pub const BYTES_PER_INTENT: usize = 8 + 32 + Reference::BYTES;
    /// What a batch takes with no intents, at most.
    pub const FIXED_BYTES: usize = 512;

    /// Returns a log entry's bytes. `prove` gets the batch's digest and returns its proof.
    pub fn encode<'a>(
        network: &NetworkId,
        gateway: &PublicKey,
        proved: impl ExactSizeIterator<Item = (&'a Transaction, &'a PublicKey)> + Clone,
        prove: impl FnOnce(&Hash) -> Vec<u8>,
    ) -> Result<Bytes, DecodeError> {
        let intents = proved.clone().map(|(transaction, _)| &transaction.intent);
        let version = intents
            .clone()
            .next()
            .map_or(crate::VERSION, Intent::version);
        if intents.clone().any(|intent| intent.version() != version) {
            return Err(DecodeError::malformed("batch", MIXED_VERSIONS));
        }
        let sizes = intents
            .clone()
            .map(|it| it.bytes().len() + Self::BYTES_PER_INTENT);
        let size: usize = sizes.sum();
        DecodeError::check_limit(
            "the batch's size",
            size + Self::FIXED_BYTES,
            MAX_BATCH_BYTES,
        )?;
        let (mut provers, mut references) = (Distinct::new(), Distinct::new());
        let rows = proved.map(|(transaction, prover)| Row {
            prover: provers.place_of(*prover),
            reference: (version != FIRST_VERSION)
                .then(|| references.place_of(transaction.reference)),
        });
        let rows: Vec<Row> = rows.collect();

        let mut bytes = Vec::with_capacity(size + Self::FIXED_BYTES);
        bytes.put_slice(&[entry::BATCH, version]);
        bytes.put_slice(&gateway.0);
        bytes.put_u16_le(provers.values.len() as u16);
        bytes.put_slice(bytemuck::cast_slice(&provers.values));
        if version != FIRST_VERSION {
            bytes.put_u16_le(references.values.len() as u16);
            bytes.extend(references.values.iter().flat_map(encode));
        }
        bytes.put_u16_le(rows.len() as u16);
        let preamble = bytes.len();
        for (intent, row) in intents.clone().zip(&rows) {
            row.write(|part| bytes.put_slice(part));
            bytes.put_u32_le(intent.bytes().len() as u32);
            bytes.put_slice(intent.bytes());
        }
        let digest = digest(network, &bytes[..preamble], &rows, intents);
        bytes.put_slice(&prove(&digest));
        Ok(bytes.into())
    }

    pub fn decode(network: &NetworkId, bytes: Bytes) -> Result<Self, DecodeError> {
        DecodeError::check_limit("the batch's size", bytes.len(), MAX_BATCH_BYTES)?;
        let mut cursor = Cursor::new("batch", &bytes);
        if cursor.u8()? != entry::BATCH {
            return Err(cursor.malformed("it is another kind of entry"));
        }
        let version = cursor.version()?;
        let gateway = PublicKey(cursor.array()?);
        let prover_count = cursor.u16()?;
        let provers = bytemuck::cast_slice(cursor.take(32 * prover_count)?).to_vec();
        let has_references = version != FIRST_VERSION;
        let reference_count = if has_references { cursor.u16()? } else { 0 };
        let (references, _) = cursor.take(Reference::BYTES * reference_count)?.as_chunks();
        let references = references.iter().map(Reference::from_bytes).collect();
        let count = cursor.u16()?;
        let preamble = &bytes[..bytes.len() - cursor.rest().len()];
        let mut rows = Vec::with_capacity(count);
        let next_intent = |_| {
            let mut place_among = |listed: usize| match cursor.u16()? {
                place if place < listed => Ok(place as u16),
                _ => Err(cursor.malformed("it names a key or a block that is not listed")),
            };
            rows.push(Row {
                prover: place_among(prover_count)?,
                reference: has_references
                    .then(|| place_among(reference_count))
                    .transpose()?,
            });
            let length = cursor.u32()?;
            Ok(bytes.slice_ref(cursor.take(length)?))
        };
        let intents = Intent::decode_all(network, (0..count).map(next_intent))?;
        if intents.iter().any(|intent| intent.version() != version) {
            return Err(cursor.malformed(MIXED_VERSIONS));
        }
        let digest = digest(network, preamble, &rows, intents.iter());
        let proof_at = bytes.len() - cursor.rest().len();
        Ok(Self(Arc::new(Parsed {
            bytes,
            digest,
            gateway,
            provers,
            references,
            rows,
            intents,
            proof_at,
        })))
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// That of all its intents. Only a block of the same version accepts them.
    pub fn version(&self) -> u8 {
        self.0.bytes[1]
    }

    /// What the batch's proof covers: everything but the proof.
    pub fn digest(&self) -> Hash {
        self.0.digest
    }

    pub fn gateway(&self) -> &PublicKey {
        &self.0.gateway
    }

    pub fn intents(&self) -> &[Intent] {
        &self.0.intents
    }

    /// The key that proved `intents()[index]`.
    pub fn prover_of(&self, index: usize) -> &PublicKey {
        &self.0.provers[usize::from(self.0.rows[index].prover)]
    }

    /// The reference of `intents()[index]`, and the last block that may hold that transaction.
    pub fn window_of(&self, index: usize) -> (Reference, u64) {
        let Some(place) = self.0.rows[index].reference else {
            let window = self.0.intents[index].version_1_window();
            return window.expect("only version 1 lists no reference");
        };
        let reference = self.0.references[usize::from(place)];
        (reference, reference.expiry())
    }

    pub fn proof(&self) -> &[u8] {
        &self.0.bytes[self.0.proof_at..]
    }
}

/// Covers ids in place of intents, so that no byte is hashed twice.
fn digest<'a>(
    network: &NetworkId,
    preamble: &[u8],
    rows: &[Row],
    intents: impl Iterator<Item = &'a Intent>,
) -> Hash {
    let mut hasher = Namespace::Batch.hasher();
    hasher.bytes(&network.0);
    hasher.bytes(preamble);
    for (row, intent) in rows.iter().zip(intents) {
        row.write(|part| hasher.bytes(part));
        hasher.bytes(&intent.id().0);
    }
    hasher.finish()
}
