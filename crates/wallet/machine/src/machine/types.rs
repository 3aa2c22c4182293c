//! What comes out of the state machine.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_api::{Cause, Refusal, Request};
use tally_kernel::{Executed, Forbidden, KernelError, Note, Recovery, SignedIntent, execute};
use tally_protocol::{CheckedHeader, CheckedReceipt, Hash, Intent, IntentId, Keyring, Rulebook};

use super::Change;
pub use super::build::signing::SigningRequest;
use crate::{Action, Failure, Key, Writer};

/// Names one question of one wallet. The same question may be sent more than once.
pub type CallId = u64;

/// Who proves, and how long this device takes if it can.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Proving {
    #[default]
    Pool,
    /// The pool, unless it quotes a longer wait.
    Either(Duration),
    /// The device, unless its proof would come too late, is refused, or loses to another device's for 6 s.
    Device(Duration),
}

#[derive(Debug, Clone)]
pub enum Output {
    /// Must be durable before any later output is acted on. The saves that one round of
    /// `poll_output` gives are made together or not at all.
    Save(Change),
    /// Answer with `handle_reply` or `handle_lost`. Only the link can tell slow from dead, so the
    /// wallet itself waits as long as the slowest link could need.
    Send {
        call: CallId,
        request: Request,
    },
    /// Prove this on the device, and answer with `handle_proof`.
    Prove(Arc<DeviceJob>),
    Event(Event),
}

/// An attempt with the reference block that the device is to prove it against.
#[derive(Debug)]
pub struct DeviceJob {
    pub signed: Arc<SignedIntent>,
    pub reference: CheckedHeader,
    /// Shows the witness's anchor under `reference`.
    pub anchor_path: Vec<Hash>,
    pub rulebook: Rulebook,
}

impl DeviceJob {
    pub fn id(&self) -> IntentId {
        self.signed.intent.id()
    }

    pub fn execute(&self, keyring: &Keyring) -> Result<Executed, KernelError> {
        let SignedIntent { intent, witness } = &*self.signed;
        execute(
            keyring,
            &keyring.keys(),
            &self.rulebook,
            intent,
            witness,
            &self.reference,
            &self.anchor_path,
        )
    }
}

#[derive(Debug, Clone)]
pub enum Event {
    /// A new attempt was built, for the orders under `keys` and for the notes in its witness.
    Submitted {
        transaction: Arc<SignedIntent>,
        keys: Vec<Key>,
    },
    /// An attempt waits for the outside signer. Answer with `handle_signature`.
    NeedsSignature(Arc<SigningRequest>),
    /// A gateway has queued an attempt, and goes on with it if this device leaves. That is not
    /// durable: while the wallet stays, it sends the attempt again if the gateway loses it.
    Accepted {
        keys: Vec<Key>,
        expected: Duration,
    },
    /// The latest word on a wait: in the pool's queue, for a place in it, or for the device's proof.
    Waiting {
        expected: Duration,
    },
    /// The device's proof would outlast its reference block, so it has not begun. The pool gets
    /// the attempt, and the device begins if blocks grow long enough first.
    TooSlow {
        needs: Duration,
        window: Duration,
    },
    /// Another device of the account keeps winning the nonce, so the pool gets the attempt.
    Outrun,
    /// The device's proof has outlasted its window or has failed, so the pool gets the attempt.
    ProofMissed,
    /// The device's proof was refused, so the pool gets the attempt.
    ProofRefused(Cause),
    /// A call went wrong. The wallet keeps trying: this is never an outcome.
    Setback(Refusal),
    Committed {
        key: Key,
        /// The commitment of a payment's note.
        note: Option<Hash>,
        transaction: Arc<Settled>,
    },
    /// The order has passed its give-up time, and no attempt of this device can commit. That is not
    /// final: `Failed` follows once its key is void, or `Committed` if another device pays it first.
    Expired {
        key: Key,
    },
    /// The order will never commit, and the ledger has proved it. Its key is void there too, unless
    /// it is local to this device or the account has nothing to open with.
    Failed {
        key: Key,
        failure: Failure,
    },
    /// A note to this account. It may have been consumed already.
    NoteFound(Arc<HeldNote>),
    /// This account claimed or reclaimed a note that the wallet held. [`Settled::own`] says
    /// whether this device did.
    NoteConsumed {
        note: Arc<HeldNote>,
        transaction: Arc<Settled>,
    },
    /// The other party consumed a reclaimable note first.
    NoteLost(Arc<HeldNote>),
    /// A hold has run out uncaptured. Its sender can now claim or spend it as it would a payment.
    HoldExpired(Arc<HeldNote>),
    /// A transaction of this account, from this device or another, after the events that it caused.
    Settled(Arc<Settled>),
    /// Guardians have let another key start a recovery. Any transaction of a governing key vetoes it.
    RecoveryPending(Recovery),
    /// The account's rules allow no claim or void now. The wallet tries again later.
    ClaimForbidden(Forbidden),
    /// `sync` has finished.
    Synced,
    /// The chain no longer holds a block that the wallet saw, at or below `seen_height`. The
    /// wallet reads everything again, with all the events of a restore, and then gives `Reread`.
    BlocksLost {
        seen_height: u64,
    },
    Reread,
    /// The chain has lost blocks, which may have held a cancel of these orders. Unless an attempt
    /// that was sent commits, they are paid only if they are given again.
    WithdrawnByLoss {
        keys: Vec<Key>,
    },
    /// The account has a record that these keys cannot read: its key was rotated elsewhere.
    /// The wallet does nothing more.
    LockedOut,
}

/// A note that this account received, or sent and can reclaim.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldNote {
    pub position: u64,
    /// Its block, and that block's date.
    pub height: u64,
    pub time_ms: u64,
    pub commitment: Hash,
    pub note: Note,
    /// Its block's chain clock, which dates its reclaim moment.
    pub clock_ms: u64,
}

/// A committed transaction of this account, with what its record says.
#[derive(Clone)]
pub struct Settled {
    pub intent: Intent,
    pub receipt: CheckedReceipt,
    /// Payments stand in the order of the intent's outputs.
    pub orders: Vec<Done>,
    /// Keys that it voids: no device pays under one unless it is told to try that key again.
    pub voided: Vec<Key>,
    /// The positions of the notes that it consumed.
    pub consumed: Vec<u64>,
    /// After the transaction.
    pub balance: u64,
    /// This wallet built it, since it was loaded. Otherwise another device or an earlier run did.
    pub own: bool,
    pub writer: Writer,
    /// Its record says that its keys of the form `NAME:n` are no payout's rows.
    pub denies_rows: bool,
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
