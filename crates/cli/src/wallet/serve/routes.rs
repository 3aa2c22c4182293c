//! What each call of the HTTP API does.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, anyhow};
use axum::{
    Json, Router,
    body::Bytes,
    extract::{Query, State, rejection::QueryRejection},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures::future::join_all;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tally_wallet::{Action, Error, Key, OpenWallet, Payment, PaymentRequest, Terms};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

use crate::wallet::{
    EXIT_FAILED, EXIT_REPEAT, EXIT_TOO_LATE, EXIT_UNKNOWN, describe,
    open::report_loss,
    pay::commit_json,
    request::{self, request_json},
    watch::next_change,
};

const MAX_BATCH: usize = 10_000;
/// Further payments wait for a place.
const MAX_UNDER_WAY: usize = 10 * MAX_BATCH;
const MAX_PAGE: usize = 10_000;
const LONGEST_WAIT: Duration = Duration::from_secs(60);

pub struct Api {
    pub wallet: OpenWallet,
    places: Semaphore,
}

type Shared = State<Arc<Api>>;
type Answer = Result<Json<Value>, Refused>;

pub fn routes(api: Arc<Api>) -> Router {
    Router::new()
        .route("/balance", get(balance))
        .route("/requests", post(request))
        .route("/payments", post(pay))
        .route("/batches", post(pay_each))
        .route("/cancellations", post(cancel))
        .route("/refunds", post(refund))
        .route("/receipt", get(receipt))
        .route("/incoming", get(incoming))
        .with_state(api)
}

pub struct Refused(pub anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Refused {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let (json, exit_code) = describe(&self.0);
        let status = match (exit_code, self.0.downcast_ref()) {
            (EXIT_FAILED | EXIT_TOO_LATE | EXIT_REPEAT, _) => StatusCode::CONFLICT,
            (EXIT_UNKNOWN, _) | (_, Some(Error::Unreachable(_) | Error::Closed)) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            (_, Some(Error::Storage(_) | Error::Damaged | Error::LockedOut)) => {
                StatusCode::INTERNAL_SERVER_ERROR
            }
            _ => StatusCode::BAD_REQUEST,
        };
        (status, Json(json)).into_response()
    }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> anyhow::Result<T> {
    serde_json::from_slice(body).context("the body is not valid")
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Pay {
    to: String,
    amount: Option<u64>,
    key: Option<String>,
    memo: Option<String>,
    #[serde(default)]
    return_address: bool,
    reclaim_after: Option<u64>,
}

impl Api {
    pub fn new(wallet: OpenWallet) -> Self {
        let places = Semaphore::new(MAX_UNDER_WAY);
        Self { wallet, places }
    }

    async fn pay(&self, pay: Pay) -> anyhow::Result<Value> {
        let mut request: PaymentRequest = pay.to.parse()?;
        request.memo = pay.memo.unwrap_or(request.memo);
        request.refundable |= pay.return_address;
        let action = Action::Pay(Payment {
            reclaim_after: pay.reclaim_after,
            ..request.payment(pay.amount)?
        });
        let terms = Terms {
            retry_failed: pay.key.is_none(),
            expires: request.expires,
            again: false,
        };
        let key = match pay.key {
            Some(key) => Key::new(&key)?,
            None => request.key().context("give a key")?,
        };
        let _place = self.places.acquire().await?;
        let commit = self.wallet.order_on(terms, key.clone(), action.clone());
        Ok(commit_json(&self.wallet, &key, &action, &commit.await?))
    }
}

async fn balance(State(api): Shared) -> Answer {
    let mut answer = json!(api.wallet.sync().await?);
    answer["address"] = json!(api.wallet.address().await?);
    Ok(Json(answer))
}

async fn request(State(api): Shared, body: Bytes) -> Answer {
    let uri = parse::<request::Args>(&body)?.uri(api.wallet.address().await?)?;
    Ok(Json(request_json(&uri)?))
}

async fn pay(State(api): Shared, body: Bytes) -> Answer {
    Ok(Json(api.pay(parse(&body)?).await?))
}

async fn pay_each(State(api): Shared, body: Bytes) -> Answer {
    let payments: Vec<Pay> = parse(&body)?;
    if payments.len() > MAX_BATCH {
        return Err(anyhow!("a batch has at most {MAX_BATCH} payments").into());
    }
    let answers = join_all(payments.into_iter().map(|it| api.pay(it))).await;
    let answer = |it: anyhow::Result<Value>| it.unwrap_or_else(|error| describe(&error).0);
    Ok(Json(answers.into_iter().map(answer).collect()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Refund {
    note: String,
    amount: Option<u64>,
    part: Option<u32>,
}

async fn refund(State(api): Shared, body: Bytes) -> Answer {
    let Refund { note, amount, part } = parse(&body)?;
    let refunded = api.wallet.refund(note.parse()?, amount, part.unwrap_or(1));
    let (key, action, commit) = refunded.await?;
    Ok(Json(commit_json(&api.wallet, &key, &action, &commit)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Keyed {
    key: String,
}

async fn cancel(State(api): Shared, body: Bytes) -> Answer {
    let Keyed { key } = parse(&body)?;
    api.wallet.cancel(Key::new(&key)?).await?;
    Ok(Json(json!({"status": "cancelled", "key": key})))
}

async fn receipt(State(api): Shared, query: Result<Query<Keyed>, QueryRejection>) -> Answer {
    let key = Key::new(&query?.key)?;
    let proof = api.wallet.read(move |book| book.payment_proof(&key));
    Ok(Json(json!(proof.await?)))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Page {
    cursor: u64,
    limit: Option<usize>,
    wait_ms: u64,
}

async fn incoming(State(api): Shared, query: Result<Query<Page>, QueryRejection>) -> Answer {
    let Query(Page {
        cursor,
        limit,
        wait_ms,
    }) = query?;
    let limit = limit.unwrap_or(MAX_PAGE).clamp(1, MAX_PAGE);
    let until = Instant::now() + Duration::from_millis(wait_ms).min(LONGEST_WAIT);
    let mut events = api.wallet.events();
    loop {
        let page = api.wallet.incoming(cursor, limit).await;
        report_loss(&api.wallet).await;
        let (page, changed) = (page?, next_change(&mut events));
        if !page.is_empty() || timeout_at(until, changed).await.is_err() {
            let next = page.last().map_or(cursor, |it| it.cursor);
            return Ok(Json(json!({"payments": page, "cursor": next})));
        }
    }
}
