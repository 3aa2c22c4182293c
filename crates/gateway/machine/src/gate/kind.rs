//! The kinds of work at the door, and what a call weighs. Nothing here hashes or checks a call.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;
use tally_api::{Call, Cause, serve::Class};
use tally_protocol::{AccountId, BULK_CLAIM_NOTES, Intent, Tag};

use super::memory::Memory;
use crate::Client;

/// Work is counted in small reads, from the call to its answer. `journal/gate.md` has the measurements.
pub(super) const JOB_WORK: f64 = 3.0;
pub(super) const DATAGRAM_WORK: f64 = 1.0;
pub(super) const HANDSHAKE_WORK: f64 = 8.0;
pub(super) const PING_WORK: f64 = 1.0;
/// So many bytes cost the gateway as much as a small read, and the stages behind it as much as a payment.
const BYTES_A_UNIT: usize = 1 << 10;
/// A larger intent pays over 70 payees, or claims hundreds of notes.
const BULK_BYTES: usize = 16 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// New payments, cancels, and the claims that have a proof or many notes, or that a payment waits for.
    Payments,
    /// Questions about a transaction that was let in, and its resends.
    Receipts,
    /// Other questions about a transaction, and the reads of payers who met trouble.
    Outcomes,
    Reads,
    /// Payments that were refused before. So a caller gains nothing by coming back early, and what an
    /// overload leaves behind keeps no new payment out.
    Retries,
    Bulk,
    Claims,
    Handshakes,
    Pings,
}

impl Kind {
    pub const COUNT: usize = 9;
    pub const ALL: [Self; Self::COUNT] = {
        use Kind::*;
        [
            Payments, Receipts, Outcomes, Reads, Retries, Bulk, Claims, Handshakes, Pings,
        ]
    };

    /// Its per cent of a stage while every kind wants more. What one leaves goes to the others in proportion.
    pub fn share(self) -> f64 {
        match self {
            Self::Payments => 60.0,
            Self::Receipts | Self::Outcomes | Self::Reads => 7.0,
            Self::Handshakes => 6.0,
            Self::Retries => 4.0,
            Self::Bulk | Self::Claims | Self::Pings => 3.0,
        }
    }
}

/// What the gate needs to know of a call.
pub(super) struct Weighed<'a> {
    call: &'a Call,
    class: Class,
    /// Empty if it has none.
    intent: &'a [u8],
    /// For this gateway's cores, and for the stages behind it.
    pub work: f64,
    pub jobs: usize,
}

/// What is remembered, each under a key of its own.
#[derive(Hash)]
enum Fact<'a> {
    LetIn(&'a [u8]),
    HasJob(&'a AccountId, u64),
    /// It stays the same when a wallet builds the payment anew, as it does once a short deadline has passed.
    Refused(&'a AccountId, u64, Option<Tag>),
    Pays(&'a AccountId),
}

impl Fact<'_> {
    fn key(&self) -> u64 {
        FixedState::default().hash_one(self)
    }
}

/// What so many transactions with so many bytes take of the stages behind the gateway.
pub(crate) fn weight_of_jobs(count: usize, bytes: usize) -> usize {
    count.max(bytes / BYTES_A_UNIT)
}

/// That is how a wallet that has given up learns whether its payment committed.
pub(super) fn is_payers_read(memory: &Memory, call: &Call) -> bool {
    matches!(call, Call::Account(account) | Call::Transactions { account, .. }
        if memory.has(Fact::Pays(account).key()))
}

impl<'a> Weighed<'a> {
    pub fn new(client: Client, call: &'a Call, class: Class) -> Self {
        let (intent, more_bytes) = match call {
            Call::Prove {
                intent,
                sealed_witness: more,
                ..
            }
            | Call::Submit {
                intent,
                proof: more,
                ..
            } => (&intent[..], Some(more.len())),
            Call::Outcome { intent, .. } => (&intent[..], None),
            _ => (&[][..], None),
        };
        let own = match call {
            Call::Prove { .. } | Call::Submit { .. } => JOB_WORK,
            _ => crate::reads::items(call).max(1) as f64,
        };
        let by_size = (intent.len() + more_bytes.unwrap_or(0)) / BYTES_A_UNIT;
        let by_datagram = f64::from(matches!(client, Client::Datagram(_))) * DATAGRAM_WORK;
        Self {
            call,
            class,
            intent,
            work: own + by_size as f64 + by_datagram,
            jobs: more_bytes.map_or(0, |_| weight_of_jobs(1, intent.len())),
        }
    }

    /// Its sender has spent a proof on it, which is lost if it waits too long. Nothing is repeated meanwhile.
    pub fn has_proof(&self) -> bool {
        matches!(self.call, Call::Submit { .. })
    }

    /// The height of the block that its proof refers to.
    pub fn reference(&self) -> Option<u64> {
        match self.call {
            Call::Submit { reference, .. } => Some(reference.height),
            _ => None,
        }
    }

    pub fn kind(&self, memory: &Memory) -> Kind {
        let has = |fact: Fact| memory.has(fact.key());
        let Some((account, nonce, nullifiers, payee)) = Intent::outline(self.intent) else {
            return match *self.call == Call::TIP || is_payers_read(memory, self.call) {
                true => Kind::Outcomes,
                false => Kind::Reads,
            };
        };
        let has_job = |nonce| has(Fact::HasJob(&account, nonce));
        if self.intent.len() > BULK_BYTES {
            Kind::Bulk
        } else if has(Fact::LetIn(self.intent)) {
            Kind::Receipts
        } else if self.jobs == 0 {
            Kind::Outcomes
        } else if payee.is_some()
            && !self.has_proof()
            && (self.class == Class::Background || has(Fact::Refused(&account, nonce, payee)))
        {
            Kind::Retries
        } else if payee.is_some()
            || self.has_proof()
            || nullifiers >= BULK_CLAIM_NOTES
            || has_job(nonce)
            || has_job(nonce.wrapping_add(1))
        {
            Kind::Payments
        } else {
            Kind::Claims
        }
    }

    pub fn remember(&self, memory: &mut Memory, is_let_in: bool) {
        let outline = Intent::outline(self.intent).filter(|_| self.jobs > 0);
        let Some((account, nonce, _, payee)) = outline else {
            return;
        };
        memory.add(Fact::Pays(&account).key());
        if is_let_in {
            memory.add(Fact::LetIn(&self.intent[..self.intent.len().min(BULK_BYTES)]).key());
            memory.add(Fact::HasJob(&account, nonce).key());
        } else {
            memory.add(Fact::Refused(&account, nonce, payee).key());
        }
    }

    /// `POOL_FULL` where that does no harm, since it has wallets of every release just wait. `OVERLOADED`
    /// has older ones open a session, and keep asking after their payment.
    pub fn cause(&self, client: Client) -> Cause {
        match (self.call, client) {
            // A wallet answers `POOL_FULL` to these by showing the pool its witness.
            (Call::Submit { .. } | Call::Outcome { .. }, _) => Cause::Overloaded,
            (Call::Prove { .. }, _) | (_, Client::Datagram(_)) => Cause::PoolFull,
            _ => Cause::Overloaded,
        }
    }
}
