use tally_wallet::{Class, Error};

/// Each has the `code` that the command line and the HTTP API give, such as "over_limit", and a `reason`
/// for people.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum WalletError {
    /// Bad input, or an account that has never had money. Nothing has changed.
    #[error("{reason}")]
    Invalid { code: String, reason: String },
    /// The payment will never commit, or its payer has taken it back.
    #[error("{reason}")]
    Failed { code: String, reason: String },
    /// The payment may yet commit. Repeat it with the same key.
    #[error("{reason}")]
    Unknown { code: String, reason: String },
    /// Some of `pay_many`'s payments are made and the rest never will be. `pay` tells which.
    #[error("{reason}")]
    Partial { code: String, reason: String },
    #[error("{reason}")]
    Unreachable { code: String, reason: String },
    /// The ledger does not hold what the call names, as after a restore that lost blocks.
    #[error("{reason}")]
    Lost { code: String, reason: String },
    /// The key was rotated on another device. Restore from the phrase.
    #[error("{reason}")]
    LockedOut { code: String, reason: String },
    /// The passphrase is missing or wrong.
    #[error("{reason}")]
    Passphrase { code: String, reason: String },
    /// The wallet's file cannot be used. A payment that was under way has an unknown outcome.
    #[error("{reason}")]
    Storage { code: String, reason: String },
    /// Nothing was paid, since an earlier order may stand for this one. Only the user can tell.
    #[error("{reason}")]
    Uncertain { code: String, reason: String },
}

pub fn invalid(why: impl ToString) -> WalletError {
    Error::Setup(why.to_string()).into()
}

impl From<Error> for WalletError {
    fn from(error: Error) -> Self {
        let (code, reason) = (error.code().to_owned(), error.to_string());
        match error.class() {
            Class::Invalid => Self::Invalid { code, reason },
            Class::Failed => Self::Failed { code, reason },
            Class::Unknown => Self::Unknown { code, reason },
            Class::Partial => Self::Partial { code, reason },
            Class::Unreachable => Self::Unreachable { code, reason },
            Class::Lost => Self::Lost { code, reason },
            Class::LockedOut => Self::LockedOut { code, reason },
            Class::Passphrase => Self::Passphrase { code, reason },
            Class::Storage => Self::Storage { code, reason },
            Class::Uncertain => Self::Uncertain { code, reason },
        }
    }
}
