//! What an owner signs: all that is public of a transaction but its reference block.
//!
//! A version 1 intent, then called a statement, has its reference block and lifetime where the
//! deadline now is. Old blocks and receipts hold those, so they are still read.

use bytes::{BufMut, Bytes};
use prefetch_index::prefetch_index;

use crate::{
    AccountId, DecodeError, FIRST_VERSION, Hash, IntentId, LIFETIME_BLOCKS, Namespace, NetworkId,
    Nullifier, Reference, Tag, VERSION, wire::Cursor,
};

/// The most notes that one transaction consumes, and the most that it makes.
pub const MAX_NOTES: usize = 1024;
/// A claim of this many notes or more is a bulk claim. Only wallets and the pool heed it.
pub const BULK_CLAIM_NOTES: usize = 32;
pub const MAX_SEALED_NOTE_BYTES: usize = 512;
const MAX_VERSION_1_RECORD_BYTES: usize = 896 << 10;
pub const MAX_INTENT_BYTES: usize = 1536 << 10;

/// Room to list each made note in full, and the position of each consumed one.
pub const fn max_record_bytes(nullifiers: usize, outputs: usize) -> usize {
    256 + 16 * nullifiers + 320 * outputs
}

// Where the fixed fields start.
const ACCOUNT: usize = 5;
const NONCE: usize = ACCOUNT + 32;
const OLD_COMMITMENT: usize = NONCE + 8;
const NEW_COMMITMENT: usize = OLD_COMMITMENT + 32;
const DEADLINE: usize = NEW_COMMITMENT + 32;
const SUPPLY: usize = DEADLINE + 8;
const VERSION_1_REFERENCE: usize = DEADLINE;
const VERSION_1_LIFETIME: usize = VERSION_1_REFERENCE + Reference::BYTES;
const VERSION_1_SUPPLY: usize = VERSION_1_LIFETIME + 1;

/// A public change to the money in circulation. Only the issuer makes one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub enum Supply {
    #[default]
    Unchanged,
    Mint(u64),
    Redeem(u64),
}

impl Supply {
    /// `None` if the result does not fit.
    pub fn apply_to(self, total: u64) -> Option<u64> {
        match self {
            Self::Unchanged => Some(total),
            Self::Mint(amount) => total.checked_add(amount),
            Self::Redeem(amount) => total.checked_sub(amount),
        }
    }

    fn read(cursor: &mut Cursor) -> Result<Self, DecodeError> {
        let supply = match cursor.u8()? {
            0 => Self::Unchanged,
            1 => Self::Mint(cursor.u64()?),
            2 => Self::Redeem(cursor.u64()?),
            _ => return Err(cursor.malformed("unknown kind of supply change")),
        };
        if matches!(supply, Self::Mint(0) | Self::Redeem(0)) {
            return Err(cursor.malformed("it mints or redeems nothing"));
        }
        Ok(supply)
    }
}

/// A note as the ledger holds it. `Output<&[u8]>` borrows from an intent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Output<Sealed = Vec<u8>> {
    pub commitment: Hash,
    pub tag: Tag,
    pub sealed: Sealed,
}

impl<'a> Output<&'a [u8]> {
    /// What precedes the sealed bytes in an intent.
    pub const HEAD_BYTES: usize = 42;

    /// Reads one output that was cut out of an intent's bytes.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        Self::read(&mut Cursor::new("output", bytes))
    }

    #[inline]
    fn read(cursor: &mut Cursor<'a>) -> Result<Self, DecodeError> {
        let (commitment, tag, length) =
            (Hash(cursor.array()?), Tag(cursor.array()?), cursor.u16()?);
        DecodeError::check_limit("a sealed note's size", length, MAX_SEALED_NOTE_BYTES)?;
        Ok(Self {
            commitment,
            tag,
            sealed: cursor.take(length)?,
        })
    }

    pub fn to_owned(self) -> Output {
        Output {
            commitment: self.commitment,
            tag: self.tag,
            sealed: self.sealed.to_vec(),
        }
    }
}

/// An intent being put together.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct IntentFields {
    pub account: AccountId,
    /// The account's nonce after this transaction: 1 for its first.
    pub nonce: u64,
    pub old_commitment: Hash,
    pub new_commitment: Hash,
    /// No block whose chain clock is past this holds a transaction of the intent.
    pub deadline: u64,
    pub supply: Supply,
    pub nullifiers: Vec<Nullifier>,
    pub outputs: Vec<Output>,
    pub record: Vec<u8>,
}

impl IntentFields {
    pub fn encode(&self, network: &NetworkId) -> Result<Intent, DecodeError> {
        self.encode_as(network, VERSION, &self.deadline.to_le_bytes())
    }

    /// `limit` is the field that differs between the versions.
    pub(crate) fn encode_as(
        &self,
        network: &NetworkId,
        version: u8,
        limit: &[u8],
    ) -> Result<Intent, DecodeError> {
        check_counts(self.nullifiers.len(), self.outputs.len())?;
        let sealed_bytes: usize = self
            .outputs
            .iter()
            .map(|output| Output::HEAD_BYTES + output.sealed.len())
            .sum();
        let mut bytes = Vec::with_capacity(
            SUPPLY
                + 13
                + Nullifier::BYTES * self.nullifiers.len()
                + sealed_bytes
                + self.record.len(),
        );
        bytes.put_u8(version);
        bytes.put_slice(&network.prefix());
        bytes.put_slice(&self.account.0);
        bytes.put_u64_le(self.nonce);
        bytes.put_slice(&self.old_commitment.0);
        bytes.put_slice(&self.new_commitment.0);
        bytes.put_slice(limit);
        match self.supply {
            Supply::Unchanged => bytes.put_u8(0),
            Supply::Mint(amount) => bytes.extend([1].into_iter().chain(amount.to_le_bytes())),
            Supply::Redeem(amount) => bytes.extend([2].into_iter().chain(amount.to_le_bytes())),
        }
        bytes.put_u16_le(self.nullifiers.len() as u16);
        bytes.put_u16_le(self.outputs.len() as u16);
        for nullifier in &self.nullifiers {
            bytes.put_u32_le(nullifier.era);
            bytes.put_slice(&nullifier.digest.0);
        }
        for Output {
            commitment,
            tag,
            sealed,
        } in &self.outputs
        {
            DecodeError::check_limit("a sealed note's size", sealed.len(), MAX_SEALED_NOTE_BYTES)?;
            bytes.put_slice(&commitment.0);
            bytes.put_slice(&tag.0);
            bytes.put_u16_le(sealed.len() as u16);
            bytes.put_slice(sealed);
        }
        bytes.put_slice(&self.record);
        Intent::decode(network, bytes.into())
    }
}

/// A well-formed intent of this network, read in place from its bytes.
///
/// Its counts and sizes are within the limits, and its nullifiers are distinct.
#[derive(Clone, PartialEq, Eq, derive_more::Debug)]
#[debug("Intent({id} of {:.16}, nonce {})", self.account(), self.nonce())]
pub struct Intent {
    bytes: Bytes,
    id: IntentId,
    nullifiers_at: u8,
    nullifier_count: u16,
    output_count: u16,
    record_at: u32,
}

impl Intent {
    /// The start of an intent's bytes that [`Self::peek`] needs.
    pub const PEEK_BYTES: usize = OLD_COMMITMENT;

    /// The account and nonce of an intent that was checked before it was stored.
    pub fn peek(start: &[u8]) -> Result<(AccountId, u64), DecodeError> {
        let mut cursor = Cursor::new("intent", start);
        cursor.take(ACCOUNT)?;
        Ok((AccountId(cursor.array()?), cursor.u64()?))
    }

    pub fn decode(network: &NetworkId, bytes: Bytes) -> Result<Self, DecodeError> {
        let mut intent = Self::without_id(network, bytes)?;
        let mut hasher = intent.namespace().hasher();
        hasher.bytes(&network.0);
        hasher.bytes(&intent.bytes);
        intent.id = IntentId(hasher.finish().0);
        Ok(intent)
    }

    /// The account, the nonce, how many notes it consumes and its first payee, with no check and no hash.
    /// That is enough to sort a call before any work is done for it.
    pub fn outline(bytes: &[u8]) -> Option<(AccountId, u64, usize, Option<Tag>)> {
        let mut cursor = Cursor::new("intent", bytes.get(ACCOUNT..)?);
        let (account, nonce) = (AccountId(cursor.array().ok()?), cursor.u64().ok()?);
        cursor.take(SUPPLY - OLD_COMMITMENT).ok()?;
        Supply::read(&mut cursor).ok()?;
        let (nullifiers, outputs) = (cursor.u16().ok()?, cursor.u16().ok()?);
        cursor.take(nullifiers * Nullifier::BYTES).ok()?;
        let first = (outputs > 0).then(|| Output::read(&mut cursor));
        let payee = first.transpose().ok()?.map(|it| it.tag);
        Some((account, nonce, nullifiers, payee))
    }

    /// Like `decode` for each, but many ids are hashed side by side.
    pub(crate) fn decode_all(
        network: &NetworkId,
        all: impl ExactSizeIterator<Item = Result<Bytes, DecodeError>>,
    ) -> Result<Vec<Self>, DecodeError> {
        let mut intents = Vec::with_capacity(all.len());
        for bytes in all {
            intents.push(Self::without_id(network, bytes?)?);
        }
        for alike in intents.chunk_by_mut(|a, b| a.version() == b.version()) {
            let bytes: Vec<_> = alike.iter().map(|intent| &intent.bytes[..]).collect();
            let ids = alike[0].namespace().hash_all(&network.0, &bytes);
            for (intent, id) in alike.iter_mut().zip(ids) {
                intent.id = IntentId(id.0);
            }
        }
        Ok(intents)
    }

    fn namespace(&self) -> Namespace {
        match self.version() {
            FIRST_VERSION => Namespace::Statement,
            _ => Namespace::Intent,
        }
    }

    fn without_id(network: &NetworkId, bytes: Bytes) -> Result<Self, DecodeError> {
        DecodeError::check_limit("the intent's size", bytes.len(), MAX_INTENT_BYTES)?;
        let mut cursor = Cursor::new("intent", &bytes);
        let is_version_1 = cursor.version()? == FIRST_VERSION;
        if cursor.array()? != network.prefix() {
            return Err(DecodeError::WrongNetwork);
        }
        cursor.take(DEADLINE - ACCOUNT)?;
        if is_version_1 {
            let (reference, _, lifetime) = (cursor.u64()?, cursor.take(32)?, cursor.u8()?.into());
            let is_valid = (1..=LIFETIME_BLOCKS).contains(&lifetime);
            if !is_valid || reference.checked_add(lifetime).is_none() {
                return Err(cursor.malformed("its lifetime is out of range"));
            }
        } else {
            cursor.u64()?;
        }
        Supply::read(&mut cursor)?;
        let (nullifier_count, output_count) = (cursor.u16()?, cursor.u16()?);
        check_counts(nullifier_count, output_count)?;
        let nullifiers_at = bytes.len() - cursor.rest().len();
        if has_repeat(
            cursor
                .take(nullifier_count * Nullifier::BYTES)?
                .as_chunks()
                .0,
        ) {
            return Err(cursor.malformed("it consumes the same note twice"));
        }
        for _ in 0..output_count {
            Output::read(&mut cursor)?;
        }
        let longest_record = match is_version_1 {
            true => MAX_VERSION_1_RECORD_BYTES,
            false => max_record_bytes(nullifier_count, output_count),
        };
        DecodeError::check_limit("the record's size", cursor.rest().len(), longest_record)?;
        Ok(Self {
            id: IntentId([0; 32]),
            nullifiers_at: nullifiers_at as u8,
            nullifier_count: nullifier_count as u16,
            output_count: output_count as u16,
            record_at: (bytes.len() - cursor.rest().len()) as u32,
            bytes,
        })
    }

    #[inline]
    pub fn id(&self) -> IntentId {
        self.id
    }

    #[inline]
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn version(&self) -> u8 {
        self.bytes[0]
    }

    #[inline]
    pub fn account(&self) -> AccountId {
        AccountId(self.array(ACCOUNT))
    }

    /// The account's nonce after this transaction.
    #[inline]
    pub fn nonce(&self) -> u64 {
        u64::from_le_bytes(self.array(NONCE))
    }

    #[inline]
    pub fn old_commitment(&self) -> Hash {
        Hash(self.array(OLD_COMMITMENT))
    }

    #[inline]
    pub fn new_commitment(&self) -> Hash {
        Hash(self.array(NEW_COMMITMENT))
    }

    /// No block whose chain clock is past this holds a transaction of the intent. A version 1 intent
    /// has no deadline, and ends by its lifetime.
    #[inline]
    pub fn deadline(&self) -> u64 {
        match self.version() {
            FIRST_VERSION => u64::MAX,
            _ => u64::from_le_bytes(self.array(DEADLINE)),
        }
    }

    /// The reference block that a version 1 intent fixes, and the last block that may hold it.
    pub fn version_1_window(&self) -> Option<(Reference, u64)> {
        (self.version() == FIRST_VERSION).then(|| {
            let reference = Reference::from_bytes(&self.array(VERSION_1_REFERENCE));
            let lifetime = u64::from(self.bytes[VERSION_1_LIFETIME]);
            (reference, reference.height + lifetime)
        })
    }

    pub fn supply(&self) -> Supply {
        let at = match self.version() {
            FIRST_VERSION => VERSION_1_SUPPLY,
            _ => SUPPLY,
        };
        Supply::read(&mut Cursor::new("intent", &self.bytes[at..])).expect("checked in decode")
    }

    #[inline]
    pub fn nullifiers(&self) -> impl ExactSizeIterator<Item = Nullifier> + Clone + '_ {
        let packed = &self.bytes[self.nullifiers_at.into()..self.outputs_at()];
        packed.as_chunks().0.iter().map(Nullifier::from_bytes)
    }

    #[inline]
    pub fn outputs(&self) -> impl ExactSizeIterator<Item = Output<&[u8]>> {
        let mut cursor = Cursor::new("intent", &self.bytes[self.outputs_at()..]);
        (0..self.output_count).map(move |_| Output::read(&mut cursor).expect("checked in decode"))
    }

    /// The outputs as they are encoded, back to back.
    #[inline]
    pub fn output_bytes(&self) -> &[u8] {
        &self.bytes[self.outputs_at()..self.record_at as usize]
    }

    pub fn record(&self) -> &[u8] {
        &self.bytes[self.record_at as usize..]
    }

    /// A claim only consumes notes. The pool lets claims wait behind everything else.
    pub fn is_claim(&self) -> bool {
        self.output_count == 0 && self.nullifier_count > 0 && self.supply() == Supply::Unchanged
    }

    /// It only takes a nonce: a void, a cancel or a change of keys.
    pub fn moves_nothing(&self) -> bool {
        self.output_count == 0 && self.nullifier_count == 0 && self.supply() == Supply::Unchanged
    }

    /// The pool has a line of its own for these, as one proof serves many notes.
    pub fn is_bulk_claim(&self) -> bool {
        self.is_claim() && usize::from(self.nullifier_count) >= BULK_CLAIM_NOTES
    }

    pub fn to_fields(&self) -> IntentFields {
        IntentFields {
            account: self.account(),
            nonce: self.nonce(),
            old_commitment: self.old_commitment(),
            new_commitment: self.new_commitment(),
            deadline: self.deadline(),
            supply: self.supply(),
            nullifiers: self.nullifiers().collect(),
            outputs: self.outputs().map(Output::to_owned).collect(),
            record: self.record().to_vec(),
        }
    }

    /// Asks the processor for the fixed fields, and for the first few notes in and out.
    #[inline]
    pub(crate) fn prefetch(&self) {
        const CACHE_LINE: usize = 64;
        let wanted = (self.record_at as usize).min(8 * CACHE_LINE);
        for offset in (0..wanted).step_by(CACHE_LINE) {
            prefetch_index(&self.bytes, offset);
        }
    }

    #[inline]
    fn outputs_at(&self) -> usize {
        usize::from(self.nullifiers_at) + Nullifier::BYTES * usize::from(self.nullifier_count)
    }

    fn array<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.bytes[at..].first_chunk().expect("checked in decode")
    }
}

fn check_counts(nullifiers: usize, outputs: usize) -> Result<(), DecodeError> {
    DecodeError::check_limit("the number of notes consumed", nullifiers, MAX_NOTES)?;
    DecodeError::check_limit("the number of notes made", outputs, MAX_NOTES)
}

fn has_repeat(nullifiers: &[[u8; Nullifier::BYTES]]) -> bool {
    nullifiers.len() > 1 && {
        let mut sorted: Vec<_> = nullifiers.iter().collect();
        sorted.sort_unstable();
        sorted.windows(2).any(|pair| pair[0] == pair[1])
    }
}
