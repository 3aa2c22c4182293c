//! The one error type of the API, and its form as a gRPC status.

use std::{fmt, time::Duration};

use prost::Message;
use tally_proof::VerifyError;
use tally_protocol::DecodeError;
use tonic::{Code, Status, metadata::MetadataValue};

use crate::{Cause, Refusal};

const REFUSAL_TRAILER: &str = "tally-refusal-bin";
const RETRY_TRAILER: &str = "grpc-retry-pushback-ms";
/// About the time that a block takes, since most causes pass with one.
const DEFAULT_RETRY: Duration = tally_timing::HICCUP.saturating_mul(2);
/// Every release words it so, and that is how it is known.
const UNKNOWN_CALL: &str = "the call is of an unknown kind";

impl Cause {
    pub fn code(self) -> Code {
        match self {
            Self::Malformed
            | Self::TooLarge
            | Self::WrongNetwork
            | Self::BadProof
            | Self::BadWitness => Code::InvalidArgument,
            Self::UnknownKey | Self::RevokedKey => Code::PermissionDenied,
            Self::StaleReference => Code::FailedPrecondition,
            Self::NotFound => Code::NotFound,
            Self::Overloaded | Self::RateLimited | Self::PoolFull => Code::ResourceExhausted,
            Self::Unspecified
            | Self::Unavailable
            | Self::Behind
            | Self::NotHereYet
            | Self::NotLeader
            | Self::Frozen
            | Self::OverCeiling
            | Self::NoPermit => Code::Unavailable,
        }
    }

    /// The same request may succeed later.
    pub fn is_temporary(self) -> bool {
        matches!(self.code(), Code::ResourceExhausted | Code::Unavailable)
    }

    /// The same request may succeed on another server now.
    pub fn is_local_to_server(self) -> bool {
        self.code() == Code::Unavailable && !self.is_control()
    }

    /// The operator has forbidden it, for now.
    pub fn is_control(self) -> bool {
        matches!(self, Self::Frozen | Self::OverCeiling | Self::NoPermit)
    }
}

impl Refusal {
    /// A temporary cause gets a default retry hint.
    pub fn new(cause: Cause, message: impl ToString) -> Self {
        let refusal = Self {
            cause: cause.into(),
            message: message.to_string(),
            ..Self::default()
        };
        if cause.is_temporary() {
            refusal.with_retry_after(DEFAULT_RETRY)
        } else {
            refusal
        }
    }

    /// The call is of a later release than this server. Another may know it, as this one will.
    pub fn unknown_call() -> Self {
        Self::new(Cause::Unavailable, UNKNOWN_CALL)
    }

    pub fn is_unknown_call(&self) -> bool {
        self.message == UNKNOWN_CALL
    }

    /// However short the wait, it is not 0, which means that there is no time to return.
    #[must_use]
    pub fn with_retry_after(self, wait: Duration) -> Self {
        Self {
            retry_after_ms: wait.as_millis().max(1).try_into().unwrap_or(u32::MAX),
            ..self
        }
    }

    pub fn retry_after(&self) -> Duration {
        Duration::from_millis(self.retry_after_ms.into())
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Refusal {}

impl From<DecodeError> for Refusal {
    fn from(error: DecodeError) -> Self {
        let cause = match error {
            DecodeError::Malformed { .. } | DecodeError::UnknownVersion(_) => Cause::Malformed,
            DecodeError::TooLarge { .. } => Cause::TooLarge,
            DecodeError::WrongNetwork => Cause::WrongNetwork,
        };
        Self::new(cause, error)
    }
}

impl From<VerifyError> for Refusal {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::Malformed(error) => error.into(),
            VerifyError::UnknownKey | VerifyError::WrongGrant => {
                Self::new(Cause::UnknownKey, error)
            }
            VerifyError::TimerNotAllowed | VerifyError::Forged | VerifyError::ForgedDirective => {
                Self::new(Cause::BadProof, error)
            }
        }
    }
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        let mut status = Self::new(refusal.cause().code(), &refusal.message);
        let trailers = status.metadata_mut();
        trailers.insert_bin(
            REFUSAL_TRAILER,
            MetadataValue::from_bytes(&refusal.encode_to_vec()),
        );
        if refusal.cause().is_temporary() {
            trailers.insert(RETRY_TRAILER, refusal.retry_after_ms.into());
        }
        status
    }
}

/// A status that carries no refusal came from the transport, so the server is taken as unavailable.
impl From<Status> for Refusal {
    fn from(status: Status) -> Self {
        let carried = status
            .metadata()
            .get_bin(REFUSAL_TRAILER)
            .and_then(|value| value.to_bytes().ok());
        carried
            .and_then(|bytes| Self::decode(bytes).ok())
            .unwrap_or_else(|| Self::new(Cause::Unavailable, status.message()))
    }
}
