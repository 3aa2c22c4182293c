//! The calls that the read-only token can make.

use std::time::Duration;

use anyhow::bail;
use axum::{Json, extract::State};
use serde::Deserialize;
use serde_json::json;
use tally_wallet::{Book, Entry, Error, Fate, HistoryPage, Key};
use tokio::time::{Instant, timeout_at};

use super::{
    Api, Shared,
    answers::{JsonResult, Parameters},
    orders::Keyed,
};
use crate::wallet::{errors::ErrorReport, watch::next_change};

const MAX_PAGE: usize = 10_000;
pub const USUAL_PAGE: usize = 100;
const LONGEST_WAIT_MS: u64 = 60_000;

pub fn page_size(given: Option<usize>, usual: usize) -> anyhow::Result<usize> {
    match given.unwrap_or(usual) {
        size @ 1..=MAX_PAGE => Ok(size),
        _ => bail!("the limit is from 1 to {MAX_PAGE}"),
    }
}

impl Api {
    /// Reads the file once it has all that the account's other devices have done.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Book) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.wallet.sync().await?;
        self.wallet.read(read).await
    }
}

pub async fn balance(State(api): Shared) -> JsonResult {
    let mut answer = json!(api.wallet.sync().await?);
    answer["address"] = json!(api.wallet.address().await?);
    Ok(Json(answer))
}

pub async fn receipt(
    State(api): Shared,
    Parameters(Keyed { key }): Parameters<Keyed>,
) -> JsonResult {
    Ok(Json(json!(api.wallet.receipt(Key::new(&key)?).await?)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichPayment {
    key: Option<String>,
    note: Option<String>,
}

pub async fn payment(
    State(api): Shared,
    Parameters(which): Parameters<WhichPayment>,
) -> JsonResult<Entry> {
    let entry = match (which.key, which.note) {
        (Some(key), None) => {
            let key = Key::new(&key)?;
            let find = move |book: &Book| match (book.entry_of_key(&key)?, book.fate(&key)?) {
                (None, Some(Fate::Failed(why))) => Err(Error::Failed(key, why)),
                (entry, _) => Ok(entry),
            };
            api.read(find).await?
        }
        (None, Some(note)) => {
            let note = note.parse()?;
            api.read(move |book| book.entry_of_note(&note)).await?
        }
        _ => return Err(ErrorReport::new("invalid", "give either a key or a note")),
    };
    entry
        .map(Json)
        .ok_or_else(|| ErrorReport::new("not_found", "this account has no such payment"))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichRequest {
    id: String,
}

pub async fn request(
    State(api): Shared,
    Parameters(WhichRequest { id }): Parameters<WhichRequest>,
) -> JsonResult {
    let (found, status) = api.wallet.look_up_request(&id).await?.ok_or_else(|| {
        ErrorReport::new("not_found", "this wallet knows no request with that id")
    })?;
    Ok(Json(json!({
        "id": id,
        "status": status,
        "uri": found.request.map(|it| it.to_string()),
        "amount": found.terms.and_then(|it| it.amount),
        "expires": found.terms.and_then(|it| it.expires),
        "settled_by": found.settled_by,
        "payments": found.payments,
    })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichHistory {
    cursor: Option<String>,
    limit: Option<usize>,
}

pub async fn history(
    State(api): Shared,
    Parameters(which): Parameters<WhichHistory>,
) -> JsonResult<HistoryPage> {
    let limit = page_size(which.limit, USUAL_PAGE)?;
    Ok(Json(
        api.read(move |book| book.history_page(which.cursor.as_deref(), limit))
            .await?,
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichStatement {
    cursor: Option<String>,
    limit: Option<usize>,
    from_ms: Option<u64>,
    to_ms: Option<u64>,
}

pub async fn statement(
    State(api): Shared,
    Parameters(which): Parameters<WhichStatement>,
) -> JsonResult {
    let (limit, after) = (page_size(which.limit, USUAL_PAGE)?, which.cursor.clone());
    let period = which.from_ms.unwrap_or(0)..=which.to_ms.unwrap_or(u64::MAX);
    api.wallet.sync().await?;
    let movements = api.wallet.statement(after, period, limit).await?;
    let cursor = movements
        .last()
        .map(|it| &it.cursor)
        .or(which.cursor.as_ref());
    Ok(Json(json!({"movements": movements, "cursor": cursor})))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WhichIncoming {
    cursor: u64,
    limit: Option<usize>,
    wait_ms: u64,
}

pub async fn incoming(
    State(api): Shared,
    Parameters(which): Parameters<WhichIncoming>,
) -> JsonResult {
    let limit = page_size(which.limit, MAX_PAGE)?;
    if which.wait_ms > LONGEST_WAIT_MS {
        return Err(ErrorReport::new(
            "invalid",
            format_args!("wait_ms is at most {LONGEST_WAIT_MS}"),
        ));
    }
    let until = Instant::now() + Duration::from_millis(which.wait_ms);
    let mut events = api.wallet.events();
    loop {
        let page = api.wallet.incoming(which.cursor, limit).await?;
        let changed = next_change(&mut events);
        if !page.is_empty() || timeout_at(until, changed).await.is_err() {
            let next = page.last().map_or(which.cursor, |it| it.cursor);
            return Ok(Json(json!({"payments": page, "cursor": next})));
        }
    }
}
