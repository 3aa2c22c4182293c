//! The calls that the read-only token can make.

use std::time::Duration;

use anyhow::{bail, ensure};
use axum::{Json, extract::State, http::HeaderMap};
use serde::Deserialize;
use serde_json::json;
use tally_node::metrics::counter;
use tally_wallet::{
    Book, Entry, Error, Fate, HistoryPage, Key, Kind, RequestStatus, Status, SupplyAt,
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{
    Api, Shared,
    answers::{JsonResult, Parameters},
    orders::Keyed,
    pair::ANSWER_HERE,
};
use crate::wallet::{
    errors::ErrorReport,
    request::{list_json, status_json},
};

pub const MAX_PAGE: usize = 10_000;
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

    /// Like [`read`](Self::read), but on a backlog it gives an answer that `is_final` without waiting for the rest.
    async fn read_final<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Book) -> Result<T, Error> + Clone + Send + 'static,
        is_final: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let wallet = &self.wallet;
        if wallet.unless_on_a_backlog(wallet.sync()).await?.is_some() {
            return wallet.read(read).await;
        }
        match wallet.read(read.clone()).await {
            Ok(found) if is_final(&found) => Ok(found),
            _ => self.read(read).await,
        }
    }
}

/// The first page that `has_any`, or an empty one after `wait_ms`.
pub async fn wait_for_page<T, F: Future<Output = Result<T, Error>>>(
    news: &watch::Sender<()>,
    wait_ms: u64,
    read: impl Fn() -> F,
    has_any: impl Fn(&T) -> bool,
) -> anyhow::Result<T> {
    ensure!(
        wait_ms <= LONGEST_WAIT_MS,
        "wait_ms is at most {LONGEST_WAIT_MS}"
    );
    let (until, mut news) = (
        Instant::now() + Duration::from_millis(wait_ms),
        news.subscribe(),
    );
    loop {
        counter(
            "wallet_page_reads",
            "Reads of the file for calls that can wait",
        )
        .inc();
        let page = read().await?;
        if has_any(&page) || timeout_at(until, news.changed()).await.is_err() {
            return Ok(page);
        }
    }
}

pub async fn balance(State(api): Shared) -> JsonResult {
    let wallet = &api.wallet;
    let synced = wallet.unless_on_a_backlog(wallet.sync()).await?;
    let catching_up = synced.is_none();
    let mut answer = match synced {
        Some(balance) => json!(balance),
        None => json!(wallet.balance().await?),
    };
    answer["catching_up"] = json!(catching_up);
    answer["address"] = json!(wallet.address().await?);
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
    #[serde(default)]
    payer: bool,
}

pub async fn payment(
    State(api): Shared,
    headers: HeaderMap,
    Parameters(which): Parameters<WhichPayment>,
) -> JsonResult {
    let is_final = |it: &Option<Entry>| {
        it.as_ref().is_some_and(|it| match it.status {
            Status::Committed => it.reclaimable.reclaim_time_ms.is_none(),
            status => status == Status::Claimed,
        })
    };
    let entry = match (which.key, which.note) {
        (Some(key), None) => {
            let key = Key::new(&key)?;
            let wanted = key.clone();
            let find = move |book: &Book| match (book.entry_of_key(&key)?, book.fate(&key)?) {
                (None, Some(Fate::Failed(why))) => Err(book.failure(&key, why)?),
                (entry, _) => Ok(entry),
            };
            match (api.read_final(find, is_final).await?, &api.pair) {
                (None, Some(pair)) if !headers.contains_key(ANSWER_HERE) => {
                    return pair.partners_payment(wanted).await.map(Json);
                }
                (entry, _) => entry,
            }
        }
        (None, Some(note)) => {
            let note = note.parse()?;
            api.read_final(move |book| book.entry_of_note(&note), is_final)
                .await?
        }
        _ => return Err(ErrorReport::new("invalid", "give either a key or a note")),
    };
    let entry =
        entry.ok_or_else(|| ErrorReport::new("not_found", "this account has no such payment"))?;
    let mut answer = json!(entry);
    if let (Kind::Received | Kind::Captured, Some(note)) = (entry.kind, entry.note) {
        answer["refunded"] = json!(api.wallet.read(move |book| book.refunded(&note)).await?);
    }
    if which.payer {
        answer["payer"] = json!(api.wallet.payer_of(&entry).await?);
    }
    Ok(Json(answer))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichRequest {
    pub id: String,
}

pub async fn request(
    State(api): Shared,
    Parameters(WhichRequest { id }): Parameters<WhichRequest>,
) -> JsonResult {
    let mut found = status_json(&api.wallet, &id).await?;
    // The pair may yet drop a later expiry, so its link is not given out.
    if let Some(pair) = &api.pair
        && let Some(first) = api.wallet.unextended_request(&id).await?
        && pair.check_is_not_parted().await.is_err()
    {
        (found["uri"], found["expires"]) = (first.to_string().into(), first.expires.into());
    }
    Ok(Json(found))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichRequests {
    cursor: Option<String>,
    status: Option<RequestStatus>,
    limit: Option<usize>,
}

pub async fn requests(
    State(api): Shared,
    Parameters(which): Parameters<WhichRequests>,
) -> JsonResult {
    let limit = page_size(which.limit, USUAL_PAGE)?;
    let page = api.wallet.requests(which.cursor, which.status, limit);
    Ok(Json(list_json(page.await?)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WhichSupply {
    at_ms: Option<u64>,
}

pub async fn supply(
    State(api): Shared,
    Parameters(WhichSupply { at_ms }): Parameters<WhichSupply>,
) -> JsonResult<SupplyAt> {
    Ok(Json(api.wallet.supply_at(at_ms).await?))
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
    api.wallet.sync_for_statement(*period.end()).await?;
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
    payers: bool,
}

pub async fn incoming(
    State(api): Shared,
    Parameters(which): Parameters<WhichIncoming>,
) -> JsonResult {
    let limit = page_size(which.limit, MAX_PAGE)?;
    let read = || api.wallet.incoming(which.cursor, limit);
    let mut page =
        wait_for_page(&api.news.incoming, which.wait_ms, read, |it| !it.is_empty()).await?;
    if which.payers {
        api.wallet.name_payers(&mut page).await?;
    }
    let next = page.last().map_or(which.cursor, |it| it.cursor);
    Ok(Json(json!({"payments": page, "cursor": next})))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WhichPage {
    pub cursor: Option<String>,
    pub limit: Option<usize>,
    pub wait_ms: u64,
}

pub async fn arrivals(State(api): Shared, Parameters(which): Parameters<WhichPage>) -> JsonResult {
    let limit = page_size(which.limit, MAX_PAGE)?;
    let read = || api.wallet.arrivals(which.cursor.as_deref(), limit);
    let page = wait_for_page(&api.news.arrivals, which.wait_ms, read, |it| !it.is_empty()).await?;
    let next = page.last().map(|it| &it.cursor).or(which.cursor.as_ref());
    Ok(Json(json!({"payments": page, "cursor": next})))
}
