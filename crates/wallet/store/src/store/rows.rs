//! What the rows of a wallet file hold.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_config::files;
use tally_kernel::Note;
use tally_protocol::{Genesis, Header, Intent, IntentId, Receipt, encode};

use crate::{
    Action, Done, Error, Failure, Key, Limit, OpenOrder, Progress, Settled,
    shell::{Clock, CutOff},
};

/// How far the file has come. A file that has moved past a key and lost its row would pay that key
/// again, and no row's checksum can show that another is missing. So this counts them.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Mark {
    pub progress: Progress,
    pub committed_keys: u64,
    /// Last in every version of the file.
    pub writes: u64,
}

/// What the shell keeps between runs, apart from the state machine's own.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Memory {
    pub clock: Clock,
    pub cut_off: Vec<CutOff>,
    /// The chain has lost blocks, and the user has not been told.
    pub has_news_of_loss: bool,
    /// What the client has learned of the gateways, as JSON.
    pub learned: String,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredOrder {
    pub key: Key,
    pub action: Action,
    pub fate: Fate,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    Pending { give_up_ms: u64, limit: Limit },
    Committed(Box<Commit>),
    Failed(Failure),
}

impl Fate {
    pub(super) fn pending(OpenOrder { order, limit, .. }: &OpenOrder) -> Self {
        Self::Pending {
            give_up_ms: order.give_up_at.as_millis().try_into().unwrap_or(u64::MAX),
            limit: *limit,
        }
    }

    pub fn has_failed(&self) -> bool {
        matches!(self, Self::Failed(_))
    }
}

/// Where an order committed. The wallet has checked and stored the receipt.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub transaction: IntentId,
    pub nonce: u64,
    pub height: u64,
    pub time_ms: u64,
    /// What a payment made.
    pub note: Option<Note>,
    /// Its block's chain clock.
    pub clock_ms: u64,
    /// An earlier call or another device carried it out, so this call moved nothing.
    #[borsh(skip)]
    pub repeat: bool,
}

/// What one of the account's transactions did with keys, as its record says.
pub(super) struct Transacted<'a> {
    pub intent: &'a Intent,
    pub block: &'a Header,
    pub orders: &'a [Done],
    pub voided: &'a [Key],
    pub balance: u64,
    pub own: bool,
}

impl<'a> Transacted<'a> {
    pub fn of(settled: &'a Settled) -> Self {
        Self {
            intent: &settled.intent,
            block: settled.receipt.header(),
            orders: &settled.orders,
            voided: &settled.voided,
            balance: settled.balance,
            own: settled.own,
        }
    }

    pub fn commit(&self, genesis: &Genesis, done: &Done) -> Commit {
        Commit {
            transaction: self.intent.id(),
            nonce: self.intent.nonce(),
            height: self.block.height,
            time_ms: self.block.time_ms,
            note: done.note.clone(),
            clock_ms: genesis.clock_at(self.block),
            repeat: false,
        }
    }
}

impl Commit {
    pub(crate) fn new(genesis: &Genesis, settled: &Settled, done: &Done) -> Self {
        Transacted::of(settled).commit(genesis, done)
    }

    pub(crate) fn repeated(self) -> Self {
        Self {
            repeat: true,
            ..self
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredTransaction {
    pub intent: Vec<u8>,
    pub receipt: Receipt,
}

/// SQLite keeps no checksums of its own.
pub(super) fn pack(value: &impl BorshSerialize) -> Vec<u8> {
    files::with_checksum(encode(value))
}

pub(super) fn unpack<T: BorshDeserialize>(body: &[u8]) -> Result<T, Error> {
    borsh::from_slice(files::checked(body).ok_or(Error::Damaged)?).or(Err(Error::Damaged))
}

/// The value in one column of a row.
pub(super) fn column<T: BorshDeserialize>(row: &rusqlite::Row, index: usize) -> Result<T, Error> {
    unpack(row.get_ref(index)?.as_blob().or(Err(Error::Damaged))?)
}
