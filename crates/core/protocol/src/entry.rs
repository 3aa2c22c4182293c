//! What the replicas put in order.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Batch, DecodeError, Genesis, Hash, Intent, Namespace, NetworkId, PublicKey, Signature,
    SigningKey, decode, encode,
};

// An entry's first byte.
pub(crate) const BATCH: u8 = 1;
const DIRECTIVE: u8 = 2;
const SEAL: u8 = 3;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Entry {
    Batch(Batch),
    Directive(SignedDirective),
    /// Closes the block. The block's time is the later of this and its parent's.
    Seal {
        time_ms: u64,
    },
}

impl Entry {
    pub fn decode(network: &NetworkId, bytes: Bytes) -> Result<Self, DecodeError> {
        match bytes.first() {
            Some(&BATCH) => Batch::decode(network, bytes).map(Self::Batch),
            Some(&DIRECTIVE) => decode("directive", &bytes[1..]).map(Self::Directive),
            Some(&SEAL) => decode("seal", &bytes[1..]).map(|time_ms| Self::Seal { time_ms }),
            _ => Err(DecodeError::malformed("entry", "unknown kind")),
        }
    }

    /// Tells a seal from its bytes, without the cost of decoding a batch.
    pub fn is_seal(bytes: &[u8]) -> bool {
        bytes.first() == Some(&SEAL)
    }

    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Batch(batch) => batch.bytes().clone(),
            Self::Directive(directive) => encode(&(DIRECTIVE, directive)).into(),
            Self::Seal { time_ms } => encode(&(SEAL, time_ms)).into(),
        }
    }

    /// Empty unless this is a batch.
    pub fn intents(&self) -> &[Intent] {
        match self {
            Self::Batch(batch) => batch.intents(),
            Self::Directive(_) | Self::Seal { .. } => &[],
        }
    }

    /// The intents, for a pass that reads each one's fields. A large block outgrows the
    /// processor's cache, so each is asked for a few steps before its turn.
    pub fn read_intents(&self) -> impl ExactSizeIterator<Item = &Intent> {
        const STEPS_AHEAD: usize = 6;
        let intents = self.intents();
        let mut ahead = intents.iter().skip(STEPS_AHEAD);
        intents
            .iter()
            .inspect(move |_| ahead.next().map_or((), Intent::prefetch))
    }
}

/// A header's `entries_hash`: the block's batches and directives in log order, rejected
/// transactions included, so that the judging can be audited. A seal adds nothing.
pub fn entries_hash<'a>(network: &NetworkId, entries: impl IntoIterator<Item = &'a Entry>) -> Hash {
    let mut hasher = Namespace::Entries.hasher();
    for entry in entries {
        match entry {
            Entry::Batch(batch) => hasher.value(&batch.digest()),
            Entry::Directive(signed) => hasher.value(&signed.directive.digest(network)),
            Entry::Seal { .. } => {}
        }
    }
    hasher.finish()
}

/// An order from the network's authority. Ordering one twice changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Directive {
    /// From this point of the log, nothing that the key proved or folded is accepted.
    Revoke(PublicKey),
    /// Blocks from `height` on follow the rules of `version`.
    Upgrade { version: u8, height: u64 },
}

impl Directive {
    pub fn sign(self, network: &NetworkId, authority: &SigningKey) -> SignedDirective {
        SignedDirective {
            directive: self,
            signature: authority.sign(&self.digest(network)),
        }
    }

    fn digest(&self, network: &NetworkId) -> Hash {
        Namespace::Directive.hash(&(network, self))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDirective {
    pub directive: Directive,
    pub signature: Signature,
}

impl SignedDirective {
    pub fn is_issued_by(&self, genesis: &Genesis) -> bool {
        let digest = self.directive.digest(&genesis.network());
        genesis
            .parameters()
            .authority
            .signed(&digest, &self.signature)
    }
}
