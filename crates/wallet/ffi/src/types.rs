//! The library's values as plain records. Amounts are in minor units, and ids are in hex.

use std::{sync::Arc, time::Duration};

use tally_protocol::Genesis;
use tally_wallet::{self as wallet, Balance, Connection, DeviceProver, NoteStatus, Stop};

use crate::{
    error::{WalletError, invalid},
    record::{record, text},
    signer::{Signer, adapt},
};

#[derive(uniffi::Record)]
pub struct Options {
    /// Encrypts a new file, and opens an encrypted one.
    #[uniffi(default = None)]
    passphrase: Option<String>,
    /// The text of a device key file, which lets this device prove when the pool would be slower.
    #[uniffi(default = None)]
    device_key: Option<String>,
    /// A payment that has not committed this long after it was first given never does. 120 if absent.
    #[uniffi(default = None)]
    give_up_seconds: Option<u64>,
    /// How long a call waits for a network that does not answer. 30 if absent.
    #[uniffi(default = None)]
    timeout_seconds: Option<u64>,
    /// The app draws its own keys and gives none to another device of the account. A payment then
    /// fails with no transaction, even while the provers are down.
    #[uniffi(default = false)]
    alone: bool,
    /// Unfinished payments are resumed only after the first call, so that a `cancel` can come before them.
    #[uniffi(default = false)]
    waits_for_first_call: bool,
    /// Signs in each role of the account's policy that names its key.
    #[uniffi(default = None)]
    signer: Option<Arc<dyn Signer>>,
}

pub fn options(given: Option<Options>) -> Result<wallet::Options, WalletError> {
    let defaults = wallet::Options::default();
    let Some(given) = given else {
        return Ok(defaults);
    };
    // The parser's message could quote the key.
    let parse = |json: String| {
        serde_json::from_str(json.trim_start_matches('\u{feff}'))
            .map_err(|_| invalid("the device key is not valid"))
    };
    let key = given.device_key.map(parse).transpose()?;
    Ok(wallet::Options {
        passphrase: given.passphrase.map(Into::into),
        device: key.map(|key| DeviceProver { key, always: false }),
        give_up_after: given
            .give_up_seconds
            .map_or(defaults.give_up_after, Duration::from_secs),
        patience: given
            .timeout_seconds
            .map_or(defaults.patience, Duration::from_secs),
        signer: given.signer.map(adapt).transpose()?,
        alone: given.alone,
        waits_for_first_call: given.waits_for_first_call,
    })
}

#[derive(uniffi::Record)]
pub struct Payment {
    /// The idempotency key: a payment is made at most once under it.
    key: String,
    to: String,
    amount: u64,
    #[uniffi(default = "")]
    memo: String,
    /// Tell the recipient this wallet's address.
    #[uniffi(default = false)]
    return_address: bool,
    /// Lets the payer take it back if it is unclaimed after this many quarters of a second.
    #[uniffi(default = None)]
    reclaim_after: Option<u64>,
    /// The same, in seconds.
    #[uniffi(default = None)]
    reclaim_after_seconds: Option<u64>,
}

impl Payment {
    pub fn into_order(
        self,
        genesis: &Genesis,
    ) -> Result<(wallet::Key, wallet::Action), WalletError> {
        let blocks = |it| wallet::Payment::reclaim_blocks(genesis, Duration::from_secs(it));
        let window = self.reclaim_after_seconds.map(blocks);
        if window.and(self.reclaim_after).is_some() {
            return Err(invalid(
                "give only one of reclaim_after and reclaim_after_seconds",
            ));
        }
        let payment = wallet::Payment {
            to: self.to.parse().map_err(invalid)?,
            amount: self.amount,
            memo: self.memo,
            return_address: self.return_address,
            reclaim_after: window.or(self.reclaim_after),
        };
        Ok((
            self.key.parse().map_err(invalid)?,
            wallet::Action::Pay(payment),
        ))
    }
}

record! {
    /// Where a payment committed. The wallet has checked and stored its receipt.
    struct Commit {
        transaction: String = text,
        height: u64,
        time_ms: u64,
        /// An earlier call or another device made the payment, so this call moved nothing.
        repeat: bool,
        /// The payment's id, as its recipient sees it. Absent for a mint, a redeem or a rotation.
        #[uniffi(default = None)]
        note: Option<String> = payment_id,
    }
}

fn payment_id(note: Option<tally_kernel::Note>) -> Option<String> {
    note.map(|it| it.commitment().to_string())
}

record! {
    /// The money in circulation at one block, which the replicas have attested.
    struct SupplyAt {
        supply: u64,
        height: u64,
        time_ms: u64,
        block: String = text,
    }
}

/// A control of the operator's under which the account can neither pay nor claim.
#[uniffi::remote(Enum)]
pub enum Stop {
    Frozen,
    NoPermit,
}

/// Exactly one of these is set.
#[derive(uniffi::Record)]
pub struct Submitted {
    commit: Option<Commit>,
    /// A gateway has queued the payment, and expects this wait. That is no promise.
    expected_wait_ms: Option<u64>,
}

impl From<wallet::Submitted> for Submitted {
    fn from(submitted: wallet::Submitted) -> Self {
        let (commit, wait) = match submitted {
            wallet::Submitted::Committed(commit) => (Some((*commit).into()), None),
            wallet::Submitted::Accepted { expected } => (None, Some(expected.as_millis() as u64)),
        };
        Self {
            commit,
            expected_wait_ms: wait,
        }
    }
}

#[uniffi::remote(Record)]
pub struct Balance {
    /// In the account.
    pub balance: u64,
    /// In notes that wait for it. A payment claims them by itself when it needs them.
    pub unclaimed: u64,
    pub unclaimed_notes: u64,
    /// The part of `unclaimed` that its senders may take back until it is claimed.
    pub revocable: u64,
    /// For payments with no outcome yet. They may still take this from the account.
    pub set_aside: u64,
    /// In reclaimable notes that it sent and that nobody has claimed.
    pub reclaimable: u64,
    pub height: u64,
    /// Sent or received in blocks that the network has lost. The history names them.
    pub lost_payments: u64,
    /// What new payments can count on: the balance and the final notes, less what is set aside.
    #[uniffi(default = 0)]
    pub spendable: u64,
    /// As of the last read of the account. While it is set, nothing is spendable.
    #[uniffi(default = None)]
    pub stopped_by: Option<Stop>,
    /// In holds that it has given, and that have not ended.
    pub held: u64,
    /// The same for mandates, which it can cancel.
    pub mandated: u64,
    #[uniffi(default = None)]
    pub statements_void_after: Option<u64>,
    /// What its tier will charge on `unclaimed`.
    #[uniffi(default = 0)]
    pub fees: u64,
    /// Only if `restore` was cut off. Call it again, since one of these may be a payment.
    #[uniffi(default = None)]
    pub unsearched_notes: Option<u64>,
}

#[derive(uniffi::Record)]
pub struct Claimed {
    notes: u64,
    amount: u64,
    /// The other party consumed these first.
    lost_notes: u64,
    /// The account has these, but through another call or another device.
    notes_taken_elsewhere: u64,
}

impl From<wallet::Claimed> for Claimed {
    fn from(claimed: wallet::Claimed) -> Self {
        Self {
            notes: claimed.consumed.len() as u64,
            amount: claimed.amount(),
            lost_notes: claimed.lost.len() as u64,
            notes_taken_elsewhere: claimed.elsewhere.len() as u64,
        }
    }
}

/// `Idle` while there is no call, and so nothing to know.
#[uniffi::remote(Enum)]
pub enum Connection {
    Idle,
    Connecting,
    Connected,
    Unreachable,
}

/// What has become of a receipt's payment.
#[derive(uniffi::Enum)]
pub enum Standing {
    Unclaimed,
    Claimed,
    Reclaimed,
}

impl From<NoteStatus> for Standing {
    fn from(status: NoteStatus) -> Self {
        match status {
            NoteStatus::Unclaimed => Self::Unclaimed,
            NoteStatus::Claimed => Self::Claimed,
            NoteStatus::Reclaimed => Self::Reclaimed,
        }
    }
}

#[derive(uniffi::Record)]
pub struct PaymentRequest {
    to: String,
    amount: Option<u64>,
    memo: String,
    /// The idempotency key to pay it under, if it asks for a single payment.
    key: Option<String>,
    /// In seconds since 1970.
    expires: Option<u64>,
}

impl From<wallet::PaymentRequest> for PaymentRequest {
    fn from(request: wallet::PaymentRequest) -> Self {
        Self {
            to: request.to.to_string(),
            key: request.key().map(|key| key.to_string()),
            amount: request.amount,
            expires: request.expires,
            memo: request.memo,
        }
    }
}

#[derive(uniffi::Record)]
pub struct ProvedPayment {
    /// The payment's id. A receipt can be shown many times, so keep the ids that you have honoured.
    note: String,
    amount: u64,
    /// Account ids.
    payer: String,
    recipient: String,
    memo: String,
    /// If it is unclaimed, the payer may take it back from this time, and by this block.
    reclaim_time_ms: Option<u64>,
    reclaim_height: Option<u64>,
    /// It is shown to be readable at the address `to`. A version 1 receipt cannot show that.
    readable: bool,
    transaction: String,
    height: u64,
    time_ms: u64,
    /// The id of the one-time request that it pays.
    request: Option<String>,
}

impl ProvedPayment {
    pub fn new(genesis: &Genesis, paid: wallet::ProvedPayment, readable: bool) -> Self {
        let reclaimable = wallet::Reclaimable::of_receipt(genesis, &paid);
        let (memo, request) = wallet::PaymentRequest::split_memo(&paid.note.memo);
        Self {
            note: paid.note.commitment().to_string(),
            amount: paid.note.amount,
            payer: paid.payer.to_string(),
            recipient: paid.note.recipient.to_string(),
            reclaim_time_ms: reclaimable.reclaim_time_ms,
            reclaim_height: reclaimable.reclaim_height,
            readable,
            memo: memo.to_owned(),
            request: request.map(str::to_owned),
            transaction: paid.transaction.to_string(),
            height: paid.height,
            time_ms: paid.time_ms,
        }
    }
}
