//! What an error means for the money: as JSON, as an exit code and as an HTTP status.

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tally_wallet::{
    Error, OrderError,
    payout::{Objection, PayoutError},
};

use super::pay::Accepted;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderStatus {
    /// It says nothing of an earlier attempt under the same key.
    Error,
    /// The order may yet commit, so a script must repeat it with the same key.
    Unknown,
    Accepted,
    Failed,
    Reclaimed,
    /// The same was paid before, and nothing says whether it is meant to be paid again.
    Repeat,
    /// The order that was to be cancelled has committed.
    Committed,
}

#[derive(Debug, Clone, Serialize, Deserialize, derive_more::Display)]
#[display("{error}")]
pub struct ErrorReport {
    pub status: OrderStatus,
    /// Names the cause, for programs.
    pub code: String,
    pub key: Option<String>,
    pub error: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expected_wait_ms: Option<u64>,
    /// Where a reader goes on after a closed period.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<Box<str>>,
}

impl ErrorReport {
    pub fn new(code: &str, error: impl ToString) -> Self {
        Self {
            status: OrderStatus::Error,
            code: code.to_owned(),
            key: None,
            error: error.to_string(),
            expected_wait_ms: None,
            cursor: None,
        }
    }

    pub fn of(error: &anyhow::Error) -> Self {
        if let Some(refusal) = error.downcast_ref::<Self>() {
            return refusal.clone();
        }
        let accepted = error.downcast_ref::<Accepted>();
        let (status, code, key) = match (accepted, error.downcast_ref(), error.downcast_ref()) {
            (Some(it), ..) => (OrderStatus::Accepted, "accepted", Some(it.key.as_str())),
            (_, Some(error), _) => of_wallet(error),
            (.., Some(error)) => of_payout(error),
            _ => (OrderStatus::Error, "invalid", None),
        };
        Self {
            status,
            key: key.map(str::to_owned),
            expected_wait_ms: accepted.map(|it| it.expected.as_millis() as u64),
            cursor: match error.downcast_ref() {
                Some(Error::PeriodClosed { cursor }) => Some(cursor.as_str().into()),
                _ => None,
            },
            ..Self::new(code, format_args!("{error:#}"))
        }
    }

    pub fn exit_code(&self) -> i32 {
        match self.status {
            OrderStatus::Error => 1,
            OrderStatus::Unknown | OrderStatus::Accepted => 3,
            OrderStatus::Failed | OrderStatus::Reclaimed => 4,
            OrderStatus::Repeat => 5,
            OrderStatus::Committed => 6,
        }
    }

    pub fn http_status(&self) -> StatusCode {
        match (self.status, &*self.code) {
            (OrderStatus::Unknown | OrderStatus::Accepted, _)
            | (_, "unavailable" | "overloaded" | "stopped") => StatusCode::SERVICE_UNAVAILABLE,
            (_, "storage" | "locked_out") => StatusCode::INTERNAL_SERVER_ERROR,
            (_, "unauthorized") => StatusCode::UNAUTHORIZED,
            (_, "read_only") => StatusCode::FORBIDDEN,
            (_, "not_found") => StatusCode::NOT_FOUND,
            (OrderStatus::Error, _) => StatusCode::BAD_REQUEST,
            _ => StatusCode::CONFLICT,
        }
    }
}

fn of_wallet(error: &Error) -> (OrderStatus, &'static str, Option<&str>) {
    let (outcome, key) = match error {
        Error::Failed(key, _) => (OrderStatus::Failed, key),
        Error::Unknown(key, _) | Error::TryExpired(key) => (OrderStatus::Unknown, key),
        Error::TakenBack(key) => (OrderStatus::Reclaimed, key),
        Error::TooLate(key, _) => (OrderStatus::Committed, key),
        Error::Repeat(key, _) => (OrderStatus::Repeat, key),
        Error::Refused(OrderError::KeyReused(key)) | Error::Uncertain(key, _) => {
            (OrderStatus::Error, key)
        }
        Error::RequestPaid(_) => return (OrderStatus::Committed, error.code(), None),
        _ => return (OrderStatus::Error, error.code(), None),
    };
    (outcome, error.code(), Some(key.as_str()))
}

fn of_payout(error: &PayoutError) -> (OrderStatus, &'static str, Option<&str>) {
    match error {
        PayoutError::Refused {
            paid_now: 0,
            why:
                Objection::AllPaidBefore(name)
                | Objection::PaidRecently { name, .. }
                | Objection::Misspelt(name),
            ..
        } => (OrderStatus::Repeat, "repeat", Some(name)),
        PayoutError::Refused {
            why: Objection::Short { .. },
            ..
        } => (OrderStatus::Error, "overdraft", None),
        PayoutError::Wallet(Error::Unknown(..))
        | PayoutError::Stopped { .. }
        | PayoutError::Interrupted { .. } => (OrderStatus::Unknown, "unknown", None),
        PayoutError::Cancelled(_) => (OrderStatus::Failed, "cancelled", None),
        PayoutError::Uncertain { .. } => (OrderStatus::Error, "uncertain", None),
        PayoutError::Wallet(error) => (OrderStatus::Error, error.code(), None),
        _ => (OrderStatus::Error, "invalid", None),
    }
}
