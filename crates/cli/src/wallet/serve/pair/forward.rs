//! The follower passes its callers' calls to the leader, so both give the same answers.

use std::time::{Duration, Instant};

use axum::{
    body::to_bytes,
    extract::{Request, State},
    http::{
        HeaderName, StatusCode,
        header::{AUTHORIZATION, CONTENT_TYPE},
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde_json::Value;
use tally_wallet::{Error, Key, as_one_call_after};
use tokio::time::{sleep, timeout};

use super::{CALL_EVERY, Pair, Role, election::SILENCE};
use crate::wallet::{
    errors::{ErrorReport, OrderStatus},
    serve::{MAX_BODY_BYTES, Shared},
};

/// Marks a call that this very server is to answer, from its own wallet file.
pub const ANSWER_HERE: HeaderName = HeaderName::from_static("tally-answer-here");
/// Marks one that the partner has passed on, with the ms that it has waited there. It is never passed back.
const FORWARDED: HeaderName = HeaderName::from_static("tally-forwarded");

pub async fn to_leader(
    State(api): Shared,
    request: Request,
    next: Next,
) -> Result<Response, ErrorReport> {
    let is_local = request.method().is_safe() && request.headers().contains_key(ANSWER_HERE);
    let Some(pair) = api.pair.as_ref().filter(|_| !is_local) else {
        return Ok(next.run(request).await);
    };
    let (came_at, (head, body)) = (Instant::now(), request.into_parts());
    let waited_ms = (head.headers.get(FORWARDED)).and_then(|it| it.to_str().ok()?.parse().ok());
    let waited = || came_at.elapsed() + Duration::from_millis(waited_ms.unwrap_or(0u32).into());
    let body = to_bytes(body, MAX_BODY_BYTES).await?;
    let mut election = pair.election.subscribe();
    loop {
        let decided = async {
            election
                .wait_for(|it| it.role(Instant::now()) != Role::Undecided)
                .await
                .is_ok()
        };
        if timeout(4 * SILENCE, decided).await.is_err() {
            return Err(ErrorReport::new(
                "unavailable",
                "neither server of the pair leads yet",
            ));
        }
        match pair.role() {
            Role::Leader | Role::Alone => {
                let is_read = head.method.is_safe();
                let answer = next.run(Request::from_parts(head, body.into()));
                return Ok(match is_read {
                    true => answer.await,
                    false => as_one_call_after(waited(), answer).await,
                });
            }
            Role::Undecided => continue,
            Role::Follower if head.headers.contains_key(FORWARDED) => {
                return Ok(StatusCode::MISDIRECTED_REQUEST.into_response());
            }
            Role::Follower => {}
        }
        let path = head.uri.path_and_query().map_or("", |it| it.as_str());
        let call = (pair
            .forwarder
            .request(head.method.clone(), format!("{}{path}", pair.url)))
        .header(AUTHORIZATION, &head.headers[AUTHORIZATION])
        .header(FORWARDED, waited().as_millis() as u64)
        .body(body.clone());
        let answer = async {
            let answer = call.send().await?;
            reqwest::Result::Ok((answer.status(), answer.bytes().await?))
        };
        let may_have_arrived = tokio::select! {
            answer = answer => match answer {
                Ok((StatusCode::MISDIRECTED_REQUEST, _)) => false,
                // These are a proxy's.
                Ok((StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT, _)) => true,
                Ok((status, body)) => {
                    return Ok((status, [(CONTENT_TYPE, "application/json")], body).into_response());
                }
                Err(error) => !error.is_connect(),
            },
            () = pair.until_leading_is(true) => true,
        };
        // Only the caller knows whether a repeat should still be a new try.
        if may_have_arrived && !head.method.is_safe() {
            return Err(ErrorReport {
                status: OrderStatus::Unknown,
                ..ErrorReport::new(
                    "unknown",
                    "the leader of the pair stopped answering, so repeat the call",
                )
            });
        }
        sleep(CALL_EVERY / 4).await;
    }
}

impl Pair {
    /// What the partner's own file has under `key`. A server goes on with the orders that it took
    /// while it led, so the leader alone cannot deny one.
    pub async fn partners_payment(&self, key: Key) -> Result<Value, ErrorReport> {
        let text = String::from_iter(form_urlencoded::byte_serialize(key.as_str().as_bytes()));
        let call = (self
            .forwarder
            .get(format!("{}/v1/payments?key={text}", self.url)))
        .bearer_auth(&*self.token)
        .header(ANSWER_HERE, 1)
        .timeout(2 * SILENCE);
        let answer = async {
            let answer = call.send().await.ok()?;
            let (status, body) = (answer.status(), answer.bytes().await.ok()?);
            match status {
                StatusCode::OK => serde_json::from_slice(&body).ok().map(Ok),
                StatusCode::NOT_FOUND | StatusCode::CONFLICT => {
                    serde_json::from_slice(&body).ok().map(Err)
                }
                _ => None,
            }
        };
        let why =
            "the other server of the pair may have it, and cannot say. A cancel stops it there too";
        (answer.await).unwrap_or_else(|| Err(Error::Unknown(key, why.to_owned()).into()))
    }
}
