use std::path::PathBuf;

use rusqlite::{ErrorCode, ffi::SQLITE_IOERR_DATA};
use tally_kernel::Forbidden;

use crate::{
    Commit, DocumentError, Failure, HoldRefusal, Key, OrderError, ProofError, RequestError,
};

/// Only `Failed` says that an order will never commit.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] OrderError),
    #[error(transparent)]
    Hold(#[from] HoldRefusal),
    #[error(transparent)]
    Document(#[from] DocumentError),
    #[error("no recovery by this key is pending: it was vetoed or replaced, or its block was lost")]
    Vetoed,
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("request {0:?} was made for another amount, and its link may be paid: give a new id")]
    IdReused(String),
    #[error(
        "request {0:?} has a late payment, which a later expiry would let settle it: give a new id"
    )]
    PaidLate(String),
    #[error("request {0:?} was withdrawn: give a new id")]
    RequestWithdrawn(String),
    #[error("it is too late to withdraw request {0:?}, which has been paid")]
    RequestPaid(String),
    #[error("this wallet file has made no request with the id {0:?}")]
    NoSuchRequest(String),
    #[error("request {0:?} was paid in a closed period: give a new id")]
    RequestClosed(String),
    #[error(
        "that begins in a closed period, which has left this wallet file. Go on from the cursor {cursor}"
    )]
    PeriodClosed { cursor: String },
    #[error("the order under key {0:?} will never commit: {1}")]
    Failed(Key, Failure),
    #[error(
        "the outcome under key {0:?} is unknown, and repeating the order with that key is safe: {1}"
    )]
    Unknown(Key, String),
    #[error(
        "this try under key {0:?} has expired unpaid. Another device can pay the key until it is void, so repeat the order for its final answer"
    )]
    TryExpired(Key),
    #[error(
        "the payment under key {0:?} was made and then taken back, so its recipient does not have it. Pay under a new key"
    )]
    TakenBack(Key),
    /// The order has no key of the user's, and may or may not be meant as a second one.
    #[error("no second payment was made: the same order was carried out in block {}, under key {:?}", .1.height, .0)]
    Repeat(Key, Box<Commit>),
    /// Only the user can tell whether the order under that key stands for this one.
    #[error("nothing was paid now: {1}")]
    Uncertain(Key, String),
    #[error("nothing was paid: the payments come to {needed}, and the wallet has {available}")]
    Short { needed: u128, available: u64 },
    /// It could not void the key, so this is a refusal and no final answer.
    #[error(
        "nothing was paid (overdraft): the account has never had money. This device has dropped the order, and its key can still be used"
    )]
    Unfunded,
    #[error("{paid} of the payments are made, and {} are not. First, {cause}", unpaid.len())]
    Partly {
        paid: usize,
        unpaid: Vec<Key>,
        cause: Box<Error>,
    },
    #[error("nothing was claimed: this account has claimed that payment before")]
    ClaimedBefore,
    #[error("nothing was claimed: the payer has taken that payment back")]
    PayerTookItBack,
    #[error("nothing was paid: the request has expired")]
    Expired,
    #[error("nothing was refunded: {0}")]
    NoRefund(String),
    #[error("the ledger does not hold that payment: {0}")]
    NotInChain(String),
    #[error("it is too late to cancel: the order under key {:?} committed in block {}", .0, .1.height)]
    TooLate(Key, Box<Commit>),
    #[error("this wallet file has no order under key {0:?}")]
    NoSuchOrder(Key),
    #[error("the network has lost blocks, and the wallet must go online to read the chain again")]
    Rereading,
    #[error(
        "no payment to this account has the cursor {cursor}: it is mistyped, or its block was lost when the network was restored. The last one before it is {before}. Check what you have stored since then against the history, where payments are named by their \"note\""
    )]
    UnknownCursor { cursor: u64, before: u64 },
    #[error(
        "this wallet gave out no such cursor, or a loss of blocks has changed its history since"
    )]
    UnknownPage,
    #[error(
        "the network has lost blocks, so a position may have named another hold: list them from the start, and go on from an entry's \"cursor\""
    )]
    AmbiguousPosition,
    #[error("the wallet has not read all that this needs: let it go online")]
    NotRead,
    /// By a control of the operator's. The notes stay, and can be claimed once it is lifted.
    #[error("nothing was claimed: {0}")]
    Stopped(String),
    /// The same control keeps the account from taking its money.
    #[error("the account cannot take payments: {0}")]
    CannotClaim(String),
    #[error("the network does not answer: {0}")]
    Unreachable(String),
    #[error(
        "the account's key was rotated on another device: restore this wallet from the recovery phrase"
    )]
    LockedOut,
    #[error("the wallet is protected by a passphrase, and none was given")]
    NeedsPassphrase,
    #[error("the passphrase is wrong")]
    WrongPassphrase,
    #[error("there is no wallet at {0}")]
    Missing(PathBuf),
    #[error("{0} exists already, and a wallet is never overwritten")]
    Exists(PathBuf),
    #[error("{0} is in use by another process")]
    InUse(PathBuf),
    #[error("{0} is not a Tally wallet")]
    NotAWallet(PathBuf),
    #[error("the wallet file has version {0}, which this program does not read")]
    UnknownVersion(u32),
    #[error("the wallet file is damaged: restore it from the recovery phrase")]
    Damaged,
    #[error("cannot use the wallet file: {0}")]
    Storage(String),
    #[error("this wallet has no committed payment under key {0:?}")]
    NoSuchPayment(Key),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("{0}")]
    Setup(String),
    #[error("the wallet is closed")]
    Closed,
}

impl Error {
    /// Names the cause, for programs. A code never changes its meaning.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Refused(OrderError::KeyReused(_)) | Self::Failed(_, Failure::KeyReused) => {
                "key_reused"
            }
            Self::Refused(OrderError::NotReclaimable) => "not_reclaimable",
            Self::Refused(OrderError::TooManyOrders) => "overloaded",
            Self::Refused(OrderError::Forbidden(why)) => match why {
                Forbidden::NeedsApproval => "needs_approval",
                Forbidden::BalanceCap
                | Forbidden::DailyCap
                | Forbidden::RoleAmount
                | Forbidden::RoleTransactions => "over_limit",
                Forbidden::RecoveryTooSoon => "too_soon",
                Forbidden::Declined => "declined",
                _ => "forbidden",
            },
            Self::Hold(refusal) => refusal.code(),
            Self::Failed(_, Failure::HoldEnded) => "hold_ended",
            Self::Refused(OrderError::ViewOnly) => "read_only",
            Self::Vetoed => "vetoed",
            Self::Document(_) => "invalid",
            Self::Refused(_) | Self::Request(_) | Self::Proof(_) | Self::Setup(_) => "invalid",
            Self::Failed(_, Failure::Overdraft | Failure::NotOpen)
            | Self::Short { .. }
            | Self::Unfunded => "overdraft",
            Self::Failed(_, Failure::GaveUp) => "gave_up",
            Self::Failed(_, Failure::Cancelled) => "cancelled",
            Self::Failed(_, Failure::Voided) => "voided",
            Self::Failed(..) => "impossible",
            Self::IdReused(_) | Self::PaidLate(_) | Self::RequestWithdrawn(_) => "id_reused",
            Self::RequestClosed(_) => "id_reused",
            Self::PeriodClosed { .. } => "period_closed",
            Self::RequestPaid(_) => "too_late",
            Self::NoSuchRequest(_) => "not_found",
            Self::Unknown(..) => "unknown",
            Self::Uncertain(..) => "uncertain",
            Self::TryExpired(_) => "try_expired",
            Self::TakenBack(_) | Self::PayerTookItBack => "reclaimed",
            Self::Repeat(..) | Self::ClaimedBefore => "repeat",
            Self::Partly { .. } => "partial",
            Self::Expired => "expired",
            Self::NoRefund(_) => "not_refundable",
            Self::TooLate(..) => "too_late",
            Self::NotInChain(_) | Self::NoSuchOrder(_) | Self::NoSuchPayment(_) => "not_found",
            Self::UnknownCursor { .. } | Self::UnknownPage | Self::AmbiguousPosition => {
                "unknown_cursor"
            }
            Self::Rereading | Self::NotRead | Self::Unreachable(_) | Self::Closed => "unavailable",
            Self::Stopped(_) | Self::CannotClaim(_) => "stopped",
            Self::LockedOut => "locked_out",
            Self::NeedsPassphrase | Self::WrongPassphrase => "passphrase",
            Self::InUse(_) => "in_use",
            Self::Missing(_)
            | Self::Exists(_)
            | Self::NotAWallet(_)
            | Self::UnknownVersion(_)
            | Self::Damaged
            | Self::Storage(_) => "storage",
        }
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        match error
            .sqlite_error()
            .map(|it| (it.code, it.extended_code.get()))
        {
            Some((ErrorCode::DatabaseCorrupt, _) | (_, SQLITE_IOERR_DATA)) => Self::Damaged,
            _ => Self::Storage(error.to_string()),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}
