use tally_wallet::Error;

/// Each carries a message that names the cause.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum WalletError {
    /// Bad input, or an account that has never had money. Nothing has changed.
    #[error("{0}")]
    Invalid(String),
    /// The payment will never commit, or its payer has taken it back.
    #[error("{0}")]
    Failed(String),
    /// The payment may yet commit. Repeat it with the same key.
    #[error("{0}")]
    Unknown(String),
    /// Some of `pay_many`'s payments are made and the rest never will be. `pay` tells which.
    #[error("{0}")]
    Partial(String),
    #[error("{0}")]
    Unreachable(String),
    /// The ledger does not hold what the call names, as after a restore that lost blocks.
    #[error("{0}")]
    Lost(String),
    /// The key was rotated on another device. Restore from the phrase.
    #[error("{0}")]
    LockedOut(String),
    /// The passphrase is missing or wrong.
    #[error("{0}")]
    Passphrase(String),
    /// The wallet's file cannot be used. A payment that was under way has an unknown outcome.
    #[error("{0}")]
    Storage(String),
    /// Nothing was paid, since an earlier order may stand for this one. Only the user can tell.
    #[error("{0}")]
    Uncertain(String),
}

pub fn invalid(why: impl ToString) -> WalletError {
    WalletError::Invalid(why.to_string())
}

impl From<Error> for WalletError {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Refused(_)
            | Error::Request(_)
            | Error::Document(_)
            | Error::Hold(_)
            | Error::Vetoed
            | Error::IdReused(_)
            | Error::PaidLate(_)
            | Error::RequestWithdrawn(_)
            | Error::RequestPaid(_)
            | Error::NoSuchRequest(_)
            | Error::RequestClosed(_)
            | Error::PeriodClosed { .. }
            | Error::CannotClaim(_)
            | Error::NoSuchPayment(_)
            | Error::Proof(_)
            | Error::Setup(_)
            | Error::Repeat(..)
            | Error::Expired
            | Error::NoSuchOrder(_)
            | Error::TooLate(..)
            | Error::NoRefund(_)
            | Error::Stopped(_)
            | Error::Short { .. }
            | Error::Unfunded
            | Error::ClaimedBefore => Self::Invalid,
            Error::Failed(..) | Error::TakenBack(_) | Error::PayerTookItBack => Self::Failed,
            Error::Partly { .. } => Self::Partial,
            Error::Unknown(..) | Error::TryExpired(_) => Self::Unknown,
            Error::Uncertain(..) => Self::Uncertain,
            Error::Unreachable(_) | Error::NotRead => Self::Unreachable,
            Error::NotInChain(_)
            | Error::UnknownCursor { .. }
            | Error::UnknownPage
            | Error::Rereading => Self::Lost,
            Error::LockedOut => Self::LockedOut,
            Error::NeedsPassphrase | Error::WrongPassphrase => Self::Passphrase,
            Error::Missing(_)
            | Error::Exists(_)
            | Error::InUse(_)
            | Error::NotAWallet(_)
            | Error::UnknownVersion(_)
            | Error::Damaged
            | Error::Storage(_)
            | Error::Closed => Self::Storage,
        };
        kind(error.to_string())
    }
}
