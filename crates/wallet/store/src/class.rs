//! What an error means for its caller, as the bindings to other languages tell it.

use serde::Serialize;

use crate::Error;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    /// Bad input, or an account that has never had money. Nothing has changed.
    Invalid,
    /// The payment will never commit, or its payer has taken it back.
    Failed,
    /// The payment may yet commit. Repeat it with the same key.
    Unknown,
    /// Some of a list's payments are made and the rest never will be.
    Partial,
    Unreachable,
    /// The ledger does not hold what the call names, as after a restore that lost blocks.
    Lost,
    /// The key was rotated on another device. Restore from the phrase.
    LockedOut,
    /// The passphrase is missing or wrong.
    Passphrase,
    /// The wallet's file cannot be used. A payment that was under way has an unknown outcome.
    Storage,
    /// Nothing was paid, since an earlier order may stand for this one. Only the user can tell.
    Uncertain,
}

impl Error {
    pub fn class(&self) -> Class {
        match self {
            Self::Refused(_)
            | Self::Request(_)
            | Self::Document(_)
            | Self::Hold(_)
            | Self::Vetoed
            | Self::IdReused(_)
            | Self::PaidLate(_)
            | Self::RequestWithdrawn(_)
            | Self::RequestPaid(_)
            | Self::NoSuchRequest(_)
            | Self::RequestClosed(_)
            | Self::PeriodClosed { .. }
            | Self::CannotClaim(_)
            | Self::NoSuchPayment(_)
            | Self::Proof(_)
            | Self::Setup(_)
            | Self::Repeat(..)
            | Self::Expired
            | Self::NoSuchOrder(_)
            | Self::TooLate(..)
            | Self::NoRefund(_)
            | Self::Stopped(_)
            | Self::Short { .. }
            | Self::Unfunded
            | Self::ClaimedBefore => Class::Invalid,
            Self::Failed(..) | Self::TakenBack(_) | Self::PayerTookItBack => Class::Failed,
            Self::Partly { .. } => Class::Partial,
            Self::Unknown(..) | Self::TryExpired(_) => Class::Unknown,
            Self::Uncertain(..) => Class::Uncertain,
            Self::Unreachable(_) | Self::NotRead => Class::Unreachable,
            Self::NotInChain(_)
            | Self::UnknownCursor { .. }
            | Self::UnknownPage
            | Self::AmbiguousPosition
            | Self::Rereading => Class::Lost,
            Self::LockedOut => Class::LockedOut,
            Self::NeedsPassphrase | Self::WrongPassphrase => Class::Passphrase,
            Self::Missing(_)
            | Self::Exists(_)
            | Self::InUse(_)
            | Self::NotAWallet(_)
            | Self::UnknownVersion(_)
            | Self::Damaged
            | Self::Storage(_)
            | Self::Closed => Class::Storage,
        }
    }
}
