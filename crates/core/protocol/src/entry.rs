//! What the replicas put in order.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    AccountId, Amendment, Batch, Change, Charter, Control, Credential, DecodeError, Genesis, Grant,
    Hash, Header, Intent, Namespace, NetworkId, Orders, PublicKey, Signature, SigningKey, decode,
    encode,
};

// An entry's first byte.
pub(crate) const BATCH: u8 = 1;
const DIRECTIVE: u8 = 2;
const VERSION_1_CLOSE: u8 = 3;
const CLOSE: u8 = 4;
const ORDERS: u8 = 5;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Entry {
    Batch(Batch),
    Directive(SignedDirective),
    Close(Close),
    /// They are in the log, and in no block.
    Orders(Orders),
}

/// Ends a block. [`Header::next_times`](crate::Header::next_times) says what the header makes of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Close {
    /// The leader's date, in ms since 1970.
    pub time_ms: u64,
    /// Absent until an upgrade is ordered, since a version 1 replica could not read it.
    pub pace: Option<Pace>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pace {
    /// The time since the block before was closed.
    pub elapsed_ms: u64,
    /// The least time between blocks that the leader promises for the next `LIFETIME_BLOCKS`.
    pub interval_ms: u32,
}

impl Close {
    /// What gives `header` its times again when its block is replayed on `parent`.
    pub fn of(genesis: &Genesis, parent: &Header, header: &Header) -> Self {
        Self {
            time_ms: header.time_ms,
            pace: Some(Pace {
                elapsed_ms: header.clock_ms.saturating_sub(genesis.clock_at(parent)),
                interval_ms: header.interval_ms,
            }),
        }
    }
}

impl Entry {
    pub fn decode(network: &NetworkId, bytes: Bytes) -> Result<Self, DecodeError> {
        match bytes.first() {
            Some(&BATCH) => Batch::decode(network, bytes).map(Self::Batch),
            Some(&DIRECTIVE) => decode("directive", &bytes[1..]).map(Self::Directive),
            Some(&VERSION_1_CLOSE) => decode("close", &bytes[1..]).map(|time_ms| {
                Self::Close(Close {
                    time_ms,
                    pace: None,
                })
            }),
            Some(&CLOSE) => decode("close", &bytes[1..]).map(|(time_ms, pace)| {
                Self::Close(Close {
                    time_ms,
                    pace: Some(pace),
                })
            }),
            Some(&ORDERS) => {
                (decode::<Orders>("orders", &bytes[1..])?.within_limit()).map(Self::Orders)
            }
            _ => Err(DecodeError::malformed("entry", "unknown kind")),
        }
    }

    /// Tells a close from its bytes, without the cost of decoding a batch.
    pub fn is_close(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(&(VERSION_1_CLOSE | CLOSE)))
    }

    /// Tells a close from its length alone. Every other entry holds a signature.
    pub fn may_be_close(length: usize) -> bool {
        length < size_of::<Signature>()
    }

    /// The directive in these bytes, if they are one. Its signature is not checked.
    pub fn directive_in(bytes: &[u8]) -> Option<Directive> {
        let signed = decode::<SignedDirective>("directive", bytes.strip_prefix(&[DIRECTIVE])?);
        Some(signed.ok()?.directive)
    }

    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Batch(batch) => batch.bytes().clone(),
            Self::Directive(directive) => encode(&(DIRECTIVE, directive)).into(),
            Self::Orders(orders) => encode(&(ORDERS, orders)).into(),
            Self::Close(Close { time_ms, pace }) => match pace {
                None => encode(&(VERSION_1_CLOSE, time_ms)).into(),
                Some(pace) => encode(&(CLOSE, time_ms, pace)).into(),
            },
        }
    }

    pub fn needs_own_block(&self) -> bool {
        matches!(self, Self::Directive(signed) if signed.directive.needs_own_block())
    }

    /// The places, falling, of the entries between two closes that their block leaves out: those
    /// that [need their own block](Directive::needs_own_block), if there is a batch. A leader never
    /// mixes the two, but it can fail before its close and leave the block to the next.
    pub fn left_out_of(entries: &[Self]) -> Vec<usize> {
        let has_batch = entries.iter().any(|it| matches!(it, Self::Batch(_)));
        let places = (0..entries.len()).rev();
        (places.filter(|at| has_batch && entries[*at].needs_own_block())).collect()
    }

    /// Empty unless this is a batch.
    pub fn intents(&self) -> &[Intent] {
        match self {
            Self::Batch(batch) => batch.intents(),
            Self::Directive(_) | Self::Close(_) | Self::Orders(_) => &[],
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
/// transactions included, so that the judging can be audited. Closes and orders add nothing.
pub fn entries_hash<'a>(network: &NetworkId, entries: impl IntoIterator<Item = &'a Entry>) -> Hash {
    let mut hasher = Namespace::Entries.hasher();
    for entry in entries {
        match entry {
            Entry::Batch(batch) => hasher.value(&batch.digest()),
            Entry::Directive(signed) => hasher.value(&signed.directive.digest(network)),
            Entry::Close(_) | Entry::Orders(_) => {}
        }
    }
    hasher.finish()
}

/// An order from the network's authority. Ordering one twice changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Directive {
    /// From this point of the log, nothing that the key proved or folded is accepted.
    Revoke(PublicKey),
    /// Blocks from `height` on follow the rules of `version`.
    Upgrade { version: u8, height: u64 },
    /// The replicas were restored at `time_ms` from a backup that lacks committed blocks. The
    /// header's `restored_ms` rises to that.
    Restored { time_ms: u64 },
    /// The network's keys from here on, if it may follow the charter in force.
    Charter(Arc<Charter>),
    /// It counts only if `serial` is above every earlier one, so nobody can repeat an old order.
    Control { serial: u64, control: Control },
    /// These accounts may open.
    Permit(Vec<AccountId>),
    /// A change to the [`Register`](crate::Register).
    Amend(Arc<Amendment>),
    /// A permit that this officer signs.
    OfficersPermit(Arc<Credential>, Vec<AccountId>),
    /// An amendment of lost blocks, under its first signature. Only its
    /// [restrictions](crate::Register::restrictions_of) take effect.
    Reinstate(Arc<Amendment>),
}

impl fmt::Display for Directive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Revoke(key) => write!(f, "revoke {key}"),
            Self::Upgrade { version, height } => write!(f, "version {version} from block {height}"),
            Self::Restored { time_ms } => write!(f, "restored from a backup at {time_ms} ms"),
            Self::Charter(charter) => write!(f, "charter {}", charter.serial),
            Self::Control { control, .. } => control.fmt(f),
            Self::Amend(amendment) => {
                let changes = amendment.changes.iter().map(Change::to_string);
                f.write_str(&Vec::from_iter(changes).join("; "))
            }
            Self::Reinstate(lost) => {
                write!(f, "the restrictions of: {}", Self::Amend(lost.clone()))
            }
            Self::Permit(accounts) | Self::OfficersPermit(_, accounts) => {
                f.write_str("permit")?;
                accounts.iter().try_for_each(|it| write!(f, " {it}"))
            }
        }
    }
}

impl Directive {
    pub fn sign(self, network: &NetworkId, authority: &SigningKey) -> SignedDirective {
        SignedDirective {
            signature: authority.sign(&self.digest(network)),
            directive: self,
        }
    }

    /// Wallets of release 0.4.0 parse every block that has transactions, and know only the other
    /// kinds. So these go in blocks without batches.
    pub fn needs_own_block(&self) -> bool {
        matches!(
            self,
            Self::Amend(_) | Self::OfficersPermit(..) | Self::Reinstate(_)
        )
    }

    pub fn holds_charter(&self) -> bool {
        match self {
            Self::Amend(it) => it.changes.iter().any(|it| matches!(it, Change::Charter(_))),
            _ => matches!(self, Self::Charter(_)),
        }
    }

    /// Who signs it, if the authority does not.
    pub fn officer(&self) -> Option<&Credential> {
        match self {
            Self::Amend(amendment) | Self::Reinstate(amendment) => amendment.officer.as_ref(),
            Self::OfficersPermit(officer, _) => Some(officer),
            _ => None,
        }
    }

    fn digest(&self, network: &NetworkId) -> Hash {
        match self {
            Self::Reinstate(lost) => Self::Amend(lost.clone()).digest(network),
            _ => Namespace::Directive.hash(&(network, self)),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDirective {
    pub directive: Directive,
    pub signature: Signature,
}

impl SignedDirective {
    /// Whether the authority signed it, or an officer whom the authority has certified. The register
    /// decides whether that officer still is one.
    pub fn is_issued_by(&self, genesis: &Genesis) -> bool {
        let digest = self.directive.digest(&genesis.network());
        match self.directive.officer() {
            None => genesis.authority_signed(&digest, &self.signature),
            Some(it) => {
                it.grant == Grant::Officer
                    && it.is_issued_by(genesis)
                    && it.key.signed(&digest, &self.signature)
            }
        }
    }
}
