//! What comes out of the state machine, and what it keeps across restarts.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_api::{Refusal, Request};
use tally_kernel::{AccountState, Note, Transaction};
use tally_protocol::{CheckedReceipt, Hash, Intent};

use crate::{Action, Failure, Generation, Key, Keys, Order};

/// Names one question of one wallet. The same question may be sent more than once.
pub type CallId = u64;

/// Who proves, and how long this device takes if it can.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Proving {
    #[default]
    Pool,
    /// The pool, unless it quotes a longer wait.
    Either(Duration),
    /// The device, unless its proof would come too late or is refused.
    Device(Duration),
}

#[derive(Debug, Clone)]
pub enum Output {
    /// Must be durable before any later output is acted on. The saves that one round of
    /// `poll_output` gives are made together or not at all.
    Save(Change),
    /// Answer with `handle_reply` or `handle_lost`.
    Send {
        call: CallId,
        request: Request,
    },
    /// Prove this on the device, and answer with `handle_proof`.
    Prove(Arc<Transaction>),
    Event(Event),
}

#[derive(Debug, Clone)]
pub enum Event {
    /// A new attempt was built, for the orders under `keys` and for the notes in its witness.
    Submitted {
        transaction: Arc<Transaction>,
        keys: Vec<Key>,
    },
    /// The pool is full. The wallet holds a place in line, and goes back by itself.
    Waiting { expected: Duration },
    /// A call went wrong. The wallet keeps trying: this is never an outcome.
    Setback(Refusal),
    Committed {
        key: Key,
        /// The commitment of a payment's note.
        note: Option<Hash>,
        transaction: Arc<Settled>,
    },
    /// The order will never commit, and the ledger has proved it.
    Failed { key: Key, failure: Failure },
    /// A note to this account. It may have been consumed already.
    NoteFound(Arc<HeldNote>),
    /// This account claimed or reclaimed a note that the wallet held.
    NoteConsumed {
        note: Arc<HeldNote>,
        transaction: Arc<Settled>,
    },
    /// The other party consumed a reclaimable note first.
    NoteLost(Arc<HeldNote>),
    /// A transaction of this account, from this device or another, after the events that it caused.
    Settled(Arc<Settled>),
    /// `sync` has finished.
    Synced,
    /// The account has a record that these keys cannot read: its key was rotated elsewhere.
    /// The wallet does nothing more.
    LockedOut,
}

/// A note that this account received, or sent and can reclaim.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldNote {
    pub position: u64,
    /// Its block, and that block's time.
    pub height: u64,
    pub time_ms: u64,
    pub commitment: Hash,
    pub note: Note,
}

/// A committed transaction of this account, with what its record says.
#[derive(Clone)]
pub struct Settled {
    pub intent: Intent,
    pub receipt: CheckedReceipt,
    /// Payments stand in the order of the intent's outputs.
    pub orders: Vec<Done>,
    /// The positions of the notes that it consumed.
    pub consumed: Vec<u64>,
    /// After the transaction.
    pub balance: u64,
}

impl std::fmt::Debug for Settled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.intent.fmt(f)
    }
}

#[derive(Debug, Clone)]
pub struct Done {
    pub key: Key,
    pub action: Action,
    pub note: Option<Note>,
}

/// How far the wallet has come.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// `None` until the ledger has said whether genesis funded the account.
    pub state: Option<AccountState>,
    /// Of `state`'s owner key.
    pub generation: Generation,
    /// The block of the transaction that made `state`, or 0.
    pub last_height: u64,
    /// The highest header that the wallet has checked.
    pub seen_height: u64,
    /// The last block that may hold an attempt that was sent on `state`.
    pub open_until: u64,
    /// Every note before this position has been read.
    pub cursor: u64,
    /// The block and nonce of each transaction whose reclaimable notes have no position yet.
    pub unlocated: Vec<(u64, u64)>,
}

#[derive(Debug, Clone)]
pub enum Change {
    Keys(Keys),
    Progress(Progress),
    Ordered(Order),
    Failed(Order, Failure),
    /// Ends its orders and consumes its notes, those that are yet to be found too.
    Settled(Arc<Settled>),
    Note(Arc<HeldNote>),
    NoteLost(u64),
}

/// What the changes add up to: all that a wallet needs after a restart.
#[derive(Debug, Clone)]
pub struct Saved {
    pub keys: Keys,
    pub progress: Progress,
    /// The unfinished ones, oldest first.
    pub orders: Vec<Order>,
    /// Those that are neither consumed nor lost.
    pub notes: Vec<Arc<HeldNote>>,
    /// Positions from the cursor on that the account has consumed.
    pub consumed_ahead: Vec<u64>,
}
