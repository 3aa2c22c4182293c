//! The calls that move money, or ask for it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::{Json, extract::State};
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use tally_timing::unix_time;
use tally_wallet::{
    Action, Error, Key, Payment, PaymentRequest, Refund, RequestStatus, Terms, webhook_cursor,
};

use super::{
    Api, Shared,
    answers::{Body, JsonResult},
    monitoring::count_order,
    places::in_places,
    reads::WhichRequest,
};
use crate::wallet::{
    claim::Taken,
    errors::ErrorReport,
    pay::commit_json,
    request::{self, request_json, withdrawn_json},
};

pub const MAX_BATCH: usize = 10_000;
pub const MAX_UNDER_WAY: usize = 10 * MAX_BATCH;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pay {
    to: String,
    amount: Option<u64>,
    key: Option<String>,
    memo: Option<String>,
    #[serde(default)]
    return_address: bool,
    reclaim_after: Option<u64>,
    reclaim_after_seconds: Option<u64>,
    #[serde(default)]
    again: bool,
}

impl Api {
    async fn change_request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        change: impl Fn() -> F,
    ) -> Result<T, Error> {
        match &self.pair {
            Some(pair) => pair.share(change).await,
            None => change().await,
        }
    }

    fn order_of(&self, pay: Pay) -> Result<(Terms, Key, Action)> {
        let mut request = pay.to.parse::<PaymentRequest>()?.with_memo(pay.memo)?;
        request.refundable |= pay.return_address;
        let blocks = |it| Payment::reclaim_blocks(self.wallet.genesis(), Duration::from_secs(it));
        let window = pay.reclaim_after_seconds.map(blocks);
        ensure!(
            window.and(pay.reclaim_after).is_none(),
            "give only one of reclaim_after and reclaim_after_seconds"
        );
        let action = Action::Pay(Payment {
            reclaim_after: window.or(pay.reclaim_after),
            ..request.payment(pay.amount)?
        });
        let terms = Terms {
            retry_failed: pay.again,
            expires: request.expires,
            ends_at_expiry: true,
            ..Terms::default()
        };
        let key = match pay.key {
            Some(key) => Key::new(&key)?,
            None => request.key().context("give a key")?,
        };
        Ok((terms, key, action))
    }

    /// An answer for each payment, in their order.
    async fn pay_each(&self, payments: Vec<Pay>) -> Result<Vec<Result<Value>>> {
        let orders = payments.into_iter().map(|it| self.order_of(it));
        self.order_each(orders.collect()).await
    }

    async fn order_each(
        &self,
        orders: Vec<Result<(Terms, Key, Action)>>,
    ) -> Result<Vec<Result<Value>>> {
        let valid = Vec::from_iter(orders.iter().flatten().cloned());
        let (count, give) = (valid.len(), self.wallet.order_each(valid));
        let (mut places, commits) = in_places(&self.places, count, give).await?;
        let mut commits = commits.into_iter();
        let answers = orders.into_iter().map(|order| {
            let taken = order.map(|it| (it, commits.next().zip(places.split(1))));
            async move {
                let ((_, key, action), taken) = taken?;
                let (commit, _place) = taken.expect("each valid order has both");
                let commit = commit.await;
                count_order(commit.as_ref());
                Ok(commit_json(&self.wallet, &key, &action, &commit?))
            }
        });
        Ok(join_all(Vec::from_iter(answers)).await)
    }
}

pub async fn pay(State(api): Shared, Body(pay): Body<Pay>) -> JsonResult {
    Ok(Json(api.pay_each(vec![pay]).await?.remove(0)?))
}

pub async fn pay_each(State(api): Shared, Body(payments): Body<Vec<Pay>>) -> JsonResult {
    if payments.len() > MAX_BATCH {
        return Err(ErrorReport::new(
            "invalid",
            format_args!("a batch has at most {MAX_BATCH} payments"),
        ));
    }
    let answers = api.pay_each(payments).await?;
    let answer = |it: Result<Value>| it.unwrap_or_else(|error| json!(ErrorReport::of(&error)));
    Ok(Json(answers.into_iter().map(answer).collect()))
}

pub async fn pay_all(State(api): Shared, Body(payments): Body<Vec<Pay>>) -> JsonResult {
    let order = |(pay, number): (Pay, usize)| {
        let order = api.order_of(pay).and_then(|(terms, key, action)| {
            ensure!(
                !terms.retry_failed && terms.expires.is_none(),
                "a list takes neither `again` nor a request that expires"
            );
            Ok((key, action))
        });
        order.with_context(|| format!("nothing was paid, because of payment {number}"))
    };
    let orders: Vec<_> = payments
        .into_iter()
        .zip(1..)
        .map(order)
        .collect::<Result<_>>()?;
    let commits = api
        .wallet
        .order_all(orders.clone())
        .await
        .inspect_err(|why| count_order(Err(why)))?;
    let answers = orders.iter().zip(&commits).map(|((key, action), commit)| {
        count_order(Ok(commit));
        commit_json(&api.wallet, key, action, commit)
    });
    Ok(Json(answers.collect()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SupplyChange {
    amount: u64,
    key: String,
    #[serde(default)]
    again: bool,
}

impl SupplyChange {
    async fn order(self, api: &Api, action: fn(u64) -> Action) -> JsonResult {
        let (key, action) = (Key::new(&self.key)?, action(self.amount));
        let terms = Terms {
            retry_failed: self.again,
            ends_at_expiry: true,
            ..Terms::default()
        };
        Ok(Json(
            api.order_each(vec![Ok((terms, key, action))])
                .await?
                .remove(0)?,
        ))
    }
}

pub async fn mint(State(api): Shared, Body(change): Body<SupplyChange>) -> JsonResult {
    change.order(&api, Action::Mint).await
}

pub async fn redeem(State(api): Shared, Body(change): Body<SupplyChange>) -> JsonResult {
    change.order(&api, Action::Redeem).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopUp {
    to: String,
    amount: u64,
    key: String,
    memo: Option<String>,
    #[serde(default)]
    again: bool,
}

pub async fn top_up(State(api): Shared, Body(given): Body<TopUp>) -> JsonResult {
    let to = PaymentRequest::new(given.to.parse()?).with_memo(given.memo)?;
    let action = Action::TopUp(to.payment(Some(given.amount))?);
    let terms = Terms {
        retry_failed: given.again,
        ends_at_expiry: true,
        ..Terms::default()
    };
    let order = Ok((terms, Key::new(&given.key)?, action));
    Ok(Json(api.order_each(vec![order]).await?.remove(0)?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GiveBack {
    note: String,
    amount: Option<u64>,
    part: Option<u32>,
    #[serde(default)]
    again: bool,
}

pub async fn refund(State(api): Shared, Body(given): Body<GiveBack>) -> JsonResult {
    let refund = Refund {
        note: given.note.parse()?,
        amount: given.amount,
        part: given.part.unwrap_or(1),
        again: given.again,
    };
    let refunded = api.wallet.refund(refund).await;
    count_order(refunded.as_ref().map(|(.., commit)| commit));
    let (key, action, commit) = refunded?;
    Ok(Json(commit_json(&api.wallet, &key, &action, &commit)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keyed<K = String> {
    pub key: K,
}

pub async fn cancel(State(api): Shared, Body(Keyed { key }): Body<Keyed>) -> JsonResult {
    match api.pair {
        Some(_) => api.wallet.cancel_on_every_device(Key::new(&key)?).await?,
        None => api.wallet.cancel(Key::new(&key)?).await?,
    }
    Ok(Json(json!({"status": "cancelled", "key": key})))
}

pub async fn reclaim(
    State(api): Shared,
    Body(Keyed { key }): Body<Keyed<Option<String>>>,
) -> JsonResult<Taken> {
    let claimed = api
        .wallet
        .reclaim(key.as_deref().map(Key::new).transpose()?)
        .await?;
    Ok(Json(Taken::new(&api.wallet, claimed).await?))
}

pub async fn request(State(api): Shared, Body(terms): Body<request::Args>) -> JsonResult {
    let mut request = terms.request(api.wallet.address().await?)?;
    let mut extended_in = None;
    if let (Some(pair), Some(id)) = (&api.pair, request.id.clone())
        && let wanted = id.clone()
        && let Some(first) = api
            .wallet
            .read(move |book| book.shared_terms(&wanted))
            .await?
        && request.terms().outlasts(&first)
    {
        // A partner that is away would call it expired. A repeat after a take-over still needs its link.
        match pair.check_is_not_parted().await {
            Ok(()) => {
                api.wallet.begin_extension(&id, first).await?;
                extended_in = Some(pair);
            }
            Err(parted) if first.has_expired_by(unix_time().as_millis() as u64) => {
                return Err(parted.into());
            }
            Err(_) => request.expires = first.expires,
        }
    }
    let request = api
        .change_request(|| api.wallet.remember_request(request.clone()))
        .await?;
    if let Some(pair) = extended_in {
        pair.check_is_not_parted().await?;
        (pair.share(|| api.wallet.end_extension(request.clone()))).await?;
    }
    Ok(Json(request_json(&request)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    to_ms: u64,
    rows: Option<u64>,
}

pub async fn close_period(
    State(api): Shared,
    Body(Period { to_ms, rows }): Body<Period>,
) -> JsonResult<tally_wallet::Closing> {
    let delivered = webhook_cursor(&api.wallet_file)?.or(api.has_webhook.then_some(0));
    Ok(Json(api.wallet.close_period(to_ms, rows, delivered).await?))
}

pub async fn withdraw_request(
    State(api): Shared,
    Body(WhichRequest { id }): Body<WhichRequest>,
) -> JsonResult {
    if let Some(pair) = &api.pair
        && let Err(parted) = match api.wallet.withdraws_on_the_ledger().await? {
            true => pair.check_partner_reads_withdrawals(),
            false => pair.check_is_not_parted().await,
        }
        && let Some((_, RequestStatus::Open)) = api.wallet.look_up_request(&id).await?
    {
        return Err(parted.into());
    }
    api.change_request(|| api.wallet.withdraw_request(&id))
        .await?;
    Ok(Json(withdrawn_json(&id)))
}
