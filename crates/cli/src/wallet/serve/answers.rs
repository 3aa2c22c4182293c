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

use crate::wallet::refusal::Refusal;

pub type Answer<T = Value> = Result<Json<T>, Refusal>;

impl<E: Into<anyhow::Error>> From<E> for Refusal {
    fn from(error: E) -> Self {
        Self::of(&error.into())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.http_status(), Json(self)).into_response()
    }
}

/// JSON, whatever the content type says.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self, Refusal> {
        let body = serde_json::from_slice(&Bytes::from_request(request, state).await?);
        body.map(Self)
            .map_err(|why| Refusal::new("invalid", format_args!("the body is not valid: {why}")))
    }
}

pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        Ok(Self(Query::try_from_uri(&parts.uri)?.0))
    }
}
