//! Reads a call's arguments and writes its refusal, both in the API's own form.

use axum::{
    Json,
    body::Bytes,
    extract::{FromRequest, FromRequestParts, Query, Request},
    http::request::Parts,
    response::{IntoResponse, Response},
};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::wallet::errors::ErrorReport;

pub type JsonResult<T = Value> = Result<Json<T>, ErrorReport>;

impl<E: Into<anyhow::Error>> From<E> for ErrorReport {
    fn from(error: E) -> Self {
        Self::of(&error.into())
    }
}

impl IntoResponse for ErrorReport {
    fn into_response(self) -> Response {
        (self.http_status(), Json(self)).into_response()
    }
}

/// JSON, whatever the content type says.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = ErrorReport;

    async fn from_request(request: Request, state: &S) -> Result<Self, ErrorReport> {
        let body = serde_json::from_slice(&Bytes::from_request(request, state).await?);
        body.map(Self).map_err(|why| {
            ErrorReport::new("invalid", format_args!("the body is not valid: {why}"))
        })
    }
}

pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = ErrorReport;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ErrorReport> {
        // Its causes only repeat it.
        let refuse = |why| ErrorReport::new("invalid", format_args!("{why}"));
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(refuse)?.0))
    }
}
